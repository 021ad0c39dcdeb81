# Added machines never widened a small catalogue

**Found by** a tester of the operator's tools.

**How it showed.** A cluster that began with three machines and had eight took no job while one of the first three was down.

**Cause.** The catalogue's replicas were chosen once, at the first `cluster init`.

**Fix.** `init` appends seats on other machines, up to five. Old seats keep their places, and running replicas take on the new ones
without a restart. This is safe because a saved entry is on three old seats or on all of them, and a new seat catches up like any empty
disk. Two things could go wrong with an outdated file. A majority of the old seats may miss what the new ones saved, so a client
that reads a catalogue of fewer than five asks each replica how many seats it knows. And a replica that holds a start of a seat that it
does not know never counts as caught up.

**Cost.** Clients need the new file. Until the new nodes run, an old one that restarts waits for them, and a catalogue of one or two
machines does not save. The model check does not cover a change of size; `crates/sim/tests/scenarios/widening.rs` does, under seeded faults.

**A catalogue of one.** Four added nodes with older data folders went on without it, and with the outdated file it then answered as fresh.
A file in the catalogue's folder now marks an added seat as a new disk until it has caught up, which for these four takes word from the first node.
So added seats wait for an old one that is down, as those on new nodes do.

**Tests.** `operator::growing` (with `running_nodes_that_join_a_catalogue_of_one_do_not_go_on_without_it`), `added_machines_widen_a_small_catalogue_and_move_no_seat`,
`a_replica_does_not_catch_up_while_its_group_has_seats_that_it_does_not_know`.
