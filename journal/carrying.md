# Carrying last night's diffs to tonight's inputs

## The problem

A nightly batch mostly repeats, and each circuit began from nothing. With two new circuits in a repeated batch, 89% of the search went to old
ones and was thrown away. A proof already holds every win with its steps, but names gates by their numbers in an input that the output folder did not hold.

Later entries take up [edits](carrying-edits.md), [effort](carrying-effort.md), [free layouts](carrying-layouts.md) and the [size of proofs](chained-proofs.md).

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the earlier input is kept | In the proof, as the very bytes that its input ID hashes. It adds 2% to the proofs of the batch below, and 3.1 of 18.9 MiB for 2 million gates. | A third file would need its own place in the bridge that replaces a pair, and would be left behind when a pair is copied. Not built. |
| Which earlier circuit | The same input ID; else the nearest MinHash sketch of neighbourhoods of radius 3 | Names change. |
| Which gate is which | Seeds from hashes of whole past and future cones, then of neighbourhoods, spread along the edges | A map of wires and a text diff of each needs those same seeds to find the map. Not built. |
| New angles and edits | One mechanism: replay the diff's steps on the new gates, and leave out those that do not match | Solving for each rewrite's conditions on its angles. The steps are those conditions already. |
| Where the diffs go | Into the circuit's group with a selection, before it is announced. `fetch` and replicas need nothing new. | Keeping them in the client would make a job depend on its client. |
| A circuit that is cut | A first round of one region holds them, and the client cuts the second at once | Carried diffs cross any seam. The price: a circuit that no node can hold whole starts cold. |

## Figures

Development builds, on four cores of a machine with a load of 100 to 180, so times are poor and noisy. Single runs unless three are shown. The carried results in the tables were verified.

The batch: one generated circuit of 12,000 gates on 30 qubits from each of six families, one of them routed, with `hwb8` and `qaoa_reg5_n50_p6`. It has 41,473 two-qubit gates.
Last night was a cold run of 40 s, with 2 s more, and left 19,291. An edit reverses three blocks, 2% of the gates in all.

| Tonight | Cold, 40 s | Time with `--from` | Left | Within 0.5%? |
|---|--:|--:|--:|---|
| The same | 19,293 | 2 s | 19,291 | Yes |
| New angles | about 19,293 | 2 s | 19,394 | Just not: time ran out while two circuits were being carried |
| New angles, renumbered and reordered | 19,299 | 2 s | 19,332 | Yes |
| That, on five node processes | | 8 s | 19,274 | Yes, and all the gain was carried |
| Edited | 19,712 | 8 s | 20,914, 20,334, 20,227 | **No**: 2.6 to 6.1% over. Cold runs of 8 s, in turn with these, left 21,873, 21,018 and 20,967. |

Carrying alone takes 0.06 to 0.5 s for each of these circuits. Of the twelve edited circuits that were carried, ten ended better than the cold run of 8 s, and two ended 0.9% and 3.2% worse. Cold runs differ by more than that.

One generated circuit of 2 million gates on 5,000 qubits has 892,459 two-qubit gates, and 490,165 after a cold run of 120 s:

| Tonight | Of the gain of 402,294, carried | Placing took about | `--time` | Left |
|---|--:|--:|--:|--:|
| The same | 402,294 | 5 s | 24 s | 490,165 |
| New angles, renumbered and reordered | 402,294 | 10 s | 30 s | 490,165 |
| Edited, renumbered and reordered | 398,667 | 10 s | 30 s | 493,792 |
| The same, with `--regions 4` | 402,294 | | 60 s | 483,482 |
| The same, on five node processes, uncut | 402,294 | 6 s | 100 s | 486,289 |

That is a fifth to a quarter of so short a cold run, not a twentieth. Saving its 256,000 diffs takes 20 s in one process, and about 55 s with five replicas on the same four cores. No worker searches meanwhile.
The steward starts when the group is founded, and extracts from the diffs as they come, which is wasted. Its flow control is the suspect, but that was not shown.

**Chained nights.** Two of the circuits went through 30 nights of 2 million tries, with new angles, numbers and order each night. All the gain was carried each time.

| Night | 0 | 1 | 2 | 10 | 20 | 30 | One cold run of 62 million |
|---|--:|--:|--:|--:|--:|--:|--:|
| Left | 4,036 | 3,857 | 3,822 | 3,803 | 3,771 | 3,769 | 3,705 |
| Proofs, kB | 470 | 790 | 980 | 1,141 | 1,372 | 1,383 | 1,970 |

A proof grows with its gain and not with its nights, since unplaced rewrites are left behind. It ends at 2.9 times the first night's, which misses the target of twice, and at 0.7 of a cold one of equal effort.
But the chain leaves 1.7% more gates than that run. The likely cause is that `Effort` is not carried, so each night begins with short walks again.

**Where the time goes.** With two more circuits in the batch, those got 39% of the search of an 8 s job. A steward that starts from a selection cuts no large
tiles for a first pass, and a circuit that gains nothing soon quotes little. But it still counts as young, and each tile is still swept when it is opened.

## Edits lose more than they touch

| Share of the gain that holds | arithmetic | fourier | `hwb8` | lookup | mixed | pauli | QAOA | routed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A diff that closes a cycle is left out | 67% | 20% | 64% | 37% | 83% | 80% | 0 | 25% |
| Its parts are then tried one by one | 67% | 20% | 64% | 39% | 84% | 80% | 0 | 25% |

The guess was that a long proof would hold up to the edit. It does not: of a lap of routing with 9,474 gates, 94% of them paired, only small parts on 1,017 gates came out.
Keeping parts that go uphill for the sake of their descendants changed no share by a point. The next thing to try is to hand the old result of such a rewrite to the provers, as a proposal.
The bar of half the earlier gain, below which a circuit starts cold, is a guess and was not tuned.

## What failed

- New angles at first lost much of the gain. Gates that a rewrite holds and no step touches had no partners afterwards, and a step on a gate without one panicked.
- The client at first fetched the carried diffs back from the store. With 2 million gates and 24 s it ended with no result. It now checks them from memory while they are saved. A cut circuit still takes the long way.
- Selections of 196,608 diffs instead of 16,384, so that the steward starts anew less often, took the saving from 20 s to 16 s in one run each. That was not kept: a client that is cut short would keep less.

## `--rewrites`

It gained 1.6% with new angles, where `--from` keeps all of the gain. It is now of use only for circuits that `--from` starts cold. The two were not measured together.

## A larger batch

`python -m benchmarks.nights BATCH --seconds 400`, once, in one process on five cores of a busy machine, with the test build of `6e580b09`. The batch has six generated circuits
(260,000 gates, seed 4711, one routed), `hwb8`, `h6_lowrank_n12` and `qaoa_reg4_n100_p10`: 139,153 two-qubit gates. Every result verifies.

| Tonight | Time | Left | A full cold run | Over it |
|---|--:|--:|--:|--:|
| Renamed | 1/20 | 68,452 | 68,578 | −0.2% |
| New angles | 1/20 | 68,872 | 68,578 | 0.4% |
| Renumbered and reordered | 1/5 | 68,444 | 68,578 | −0.2% |
| Edited | 1/5 | 71,977 | 70,341 | **2.3%** |

The first three rows take last night's run for the cold one. My first draw of new angles also replaced 2,592 zeros in `h6_lowrank_n12`. That is another circuit, which started cold, and the batch was 1.9% over.
With its zeros kept it still ends 10% higher than last night, and all of the second row's gap is its own. After the edits half of the gain was carried, and four of the nine circuits started cold.
