# Stalled uploads held up the others, and a pipe was sent only once

**Found by** a reading of the thin client.

**How it showed.** Four large files that stalled kept all others from being sent. `submit` failed an input from a pipe if its first group was lost.

**Cause.** A file kept its turn at the transfers while it was waited for. Only `optimize` kept a copy of a pipe.

**Fix.** A file that gives nothing for a second gives up its turns, and goes on without them. At most 32 do, since each has a thread and a few MiB. `submit` keeps its copies in the folder for temporary files.

**What lost.** A first read ahead of the turn, which misses a file that stalls halfway.

**Cost.** Up to 72 MiB of that folder for each pipe.

**Tests.** `large_inputs_that_stall_keep_no_other_from_being_sent` and `a_pipe_whose_group_is_lost_is_sent_again`.
