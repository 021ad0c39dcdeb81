# A huge circuit in pieces

**Problem.** An owner held its whole circuit, at 250 bytes a gate, and checked every diff on one core, at about 10 s for each million gates. For 60 million gates that is 15 GB and ten
minutes, and a successor would need those minutes again. [Slices](slices.md) had solved reading, writing and `verify`, and no owner used them.

## Who checks

Only the last option was built. The others lost by reasoning.

| Option | Against |
|---|---|
| One owner, with packed regions that it follows in turn | Memory is bounded, but one core still checks everything, and again after a fault |
| Followers on other nodes, which the owner calls | They need placing, fencing, replacing and deadlines: a second kind of owner |
| A hidden job for each round | Priorities, `stop`, deletion and shares would each have to know of it |
| **Each piece is a hidden circuit of the same job** | Each piece's proof is stored twice, and moving a seam starts its search afresh |

Control got two commands. Workers, stewards, replicas and the proof format did not change.

| Choice | Taken | Instead of | Why |
|---|---|---|---|
| A piece's files | Encoded gates on its own wires | OpenQASM | Fences and held gates must come back as they went. No part of a proof names a wire, so renumbering is free, and no graph has a marker for each of 150,000 idle wires. |
| Who spells | The circuit's owner, at the end | The last pieces | After `stop`, any piece may be the last. |
| What a successor starts from | Nothing: it repeats the same cuts, and finds the pieces made or finished | A checkpoint of the row | It needs the input anyway, and there is one path for both. Each proof names its input, so a difference would be caught. |
| The proof | Saved in segments as pieces come back | Staged, and saved at the end | It is on no local disk, and out of the last minute. |
| An owner lost at the end | The search ends early by what a successor needs, up to a quarter of the time | A second owner that does everything too | Simpler. Other circuits get the workers meanwhile, but a lone circuit loses that time. |

## Seams

The sweep begins each region at the most urgent wire, so on a wide circuit neighbours in the row need not touch in the graph, and exchanging halves would mend nothing. Each piece now goes on from
the wires of the last. 800,000 generated gates in eight:

| Shape | Cut edges before | Now | Of those, between neighbours |
|---|---:|---:|---:|
| Wide | 348 | 427 | all |
| Deep | 224 | 224 | all |
| Balanced | 4,391 | 4,676 | 2,349 |

Those pieces are a tenth of the real size. Seams move once. **What that gains by itself is not measured.**
In a short search seams cost nothing that I could see: after 12 million tries, 600,000 gates kept 157,300 `cx` whole, and 156,565 in five pieces whose seams stayed.

## Figures

`generate --seed 2` on three nodes of one thread under `ulimit -d` of 4 GiB, with clients under 2 GiB. These are single runs of a debug build, on four cores of a machine at a load of 100 to 300.
The pieces took turns, so no seam moved.

| Gates | 6 million | 18 million | 60 million |
|---|---:|---:|---:|
| `--time`, and final after | 50 s, 31 s | 150 s, 100 s | 500 s, 327 s |
| Download, read and cut | 4.6 s | 11.7 s | 52.8 s |
| Write, read back and save | 5.1 s | 12.6 s | 34.8 s |
| Search | 20 core-seconds | 71 | 209 |
| Fewer `cx` | 16.7% | 18.3% | 18.2% |
| Gain redone or undone | 0 | 0 | 15 of 4.9 million |
| The largest node | 1,052 MiB | 1,598 MiB | 1,860 MiB |
| `fetch` | 11 core-seconds, 413 MiB | 28, 572 MiB | 96, 756 MiB |
| `verify` | 8 core-seconds, 479 MiB | 22, 609 MiB | 61, 836 MiB |

An earlier run of the largest took 35.9 s to cut and 45.1 s to save, so the load moves these by half. A local run of it under 4 GiB took 2.3 GiB, and 284 s of 300.
A short file of 250 million gates is refused in 2 s.

On five nodes, with seams that moved and the owner killed afterwards, a successor was back at the last pieces of 6 million gates 13 s after the kill, and 52 s early with the result.

## What failed

- On three nodes, 53 of 60 pieces waited for memory until they were due, and the result lost 6.7%. Pieces now take turns. I had thought only of 1,000 machines.
- An owner of a split circuit counted against the half of a node that owners may take. With one on every node, no piece would ever have had an owner. A test of eight large inputs on one node hung on it.
- Pieces were handed out and read one after another, which took 13 s for 60 on one machine. On 1,000 nodes in a job's start each step with control takes up to a second, and a piece needs four in a row.
  Sixteen saves and eight reads are now under way at once.
- A local run ignored a manifest for a circuit in pieces. The two features were written at the same time.

## Open

- Reading, cutting and writing are one core's work, about 90 s for 60 million gates, whatever the size of the cluster. That bounds what more machines can do for one circuit in a short job.
- There is no best so far to fetch. Saving one would hold the owner for a minute, and store a gigabyte each time.
- `--from` could carry each piece from the earlier job's piece, since equal inputs get equal cuts.
- Finding syndrome extraction keeps 20 bytes for each end of each candidate gate. A huge circuit that is nearly all such gates was not tried.
