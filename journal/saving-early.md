# Saving a lap's gain early

**Problem.** A lean lap saved nothing for over 300 s, and `periods` saved only at its end. The aim was that a routed circuit which is stopped after a tenth keeps at most 5% more than one that was given that tenth.

**The aim is missed.** Periods and the rerouting of wide tiles now save early. Small routed circuits keep 6% more, and wide ones still show no sweeps until their lean lap is over.

Counts are of `cx`. The final counts are in [the laps of a crowd](crowds-laps.md).

## Small routed circuits

Eight programs of 6,000 gates, each alone on an idle core, summed. Old and new ran alternately, and every result verified.

| | Stopped after 9 s of 90 | Given 9 s | Over that |
|---|---|---|--:|
| `93f53af0` | 10,648; 10,828; 10,727 | 10,255; 10,312; 10,568 | 3.4% |
| `4e6516e9` | 10,852; 10,888; 10,948 | 10,416; 10,172; 10,198 | 6.2% |

**So I made this case worse.** The known 16% is of six circuits on one busy core. On a busy machine the first sweeps came too late, so I cut them from an eighteenth of rerouting to a fiftieth.
With 180M tries they were then saved within 13M, and six programs kept 3.5% more than with 18M. But the cap on rerouting came afterwards, and cut them again, to under 1% of the stay. An idle core had had time for the longer ones.
They should have a share of the stay, of about 2.8%. I did not measure that, nor the batch on a busy core again.

At 2.5 ms a gate the opening lap alone takes 15 to 22% of the time, and shows nothing until it ends. A shorter one [costs 1% of the final count](lean-laps.md#settings), so it stays.

## Wide tiles

A lean lap of over 20M tries now goes round twice, first with a tenth of them. On four tiles of 28,000 to 39,000 gates that round took 5 to 8 s, and saved 35 to 44% of what both removed. The long round took 41 to 57 s.
On two halves of a program, 8M and then 66M left 19,777 and 17,962, and 66M alone 19,792 and about 18,000. The cost is one more rewrite for each region, of about 400,000 steps.

Sweeps take another sixth, and come last.

| Option | |
|---|---|
| Sweep first, and reroute in private, as narrow tiles do | Its regions are a third as large, and rerouting them left 1.7 and 2.1% more. |
| Undo the sweeps in private, reroute large regions, and publish all as one chain | Not built. By estimate proofs would be 2.5 times as long, and an extractor would have to hold the chain until it pays. |

## Periods

A search of 8,000 steps or more for each `cx` has one of a sixteenth before it, whose result is placed. The long one starts from the old gates, and is proved from that result. Single runs, by tries:

| QAOA | With 40M: before; after | Its proof, in kB | Given 4M | Saved by the brief search |
|---|--:|--:|--:|--:|
| 40 qubits, 10 rounds | 1,687; 1,667 | 274; 433 | 1,780 | 1,831, where about 2,070 stood |
| 20 qubits, 24 rounds | 1,660; 1,639 | 251; 440 | 1,670 | |

A spin chain of 24 qubits left 736 either way, and the stage took 4.4M tries, not 2.7M. Only a slice of up to half of one rewrite has a brief search, since the proof between two results is longer. Slices take turns, so a later one still waits.

**A fault on the way.** Where the brief search had found all, the long one counted as a failure, and that ended the stage for all later slices. I found it by reading, and `a_slice_whose_brief_search_has_found_all_does_not_end_the_search_of_periods` shows it.
