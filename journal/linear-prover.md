# One prover for CNOTs, X and Rz

**Problem.** Sharing, syndrome decoding, linear regions, parity networks and fan-outs each wrote their own steps. The
[Clifford prover](shared-provers.md) could take their plans, but at 3.7 to 8.3 times the steps, and it respells local gates that later stages
must recognise. So a new idea about CNOTs still cost a prover.

## Options

| Option | |
|---|---|
| Bring both circuits to a normal form | Every gate costs a row of a dense matrix. A fan of 384 wires would take its square again. |
| Make the Clifford prover cheaper | Its steps go to clearing local Cliffords, which these plans do not have. |
| Let planners list moves, such as "carry this CNOT" | The same proof code under another name |
| **Carry the difference between the two circuits as a sparse matrix** | The dense prover already held a linear map as one CNOT for each entry. It only lacked gates that pass through. |

Read that way, all five proofs were one. A shuttle is a residual with one entry. A column's taps are one row of it. Joining a fan is
sharing between two hubs, and a parity network is many fans.

A planner writes the new circuit in time order, and says which of its gates are old ones. That alignment is the schedule, so the prover
searches for none. A plan with no alignment holds too, at the price of a denser residual.

## What it took

| Difficulty | Remedy |
|---|---|
| A new CNOT may have no entry to come from, and no rule joins two unrelated wires | An idle pair is spawned at the nearest CNOT, and its ends slide there. That replaced three ways of launching. |
| Parity networks reorder rotations | Old gates are fetched past what they commute with, and a two-wire gadget counts as one gate |
| A copy and its twin, both left standing, are passed by every later gate | An entry looks ahead for an old gate that cancels it |
| A hub's departure is kept, but stands before its followers' hops | A kept CNOT that is in the way is absorbed, and peeled off again in its turn |
| The dense planner peeled from the end, and the prover peels from the start | It plans the transposed circuit |

## Measured

Steps before fusing, for each cx that the stage removed, and the stage's processor time. One run each, before and after `7ebf3be`:

| Stage | Circuit | Own steps | Shared | Own time | Shared |
|---|---|---:|---:|---:|---:|
| Sharing | hwb10 | 7.9 | 10.1 | 0.040 s | 0.044 s |
| | surface_d11 | 7.4 | 11.7 | 0.034 s | 0.038 s |
| Syndrome decoding | qrom_1024x16 | 56 | 45 | 0.48 s | 0.45 s |
| | qrom_8192x32, cut off | 77 | 62 | 8.0 s | 7.6 s |
| Linear regions | hwb10 | 57 | 58 | 0.43 s | 0.42 s |
| Parity networks | zzmap_n50 | 26 | 21 | 0.043 s | 0.021 s |
| | qaoa_reg6_n24_p12 | 25 | 13 | 0.008 s | 0.007 s |
| Fan-outs | qft_2048 | 17 | 19 | 0.14 s | 0.16 s |
| | shor_rsa_n34 | 21 | 26 | 4.4 to 5.8 s | 3.6 s |
| | qftmult_n32 | 17 | 24 | 0.17 to 0.28 s | 0.40 s |
| | twolocal_full_n60 | 2.4 | **5.3** | 0.015 s | 0.012 s |

A bare fan is the worst case: joining takes two steps a link, and a copy, two exchanges and a cancellation take four. I expected idle
pairs to double the steps of syndrome decoding. They fell instead; the old proof ended by sorting its whole column.
On qftmult_n32 nearly all fans are refused as cycles, after they have been proved.

`first_pass` lost 407 lines by this. The prover has 1,075, of which the dense one had 208, so the crate grew. What is gained is that a
planner needs none of them.

## One recorder

`Script`, `Derivation`, `Lanes`, the Clifford prover's cloth, routing's wiring, and the provers of gadgets and words each kept the same
books. One `Recorder` does now. A gate of a tile goes by its node until the steps are folded.

Many provers returned `None` both for "not here" and for "stuck". Stages now read their site first, so the second is counted and ends a test.
That showed at once that Toffoli pairing began proofs for negations that it could not finish. I also found that sharing could give
one twin to two CNOTs, and that the cache of small wins let one stage's miss hide the same gates from another.

## What it cannot do

Rotations may move only by commuting, alone or in a two-wire gadget, and merge only on one wire. Phase folding therefore keeps its own steps.
So do the stages that apply a few lemmas of their own: tucks, braids, CZ merging, stacks and the respellings.
