# A recovery silenced groups that were saving on three replicas

**Found** by a model tester. After `cluster recover`, 15 to 30 of 30 groups with three running, whole replicas no longer saved, until machines were replaced.

**Cause.** A recovery raises every generation, so each replica is opened again, and one that had caught up was spared the catching up. But a replica that heard of its raised generation from a peer, before its own orders, had stopped as replaced by then. It lost that head start, and three restarted replicas cannot catch up.

**Fix.** A replica that stops as replaced leaves its standing, for the very generation that it has heard of. The next one takes it up if its log still has all that the last one held. The same now holds for a stale replica, which goes on stale, and for one that had caught up while control was away and could not say so.

**Cost.** None.

**Tests.** `three_holders_go_on_saving_though_one_hears_of_a_recovery_from_its_peers`, `three_stale_holders_go_on_saving_after_a_recovery_and_stay_stale`, and `model_check --moves N --recovery`, which fails if a stale replica goes on as caught up.
