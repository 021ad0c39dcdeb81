# The best of a long run of rivals depended on their order

**Found by** a tester, a model, with `store save` and no fault.

**How it showed.** The same 99 diffs on a run of 100 `cx` gave fresh bests of 0 to 6 `cx`, by their order. With 12,000 gates it was 2 to 386.

**Cause.** Conflicts of over 40 diffs were searched locally, from what had come first.

**Fix.** Before a steward vouches for diffs, it [solves whole tangles exactly](../exact-tangles.md). That page also shows why this cannot be done for every set, and gives the limits.

**Tests.** `a_long_run_of_rivals_gives_its_least_cost_in_any_order`, `many_rivals_for_spare_t_gates_give_their_least_cost_in_any_order` and `test_the_best_of_a_long_run_of_rivals_is_the_same_in_any_order`.
