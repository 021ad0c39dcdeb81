# One reading of a file, and old jobs checked against their files

## The problem

The releases before 0.2.0 misread some files and stored no map's directions. 0.2.0 tried to tell from the store which jobs were hurt. It looked for marks of a
misreading, searched the lowered gates for swaps to guess a map, and kept a second mode of the reader that repeated the old one. That was about 600 lines with
12 bugs, and five known issues could not be mended: two different files give the very same stored bytes. `delay[8dt]; qubit q; x q;` and `qubit q; x q;` are one pair.
`verify` also accepted a result if either of two readings did.

## Options

| Option | Verdict |
|---|---|
| More marks | Cannot work, since the information is not in the store. |
| Refuse every old job | Loses stored work that is nearly always right. |
| Write the stored result, and verify it against the file | Right, but refuses every job whose kept statements were only worded badly, and reading that result back needs the second mode. |
| **Take only the diffs from the store** | Chosen. |

A proof starts from lowered gates and numbered fences. If today's reading of the file gives those very gates, the diffs apply to it, whatever the old release
took the fences to mean. So the result gets its declarations, kept statements and directions from the files, and the stored frame is not used.

## Telling the jobs apart

| Stored mark | Why not |
|---|---|
| The formats of logs and data folders | Newer nodes rewrite and copy them. |
| The frame's format | A frame takes the oldest format that holds it, so 0.2.0 writes format 1 for a plain file too. |
| Directions in the stored pairs | 0.2.0 stores none for a two-way map, or without a map. |
| The catalogue's newer notes | Not every new job has one, and newer nodes add them to old jobs. |

The job's ID remains. Only the client that read the files makes it, a user cannot choose it, and each release has one form: 4 hex digits at its end (12 after
`store create`) in `b029919` and `e74ece1`, and 24 in `d82d189`. Any shorter ending needs the files. `store export` uses its input file if it cannot learn the ID.
Builds between two releases are not told from the later one.

## What it gives

Each release's own program stored these jobs on three nodes. They were then fetched from its folders, and every result was verified.

| Fetched, of those stored | `b029919` | `e74ece1` | `d82d189`, with no files |
|---|--:|--:|--:|
| Generated circuits, routed and not, 220,000 gates | 9 of 9 | 9 of 9 | 9 of 9 |
| A routed one under `rz-sx-x-cz` | 1 of 1 | 1 of 1 | 1 of 1 |
| The known issues' files, on a partly one-way map | 2 of 3 | 3 of 5 | 5 of 5 |
| Files collected for their odd names and integers | 1 of 4 | 13 of 29 | 23 of 23 |

All were fresh, with the two-qubit counts that their jobs had reported. The others fail with the advice to optimise them again.
Of the 29 results that `e74ece1` itself wrote for the last row, 8 verify, so taking the frame from the file mends at least five.

## What it costs

- Nine of the 15 odd files whose old results were accepted are now refused. Among them are a bit with a gate's name, as in `bit z; z q;`, and a gate called `h_custom`.
  Those results equal their inputs, but only the second mode showed it. A rerun keeps a copy of each.
- A best of `b029919` with more T gates than its input still opens and stands. A job that is running with one gains more only by coming within the bound.
- A saved gate that only a rule with T gates can turn is no longer turned. The result is the input, and stale.
- A cluster file of version 2 no longer implies `--allow-few-hosts`.

Three guards for old files stay, because each prevents a loss and guesses nothing: the copy of an unsealed `report.html`, the copy of a cheaper result with no voucher,
and new keys for a `cluster up` folder that does not say where it was made.

## Eras

Refusing those nine broke the promise that a right result stays verifiable, and two later fixes changed the lowering again. So the reader has an `Era`,
which `verify` and `explain` set. `fetch --inputs` tries the second, but never the first. Searching and keeping a result still have one reading.

| Option | Verdict |
|---|---|
| Choose the era by the proof's version alone | A job that `a729cc34` stored gets a proof of the latest version when it is fetched, which would be refused. |
| Accept whatever any era accepts | The first era takes a Braket file with disputed names for a standard one, and would so accept a result that Braket reads otherwise. |
| **Try the eras that the version allows, if today's reader takes the result** | Chosen. The nine wrong results of `e74ece1` in the tests are still refused. |

`e74ece1`'s result of a file that redefines `s` and also has `bit s` is refused by that release's own `verify` too. Its proof has a fence on the bit where its result has a plain gate, so it never held.
