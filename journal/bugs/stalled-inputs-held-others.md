# Stalled inputs kept later ones unread

**Found by** a reading of the fix for stalled inputs. With as many silent pipes as `--threads`, every later input failed when `--time` ran out.

**Cause.** An input kept its turn at reading while it waited for its bytes.

**Fix.** After 250 ms it gives the turn up, and takes another once the bytes have come (`client/readers.rs`). Up to 128 inputs may wait so, since each holds a thread.
A run with `--tries` has no deadline, and its threads still wait.

**Cost.** On a slow disk, more texts may be in memory at once.

**Test.** `stalled_inputs_do_not_keep_a_later_one_unread` (regraft).
