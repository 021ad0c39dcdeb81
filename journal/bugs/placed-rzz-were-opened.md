# A placed circuit had each `rzz` as two gates

**How it showed.** Under a library with `rzz`, two that only had to be moved came back as four with `--tries 0`. So did any that a short job, or a client standing in, had no time to search.

**Cause.** The router takes each `rzz` as two CNOTs, so that it may change places and merge with a swap. The placed circuit kept those, and left it to the search to close them again.

**Fix.** The proof of the new order closes each gadget that is not bridged and does not merge with the next swap. The circuit that it is compared with, unmoved, counts its gadgets as one too.

Two-qubit gates of QAOA on a grid of 49, for two seeds, once placed and then at three million tries:

| Qubits | Before | After |
|---|---|---|
| 24 | 1,042 and 1,034, then 714 and 689 | 809 and 799, then 709 and 689 |
| 40 | 986 and 998, then 757 and 718 | 799 and 805, then 702 and 694 |

**Rejected.** Routing such a circuit in its written order, with each `rzz` whole, [places QAOA a third worse](../native-gates.md).

**Tests.** `a_free_layout_opens_only_the_rzz_that_merge_with_a_swap_even_with_no_search`, `test_rzz_that_are_only_moved_are_not_expanded`.
