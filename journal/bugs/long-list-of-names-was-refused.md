# A job of 12,000 files was refused

**Found by** a tester, a model. `submit` said that a request was over a limit of 1 MiB, which no document gave. Control allows 100,000 circuits.

**Cause.** All names went in one command. So did the commands that make up for a slow start, whose refusal was ignored.

**Fix.** A long list goes in parts of 256 KiB, each of which may be sent again. A job may have 100,000 files, whose names take 32 MiB in all. The client checks both before it sends anything.
Compressing the list would only have moved the limit to names that are hashes.

**Cost.** A client that is killed between two parts leaves a job with fewer circuits and no input, which fails at its deadline as any other does. Submitting again under its ID completes it.

**Tests.** `a_job_that_comes_in_parts_is_the_same_job_each_time` and `test_a_job_whose_names_take_over_a_request_is_listed_whole`.
