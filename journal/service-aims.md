# The service against its aims

`benchmarks/service.py` ran three times at `8e5bcfa5`, on one quiet machine of 32 cores, with several clusters side by side on cores of their own. Every result verified.
The batch has 100 circuits and 4 million gates, of which 1,925,706 are two-qubit. It had six nodes and two minutes. **A whole night was not run.**

| Aim | Measured |
|---|---|
| A client of 2 cores and 2 GiB is on time, within 0.5% of a large one | It left 941,329; 936,778; 942,039, in 115.5 s and 164 MiB at most. One of eight cores left 946,056; 948,803; 947,040. |
| The client leaves at once | Final by 116.9 s, with 953,380; 936,858; 935,855 |
| Cores search from 10 s to 115 s | From 1.2 s to 116.1 s at the least |
| Owners are killed, or a zone goes | 600,000 gates in 90 s, with 12 or 13 kills or without three of nine nodes: all final by 87.1 s, and none worse than was reported |
| One circuit on 24 nodes for 20 s leaves no more than on six for 60 s | Of 87,331: 45,339; 45,305; 45,315 against 45,376; 45,348; 45,347. On 24 nodes 0.2.0 left 45,425; 45,288; 45,332, so this circuit hardly shows its fault. |
| An urgent job has most cores within 5 s | Missed in seven trials of nine, by up to 20.6 s. See below. |

Like runs differ by up to 1.9%, so the small client's lead may be chance.

## Urgent jobs

They came while a job of a million gates was in its first passes, and no worker is called away from one, since that would spoil it.

| Option | |
|---|---|
| Pause the pass | Not built. Its steward would take it for starved, and its lease could keep the older job's other workers waiting. |
| An extra worker beside it, as for a new job | Not built. Half of four fifths of the cores is not most of them. |
| The same, with five sixths of the core by its niceness | Chosen. The pass is not interrupted. With one priority none of this runs, so a lone job's search is unchanged. |

Four nodes had one core each, on a busy machine. The urgent job came 4 s after four circuits of a million gates in all.
In nine runs it had three of the four cores after 0.3 to 2.5 s, with 0.3 s the median, and every result verified. In one run without the change it had not after 60 s.
In the next 3 s its extra workers alone had 26 to 72% of all search time, with 51% the median.

It costs one more tile's memory for each such worker, and a node that is short of memory starts only four.

## Seven nights

Six nodes ran seven jobs of 12 circuits and 400,000 gates, and kept them. These are MB of anonymous memory, from single runs.

| Node | After one | After seven | Two idle minutes later | Six, before the fix | Six, with it |
|---|--:|--:|--:|--:|--:|
| Stores: allocated | 12 | 15 | 15 | 15 | |
| Stores: resident, four nodes | 57 to 72 | 70 to 88 | 72 to 115 | 76 to 165 | 70 to 80 |
| Searches: allocated | 49 | 107 | 43 | | |
| Searches: resident | 81 to 86 | 115 to 156 | 85 to 107 | 107 to 118 | 85 |
| Does both: resident | 106 to 112 | 153 to 195 | 123 to 143 | 188 | 123 |

**There is no leak.** Sampled backtraces put a storing node's 3 MB in rules that are compiled on first use, and about 10 KB for each kept group.
A worker's growth is [the rewrites that it remembers](bugs/memory-rose-over-deleted-jobs.md), which are bounded, and cut after two idle minutes.

But an idle node also grew by 1 MB a second, while it allocated nothing. Linux builds a huge page around any page in use, and so took again what the node had given back:
127 of one heap's 150 MB were huge pages. An idle node now forbids new ones, and allows them within a tenth of a second of any work.
The test is `an_idle_node_gets_no_new_huge_pages`. Five times what is allocated stays resident, after one night as after seven.

## Circuits that seemed unsearched

Two of twelve nodes were killed as a batch of 300 circuits and 75 s began. In 18 runs on a few busy cores, every circuit that lost its steward was searched.
In four, one or two others were reported with no search and no saved diff. The one that was looked into had 233 diffs in its result: only its counts were missing.
By reading, a late owner waits just a quarter of a second for them.
