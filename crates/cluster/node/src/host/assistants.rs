//! The threads that replay proofs for busy replicas, on a machine with cores to spare.

use std::sync::Arc;

use regraft_runtime::thread::Pool;
use regraft_store::{Proofs, Prover};
use tokio::sync::Semaphore;

/// How many inputs may wait for those threads, from all replicas together. Of any more, each
/// replica checks its own.
const MAX_WAITING: usize = 128;

pub(super) struct Assistants {
    room: Arc<Semaphore>,
}

impl Assistants {
    pub fn new() -> Self {
        let room = Arc::new(Semaphore::new(MAX_WAITING));
        Self { room }
    }

    /// Starts on `proofs` in the background, unless that could not make the replica any quicker.
    pub fn prove(&self, prover: &Prover, proofs: Proofs) {
        if Pool::shared().threads() > 1
            && let Ok(place) = self.room.clone().try_acquire_owned()
        {
            let prover = prover.clone();
            Pool::shared().spawn(move || {
                prover.prove(proofs);
                drop(place);
            });
        }
    }
}
