# Decoding more of a table

**Problem.** Look-ups are about a third of what the night leaves, and `qrom_8192x32` is a fifth of `real`. Three fifths of that table's
`cx` are on its columns, where [syndrome decoding](reroutes.md) carried 4.2 bits of the table in each.

I set out to widen the beam. But the stage's gain on one generated circuit jumped between 7,000 and 9,200 with settings that
should not have mattered, and a line of output for each column showed why: a third of the columns were never decoded.

## The changes

`cx` left after the first pass. The generated circuits are `--family lookup`, and the table is the first eighth of `qrom_8192x32`. Each row has those above it.

| | 100,000 gates | 50,000 | 50,000, non-repeating | The table |
|---|---:|---:|---:|---:|
| Before, with 128 rests in each round | 33,332 | 17,358 | 22,810 | 12,683 |
| The beam goes from lead to lead, with 32 at each | | 17,328 | | 12,661 |
| The lightest column first, and parts of 512 gates, not 128 | 32,439 | 17,088 | | 12,278 |
| A wire remembers all its settled columns | 32,611 | 16,996 | 22,182 | 12,258 |
| Two tables on one wire are settled apart | 32,560 | 16,996 | 22,182 | 12,258 |
| Totals count for less | 32,405 | 16,996 | 22,241 | 12,115 |
| 64 rests at each lead | | 16,953 | | 12,042 |
| 256 | | 16,831 | | 11,944 |
| 1,024 | | 16,753 | | 11,888 |

- **Skipped tables.** A wire kept only its latest settled column, and all before that counted as done. Gates are taken depth first, and a column
  lets others go first, so a later table often came first.
- **From lead to lead.** The old beam compared rests that had taken equally many values, and had to guess what the rows between them would cost. That guess was
  one rate, which is wrong where a wire runs through a sparse table and a dense one. Rests at one lead need no guess.
- **Lightest first.** With no column to read, one costs three quarters of its weight. With twenty it costs 25 `cx` for 128 rows, whatever its weight.
- **The width follows the time**: one more rest for each six tries that a gate has ahead of it, from 16 to 2,048. That is about a twelfth of a run on
  nothing but tables. Later passes find only scraps, and keep to 32.

Columns of three `cx` are now taken too, not only of five. That is 100 fewer on the non-repeating circuit, at no cost that I could measure.

## Why the large table varied

The search alone now left 94,358 of `qrom_8192x32`, but the whole program 101,456. Its proof had removed 63% of the first three fifths, and 55% of the rest. That
rest was in a tile that began with rows which an earlier tile had decoded.

There a column's first `cx` may read another column. The search then followed all that column's later values, though it was not settled, and read them. That
made one column very cheap, and cut the other into scraps of ten `cx`. So the result depended on where the seeded tiles fell, and any table that follows a `cx` between
two of its columns was hurt. An unsettled column of over eight gates is now left unread. On 1,024 decoded rows and 1,024 raw ones, the first pass leaves 24,216, not 26,632.
Three gates and twenty did as well.

A table over 300,000 gates also no longer waits for a second pass, [unless time is short](stage-budgets.md).

## Whole runs

One quiet core for 28 s, three alternating runs of `1c3c467`. The generated circuits have 100,000 gates and a seed that I had not tuned on. Their gain includes that of
the day's other stages.

| `cx` left | `b029919` | Now |
|---|---|---|
| Look-ups | 31,826 to 31,887 | 29,772 to 29,836 |
| The same, non-repeating | 34,761 to 34,972 | 33,978 to 34,225 |
| `qrom_8192x32`, three seeds | 100,969 to 123,160 | 96,441 to 96,997 in eight runs, and 108,321 in one |

That one may have [given way](stage-budgets.md), since 28 s was at the threshold, which is now lower. I did not confirm it. At 60 s two seeds left 94,688 and 94,759.

## What did not help

| | |
|---|---|
| The heaviest column first | 17,422 against 17,328 |
| All parts of a long column before the next column | Level on the table. Across a seam it lost 200 to 300, as it ran ahead into the next table. |
| Never entering a settled column from the end of the one before it | Lost 100 on the four circuits |

## How far it could go

A column with k others to read chooses among about 28k + 255 values for 128 rows, and must also cancel k totals. Counting the choices gives 22 `cx` at
k = 20, where we need 25 with a narrow beam. The first ten columns of a table cost a third more than the rest, which only decoding all columns together could save. That
leaves a dense linear map to undo, and its bits cost as much as it gains on 128 rows. On thousands of rows I estimate a sixth of the columns. It is not built.
