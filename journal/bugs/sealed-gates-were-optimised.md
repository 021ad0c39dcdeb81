# The gates of a verbatim box were optimised

**Found by** the tester of programs, a model.

**How it showed.** A box after `#pragma braket verbatim // comment` was rewritten. So was a subroutine that a verbatim box called. `verify` accepted both.

**Cause.** The pragma had to be exactly three words, where Braket looks only at how it begins. And a seal covered a statement's own text, but not what it calls.

**Fix.** Any pragma that mentions `verbatim` seals the next box, or all blocks if no box follows. Each subroutine that a verbatim or timed box, an annotated statement or
`durationof` leads to stays as written. A box that leads to a `delay` through a call is timed. Subroutines come before their calls, so such a file is read twice.

Such a file now lowers to other gates, so 0.4.0's reading is an era of its own. `verify` follows a proof of that era only if the result has today's sealed text unchanged.
Holding the gates instead would have kept the reading, but lowering alone already turns `rx` into three gates.

**Cost.** A sealed subroutine gains nothing at its other calls either. A refusal reads the files once more. A job of 0.4.0 with such a file must be submitted again.

**Tests.** `what_a_sealed_statement_calls_stays_as_written`, `a_wrong_result_of_0_4_0_is_refused_and_neither_kept_nor_carried`, `a_right_result_of_0_4_0_still_verifies`.
