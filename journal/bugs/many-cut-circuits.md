# Sending all but stopped with thousands of cut circuits

**Found by** testers of jobs and of the core. Of 2,000 circuits with `--regions 2`, a healthy cluster had not got all after 75 s.

**Cause.** Each cut circuit held a long poll of the catalogue, and a connection takes 1,024 calls. Each also decoded every note of its job, in the client and in
five coordinators, and woke for each.

**Fix.** A client has one poll. A `JobFeed` decodes each note once, and wakes only those who follow its circuit. The same batch is sent in 15 s.

**Cost.** None.

**Test.** `a_note_wakes_only_those_who_follow_its_circuit` (job).
