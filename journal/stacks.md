# Stacking rows of Toffolis

## The problem

Walks leave about 4.9 cx for each Toffoli of a GF(2) multiplier, however long they run, and [fans](fans.md) had
put the limit at 4.5: each Toffoli needs phases on four parities of its own wires, and a closing cx. That
count was wrong, because the parities need not be its own.

## The idea

For any value `z`, a doubly controlled sign on `p`, `q` and `r` is also eight phases on `z` plus each sum of the
three. Take a *row* of Toffolis that share `p`, and let `z` be the sum of the `p` of all rows before. Then the phases
on `z+p+q` and `z+p+r` cancel those on `z+q` and `z+r` in the next row, and two parities are left for each Toffoli.

| Form | cx for each Toffoli |
|---|---:|
| As written | 6 |
| After walks | 4.9 |
| Stacked: `r` holds `z+r`, takes `q`, takes `p`, drops `q` | 3 |
| With *differences*: dropping one `q` and taking the next is one cx, from a wire that holds their sum | 2 |

Both have an overhead for each wire, about 18 cx for each bit of a multiplier with differences.

## Writing it as steps

| Option | |
|---|---|
| Derive the identity from short rules | It holds only for eighth turns, so rules for all angles cannot give it. |
| **Fourteen long rules** | Seven respell a Toffoli, and seven add one to a stack. They are proved at load like any other. |

A row is one rewrite. Differences need the stack sorted first, so that no other gate reads a wire while it holds a
sum. The sorting diffs gain nothing, and only wires that take a sum are reordered: no later diff would build on the
others, so an extractor would have no reason to select them.

## Measured

The whole program, one core, 10 s, one seed, every result verified. cx left:

| Circuit | cx in | Before (`fccb614`) | Stacks (`bbd5f71`) | Differences (`828fe78`) |
|---|---:|---:|---:|---:|
| gf2^4 | 99 | 76 | 77 | 76 |
| gf2^5 | 154 | 123 | 107 | 109 |
| gf2^6 | 221 | 174 | 139 | 141 |
| gf2^7 | 300 | 240 | 182 | 185 |
| gf2^8 | 405 | 319 | 239 | 237 |
| gf2^9 | 494 | 402 | 284 | 288 |
| gf2^10 | 609 | 496 | 338 | 341 |
| gf2^32 | 6,268 | 5,152 | 2,803 | 2,627 |
| gf2^128 | 98,685 | 84,728 | 46,534 | 35,121 |

Differences do nothing for the small ones, and may cost them two or three cx. I kept them for the large, where walks
find the same sums only slowly: with two threads for 20 s, a cyclic product of 180 bits ended at 97,925 without and
66,329 with them. The mean cut of the 26 small arithmetic circuits went from 37.6% to 41.9%, all of it from these
multipliers.

On 2 million generated gates, stacks took the first pass from 6.1 s to 6.4 s, and its result from 751,385 cx to
712,159.

## What is left

- A stray gate inside a Toffoli hides it, and one between two ends a stack. Non-repeating arithmetic is cut by 23%,
  against 44% without strays.
- Karatsuba's identity would remove a quarter of the Toffolis for each level. It needs all of them reordered, which I
  put at 2,000 steps for each cx. Not built.
