# Pauli networks

The figures of this stage's first trials were not kept. Its design is told here from the code, and every number is from a
later review, on circuits that the stage had not been developed on.

## The problem

A chemistry circuit is a list of rotations about products of Paulis, each with a ladder of cx down and up again. Walks cancel
most of the ladders, but they stay near the frame that the circuit was written in. On random Clifford gates they do next to
nothing: 4,801 cx on 24 qubits become 4,150, and pytket's `GreedyPauliSimp` leaves 283.

## The design

A beam search plans the region anew, one two-qubit *link* at a time. The proof then moves through the old gates, and carries
the Clifford operation between the new circuit and the old one as an LU factorisation, the *difference*.
