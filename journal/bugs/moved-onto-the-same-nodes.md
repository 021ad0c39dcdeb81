# A group that could not save was moved onto the same nodes

**How it showed.** `a_group_that_answers_and_cannot_save_is_moved` failed once on a loaded machine. By hand, 4 of 10 such runs never moved.

**Wrong guess.** That an idle replica does not notice a cut link, since the first failures all had their fault a few seconds into the job. The nodes' logs showed that they knew at once.

**Cause.** The three nodes that could be called and could not call still gave their start IDs to a founder. So the spare and the new group were placed on them too. In some runs the spare was never
saved, and in the others the move gained nothing.

**Fix.** A node that reaches no majority of the catalogue gives no start ID, and is passed over like one that is down. It follows the catalogue all the time, so that costs no message.
Going by its replicas' `cannot_save` would also have turned away the two sound survivors of a group that has lost three.

**Test.** `a_new_group_is_not_placed_on_nodes_that_answer_and_cannot_call` (regraft).
