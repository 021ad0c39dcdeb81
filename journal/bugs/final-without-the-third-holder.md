# A result was final without diffs that an absent holder had

**Found by** a model tester of [the fix that had caused it](partly-stale-region-never-ended.md).

**How it showed.** Three diffs were saved on three holders. Two of those went back to an earlier copy, and the third was down from 9 s before the deadline until 8 s after it. The result was final and `incomplete`, with 36 gates where the diffs give 30.

**Cause.** An owner ended a circuit at once if its replicas went on stale. But they do so just because a holder is away which may have what they have lost. Control took them for a majority, and so awaited nobody.

**Fix.** Control awaits a group's holders that are down while fewer than three others have caught up since their start. So the circuit is postponed, until that holder is back or removed. An owner ends with stale replicas only if all five answer and stay so for 30 s, as after damage to three disks.

**Not chosen.** A wait of 30 s for the absent holder would cover a reboot, and lose the same diffs after a longer one.

**Cost.** With one machine dead and two others restarted together, running circuits are postponed until it is back or you run `cluster remove`. They used to end final and `incomplete`.

**Tests.** `stale_replicas_wait_for_the_holder_that_may_alone_have_a_diff` and `they_wait_no_longer_once_it_is_removed` (scripted). They replace `a_circuit_ends_though_only_some_of_the_replicas_that_are_left_go_on_stale`, which demanded a final result while the holder was away.
