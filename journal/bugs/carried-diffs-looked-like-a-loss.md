# Carried diffs looked like a lost catalogue

**How it showed.** Clients with `--from` were killed or interrupted while they sent their circuits, with no fault on any node. `status --wait` then failed until their jobs were deleted, saying that the cluster had lost part of them.

**Cause.** The [audit](lost-catalogue-looked-whole.md) takes diffs in a group that no note opens for proof that the note is lost. Carried diffs are saved before that note, so that no worker starts cold.

**Fix.** The client first saves a note that names the group, which costs one more save for each carried circuit.

| Option | Why it lost |
|---|---|
| Open the group first | Workers would redo what is about to be carried. |
| Count only groups that the catalogue does not list | Nodes list theirs again when they start, which would hide a real loss. |

**Test.** `a_job_whose_client_dies_before_it_opens_a_carried_group_has_lost_nothing` (regraft).
