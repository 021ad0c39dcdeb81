//! Small libraries for tests and benchmarks, which each list the few rules that they need.

use std::sync::Arc;

use crate::Library;

/// The start of a library over `h`, `x`, `rz` and `cx`.
pub const HEADER: &str =
    "regraft-rules 1\ngate h cost 0\ngate x cost 0\ngate rz cost 0\ngate cx cost 1\n";

/// The library of [`HEADER`] and `rules`, numbered in their order.
///
/// # Panics
///
/// If a rule is malformed or false.
pub fn library(rules: &str) -> Arc<Library> {
    Arc::new(Library::parse(&format!("{HEADER}{rules}")).expect("the rules are sound"))
}
