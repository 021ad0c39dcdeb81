# An upgrade from 0.4.0 passed for a restore

**Found by** a model tester of the new data folder format, before any release had it.

**Symptom.** After a plain upgrade, every deleted job was doubted and never purged. With one of five nodes away, control had no leader.

**Cause.** A node tells a copy of its folder by the inode and change time of the file `owner`. Raising the format to 6 writes that file, and did so before the comparison. Earlier raises had only met folders with no control.

**Fix.** The node notes the file's new identity in `member` as it raises the format, if it had the old one. A kill between the two writes, or a full disk, leaves a folder that passes for a copy, which is the safe side.

**Cost.** None.

**Test.** `an_upgrade_from_format_5_is_no_restore`.
