# A circuit whose input was on absent holders hung its job

**Found by** a model tester. The job's files went on from two replicas that lacked an input. 90 s after the deadline the circuit was `waiting` with no error, and `wait` did not return.

**Cause.** Control saw a majority, and so no holdup, while the owner asked for the input again and again.

**Fix.** An owner that still fails to read its input after the deadline has the circuit postponed, if control awaits holders of those files.

**Cost.** None with no fault.

**Test.** `a_circuit_whose_input_only_absent_holders_have_is_postponed`.
