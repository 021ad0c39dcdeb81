# Python hid refusals and warnings

**Found by** a model tester. `submit` with an old ID and an edited file returned a job, whose result was of the old file. `from_` carried nothing to a circuit in pieces, with no warning.

**Cause.** Exit code 1 was taken for an answer, and its message dropped. Warnings were known by a list of their first words.

**Fix.** A message is known by its level. Every warning becomes a `RuntimeWarning`, whatever `REGRAFT_LOG` says. `submit`, `optimize` and `fetch` raise on any code but 0, and the error has the job's ID in `job`. `wait` and `stop` return a status that names failed inputs, as before, and now warn of each. The program marks one more caveat of `verify` as a warning, and indents the further lines of one message.

A pass mutes one warning by its words, where it turns gates itself. If those words change, the user gets a warning too many.

**Tests.** `test_a_submission_that_loses_an_input_raises_with_its_job`, and the last two of `python/tests/test_warnings.py`. All fail without the fix.
