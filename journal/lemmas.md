# Lemmas: the whole search for any library

**Problem.** The directed stages ran only if a library listed our rules in our gate order, and walks had only the moves that were
listed. An imported library kept 61 to 86% of the built-in one's gain, one exchanged pair of gates could cost 70%, and nothing said why.
Yet a proof may use only what the user lists.

## What a lemma is

| Option | |
|---|---|
| Expand a need into listed steps wherever it is used | Every recorder in the search numbers the gates that a step makes, so all would change. Proofs would grow several times. |
| A new kind of record, with an ID of its own, that rewrites name | Causal gaps and fetching for one more kind, and a table for each group |
| **One more rule number, after the listed ones** | The search, the rewrites and the ledger do not change. The lemmas ride in the library's text, which the root already names by hash. |

The checker grew by one function. It puts symbols for the variables, and replays steps **from both sides** until they meet. I first thought of
one-way lemmas, but then `x 0 -> x 0; h 0; h 0` needs a listed rule that inserts, and no imported library has one. With two sides,
each rule can be read backwards, and a search only has to go downhill. A lemma is also proved exactly, like a rule. That is redundant, but it
gives the phase, and a fault in either check alone admits nothing false.

A job's library has up to 13,000 lemmas, and a proof carries only those that it rests on. Rewrites are written while the job runs, so they keep the job's
numbers, and the last block maps those.

## Where derivations come from

I expected to need a normal-form prover for Clifford gates and rotations, with hundreds of steps a lemma, and to ship only part of the learned moves.
A best-first search from both sides, up to commutation, was enough. From 18 rules it derived 8,105 of the 8,107 built-in ones and every need in
about ten seconds on four cores, at **2.5 steps a lemma**: each learned rule is a step or two from a shorter one. So the derivations are stored, and a
load searches only for the basis.

| What the search needed | Without it |
|---|---|
| A gate that commutes with a rule's left side may not commute with its right, so both places for it are tried | Paths that could not be spelt out |
| Reverses whose variables must be changed first, as in `rz(a-pi/4)` | Three of the six rules that stack Toffolis did not follow from a fourth |
| A first search that takes no rule which adds weight | Among 7,763 rules, 40,000 circuits did not show that two unfolded `cx` cancel |

Quartz's libraries, with what `import` supplied before, imply all the small rules of the basis but `cx 0 1; h 1; cx 0 1 -> ...` (and in `Nam_3_3` a swap
passing `h`). Without that one rule, seven stages and 1,784 moves are off. The rules of Toffoli gates that remain in the basis hold only at a quarter of pi,
or were not found within the budget; I did not tell these two cases apart.

## Libraries on cz and ecr

| Option | |
|---|---|
| Translate each stage's rules | A `cx` is six gates. The long rules pass the limit of 32, and every recogniser would have to read them. |
| Each worker translates its tile there and back | Every diff would take in the words around it, and neighbours would overlap. |
| **Search in the defined gates, and spell the result once** | No stage knows of it. It costs one linear pass when the result is written, and its steps in the proof. |

The spelling is a list of ordinary steps on the whole circuit, so the checker trusts no strategy. It leaves about three one-qubit gates for each `cz` of a phase
estimation, and left four before one more rule pushed half turns through `sx; rz; sx`. The earlier walks on `cz` left 2.6, but 64% more `cz`.

## Fusions

Five replicas, the client and `verify` replay each step. Proofs repeat short sequences, so a harvest now fuses two steps where a lemma says what both do, and
then fuses again: byte-pair encoding on the graph of steps. The pairs are learned from 24 generated circuits, and each is composed at load from its two rules.

| Fusions | 0 | 150 | 300 | 600 | 1,200 | 2,400 |
|---|---:|---:|---:|---:|---:|---:|
| Share of the training proofs' steps left | 1 | 0.66 | 0.56 | 0.48 | 0.43 | 0.39 |

On eight circuits that were not trained on, at five million tries, the same search gave 0.24 to 0.44 of the steps. Fusing happens at the harvest and not in
`fold`, because walks weigh their wins by steps, and most folded wins are never published. Two steps are not fused across a wire that the first has emptied.

A fused step matches more gates, so time falls much less than steps do. One proof went from 1.76 million steps to 390,000 and from 1.76 MB to 0.76, but
`verify` only from 0.29 s to 0.22, with reading and loading in both. Another, of 300,000 steps, took as long as before.

## Measured

Share of the default library's gain on all 48 real and large circuits, 30 s on one core each, on a quiet machine, every result verified:

| Library | `8b30d75`, keeping the pairs of routed inputs | `20a6ac6`, any pair |
|---|---:|---:|
| `nam_325_ecc.json`, imported | 100.0% | 100.1% |
| `Nam_4_4`, imported | 100.5% | 101.3% |
| `rz-sx-x-cz` | 100.2% | 99.6% |
| `rz-sx-x-ecr` | 99.9% | 100.1% |
| The default, shuffled, with gates exchanged, less a tenth | 100.2% | 101.1% |
| `b029919`, with any pair in both runs | 98.1% | 97.7% |

    python benchmarks/libraries.py --rules rz-sx-x-cz --rules rz-sx-x-ecr --disturbed 1 --old OLD \
        --ecc nam_325_ecc.json --ecc Nam_4_4_complete_ECC_set.json --jobs 30 CIRCUIT...

The disturbed library lost one stage, which `rules check` named. In the second run `b029919` left fewer `cx` than the default on
three circuits by more than 1%: qftmult_n32 (3.4%), weightedsum_n24 (3.1%) and shor_rsa_n34 (2.5%). In the first, four that look routed ended 22 to 86% higher
than with it, since they kept their pairs.

Steps that `verify` replays for each `cx` removed, at 15 ms of search a gate (`--slice 2000` of the same 48):

| | Ours | `b029919` | Ratio | Ratio of the medians |
|---|---:|---:|---:|---:|
| `8b30d75` | 87 | 248 | 0.35 | 0.47 |
| `20a6ac6` | 77 | 186 | 0.42 | 0.63 |

**That misses the aim of a third.** Eight of those circuits had given 0.30. A few long walks make most of either sum, so it moves much from run to run.
More fusions will not close the gap. Learned anew, 2,550 leave 38.3% of the steps of twelve other circuits, 3,000 leave 37.7%, and 5,250 leave 35.6%. I kept 3,000.

`rules check`, which loads a library and derives its lemmas, takes 0.16 s for the default, 0.20 s for `rz-sx-x-ecr` and 0.31 s for `rz-sx-x-cz`.
