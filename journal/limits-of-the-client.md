# Known issues of a run that no small change fixes

Each was weighed by reading the code. None of the options was built.

## A local run holds every circuit that it searches

A run in one process checks each diff as it comes, on its own graph of the circuit, so that only the writing is left for the last seconds. A batch that does not fit takes turns.
On a cluster the nodes own the circuits, and the [client](thin-client.md) holds each only while it checks the result.

| Option | Against |
|---|---|
| Check everything at the end | That takes a time which is not known before. |
| Keep graphs on disk between looks | A new storage layer for the follower and its proof |

With turns, time can no longer go to the circuits that gain most. What does not fit alone fails, with its cause, and loses nothing.

## A busy machine overruns `--time`

The time for writing is kept back by the pace of reading and of the disk. If cores are taken away after that, the work that is left cannot be done in time by any plan. Then either the deadline or the result gives way.
A local result exists nowhere else, so it is written late. Keeping back enough for any load would take the whole time.

## An edition that lowers its input otherwise carries nothing

Under a library that can support the whole search, a `cz` is searched as `h; cx; h`. The earlier proof's diffs consume `cz` gates, which the new root does not have.

| Option | Against |
|---|---|
| Search that circuit in the earlier gates again | It would never get the stages for which the library was completed, so `--from` would soon be worse than a cold run. |
| Wrap each diff in steps from the search's gates and back | Spelling gives only the way there, and merges gates across the diffs' borders. The way back needs new lemmas for each library. |
| Add two lemmas for each declared gate, to and from its lowered form | It would serve only inputs that are written in the declared gates. A `cx` was `h; cz; h` to the earlier proof, which would become five gates that the new input lacks. It also changes the ID of such libraries. |
| Start from the earlier result | A proof has one lowering, so this needs a new kind of proof. |

One night starts cold, with a warning, and the earlier result stays as it was.

## A circuit that no group can hold whole is searched cold

Carried diffs cross any seam, so they are saved in a first round of one region. If the nodes refuse that, the search starts cold, and the owner writes the cheaper of its result and what it has carried.
So no night is worse than the last, but the nights do not add up.

| Option | Against |
|---|---|
| Save only the diffs that lie within one region | The earlier rounds had other seams, and a diff that crosses one takes all its descendants with it. |
| Cut the carried result, and keep its diffs in the owner | No successor could prove the job. |
| Spread the diffs over as many rounds as their seams need | A new planner of rounds |

## `--from` after an edit of a placed circuit, or inside a large rewrite

A layout's block holds two whole circuits with their proofs, and moves by position. It is carried to new angles and renumbered qubits. After any other edit the moves would have to be found again.
In a large rewrite most steps rest on most earlier ones. Its gain could be kept only by [proving its result anew](carrying.md#edits-lose-more-than-they-touch).
