# A full file of rewrites overran `--time`

**Found by** a tester of the clients.

**How it showed.** With 16 MiB of rewrites, `--time 2s` took up to 2.9 s, and searched nothing. The file was also a little
over its 16 MiB.

**Cause.** All were checked before the job, and decoded again after it. The time kept back did not depend on the file.

**Fix.** Checking stops after a third of the time, and the rest stay in the file unused. Saving decodes none of the earlier
ones again, and the time that loading took is kept back for it. Room is left for the lemmas.

**Cost.** A short run starts from fewer rewrites. The file holds 3% fewer.

**Tests.** `rewrites_that_there_is_no_time_to_check_are_not_used_and_not_lost`, in `crates/job/src/learned.rs`.
