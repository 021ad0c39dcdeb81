# A fetched folder forgot what it had not carried

**Found by** a model tester.

**How it showed.** A night that lacked an input ran as `submit --from` and `fetch`. The next `--from` of that folder carried 0 of about 700 gates.

**Cause.** Only `optimize` marked its output folder.

**Fix.** `fetch` reads the job's `--from` and its owners' claims, and marks the folder by the same code.

Naming the whole earlier folder would be simpler, but the chain would grow by a folder each night.

**Cost.** `fetch` reads one more manifest, and hashes the earlier folder's proofs. That folder must have the same path on the fetching machine.

**Tests.** `test_a_fetched_folder_names_what_it_did_not_carry`.

`known_issue_a_fetched_folder_forgets_an_earlier_one_on_another_path` shows what is still open.
