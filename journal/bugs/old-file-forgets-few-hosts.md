# An old cluster file with named nodes on two machines forgets `--allow-few-hosts`

**Found by** a reading of the [fix that infers the flag](upgrade-guessed-few-hosts.md). It is fixed in part, and the rest cannot be.

**How it shows.** After an upgrade such a cluster can be read, but saves nothing until `cluster init --allow-few-hosts` is run again. The error says so.

**Cause.** Version 2 does not record the flag, and names of their own do not show whether addresses were edited.

**Fix.** The order of the catalogue's seats may show it. On three machines or more `e74ece1` put them in order of rank; on two, the machines took turns. Where the orders differ, the file shows that
the flag was given. For four nodes, two on each machine, that is one set of names in three.

**Why not the rest.** `e74ece1` gives the nodes `n1` to `n4` the seats `n1, n4, n3, n2`, both on hosts `x y x y` with the flag and on `x y z w` without. Replace `z` and `w` by editing
their addresses, as its manual said, and the files are the same but for the random ID. No data folder records a machine either. The second cluster was promised three machines, and
[must not save on two](group-on-two-machines-saved.md). Refusing costs the first one command; guessing could lose the second's data.

**Tests.** `an_old_file_on_two_machines_allows_few_hosts_if_its_seats_show_that_it_began_so`, seen to fail, and `known_issue_an_old_file_with_named_nodes_on_two_machines_forgets_its_flag`.
