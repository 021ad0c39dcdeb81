# Swaps that a compiler has merged or respelt

## The problem

One routed circuit ended at 7,367 cx when Qiskit spelt it in `cx` at level 1, at 9,505 in `cz`, and at 9,186 to 13,062 at level 2.
I did not know how much of that was beyond exact rules.

## What is exact

I sorted every gap between two consecutive gates on one pair, in twelve files of level 2 and seven of level 3, by what each wire's word does
to the gates' axes. Counts of blocks in `ham15_high` on heavy hexagons, level 2:

| Block | Is | `cx` | `cz` | `ecr` | Exact? |
|---|---|---:|---:|---:|---|
| Three gates, Clifford words | A swap | 788 | 800 | 800 | Yes |
| Two, Clifford words | A cx and a swap | 323 | 9 | 8 | Yes |
| Two, with a rotation that one of them lets pass | The same | 0 | 302 | 0 | Yes, for any angle, even a rounded one |
| Three, with one rotation that neither lets pass | `rzz` and a swap | 16 | 16 | 0 | Yes: a merged swap, and then a gadget |
| Words of three decimal Euler angles | Either, to 16 digits | 0 | 0 | 319 | **No** |

The last row is what `ecr` gets. Its target keeps the X axis, so a rotation that would pass is written as
`rz(2.526112944919406) sx rz(-2*pi/3) sx rz(-0.6154797086703874)`. That is near a T gate about X, and not equal to one. At level 3 it also
hides 328 of 751 plain swaps. Only a tolerance could take these out, and [proofs have none](exact-angles.md). The reader could snap such
triples as it snaps `0.7853981633974483`, but that would change the lowered input of every earlier proof. Not built.

Blocks of three cx with three free angles, as in quantum volume, can take a swap at no cost. The beam prices that swap at one cx. Not built.

## What was wrong

| Change | Why |
|---|---|
| A cached failure | The blocks stage tried each swap in `cz`, failed, and cached that under the circuit alone. Alignment then found its gates tried, aligned two cx of three, and left two cx for every such swap. No test had Qiskit's own spelling. |
| Rotations leave a gap | Alignment passes them through the outer cx. One that only the middle cx of three lets pass marks a gadget, and stays. |
| Merged swaps count | Level 2 in `cx` leaves swaps bare and disguises only merged ones, so alignment did not run. |
| The lap comes before the rest of the first pass | Phase folding and carrying on routed gates broke up the Toffolis and ladders that unrouting would have shown. This gained most, and in every spelling. |
| Frames wait for the unrouted circuit | Among swaps they chose wrong frames. Afterwards they run however little they save, if swaps had to be aligned: 10,450 against 7,588 for `prepare_alias` in `cz`. |

The early lap by itself, with alignment, at 8M tries and one seed:

| | Before | After |
|---|---:|---:|
| `zzmap_n50`, line | 7,220 | 4,956 |
| `h2o_bk_n14`, grid | 9,244 | 6,829 |
| `prepare_alias_256` | 8,692 | 6,855 |
| `grover_mqt_n11` | 15,364 | 13,555 |
| `qaoa_ba_n149`, level 3 | 12,715 | 11,489 |
| `stateprep_n12`, level 3 | 5,960 | 5,457 |
| `weightedsum_n24` | 11,219 | **11,693** |
| `qpe_n80`, level 3 | 5,686 | **6,057** |

Seven others moved by less than 6%. I had expected the missing gain to lie in merged swaps. Most of it was the order of the stages and the cache.

## Where the spellings end

At 8M tries and one seed, [the manual's table](runs-of-e74ece1.md#before-routing-after-it-or-both) has `ecr` within 4% of `cz` at level 1, and level 2 in `cx` level with
level 1. At level 2, `cz` ends 23 to 66% above `cx` and `ecr` 9 to 38% above `cz`. My reading is that rounded angles around the blocks hide the Toffolis and gadgets.
