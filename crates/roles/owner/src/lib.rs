//! Sees one circuit through: lowers it, cuts it into regions, checks what they become, and writes the result.
//!
//! It trusts no replica, and knows nothing of a batch or its output folder.

#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod account;
mod attachments;
mod baseline;
pub mod blocking;
mod capacity;
pub mod carrying;
mod checked;
mod counters;
mod cut;
mod depth;
mod device;
pub mod earlier;
mod examining;
mod following;
mod hosting;
pub mod huge;
mod libraries;
mod line;
mod lowering;
mod noise;
mod original;
mod owner;
pub mod pace;
mod pair;
mod picks;
mod placement;
mod placing;
mod precedent;
mod proof_writer;
mod readback;
mod recipe;
mod reduction;
mod reporting;
mod target;
mod track;
pub mod weighing;

pub use account::{Account, Counters};
pub use attachments::{Attached, attachments_of};
pub use baseline::Baseline;
pub use capacity::Capacity;
pub use checked::CheckedCircuit;
pub use depth::MaxDepth;
pub use device::Form;
pub use following::{Following, Observer};
pub use hosting::{Owners, stored_layout, stored_library};
pub use libraries::{JobLibraries, JobLibrary};
pub use line::{Buffers, Line, Region};
pub use lowering::{Lowered, lower, lower_after, read_whole};
pub use original::Original;
pub use owner::{Mandate, Moments, Owner, Searched, Start, is_ample};
pub use pair::{Figures, Pair};
pub use picks::{Picks, Rounds};
pub use placement::{ChosenLayout, Placement};
pub use placing::{Placing, Room};
pub use precedent::Precedent;
pub use proof_writer::ProofWriter;
pub use readback::stage_checked;
pub use recipe::{CouplingChoice, LayoutChoice, Limit, Recipe, Syndromes};
pub use reduction::Reduction;
pub use target::{Scratch, Target};
