# A folder that `rsync` had restored passed for the original

**Found by** a model tester of the operator's tools. After a whole restore with `rsync -a --delete`, a job that had been undeleted since the backup was purged from every disk. And two such folders of three had the only good one refused as another history's.

**Cause.** A copy was told by the inode and change time of the file `owner`. That file never changes, so `rsync` leaves it alone.

**Fix.** The file `member` is made anew at each start. If it says that it was written before it was made, it has been put back, and the folder counts as a copy until its first orders. A very short run leaves that file as it is, so [control's log counts too](restore-passes-for-a-blackout.md).

**Not chosen.** An identity of `member` inside that file would need a new format. One in a second file could not be written in the same step, so a crash would make a false copy.

**Left.** A snapshot of a volume still leaves no sign, nor does a file system that keeps no times of birth.

**Cost.** None.

**Test.** `so_does_one_that_leaves_the_unchanged_file_owner_alone`.
