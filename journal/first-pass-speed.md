# A faster first pass, and cheap gains first

## The problem

One core took 20 s over the first pass of 2 million gates, and multiplier_n400 had lost 1% of its cx after 3 s. The last
profile had blamed the look-up of known rewrites. Timing each stage showed otherwise: that look-up comes after the pass.

Seconds of the search alone on 2 million gates, on a loaded machine, where a third either way means nothing:

| Stage | `4a79daa` | `63c1252` | What changed |
|---|---:|---:|---|
| Swaps | 1.08 | 0.07 | No rehearsal unless one gate in 64 begins an opposed pair |
| Carry | 0.67 | 0.22 | Gates lie in memory depth first, not in the file's layers; rules are found in tables, not hash maps |
| Parities | 3.44 | 1.51 | Replay names angles by number; folding has moved to the [harvest](backlog.md), so this row flatters |
| Carry again | 0.56 | 0.20 | The layout |
| Fans | 1.36 | 0.80 | Equal joins are replayed once; short rows are passed over |
| cx left after 8 s | 852,459; 766,309 after 10 s | 698,052 | |

The index of sites took about 17% on hwb12, since each placement read 32 gates for each of about 50 signatures. An arm is its nearest gate
and then that gate's arm, so it now takes one read, and about 6%.

My first layout built a graph just to walk it, and a sorted copy of the circuit. Fresh memory cost 2 to 4 ms a megabyte on
this machine, and opening a tile got slower than before. Clearing pages is still a quarter of a short run.

## Far rotations

On multiplier_n400, 3,100 of 73,000 merges passed more than 64 gates, and had 98% of the steps. On generated arithmetic it was
4 million steps for 100,000 gates. cx left after a quarter of 6 s, and at the end:

| | multiplier_n400 | arithmetic |
|---|---|---|
| all merges in one sweep | 113,616; 79,967 | 36,152; 28,321 |
| never farther than 64 gates (another batch of runs) | 118,887; 96,237 | 33,383; 32,519 |
| the far ones only after the first walks | 112,730; 91,327 | 33,135; 29,508 |
| **near ones, then far ones, then walks** | 89,348; 73,090 | 35,488; 28,277 |

The far merges must come before walks scramble the circuit, and before fans too (fourier, 8 s: 24,678 against 25,222).

Then I counted 3.5 million steps on gf2^128 in diffs that removed no cx, and tried to tell the useful merges from the rest:

| A far merge is made | arithmetic | fourier | gf2^128 | Steps for each cx, mixed |
|---|---:|---:|---:|---:|
| if either rotation stands between two targets | 28,549 | 25,031 | 83,789 | 32 |
| if either stands between two xors that would cancel | 30,464 | 25,468 | 84,852 | 24 |
| unless the value is the wire's own | 29,005 | 25,689 | 86,108 | 25 |
| **if the one that leaves stands between two targets** | 28,292 | 25,104 | 84,122 | 24 |

So the merges that I had called idle were not: a rotation left in the middle of a wire pins its value there, and walks do
better without it.

## Through the whole program

`regraft optimize FILE --threads 1 --time T` on one core of a loaded machine, one run each. The later build also has that
day's faster checker, store and extractor, so not all of this is the search's.

| cx left | `4a79daa` | `76688d1` |
|---|---:|---:|
| 2 million gates, 10 s and 20 s | 803,413; 629,029 | 730,270; 600,670 |
| multiplier_n400, 3 s and 6 s | 212,966; 84,431 | 108,808; 76,637 |
| hwb12, 3 s and 6 s | 140,211; 118,852 | 127,239; 113,073 |
