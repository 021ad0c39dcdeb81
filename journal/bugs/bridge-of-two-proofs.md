# A kill during a rerun left a damaged proof

**Found by** a tester of the clients.

**How it showed.** On a slow disk, a kill between the renames of a checkpoint left a bridge whose later proof was damaged.
The old circuit was gone.

**Cause.** The bridge is filled ahead of time from the growing proof. A checkpoint forks that proof, and took the bridge for
a beginning of its fork. The growing proof could be flushed into the bridge after the fork.

**Fix.** A bridge knows which staged file it was filled from, and is made anew for any other.

**Cost.** A checkpoint may copy the old proof once more.

**Tests.** `a_bridge_holds_a_checkpoint_whose_proof_has_grown_on_meanwhile`, in `crates/job/src/client/destination/tests.rs`.
