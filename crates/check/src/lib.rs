//! The checker of proofs and selections.

mod shelf;

pub use shelf::{Key, MemoryShelf, Shelf, Table};
