# Final means recorded

## The problem

Testers showed on real processes that a result could be called final or fresh, and then be contradicted by another fresh one:

| How | Bug |
|---|---|
| The client was cut off as it wrote, or had been killed, and the group's disks went back | [A worse result was fresh](bugs/final-result-was-not-recorded.md) |
| Four replicas went on without the one that had the closure | [The final result was beaten](bugs/final-best-beaten-by-four.md) |
| A slow `fetch` noted a cheaper spelling after the job's end | [Likewise](bugs/late-note-beat-a-final-result.md) |

Each reader worked the answer out anew from the groups. The only trace of what had been said was a cost, saved after the writing if time was left.

## Options

They were weighed by reasoning. Only the first and the last were built.

| Option | Against |
|---|---|
| Save the cost before the result is final | It shows a loss, but cannot give a beaten result again, nor say which notes of `fetch` came in time. |
| Let a confirmed closure win within the store | A replica's best would go back, which the model check forbids. It does not cover rounds or spelling. |
| Save the record in the catalogue and in the circuit's own group | One more save for each circuit at the deadline. The closures already say there what is final. It would help only if the catalogue and a region go back, and the own group does not. |
| Save the record after the result is staged, with its written cost | The save could not run beside the staging. |
| **Save the selections in the catalogue, beside the writing; readers keep to them** | One more note for each set of circuits that end together. |

A reader that finds other selections than the record's gives the record's, if the groups still have the way to them, and is otherwise stale. Replicas that have beaten their closure vouch for nothing,
so with a record it is enough that a majority of them has caught up.

A fresh read of a job that has no record saves its cost first, if that is lower than any so far. `fetch` saves one note for the whole job.

## Costs

None was timed.

- A catalogue that is lost in a job's last moments makes its results stale, and the client waits for it until `--time` is over.
- A fresh read that finds a new best makes one save, and is stale if the catalogue cannot save. A watch adds a note of some 25 bytes for each better line.

## Left

A group's return to an earlier best is not seen if nobody had read the later one as fresh. A read of a group from `store create` is fresh [without the catalogue](bugs/stored-groups-read-no-catalogue.md), and then leaves no mark and sees none.
Nor is a loss seen if the catalogue goes back with the groups, since no disk then knows of it.
The same holds for a stale result whose client could reach no catalogue at its end.

A [race with `fetch`](bugs/fetch-raced-the-end-of-its-job.md) was closed later.
