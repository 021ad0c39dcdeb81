# The first trial of the union

A tester, a model that wrote none of the code, used `75a18465` as a user and an operator. Nodes were processes on one loaded machine, in a development build.
Every command and its answer were recorded, and checked against the promises below. No product code was changed.

## The promises that were checked

| Page | Promise |
|---|---|
| guarantees | A reported best never gets worse. A final result is no worse than any, and every later `fetch` gives the same bytes. It verifies. |
| guarantees, operations | What is confirmed survives any two disks or one of three zones, and is repaired with no operator. A lost owner never counts against a circuit. |
| operations | A deleted job is hidden, repaired, and comes back whole. Wiped nodes found no second cluster while a listed node is silent. Full disks still serve results and take deletions. |
| upgrading | Nodes may be killed during the import. Jobs keep their IDs, counts and deletions. A fetched folder serves `--from`. |
| jobs | Results are final by `--time`. A repeated `submit --id` has no second effect, and other inputs are refused. A deleted ID is not given again. |
| Mend | Following the advice of `status` never loses data. |

## What failed, worst first

### 1. An upgrade that is undone on a minority of the voters hides jobs in silence

1. Make a cluster of nine nodes with 0.3.0, run a job, and copy the data folders.
2. Upgrade, and delete that job.
3. Put the copies back on four of the catalogue's nodes, start 0.3.0 on those, and run a second job. Its `fetch` is fresh.
4. Start this release on all nine.

The five logs elect a leader, and the four folders join as empty disks. `status --wait` exits with 0, with no advice, and no node logs a word.

- The second job cannot be reached. `fetch` says that it was deleted or never submitted, and `cluster undelete` knows none. Its groups stay on disk. The catalogue is renamed to `catalogue.imported`, which the manual lets the operator remove.
- The first job, which the operator went back for, is hidden again. Nothing says so, and its seven days go on. `cluster undelete` has it back until then.

It showed in three runs of three, once with all five of the catalogue's nodes among twelve. [The fix of `recover`](../bugs/recover-adopted-an-undone-upgrade.md) acts only while control has no majority.
The manual does say that a folder which comes back after the import brings no jobs. But nothing tells the operator that it had any.

### 2. Wiped nodes still found a second cluster, in two ways

Run a job on five nodes. Kill one, wipe the other four, and start those. Then do either of these:

- Run `status --wait` with a copy of the keys that was made before the first start, and has not been used. [The token's entry](../founding-token.md) admits this for 24 hours, but `operations.md` says that it does not happen.
- On an upgraded cluster, give one of the four its backup from before the upgrade. That needs no token, and has no limit in time. To those nodes it looks like a first upgrade.

The new cluster lists no job. The fifth node, which has the only copy, exits as one from another history. `status` shows it as `down`, with no advice, and the node's error offers an empty folder as a remedy, which would destroy that copy.
Its other remedy, `--readmit`, was tried after the first way, and `fetch` then gave the job.

### 3. A night of 0.3.0 in `rzz` or `rxx` is not carried

Optimise a circuit with those gates in 0.3.0, and run the same command in this release with `--from`. `auto` now picks another library, so each circuit starts cold, with a warning.
That was so for all five such circuits, placed or not. With 20 s each night, two of three local results were worse: 21 against 20, and 19 against 18. The placed ones were better, 104 against 141.
Naming the earlier library carries the gain. The changelog's step for that speaks of gates only, and not of `--from`.

### 4. On full disks `status` blames links and histories

Stop five nodes, fill their disks with another file, and start them. Do that once more, so that the freed reserve is taken too. `status` then advises to mend the links, or to stop the nodes of one of two histories.
It also says that 130 replicas are being copied, though none can be. Only each node's own error names the disk. It showed in both runs, and nothing was lost.

### Lesser

- On full disks, `fetch` of a running job takes 22 s, writes the bare inputs and exits with 1, though bests were reported. It names no full disk, but "that node does not own the circuit". The gain is back once there is room.
- `cluster undelete` drops the `--keep` of a job that a user deleted before it expired. The same `submit --id --keep` is then refused with "another job has that ID".
- After the advice to stop the one node that kept an upgrade, `status` says to start or replace it, and counts 24 replicas as being copied. Started, it is refused, and the advice stays.
- A node on a read-only file system exits with 2, so it serves no result. Nothing promises that it does.

## What held

| Trial | Outcome |
|---|---|
| 14 circuits (an imported library, `rzz`, two free layouts, a bound on depth) on 24 nodes in three zones. The leader's zone is destroyed 0.3, 20 or 50 s into a job of 60 s. One run had pieces, and fetches all along. | All were final after 57.5 to 58.7 s, and valid. The groups were whole 66 s after the loss, by the default `--repair-after`. `--from latest` and `--from DIR` carried all gain, except to the circuit in pieces, as documented. |
| Seven nodes of 0.3.0 with a plain, a carried, a placed, a cut, a deleted, an undeleted and a running job. Six or ten rounds of kills in the first seconds of the upgrade; in one run a node then stays away. Then undeletions, deletions, six wiped disks two at a time, a blackout and `--from`. | In both runs each finished job kept its counts, the running one was no worse, and all verified. Only fault 3 showed. |
| Submissions, deletions and undeletions with nodes down, on 3, 4, 5 and 7 nodes. Then two disks are wiped, rolled back, or have `control` removed or cut to zero bytes, with or without a blackout. | 60 rounds and 120 confirmed commands. None was undone, and no operator was needed. |
| Owners killed in turn: of a whole circuit, one in pieces and one with a free layout, also past the deadline | 40 kills. Every fetch had each reported best, and every result was final. |
| Races of `submit --id` with other inputs; submissions that are killed, interrupted, or paused past a deletion; repeated `stop`, `delete`, `undelete`, `drain`, `remove` and `recover` | 8 races and 21 broken submissions. No job was mixed or revived. |
| A running job, whole or in pieces, is deleted. Each zone is wiped in turn, and the job is undeleted. | Final, valid, and no worse than was reported |
| Four of five wiped, with the fifth paused, after a new `cluster init`, with a shorter hosts file, or on an upgraded cluster | No second cluster. The advice led to the whole job. |
| An upgrade undone on four of five nodes | The advice led to both jobs of 0.3.0. |
| Finished results on five, three and one full nodes | The same bytes. With the reserve still there, a deletion made room, and `status` named the early purge. |

## Not tried

Partitions, power loss, clock jumps, real machines, upgrades from before 0.3.0, the nightly unit, and the count against the fleet line's. Kills were timed by the clock, so no kill is known to have met a given step of the import.
