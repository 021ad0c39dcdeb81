# Simulated cores planned their work as real ones do

## What happened

Seeds 140 and 242, of the 200 from 100 on, failed with `last was never improved`. The last job had no fault and 15 s, and its circuit had pairs of CX that cancel. One worker held the tile throughout, and saved no gain.

## The cause

A worker tells its search how many tries its stay has, at 2,000 a millisecond. A simulated core makes one to four. The search corrects that rate by what it sees, but by a factor of six at most: it takes a larger gap for a wait.

Both circuits have so few qubits that they look routed. Such a circuit gets its opening lap before the stages that cancel gates, and the lap takes a share of the stay. That share was some 700 times what was meant, and so longer than the job.

The first guess was the lean lap, which was new. Breakpoints in a replay showed only the opening lap and its rehearsals. The test that an easy circuit gains early opens its tile with no coupling, so it could not see this.

## The fix

The worker asks the runtime how many tries its stay has, as it already did for each stretch of search. A real machine has no answer, and uses the nominal rate as before. The check and its seeds are unchanged, and both pass.

Not chosen: cancelling gates before the lap, which blurs the swaps that the lap must find; and giving the last job only circuits that do not look routed, which checks less.
