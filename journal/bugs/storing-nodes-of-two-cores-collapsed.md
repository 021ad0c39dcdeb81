# Nine storing nodes of two cores collapsed under 391 workers

**Found by** a night of two minutes on 400 machines, after the first work on [overload](../overload.md). Nine machines of two cores and 8 GiB stored and voted, and 391 of one core searched.

**How it showed.** All 300 results were valid, but 57 to 92 s late, with 8.64M gates left where storing nodes of eight cores left 6.63M. `submit` took 34 s. The kernel killed two storing nodes for memory, and control had no leader for over a minute. `status` said to mend the links.

## What happened, in order

| Seconds | What the samples and logs show |
|--:|---|
| 5 | Every storing node's cores are full. The host and the kernel's own work take over a third of them. |
| 5 to 100 | A save waits 21 ms for admission and 2.8 s for the store, and the slowest 1% 43 s. Of 5.9M diffs that reached a replica, 3.1M were duplicates. The two nodes with the most replicas lag by 5 to 7 s. |
| 21 to 35 | Control's leader loses its majority and is replaced, with 5 GiB free on its node. |
| 5 to 105 | Memory grows evenly with the saved diffs, to about 6 GiB. |
| 105 | The closing begins. The stewards go from a tenth of a core to half or more, and memory grows by up to 1 GiB in 15 s. Votes time out from now on, also on a node that hardly stalls for memory. |
| 136, 145 | The kernel kills the two nodes that lag most. They have about 7 GiB resident, which is under what a node allows itself. |
| 105 to 185 | The stewards' work goes on for 80 s, with too little memory and two nodes gone. |

So memory did not starve control. Both came from the load.

## Causes and fixes

**Admission was for each circuit.** A circuit's window is about a second of one core, and a node was the steward of 33. So nothing waited for admission. Saves waited at the node's door instead, which sends a batch back and decodes it anew each time. A steward that does not see a batch within 20 s frees its tile, and 21% of the saved gain was redone or undone. Now the stewards of a node that lags share one window (`steward/src/line.rs`): what they have taken in during the last second. The rest waits with the workers, who keep their leases. While the node has under 100 ms of lag, the window doubles every half second, so far nodes and slow disks are not held to it.

**Slow saves were sent twice.** A ping that was 100 ms late sent a save to a second replica, and so did a wait of 2 s for acknowledgements. The first now also takes twice the time of the worker's last save. The second grows by four times the lag, up to 2 s more. The records do not tell these duplicates from those of tiles that were searched twice.

**Control shared two threads with all connections.** Those decoded every save. The samples cannot show their queue, so that this made the votes late is inferred. Control now has two threads of its own, for Raft, heartbeats and its connections at both ends. A connection says in its handshake that it is control's, and any other moves to the node's threads after that.

**The caches had no bound on their sum.** A heap profile of one storing node, with nine circuits of 900,000 gates in all, found 228 MiB:

| | MiB |
|---|--:|
| Caches of rewrites and diffs | 73 |
| The live graphs that selections are checked on | about 70 |
| Inputs | 35 |
| Libraries, owners, stewards and the rest | about 50 |

Each cache could take a 32nd of what was free, and a node had hundreds. What had been spilled came back at the closing, into a second cache with no bound but 32 MiB for each table. Now a cache's part falls with the number of replicas that are awake, and the second cache has the same bound. Each may still keep 1 MiB.

**All reviews ran at once.** Each held its memory until all were done, and one that is refused memory begins again. Now a node begins only as many long reviews as it has cores, and two at least. The records show the stewards' time, but not how much of it went to reviews that began again.

**A node took all of its machine for its own.** The system had about 0.8 GiB, and a node left it 0.5. One that is short of memory now also goes by what the system says is available.

**`status` blamed the links** for any replica that had saved nothing for 5 s. If a node of the group is overloaded, it now says that.

## What lost

| Option | Why not |
|---|---|
| A shared window that is on only while the node lags | Each calm moment would let the whole line in at once. Not built. |
| A shared window that is always on | A group whose replicas are away would fill it, and hold up sound ones. Not built. |
| A lower priority for all but control | Other programs would get the cores. Not built. |
| Counting the bytes of all caches | The first to fill would keep theirs, and later ones get none. Not built. |

The first guess for the memory was queues of saves. The profile and the even growth point to the histories instead.

## On 400 machines

[The same job](../many-machines.md#nine-that-store-after-a-second-round-of-fixes) then kept its leader and its nodes, and was 12 s late in place of 92. It left 12% more gates.

## On one machine

Five storing nodes shared a core with ten busy loops, and six workers had 40 circuits for 60 s. Both programs ran at once, on different cores of a machine that other work kept at a load of 400. The old one ended after 69 s with 596,192 two-qubit gates, and 46% of its diffs were duplicates. The new one, without the longer wait for acknowledgements, ended after 70 s with 652,203, and 33%. Its nodes got about a quarter less processor time, and its `submit` took 15 s and not 8. So that run shows no gain, and cannot rule out a loss.

**Cost.** Two more threads on each node. Protocol 12 has a second name in the handshake. Under overload a save is refused up to 2 s later, and a silent replica is left later by twice the time of a save. A node with many replicas reads more of their histories from its disk. None of these was timed.

**What is open.** The queues in front of replicas are bounded for each replica, and not in sum. A node that is in no group's quickest majority can still fall behind without slowing the writers. The end of the search takes no account of the reviews that other nodes owe.

**Tests.** Steward: `the_circuits_of_a_node_that_lags_keep_its_store_busy_with_a_short_backlog_and_take_turns` and `a_node_finishes_the_long_reviews_that_it_has_begun_before_it_begins_more`. Node: `control_commits_and_answers_while_no_other_task_of_any_node_gets_a_turn`, `the_caches_of_any_number_of_replicas_leave_most_of_what_is_free` and `a_node_that_fills_its_machine_leaves_the_system_what_that_has_taken`. Store: `a_scan_keeps_little_of_what_it_reads_on_a_node_that_has_little_memory_free` and `a_replica_whose_node_lags_waits_longer_for_its_peers_before_it_refuses_a_save`. Simulation: `a_slow_save_is_not_sent_to_a_second_replica_because_the_first_is_late_with_a_ping`. Program: `saves_that_wait_on_overloaded_nodes_are_not_blamed_on_the_links`.
