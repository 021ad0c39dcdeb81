# Rerouting the columns of a table

The figures of the first trials of this stage were not kept, nor those behind its constants. What follows was measured
afterwards, on the finished code, with the stage on and off.

## The problem

A table look-up adds each row's flag to the data qubits that have a one there. [Sharing](shuttles.md) lets a column take a
stretch from one other column. But every column that is finished holds a partial sum at every row, and any of those can be read
with one cx. The fewest of them that add up to a new column is a problem of decoding.

## The stage

Columns are settled one by one, and each reads only settled ones, so none has to keep a value for a later one. The values around
a column are written as sums of variables, numbered by when they end. What the column still lacks can lose its first variable only
by taking a value with the same first variable, so a beam of 128 tries those, ranked by an estimate of what is left. A column is
cut after 128 gates, or where its sources change to those of another table.

## Measured

The whole program on one core of a loaded machine, seed 0, `0dfc10e`, every result verified. The generated circuits have 100,000 gates.

| Circuit | cx in | Time | Release (`b76ad79`) | Without | With |
|---|---:|---|---:|---:|---:|
| generated look-ups | 57,301 | 3 s | 36,674 | 35,954 | 33,568 |
| | | 12 s | 36,133 | 35,298 | 33,057 |
| | | 60 s | 35,482 | 34,922 | 32,672 |
| the same, non-repeating | 51,795 | 3 s | 40,168 | 39,899 | 39,429 |
| | | 12 s | 38,416 | 38,589 | 38,193 |
| generated, mixed | 42,384 | 3 s | 23,493 | 23,007 | 22,379 |
| | | 12 s | 22,547 | 22,081 | 21,810 |
| hwb11 | 98,023 | 3 s | 59,870 | 57,313 | 56,091 |
| | | 12 s | 54,968 | 53,797 | 53,523 |
| hwb12 | 191,803 | 12 s | 108,175 | 104,477 | 104,317 |

On look-ups the gain is 6%, and time does not close it: 3 s with the stage beat 60 s without. Stray gates cut the columns short, and
leave 1%. On hwb it is within the noise at 12 s.

It is the dearest stage where it applies: 1.1 to 1.5 s of the look-ups' first pass, whose other stages take 0.2 s together. That is
about 100 µs for each cx. So on a tile of over 300,000 gates it is left to the second pass, and sharing with it, which would spoil
the columns.

| On such a tile | |
|---|---|
| Always wait | Also holds up tiles that have no table. Not waiting made no clear difference to hwb12 (104,352 against 104,585 at 12 s) or bwt_n21. multiplier_n400 ended at 70,264 and 71,947 against 72,844 and 73,117, which may be luck. |
| Reroute until an allowance of tries is spent | 0.29 s for 1,960 cx on four tiles of a mixed circuit, five times the price of the other stages |
| **Stop at the first column of 32 cx** | 0.01 s on such a tile, and nothing waits where there is no table |

## Why a large table differed by 13% between seeds

`qrom_8192x32` ended at 102,146 and at 115,709. There were three causes, and each hid the next. CNOTs left after 20M tries unless
stated, seeds 0 and 1:

| | 8,192 rows | Decoding's gain | 1,024 rows, at 5M tries |
|---|---:|---:|---:|
| Before (30M tries) | 112,366; 112,337 | 67,759 | 11,268 |
| A CNOT that is spelt as three becomes one first (30M tries) | 118,024; 117,582 | 18,902 | 9,543 |
| No part of a column is skipped | 124,444; 128,202 | 30,752 | 8,913 |
| No walks between the two passes | 106,030; 106,476 | 61,958 | |

1. Its exporter spells each CNOT between flags as three. Only walks removed those, 16,380 gates in all, at a pace that depended on when
   one found the rewrite. `blocks.rs` now does it first, with the rotations that the formula leaves on either side.
2. That made it worse. A column that lets another go first could jump ahead in that other column, whose earlier parts were then never
   decoded: 43 parts of about 70 were. A column now always starts at its first unsettled gate.
3. On a tile of over 300,000 gates decoding waits for the second pass, and walks ran between the two. They make small gains inside the columns, which
   cuts them. With the three CNOTs gone they had nothing else to do. The second pass now follows the first at once.

By tries the two seeds were level before too, so the 13% was how far each got by the deadline: decoding is half of the work.

A beam of 1,024 gained 0.4 to 1.2% on two tables, and columns of 512 gates 0 to 0.7%. Both stay as they were.

At 60 s on one core, three runs of one seed ended at 100,489 to 104,121, against the release's 100,781 to 106,427. So the table is
a little lower and steadier by the clock, and not yet steady.
