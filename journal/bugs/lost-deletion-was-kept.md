# Running nodes kept a deletion that the catalogue had lost

**Found by** a tester of fixes, a model.

**How it showed.** The catalogue was rolled back to before a deletion, or wiped while a node had missed one. The job was listed, but never ready, and `fetch` failed until the other nodes were restarted.

**Cause.** What a node had read of the catalogue only grew.

**Fix.** A node compares what it has read with a majority when the replica that it follows has fewer notes: at once in a new start, and otherwise once that has lasted 10 s. It forgets each job whose tombstone that majority lacks,
and reads the catalogue anew. So it ends as a restart would leave it. A replica that is listed again comes back from `deleted` under a new start ID.

| Other way | Why it lost |
|---|---|
| Save the tombstone again | A restore may have undone it on purpose. |
| Only clear the job's mark | After a wipe, every job that was ever deleted would be back. |
| Exit | Every node outside the catalogue would go down at once. |

**Leads that were no bugs, by reading.** Nodes do not give back `Beginning` entries, but those only vouch for starts that the loss has ended. Without its `Creation` entries a job is audited like one of 0.2.0, where an input that a disk
has had and lost counts as a loss. Each entry in the folder `jobs` has a checksum that covers the cluster, so another cluster's are ignored.

**Cost.** 16 more bytes of memory for each note. A stale majority counts, so a job can be back until the last holder of its tombstone returns, as it already was on nodes that restarted. A node does not search such a job again until it restarts.

**Tests.** `running_nodes_forget_a_deletion_that_the_catalogue_has_lost`, `a_wiped_catalogue_gets_back_only_the_deleted_job_that_a_node_still_holds_and_all_of_it`
