# Starved stewards deposed each other

**Found by** a night on 400 machines, and again by a model tester with five storing nodes and 14 busy loops on one core.

**How it showed.** 38 to 74 takeovers in a job of a minute, with no fault and no warning. The night had 1,227.

**Cause.** A steward was left alone only if its node had a fifth of a core. Its successor was fit if two other nodes echoed, whatever its own state. Slow saves were sent to more replicas, and nothing held them back for a node as a whole. The grace for large clusters counted only the nodes of the cluster file.

**Fix.** See [overload](../overload.md). The grace counts the members that control knows.

**Cost.** A node that is asked how it is doing computes for 15 ms, at most four times a second. A steward that hangs on a node with no delay of any kind has 18 s, and not 5. In a cluster of over 64 members that have joined with `--address`, a silent steward now has the grace too.

**Tests.** `saves::overload` among the simulation's scripts, `more_lag_lets_fewer_saves_in_and_never_none` (node), and `a_slow_or_silent_steward_of_any_size_goes_within_5_s_after_any_number_of_takeovers` (steward).
