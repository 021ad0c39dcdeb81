# Ten nights on a thousand machines

## The question

One machine holds neither 1,000 searching nodes nor 300 million gates five times over, and a load generator only stands in for nodes. So it leaves this open:
**do 3,000 circuits, one of 60 million gates, all become final in 20 minutes on 1,000 one-core machines, when one of three zones goes at once?**
A third of all seats and owners then move together, beside the search. No smaller cluster has that load on one leader.

The budget allows that once. So a rehearsal comes first, on 210 machines, the fewest at which control treats a cluster as large. Its question:
**do the pieces of 60 million gates move their seams, survive a lost zone and join in time, beside 3,000 small circuits?** On one machine that size has run only with no seam moved and no fault.

## The rehearsal

One run of a release build at `9c3951bf`. The batch was `generate --circuits 2999 --gates 30M --seed 77` and `generate --gates 60M --seed 78`, with the library imported from `nam_325_ecc.json`,
and `submit --time 13m`. The minute and the zone were drawn at random: 70 machines were destroyed after 298 s. They had the huge circuit's owner, and not control's leader.
The machines' processors differ by up to a factor of two, and their traffic takes some of their cores.

| | |
|---|---|
| Results | All 3,000 final after 779 s, none stale or failed. All verify. |
| Two-qubit gates | 41,149,684 became 20,772,904. |
| `submit`, on two cores | 19 s, 294 MiB |
| `fetch`, on eight cores under 2 GiB | 152 s, 845 MiB, for 2.8 GiB of proofs. The huge circuit's has 1.2 GB. |
| `verify`, likewise | 93 s, 1,243 MiB |
| Saves in the 45 s after the loss | Four took over 2 s, and the slowest 3.2 s. No group lacked a majority. |
| Repair | All 3,321 groups were short. It began after 60 s; 97% were whole 26 s later, and the last 134 s after the loss. |
| The survivors' peak memory | A median of 1,511 MiB, and 2,055 at most |
| Their connections | A median of 281 at the peak, and 395 at most |

| The huge circuit | Seconds into the job |
|---|--:|
| Read | about 90 |
| Its first gain is reported | 132 |
| The successor has cut it again | 345 |
| Its seams have moved | 403 |
| All 119 pieces are back | 501 |
| Saved | 541 |

The answer is yes. Three things miss their aims:

- **The leader** spent 11 to 24% of its core outside search while the job ran, 27% at the start, up to 60% in the repair and 53% at the end. The aim is a quarter. That is all of its
  node's work but search, and in this build it took seats and circuits once fewer than 200 nodes were left. So its share for control alone is not known.
- **Connections.** A node had more than one for each other node. With 80 seats each, its peers are most of this cluster. Whether that levels off is not shown.
- **The huge circuit was searched for about half of the job.** It ended four minutes early, in reserve for a second successor.

## A thousand machines

One run of a release build at `35a4a57b`, on 999 machines in three zones and a client. The batch was `generate --tenfold --seed 4104`, with the same library and `submit --time 20m`.
The minute and the zone were drawn before the start. After 386 s, 333 machines were destroyed, which took up to 20 s. They had neither control's leader nor the huge circuit's owner.
From the end of `submit` on, the client only ran `jobs`, every 10 s.

| | |
|---|---|
| Results | All 3,000 final after 1,198 s, none stale or failed. All verify. |
| Two-qubit gates | 144,007,976 became 67,512,390, which is 53.1% fewer. After 170 s it was 49.5%, and at the loss 51.3%. |
| `submit`, on two cores under 2 GiB | 28 s, 399 MiB |
| `fetch`, on eight cores under 2 GiB | 403 s, 869 MiB, for 12.3 GiB of proofs |
| `verify`, likewise | 247 s, 1,629 MiB |
| Saves in the 45 s after the loss | 35 took over 2 s, and the slowest 7.6 s. No group lacked a majority. |
| Repair | All 3,740 groups were short. It began about 65 s after the loss; 96% were whole 17 s later, and the last 147 s after the loss. |
| The leader's node, outside search | A median of 8% of its core, and 21% in its worst 5 s, during the repair |
| The survivors' peak memory | A median of 1,511 MiB, and 2,173 at most |
| Their connections, leaders aside | A median of 274 at the peak, and 821 at most |
| Their search | A median of 940 s each |

| The huge circuit | Seconds into the job |
|---|--:|
| Its 60 pieces are out | 73 |
| Its seams have moved | 370 |
| All 119 pieces are back | 860 |
| Saved | 922 |

The answer is yes. With voters that take no seats, the leader stays under a quarter of its core. The median of connections is that of 210 machines, so it does level off; the most that one node had doubled.

What missed, or is not known:

- **Each family's gain is not known.** Copying the report from the client failed, and we gave the machines back before we saw that. The whole batch lost 53.1% with 3 ms for each gate.
  The release's night, which is another batch, lost 54.8% with 15 ms. That is 97% of it, and the aim is 98% for every family, so it is most likely missed.
  The bottleneck is the search's speed: the count still fell by 1,200 a second at the end, and machines spent 78% of the time searching.
- **The huge circuit ended 277 s early**, in reserve for a successor that it did not need.
- **Control changed its leader in the first 10 s of `submit`**, with no fault. One owner logged a wait, and nothing failed. A packet to a peer that a machine has not lately spoken to can take seconds on this network, which may be the cause.
- **One search thread panicked**, in the scout's `shuffle`, on an empty range of times. It cost no result.
- **One circuit on 1,000 machines against 400** was not run.
