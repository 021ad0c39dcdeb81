# A batch kept another run out of its folder

**Found by** a tester of the fixes to the output folder.

**How it showed.** Beside a batch of 5,000 circuits, a run of one other circuit into the same folder failed with its gain unwritten.

**Cause.** The batch's threads shared one lock on the folder, and held it for seconds on end. The other run gave up before its `--time`.

**Fix.** Each result has a lock of its own. The wait for one lasts at least 2 s, and goes on while other work makes progress.

**Cost.** One more file is made and removed for each result.

**Test.** `a_run_that_is_naming_another_result_holds_nothing_up`, in `crates/job/src/client/destination/tests.rs`.
