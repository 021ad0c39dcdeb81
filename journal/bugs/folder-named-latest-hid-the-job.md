# A folder named `latest` hid the latest job

**Found by** a model tester.

**How it showed.** With the inputs in `latest/`, `--from latest` carried nothing.

**Cause.** Any name that existed was taken for a folder.

**Fix.** On a cluster `latest` is always the job, and `./latest` the folder. A folder hides a job of its name only if it holds proofs.

**Tests.** `test_a_folder_named_latest_hides_no_job`.
