//! A shelf whose index is in memory, and whose entries are too as far as there is room.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;

use super::{Key, Shelf, Spill, Table};

/// Each chunk that stays in memory is twice the last, within these bounds. None is ever copied.
const LEAST_CHUNK_BYTES: usize = 1 << 10;
const MOST_CHUNK_BYTES: usize = 4 << 20;
const SPILLED_CHUNK_BYTES: usize = 64 << 10;

/// A shelf in memory: each entry costs about 30 bytes, and its key and bytes unless they spill.
#[derive(Default)]
pub struct MemoryShelf {
    lists: [List; 2],
    spill: Option<Arc<Spill>>,
    /// How much of the spill's room this shelf has taken.
    reserved_bytes: usize,
}

#[derive(Default)]
struct List {
    /// Every entry's key followed by its bytes.
    chunks: Vec<Chunk>,
    places: Vec<Place>,
    /// Entry numbers, each with enough of its key to grow the index without reading the entry.
    index: HashTable<(u32, u32)>,
    /// Whether the last chunk goes to the file once it is full.
    passing: bool,
}

enum Chunk {
    Memory(Vec<u8>),
    File { offset: u64 },
}

struct Place {
    chunk: u32,
    range: Range<u32>,
    /// Set when the chunk goes to the file.
    checksum: u32,
}

impl Place {
    fn range(&self) -> Range<usize> {
        self.range.start as usize..self.range.end as usize
    }
}

impl List {
    /// Moves the last chunk to the file. If the disk is full it stays, and nothing is lost.
    fn evict(&mut self, spill: &Spill) {
        let number = self.chunks.len() - 1;
        if let Chunk::Memory(bytes) = &self.chunks[number]
            && let Ok(offset) = spill.append(bytes)
        {
            let places = self.places.iter_mut().rev();
            for place in places.take_while(|place| place.chunk as usize == number) {
                place.checksum = crc32fast::hash(&bytes[place.range()]);
            }
            self.chunks[number] = Chunk::File { offset };
        }
    }
}

impl MemoryShelf {
    /// A shelf that keeps in memory only what `spill` has room for.
    pub fn spilling(spill: Arc<Spill>) -> Self {
        Self {
            lists: Default::default(),
            spill: Some(spill),
            reserved_bytes: 0,
        }
    }

    /// Makes the last chunk of `table` one in memory, with room for `length` more bytes.
    fn make_room(&mut self, table: Table, length: usize) {
        let list = &mut self.lists[table as usize];
        let last_size = match list.chunks.last() {
            Some(Chunk::Memory(bytes)) if bytes.len() + length <= bytes.capacity() => return,
            Some(Chunk::Memory(bytes)) => bytes.capacity(),
            _ => 0,
        };
        let mut size = length.max((2 * last_size).clamp(LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES));
        if let Some(spill) = &self.spill {
            if list.passing {
                list.evict(spill);
            }
            list.passing = !spill.reserve(size);
            if list.passing {
                size = length.max(size.min(SPILLED_CHUNK_BYTES));
            } else {
                self.reserved_bytes += size;
            }
        }
        list.chunks.push(Chunk::Memory(Vec::with_capacity(size)));
    }

    #[cold]
    fn read_back(&self, offset: u64, place: &Place) -> io::Result<(Key, Cow<'_, [u8]>)> {
        let spill = self.spill.as_ref().expect("a chunk has been spilled");
        let offset = offset + u64::from(place.range.start);
        let mut bytes = spill.read(offset, place.range.len(), place.checksum)?;
        let key = split(&bytes).0;
        bytes.drain(..key.len());
        Ok((key, bytes.into()))
    }
}

impl Drop for MemoryShelf {
    fn drop(&mut self) {
        if let Some(spill) = &self.spill {
            spill.release(self.reserved_bytes);
        }
    }
}

#[inline]
fn split(entry: &[u8]) -> (Key, Cow<'_, [u8]>) {
    let (key, bytes) = entry.split_first_chunk().expect("it starts with its key");
    (*key, bytes.into())
}

fn prefix(key: &Key) -> u32 {
    u32::from_le_bytes([key[0], key[1], key[2], key[3]])
}

fn spread(prefix: u32) -> u64 {
    u64::from(prefix) << 32 | u64::from(prefix)
}

impl Shelf for MemoryShelf {
    type Bytes<'a> = Cow<'a, [u8]>;

    fn count(&self, table: Table) -> u32 {
        self.lists[table as usize].places.len() as u32
    }

    fn push(&mut self, table: Table, key: Key, entry: &[u8]) -> io::Result<()> {
        let item = (prefix(&key), self.count(table));
        self.make_room(table, key.len() + entry.len());
        let list = &mut self.lists[table as usize];
        let chunk = list.chunks.len() - 1;
        let Chunk::Memory(bytes) = &mut list.chunks[chunk] else {
            unreachable!("room was made");
        };
        let start = bytes.len() as u32;
        bytes.extend_from_slice(&key);
        bytes.extend_from_slice(entry);
        list.places.push(Place {
            chunk: chunk as u32,
            range: start..bytes.len() as u32,
            checksum: 0,
        });
        list.index
            .insert_unique(spread(item.0), item, |item| spread(item.0));
        Ok(())
    }

    fn find(&self, table: Table, key: &Key) -> io::Result<Option<u32>> {
        let wanted = prefix(key);
        for &(prefix, number) in self.lists[table as usize].index.iter_hash(spread(wanted)) {
            if prefix == wanted && self.entry(table, number)?.0 == *key {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    #[inline]
    fn entry(&self, table: Table, number: u32) -> io::Result<(Key, Cow<'_, [u8]>)> {
        let list = &self.lists[table as usize];
        let place = &list.places[number as usize];
        match list.chunks[place.chunk as usize] {
            Chunk::Memory(ref bytes) => Ok(split(&bytes[place.range()])),
            Chunk::File { offset } => self.read_back(offset, place),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use regraft_diff::content_hash;

    use super::*;

    const ENTRIES: u32 = 5_000;

    fn entry(number: u32) -> (Key, Vec<u8>) {
        let mut key = content_hash(0, &number.to_le_bytes());
        if number.is_multiple_of(100) {
            key[..4].fill(0);
        }
        let length = if number % 997 == 5 {
            70_000
        } else {
            number % 300
        };
        (key, vec![number as u8; length as usize])
    }

    /// Two shelves that share `file`, each filled and read back.
    fn filled(file: File) -> [MemoryShelf; 2] {
        let spill = Arc::new(Spill::new(100_000, file));
        let mut shelves = [(); 2].map(|()| MemoryShelf::spilling(spill.clone()));
        for (key, bytes) in (0..ENTRIES).map(entry) {
            for shelf in &mut shelves {
                assert_eq!(shelf.find(Table::Diffs, &key).unwrap(), None);
                shelf.push(Table::Diffs, key, &bytes).unwrap();
            }
        }
        for (shelf, number) in shelves
            .iter()
            .flat_map(|shelf| (0..ENTRIES).map(move |number| (shelf, number)))
        {
            let (key, bytes) = entry(number);
            assert_eq!(shelf.find(Table::Diffs, &key).unwrap(), Some(number));
            assert_eq!(
                shelf.entry(Table::Diffs, number).unwrap(),
                (key, bytes.into())
            );
        }
        shelves
    }

    #[test]
    fn what_does_not_fit_comes_back_from_the_file_unless_it_is_damaged() {
        let file = tempfile::tempfile().unwrap();
        let shelves = filled(file.try_clone().unwrap());
        assert!(file.metadata().unwrap().len() > 2_000_000);
        let mut byte = [0];
        file.read_exact_at(&mut byte, 1_000_000).unwrap();
        file.write_all_at(&[byte[0] ^ 1], 1_000_000).unwrap();
        let faults = |shelf: &MemoryShelf| {
            let fails = |&number: &u32| shelf.entry(Table::Diffs, number).is_err();
            (0..ENTRIES).filter(fails).count()
        };
        assert_eq!(shelves.iter().map(faults).sum::<usize>(), 1);
    }

    #[test]
    fn a_file_that_takes_no_writes_loses_nothing() {
        let file = tempfile::NamedTempFile::new().unwrap();
        filled(File::open(file.path()).unwrap());
        assert_eq!(file.as_file().metadata().unwrap().len(), 0);
    }
}
