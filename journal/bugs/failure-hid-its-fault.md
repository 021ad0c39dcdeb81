# A failed input hid its circuit's fault

**Found by** `a_short_batch_that_one_full_disk_of_three_keeps_out_names_it`, in 1 of 20 runs under load. A full disk had kept the circuit out, but the report said only that `--time` had run out.

**Cause.** The fault was looked for only after the result had been written. A large result with no gain is given up at `--time`.

**Fix.** If a circuit was not searched and its result cannot be written, its error names the fault too.

The first answer was to shrink the test's circuit below the size that is given up. That hid the bug, and is undone.

**Cost.** None.

**Test.** `an_input_whose_result_is_not_written_names_its_fault_too`.
