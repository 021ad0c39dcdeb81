//! Where a partial match keeps each thing that it has met.

use regraft_rules::MAX_WIRES;
use serde::{Deserialize, Serialize};

use crate::key::Key;

/// A slot for a run. Each [`End`] has two in a row: for its own run, and for the run beyond.
pub(crate) type Register = u8;

pub(crate) const LANES: usize = 32;
/// The lane that holds the number of the first wire. The registers come before it.
pub(crate) const FIRST_WIRE: usize = 4 * MAX_WIRES;
/// The lanes that hold a try's allowance, and its place in the batch.
pub(crate) const ALLOWANCE: usize = FIRST_WIRE + MAX_WIRES;
pub(crate) const PLACE: usize = ALLOWANCE + 1;
const _: () = assert!(PLACE < LANES);

/// The earlier (side 0) or the later (side 1) end of a match on one of its wires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct End(pub u8);

impl End {
    /// Wires count in the order in which the match meets them.
    pub fn new(wire: u8, side: usize) -> Self {
        Self(2 * wire + side as u8)
    }

    /// The register of its run.
    pub fn inner(self) -> Register {
        2 * self.0
    }

    /// The register of the run beyond it.
    pub fn outer(self) -> Register {
        self.inner() + 1
    }
}

/// What a gate's key gains when its other port is in the run of `register`.
pub(crate) fn detail_of(register: Register) -> Key {
    ALLOWANCE as Key - Key::from(register)
}
