//! Which replica's steward is at work.

use std::cmp::{Ordering, Reverse};

use serde::{Deserialize, Serialize};

/// How a takeover's note begins. The last byte is the version of its format.
const NOTE_TAG: [u8; 3] = [0xff, b'T', 1];

/// One steward's time in office. The first is the first replica's, and each later one is a note
/// that its steward has saved in the circuit's group. The greatest term that is saved holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// How many takeovers led to it.
    pub number: u32,
    /// The index of its replica.
    pub seat: u8,
}

impl Term {
    /// The note that begins the term.
    pub fn to_note(self) -> Vec<u8> {
        [&NOTE_TAG[..], &self.number.to_le_bytes(), &[self.seat]].concat()
    }

    /// The term that `note` begins, if it is a takeover.
    pub fn from_note(note: &[u8]) -> Option<Self> {
        let [number @ .., seat] = <[u8; 5]>::try_from(note.strip_prefix(&NOTE_TAG)?).ok()?;
        let number = u32::from_le_bytes(number);
        Some(Self { number, seat })
    }
}

impl Ord for Term {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.number, Reverse(self.seat)).cmp(&(other.number, Reverse(other.seat)))
    }
}

impl PartialOrd for Term {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
