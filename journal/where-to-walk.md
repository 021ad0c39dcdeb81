# Two more ways to steer walks, neither kept

## By the yield of similar places

A mixed circuit has parts that the first pass finishes and parts that give for an hour, and windows go evenly to all. I kept
gain and tries for each *setting* of a two-qubit gate (the two nearest gates on each edge), and chose anchors by that yield
over wear (`1978643`). I expected it to be worth a doubling of time, about 2%.

cx left after 25 s, 100,000 gates (60,000 for the non-repeating one):

| | By wear alone | By yield | Settings of one gate | A longer memory |
|---|---:|---:|---:|---:|
| arithmetic | 27,413 | 27,482 | 27,457 | 27,466 |
| mixed | 27,230 | 27,290 | 27,172 | 27,339 |
| deep | 23,094 | 22,987 | 23,092 | 23,037 |
| hot-spot | 24,191 | 24,294 | 24,379 | 24,215 |
| non-repeating | 17,342 | 17,443 | 17,495 | 17,391 |
| pauli | 13,679 | 13,407 | 12,845 | 12,835 |
| pauli, mean of six more runs | 12,905 | | | 13,009 |

The one gain was a bad seed for the rival. My guess is that wear already does this, since a win clears it.

## Longer walks when a circuit that repeats has stalled

adder_2048 is settled by about fifteen rewrites, and ends anywhere from 21,500 to 26,600 by the luck of the first few. Walks
lengthen only slowly on failure, so I lengthened them fifty times faster after a run of failures. Mean cx of five seeds:

| | adder_2048, 5 s | gf2^128, 7 s |
|---|---:|---:|
| as it is | 24,607 | 82,279 |
| after 30 walks without a win | 23,918 | 82,570 |
| after 10 | 24,912 | 83,220 |
| after 30, and leaning longer where wins fit many places | 25,122 | 83,216 |

All within the spread of the seeds.

## Left to try

That spread is itself a gain. The best of five seeds beats their mean by 12% on adder_2048, 2% on multiplier_n400 and 1% on
gf2^128, and a bad start was still bad four times later. Now that wins can stay private, a worker could race several openings
and publish the best. It needs a memory of rewrites for each trial, and an opening lease whose length the search can ask for.
It [was built](races.md).
