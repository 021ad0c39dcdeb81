# Who sees to a circuit that nobody is looking at

## The problem

Two workers that stored nothing left 15 of 101 small circuits unsearched in 20 s, and a job of 10 s beside one of 60 s could get no worker. A worker
knew only the circuits that its node extracted, and two that it sampled every 0.3 s. And a group out of reach moved only while its client ran.

| Option | Against |
|---|---|
| Take every unknown circuit for untouched | Each of 400 workers would visit all 300 circuits |
| A steward with no workers calls for one | It must know who is free, and 30,000 idle stewards would all call |
| **Each circuit has a warden among the nodes that search, by hash** | Chosen. It costs one question for each circuit, and no new message. |

Two more wardens join after a fifth and two fifths of the circuit's time, or 10 and 20 s. `libraries-lost` then removed 19,749 cx and missed no circuit.

A ward of another job gives one worker notice, of a tenth of the ward's time or 5 s. Its stay shrinks to that, so its trek or lap hurries and is not lost.
Notice to every worker would have cost a night's stays for each small job.

A stay is turned into tries at a nominal pace, which the search corrects by a factor of six at most. A worker with less of a core planned a trek that it could not
finish. I take that for the stall of 27 s in `regions-flood`, but could not reproduce it. A stay is now scaled by the thread's measured share of a core.

## Moving a group with no client

| Who notices | Against |
|---|---|
| A surviving replica | Every replica of every circuit would watch its peers, and one beside a live steward sees nothing wrong |
| A worker whose save fails | There may be none, or a hundred that all found new groups |
| **The wardens, once the client's readings of the time have stopped** | Chosen. It costs nothing while the client lives. |

They go on from the best of any replica that answers. With all five away the circuit waits, since nobody has its gates.

## Time by gain

I recorded the count against the time spent for 24 generated circuits (400,000 gates, five threads, 300 s), and replayed rules for sharing out less time than that.
The curves end where the run did, which flatters any rule that is near to sharing by size.

| cx left with this part of the time | 25% | 35% | 50% | 65% |
|---|--:|--:|--:|--:|
| By size | 88,381 | 87,304 | 86,045 | 85,385 |
| By the later half's gain, as we do | 88,774 | 88,276 | 86,788 | 85,755 |
| By the last quarter's | 88,614 | 87,987 | 86,803 | 85,680 |
| By a mix of the later half and the last fifth | 88,665 | 88,290 | 86,788 | 85,751 |
| Knowing the future | 86,360 | 85,576 | 84,933 | 84,586 |

Gains now come in lumps, at the end of a trek or a lap, so the past says little. No rule that looks back was clearly better than ours, and I left it alone.
The 1 to 2% that foresight would give needs the search to say what it has under way.

## Two more ways to get no worker

The promise check found both, after the changes above and [the new opening](opening.md).

- **A region that loses its steward with all its workers.** With a node's threads all in one region, a partition took both, and nobody was left to miss the steward: a new best
  came after 11.2 s, where 5 are allowed. A node's threads now start in different regions, and a sampled quote that gets no answer alerts the other replicas. It then took 3.6 s.
- **A trek on a first pass's tile.** The holder of a whole circuit of 12,000 gates began a trek of 20 s while the other workers waited, and nothing was saved meanwhile.
  Such a holder now begins none if it has company. Three threads left 2,072 cx after 25 s, against 2,084.
