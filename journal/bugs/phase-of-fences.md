# Fences lost their phase

**Found by** testers of the reader and of proofs.

**How it showed.** `verify` gave a wrong `global_phase` when a loop called a file's own `ecr` or `sxdg`, or the file had `pow(0.5) @ gphase(1)`.

**Cause.** A fence named the standard gate in place of the file's own, which may differ by a phase. A statement on no wire was dropped.

**Fix.** A result keeps the file's own definition, and statements on no wire. A frame also holds the standard wording, which numbers its fences and by which
an old result matches. For such a result `verify` gives no phase, since that depends on how often the fence runs.

**Cost.** Frames have a third format. An own gate with an included name and another phase is written as `z_custom`.

**What failed.** Renaming every own gate would turn a device's `ecr` into `ecr_custom`, which it cannot run.

**Tests.** `a_fence_keeps_the_phase_of_the_files_own_gates`, `a_statement_on_no_wire_stays`, `released_results_that_lost_the_phase_of_a_fence_verify_with_no_phase`.
