# A known zero survived a subroutine that a barrier called

**Found by** the tester of programs, a model.

**How it showed.** After `barrier q[mark(q[1])];`, where `mark` flips its qubit, `--zero all` removed a `cx`. `verify` accepted that.

**Cause.** Any statement that began with `barrier` was taken to do nothing.

**Fix.** `qasm/src/conduct.rs` now lists the forms of statement that are harmless, for the search and the checker alike. A barrier is one
unless it names a subroutine that does more than return a formula. That exception keeps right results of 0.4.0 valid.

**Cost.** None that was measured. A result of 0.4.0 whose barrier calls a longer classical subroutine is refused if it took a zero past that.

**Tests.** `a_zero_passes_a_barrier_unless_that_may_act_on_a_qubit`, `a_wrong_result_of_0_4_0_is_refused_and_neither_kept_nor_carried`.
