//! The built-in library, compiled once for the process. None of it ever changes, so the nodes of a
//! simulation can share it too.

use std::sync::{Arc, LazyLock};

use regraft_check::Checker;
use regraft_rules::Library;
use regraft_search::Memory;

/// Its checker.
pub fn checker() -> &'static Arc<Checker> {
    static CHECKER: LazyLock<Arc<Checker>> =
        LazyLock::new(|| Arc::new(Checker::new(Library::builtin())));
    &CHECKER
}

/// A new memory for its search, which knows no rewrite.
pub fn memory() -> Arc<Memory> {
    static EMPTY: LazyLock<Memory> = LazyLock::new(|| Memory::new(Library::builtin()));
    Arc::new(EMPTY.fresh())
}
