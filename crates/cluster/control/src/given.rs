//! The count of a circuit's input as its user gave it, where a layout or zeros have changed that before its first round.
//!
//! Its owner puts it before its note in that round. No rule reads it, and it serves only what people are shown.

use crate::{Circuit, Round};

/// No note of an owner begins so.
const MARK: u8 = 0xff;

fn split(note: &[u8]) -> Option<(i64, &[u8])> {
    let (count, rest) = note.strip_prefix(&[MARK])?.split_first_chunk()?;
    Some((i64::from_le_bytes(*count), rest))
}

impl Round {
    /// An owner's `note` for a first round, with the `two_qubit` gates that its input was given with.
    pub fn note_with_given(two_qubit: i64, note: &[u8]) -> Vec<u8> {
        [&[MARK], &two_qubit.to_le_bytes()[..], note].concat()
    }

    /// The owner's own part of a `note`.
    pub fn owners_part(note: &[u8]) -> &[u8] {
        split(note).map_or(note, |it| it.1)
    }
}

impl Circuit {
    /// The two-qubit gates of its lowered input before any layout or zeros, once it has a round or is split.
    pub fn two_qubit_before(&self) -> Option<i64> {
        let given = self.rounds.first().and_then(|it| split(&it.note));
        (given.map(|it| it.0)).or_else(|| Some(self.first_cost()?.two_qubit))
    }
}
