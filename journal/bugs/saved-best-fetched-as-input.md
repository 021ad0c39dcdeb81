# An earlier job's best was fetched as the bare input, marked fresh

**Found by** a tester of the files. It came from the fix for [gates defined with rotations](defined-gate-hid-rotations.md).

**How it showed.** With an `h` that is defined by T gates, a routed job was fetched with 157 two-qubit gates before the upgrade, and with all 356 after it: not stale, exit 0, no warning.

**Cause.** The saved best counted on the spelling to turn gates round, and that now took Clifford rules only. Where a gate cannot be turned, the spelling hands out the input, and nothing
told its caller that a gain was lost. The nodes had the best all along: records from a log or a peer are not held to the bound on rotations.

**Fix.** `fetch` and `store export` turn a gate by any rule if no Clifford one will do, and warn if the result has more rotations than the input. Wherever the input is written in place of
a cheaper circuit, the result is stale and a warning says why.

**Cost.** Such a fetched result has the T gates that the earlier release gave it. `optimize` still adds none.

**Test.** `a_saved_best_against_the_inputs_direction_is_turned_by_any_rule_or_else_is_stale`.
