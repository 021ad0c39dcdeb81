//! The threads that replay proofs for busy replicas, on a machine with cores to spare.

use regraft_store::{Proofs, Prover};
use tokio::sync::Semaphore;

/// How many inputs may wait for those threads, from all replicas together. Of any more, each
/// replica checks its own.
static ROOM: Semaphore = Semaphore::const_new(128);

/// Starts on `proofs` in the background, unless that could not make the replica any quicker.
pub(super) fn prove(prover: &Prover, proofs: Proofs) {
    if rayon::current_num_threads() > 1
        && let Ok(place) = ROOM.try_acquire()
    {
        let prover = prover.clone();
        rayon::spawn_fifo(move || {
            prover.prove(proofs);
            drop(place);
        });
    }
}
