# Wins wait in the tile, and are folded on the way out

## The problem

A win became a diff the moment it was placed, because the next win needed the IDs of its gates. So a worker with no
credits had to stop: 226 workers on one circuit spent 95% of their time waiting. And the only folding was the first
pass's open edit, which joined rewrites that followed each other directly. Timing the stages showed that the first one,
which cancels `h h`, made 44,455 of the 91,139 diffs of the 2-million-gate circuit's pass for 4% of its gain, and
58,415 diffs on hwb12 for 4 cx.

## Options

| Option | Verdict |
|---|---|
| Keep making diffs, and queue them | No idling, but the store's work is the same, and it comes oldest first. |
| Fold from the links alone, working out stretches and placeholders by hand | One graph. But a fold can join stretches and drop placeholders, and publishing out of order can close a cycle that nothing would see. Not built. |
| **Two graphs: a private one, and the tile as published** (`0cda0e8`) | A fold is cut out of the public graph and placed there like any rewrite, which finds its placeholders and refuses cycles. It costs a second splice and about 80 bytes a gate. |

A link joins the groups of its parents while they are *open*. A group closes when anything else builds on it, so groups
never depend on each other both ways, and no search is needed. The limits rise through four levels until the diffs fit the
credits; then the best gains go first. At the first level only the pass's own links are folded, since a walk's win that is
left whole is stored once for all its places and can be fed to other workers. A link that removes no cx waits until
something builds on it, or the tile has had 8 tries a gate.

## Measured

The search alone, 8 s:

| Diffs | Before | After | cx left, before and after |
|---|---:|---:|---|
| 2 million gates, first pass only | 91,139 | about 30,000 | |
| multiplier_n400 | 74,607 | 34,388 | 87,124; 86,898 |
| hwb12 | 106,827 | 74,563 | 116,101; 117,574 |

`search_files --seconds 20 --credits N` on 100,000 mixed gates, in three harvests:

| Credits for each | Diffs | Gates consumed | Steps for each cx | cx left |
|---:|---:|---:|---:|---:|
| no limit | 8,136 | 253,893 | 31 | 27,611 |
| 2,000 | 3,849 | 220,020 | 41 | 27,577 |
| 1,000 | 2,450 | 173,716 | 51 | 27,611 |
| 300 | 900 | 161,805 | 44 | 27,447 |
| 60 | 180 | 141,690 | 48 | 27,843 |

I had expected hard folding to multiply the steps, since every placement of a reused win then carries its own copy of the
proof. It adds half: the wins that are reused most have the shortest proofs. Diffs fall 45 times, but gates consumed by less
than half, so folding helps a store only as far as its cost is for each diff.

## What failed

41,374 of hwb12's 89,382 diffs are still lone pairs of one-qubit gates that a walk's win later builds on. Folding each into
that win would make the win useless to other workers. So I put sixteen copies side by side in one rewrite. The checker
refused it: a rewrite must start from one connected circuit. That rule belongs to the proof format, which is released, and
I dropped the bundles without committing them.
