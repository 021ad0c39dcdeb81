# Deletions, the import and the formats

## Ported

| From 0.3.0 | To |
|---|---|
| Setting aside, `undelete`, the early purge | [Hidden jobs](../hidden-jobs.md): `control/src/{deletion,apply/deletions}.rs`, `node/src/host/deleted.rs` |
| The rule on tombstones and its model; the catalogue's notes; `identity`, `repaired`, `jobs/`, `deleted/`, `inputs` | [The import](../import.md), which only reads them |
| `stored_frame.rs`, `job_files.rs`, and what `fetch` did with `Final`, `Written`, `Read`, `Reached`, `Unsaved`, `Carried` and spares | `import/src/{stored_frame,job_files,input,record,circuit}.rs`, `client/src/remote/{collector,best}/imported.rs` |
| The nightly unit | The same steps. It stops a killed client's job before it fetches, asks `jobs` which inputs have a result, and keeps subfolders. |
| Data folder 4 | 5 |

The fixtures `*-bfebd4b7` and `night-a729cc34` were made by those releases' programs, with `tests/cluster/upgrade/make-fixture`.

## Dropped

| What | Why |
|---|---|
| Writing the catalogue's notes, vetting at each start, rewriting its log, relisting | Control decides. |
| The folders `deleted` and `set-aside`, and the marks of what a deleted group had missed | A hidden job stays in `groups`, and is repaired. |
| Encoding a stored frame; noting `Staged`, `Written` and `Read` | An imported job is not searched further, so each fetch gives the same. |

Reading the lines that only 0.3.0 has found nothing more: they are those mechanisms, and their tests.

## Runs

| Tests | Times that they passed in a row |
|---|---|
| Control's deletions and the import's unit tests | 20, but for the two latest of control. Without their fixes, those of late commands and of emptied logs fail. |
| 19 shorter cluster tests of `undeleting`, `upgrade::{kinds,set_aside}` and the early purge | 19, and then the run was ended |
| 22 longer ones: `nightly`, `undeleting::restores`, and the changed ones of `forks` | 5, likewise |
| Other changed tests of `upgrade` and `forks`, and all that came with doubted deletions | Once |

The new cluster tests were not run on a program without their fixes. Scripts that wait for a deleted job's folders to go now wait for ever, or count them as a fault, since a hidden job stays in `groups`.

## Changelog

- `regraft cluster undelete JOB` brings a deleted job back, with no restart. The file `undelete` still works, and one node's is enough.
- A deleted job is repaired during its seven days, so it no longer comes back stale after disks were replaced or restored.
- A disk that is short of room has a deleted job purged on every node, and `status` and `cluster undelete` say so. That never happens to a job that an upgrade, a restore or a recovery has hidden.
- After a restore, `status` names the jobs that were deleted since the copy was made. Deleting a deleted job succeeds, and confirms that.
- A deleted job's ID cannot be submitted again.
- Clusters of 0.3.0 are imported with their final results, carried gain, spares and deleted jobs. An entry that the import does not know stops it.
- `fetch` warns if a job may be of 0.2.0, is kept on some pairs, and has no `--inputs`.
- Catalogue logs that are cut to zero bytes undo no deletion.

## Upgrade steps

- The data folder has no `deleted` to empty. Room comes back after seven days, or when a disk runs short.
- Install the new `regraft-nightly.service`. The old one asks `status` for a job's circuits, and keeps a job whose input has failed.
- After a whole restore that has missed a node, read `status`, and undelete the jobs that it names. 0.3.0 listed them again by itself on five nodes or more.
- Folders from another history stop their nodes, where 0.3.0 went on. If control then has no leader, empty those folders and run `cluster recover`. Of three nodes with two such folders, it is the sound one that is refused.
- A job that `--keep` has deleted and that is had back is kept until you delete it.

## Open

| What | Test |
|---|---|
| A job that control has no record of is hidden and had back, but is not repaired. That is so after a restore or a recovery has lost it, or another history has purged it. | None fails. `a_recovered_copy_that_starts_first_loses_no_job` shows such a job. |
| A node that was only down follows a purge that a copy with the cluster's keys has made. The job then survives on its restored holders alone. | `a_node_sets_jobs_aside_if_it_has_run_on_another_folder_and_not_if_it_was_only_down` |
| A whole restore that misses one node keeps its deletions. `status` names the job, and `cluster undelete` has it back whole. In 0.3.0 that was so only on three nodes. | `known_issue_a_whole_restore_of_three_nodes_that_misses_one_keeps_its_deletions`, and the same of five |
| If some nodes go back to the earlier release, run a job, and are upgraded again beside the rest, that job is not imported. Its folders stay, and `status` names it. | `status_names_a_job_that_only_a_folder_has_which_comes_after_the_import` shows the naming. |
| If an unknown entry stops the import, a node that has no copy of that entry has already raised its folder's format, so going back needs its backup. | None |
| An imported group that only its spare still holds is read from that, but is never repaired, and `status --wait` fails until its job is deleted. | `a_stored_group_is_read_from_its_spare_if_that_is_ahead_or_is_all_that_is_left` shows the read. |
| Last entries that are zeroed on every running node make a group wait. | `known_issue_a_group_waits_for_last_entries_that_are_zeroed_on_every_node` |
| After such a partial undoing, the job that the operator went back for may be hidden again, and `status` does not name it. `cluster undelete` has it back for the rest of its seven days. | None. The [first trial](first-trial.md) found it. |
| `cluster undelete` drops a job's `--keep`, so the same `submit --id` with that option is then refused as another job. | None |
| The simulation of a whole cluster deletes jobs, but neither undeletes nor purges them. | None |
