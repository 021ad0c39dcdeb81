# A selection was called invalid, and then saved

**Found by** a tester of the core.

**How it showed.** A valid selection went to a cut-off replica, and got `unknown`. After the job's end the same line got `invalid`, and after the heal `saved`. The best did not change.

**Cause.** A closed group refused a new selection as invalid, which promises that it always will be. But a replica that took it earlier still passes it on.

**Fix.** It is refused like a late diff, so `store save` says `ended`. Stewards and clients ask only whether a refusal is permanent, and both are.

**Cost.** None. `batches_invalid_total` no longer counts such a selection.

**Test.** `a_closed_group_refuses_selections_and_a_closure_needs_its_own` (sim), which had expected the wrong refusal.
