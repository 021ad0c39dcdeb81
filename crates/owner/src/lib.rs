//! Sees one circuit through: cuts it into regions, checks what they become, and writes the result.
//!
//! It trusts no replica, and knows nothing of a batch or its output folder.

mod baseline;
pub mod blocking;
mod checked;
mod line;
mod original;
mod pair;
mod placement;
mod proof_writer;
mod readback;
pub mod regions;
pub mod repair;
pub mod stored_frame;
mod target;

pub use baseline::Baseline;
pub use checked::CheckedCircuit;
pub use line::{Buffers, Line, Region};
pub use original::Original;
pub use pair::{Figures, Pair};
pub use placement::Placement;
pub use proof_writer::ProofWriter;
pub use readback::stage_checked;
pub use target::Target;
