//! Where a ledger keeps its history.

use std::io;
use std::ops::Deref;

use hashbrown::HashTable;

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

/// A shelf in memory: each entry costs its bytes and about 32 more.
#[derive(Default)]
pub struct MemoryShelf {
    tables: [MemoryTable; 2],
}

#[derive(Default)]
struct MemoryTable {
    /// Every entry's key followed by its bytes.
    bytes: Vec<u8>,
    ends: Vec<usize>,
    /// Entry numbers, each with enough of its key to grow the index without reading `bytes`.
    index: HashTable<(u32, u32)>,
}

impl MemoryTable {
    fn entry(&self, number: u32) -> (Key, &[u8]) {
        let number = number as usize;
        let start = number.checked_sub(1).map_or(0, |last| self.ends[last]);
        let (key, bytes) = self.bytes[start..self.ends[number]]
            .split_first_chunk()
            .expect("an entry starts with its key");
        (*key, bytes)
    }
}

fn prefix(key: &Key) -> u32 {
    u32::from_le_bytes([key[0], key[1], key[2], key[3]])
}

fn spread(prefix: u32) -> u64 {
    u64::from(prefix) << 32 | u64::from(prefix)
}

impl Shelf for MemoryShelf {
    type Bytes<'a> = &'a [u8];

    fn count(&self, table: Table) -> u32 {
        self.tables[table as usize].ends.len() as u32
    }

    fn push(&mut self, table: Table, key: Key, entry: &[u8]) -> io::Result<()> {
        let item = (prefix(&key), self.count(table));
        let table = &mut self.tables[table as usize];
        table.bytes.extend_from_slice(&key);
        table.bytes.extend_from_slice(entry);
        table.ends.push(table.bytes.len());
        table
            .index
            .insert_unique(spread(item.0), item, |item| spread(item.0));
        Ok(())
    }

    fn find(&self, table: Table, key: &Key) -> io::Result<Option<u32>> {
        let table = &self.tables[table as usize];
        let wanted = prefix(key);
        let matches = |item: &(u32, u32)| item.0 == wanted && table.entry(item.1).0 == *key;
        Ok(table.index.find(spread(wanted), matches).map(|item| item.1))
    }

    fn entry(&self, table: Table, number: u32) -> io::Result<(Key, &[u8])> {
        Ok(self.tables[table as usize].entry(number))
    }
}
