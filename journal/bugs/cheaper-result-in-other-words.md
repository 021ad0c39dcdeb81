# A cheaper result gave way to a dearer one over braces

**Found by** a tester of the reader's fixes.

**How it showed.** A result of e74ece1 with 147 `cx` was replaced by one with 221, since that release put braces round the body of an `if`.

**Cause.** A result that verifies but is worded otherwise counted as unproved, since the input's reader may not load it.

**Fix.** If it is cheaper, its gates are written anew in the input's frame and read back, and that file takes its name. The proof serves both files, so one
rename is enough. This covers other dialects and definitions too.

**Cost.** The folder's lock is held while the file is written.

**Tests.** `a_cheaper_earlier_result_in_other_words_stays_in_the_inputs`.
