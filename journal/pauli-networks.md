# Pauli networks

The figures of this stage's first trials were not kept. Its design is told here from the code, and every number is from a
later review, on 59 circuits made for it or taken from QASMBench. Runs are single, on one core for 20 s unless said, and
every result verified. Other work slowed the server by up to half at times, which shows wherever a proof outlasts the run.

## The problem

A chemistry circuit is a list of rotations about products of Paulis, each with a ladder of cx down and up again. Walks cancel
most of the ladders, but stay near the frame that the circuit was written in. On random Clifford gates they do next to
nothing: 4,801 cx on 24 qubits become 4,150, and pytket's `GreedyPauliSimp` leaves 283. So the guess that
[resynthesis would not beat walks](layers.md) was wrong for larger circuits.

## The design

A beam search plans a region of up to 64 wires anew, one two-qubit *link* at a time. Each link shortens one of the shortest
rotations that could be made next. A last search finds the *closing*, which restores the Clifford operation.

The proof moves through the old gates, and carries the Clifford operation between the new circuit and the old one as an LU
factorisation, the *difference*. The circuit is whole after every move, so the steps are placed in instalments. A cx that
enters a dense difference costs about 4.7 n² steps: 2,700 on 24 wires. A network that stays near the old frame costs a few hundred.

## What the review found

| Circuit | cx in | Release | Without the stage | With it (`0dfc10e`) | Proof, MB | pytket |
|---|---:|---:|---:|---:|---:|---:|
| UCCSD, 20 qubits | 116,736 | 10,954 | 10,762 | 7,538 | 10.9 | 9,701 |
| UCCSD, 8 (QASMBench) | 5,488 | 330 | 341 | **359** | 0.7 | 472 |
| N₂, 20 | 37,908 | 6,193 | 5,838 | 4,766 | 5.2 | 8,835 |
| Hubbard, 18 | 8,040 | 2,552 | 2,481 | 1,912 | 1.8 | 3,090 |
| Hubbard, 50 | 19,700 | 4,708 | 4,262 | **4,568** | 1.1 | 14,924 |
| Clifford, 24 | 4,801 | 4,150 | 4,129 | 185 | 15.7 | 283 |
| Clifford, 40 | 8,025 | 7,484 | | **7,491** | 0.2 | 724 |
| Clifford, 60 | 12,066 | 11,573 | 11,571 | **11,594** | 0.1 | 1,669 |
| Clifford and T, 24 | 12,116 | 10,556 | | **10,551** | 0.6 | 2,322 |

It changed nothing on Heisenberg lattices, QAOA on graphs and 3-SAT, full VQE ansatzes, quantum volume, phase estimation, HHL, qugan,
state preparation or a random unitary. The planner was good, and the faults were all in getting its work selected:

| Fault | Remedy |
|---|---|
| The first instalments add cx. A worker that is behind the best gets a new tile, and so lost them, again and again. | The tile is *engaged*: its worker stays, for up to the tile's share of the time left. Without that promise no instalment may lose. |
| A crowd cuts the circuit up, and each seam costs a closing. Five workers left 2,256 cx of a Clifford and T circuit in 10 s, and one left 1,622 in 20 s. | A probe in the first pass engages a tile that looks like a network. Five workers leave 1,610. |
| A probe of 2,048 gates paid the whole closing, and failed on wide regions. | It pays its share. |
| Each instalment makes the difference anew. Hundreds of short ones outgrew the extractor's pool before they paid. | They grow with the difference, and are as long as can be while in debt. |
| A diff that gains nothing is never chosen, and leaves the pool in time. All its descendants were then refused: whole networks, in 4 runs of 7 on H₁₀. | It is published only with a descendant. No diff was refused in 7 runs. |
| 16,000 steps were allowed for each cx, however few the plan removed. | The allowance follows the share removed, up to 32,000. |

Two of my remedies did harm at first. Engaging one tile of a million gates aged the whole circuit, so the next tiles were rebuilt before
known rewrites had been placed in them: 222,992 cx after 60 s, against the release's 83,052. Now a large tile is left to walks while
they gain faster, and one run left 57,249; `0dfc10e` left 36,497 beside it, mostly from a luckier opening. And easier probes let in
small regions of a Hubbard model on 72 qubits, which ended at 4,900 against 4,387. Regions cut by their width must now gain more.

## Layers of phases on three or more wires

A rotation could overtake only 32 others. In a layer of higher-order QAOA all commute, and pytket, which sees them all, beat us. The view
now holds the first rotations not made, however far apart. Links planned for three layers:

| In view | Random terms of order 2 to 4, 20 qubits | Order 3, 30 qubits | LABS, 24 qubits |
|---|---:|---:|---:|
| 64, overtaking 32 | 9,569 | 15,604 | 6,938 |
| 64 | 7,801 | 13,242 | 6,177 |
| 256 | 5,784 | 9,720 | 6,055 |
| **512** | 5,365 | 8,971 | 5,753 |
| 1,024 | 5,175 | 8,856 | 5,373 |

The rows differ in the beam's width and weights too. I stopped at 512, since every rotation in view is part of every instalment, and a
rewrite has at most 16,384 gates. Whole runs, the last three on circuits that I had not tuned on:

| Circuit | cx in | Release | `0dfc10e` | Now | pytket |
|---|---:|---:|---:|---:|---:|
| Order 2 to 4, 20 qubits | 14,628 | 9,182 | 9,137 | 4,973 | 6,571 |
| Order 3, 30 | 19,104 | 14,362 | 14,153 | 8,628 | over 100 s |
| LABS, 24 | 17,820 | 7,157 | 6,354 | 4,906 | 7,099 |
| Order 3 to 5, 16 | 18,810 | 10,070 | 8,461 | 4,712 | 6,427 |
| Order 2 and 3, 40 | 13,884 | 10,746 | 10,679 | 7,253 | 8,454 |
| LABS, 32 | 29,280 | 12,479 | 12,355 | **12,002** | over 100 s |

## What failed

| Idea | Result |
|---|---|
| Other weights for chemistry, or a sample of far rotations in the score | At best 2% fewer links over eight circuits. Eight times the beam gives 3.5%. |
| Finding by a search which rotations have taken in a quarter turn, since large angles hide it | 6 to 20% more links than the guess by size. And large angles cost only 3%. |
| Keeping every fan of the difference in one order | 4 to 12% fewer steps on Cliffords, 3 to 4% more on chemistry |
| Choosing a fan's axis to suit the next old gate | 11 to 16% fewer on Cliffords, level on chemistry |
| Letting old cx wait outside the difference for one that undoes them | 14% fewer on random products, about half as many again on chemistry |

## A molecule that was a network already

`c2h4_jw_n28` lost 99% in its later part and 40% in its first half. The file is itself a network: 37,000 cx that make the rotations, and
then 26,000 that only undo them. Those are one Clifford operation, which needs 120. So the two shares are as they should be. But results
were unsteady, for four reasons:

| Cause | Remedy |
|---|---|
| Probes used only the style that strays from the old frame. On this circuit that needs 38,868 entanglers, and the near one 22,921. Each failed probe skipped more, so half the circuit was passed over by chance. | A probe tries each style. |
| A trial gave up once it was some 36 entanglers behind, as it is at the start, where rotations are short. | It may also fall behind by a 32nd of the region. |
| The Clifford stretch came last, after walks, scouts and the dear proof of the first part. With the two remedies above alone, 50 s left 28,071 to 34,537, against 22,860 to 32,161. | A long Clifford stretch is rebuilt in the first pass. |
| Tidying took the tries of writing a proof for wasted, and stayed away ten times as long. So after that stretch the first part's network often never came. | The plan's gain is counted as the steps are written. |

Two-qubit gates left by the search alone, by processor time, with the machine busy. Two figures are two seeds.

| | After 17 s | After 70 s |
|---|---:|---:|
| Before | 39,985 | 19,584 |
| The first three remedies | 30,286 and 30,400 | 21,381 and 20,694 |
| All four | 28,480 and 28,374 | **18,664 and 18,619** |

The beam now weighs each row once for a pair of wires, and not once for each of nine entanglers. Plans are the same, in about 0.7 of the time.
Giving a plan a sixth of the stay, and not a sixteenth, gained nothing beyond the noise on ten circuits at 50 s, and two whose proofs
take most of that ended higher. Three alternating runs each. Eight times the beam still gives 2 to 8% fewer entanglers, so it may pay in a night; I did not measure that.

## What is left

- Dense Clifford stretches take about 2 million steps a second on one core, checking included. 40 qubits were not done in 20 s (3,900 to
  5,700 cx left). From about 48 they are not tried: at 60 the debt outgrew the extractor's pool, and 150 s gave nothing. Circuits of
  cx alone are ten times cheaper, and go up to 64 qubits.
- A Clifford operation that is already synthesised could lose a fifth (764 to 584 on 40 qubits), but for over 30,000 steps a cx.
- On 8 qubits, walks alone end 8% lower than a network and walks.
- With a coupling it is for [up to 32 qubits](device-networks.md).
