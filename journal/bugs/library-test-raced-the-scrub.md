# A test of kept libraries raced the scrub

**Found by** CI: `a_deletion_leaves_the_library_of_a_circuit_whose_log_is_away` failed once. The design review found the cause.

**Cause.** The test was wrong. It asked `at_hand`, which is empty while the scrub holds the libraries' lock: in 19 of 4,000 samples. No library was lost. In the product an empty answer only has a library sent again.

**Fix.** The test reads each of the library's files before the restart, and demands the same bytes after the deletion. That is stricter, since `at_hand` never looked at the disk.

**Cost.** None.
