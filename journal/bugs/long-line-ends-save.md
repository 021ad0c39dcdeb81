# One long line left others without an outcome

Found by the tester of the store (testers are models). A line over 16 MiB ended `store save` with exit 2, and lines under way got no answer.

**Cause.** The limit was an error of reading the input, not of that line.

**Fix.** The rest of the line is skipped, it is `malformed`, and the command goes on, to exit 1. `store id` does the same. No cost is known.

**Test.** `a_line_that_is_too_long_is_malformed_and_the_others_are_saved`.
