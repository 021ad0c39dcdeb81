# The fixes on many machines

## The questions

Admission by a node's lag, takeovers only by a node that is better off, and finality that waits for every region have run only on one machine. It has 32 cores, one disk and no links, so it leaves these open:

1. **Do ten nights on 1,000 one-core machines end final, valid and on time, with a zone lost a minute before the deadline?** A third of all seats and owners then move while 3,000 circuits close. No smaller cluster puts that load on one leader. A job of five minutes answers it.
2. **Does a night on 400, with nine storing nodes of two cores, degrade instead of collapse?** The load on those nine comes from the whole crowd.
3. **Do ten nights at once, in 150 s on 400 one-core machines, search for 70% of the time, and does no circuit starve?**
4. **What does a night of 20 minutes on 400 leave after the changes to the search, and where does its time go?** Only there do hundreds of workers meet one large circuit.

Questions 2 to 4 share one cluster. The scripts are rehearsed on nine machines and a client first.

## The method

Each figure is from one run of a release build, on a new cluster, with the library imported from `nam_325_ecc.json`. The machines are virtual, in three zones, with 4 GiB a core.
Their speeds differ by up to a factor of two, their hosts take some of their time, and their traffic goes through tunnels on their own cores.
`benchmarks/sampler.py`, `timed_night.py` and `time_spent.py` made the tables, [as before](where-the-time-goes.md#the-method). The client has eight cores.

A job uses the time that it is given, so its *limit* is that for the same work: the processor time of search, less the share of gain that was redone or undone, plus that of replicas, stewards and owners, spread over all cores.

**1,000 machines could not be had: the most was 500.** So the first question was asked of 489, and is still open for 1,000. Each machine had twice the circuits, but the leader had half the nodes.

## Three hard loads

All are of `93f53af0`.

- **A zone lost.** `generate --tenfold --seed 7101` with `--time 5m`, on 489 machines of one core. After 240 s one zone, drawn at random, was cut off and lost its power.
- **Ten at once.** `generate --night` with seeds 0 to 9, as ten jobs with `--time 150s`, on 400 machines of one core. One job was watched, fetched and verified, and the rows on circuits are its own.
- **Nine that store.** `generate --night` with `--time 2m`, on nine machines of two cores that only store, and 391 of one core that only search.

| | A zone lost | Ten at once | Nine that store |
|---|--:|--:|--:|
| Two-qubit gates | 143,702,984 | 14,648,732 | 14,648,732 |
| Left; all final and valid, none `incomplete` | 70,206,568 | 7,367,919 | 8,640,334 |
| All final after; the deadline | 294 s; 300 s | 155 s; 150 s | 212 s; 120 s |
| Late | None | 1, and 3 of all 3,000 | **All 300** |
| The limit; the time over that | 220 s; 1.3 | 98 s; 1.6 | 76 s; 2.8 |
| Saved gain that was redone or undone | 0.6% | 0.3% | 20.7% |
| `submit`; `fetch`; `verify` | 18; 175; 203 s | 9; 12; 9 s | 34; 15; 12 s |
| The largest node's memory | 2.4 GiB | 2.4 GiB | **Two were killed at 7.3 GiB** |
| **Seconds: half; 90%; the last** | | | |
| A circuit is seen open | 20; 20; 79 | 12; 13; 14 | 35; 39; 57 |
| A machine searches | 6.5; 6.5; 23 | 3.4; 4.4; 14 | 5.5; 7.5; 13 |
| A circuit's first checked gain | 20; 43; 154 | 24; 52; 110 | 35; 66; 188 |
| A machine's last save | 284; 286; 288 | 143; 143; 146 | 96; 111; 174 |
| A circuit is final | 288; 288; 294 | 145; 145; 155 | 188; 197; 212 |
| A save, in ms: typical; the slowest 1% | 25; 941 | 32; 908 | 2,901; 42,952 |
| **Share of the storing nodes' cores, until 90% are final** | | | |
| Computing: search | 60.6% | 48.8% | |
| Computing: replicas | 7.4% | 8.9% | 20.9% |
| Computing: stewards, owners and other threads | 7.4% | 9.4% | 20.3% |
| Sending: calls, TLS and control | 2.8% | 3.6% | 12.4% |
| Sending: tunnels and kernel, with the sampler | 11.9% | 16.0% | 26.2% |
| Waiting for the disk | 0.0% | 0.0% | 0.1% |
| Waiting for the host | 6.3% | 9.0% | 11.6% |
| Waiting for a tile, a call or the end | 3.6% | 4.4% | 3.1% |
| No node runs | | | 5.4% |

### A zone lost: yes, on 489

The 1,023 circuits whose owners were lost had new ones within 9 s, and all were final 5.6 s before the deadline. The last was a routed circuit of a million gates, whose owner had not changed.
The circuit of 60 million gates took 79 s to open, showed its first gain after 128 s, and was final after 224 s, in reserve for a successor. **So the loss did not hit it,** and it was searched for under half of the job.

### Ten at once: none starves, but search has 49% and not 70%

On 06930d9e search had 46%, on another generator's nights. Every circuit of the watched job gained. Its 20 largest had 0.05 to 0.15 ms of search a gate and lost 41 to 62% in each class of size, and the smallest 200 had 0.16 ms and lost 50%.

What stands in the way of 70% is not idleness, which is 4.4%. Hosts, tunnels and the kernel take 25%, so even a store that cost nothing would reach only about 70% on these machines, unless it also sent less.
The store's own 22% is the price of gain that comes fast: ten jobs of 150 s are nearly all first passes, and five replicas and an owner check each diff.

The late circuit had 1.3 million gates. Its owner was idle from 144 to 151 s, while it waited for other nodes, and then took 4 s to write the result. Which nodes it waited for was not recorded.

### Nine that store: it still collapsed

The count was about that of the [earlier collapse](where-the-time-goes.md#can-nine-machines-store-for-391), 8,786,974, but the job was 92 s late where that was 12 s. Control had no leader from about 95 to 180 s, and the kernel killed two storing nodes for their memory. Workers searched for 47% of the time.
So the fixes for overload, which had held on one machine, did not hold here.

### Nine that store, after a second round of fixes

[Those fixes](bugs/storing-nodes-of-two-cores-collapsed.md) gave control threads of its own, and a node's circuits one window for saves. The same job then ran on `4b1408f0`, on other machines.

| | Before | After |
|---|--:|--:|
| Left; all final and valid | 8,640,334 | 9,696,895 |
| The count at the last look before the deadline | 10,143,948, at 91 s | 10,541,546, at 117 s |
| All final after; late | 212 s; 300 | 132 s; 272 |
| The limit; the time over that | 76 s; 2.8 | 82 s; 1.6 |
| Control's leader | None for about 85 s | Kept |
| The largest node's memory | Two were killed at 7.3 GiB | 5.2 GiB |
| Saved gain that was redone or undone | 20.7% | 5.5% |
| Diffs that reached a replica twice | 52% | 11% |
| A circuit's first checked gain: half; 90%; the last | 35; 66; 188 s | 32; 84; 129 s |
| A circuit is final, likewise | 188; 197; 212 s | 125; 127; 132 s |
| A save: typical; the slowest 1% | 2.9; 43 s | 1.4; 47 s |
| Of that the store, likewise | 2.8; 43 s | 0.8; 8 s |
| Storing cores: replicas; stewards, owners and others | 20.9; 20.3% | 29.8; 16.8% |
| Calls and control; tunnels and kernel | 12.4; 26.2% | 8.8; 26.7% |
| Waiting for the disk; for the host; for a call | 0.1; 11.6; 3.1% | 0.2; 11.0; 6.7% |

**It now degrades, but is still late, and the fixes cost gain.** It leaves 12% more gates than the run that collapsed, which had 80 s longer, and 10% more than the first collapse, which was as late as this.
Saves now wait with their workers, and what still waits at the end is dropped. The last circuits were last because the reviews that were owed began only at the end: the count fell by 845,000 after 117 s.

What stands in the way is the 18 cores, of which tunnels, the kernel and hosts take 38%. Two things could still be had. The nodes had 123 to 242 replicas each, so the fullest was saturated while the emptiest used a third of its cores.
And `status` showed about 100 groups short of a replica throughout, so nodes that had fallen behind also spent time on catching up.

## The night

`generate --night --seed 7102`, which nothing was tuned on, with `--time 20m` and no fault. 400 machines of one core stored and searched. The two builds had different machines, which made about as many tries in a second: 1.92 and 1.97 million.
All 300 results of each were final, on time and valid, and none was `incomplete`.

| | `06930d9e` | `4b1408f0` |
|---|--:|--:|
| Left, of 14,472,676 | 6,402,996 | **6,387,252** |
| All final after | 1,180 s | 1,180 s |
| The limit; the time over that | 1,080 s; 1.1 | 1,083 s; 1.1 |
| Saved gain that was redone; undone | 2.3; 0.2% | 0.5; 1.2% |
| `submit`; `fetch`; `verify` | 2.2; 36; 31 s | 1.5; 40; 32 s |
| The largest node's memory | 1.4 GiB | 2.3 GiB |
| **Seconds: half; 90%; the last** | | |
| A circuit is open | 2.6; 3.5; 3.8 | 2.6; 3.4; 3.7 |
| A machine searches | 2.8; 4.8; 9.8 | 3.1; 5.1; 14.1 |
| A circuit's first checked gain | 5.2; 9.5; 52 | 4.9; 9.1; 52 |
| A machine's last save | 1,172; 1,173; 1,174 | 1,172; 1,173; 1,174 |
| A circuit is final | 1,174; 1,176; 1,180 | 1,176; 1,176; 1,180 |
| A save, in ms: typical; the slowest 1% | 21; 2,965 | 22; 2,390 |
| **Share of the storing nodes' cores, until 90% are final** | | |
| Computing: search | 91.9% | 92.1% |
| Computing and sending: the node's other threads | 2.3% | 2.3% |
| Sending: tunnels and kernel, with the sampler | 3.1% | 3.3% |
| Waiting for the disk | 0.0% | 0.0% |
| Waiting for the host | 2.0% | 1.6% |
| Waiting for a tile, or for the end | 0.7% | 0.6% |

There is no long tail: the last result came 4 s after 90% of them, and 20 s before the deadline.

| | Circuits | Left by `06930d9e` | Now | Seconds of search: then; now |
|---|--:|--:|--:|--:|
| Routed, over 100,000 gates | 13 | 671,796 | −2.3% | 76,000; 48,900 |
| Other routed | 37 | 257,282 | +0.7% | 31,100; 30,300 |
| Fourier | 50 | 1,110,976 | −0.3% | 64,100; 105,300 |
| Arithmetic | 50 | 999,993 | −0.2% | 56,400; 52,700 |
| Pauli | 50 | 658,856 | 0.0% | 71,100; 62,000 |
| Mixed | 51 | 1,459,780 | +0.1% | 81,500; 79,900 |
| Look-ups | 49 | 1,244,313 | +0.2% | 51,500; 53,600 |

**The night leaves 0.25% fewer gates, where the aim was 1.5%. Large routed circuits leave 2.3% fewer, where the aim was 10%.** That is one run each, and single routed circuits moved by −6.5 to +8.6%.
At 1.6 times the machines for each percent, it is worth about 1.1 times. So 200 machines would not reach the old count, and we did not run them.

### What stands in the way

- **The laps now take the gain that the scouts used to find.** On the 13 large routed circuits, routing removed 94,000 more than before, and scouts and walks 117,000 fewer. Those figures are before redone gain is taken off.
  A comparison at 2 to 4.5 ms a gate [showed 5 to 7%](crowds-laps.md), since the scouts had not had their time yet. We had expected the two to add up.
- **The time that was freed went to the wrong place.** Those circuits got 36% less search, since they quoted a lower rate. One Fourier circuit of a million gates took 61,000 s in place of 18,500, a seventh of the night, for 2,458 gates.
  The routed circuit of 847,000 gates got 12,300 s in place of 32,700, and left 0.5% more. [A fixed weight for routed circuits](time-for-routed-circuits.md) did not pay on one machine, and was not tried here.
- **A lap has work for few.** It uses one worker for each 28,000 gates, and smaller tiles lose.
- **The machines are busy, and the job is within 1.1 times its limit.** Only a better search, or a better split of time, can gain more.
