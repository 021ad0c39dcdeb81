# The job, and the number that we chase

## The problem

A replicated store of graph diffs is a means. Before building one we needed a job in which it earns
its cost, and a single number that says whether a change helped.

## Options

| Job | For | Against |
|---|---|---|
| The 26 small arithmetic circuits that papers report (4,612 cx in all) | Many published figures | One core for a minute already passes the best published mean cut (36.5% against 29.2%, measured with a throwaway annealer). Nothing there needs a second machine. |
| One huge circuit, as fast as possible | A clean test of sharing | No team has one circuit. A scheduler, a catalogue and a client that keeps up would never be exercised. |
| A night's batch: 300 circuits, 30 million gates, 20 minutes, 400 machines | What a compiler team has. Heavy-tailed sizes force both sharing inside a circuit and scheduling between circuits. | Needs a generator, since no such batch is public. |

We chose the batch, and kept the huge circuit as a second headline because it is the batch's hardest
member. The evidence that more cores pay at all: on 2,000-gate slices of 13 large circuits the
throwaway annealer cut 26%, 37% and 43% at 0.1, 1 and 10 ms of search for each gate. The night gives
about 15 ms a gate, which is past the end of that curve, and the curve had not flattened.

## The number

**Checked two-qubit gates removed from the batch by the deadline.**

- *Two-qubit*, because they are the noisy ones. Total gates only break ties.
- *Checked*, because an optimiser that drops a tiny rotation or permutes its outputs gets a better
  count and a different circuit, and nobody can simulate 5,000 qubits to notice.
- *From the batch*, not the mean of percentages: a percent of the largest circuit is thousands of
  times a percent of the smallest. The mean cut stays as a guard, and the scheduler weighs it in.
- *By the deadline*, with reading, checking and writing inside it, because a proof that takes an
  hour to check is a cost like any other.

## The bar

On the nine large public circuits (719,234 cx) the best tool that finishes at all is tzap, which
leaves 534,490. "Twice the best tool" is therefore 350,000 left. The rewriting optimisers that lead on
small circuits removed nothing from circuits of 18,000 gates in two minutes.
