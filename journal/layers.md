# Layers of commuting phases: webs and braids

## Finding where the cx were

I made about 70 circuits with Qiskit and MQT Bench, took some 80 more from QASMBench and Feynman, and compared each
result with what its structure needs. Most were at or near a count that I could not better on paper: adders at 10 cx a
bit, Heisenberg bonds at 3, controlled swaps at 7.

| Guess | What I found |
|---|---|
| Resynthesis of Pauli networks would beat walks | No. pytket's `GreedyPauliSimp` left 566 cx where 8 s of ours left 492, and was behind on the others that I compared. Cancelling between neighbouring strings would leave 7,148 on a molecule; 20 s of walks left 4,970. |
| Two-qubit blocks with spare cx | Even with inexact angles, 0 to 3% of cx, and under 0.3% on most |
| Walks should treat a swap as free | One round would gain 0.7 to 2.6% on molecules and reversible logic, but must rewrite the whole circuit. Not built. |
| QAOA is at its limit | Far from it: 5% on a complete graph in random order, where 49% is possible |
| An Ising chain needs two cx a bond | Wrong. 25 s of walks took 18% off a chain of 8 qubits. On 100 qubits 8 s took 6%. |

## Webs

A layer of rotations on pairs is a graph. Let the wires be hubs in turn, and let each later wire hold its sum with one
hub after another. A hop between two hubs is one cx if the second is itself visiting the first, and two otherwise. A hub
can make a detour to serve several such hops, which may call for detours by others. Forty lines of Python gave, in cx
for each edge:

| Graph | Walks | Hubs as numbered | Greedy order | Then a local search |
|---|---:|---:|---:|---:|
| 40 vertices, density 0.5 | 1.21 (50 s) | 1.26 | 1.15 | 1.14 |
| 120, density 0.5 | 1.46 | 1.11 | 1.05 | 1.05 |
| 150, density 0.2 | 1.84 | 1.41 | 1.28 | 1.28 |
| King's moves on a board | 1.66 | 1.50 | 1.33 | 1.31 |
| Square lattice | | 2 | 2 | 2 |

The walks had other instances of the same kinds. I left the local search out.

My first plan for the proof went forwards, and could not start a detour: no rule makes a cx between two wires that
share no gate. Backwards, the rule that joins fans makes it by itself. One new rule exchanges two gadgets in a step. A web is
one rewrite of up to 5,461 edges, at 50 to 100 steps for each cx.

Webs at first also took slices of Fourier ladders whose columns were out of order, and spoilt them for fans: 5,401 cx
against 4,344. Now a web must hold two thirds of the gadgets in its runs.

## Braids

The chain's gain comes from between the layers. If a bond ends one layer and starts the next, each gadget takes in one
mixer, and two opposed cx meet: one cx and a swap. Such a *crossing* gains one if its swap cancels, and loses two if
not.

| Which crossings | Gain on a chain of T steps |
|---|---|
| All, and undo the permutation at the end | (T - 6) / 2 for each qubit |
| The same bonds at every other mixing | T / 4 |
| **The second half mirrors the first** | (T - 2) / 2 |

The pass that [carries swaps](swaps.md) then cancels them.

**It first shipped broken.** I had measured up to 400 qubits and 35,000 gates. On a lattice of 1,600 the search alone
cut 16%, and the program cut nothing at all. Every crossing was published before the first swap was carried, thousands of
diffs with no gain, and the extractor took none. I blamed its limit of 1,024 unchosen ancestors, but four times as many
changed nothing on that circuit, nor on a chain that needed under a hundred crossings to gain. That leaves the size of its pool, which I did not test apart.
Now a braid has at most 1,280 runs, and its swaps go before the next starts. That costs about half a point of cut.

## Measured

The whole program, one core, 8 s, one seed, before and after the first version. cx left:

| Circuit | cx in | Before | After |
|---|---:|---:|---:|
| QAOA, 120 qubits, density 0.5 | 21,462 | 15,958 | 11,268 |
| 100 qubits, edges in random order | 15,030 | 14,459 | 7,943 |
| 150 qubits, density 0.2 | 13,158 | 12,088 | 8,530 |
| 100 qubits, density 0.05 | 1,494 | 1,455 | 1,437 |
| Three edges a vertex, 10 layers | 1,800 | 1,750 | 1,586 |
| Ising chain, 100 qubits, 30 steps | 5,940 | 5,571 | 4,554 |
| Heavy hexagons, 115 qubits, 20 steps | 5,280 | 5,203 | 4,424 |
| 20 by 20 lattice, 10 steps | 15,200 | 14,834 | 12,739 |
| 3 by 3 lattice, 4 steps | 96 | 74 | **75** |
| 2 by 5 lattice, 6 steps | 156 | 113 | **120** |

Depth rises, as it does under walks. The first row went from 1,288 to 5,308 (13,395 by walks), a complete graph of 103 from 2,101
to 9,272, and king's moves from 301 to 3,373 (2,161 by walks).

## What is left

On tiny lattices walks reach 25 to 28%, and a braid can stand in their way. I think that their wires keep a sum through
the mixing and never return to their own values, which would give 25% on any square lattice. That needs hops across
layers, and I have no planner for them. Sparse graphs with three layers or fewer gain almost nothing.
