# Swaps in cz and ecr

## The problem

The pass that [carries swaps](swaps.md) looks for three bare, alternating cx. Compiled for a device, a swap has
one-qubit gates between them, which differ with the device's gate and its direction. A routed QAOA circuit ended at 790 cx
when it was compiled to cx, and at 1,029 to 1,078 otherwise.

## Options

| Option | |
|---|---|
| A rule for each spelling | Each compiler and direction has its own, and the library's ID would change. Not built. |
| Teach the swap pass to carry a spelt swap | Its sixteen rules would be needed for each spelling. Not built. |
| **Align first** | A cx can be reversed, and twisted by a quarter turn on either wire. Sixteen choices for a gap either empty it or not. It needs no new rule. |

A swap is recognised without a proof, by following each wire's axis through the gates between. Proofs are cached, and a
circuit has few spellings. The stage runs only if one gate in 512 opens such a swap. Looking costs 0.3% of a run on 2
million generated gates.

## Swaps were half of it

I expected the other stages to work once the swaps had gone. They did not: the same compiler had disguised the gadgets.
cx left of that QAOA circuit, one core, 5 s, one seed:

| | `cz` | One-way cx | `ecr` |
|---|---:|---:|---:|
| Before | 1,050 | 1,029 | 1,078 |
| Swaps aligned | 820 | 877 | 905 |
| Then gadgets | 814 | 810 | 949 |
| Flips carried past gadgets | 892 | 803 | 936 |
| Words shortened before that | 798 | 803 | 804 |

An `ecr` leaves a flip between gadgets, which ends a layer. Carrying flips did nothing at first, because what the swaps
leave behind piles up into words longer than the 32 gates that are read at once.

## Measured

Other circuits, routed by Qiskit for 115 heavy-hexagon qubits, at level 2 for `cz` and level 1 for `ecr`. One core, 6 s,
one seed, every result verified:

| Circuit | `cz` in | Before | After | `ecr` in | Before | After |
|---|---:|---:|---:|---:|---:|---:|
| QAOA | 34,192 | 22,337 | 6,151 | 36,634 | 21,912 | 4,139 |
| Fourier | 3,021 | 1,158 | 819 | 3,977 | 1,141 | 790 |
| Ising lattice | 6,090 | 1,935 | 1,700 | 6,352 | 2,094 | 1,663 |
| Quantum volume | 2,247 | 981 | 840 | 2,442 | 1,198 | 920 |
| Multiplier | 6,120 | 2,365 | 2,272 | 7,655 | 2,257 | 1,851 |
| Clifford | 3,084 | 506 | 466 | 3,455 | 512 | 465 |
| Many-controlled x | 1,648 | 355 | 335 | 1,760 | 321 | 315 |
| Coupled cluster | 18,364 | 8,698 | 7,171 | 25,222 | 4,646 | **4,777** |

Of 290 circuits of other kinds, at a million tries, 288 ended at the same count and two at 4 more in 11,830.

## What is left

- Rounded angles still hide gadgets, above all in Fourier transforms.
- Ladders of Toffolis with dirty ancillas keep ten cx a level where eight will do. The shorter form leaves phases that cancel
  only against the second ladder, so a proof must carry them through every level below. Not built.
