# A free layout

## The problem

An unrouted circuit was refused, so users ran Qiskit first. That costs more than its layout: levels 2 and 3 rebuild pairs of qubits with rounded
angles, and the search then no longer sees the Toffolis. Below, `barenco_tof_10` ends at 156 `cz` from Qiskit's file and at 70 from its source.

## Where the layout lives

| Option | |
|---|---|
| Relabel the input, append the final permutation, and prove the first route as diffs | Not built. The root would break the map, every selection would need those diffs though they raise the cost, and no rule takes a swap through a fence. |
| Let diffs permute wires | Not built. It changes the store, and a selection would no longer be a set of local changes. |
| **Let the checker make a placed circuit, which is the root** | Chosen. The store, stewards, workers and regions are unchanged. |

The checker gains about 400 lines, and the renaming of kept statements 240. It trusts three equalities of `cx`. It knows nothing of commutation: the router's
order of gates is proved by ordinary steps, in an inner proof. A moved file is written and read again, so its fences are those of its results with no second way to make them.

The price is that a layout is fixed before workers start. So layouts race on the client's cores, and not on the workers'.

## Against Qiskit and pytket

`python -m benchmarks.layouts`, with Qiskit 2.6.3 and pytket 2.18.5. Each rival's figure is its best from the source and from the compiled file, Qiskit's at level 3 with five seeds.
regraft, with the layouts of de201f14, had 15 ms for each gate of the source and 10 s at least, on one core of a very busy machine, in the optimised development build. Each cell has three verified runs.
No constant was tuned on these circuits.

| Circuit | Device, gate, level | Qiskit | pytket | Compiled, kept | Compiled, free | Unrouted, free |
|---|---|--:|--:|--:|--:|--:|
| `adder_8` | hex, `cz`, 3 | 718 | 910 | 477; 482; 484 | 414; 423; 476 | 262; 265; 253 |
| `barenco_tof_10` | grid, `cz`, 2 | 269 | 290 | 156; 156; 155 | 152; 151; 149 | 70; 70; 70 |
| `csla_mux_3` | hex, `ecr`, 3 | 146 | 217 | 128; 128; 125 | 123; 125; 124 | 99; 89; 94 |
| `csum_mux_9` | grid, `cz`, 1 | 282 | 332 | 213; 209; 213 | 144; 146; 152 | 135; 139; 134 |
| `gf2^7_mult` | hex, `cz`, 2 | 734 | 1012 | 601; 617; 569 | 592; 576; 596 | 544; 523; 488 |
| `mod_red_21` | line, `cx`, 3 | 218 | 263 | 102; 103; 103 | 98; 105; 100 | 103; 108; 107 |
| `qcla_adder_10` | grid, `ecr`, 1 | 401 | 400 | 267; 255; 260 | 237; 242; 237 | 205; 200; 214 |
| `vbe_adder_3` | hex, `cz`, 3 | 94 | 97 | 57; 57; 57 | 57; 57; 56 | 38; 38; 38 |
| `hhl_n7` | hex, `cz`, 1 | 170 | 183 | 229; 229; 228 | 223; 224; 222 | 216; 216; 215 |
| `adder_n10` | grid, `cx`, 2 | 85 | 92 | 50; 49; 48 | 50; 50; 44 | 44; 44; 44 |
| `mod_mult_55` | grid, `cz`, 3 | 72 | 83 | 46; 46; 48 | 46; 46; 47 | 44; 44; 42 |
| `qaoa_reg6_n24_p12` | grid, `cz`, 1 | 5212 | 5269 | 2581; 2584; 2539 | 2417; 2296; 2577 | 2520; 2600; 2558 |
| Over the better rival, as a geometric mean | | | | 0.681; 0.679; 0.675 | 0.633; 0.637; 0.641 | 0.525; 0.522; 0.518 |

The aim was 0.55. Unrouted circuits meet it, and compiled ones do not. Ten of the twelve are small arithmetic circuits, so the means say little of other kinds.
On `hhl_n7` both rivals leave fewer; whether their results are exact was not checked.

Deep compiled circuits mostly gain nothing, and placing takes two fifths of their time. One verified run of 30 s each:

| Circuit | In | Kept | Placed | Free |
|---|--:|--:|--:|--:|
| `qpe_n80_hex7_cz` | 7,099 | 5,088 | 4,973 | 3,956 |
| `qwalk_n12_hex3_l1_cx` | 14,736 | 7,214 | 7,514 | 7,222 |
| `ham15_high_hex5_ecr` | 4,701 | 4,206 | 4,333 | 4,252 |
| `uccsd_n8_hex3_cz` | 5,352 | 1,223 | 3,470 | 1,264 |

## What each part gains

On four other circuits (`tof_5`, `gf2^5_mult`, `qcla_com_7`, `rc_adder_6`) with `--tries 10M` and one seed, over the better rival. Each row changes one thing. Differences of 2% may be chance.

| | Compiled | Unrouted |
|---|--:|--:|
| Each search taken after a fifth and at its end | 0.557 | 0.531 |
| No searches before placing | 0.597 | 0.545 |
| One heat, so one layout for each rival | 0.591 | 0.543 |
| No finals | 0.566 | 0.531 |
| Each search also taken after a fiftieth: **chosen** | 0.552 | 0.522 |
| Searches get three quarters of the placing, not half | 0.546 | 0.523 |
| Placing gets 9M of the same 14M tries, not 4M, and searches 70% of that | 0.582 | 0.532 |

Without the searches three of the four compiled circuits kept their layouts: those in `cz` or `ecr`, where swaps are disguised. A larger share for searches was not taken: a large
circuit needs the rest for its beams, and none was measured.

## What failed

- Placing a finished result again seemed likely to gain, since the workers remove up to a quarter after the layout is fixed. On four results it saved one gate in all
  over searching on in the same layout (711 against 712). So a proof has one layout, and no chain.
- The search on the input's own pairs first had a memory with no rules for laps. With those, and the earlier rival, the compiled column went only from 0.644 to 0.637.

## Left to try

- Leave the ends of a lap open, so that workers can still change the final permutation.
- Skip placing where a routed circuit is so deep that its ends cannot matter.
- Among layouts of about equal count, prefer the lower error.
