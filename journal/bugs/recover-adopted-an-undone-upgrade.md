# `cluster recover` adopted the log of an upgrade that had been undone

**Found by** a tester, a model.

**How it showed.** A cluster was upgraded, a job was deleted by mistake, and four of five nodes went back to the earlier release's backup. At the next upgrade the fifth had the only log of control.
`status` advised `cluster recover`, which went on from that log, and the job was erased from every disk.

**Cause.** `recover` took the latest log in reach, whatever else ran. It saw the four as empty disks. `status` advised it whenever there was no majority.

**Fix.** One function, `recover/choice.rs`, decides for both commands. It refuses while nodes with an unimported catalogue are at least as many as those with a log.
The same mistake had a second form: a client that reached both sides of a partition could recover one of them, and make two clusters. So it also refuses to leave out a voter that answers with a whole log.
Both refusals say which nodes to stop. `recover` now prints the voters and jobs that it drops, and `--dry-run` prints only that.

Choosing the four without an operator was weighed. But they may as well be the ones that were restored by mistake, and only the operator knows.

Whatever the choice, nothing is erased now: a deletion that a node has not seen hides the job for seven days.

**Test.** `one_folder_that_kept_the_upgrade_does_not_bring_its_deletion_to_the_others`, and those of `choice.rs`
