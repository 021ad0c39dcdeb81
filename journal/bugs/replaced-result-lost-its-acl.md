# A replaced result lost its ACL

**Found by** a model tester. A result had mode 600 and an ACL for one user. After the next run the whole group could read it, and that user could not.

**Cause.** Only the mode was copied, and with an ACL its group bits are the mask.

**Fix.** The ACL is copied too, and one that the folder gave the new file is removed. If that fails, the group gets no rights.

**Test.** `a_file_has_the_acl_of_the_one_that_it_replaces_and_not_its_folders`.
