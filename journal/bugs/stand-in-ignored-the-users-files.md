# A stand-in was not held to `--inputs` and `--coupling`

**Found by** two model testers. With the owner dead, `fetch --inputs --coupling MAP` wrote a result off the map, with exit 0. Given another file of the same name, it replaced the job's result with that file. With the owner alive it refused both.

**Cause.** A stand-in had a way of its own into the output folder. It took the user's file for the job's input, and the stored pairs for the user's.

**Fix.** `fetch` makes its result from the stored input on the job's terms, and passes it to the same check as a downloaded one. Only there do the user's file and pairs come in.

**Cost.** That result is checked twice, and the stored input is downloaded even with `--inputs`.

**Tests.** `a_stand_in_is_checked_against_the_users_pairs` and `a_stand_in_is_not_made_of_another_input`, in `cluster-sim/tests/scripted/shown.rs`.
