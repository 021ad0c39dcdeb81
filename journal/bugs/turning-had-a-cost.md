# With costs on one-qubit gates, a better best was dearer once written

**Found by** a tester of the clients.

**How it showed.** With `sx` at 1 and `cx` at 10, on one-way pairs, the pair on disk went from 2,574 to 2,616 in one run. The timeline ended at 13,299, and the results cost 15,599.

**Cause.** The search and the store rank graphs before their gates are turned to the input's directions. That takes four `h` for each `cx`, which such a library charges for.

**Fix.** The search treats a gate whose turning has a cost as one that [cannot be turned](best-fell-back-to-input.md), and keeps to the directions.

**Cost.** None with the built-in libraries. With this one, six of Nam's circuits ended at 14,649 in all, for 15,381 before (25 s, one run each), but small circuits can end higher: 15 gates ended at 115 and 147, for 109.

**What failed.** Keeping the run's own cheaper checkpoint stopped the rise on disk, but left the timeline and `gain` wrong.

**Test.** `no_saved_gain_is_spent_on_turning_gates_round`.
