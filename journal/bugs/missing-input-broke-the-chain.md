# A night that could not begin broke the chain of folders

**Found by** a tester of devices, which is a model.

**How it showed.** With a folder for each night, a named input was missing on the second. The third carried 0 of 882. A missing library, map or cluster file did the same.

**Cause.** The output folder and [its mark](mark-went-before-all-was-carried.md) were made only after all those files had been found.

**Fix.** Both are made before any file that the options name is read.

**Cost.** A run with `--from` that is refused leaves its output folder, with the mark.

**Test.** `a_night_that_lacks_a_named_file_leads_on_to_the_one_before` (local).
