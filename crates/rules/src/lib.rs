//! Rule libraries: their text format, an exact soundness check, a generator and importers.

mod expr;
mod header;
mod library;
mod meaning;
mod rule;
mod sound;
mod text;

pub use expr::{AngleExpr, MAX_VARIABLES};
pub use header::Definition;
pub use library::{Library, LibraryError, LibraryId, MAX_RULES, MAX_TEXT_BYTES};
pub use rule::{MAX_GATES, MAX_WIRES, Pattern, Rule, RuleIx};
