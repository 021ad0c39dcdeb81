//! What a replica knows of its group's [halt](crate::Halt).

use super::Replica;
use crate::vector::Stream;

/// The starts of peers that have said that they hold one.
#[derive(Default)]
pub(super) struct HaltedPeers(Vec<Stream>);

impl HaltedPeers {
    /// Call it before the status that says so is taken in.
    pub fn hear(&mut self, peer: Stream, is_halted: bool) {
        if is_halted && !self.0.contains(&peer) {
            self.0.push(peer);
        }
    }
}

impl Replica {
    /// Whether this replica or a peer holds a halt. Acknowledgements may then be from after it.
    pub(super) fn is_halting(&self) -> bool {
        let is_running =
            |peer: &Stream| (self.roster.heard(peer.seat)).is_some_and(|heard| heard.from == *peer);
        self.is_halted() || self.halted_peers.0.iter().any(is_running)
    }

    /// Whether this replica holds a halt. No diff that it takes in later counts on it.
    pub fn is_halted(&self) -> bool {
        self.history.mark.is_halted
    }
}
