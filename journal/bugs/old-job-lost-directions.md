# `fetch` of an earlier release's job went against its input's directions

**Found by** a tester of the fix for [reversed definitions](reversed-definition-off-map.md).

**How it showed.** With a library that has any reversed `define`, even an unused one, a routed job of e74ece1 came back with 28 gates the wrong way round.

**Cause.** Under such a library the directions are taken from the stored pairs, and an earlier release stored none.

**Fix.** For an earlier release's job they are taken from the lowered input. It costs nothing. Where the input used the reversed definition, those are the definition's directions, since the text is gone.

**Test.** `an_earlier_jobs_pairs_get_the_directions_of_its_input`, of the new function alone. The tester's script, with a real job of e74ece1, showed the bug before and not after.
