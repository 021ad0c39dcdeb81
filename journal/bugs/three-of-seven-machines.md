# On five to seven machines, losing three can stop a group and the catalogue together

**Found by** a reading of the history. This is what [the fix of placement](group-on-the-catalogue.md) leaves. Nothing is lost and no answer is wrong: the circuit gains nothing until one machine is back.

**No placement can do better.** A group and the catalogue each need five machines, to save on three with any two down. Two sets of five among n machines share at least 10 − n, which is three or more up to
n = 7. Losing three of the shared ones leaves each with two. Placement already shares only those 10 − n, so of all sets of three machines, 10 of 10, 4 of 20 and 1 of 35 stop both.

**On five machines no design can.** Two machines are left, and a move must be saved, which takes three.

**On six or seven, only another kind of catalogue could.** Any two quorums must meet, so the catalogue would need seven replicas with quorums of four, or on six machines a double vote for one
that holds no circuit. That changes the store's quorums, its catching up and its stored format, and gives up saving with three replicas, for a fault beyond the two that are promised. It was not tried.

So it is a limit: a circuit outlives the loss of most of its group only on eight or more storing machines.

**Tests.** `no_five_machines_are_lost_with_the_catalogue_in_fewer_ways_than_the_chosen` tries every group against every loss of three, and finds that placement always reaches the least.
Also `a_group_shares_as_few_machines_with_the_catalogue_as_it_must`, and `known_issue_on_five_to_seven_machines_a_group_is_lost_with_the_catalogue`.
