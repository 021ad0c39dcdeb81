# A report had the counts from the time of a move

**Found by** a tester of the core.

**How it showed.** The client moved a circuit in a partition, while the workers went on in the old group. The result was that group's, and removed 22,222 two-qubit gates. Its report had 10,341 as `saved`, and more diffs `chosen` than `saved`.

**Cause.** A group was added to the sums once, when it was left, with its pick as its part in the result. But it may gain later, and the client may turn back to it or drop the round that was cut from it.

**Fix.** `client/account.rs` keeps each group's latest counts. A group whose final best is better than it was at its count is counted again. Each group's part in the result is read at the end from the line that is written, and the rest of its gain is `undone`. `fetch` does the same.

**Cost.** One more question at the end for each group that has gained since it was left.

**Left.** `--rewrites` still weighs a group's rewrites once, when it is first left.

**Test.** `whatever_coordinators_do_the_best_never_gets_worse_and_has_a_proof` now checks that the report's gain adds up to the result's.
