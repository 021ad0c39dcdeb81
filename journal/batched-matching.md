# Matching without branches

**Problem.** Late in a search, 63% of the time went into one function: the recursive walk down the trie. A try took about
330 ns there. Counters showed how little it does in that time: it enters 7.6 nodes, makes 17 probes and looks at 21 ports, and
four runs in five that it scans have one member. Each of those is a loop of one or two turns with an outcome that cannot be
foreseen. These machines have no hardware counters, so that mispredicted branches were the cost was a guess. An
[earlier attempt](matching-modulo-commutation.md) had taken some branches out of the same recursion, and gained nothing.

**Design.** Up to 32 tries go down the trie together, breadth first, through three queues: ports to scan, nodes to enter and probes
to make. Every turn of each loop writes its successor, and the outcome only decides whether the queue's end moves. A partial match
can then no longer mark the window, so it carries its runs and wires in one cache line, and a gate's key comes from one vector
comparison with that line. Moves are made after the batch. Each is first checked against the window as it is by then, which
also catches a match that took one gate twice.

Samples of 0.25 ms in the matcher, for 6.9 million tries on 23 windows of 500 gates from circuits that had been searched. Other
work shared the processor, and repeats differ by about 5%.

| Matcher | Samples |
|---|---:|
| Recursive | 9,250 to 9,480 |
| Queues; children found by comparing eight keys at once | 6,300 |
| Children in overlapping rows, found by adding the key; no test of the second wire's inner run, which had refused 1 node in 2,500 | 4,290 |

I had expected the first form to be three times as fast as the recursion. It ran 3,700 instructions a try, twice my estimate, and
was limited by their number. The last two changes were measured by counts, which do not depend on the load:

| For each try | Ports | Nodes | Probes |
|---|---:|---:|---:|
| The last row above | 17.9 | 9.1 | 16.8 |
| Each run counts its sorts of port in one word, and a probe skips a run that has none of its children's | 14.7 | 9.0 | 16.8 |
| Rules enter the trie by their rise and then by their length, and the planner trusts inner runs less | 11.8 | 7.5 | 13.6 |
| *The same rules, level ones first and then longest first* | 20.6 | 12.0 | 23.2 |

## What a batch costs in gain

A move spoils some of what the other tries of its batch have found. The `walk` example, with each window walked 40 to 500 times:

| Windows | Matcher | cx removed | Seconds |
|---|---|---:|---:|
| 47 of 360 gates, already searched; 200 tries a gate | Recursive | 978 | 93 |
| | Batches of one | 972 | 71 |
| | One try for 16 gates; for 12; for 8; for 4 | 998; 1,019; 962; 940 | 56 to 60 |
| 120 gates, from six circuits searched for 1.5 s; 30 tries a gate | Recursive | 21,283 | 74 |
| | One try for 16 gates; for 12; for 8 | 20,824; 20,810; 20,533 | 50 to 52 |
| 121 of 80 gates, from two circuits; 30 tries a gate | Recursive | 1,481 | 45 |
| | One try for 12 gates | 1,234 | 31 |
| | The same, with the rules in their old order | 1,506 | 37 |

So a batch has one try for 12 gates. A second removes 1.4 to 1.7 times as much on the first two sets, and 1.2 times on the last, where
five windows have most of the wins. There the new order of the rules loses for each try what it gains in speed. The order decides
which moves start from the same gate and so compete, but I did not find out whether that is the cause.

Taking a batch's gates from all over the window, so that fewer collide, gained nothing: 1,021 against 1,019, and 1,437 against 1,543.

Keeping each queue's later entries for a pass of their own, so that no loop reads what it has just written, was slower. Against the time
of making moves, probes took 1.3 in place of 0.9, and scans 1.4 in place of 0.9.

## Whole runs

| cx left, one core | Recursive | Batches |
|---|---:|---:|
| The 26 small circuits, 10 s for all | 2,741 | 2,715 |
| The same in `rz, sx, x, cz` | 3,508 | 3,422 |
| 8,000 generated gates in `rz, sx, x, cz`, 10 s | 2,111 | 2,077 |
| multiplier_n400, 10 s | 72,851 | 72,762 |
| gf2^32_mult; QASMBench's ten; 10 s each | 2,628; 363 | 2,630; 365 |
| Six sets of four generated circuits, 10 ms a gate | 2,968 | 2,961 |

All but the last row are single runs. I had hoped for 0.5 to 1% in the last row and got 0.25%, because walks there were
[held to 8,192 moves](pruned-proofs.md). The matcher is now half of a late search, and making moves a fifth.
