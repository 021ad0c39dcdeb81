# A free layout doubled `rzz` that needed a swap

**Found by** a tester of layouts. An earlier fix kept such gates only where no swap was needed.

**How it showed.** 22 `rzz` that need one swap on a line came back as over 44 `cx`, where 25 gates would do.

**Cause.** Routing works on the lowered circuit, and a placed circuit's baseline was that lowered form.

**Fix.** The circuit is routed once more with each such call as one gate (`layout/src/natives.rs`). The user's file with those swaps becomes the baseline (`owner/src/baseline/routed.rs`),
with a layout of its own. The checker is unchanged: that file lowers to just what the checker makes of the input with the same swaps.
A call is opened where the checker merges a swap with it, which gives 3 gates for 4, and where it must be turned.

| Option | Against |
|---|---|
| Find `cx; rz; cx` in the final result, and write `rzz` | Spelling in `cz` merges the one-qubit gates, so nothing matches. Nor does `rxx`. |
| Search that route's lowering, so that a circuit has one layout | Built first. Of 96 small random circuits, 2 gained and 3 lost, as from 34 gates to 41: the search does better from the other route. |
| Route the calls as fences | `verify` lowers them, so it would need another reading. |

**Cost.** The gates are routed in their written order, so a dense layer may still be cheaper lowered, and then is. A quarter of such a circuit's placing time goes to the second route.
A stored frame with such a baseline has a new format, 132, which earlier clients cannot fetch.

**Left.** A qubit's last measurement is put off until after the swaps. The only block that reorders also takes out two `cx` in a row on one pair, so a circuit with both is still lowered.

**Tests.** `test_a_free_layout_adds_only_swaps_to_rzz`, `test_the_passes_add_only_swaps_to_rzz`, `test_fetch_keeps_placed_rzz_with_its_inputs_too`.
