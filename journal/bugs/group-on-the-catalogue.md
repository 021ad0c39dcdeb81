# A circuit placed on the catalogue's machines could not move

**Found by** a reading of the history, and shown by a tester of clients' records.

**How it showed.** Three of nine storing nodes died. They were most of a circuit's group and of the catalogue, so no move could be saved.

**Cause.** Placement took no account of the catalogue.

**Fix.** A new group takes at most two of the catalogue's machines while others are live. From eight storing machines on, the loss of
any three that stops a group leaves the catalogue its majority.

**Cost.** In a small cluster the other machines hold more: with eight, each of the three is in every group. With fewer than eight
some overlap cannot be avoided, and the loss of three of the catalogue's machines still stops every move.

**Test.** `a_group_shares_as_few_machines_with_the_catalogue_as_it_must`.
