# One replica's invalid record stopped all its peers

**Found by** a reading of the history.

**How it showed.** The group stayed down until its nodes were restarted.

**Cause.** A replica could not tell whether it or the sender was at fault, and stopped for good.

**Fix.** It drops the entry and copies nothing more from that start of the peer. It stops only when two peers send invalid records, and is then tried again.
A start still trusts its own log wherever the checksums fit.

**Cost.** None.

**Tests.** `peers_go_on_without_a_replica_that_sends_an_invalid_record_but_not_without_two`.
