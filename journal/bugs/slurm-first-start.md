# The Slurm example gave no result if a machine never started

**Found by** a tester of the operator's tools, with stand-ins for Slurm's commands.

**How it showed.** The script said that it went on with the nodes that were ready, but none was, and the batch ended with exit 2.

**Cause.** A new catalogue needs all of its machines once.

**Fix.** If the catalogue cannot be read after the wait, the script makes a new cluster of the machines that answered.

**Cost.** That first wait is lost. The script has been run only with stand-ins, not under Slurm itself.

**Test.** `the_slurm_script_goes_on_without_a_machine_that_never_starts_and_cleans_up`.
