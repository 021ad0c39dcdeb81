# A grid for dense Clifford circuits

**Problem.** On random Clifford and `cx` circuits of 50 to 100 qubits, pytket left 0.4 to 0.7 of what regraft did. The planner could beat it, but the
[sparse residual](pauli-networks.md) took 4.7 n² steps for each `cx`: half a billion for 100 qubits.

## The roofline

A proof also gives the global phase, and no known simulation with phases takes much under n² bit operations for a gate. In an LU factorisation a random gate
exchanges neighbouring fans about 0.38 n times, over 0.14 n² targets in all. So the old prover took about 33 steps for each target. Most went to
clearing local Cliffords and to bringing spokes together. One step for each target and side would be 0.3 n².

## Options

Only the last was built. The others lost on paper.

| Option | |
|---|---|
| A checker that compares tableaux | Each step must be an instance of a listed rule. |
| One CNOT for each entry of the matrix, with cycles | About n²/12, but only for `cx` circuits, and every instalment must end without a cycle |
| A graph state with local complementation | It toggles about 0.7 n² edges for each gate, at three steps each. |
| A fast path in the sparse residual | Each passing gate, swap and rotation spoils the spelling that it needs: about n² steps, by estimate |
| **The same factorisation, with a fixed spelling and order, and a lemma for each case** | Over 400 lemmas, which a short program lists. The library derives them all in under a second. |

It takes **0.49 n² steps** for each gate on 64 qubits, and 0.64 n² on 50 with rotations, where a new gate counts as half. A step is larger than others, and takes
about 2 µs from writing to checking. A rotation passes by rising to the top, so plans keep the rotations in order. The sparse residual stays for all else.

## Each change by itself

Single runs on a busy machine.

| Change | Before | After |
|---|---|---|
| The grid, on 64 qubits | 4,338 | 1,630 |
| A closing discounts owners by rank, and ignores the load of wires. Greedy, on 100 qubits | 4,388; `cx` alone 2,850 | 3,861; 2,340 |
| A beam of 8 | Those | 3,600; 2,126 |
| The sparse prover makes idle pairs as the grid does, which removes about 240 lines | Six proofs of 103 to 695 kB | 0 to 12% smaller |

On 12 qubits the discount changes nothing. An extractor now keeps room for a chain of instalments until it pays. By arithmetic, 100 qubits need about 100 MB.

## Against `d82d189` and pytket

One idle core, 86 s, release builds, three seeds, all verified. The first five are from Qiskit's `random_clifford_circuit`, and I developed on them. The others were new.

| | `cx` in | pytket | `d82d189` | Now | Proof, MB | `verify`, s |
|---|--:|--:|--:|--:|--:|--:|
| Clifford, 64 qubits | 4,591 | 1,888 | 4,332 to 4,347 | 1,347 to 1,375 | 18 | 1.5 |
| Clifford and T, 50 | 4,530 | 2,981 | 4,159 to 4,193 | 2,447 to 2,449 | 16 | 1.3 |
| `cx`, 100 | 8,000 | 3,071 | 7,465 to 7,489 | 2,021 to 2,048 | 18 | 1.4 |
| Clifford, 100 | 7,943 | 4,613 | 7,678 to 7,695 | **7,530 to 7,889** | 44 to 61 | 5 |
| Clifford and T, 100 | 8,926 | 6,160 | 8,644 to 8,646 | **8,865** | | |
| `cx`, 128 | 7,000 | | 6,727 to 6,732 | 3,390 to 3,457 | 28 | 2.1 |
| `cx`, `cy` and `cz`, 80 | 5,000 | | 4,783 to 4,790 | 2,399 to 2,409 | 28 | 2.4 |
| Near pairs and a few `rz`, 40 | 5,000 | | 1,321 to 1,344 | 1,327 | 6, against 25 | 0.6 |

The process took 0.6 to 1.1 GB. The two in bold ran out of time, since a step was then expected to take half as long as it does. That is corrected, and
a stretch that is too long for its time is cut short.
At 15 ms a gate, which is 235 and 266 s, one run each on a busy core left **3,458** and **4,878**, with proofs of 78 and 102 MB that verify in 5 s.

## Wrong guesses

- I expected a steep discount to win, as it does for rotations. At 0.8 the closing was longer than with none, and 0.965 to 0.98 were best.
- One run on 100 qubits ended its proof early. My guess is a fan whose steps fell into separate rewrites, one of which closed a cycle. Each instalment now ties
  its fans together. It has not recurred, but no small test shows that cause.

## Not built

A gate with 20 controls and no ancilla keeps about 2,550 `cx`, where a construction with an incrementer has 836. Its rotations under ever more controls equal one
incrementer, rotations and a decrementer, whatever their angles. That needs a planner for incrementers, and a proof through products of 20 wires.
