# A node was `ready` without its data

**Found by** a tester of the operator's tools.

**How it showed.** Five nodes in turn got a disk that they could not write. `status --wait` exited with 0 each time, and every saved
diff was gone at the end.

**Cause.** A node's readiness looked only at the replicas that were running, and counted stale ones. Nothing compared them with the
catalogue. `--wait` was content when each node had been ready at some moment, and did not need the catalogue.

**Fix.** A stopped or stale replica makes its node not ready, in `status`, `cluster up` and the metrics. `status` checks each node
against the groups that the catalogue gives it. `--wait` ends well only on one survey in which the catalogue was read in full, every
node is ready, and no holder is missing from the cluster file.

**Cost.** `STATE` has a fourth value, `stale`. `cluster up` fails after 10 s of a stopped replica.

**Tests.** `operator::readiness`, `a_stale_or_stopped_replica_is_not_ready_and_nor_is_its_node`,
`a_node_is_not_ready_without_a_replica_that_the_catalogue_gives_it`.
