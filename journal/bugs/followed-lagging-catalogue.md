# A node stayed with a catalogue replica that was cut off or stalled

**Found by** a tester of the operator's tools and a tester of the core.

**How it showed.** A replacement was ready without its replicas, and workers heard of a job 20 s late.

**Cause.** A node read one replica, and kept to it while it answered.

**Fix.** A node joins by reading a majority. A replica that holds a read compares itself with its peers, and sends the reader away if it is behind or out of touch.

**Cost.** Each start reads the catalogue from three to five replicas. Each waiting node causes five small calls a second, and fewer in a cluster of over 100.

**Tests.** `a_stalled_replica_of_the_catalogue_sends_its_followers_away`.
