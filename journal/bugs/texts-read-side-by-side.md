# Large inputs that were read side by side ended their job

**Found by** a tester of [an earlier fix](unreadable-input-lost-its-batch.md).

**How it showed.** Under `prlimit --data` of 800 MB, four files of 183 MiB and `--threads 4` ended the search of a fifth, small circuit, and the client died with no report. With one thread the four failed alone.

**Cause.** Gates were budgeted, but not texts. Each thread compared its file with the free memory and reserved nothing, so all passed together.
A text could also fill the memory past the line at which the whole job is ended. With `--tries`, a circuit took its turn only once it had been read.

**Fix.**
- Texts of 1 MiB or more take turns within a quarter of the circuits' memory. A larger one goes alone.
- A file of over 16 MiB is loaded only if it and its gates stay below that line. It is refused only when no other such text is held.
- With `--tries` a circuit takes its turn before it is read, by its file's size, and corrects it afterwards.
- An input that waits for memory gives up its turn at reading. Whoever holds that memory may need one, and smaller inputs go ahead.

**Cost.** Under a tight limit fewer files are read at once, and a smaller one may get its share before a larger one. A file that stalls after its first byte keeps its memory, so those that need it wait until `--time` runs out, or with `--tries` until an interruption.

It caused [three regressions](turns-for-reading-refused-what-fitted.md).

**Left.** A pipe shows no size, and is not weighed.

**Tests.** `large_inputs_that_are_read_side_by_side_fail_alone`, `large_inputs_are_read_in_turns_on_a_budget_of_tries`.
