# A repeated `submit --id` was refused as another input

**Found by** the promise check's scenario `founding`.

**How it showed.** After faults during an upload, the same command exited with 1, though its job had the same inputs and was gaining.

**Cause.** Control compares where an input is stored, and the hash of its manifest. An upload that meets a fault goes on in another group, and a later `submit` began with the first again.
The manifest also has the path as it was typed, and the list of earlier proofs, which depends on what could be read in time.

Reading it showed two more faults. A submission that gave up on an input failed that circuit for good, so no later one could send it. And a refused input had been saved first, with a note that a reader without control could take for the job's own.

**Fix.** A submission under a given ID first asks which inputs the job has. It saves none of those, and compares the hashes of their texts, their options and their libraries. One that loses a race does the same afterwards.
A passing fault leaves the circuit unsent.

**Rejected.** A digest in control's record would change the stored format, and would still save the input before refusing it.

**Cost.** One more question to control. `--from` is not compared, since it changes only where a search starts.

**Test.** `a_repeated_submission_is_the_same_by_its_texts_and_options_alone` (cluster).
