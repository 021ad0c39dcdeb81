# `status --wait` called the peers of a silent node down

**Cause.** A wait has each node try its links, which takes 1.5 s or more if a peer is silent. That call had only the client's `--timeout`. With `--timeout 1s` and one paused node of five,
the answer was that no node had answered; with seven, the advice was to replace healthy ones.

**Fix.** The call is also given the time that the node itself may wait.

**Test.** `a_wait_with_a_short_timeout_does_not_blame_a_silent_node_on_its_peers` (regraft), seen to fail.
