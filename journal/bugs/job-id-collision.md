# Two jobs could share an ID

**Found by** a tester of jobs. Of 300 clients that started in one second, two got the same ID. `fetch` of one wrote both
circuits, the first one's end stopped the second, and deleting either destroyed both.

**Cause.** An ID was the second and 16 random bits, and notes with one ID merge in the catalogue.

**Fix.** An ID has 96 random bits, and so has that of a `store create`, which had 48. Asking the catalogue whether an ID is new would
not do, since two clients can ask at once. An ID is only a string, so earlier ones still fetch.

**Cost.** An ID is 20 characters longer.

**Test.** `jobs_of_one_second_have_different_ids` (job).
