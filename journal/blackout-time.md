# The cluster's time through a blackout

## The problem

Deadlines are in the cluster's time, which steady clocks count. In a blackout none runs, so a job of 20 minutes that lost ten to a power cut ended after 30. Only a time of day can tell how long the power was off, and any may be wrong by decades.

| Option | Flaw |
|---|---|
| The leader logs its time of day, and the next compares its own | Two machines' clocks are compared at every election, so one wrong clock ends all jobs. |
| The time at which the log's file was last written | A start rewrites that file, and so does a copy. |
| **Each voter stores when the cluster's time began, by its own clock** | It is constant, so it is written once, and again only if the clock jumps. |

Only the last was built. A leader that has heard no earlier one asks the voters, and takes the latest time that a majority says has come.

**A wrong guess:** that a skip is harmless if it ends at the last running job's deadline. One job of a week would let three wrong clocks delete every result with a shorter `--keep`. So a skip also lengthens the keeping of
each finished job by as much. Wrong clocks can then end a search early, and nothing else. A blackout still does not count towards `--keep`, and with no job running the time stands still.

A whole restore looks like a long blackout, so jobs that ran at the backup end at once, with what they had.
