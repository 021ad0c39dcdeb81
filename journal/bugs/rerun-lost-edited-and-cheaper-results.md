# A rerun lost an edited circuit, or a cheaper result

**Found by** the testers of nights and of the design review's leads, both models.

**How it showed.** A hand-edited result of `--layout free` was replaced with no copy. So was one of 74 `rzz`, by 110 `cx`. One of 11 `cx` with held gates gave way to one of 139.

**Cause.** A refusal for the layout or the pairs comes before the circuit is compared with its proof, and was taken for "valid otherwise". Another library's result was counted as lowered into this one's.
Held gates were looked for on the qubits of the new placement.

**Fix.** A refused pair is regraft's own only by its seal, and a broken seal gets a copy even if the pair verifies. Another library's result has the least of its three counts: lowered, written and reported.
Held gates are looked for through the result's own layout.

**Cost.** An earlier circuit is in memory twice while it is verified.

**Tests.** `folder::replacing` (local).
