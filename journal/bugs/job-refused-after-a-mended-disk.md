# A job is refused just after a disk is mended

**Found by** a test that failed once, `a_repeated_submission_is_the_same_by_its_texts_and_options_alone`.

**Symptom.** One of three nodes had no room, and was mended and restarted. The next `submit` was refused for that node.

**Cause.** By reading: control had not yet taken back its mark of a full disk.

**Fix.** None yet: it is [open](../../README.md#known-issues).

**Test.** None. It did not repeat in 40 runs, and that test now waits for the mark to go.
