# Sectors of 8 KiB looked like damage

**Found by** a model tester. The scrub reported damage, and stopped sound replicas.

**Cause.** Its direct reads were aligned to 4 KiB. The device refused them, and a refusal passed for a read error.

**Fix.** A refused read is made again with an alignment of 64 KiB. If that is refused too, the file system has no direct reads.

**Cost.** One failed call for each direct read on such a device.

**Test.** `test_sectors_of_8_kib_are_no_damage`.
