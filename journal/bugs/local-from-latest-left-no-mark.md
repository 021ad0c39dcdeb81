# A local `--from latest` left no mark

**Found by** a model tester.

**How it showed.** `latest` was a link to Monday's folder, and Tuesday's run could not start. Wednesday, from Tuesday, had lost all of Monday's gain.

**Cause.** On a cluster `latest` is a job, so the [fix for a folder of that name](folder-named-latest-hid-the-job.md) skipped the early mark for it. It did so without a cluster too.

**Fix.** The mark is skipped only with `--cluster`. It costs nothing.

**Test.** `test_gain_survives_a_night_that_cannot_start_from_a_link_named_latest`.
