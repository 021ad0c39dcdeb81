# A long text got no stand-in

**Found by** a model tester. A circuit of 6,000 gates and 78 MB of comments lost its owner. `fetch` wrote nothing, and said that it was searched in pieces.

**Cause.** The client took every 19 bytes for a gate. `submit` did the same when it decided whether to go on from the folder's earlier result.

**Fix.** A circuit that has a round is known to be whole. A text that seems too long is counted as it streams past, until the count is too high as well. `submit` uses the count that it has made anyway.

**Cost.** A stand-in reads a text of over 76 MB twice.

**Test.** `a_long_text_of_few_gates_gets_a_stand_in`, in `cluster-sim/tests/scripted/shown.rs`. The changes to `submit` and `optimize` have none.
