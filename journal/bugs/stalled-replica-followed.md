# Clients and nodes kept to a replica that answered but had no news

**Found by** testers of the core and of the operator's tools. A node that followed a catalogue replica which was cut off from its peers never heard of new groups.
With stalled disks, healthy workers never heard of a job, and `optimize` wrote bare inputs though gain was saved.

**Cause.** A client keeps to one replica while that answers pings, and asked another only after a third of its patience.

**Fix.** One who waits for the catalogue asks all of its replicas for their counts every second or so, and turns to one that has more. A read of the best
turns to a replica that has shown that best. A small note goes to a second replica after 0.5 s.

**Cost.** Five small requests from each node, every second plus 10 ms for each node of the cluster.

**Tests.** `a_client_leaves_a_replica_of_the_catalogue_that_is_cut_off_from_its_peers` (regraft).
