# The least time for two million gates on one-core machines

## The problem

400 workers should reach in 20 s what 25 reach in 90 s. At `b029919` they trailed 25 for the first 45 s. Before building anything I
wanted to know which of those seconds must be spent.

## Where they went

`regraft generate --gates 2M` on 46 one-core virtual machines and a client of four cores, at `b029919`. The machines differ by up to a
factor of two, and each figure is from one or two runs. Times are from the client's start.

| Stage | Ends at | Bound by | Least, in one group | Least, in eight regions |
|---|---:|---|---:|---:|
| Read and lower 36 MB | under 1 s | The client; 0.3 s on the server | 0.5 s | 0.5 s |
| Upload, decode on five replicas, build the extractor, cut the first tile | 3.0 to 4.0 s | One core of the first replica | 2.5 s | 1 s, with the cut |
| The first pass on eight tiles | about 7 s | One core for each tile: 10 to 14 µs a gate | 3 s | 3 s |
| Check, save and weigh it | 10 to 14 s | One core of each replica | 2 s more | hidden behind the pass |
| The crowd's first lap: 150,000 diffs | 20 to 25 s | The same: 18,000 to 20,000 diffs a second | 8 s | 1 to 2 s |
| Drain, check and write | the last 2 to 4 s | The client | 1 s | 1 s |

`verify` takes 5.2 s on one such core for the 213,000 diffs and 16 million steps of a 30 s job. A replica needs about three times that, since
it also receives, stores and passes on every record, and its node gets only 0.7 to 0.8 of the core beside the network's tunnel.

25 workers search for about 1,700 core-seconds in 90 s. 400 need 4.3 s for that. So:

| | First pass in the store | Search | End | Sum |
|---|---:|---:|---:|---:|
| One group | 8 s | 13 s, bound by the store | 1 s | **22 s** |
| Eight regions | 4.5 s | 4.3 s | 1 s | **10 s** |

One group cannot meet the aim however well it is scheduled, and regions leave a factor of two. With `--regions 8` on the same 46 machines
the median worker had its first tile at 5.0 s, against 7 to 12 s in one group.

## What 400 workers lost besides

I could not run 400. Reading the code gave three causes that grow with the crowd, and [takeovers](takeovers.md) and
[flow control](flow-control.md) remove them:

- A worker that found no room slept for up to 10 ms for each member of the crowd, 4 s at 400, whenever the room came.
- A silence of 1.5 s made a second steward, which had the first pass done again. That fits the 42% of gain that was redone.
- A worker on a replica's own machine asks first, so it took a first-pass tile and then ran at low priority under the flood.

## My wrong guess

I took the first pass to be many small diffs. Most of its load is a few hundred rewrites of thousands of steps each, so a tile's harvest
is some fifty batches. See [flow control](flow-control.md) for what that cost.

## Where it stands

With regions (`64e3167`), 400 machines were at 483,300 cx after 20 s, where 25 reach 480,300 in 90 s; they passed that before 30 s. At 10 s they stood at
607,000 and at 15 s at 511,000, so the first pass still takes over twice what the roofline allows. I have no trace of that run to say where.
