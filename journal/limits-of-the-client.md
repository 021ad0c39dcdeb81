# Known issues of the client that no small change fixes

Each was weighed by reading the code. None of the options was built, and each issue keeps its expected-failure test.

## The client holds every circuit

All circuits of a batch are searched until one deadline. The client checks each diff as it comes, on its own graph of the circuit, so that only the writing is left for the last seconds. That graph, with its ledger, is the memory: 6 GiB for a night.

| Option | Against |
|---|---|
| Send each circuit, forget it, and fetch in turns at the end | All checking moves behind the search, and takes a time that is not known before. The client also has nothing to move or spare a lost group from. |
| Search the batch in turns that fit | Time can no longer go to the circuits that gain most, and a turn of a few circuits leaves most workers idle. |
| Keep graphs on disk between looks | A new storage layer for the follower, its proof and the records kept for spares. |
| Let nodes own the circuits, and the client only collect | The real answer, and [a new feature](work-towards-0.3.0.md), with its own takeovers and formats. |

What does not fit fails alone, with its cause, and loses nothing.

## A busy machine overruns `--time`

The time for writing is kept back by the pace of reading and of the disk. If cores are taken away after that, the work that is left cannot be done in time by any plan. Then either the deadline or the result gives way.
A local result exists nowhere else, so it is written late. Keeping back enough for any load would take the whole time. Giving up only a cluster's results, which `fetch` can get, would turn a late night into a failed one.

## An edition that lowers its input otherwise carries nothing

Under a library that can support the whole search, a `cz` is searched as `h; cx; h`. The earlier proof's diffs consume `cz` gates, which the new root does not have.

| Option | Against |
|---|---|
| Search that circuit in the earlier gates again | It would never get the stages for which the library was completed, so `--from` would soon be worse than a cold run. |
| Wrap each diff in steps from the search's gates and back | Spelling gives only the way there, and merges gates across the diffs' borders. The way back needs new lemmas for each library. |
| Add two lemmas for each declared gate, to and from its lowered form | It would serve only inputs that are written in the declared gates. A `cx` was `h; cz; h` to the earlier proof, which would become five gates that the new input lacks. It also changes the ID of such libraries. |
| Start from the earlier result | A proof has one lowering, so this needs a new kind of proof. |

One night starts cold, with a warning, and the earlier result stays as it was.

## A circuit that no node can hold whole is searched cold

Carried diffs cross any seam, so they are saved in a first round of one region. If the nodes refuse that, the search starts cold, and the client writes the cheaper of its result and what it has carried.
So no night is worse than the last, but the nights do not add up.

| Option | Against |
|---|---|
| Save only the diffs that lie within one region | The earlier rounds had other seams, and a diff that crosses one takes all its descendants with it. |
| Cut the carried result, and keep its diffs in the client | `fetch` could not prove the job. |
| Spread the diffs over as many rounds as their seams need | A new planner of rounds. |

## `--from` with a free layout, or after an edit inside a large rewrite

Both do what the manual says: the layout is chosen anew, and each step that rests on no edited gate holds. More would be a feature.

A layout's block holds two whole circuits with their proofs, and moves by position, so it serves only its very input. For any other, both proofs would have to be carried and the moves found again.
In a large rewrite most steps rest on most earlier ones. Its gain could be kept only by [proving its result anew](carrying.md#edits-lose-more-than-they-touch).
