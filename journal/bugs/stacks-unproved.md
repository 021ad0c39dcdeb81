# Plans of `stacks` that went unproved

**Seen.** Seven on one night, whose circuits I did not have. Of 60 random arrays of Toffolis from Qiskit, in which registers change roles, four had one.
All four failed in the sums that follow a stack, with a step that was no instance of its rule.

**Cause.** A link is two `cx` onto one wire, and the plan took that wire for a carrier that no sum reads. But a wire may be read in some rows and carry in
others. It then changed in the very phase in which it was part of a sum.

**Fix.** A link onto a wire that is summed is no link. All four are now proved. Whether the night's seven had this cause is not known.

**Cost.** No result was wrong: the stack lost its remaining sums. A link that is dropped forgoes one `cx`.

**Test.** `products_whose_wires_change_roles_are_stacked`, on one of the four, shrunk.

**Found by** a developer, in a large run of [the work towards 0.3.0](../work-towards-0.3.0.md). Fix and test are ported from `296f3b10`, and the test was seen to fail on `a729cc34`.

## The same on the line of `296f3b10`

**Seen.** Seven on one night, whose circuits I did not have. Of 60 random arrays of Toffolis from Qiskit, in which registers change roles, four had one.
All four failed in the sums that follow a stack, with a step that was no instance of its rule.

**Cause.** A link is two `cx` onto one wire, and the plan took that wire for a carrier that no sum reads. But a wire may be read in some rows and carry in
others. It then changed in the very phase in which it was part of a sum.

**Fix.** A link onto a wire that is summed is no link. All four are now proved. Whether the night's seven had this cause is not known.

**Cost.** No result was wrong: the stack lost its remaining sums. A link that is dropped forgoes one `cx`.

**Test.** `products_whose_wires_change_roles_are_stacked`, on one of the four, shrunk.
