//! What a file is read for, and what that finds.

use regraft_circuit::{Angle, Extent, Slice};

use crate::era::Era;
use crate::error::{QasmError, Result};
use crate::frame::Program;
use crate::vocabulary::Vocabulary;

/// What a file is read for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Circuit,
    Input,
    Phase(Era),
    Outline(Era),
    AsWritten,
    Extent,
    Natives,
}

/// All that reading a file finds.
pub(crate) struct Reading {
    /// The gates before those of `program`.
    pub packed: Vec<Slice>,
    pub program: Program,
    pub phase: Angle,
    pub vocabulary: Vocabulary,
    /// That of its calls, if they were measured.
    pub extent: Extent,
    /// Why the file can have no valid result.
    pub clash: Option<QasmError>,
    /// The offsets of the gates that must leave their names to others in another reading.
    pub nameless: Vec<usize>,
}

impl Reading {
    pub fn into_input(self) -> Result<(Program, Vocabulary)> {
        self.clash.map_or(Ok((self.program, self.vocabulary)), Err)
    }
}
