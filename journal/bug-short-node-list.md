# A short list of nodes gave a fresh best

**Found by** a tester of the operator's tools.

**How it showed.** `store best ID@d,e` called a beaten result fresh. A list in another order misnamed the holders.

**Cause.** The list was taken for the whole group, in the order of its seats.

**Fix.** The named nodes are asked for the group's own list.

**Cost.** One more call. A list of under five fails if none of its nodes answers.

**Tests.** `a_list_of_nodes_is_replaced_by_the_groups_own`.
