# The map check misjudged some loops

**Found by** a tester of the reader's fixes.

**How it showed.** A loop that measured into its own variable passed, though it ran off the map. Loops on the map were refused if they had `%`, a bound from an outer loop, or no type.

**Cause.** An assignment was seen only at the start of a statement, and the reader of indices and bounds knew none of the three.

**Fix.** A measurement into the variable, or an alias of it, makes the pairs unknown. Inner loops are listed for each turn of the outer ones, up to 2²⁰ turns.
`%` and `/` are evaluated on numbers that are not negative, for this check alone, so that files are lowered as before.

**Cost.** None.

**Tests.** `the_pairs_of_fences_are_found_or_said_to_be_unknown`.
