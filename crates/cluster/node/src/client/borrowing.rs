//! Memory that a node lends to work on a circuit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Client, Connections};
use crate::Host;
use crate::host::room::plain_replica_bytes;

/// Memory that a node has set aside for work on a circuit, until this is dropped.
pub struct Borrowed(Arc<Connections>, u64);

impl Drop for Borrowed {
    fn drop(&mut self) {
        self.0.borrowed.fetch_sub(self.1, Relaxed);
    }
}

impl Client {
    /// Sets aside the memory for a circuit of so many `gates`, whether or not there is that much.
    pub fn borrow(&self, gates: u64) -> Borrowed {
        self.borrow_bytes(plain_replica_bytes(gates))
    }

    fn borrow_bytes(&self, bytes: u64) -> Borrowed {
        self.shared.borrowed.fetch_add(bytes, Relaxed);
        Borrowed(self.shared.clone(), bytes)
    }

    /// The same, if this process can spare it. One that is no node is taken to.
    pub fn try_borrow(&self, gates: u64) -> Option<Borrowed> {
        self.try_borrow_bytes(plain_replica_bytes(gates))
    }

    /// The same, for work that takes so many `bytes`.
    pub fn try_borrow_bytes(&self, bytes: u64) -> Option<Borrowed> {
        let borrowed = self.borrow_bytes(bytes);
        let fits = |host: &Host| self.borrowed_bytes() <= host.spare_bytes();
        self.host.as_ref().is_none_or(fits).then_some(borrowed)
    }

    /// How much of [`Host::spare_bytes`] is set aside.
    pub fn borrowed_bytes(&self) -> u64 {
        self.shared.borrowed.load(Relaxed)
    }
}
