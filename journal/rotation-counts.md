# Keeping the T count at or below the input's

**Problem.** The cost is two-qubit gates, but a fault-tolerant compiler pays for rotations. Merging two rotations by π/8 makes a T gate,
and some proofs add T gates that they need not take out again. Of 110 circuits, one ended above its input: `ipea_n2` went from no T gate
and 30 other rotations to one and two.

A third part of the cost would not do: the aim is a bound, and the two counts may still be traded for CNOTs below it. So the tile
refuses a win that would break the bound. The options differ in whose savings a win may spend. CNOTs left after 6M tries, one run each:

| A win may spend | `grover_3sat` | `draper_add_bit` | `hrsmult_n33` | 16 circuits | Holds |
|---|---:|---:|---:|---:|---|
| Anything (no bound) | 6,797 | 2,497 | 2,247 | 148,596 | No |
| What its tile has saved | 6,797 | 2,497 | 2,342 | 148,706 | No: a win that only merges rotations may never be published |
| What its ancestors have saved | 7,815 | 2,621 | 2,424 | 149,894 | For every selection |
| **That, and what the tile's gaining wins have saved** | 7,060 | 2,516 | 2,342 | not run | Unless a gaining diff is left out |

Ancestors alone are airtight, since a selection holds them. But a Grover oracle saves its T gates in the Toffolis and spends them far away,
in gates with three controls, and loses 15%.

## Closing the two gaps

The tile's rule left two ways past the bound.

**A selection could lack the diff that saved a rotation**, because it lost to another worker's or came too late, and hold one that spent it.

| Option | |
|---|---|
| Replicas refuse such a selection | Old logs would no longer replay, and the bound is no part of being equal to the input. |
| The client stops at the last selection within the bound | One stray T gate would cost all later gain. |
| **The extractor refuses the exchange** (`extract/src/allowance.rs`) | It counts each distinct rewrite once. A refused diff is weighed again when another has saved some. |

Every selection is made of whole exchanges, so each keeps the bound. A successor starts with what its base has saved against the
root. A region is bound by its own root, so the sum is too. The tile's rule stays: without it a worker would build on wins that are refused.

**Spelling a result merged rotations.** Under `rz-sx-x-cz`, `rz(pi/8); h; h; rz(pi/8)` came out with a T gate. The report hid that,
since it counted the input after spelling it too. The speller now leaves such a pair apart, and `before` counts the rotations as they came.

## One statement of the bound

The search, the extractor, the store and carrying each counted a rewrite's rotations and compared the sum in their own way, two with the opposite sign.
All now sum `Rewrite::rotations_saved` and ask `NonClifford::overdraft`. Each still chooses what it sums: a win's ancestors, an exchange, a selection, or the diffs placed so far.
