# `verify` fell back on an old reading of the result

**Found by** a tester of proofs.

**How it showed.** A Quantinuum result with `cu1` edited to `cp` was valid. So was one with no version line and `rz(1/2)` for `rz(0.5)`.

**Cause.** When today's reading found the frames different, both files were read again in the second era, which does not tell those apart.

**Fix.** An earlier era vouches only for a result that reads today as in the second, or that today's reading finds to be the input.

**Not chosen.** Reading the result only as today would refuse the unchanged results of `a729cc34` that call `cp`. The proof's version cannot choose the era, since a fetched old job has today's.

**What failed.** That rule alone refused three right results of `e74ece1` in a sweep, under a library with `cp`. An early proof by such a library is therefore exempt.

**Left as it is.** That exemption keeps valid the results in which `e74ece1` wrote `cp` for `cu1`, which are right by `hqslib1.inc` alone.
A result in which `a729cc34` lowered an undefined `cp` is valid. It equals its input by `hqslib1.inc`; it is the input that pytket misreads.

**Cost.** Up to two more readings for each earlier era that is tried.

**Tests.** `an_earlier_reading_does_not_vouch_for_...` and `an_early_result_may_call_its_librarys_cp_for_quantinuum`, in `crates/regraft/tests/local/verify/readers.rs`.
