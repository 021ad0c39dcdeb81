# `status --wait` did not wait for a deleted job's copies

**Found by** a model tester of the operator's tools, on 06930d9e.

**Symptom.** Four nodes were restored two at a time, with `status --wait` between. It passed when the first two had 9 of a deleted job's 20 MiB. After `undelete` a final result was gone.

**Cause.** A hidden job that is lost for good must hold nobody up. Control took every hidden group with under three serving holders for such a one, even while the others were copying it. `drain` and `remove` skipped the same groups, and a node left out a hidden replica as soon as control knew it to be behind.

**Fix.** A hidden group is short while a holder serves it and enough others run to be filled. A running holder may not leave it then. A node counts its hidden replica for as long as a peer that has caught up is within reach, and has something to give.

**Cost.** `status --wait`, `/readyz` and `drain` wait for those copies. The rule of `Remove` is new, so entries of 0.4.0 keep the old one.

**Test.** `a_hidden_group_is_short_and_keeps_its_last_holders_while_most_of_it_is_being_copied`.
