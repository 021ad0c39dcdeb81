# A read error beside two new disks gave an empty circuit as fresh

**Found by** a tester of the fix for [read errors](read-error-cut-the-log.md).

**How it showed.** Diffs were saved on three holders. Two got new disks, and the third gave read errors at the start. All five were `ready` with no diffs,
so an operator who waited for `status --wait` would go on to replace the last copy.

**Cause.** A replica counts as caught up once it has copied all four peers. That rule allowed two unreadable disks on top of the two lost ones that it is built for.

**Fix.** Each replica says whether its disk is new. If any disk is unreadable, the new and the unreadable ones together must be fewer than three.

**Cost.** Such a group is stale until the disk can be read or is replaced. **Limit:** a disk that was rolled back cannot be told, and counts as one of the two lost.

**Test.** `read_errors_on_the_last_holder_leave_a_group_with_two_new_disks_stale`, in the simulation's scenarios.
