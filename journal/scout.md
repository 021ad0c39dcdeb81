# A scout that is ten to thirty times faster, and that no proof can follow

**Problem.** Ten times more search is worth two to three points of cut, and a proved walk makes only 1.3 million
tries a second, of which one in thirty moves. In its proofs, the commonest steps after swaps only shuffle `h` gates. I
asked what a walk would reach that was free of rules and of one-qubit gates, and then whether that could be proved.

Figures are `cx` removed from *the set*: 20 generated circuits of 1,000 gates and eight of the small arithmetic ones,
after the product has had about 0.4 s on each (5,932 `cx` left). They are single runs on a machine at a load of 30 to
60. Counts differ by about 10 between seeds, and times by up to a factor of two.

## The scout

It keeps only *links* (two-qubit gates, each port naming the axis that it keeps) and rotations that are no quarter
turns. Up to one-qubit gates, three wires have 6,720 frames, and links are a path through them. A rotation or a link to
a fourth wire is a *guest*, which needs only that its Pauli product lie on one wire. The one move takes four links on
three wires and draws any other path between the same frames that hosts the guests. A third of the tries move.

| Walk | Time | Removed |
|---|---:|---:|
| Proved, 500 tries a gate | 12 s | 157 |
| Proved, 10,000 tries a gate | 99 s | 364 |
| Scout, 3 tries a gate | 0.1 s | 61 |
| Scout, blocks of three links | 3.6 s | 179 |
| Scout, blocks of four | 6.3 s | 323 |
| Scout, blocks of four or five | 11 s | 349 |
| Scout, blocks of three or four, long | 78 s | 482 |

It does as well with no uphill moves at all (276, against 287 at the best heat). Long level moves are what count.

## Four ways to a proof

**1. Guide the proved walk** (e9672ab). A link's two Pauli products, carried back to the start of the window, name it in
every equal circuit. I gave the proved walk a reward for each link that the scout's result has. I expected it to run
straight there. It got 100 of 311, which is about what it gets with no guide. Rewards from 0.3 to 1.2, three heats,
credit for single products, and checkpoints gave 49 to 88. Drawing the scout back towards the start first gave 84.

**2. Guide a second scout**, to get a short path that a prover of single moves could spell out (3bd26e2). It got 97 to
178 of about 310. So the fault is in the guide and not only in the rules: there is no slope between two circuits that
differ in half their links.

**3. Keep paths short from the start.** Walk for M moves around one gate, and go back unless that gains.

| M | Removed | Moves that each gain rests on | Removed after a further 4 s of the product on each circuit |
|---:|---:|---:|---:|
| 4 | 115 | 2.4 | 30 |
| 16 | 159 | 6 | 46 |
| 32 | 171 | 11 | |
| 128 | 211 | 34 | 70 |

More time hardly helps (186 for M = 32 at 2.5 times the tries): the free scout's lead comes from drift, and drift is
what a proof pays for. By my estimate one such move is 50 to 150 steps, and the free walk makes about 2,000 for each gain.

I then had the proved walk follow only these short wins, with 10,000 guided tries on the gates concerned (7251c51). It
found 17 of 68 for M = 4, and 4 of 83 for M = 16 with no guide. That surprised me, and was the useful result: these wins
are not slow for the rules, they are out of reach. I printed them, and most lay on just two wires.
[Shorter paths between two wires](two-wires.md) came of that.

**4. Prove from the two ends alone**, by carrying their difference through the window in a normal form. The length would
not depend on the walk. Not built: I put it at 10,000 steps for each gain, and it needs a way to start a pair of links
between wires that share no gate, which no rule can do, since a left side is connected.

The scout was removed in 1d2fc0b.

## What is left on the table

About two points of cut at equal time, by the first table. A checker that compared Pauli products itself could take
the scout's results with almost no proof, but every step is promised to be an instance of a listed rule, so I did not go there.
The next step within that promise is the two-wire method on three wires, for downhill moves only: about a third of the
one-move wins that I printed needed the third.

It came back [with a prover](scout-with-proof.md).
