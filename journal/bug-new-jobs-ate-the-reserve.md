# New jobs used up the reserve of a full catalogue, and then none could be deleted

**Found by** a tester of the operator's tools.

**How it showed.** Five disks filled, and five machines were added. After some 25 batches on those, `optimize` and `cluster delete` both failed for want of room in the catalogue.

**Cause.** The reserve went to the catalogue as a whole, and listings could spend all of it.

**Fix.** A node that has given up its reserve and has under 256 KiB free accepts only tombstones from clients.

**Cost.** New jobs fail that much sooner. Each save in the catalogue looks for one file.

**Left.** A replica still copies what its peers accept. If three or four of the catalogue's nodes are full and another is not, jobs enter through that one, and room must then be made by hand.

**Test.** `jobs_on_added_machines_leave_the_last_room_of_a_full_catalogue_to_deletions`.
