# A free layout failed under users' libraries, and beside held gates

**Found by** the testers of layouts, of nights, of stress and of leads.

| How it showed | Cause | Fix |
|---|---|---|
| Under a library that only defines `cx`, any swap gave "it reads back as another circuit". | The route added a `cx`, which reading lowered. | The checker lowers each that it adds, and counts its phase. |
| "Its route could not be proved", for a GHZ state. | Sorting gates asked for the rules that take `h` past a swap, though it carries none. | They are needed only on a wire that has a swap. |
| Two `cx` that cancel, beside a parity check, were taken for a swap in it. | Any change in cost refused the layout. | Only a change in the held gates does. |

**Wrong guess.** The first fix used the job's kind for the defined `cx`. `verify` has no such kind unless the proof has lemmas, and refused the result.

**Left.** Teleportation with resets looks like syndrome extraction, and routing held gates without losing a distance would be a new router. A swap on a one-way
pair needs a rule that turns a gate, and a proof may use only the library's.

**Tests.** `regraft/tests/local/layouts/libraries.rs`, `gates_that_cancel_beside_syndrome_extraction_are_no_swap`.
