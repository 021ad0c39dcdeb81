# What is shown is recorded first

A final result must be no worse than anything that a user was shown. Two kinds of result broke that: copies that were fetched while control was away, and what a client made in an owner's place. [The bug](bugs/final-was-worse-than-a-fetch.md) has the figures.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| Record the cost in control | `fetch` must work while control is away. |
| Record only the cost, in a note | The owner may never reach it, as with gain that the client has carried itself. The circuit would end stale. |
| Never show more than the reported best | With control away for most of a job, that is the bare input. |
| Save the whole result as a copy | Chosen. Copies exist already, so no format changes, and the owner can end with one. |

A client saves and then reads the notes of a majority, and so does the owner at its end. So at least one finds the other. If the owner does, it ends with the copy. If `fetch` does, it gives the owner's last result, or waits for the ending.

On real nodes, seven takeovers with 176 fetches had none dearer than the one before. With a million gates, a fetch of 336,424 during an outage of control was followed by a final result of 336,424.

## Limits

If the copy cannot be saved, `fetch` gives the stored copy or follows the search only to the reported best. Three cases are left in which a result is written with no record, and with a warning:

- `optimize`, which has no time to make a second result;
- `fetch` with no control, which knows no reported best;
- `fetch` of a circuit in pieces.

Such a result is made of selections that replicas hold, and a final result waits for those. So it should be beaten only if it has gain that the client has carried itself, or a selection that was never confirmed.
