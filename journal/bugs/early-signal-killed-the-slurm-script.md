# USR1 killed the Slurm script while its nodes started

**Found by** the tester of the operator's tools, a model.

**How it showed.** With a dead machine the start takes minutes. USR1 in that time ended the script with no result and no report.

**Cause.** The trap was set only once the client ran.

**Fix.** Until then another trap optimises for 20 s on the first machine, and exits with 130. The script waits for `status` in the background, since a shell runs
no trap during a foreground command.

**Two gaps were left,** which another tester showed: while `squeue` runs, and before the client has its handler. Now one trap is set first of all, and makes the short run
unless a client has dealt with the signal. See `slurms_early_signal_gives_a_result_during_squeue_and_as_the_client_starts`.

**Cost.** None for a run that gets no early signal.

**Test.** `slurms_early_signal_gives_a_result_before_the_nodes_have_started`.
