# Two inputs whose names are not UTF-8 shared one result

**Found by** a tester of the clients.

**How it showed.** Two names that differ only in such a byte gave one result name. One run refused them, and of two runs the second replaced the first's result.

**Cause.** Each such byte became U+FFFD.

**Fix.** It becomes `%FF` or the like.

**Cost.** Such a result has another name than an earlier release gave it.

**Test.** `names_that_are_not_utf8_stay_apart`.
