# Bulky circuits kept a small one out

**Found by** CI, in `large_inputs_that_are_sent_side_by_side_wait_alone`.

**Symptom.** Eight circuits were too large for the only node. A ninth, which needed 1 MiB, got no owner for a minute, unless it had been uploaded first.

**Cause.** Control offers room to the largest first. Each of the eight filled the node until it was given back, and then the next one did.

**Wrong guess.** The test had failed in three earlier runs on a crowded machine, and I took that for a lack of cores. It then failed on a quiet one, and in two of three runs by itself.

**Fix.** Once a circuit that takes over a quarter of the largest node has been given back, those of that size come after the smaller ones.

**Beside it,** `a_repeated_submission_is_the_same_by_its_texts_and_options_alone` failed once: a new job was refused for a node whose disk had just been mended. By reading, control had not yet taken its mark back. It did not repeat in 40 runs. The test now waits for that before it goes on.
