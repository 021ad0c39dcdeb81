# The sizes of mirror batches overflowed

**Found by** runs of generated batches on a cluster of debug builds.

**How it showed.** A worker panicked on a look-up circuit of 60,000 gates, which then had a `fault`. A release build wraps, and does no harm, since such a batch is full anyway.

**Cause.** A full batch joins no other, so each later one that meets it adds its size again, and the sizes can double at each step.

**Fix.** The sum saturates. There is no cost.

**Test.** `a_deep_mirror_of_full_batches_is_left_for_later` (search). It overflows without the fix.
