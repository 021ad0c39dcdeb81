# Why a crowd's scouts hardly gained: their turns, and not their tiles

**Problem.** On a deep circuit, 48 threads left 4 to 5% more `cx` than one thread with the same core time. The aim was 1%. **That is missed: it is 1.5% now.**
I set out to give a crowd larger tiles, or rivals on the same ones. Both lose on real cores. The scouts had simply not been running.

The case is `regraft generate --shape deep --gates 100k --seed 5`, with `--time 60s` on one core of a busy machine. Such runs differ by about 50.
All but the last tables come from throwaway builds, whose results were not verified.

## The cause

One thread gave the far scout 52M of its 72M tries. 48 threads gave it 5M of 114M, and walks 70M. One thread whose treks were held to 1,000 gates left 19,472,
against 19,157 without that limit and about 20,000 for the crowd. So borders explain only a third of the loss. The rest has three causes.

1. **Walks had 500,000 tries to themselves on every tile.** That rule is meant for tiny circuits. On a tile of 1,000 gates it held the scouts back until each gate had had
   500 tries, and not 12. The crowd's tries now count together.
2. **A lease is wall time, and each new tile is tidied first.** With a twelfth of a core, tidying took half of all time. Walks, which earn the scouts their turns, hardly began.
   A worker with a part of a core now keeps its tile longer, for up to 2 s. With a whole core nothing changes.
3. **The shares favoured walks.** They come first on each new tile, and I take it that they are credited with gains which the scout would have found too. I did not show that.
   On a part of a circuit without a coupling, the far scout's rate now counts five times. One thread gains nothing by it (19,155).

| `cx` left; one thread leaves 19,116 to 19,176 | 4 threads | 12 | 24 | 48 |
|---|--:|--:|--:|--:|
| 06930d9e | 19,395 | 20,015 | 19,767 | 19,788; 20,021 |
| The first change alone | 19,741 | 20,296 | 20,144 | 19,520 |
| and longer leases | 19,230 | 19,405 | 19,490 | 19,464; 19,498; 19,529 |
| and the far scout's factor | 19,265 | 19,269 | | 19,414; 19,450 |

Up to 24 threads the first row is a release build and the others are not, and their leases were as many times longer as there were threads. The first change alone does nothing
where tidying takes the lease. I did not measure the other two without it.

## Larger tiles and rivals, on real cores

32 threads on 32 idle cores for 13 s, in three alternating rounds. The circuits had no part in the tuning above. Rows with *and* add to the one before, and those with *or* change
the fourth. The leases of these builds were at least 0.03 ms a gate on a whole core too, which is not kept.

| `cx` left | Deep, 20,000 gates, 16 qubits | Mixed, 60,000 | Deep, 100,000 |
|---|---|---|---|
| As it was | 3,400; 3,396; 3,391 | 15,010; 15,015; 15,030 | 19,578; 19,558; 19,529 |
| The first two changes | 3,404; 3,405; 3,407 | 15,005; 15,026; 15,021 | 19,515; 19,505; 19,518 |
| and no limit on the workers with long proofs | | | 19,497; 19,487; 19,597 |
| **and the far scout's factor** | 3,391; 3,392; 3,387 | 14,937; 14,948; 14,960 | 19,441; 19,415; 19,412 |
| or rivals, on tiles of 3,000 that overlap | 3,448; 3,409; 3,408 | | |
| or tiles of 1,000 that never overlap, while others wait | 3,459; 3,440; 3,421 | | |
| or the same with 3,000 | 3,451; 3,441; 3,483 | 15,041; 15,005; 14,980 | 19,589; 19,706; 19,590 |
| or with 6,000 | | | 20,063; 19,668; 19,804 |
| One thread | 3,456; 3,457; 3,440 | 15,348; 15,203; 15,304 | 20,764; 20,331; 20,059 |

So a real crowd gains far less than threads that share a core: 0.1 to 0.7%, nearly all by the factor. It passes 500 tries a gate within a second, and its leases were long enough.
It beats one thread by a little more than before. The limit on long proofs protects a cluster's store, and stays. The kept mix was not run on these cores with it.

With four or five threads, and that limit, in the same rounds:

| | Arithmetic, 30,000 | Non-repeating, 30,000 | Wide, 200,000 |
|---|---|---|---|
| As it was | 7,655; 7,698; 7,639 | 7,718; 7,671; 7,746 | 48,874; 48,574; 48,655 |
| The first two changes | 7,704; 7,680; 7,721 | 7,759; 7,734; 7,701 | 48,638; 48,459; 48,728 |
| All three | 7,641; 7,651; 7,675 | 7,750; 7,722; 7,690 | 48,577; 48,435; 48,521 |

A routed circuit was within its noise (6,323 to 6,690 before, 6,366 to 6,496 after). It gets no factor, since its treks follow other rules.

**Redone gain stays.** The first circuit above has 280 gates for each worker, and 20 to 33% of its saved gain is redone, before and after. Tiles that never overlap redo none, and leave 1.5 to 2% more.
Rivals on larger tiles redo 36 to 53%, and leave 0.9% more. Rivals on all of a circuit of 16,000 gates left 3,201 against 2,863, in one run in which no trek began. I did not find why.

The losers, for a `LEAST` size of tile. Without the second part, tiles overlap.

```diff
 // sizing.rs, in Sizing::usual
+let tile_gates = tile_gates.max(LEAST.min(gates));
 let tile = tile_gates as f64;

 // leases.rs: keeps_apart is always true, and in decide, for a worker that holds a part
+if demand.unserved > 0 && lacks_room(1) {
+    return Decision::Recall;
+}
 if awaits_parts || (is_spoken_for && is_outsize) || (terms.is_routing && lacks_room(1)) {
```

## What is kept, before and after

Alternating runs, with three seeds of the search, on one core of a busy machine. The new results of the first two rows verify, and the others were not checked.

| `cx` left | Before | After | One thread |
|---|---|---|---|
| The case, 48 threads, 60 s | 19,986; 19,950; 20,058 | 19,459; 19,429; 19,444 | 19,157; 19,176; 19,116 |
| `--seed 33`, not tuned on | 21,811; 21,820; 21,712 | 21,062; 21,018; 21,011 | 20,721; 20,692; 20,728 |
| The same, 24 threads, 10 s | 23,568; 23,214; 23,366 | 22,967; 23,304; 23,333 | |
| Arithmetic, 20,000 gates, likewise | 3,891; 3,897; 3,909 | 3,849; 3,865; 3,878 | |
| Mixed, 30,000 gates, likewise | 6,382; 6,451; 6,344 | 6,266; 6,316; 6,250 | |
| `h2o_bk_n14`, 8 threads, 25 s | 3,778; 4,063; 3,618 | 3,233; 3,268; 3,300 | |
| `shor_n18`, likewise | 5,157; 5,216; 5,277 | 5,033; 5,062; 5,031 | |
| `bwt_n21`, likewise | 82,501; 84,428; 82,646 | 80,697; 79,776; 80,709 | |
| `qftmult_n32`, likewise | 1,274; 1,293; 1,305 | 1,288; 1,279; 1,292 | |

`heisenberg_n225` ends at 1,260 or at 1,450 to 1,530, before and after: at the latter in 3 and 4 of 13 runs. That seems to be settled in its opening, and I did not find how.
Jobs of 3 s on five threads differed by up to 9% between runs of one build on that machine, so they show nothing either way. Nothing here ran on a cluster of machines.

## What stands in the way

The last 1.5% is the borders: one thread that keeps to 1,000 gates loses 1.6%. A tile must undo its permutation, and a shorter region has less to pay for that with.
Larger tiles need idle workers, which cost more than they gain wherever a worker has a core of its own. Only a trek that several workers share would have both.

Counting a crowd in cores and not in threads would meet the aim on one core, and do nothing for a real crowd. I did not build it.

## What else failed

48 threads on the case, from about 19,450, one or two runs each:

| | `cx` left |
|---|--:|
| Treks of 0.3 or 2.5 times the length | 19,432; 19,445 |
| 0.3 of the heat | 19,421 |
| A least share of 0.04 | 19,384 to 19,412, but level on another circuit |
| Leases three times as long again | 19,486; 19,490, and 0.5% worse on another |
| Tiles of 1,500 or 3,000 that overlap | 19,495; 19,724 |

**A lead.** A tile that is cut around a lease which has overstayed has fences, and its wires cannot be permuted. Up to half of the far treks were on such tiles. Their gain
for each step was lower in some runs and higher in others, so I left that.
