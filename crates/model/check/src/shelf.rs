//! Where a ledger keeps its history.

mod memory;
mod spill;

use std::io;
use std::ops::Deref;

pub use memory::MemoryShelf;
pub use spill::Spill;

/// The content hash under which an entry is filed.
pub type Key = [u8; 16];

/// One of the two lists of a [`Shelf`]. Each numbers its entries from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// Checked diffs: many, of 30 to 200 bytes each as a rule.
    Diffs,
    /// Checked rewrites with their steps: fewer, larger, and read far more often.
    Rewrites,
}

/// Append-only storage for a ledger's entries, which are opaque bytes.
///
/// It must return exactly the bytes that it was given, or an error.
pub trait Shelf {
    /// An entry's bytes, borrowed from the shelf or shared with its cache.
    type Bytes<'a>: Deref<Target = [u8]>
    where
        Self: 'a;

    /// The number of entries in `table`.
    fn count(&self, table: Table) -> u32;

    /// Appends an entry under a key that `table` does not hold yet.
    fn push(&mut self, table: Table, key: Key, entry: &[u8]) -> io::Result<()>;

    /// The number of the entry filed under `key`.
    fn find(&self, table: Table, key: &Key) -> io::Result<Option<u32>>;

    /// Like [`Shelf::find`], but it need not find an entry before number `first`.
    fn find_from(&self, table: Table, key: &Key, _first: u32) -> io::Result<Option<u32>> {
        self.find(table, key)
    }

    /// The key and the bytes of an entry. `number` is less than the table's count.
    fn entry(&self, table: Table, number: u32) -> io::Result<(Key, Self::Bytes<'_>)>;
}
