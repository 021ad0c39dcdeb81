# The last diffs of a final result

**Problem.** A result is final at its deadline. A diff that was confirmed just before, and that no steward had weighed, was not in it, and nothing said so. Release 0.3.0 called such a result stale,
and a later `fetch` had the gain. The second reading of the union's tests found it (rows 52 and 53 of `union/tests-3.tsv`, 3 and 4 of `union/tests-5.tsv`).

A takeover from a silent steward needs at least 1.5 s. A job of 10 s has about 0.5 s between the end of its search and its cutoff.

## Getting the gain

| Option | Outcome |
|---|---|
| Keep time for a takeover | Every short job would lose a fifth of its search for a rare fault. |
| Take over sooner at the end | A steward that is only slow would be deposed, and its graph dropped, just when there is no time to build another. |
| The owner weighs the diffs | It would fetch every unchosen diff and hold a second graph. A successor and `store best` would not see its selection. |
| **A deputy** | Chosen. The owner asks the quickest other replica to run its steward too, with no term and no workers. Selections only add, and the best counts, so two stewards cannot harm each other. |

The owner asks once the search is over and the steward has been silent for a quarter of the time that is kept for settling. It asks again, if need be, while it waits for the halted group.
Asking only after the halt was the first plan. But an owner puts the halt off while the steward is silent, since workers hold their diffs back then, so in a short job it never came to that.

A steward that answers but is behind gets no deputy. On an overloaded cluster that would double the work of extraction at the deadline.

## Saying what is missing

| Option | Outcome |
|---|---|
| `stale`, as in 0.3.0 | It tells the user to fetch again, which now gives the same bytes. A group that loses its majority in the last second would also keep a job from being final. |
| A `fault` | A late review would give exit code 1. |
| **A field, `incomplete`** | Chosen, with a line in the summary. It is set unless a majority of each halted region has shown that all its diffs are weighed and reviewed, and the owner has checked that best. |

So it says that gain *may* be missing. It is also set if all the gain is there, but that could not be confirmed in time.

**Not measured:** how often a loaded cluster appoints a deputy for a steward that was only late, and what that costs.

**Tests.** `endings` (cluster-sim), `freshness::ending` (regraft).
