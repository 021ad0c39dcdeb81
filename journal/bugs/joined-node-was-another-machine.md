# Two nodes that joined on one host counted as two machines

**Found by** a model, by reading, while it ported [the fix for `cluster init`](moved-node-kept-its-machine.md).

**Cause.** A node with no `--machine` counts under its host's address. One that joined on the same host with `--machine` counted under that name, so the two could hold two replicas of a group.
No cluster file need list either.

**Fix.** When a node joins, control gives the name to all nodes of that host that have none.

**What lost.** Letting the later node take whatever the earlier has needs no change to another member. But then a host's nodes could never be given a name, one after the other.

**Left.** Two nodes on one host that are given different names count as two machines, as `cluster up` needs. A node that has taken over a name keeps it through a renaming, until its next start.

**Test.** `nodes_that_join_on_one_host_are_one_machine_though_only_one_names_it`
