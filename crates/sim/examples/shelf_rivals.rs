//! The diffs' index in general-purpose stores, to set beside `replica_load`.
//!
//! `shelf_rivals fjall|redb DIFFS FOLDER`. Each gets a 64 MiB cache and never syncs.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use redb::{ReadableDatabase, TableDefinition};
use regraft_check::{Checker, Key, Ledger, MemoryShelf, Shelf, Table};
use regraft_sim::load::{Load, Shape};

const TURN: usize = 400;
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("diffs");

trait Store {
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;
}

struct Fjall([fjall::Keyspace; 2], #[expect(dead_code)] fjall::Database);

impl Store for Fjall {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0[key.len() / 16].insert(key, value).unwrap();
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0[key.len() / 16]
            .get(key)
            .unwrap()
            .map(|value| value.to_vec())
    }
}

/// Writes 4,096 diffs in each transaction.
struct Redb(
    redb::Database,
    HashMap<Vec<u8>, Vec<u8>>,
    Option<redb::ReadOnlyTable<&'static [u8], &'static [u8]>>,
);

impl Store for Redb {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.1.insert(key.to_vec(), value.to_vec());
        if self.1.len() == 8192 {
            self.2 = None;
            let mut write = self.0.begin_write().unwrap();
            write.set_durability(redb::Durability::None).unwrap();
            let mut table = write.open_table(TABLE).unwrap();
            for (key, value) in self.1.drain() {
                table.insert(&key[..], &value[..]).unwrap();
            }
            drop(table);
            write.commit().unwrap();
            self.2 = Some(self.0.begin_read().unwrap().open_table(TABLE).unwrap());
        }
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.1
            .get(key)
            .cloned()
            .or_else(|| Some(self.2.as_ref()?.get(key).unwrap()?.value().to_vec()))
    }
}

struct Rival(Box<dyn Store>, u32, MemoryShelf);

impl Shelf for Rival {
    type Bytes<'a> = Vec<u8>;

    fn count(&self, table: Table) -> u32 {
        if table == Table::Diffs {
            self.1
        } else {
            self.2.count(table)
        }
    }

    fn push(&mut self, table: Table, key: Key, entry: &[u8]) -> io::Result<()> {
        if table != Table::Diffs {
            return self.2.push(table, key, entry);
        }
        self.0.put(&key, &self.1.to_be_bytes());
        self.0.put(&self.1.to_be_bytes(), &[&key, entry].concat());
        self.1 += 1;
        Ok(())
    }

    fn find(&self, table: Table, key: &Key) -> io::Result<Option<u32>> {
        if table != Table::Diffs {
            return self.2.find(table, key);
        }
        Ok(self
            .0
            .get(key)
            .map(|number| u32::from_be_bytes(number.try_into().unwrap())))
    }

    fn entry(&self, table: Table, number: u32) -> io::Result<(Key, Vec<u8>)> {
        if table != Table::Diffs {
            return self
                .2
                .entry(table, number)
                .map(|(key, bytes)| (key, bytes.to_vec()));
        }
        let bytes = self.0.get(&number.to_be_bytes()).unwrap();
        Ok((bytes[..16].try_into().unwrap(), bytes[16..].to_vec()))
    }
}

fn main() -> anyhow::Result<()> {
    let [_, name, total, folder] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("usage")
    };
    std::fs::create_dir_all(folder)?;
    let store: Box<dyn Store> = if name == "fjall" {
        let database = fjall::Database::builder(folder)
            .cache_size(64 << 20)
            .manual_journal_persist(true)
            .open()?;
        let space = |name| {
            database.keyspace(name, || {
                fjall::KeyspaceCreateOptions::default().manual_journal_persist(true)
            })
        };
        Box::new(Fjall([space("entries")?, space("numbers")?], database))
    } else {
        Box::new(Redb(
            redb::Builder::new()
                .set_cache_size(64 << 20)
                .create(format!("{folder}/db"))?,
            HashMap::new(),
            None,
        ))
    };
    let load = Load::new(Shape::default());
    let checker = Arc::new(Checker::new(load.library.clone()));
    let mut ledger = Ledger::new(
        checker,
        Arc::new(load.circuit.clone()),
        None,
        Rival(store, 0, MemoryShelf::default()),
    );
    let mut writers: Vec<_> = (0..400).map(|number| load.writer(number)).collect();
    for report in 1..=5 {
        let (before, mut busy, mut slowest) = (ledger.diff_count(), Duration::ZERO, Duration::ZERO);
        while ledger.diff_count() < total.parse::<u32>()? / 5 * report {
            let mut diffs = Vec::new();
            while diffs.len() < TURN {
                let writer = &mut writers[fastrand::usize(..400)];
                diffs.extend((0..16).map(|_| writer.diff()));
            }
            let began = Instant::now();
            diffs
                .iter()
                .try_for_each(|placed| ledger.add_placed(placed).map(drop))?;
            busy += began.elapsed();
            slowest = slowest.max(began.elapsed());
        }
        let each = busy.as_secs_f64() * 1e6 / f64::from(ledger.diff_count() - before);
        println!(
            "{} diffs: {each:.1} us each, slowest turn {slowest:?}",
            ledger.diff_count()
        );
    }
    Ok(())
}
