# Rewrites that no input could use took a run's time and memory

**Found by** a tester, as a lead.

**How it showed.** With a full `--rewrites` file for four libraries, a tiny input failed at `--time 3s`. With one of 63 MiB such a run took up to 7 s and 970 MiB, and searched nothing.

**Cause.** Every library's rewrites were decoded before any input was read, and ranked again at the end. Decoded they take fifteen times their bytes. The third of the time for checking also went to libraries in the order of their IDs.

**Fix.** A library's part is decoded and checked when its first input is read. The others are passed on as they are. That run now takes 2.8 s and 520 MiB, and halves its circuit.

**Cost.** Damage in a part is found only by a run that uses it. If a library's first input is read after a third of the time, its rewrites go unused. The time for saving is now estimated from the file's size.

**Left.** A full part that is in use takes some hundred MiB, which a batch's budget does not count. The process measures itself, and ends the search if that is lacking.

**Test.** `the_rewrites_of_a_library_that_no_input_has_are_passed_on_undecoded`.
