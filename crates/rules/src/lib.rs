//! Rule libraries: their text format, an exact soundness check, a generator and importers.

mod collection;
mod expr;
mod generate;
mod header;
mod import;
mod library;
mod meaning;
mod normal;
mod order;
mod rule;
pub mod sample;
mod sound;
mod source;
mod text;

pub use expr::{AngleExpr, MAX_VARIABLES};
pub use generate::generate;
pub use header::Definition;
pub use import::{ImportReport, import_quartz};
pub use library::{Library, LibraryError, LibraryId, MAX_RULES};
pub use normal::{NoRule, Normaliser};
pub use rule::{MAX_GATES, MAX_WIRES, Pattern, Rule, RuleIx};
pub use source::{MAX_TEXT_BYTES, from_file, generate_from};
