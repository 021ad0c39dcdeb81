# Planners propose, provers prove

**Problem.** Each stage of the first pass wrote its own steps: 4,450 of 12,313 lines, on five recorders. A new idea cost a
prover before it could be tried, and [the best idea on the table](scout.md) had been dropped for want of one. A proof that
did not replay looked like no gain. The stages were an enum of 19 variants, three flags and three matches.

## What was built

- The stages are a list. One line starts a stage, and gives its name in the report.
- Each stage's time, gain and failed proofs are counted. A failure ends a test. A plan that closes a cycle or passes a size
  limit is a refusal and no failure: counting those showed at once that the fan-out stage plans cycles by design.
- A `Proposal` is a region and an *outline*: the new entanglers and rotations, without local Cliffords or angles.
  The Clifford prover turns it into steps, on any number of wires.

## One prover or three

The plan was a second, sparse prover for phase polynomials. But the networks' prover already had the algebra, and above all the
tedious part, which is clearing local Cliffords from between two gates. Its limit of 64 wires was two bit sets, and its cost was
in how it was driven. So I made it sparse and gave it a schedule. Phase polynomials and swaps are special cases.
The matrix prover for dense linear maps stayed, since it is eight times shorter there.

The prover carries the *residual* Clifford between the new gates so far and the old ones fetched. A proof is short if that stays small.
The schedule follows it in a sparse tableau, takes any gate that thins it, and passes a gate that both circuits hold for no step.

| Steps | |
|---|---:|
| A circuit against itself | 0 |
| 1,500 local identities on 8 wires, for each cx removed | 29 |
| The same on 600 wires | 27 |
| A scout's result on 14 to 50 wires, for each cx of the region | 30 to 250 |

## Wide circuits broke it three times

I had measured on narrow circuits. On 200 qubits most proofs of 4,000 cx were given up after a million steps, with hundreds of
rotations fetched and waiting. In a wide circuit a few places along one wire can be a whole light cone.

| Cause | Remedy | After it |
|---|---|---|
| The scout had slid a gate along a run of commuting ones, and the prover fetched all that lay before it | Old gates overtake those that they commute with | One of four proofs ended |
| One circuit ran ahead while the other waited for a step uphill | Each side works only as far as the next gate that both hold | No better alone |
| A rotation had moved to a far earlier place that holds its product | It is pulled back through gates that stay unfetched | Three of four |
| A new entangler joined two wires before any old gate had | Gates further on lend a pair, which slides back | All 16, at 8 to 30 steps for each cx |

Then some wins were refused as cycles. Folding had split off groups of steps that gain nothing, and the large group needed them.
A large region is now one rewrite, and a small one becomes one if its best part is refused.

## The old stages keep their proofs

A stage was to move to the shared prover if its steps stayed within about twice. I ran that prover on both sides of every rewrite
that the first pass placed in eleven circuits. The table has the rewrites that it could take: the others merge rotations or use identities at π/4.

| Stage | Rewrites taken | Own steps | Shared | Times |
|---|---:|---:|---:|---:|
| CZ merging | all 1,072 | 11,068 | 21,030 | 1.9 |
| Syndrome decoding | 360 of 393 | 169,624 | 626,151 | 3.7 |
| Phase folding | 3,219 of 12,035 | 18,515 | 76,436 | 4.1 |
| Braids | all 9,972 | 192,926 | 933,667 | 4.8 |
| Sharing | all 182 | 2,042 | 11,363 | 5.6 |
| Fan-outs | 1,050 of 1,896 | 105,677 | 591,740 | 5.6 |
| Parity networks | all 24 | 75,521 | 510,836 | 6.8 |
| Linear regions | all 3 | 718 | 5,952 | 8.3 |
| Stacks | 207 of 266 | 4,205 | 56,971 | 14 |

This was before the remedies above, and I did not repeat it. Only CZ merging passed, and narrowly. I left it too: the shared prover
chooses its own directions and local Cliffords, and later stages recognise gates by their spelling. So no stage moved to this prover.
Five moved later to [a second one](linear-prover.md).

## What it cannot do

The new circuit must have the old rotations one for one. It cannot drop two that cancel, unless they end side by side, nor split one.
