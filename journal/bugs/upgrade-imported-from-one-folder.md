# An upgrade imported its jobs from whichever old folder started first

**Found by** the tester of the operator's tools, a model.

**How it showed.** An operator added storing machines and changed the keys at the upgrade. The workers and the new machines started first, then an old node that had missed the end of a job.
`fetch` gave 2,812 gates and called them fresh, where 0.3.0's final result had 2,720. A deleted job was listed again.

**Cause.** Two places took a node that had not been heard for one with nothing to say. With the new keys' token, two thirds of the listed nodes founded a cluster, and skipped the wait for the catalogue
since all of their own folders were empty. The late import then waited only for those of the catalogue's nodes that were members already.

**Fix.** If the cluster file has a `catalogue` line, a founding waits for those nodes even when all folders in reach are empty. Only `cluster recover` goes on without them.
The late import counts each of them as silent until it has answered or has been removed.

**Cost.** A cluster whose file still has that line, and whose folders have all been wiped, needs all of the line's nodes to begin, or `cluster recover`.

**Tests.** `new_machines_with_new_keys_found_nothing_until_the_catalogue_is_there`, and `it_waits_for_nodes_of_the_catalogue_that_have_never_joined`.
