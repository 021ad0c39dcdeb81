//! What releases up to 0.2.0 saved to make a group's best final. Their logs are still read, but nothing
//! writes these any more.
//!
//! A group with a closure is [halted](crate::Halt), and takes no new selection. If one is confirmed, the
//! best is what that names, even if a steward that was cut off has left a better one.

use regraft_diff::Rank;
use serde::{Deserialize, Serialize};

use crate::{Record, Wire};

/// How the note begins. The last byte is the version of its format.
const NOTE_TAG: [u8; 3] = [0xff, b'C', 1];
/// Likewise for a note that put a closure off at one seat. It has no effect.
pub(crate) const DEFERRAL_TAG: [u8; 3] = [0xff, b'D', 1];

/// Says that no further selection is wanted. It needs the selection that it names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    /// A saved selection that counts, or `None` for the bare root.
    pub best: Option<Rank>,
    /// Whether `best` was found to be final.
    pub is_confirmed: bool,
}

/// An event of those logs that has no effect.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CeilingRepair {
    is_due: bool,
    floor: Option<Rank>,
}

impl Wire for Closure {}

impl Closure {
    pub(crate) fn from_note(note: &[u8]) -> Option<Self> {
        Self::from_bytes(note.strip_prefix(&NOTE_TAG)?).ok()
    }
}

impl From<Closure> for Record {
    fn from(closure: Closure) -> Self {
        Self::Note([&NOTE_TAG[..], &closure.to_bytes()].concat())
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use regraft_circuit::Cost;
    use regraft_diff::SelectionId;

    use super::*;

    #[test]
    fn a_stored_closure_is_read() {
        let stored = [&[0xff, b'C', 1, 1, 2, 4, 3][..], &[7; 16], &[1]].concat();
        let best = Some(Rank {
            cost: Cost::new(1, 2),
            number: Reverse(3),
            id: SelectionId([7; 16]),
        });
        let is_confirmed = true;
        assert_eq!(
            Closure::from_note(&stored),
            Some(Closure { best, is_confirmed })
        );
    }
}
