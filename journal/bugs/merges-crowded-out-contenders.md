# Unrelated merges brought the order of arrival back

**Found by** a tester, a model, who tried to break [an earlier fix](best-depended-on-arrival-order.md).

**How it showed.** Of two diffs that need the same spare T gates, the first kept them again, if other diffs that merge rotations were saved between them. The best was fresh.

**Cause.** The extractor remembered only the last twelve diffs that could free rotations of any kind, so each merge that lost to its rival pushed one out.
And the solver knew nothing of rotations. It learnt each refused choice as a cycle, and gives up after 64 of those.

**Fix.** The solver counts rotations itself. T gates and other rotations each have their own lists, of 1,024 diffs. A listed diff joins only if its component
has a choice that gains more, or frees more of the kind that is lacking. The twelve with most to offer are taken from each list, whenever they came.

**Left.** The choice is a knapsack problem. With more true contenders than that, it is good but need not be the best. A longer list would only move the bound, since the solver's branches double with each member.
A table over the two counts of rotations would not know of conflicts or cycles. `known_issue_the_best_of_many_rivals_for_spare_t_gates_depends_on_their_order` shows it with thirty.

**Cost.** One more small solution for each listed component, only while a diff lacks rotations, and out of the same ration of work.

**Test.** `unrelated_merges_do_not_decide_who_gets_spare_t_gates` failed at its 157th set. It and the other comparisons of rotations with brute force then passed on 20,000 sets each.
