# A file whose text only just fitted ended the search of its batch

**Found by** the tester who repeated the check of all promises.

**How it showed.** Under a limit of 900 MB, a file of 680 to 720 MB failed, rightly. But three small circuits beside it were written unsearched, with a fault for memory.

**Cause.** A file that is read alone could take all the spare memory. Small inputs take no turn, and grew meanwhile.

**Fix.** It leaves them an eighth. Inputs that grow by more than that still end the job, with every result written. That happened in one of eight runs with files of 560 to 720 MB.

**What failed.** The first version kept the eighth only from a file that needed more than all. A tester of the fix showed the bug at 665 to 690 MB.

**Cost.** A file that needs that last eighth is refused in a batch, and needs a run of its own.

**Test.** `a_file_that_would_leave_the_others_no_memory_is_refused`.
