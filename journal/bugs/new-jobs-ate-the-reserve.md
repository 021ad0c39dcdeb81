# New jobs used up the reserve of a full catalogue, and then none could be deleted

**Found by** a tester of the operator's tools.

**How it showed.** Five disks filled, and five machines were added. After some 25 batches on those, `optimize` and `cluster delete` both failed for want of room in the catalogue.

**Cause.** The reserve went to the catalogue as a whole, and listings could spend all of it.

**Fix.** A node that has given up its reserve and has under 256 KiB free accepts only tombstones from clients. A replica copies what its peers accept, so those do likewise once fewer than three of the
catalogue's nodes have more room. They ask each other in the background, at most once a second while entries come.

**Cost.** New jobs fail that much sooner. Each save in the catalogue looks for one file.

**Tests.** `jobs_on_added_machines_leave_the_last_room_of_a_full_catalogue_to_deletions` and `no_job_takes_that_room_through_a_node_of_the_catalogue_that_is_not_full`.
