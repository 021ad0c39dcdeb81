# A moved node kept the name of its old machine

**Found by** the tester of the operator's tools, a model.

**How it showed.** `machine` had been written into `cluster.toml` by hand. The hosts file then moved a node to another node's host. It still counted as a
machine of its own, so 10 of 10 diffs were confirmed on two hosts, and lost with them.

**Cause.** `cluster init` merged `machine` apart from the address. Dropping the old name is not enough: the node then counts under its host's address, and its
neighbour under the edited name. A node that was added to that host had the same fault.

**Fix.** An edited `machine` is kept only while the node stays on its host. A node that names no machine takes the name that another node on its host has. That is applied
to both hosts files before the merge too, or a name that was taken over would look like an edit and outlive a renaming. The notes of `init` show `machine`.
`last-hosts` and `home` are now replaced whole, since an empty one changes what the next command does.

**Rejected.** Refusing two names for one host. `cluster up` depends on that, and so do machines behind one forwarded address.

**Cost.** Where only one of a host's nodes named its machine, the next `init` counts one machine fewer.

**Left.** Two nodes on one host that are given different names count as two machines. So do a named and an unnamed one in an edited `cluster.toml`, until the next `init`.

**Tests.** `nodes_that_come_to_a_host_count_as_its_machine_whatever_that_is_called`, `the_record_of_the_hosts_file_is_never_written_in_place`.
