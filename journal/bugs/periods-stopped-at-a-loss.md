# A proof of periods stopped at a loss

**How it showed.** On dense QAOA of 64 qubits, the stage `periods` added 659 `cx` to its tile, and 389 that the search removed later were not in the result.

**Cause.** The first [instalments](../one-ring.md) lose, since each ends in a landing. A result of little gain is worth few steps, and its proof stopped when those were spent.
No extractor chooses such instalments, nor any win on their gates, so the worker searched in vain until it got a new tile.

**Fix.** A proof that is at a loss goes on. **Cost.** In the one case that was traced, about 8 million steps by estimate, where 4.8 million were allowed.

**Test.** `a_proof_that_runs_out_of_steps_at_a_loss_goes_on_until_it_pays`

## The gain that was lost in one run of 30

This was found in the search for [that older fault](../one-ring.md#one-ring). Each run had one idle core and 19 to 40 s for QAOA on 300 qubits. The stages' gains were summed, and compared with the result's.

| | Runs | Lost the gain of `periods` | Ended that stage at a loss |
|---|--:|--:|--:|
| `3e887b54` | 72 | 1 | 1 |
| `35a4a57b` with the [changes for short runs](../short-runs.md#half-of-tzaps-time) | 456 | 0 | 0 |

The stage gained in over half of them. So the fault seems gone, but **its cause is not known**. An engaged tile has since kept its lease, and the pace is judged better.
The guess that instalments [outgrew the extractor's pool](../interludes.md#faults-of-periods) was wrong: in 384 runs they took at most 63% of it.

**A lead, by reading only.** `Proof::advance` still gives up at a loss in three ways: an instalment leaves its wires, its proof fails, or two rotations merge in a landing. Nothing takes the placed instalments back then.
That would explain a stage that ends at a loss, but not one whose net gain is missing from the result. No run was made.

**A second reading, of the extractor.** It was not run either.

| Suspect | Verdict |
|---|---|
| The ration for ancestors | It only puts a diff off, and the next selection weighs it. |
| A chain that is given up at a loss | The tile is then no longer engaged, so its lease ends and the worker gets the best graph. That costs time, and no gain that was counted. |
| The pool's room for a chain | It follows only diffs of 65,536 steps or more whose parent is the last such. A small diff between two instalments ends the room, but no measured chain needed any. |
| The end of the job | The likeliest. The search takes three quarters of the stay, and a chain may pay only with its last instalment, which then arrives near the deadline. A stage's gain is counted when its worker makes it, and not when it is weighed. |
