# Owners that were taken away in turn failed their circuit

**Found by** a tester of the cluster, a model. Four owners on rented machines were killed in turn, each while it read the circuit. The circuit failed for good
with "it may need nodes with more memory", and `fetch` gave nothing, though a best had been reported.

**Cause.** Three successors that died within a large step counted as proof that the circuit kills nodes. A machine that is taken away leaves the same notes.
And `fetch` took a failure for the end of all that the circuit had gained.

## Deaths

| Option | Outcome |
|---|---|
| Count a death only if the same machine comes back | A kill and a restart look just like a crash. |
| Have the owner note that its memory passed the ceiling | It misses one large refused block and every other crash, and a crowded node would still be charged to the input. |
| Count nothing | A circuit that does crash nodes would end one every 5 s, for ever. |
| **Count them, and only wait** | Chosen. It needs no verdict on the cause. |

After three such deaths in a row the next owner waits 1 s from the last one's note, and four times as long after each further one. An owner that dies anywhere else starts the count anew.
So does the deadline, so `stop` never waits for a pause. Eight more after the deadline end the circuit, and the message names both possible causes.

**Cost.** A circuit that crashes every owner of a job of 20 minutes ends up to 16 processes in 26 minutes, where it ended four. No such circuit is known.

A successor whose node is too small for a circuit that an earlier owner has read failed it too. It now gives the circuit up to another. That has no test:
it needs a file whose gates the client guesses wrong by over a third.

## Fetching

`fetch` now stands in for a failed circuit that has a reported best, as it does for a dead owner. Two kinds of circuit had no stand-in.

- **A free layout.** The client chose a layout of its own, which fitted no group. It now reads the owner's from the first round.
- **Pieces.** The client cuts the input as the owner did, and puts in each piece's stored result or follows its groups. The owner could do that on request,
  but it may be dead, and would be late for its own timetable. The client checks a running piece twice: as it follows, and in the joined proof.

**Tests.** `regions::reclaimed` and `a_circuit_in_pieces_has_a_best_so_far_to_fetch` (regraft), `losses` (cluster-sim), `hosting::crashes` (owner).
