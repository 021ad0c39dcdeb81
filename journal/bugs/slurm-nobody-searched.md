# The Slurm example searched nothing if only its first machine started

**Found by** a tester of the operator's tools.

**How it showed.** Of two machines, the second never started. The job exited with 1: no node had a search thread.

**Cause.** The first machine got `search=no` by the size of the allocation, and kept it when the script began again without the others.

**Fix.** It searches if it is left alone. There is no cost.

**Test.** `the_slurm_scripts_first_machine_searches_if_it_is_left_alone` (regraft).
