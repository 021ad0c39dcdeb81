# A result that had lost its include was valid

A known issue of [the release](verify-ignored-what-readers-go-by.md).

**How it showed.** `verify` accepted a result whose `include`, or whose definition of `ecr` or `rzz`, had been deleted. Other tools could not read it.

**Cause.** The reader knows every standard gate, defined or not, and a frame did not say which ones its text had left undefined.

**Fix.** It does now. A result may leave a gate undefined only if its input does. No list of what each tool knows is needed, since the input is the evidence.
A file with no include that calls undefined gates shows that its reader has some built in, but not which. Its result may call any, unless it has an include,
or the writer would have defined the gate for Braket. `judge` makes the check, so a rerun writes such a result anew.

**Not chosen.** "Each name that the input defines or includes must stay so." That misses a library's `ecr`, which the input never names. It also refuses a right
result for PennyLane, which calls `sx` undefined though its input defined it.

**Checked.** Five releases and this build optimised 341 small files under up to nine libraries. On the 10,316 results, each verdict on an earlier release's was that of 0.3.0, with equal
figures, and each of this build's was valid.

**Left.** A frame that comes from the store does not have this knowledge, and is not held to it. Every caller that reads the input's text is.

**Tests.** `a_result_that_lost_its_include_is_invalid`, `a_result_that_lost_the_definition_of_a_standard_gate_is_invalid`, `a_rerun_writes_a_result_anew_that_lost_a_definition`.
