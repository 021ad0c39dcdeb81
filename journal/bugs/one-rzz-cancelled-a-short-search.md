# One `rzz` cancelled a short search

**Found by** a tester of proofs, in [the fix that keeps time back for an unchanged result](placing-and-unchanged-results-overran.md).

**How it showed.** A million gates with one `rzz` got no search at `--time 3s`. `a729cc34` gained 5% to 10%.

**Cause.** Any such gate made the input likely to be written as it is, for which four times as long is kept back.

**Fix.** That takes more than one in a thousand gates.

**Cost.** A large circuit with fewer, and with no gain, can overrun a short `--time`.

**Test.** `one_rzz_among_many_gates_keeps_no_time_back`.
