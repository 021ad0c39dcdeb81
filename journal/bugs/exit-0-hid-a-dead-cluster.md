# Exit 0 hid a dead cluster

**Found by** the testers of jobs and of the record, both models.

**How it showed.** With `--from`, a job whose workers were all dead exited 0. So did one that had no majority for 38 of its 40 seconds.

**Cause.** Any diff counted as a search, even a carried one. Once a circuit had been searched, nothing asked about the rest of its time.

**Fix.** A carried circuit counts as searched only if a worker was seen on it or it gained more. The client asks all nodes in the middle of the search, and goes on asking while anything is wrong.
A fault of a circuit's last groups that every such survey shows is reported. One that recovered or moved has none.

**Cost.** Three calls to each node, once a job; up to about twenty times while a node is away.

**Rejected.** One survey at the end has no time for nodes that hang, and cannot tell a late fault from a long one. Time without a gain is no sign: circuits of a batch wait for their turns.

**Tests.** `carried_gain_does_not_hide_that_nothing_searches`, `unsearched::lasting` (cluster).
