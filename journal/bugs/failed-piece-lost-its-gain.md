# A piece that failed took its gain with it

**Found by** reading the code.

**Cause.** The owner of a huge circuit took a failed piece for one that was never searched. It had reported that piece's gain, so the circuit ended stale. The client already followed such a piece's groups for `fetch`.

**Fix.** Both now use `huge::Salvage`. It also takes the copy that a piece's owner saves when the way to its best is lost, which `fetch` passed over. Seams stop moving at such a piece, since a successor might find another best for it.
Whatever ended the piece's owners may end this one, so the step counts among its deaths, and a panic costs only the piece.

**Cost.** The owner holds and checks one piece, while the results of the others wait.

**Test.** `the_gain_of_pieces_that_have_failed_is_in_the_final_result` (cluster-sim).
