# A file whose text only just fitted ended the search of its batch

**Found by** the tester who repeated the check of all promises.

**How it showed.** Under a limit of 900 MB, a file of 680 to 720 MB failed, rightly. But three small circuits beside it were written unsearched, with a fault for memory.

**Cause.** A file that is read alone could take all the spare memory. Small inputs take no turn, and grew meanwhile.

**Fix.** It leaves them an eighth. That was too little for a search, which still ended the job in one of eight runs with files of 560 to 720 MB, and with one of 600 MB beside three circuits of 40,000 gates.
So the others now begin only once a text that is larger than the circuits' memory has been freed. At first they waited only a second for each 20 MB, so a file on a slower disk still ended the job. They now wait until it stalls, and it may then take only half of what is spare.
Such a file fails once it has taken half of the time. At first the others began beside it then, which ended 1 of 20 runs on overloaded cores.

**What failed.** The first version kept the eighth only from a file that needed more than all. A tester of the fix showed the bug at 665 to 690 MB.

**Cost.** A file that needs that last eighth is refused in a batch, and needs a run of its own. A slow one holds up its batch for up to half of the time.

**Tests.** `a_file_that_would_leave_the_others_no_memory_is_refused` and `a_file_keeps_its_head_start_however_slowly_it_is_read_until_it_stalls` (client), `a_file_that_nearly_fills_the_memory_does_not_end_the_search_of_its_batch` (local).
