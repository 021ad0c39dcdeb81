# Fuzzing the log, the framing and a job's records

Five decoders had no fuzz target: the replica's log, a connection's chunks, the catalogue's notes,
announcements, and the file of rewrites.

## Hooks, or the public interface

A hook around each private decoder would run at tens of thousands of inputs a second, but four of the
five are a few lines around `postcard`, and would only test that. What can go wrong is in the code that
acts on a decoded value. So those four go through public interfaces, and pay for it in speed:

| Target | What it drives | What must hold | Inputs in 3 min | Edges |
|---|---|---|---:|---:|
| `connection` | The chunk reader and writer, by the one hook | Each lane's messages survive being sent on | 4,123,340 | 4,460 |
| `log` | `Replica::open`, saves, and a second start | What opens once opens again, whole, with the same digest | 503,765 | 3,896 |
| `catalogue` | Two nodes in one process | The order of notes does not matter | 27,961 | 3,060 |
| `rewrites` | A whole `optimize` | A checked result, or a refusal that leaves the file alone | 18,441 | 9,475 |
| `announcement` | A node with a worker, and `fetch` | Nothing is written outside the output folder | 9,015 | 12,157 |

A fuzzer cannot guess a CRC, so `log` also reads its input as payloads and frames them itself.

## What they found

One bug: a worker added to an announcement's start time without a bound, which overflows in a build with
checks. The first 5,899 inputs missed it. I then wrote a seed with every number at its largest, since
changes to single bytes seldom grow a ten-byte varint, and it failed at once. A slow target needs its
edge cases as seeds. The twelve older targets ran for 3 minutes each, 10.7 million inputs in all, and
found nothing.

A later round of all 17 stopped once, in `log`: a selection with a false cost and a forged checksum
passed the start, and the replica stopped with a disk error when it later applied it. That is the
store's design, since a start does not check again what it logged, and damage does not forge checksums.
My property was too strong. It now allows that stop, only where the target made the checksums.

Saving sample files as editors do found more than the fuzzers, because a misreading does not panic. In a
hosts or coupling file with lone carriage returns, the first comment swallowed the rest: a cluster of
three came out as one node, without a word. Both files now share one reader of lists.
