//! Leaving out of a status what its receiver has been told already.
//!
//! A vector lists every start that its group has ever had, and nearly all of those are long over. So
//! a replica now and then takes its vector as a numbered *base*. A peer that says that it has that
//! base is sent only the heads that have moved since. What the peer puts together is a vector that
//! the sender has had, so the roster hears nothing that it could not have been sent whole.

use serde::{Deserialize, Serialize};

use crate::vector::{Stream, Vector};
use crate::{MAX_REPLICAS, Seat};

/// How to read the vector in a status. Every replica begins with the empty base, number 0.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Abridgement {
    /// The sender's base.
    base: u32,
    /// Whether the heads that are in the base are left out.
    is_abridged: bool,
    /// The base that the sender has of the receiver.
    has: u32,
}

#[derive(Default)]
pub(crate) struct Abridging {
    /// It never falls within a start.
    pub number: u32,
    base: Vector,
    /// By seat.
    peers: [Peer; MAX_REPLICAS],
}

#[derive(Default)]
struct Peer {
    /// The base that it last said it has of this replica.
    has: u32,
    /// One of its starts, a base of that, and a vector from no earlier than the base.
    told: Option<(Stream, u32, Vector)>,
}

impl Abridging {
    /// Cuts this replica's `synced` down to what must be sent to `seat`.
    pub fn abridge(&mut self, seat: Seat, synced: &mut Vector) -> Abridgement {
        let mut moved = synced.beyond(&self.base);
        if moved.heads().count() > MAX_REPLICAS {
            (self.number, self.base, moved) = (self.number + 1, synced.clone(), Vector::default());
        }
        let peer = &self.peers[seat.index()];
        let is_abridged = self.number > 0 && peer.has == self.number;
        if is_abridged {
            *synced = moved;
        }
        Abridgement {
            base: self.number,
            is_abridged,
            has: peer.told.as_ref().map_or(0, |told| told.1),
        }
    }

    /// Makes a peer's `synced` whole. If that cannot be done, the status must be dropped, and the peer
    /// asked again.
    pub fn restore(&mut self, from: Stream, how: Abridgement, synced: &mut Vector) -> bool {
        let peer = &mut self.peers[from.seat.index()];
        peer.has = how.has;
        let told = (peer.told.take()).filter(|told| told.0 == from && told.1 >= how.base);
        match &told {
            Some((.., base)) if how.is_abridged => synced.join(base),
            None if how.is_abridged => return false,
            _ => {}
        }
        peer.told = told.or_else(|| (how.base > 0).then(|| (from, how.base, synced.clone())));
        true
    }
}
