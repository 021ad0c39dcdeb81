# A failed read of the cluster file was never repeated

**Found by** a tester of the operator's tools.

**How it showed.** The file was unreadable for two seconds, and the nodes kept a replaced node's old address.

**Cause.** The time of change was noted before the read, and only the modification time was compared.

**Fix.** A failed read is repeated each half second. The inode, size and change time are compared, four times a second.

**Cost.** None.

**Tests.** `a_cluster_file_that_could_not_be_read_is_read_again`.
