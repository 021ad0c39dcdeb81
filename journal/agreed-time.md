# The cluster's time is the middle one of the voters' clocks

## The problem

The time had three sources that each rested on one machine: the count of any node that came to a new leader, the new leader's own count since the last entry, and the leader's steady clock. Each [could purge jobs](bugs/one-clock-purged-jobs.md).

## Options

These were weighed on paper. Only the last was built.

| Option | Flaw |
|---|---|
| Bound what a node's word may add | The leader's own clock remains. |
| Count at most one tick for each entry towards `--keep` | An idle cluster logs once a minute, so each outage would count for that. Deadlines would still follow one clock. |
| Ask the voters for the cluster's time | They have it from the leader, so a fast leader would lead them on. |
| **Ask them for their uptimes, twice a second, and follow the middle one** | A few small calls. |

## How it works

The leader counts by its own clock, but only up to 5 s beyond the last time that the voters have borne out. Past that its time stands still, its replies carry none, and it proposes nothing. A new leader may likewise bridge 5 s from the last time that it was told. Any longer gap is [skipped](../crates/cluster/controller/src/blackout.rs) as far as most voters agree, which counts for deadlines only.

A voter whose clock has jumped is measured from the others again at once. Otherwise three jumps on three different days would add up to a majority.

## A choice that no clock can make

If most clocks jump together, the machines were either frozen or are wrong. It is taken for a blackout, since that only costs room. So a test cannot make seven days pass by one jump of all clocks.

## Cost

- The leader makes two calls a second to each voter.
- A leader whose clock jumps by under 5 s may run ahead by that much, until the others have caught up.
- A change of leader that takes over 5 s waits up to half a second more for a silent voter.
- Time without a leader beyond the last running job's deadline is dropped, as a blackout's was. It no longer counts towards repair either.
