# A machine that died in the Slurm example's second start left no result

**Found by** the tester of the operator's tools, a model, with stand-ins for Slurm. Three of five machines were sound, and the script exited with 2.

**Cause.** A new catalogue needs all of its machines, and the script began again only once.

**Fix.** It begins again for as long as that leaves out more machines.

**Cost.** Each start that fails takes `REGRAFT_START_TIME` of the allocation.

**Test.** `the_slurm_script_goes_on_without_a_machine_that_dies_in_its_second_start`, seen to fail.
