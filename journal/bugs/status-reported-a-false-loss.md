# `status` reported a loss while the holders were only away

**Found by** a model tester. It said that the cluster had lost part of a job, while three whole replicas were cut off.

**Cause.** It looked for missing bests and results first, and only then whether the group waited for a holder.

**Fix.** A group that does is never called lost. That costs nothing.

**Test.** `status_reports_no_loss_while_the_holders_of_a_best_are_only_away`.
