# A machine whose clock had fallen back to 1970 was shut out

**Found by** the writing of a test for clock jumps on nodes.

**How it showed.** With its clock in 1970, as after a power cut with a flat battery, a client or node could reach no node: "certificate not valid yet".

**Cause.** Keys are valid from 1975, and TLS judged them by the machine's clock.

**Fix.** A clock that shows a time before 2026 counts as showing 2026. Existing keys need no change. **Cost:** none.

**Test.** `a_machine_whose_clock_has_fallen_back_to_1970_calls_and_is_called`.
