# A job was ended for address space that was only reserved

**Found by** a tester of [the client's measuring](client-outgrew-its-budget.md), which caused it.

**How it showed.** Under `ulimit -v` of 240 to 370 MB a job of 20,000 gates "ran short of memory" with 83 MiB resident.

**Cause.** The system's allocator reserves 64 MiB for each heap but the first whenever that fits, and the client took it for used.

**Fix.** A client has one heap for each 256 MiB of address space, from one to four.

**Cost.** Below 1 GiB its threads share fewer heaps. From 512 MiB up, a reserved heap still counts as used.

**Test.** `a_small_job_is_not_ended_for_address_space_that_was_only_reserved`.
