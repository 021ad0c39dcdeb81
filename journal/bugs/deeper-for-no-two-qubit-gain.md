# A result that removed no two-qubit gate was over twice as deep

**How it showed.** Of 300 small random circuits in Clifford and T gates, 123 lost no two-qubit gate. Eleven of those came back deeper in two-qubit gates, one from 3 layers to 8.

**Wrong guess.** I first looked at free layouts, folded angles and `swap`, in 400 other circuits. None got deeper there.

**Cause.** A result with fewer T gates passed whatever its depth. The search merges them by rebuilding a network with as many two-qubit gates, in a row.

**Fix.** With `--max-depth auto` such a result may be no deeper than its input, which is otherwise written as `too_deep`. A factor or `none` holds as given.

**Cost.** Those circuits lose their T gain by default, as from 45 to 3. With `--max-depth 1` the search keeps to the bound, and takes the T gains that fit.
Binding the search from the start would spare that second run, but it is not known then whether a two-qubit gate will go, and a bound costs gain where one does.

**Left.** A circuit that must be routed may end with as many gates as it had, and be deeper. Its input could not run.

**Test.** `a_result_that_removes_no_two_qubit_gate_is_deeper_only_if_that_was_allowed`.
