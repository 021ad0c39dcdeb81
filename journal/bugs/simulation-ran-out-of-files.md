# The cluster's simulation ran out of open files

**Found by** CI: under a limit of 4,096, `a_dozen_seeds_keep_every_promise`, `a_seed_replays_exactly...` and `simulate_cluster` failed. The simulator was wrong, and those tests are unchanged.

**Cause.** A simulated disk kept each synced file open, to read it after its removal. One seed ran on each of 32 cores. A file that could not be opened was a fault that no seed had chosen.

**Fix.** A file is kept by a hard link, as in `296f3b10`. Over seeds 100 to 111, one at a time, the peak fell from 295 open files to 103. Folders cannot be linked, so each run also waits for a share of 250 of the limit.

**Not as in `296f3b10`,** where every world waited for a share, and a test that made a second world could deadlock. Here only `simulate` waits, and it never calls itself.

**Cost.** Under a limit of 4,096, at most 16 seeds run at once.

**Tests.** `synced_files_are_not_kept_open_and_still_come_back_after_an_unsynced_removal` and `seeds_pass_under_a_low_limit_on_open_files`, both seen to fail.

## One run can need more than its share

`seeds_pass_under_a_low_limit_on_open_files` failed once new kinds of fault gave its seeds other paths. Nothing leaked. Seeds 100 and 107 now cut circuits into pieces, and have 31 and 40 groups at once.
A node keeps the log of each running replica open, so they peak at 256 and 345 files. The other six peak at 60 to 133. These are counts of `/proc/PID/fd`, taken every 20 ms.

The test was wrong: its limit of 250 took a run's usual share for the most that any run needs. It is now 500. The eight seeds together, on six cores, held 575 files, so it still fails unless they take turns.

The share was wrong too. My first fix changed only the test, and its reviewer saw that two such runs would still be admitted under a limit of 500.
Now the first run has 700 files, and each further one 280. Under a limit of 4,096, 13 run at once. With 700 for each it would be five.
