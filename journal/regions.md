# Regions: one circuit in many groups

## The problem

On 400 machines one circuit of 2 million gates trailed 25 machines for 45 s, and 1,000 were slower than 400 ([scale runs](scale-runs.md)). Every diff and
proof passed one thread of each replica, and one extractor. At 20 million gates a replica and an extractor do not fit a node of 4 GiB at all.

The least that such a job can take, on our one-core virtual machines with a client of eight cores:

| | 2 million gates | 20 million |
|---|---:|---:|
| Read | 0.6 s | 6.4 s |
| Cut and save the regions | 1.4 s | 7.0 s |
| First pass of one region of 290,000 gates, on one core | 5 s | 5 s |
| Check all first passes: in one group; in a group each | about 13 s; 2 s | no room; 2 s |

The last row is my reading of the timelines below. It is the one that regions change.

## What a region is

| Option | Against |
|---|---|
| Tiles, each with a group | They leave gates out and take far sides, so two results can close a cycle, and one machine must look at the whole graph again |
| Any convex parts | Two convex parts can each feed the other |
| **Consecutive slices of one order** | They cannot reach across long edges |

A slice is an ordinary circuit, so the store, the steward and the proof format did not change. Regions keep the input's qubit numbers. That
costs a few words for each qubit in each group, and spares every map of wires and couplings.

The order is the [sweep's](tiles.md), rewritten for a plain list in 16 bytes a gate, since the extractor's graph would take 2 to 3 GB at 20 million.
Seven regions of 2 million generated gates cut 192 edges (deep), 583 (wide), 2,145 (routed) and 5,000 to 12,400 (the other shapes and families).

## One best

A sum of live bests is not monotone: a late win in one round can beat the start of the next.

| Option | Against |
|---|---|
| Seal a region before it is read | A grow-only store cannot refuse a diff without consensus |
| Save checkpoints that name a selection of each region, and report only those | A new record to check, and the result at the deadline needs a live coordinator |
| **The least sum of bests over all rounds** | A read asks every region of every round: a few hundred at most |

Both the rounds and each region's selections only accumulate, so that is a CRDT like the rest, and it needs no new record in the store. The client
keeps the last round's followers until the new one is cheaper. With two coordinators it is still a minimum over a growing set.

A round is a note in the catalogue, which every node reads already. A group for each circuit's rounds would have needed a second watch on each node.

## Changing rounds

| Option | Against |
|---|---|
| Cut while workers go on | The leases under way, and all that is found meanwhile, are lost |
| Cut half the regions at a time, and let workers move over | Not built. Tiles are sized for the crowd that is there, so newcomers wait about as long as the pause. |
| Neighbours exchange halves | Never joins gates whose regions are far apart in the order |
| **All stop at a planned time** | A pause |

The pause, from the planned end to the saved round, on 42 machines:

| | Last diffs | Fetch and cut | Save | Gain that came too late |
|---|---:|---:|---:|---:|
| 2 million gates, 7 regions | 0.8 s | 0.4 s | 0.5 s | 0.01% |
| 20 million, 69 regions into 40 | 2.4 s | 3.3 s | 3.1 s | 0.08% |

A round may *carry* a region, which keeps its group. That one idea serves a region that does not answer, a coordinator that comes too late for a cut, and a
circuit whose group is lost, which is a round of one region.

The client does not repeat the cut. It matches the new roots against its own checked results, wire by wire, which also gives their gates their numbers
in the proof. So the way of cutting is not part of any stored format, and a faulty coordinator is caught.

## What they gain

`3e93fe4`, one-core virtual machines whose speeds differ by up to a factor of two, nodes restarted before each run, one run each. Checked cx:

| Workers | Circuit | Regions | 10 s | 15 s | 20 s | 30 s | End | Redone or undone |
|---:|---|---:|---:|---:|---:|---:|---:|---:|
| 42 | default, 40 s | 1 | 704,491 | 665,714 | 557,807 | 490,030 | 487,563 | 0.03% |
| | | 7 | 608,247 | 530,460 | 499,710 | 488,532 | **486,567** | 0.00% |
| 42 | non-repeating, 40 s | 1 | 867,495 | 739,954 | 710,174 | 649,085 | 600,705 | 2.0% |
| | | 7 | 701,093 | 637,625 | 614,984 | 597,087 | **591,737** | 0.00% |
| 24 | default, 60 s | 1 | 791,443 | 636,292 | 546,463 | 493,051 | 486,796 | 0.25% |
| | | 7 | 626,289 | 525,818 | 499,346 | 490,023 | **484,914** | 0.01% |

I had expected regions to lose below about 64 workers, and they won at 24: they bring the first pass in 10 s sooner. So a large circuit that is alone
gets them from 16 workers. In a batch the waiting workers have other circuits, and I left the bar at 64 without measuring it. Nor did I measure the 32
workers for each region of later rounds; that is a third of the crowd that one group served well.

On nodes that had just searched the same circuit, the second row ended at 483,515. Their remembered rewrites are worth that much, so comparisons need restarts.

20 million gates on 42 machines for 180 s went from 9,062,220 to 4,984,838 cx, 45.0% fewer, after 204 µs of search for each gate. Two million had lost 44.3%
at about that point. No node passed 1.9 GiB, with 13 replicas each on average, and the client took 4.7 GiB.

## What seams cost

Four regions against one, forced, on four busy cores for 15 s:

| | Cut edges for each gate | One | Four | Gain lost |
|---|---:|---:|---:|---:|
| adder_2048 | 0.029 | 20,469 | 34,571 | 25% |
| gf2^128_mult | 0.003 | 35,140 | 40,809 | 9% |
| multiplier_n400 | 0.002 | 71,635 | 78,550 | 5% |
| hwb12 | 0.0001 | 97,475 | 97,119 | none |

The second round won back little of it: a seam through a first pass spoils it for good, as [with tiles](first-pass-tiles.md). So the first round's regions are no
smaller than the tiles that the pass would have had, and all four of these stay whole until it is done. The adder's loss is of another kind. Its ripple and
the undoing of that lie in different slices, where a tile would reach across. A first cut of more than 0.012 edges a gate is therefore dropped, up to 4 million gates.
The generated circuits have at most half that. I have no large circuit on the wrong side of that bar to test it with.

## The size of the first regions

On 400 machines most workers wait 10 s for seven first passes, so I tried halving the regions. Two threads for 150 s, about 245 s of search, one run each:

| Regions | Whole | 4 | **7** | 14 |
|---|---:|---:|---:|---:|
| Default | 490,537 | 495,639 | **489,217** | 494,042 |
| Non-repeating | | | **628,633** | 632,954 |

I had guessed that 14 would cost 900 cx, and it cost five times that: more than a crowd wins in the seconds that it saves. Four lose too, with 6% less search.
Regions of that size make the first pass put two stages off.

## A client of 30,000 circuits

Six nodes and the client shared four busy cores. At first the job ended after 70 s of 120, with most circuits never sent. Each circuit had a timer for the cutoff,
woke other threads to read 20 gates, and counted that wait as a sign of slow writing. With those mended, two thirds were stale after 240 s: all looked at their groups
at the same moment. Now 256 are asked at once, and looks are spaced by a millisecond for each running circuit. In 420 s, 29,145 circuits ended cheaper before the deadline
and 89 were exhausted; 15 were stale. The client took 1.6 GiB. It still holds every circuit from its reading to its writing.

## What went wrong

The first run of 20 million gates, for 130 s, showed three faults.

- It ended after 95 s. The time kept back was twice the reading for the last diffs and twice again for writing, as for one follower on one core.
- 2.4% of the gain was undone, because the first round ended inside its first passes. It now lasts until they can be in.
- Two coordinators cut it. The first was too busy to answer within a second, and was taken for dead. Slow now counts as alive. The job lost nothing by it.

The promise check then found a circuit that had moved to a new group, and was not marked stale although its old group might have held a better result.

## Not done

A circuit whose group is lost moves only while its client runs. A surviving replica could do it, but every replica of every small circuit would then have to
watch its peers. Regions are placed by hash like any group, so two stewards can share a machine; 12 regions on 400 machines have such a pair one time in seven.
