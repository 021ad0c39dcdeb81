//! A circuit's files in the store: its input, and each result that an owner has saved.
//!
//! A group of files has no root, only blobs and notes. It serves some circuits of one job, and holds all
//! that is needed to fetch and check them, so a result outlives control and every group that was searched.
//!
//! ```text
//! notes                          blobs
//! Serves  the job, the names
//! Input   ───────────────────▶ input manifest ──▶ the text, the recipe, a library
//! Owner   whom to ask             ▲
//! Result  ───────────────────▶ result manifest ─▶ the circuit, the proof, its part of the report
//! Finish  ── the one that won ────┘
//! ```
//!
//! Nothing is saved before all that it names.

mod format;
mod group;
mod notes;
mod requests;
mod segments;
#[cfg(test)]
mod tests;
mod writer;

pub use format::{Attachment, Attachments, File, InputManifest, ResultManifest, attachment};
pub use group::FileGroup;
pub use notes::{
    CircuitNotes, Draft, DraftedGroup, Note, Notes, OwnerAddress, PieceDraft, SavedResult, Serves,
};
pub use requests::{AcceptedRequest, ReportRequest, ResultRequest};
pub use segments::Segments;
pub use writer::Writer;
