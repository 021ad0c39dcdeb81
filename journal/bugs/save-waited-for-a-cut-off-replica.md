# A save waited 2 s for a replica that was cut off from its peers

**Found by** `so_is_one_that_is_cut_off`, which failed about one run in 20 with a slowest save of 2.23 to 2.27 s.

**Wrong guess:** that the save had waited for control, whose election takes about as long. Control is on no save's path. But its leader holds replicas too.

**Cause.** The client still reached the node that was cut off, and sometimes chose it. That replica answers pings, so the client did not ask another. It waited its 2 s for acknowledgements, and only then
refused. The test allows 2.2 s, so it failed only if the rest took over 0.2 s. On the simulator's clock such a save took 2.02 s.

| Option | |
|---|---|
| The replica refuses once its peers count as down | That takes 1.7 s. To refuse when they are merely late would fail `store save --node` on a busy machine. |
| Ask the next replica after 0.5 s, as for a note | An overloaded group would get every save up to five times. |
| **The same, but no sooner than eight times the last save's time** | Taken, for saves of up to 64 KiB. In an overloaded group the last save was slow too. |

A first version took that time as it was. But a new group's first save waits for the group to open, and that put the next hedge past the 2 s. So the time may only double from one save to the next.

In 21 runs of the test on four busy cores, three saves met that replica, and took 0.64 to 0.77 s.

A larger save still waits for the refusal. It may be on its way over a slow link, where a second copy would only halve the rate.

**Test.** `a_save_leaves_a_replica_that_is_cut_off_from_its_peers_within_a_second`
