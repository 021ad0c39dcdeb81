//! A disk that loses what is not synced, and fails when told to.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;
use regraft_store::{Disk, File};

/// What a disk would hold after a clean power loss: each file's synced bytes.
pub type Image = BTreeMap<String, Vec<u8>>;

/// A way for a write or a sync to fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// The machine loses power part-way through.
    Power,
    /// A write stops part-way, and so does every later one until space is made.
    Full,
    /// A sync reports an error. As on Linux, what it should have appended can still be read, but no
    /// later sync writes it.
    Sync,
}

#[derive(Default)]
struct Contents {
    written: Vec<u8>,
    synced: Vec<u8>,
    /// The parts of `written` that are only in the cache, and clean. The disk has zeros there.
    unwritten: Vec<Range<usize>>,
}

impl Contents {
    /// What a sync leaves on the disk.
    fn flushed(&self) -> Vec<u8> {
        let mut bytes = self.written.clone();
        for span in &self.unwritten {
            bytes[span.clone()].fill(0);
        }
        bytes
    }

    fn drop_clean_pages(&mut self) {
        self.written = self.flushed();
        self.unwritten.clear();
    }

    fn truncate(&mut self, size: usize) {
        self.written.truncate(size);
        for span in &mut self.unwritten {
            *span = span.start.min(size)..span.end.min(size);
        }
    }
}

#[derive(Default)]
struct State {
    files: BTreeMap<String, Contents>,
    scratch_files: u64,
    /// A failure, and how many writes and syncs succeed before it.
    failure: Option<(Failure, u32)>,
    failed: Option<Failure>,
    lacks_room: bool,
    /// The log gives read errors from this offset on, up to where it ended then.
    unreadable: Range<usize>,
}

impl State {
    fn step(&mut self, is_sync: bool) -> io::Result<()> {
        if self.lacks_room && !is_sync {
            return Err(io::ErrorKind::StorageFull.into());
        }
        match &mut self.failure {
            Some((_, left @ 1..)) => *left -= 1,
            Some((Failure::Full, _)) if is_sync => {}
            Some((Failure::Sync, _)) if !is_sync => {}
            Some((failure, _)) => {
                let failure = *failure;
                self.failed = Some(failure);
                self.failure.take_if(|_| failure != Failure::Full);
                return Err(io::Error::other(format!("{failure:?}")));
            }
            None => {}
        }
        Ok(())
    }
}

/// One machine's disk. Clones share it.
#[derive(Clone, Default)]
pub struct SimDisk(Arc<Mutex<State>>);

impl SimDisk {
    /// A new disk that holds `image`.
    pub fn with_image(image: Image) -> Self {
        let disk = Self::default();
        let contents = |(name, synced): (String, Vec<u8>)| {
            (
                name,
                Contents {
                    written: synced.clone(),
                    synced,
                    unwritten: Vec::new(),
                },
            )
        };
        disk.state().files = image.into_iter().map(contents).collect();
        disk
    }

    /// What is synced.
    pub fn image(&self) -> Image {
        let state = self.state();
        let lasting = state.files.iter().filter(|(name, _)| !is_scratch(name));
        lasting
            .map(|(name, file)| (name.clone(), file.synced.clone()))
            .collect()
    }

    /// Sets the failure that strikes after some more writes and syncs, or clears it.
    pub fn arm(&self, failure: Option<(Failure, u32)>) {
        self.state().failure = failure;
    }

    /// Has each write say that there is no room, or succeed again. A [`Failure`] gives no cause.
    pub fn lack_room(&self, lacks_room: bool) {
        self.state().lacks_room = lacks_room;
    }

    /// The failure that has struck since this was last asked.
    pub fn take_failed(&self) -> Option<Failure> {
        self.state().failed.take()
    }

    /// Leaves each file as it was synced, or with some of the later changes: perhaps torn, perhaps
    /// with a hole where the disk wrote out of order.
    pub fn lose_power(&self, random: &mut Rng) {
        for (name, file) in &mut self.state().files {
            file.drop_clean_pages();
            let same = file
                .synced
                .iter()
                .zip(&file.written)
                .take_while(|(a, b)| a == b)
                .count();
            if random.bool() {
                // A correction in place does not put the synced bytes after it at risk.
                let is_corrected =
                    |name: &str| name == "log" && file.written.len() >= file.synced.len();
                let same = if is_corrected(name) {
                    file.synced.len()
                } else {
                    same
                };
                file.written
                    .truncate(random.usize(same..=file.written.len()));
                if random.u8(..4) == 0 {
                    let first = random.usize(same..=file.written.len());
                    let end = random.usize(first..=file.written.len());
                    file.written[first..end].fill(0);
                }
                file.synced.clone_from(&file.written);
            }
            file.written.clone_from(&file.synced);
        }
    }

    /// Flips one bit of one file.
    pub fn flip_a_bit(&self, random: &mut Rng) {
        let mut state = self.state();
        let files: Vec<_> = state
            .files
            .values_mut()
            .filter(|file| !file.written.is_empty())
            .collect();
        if let Some(file) = random.choice(files) {
            let (at, bit) = (random.usize(..file.written.len()), 1 << random.u8(..8));
            file.written[at] ^= bit;
            file.synced
                .iter_mut()
                .skip(at)
                .take(1)
                .for_each(|byte| *byte ^= bit);
        }
    }

    /// Makes the log unreadable from `offset` on, or with `None` readable again. Its bytes stay.
    pub fn blind(&self, offset: Option<usize>) {
        let mut state = self.state();
        let end = state.files.get("log").map_or(0, |log| log.written.len());
        state.unreadable = offset.unwrap_or(end)..end;
    }

    /// Whether some of the log is unreadable.
    pub fn is_blind(&self) -> bool {
        !self.state().unreadable.is_empty()
    }

    /// Removes the files of the rule libraries.
    pub fn lose_libraries(&self) {
        (self.state().files).retain(|name, _| is_scratch(name) || name == "log" || name == "index");
    }

    /// Changes the bytes of the file `name` behind its user's back, synced or not.
    pub fn edit(&self, name: &str, edit: impl FnOnce(&mut [u8])) {
        if let Some(file) = self.state().files.get_mut(name) {
            let before = file.written.clone();
            edit(&mut file.written);
            for (synced, (old, new)) in file.synced.iter_mut().zip(before.iter().zip(&file.written))
            {
                *synced ^= old ^ new;
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0
            .lock()
            .unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}

fn is_scratch(name: &str) -> bool {
    name.starts_with('~')
}

impl Disk for SimDisk {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        self.state().files.entry(name.to_owned()).or_default();
        Ok(Box::new(SimFile {
            disk: self.clone(),
            name: name.to_owned(),
            has_lost_sectors: AtomicBool::new(false),
        }))
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        self.state().scratch_files += 1;
        let name = format!("~{}", self.state().scratch_files);
        self.open(&name)
    }
}

struct SimFile {
    disk: SimDisk,
    name: String,
    has_lost_sectors: AtomicBool,
}

impl SimFile {
    fn with<T>(&self, act: impl FnOnce(&mut Contents) -> T) -> T {
        act(self
            .disk
            .state()
            .files
            .get_mut(&self.name)
            .expect("an open file exists"))
    }
}

impl File for SimFile {
    fn size(&self) -> u64 {
        self.with(|file| file.written.size())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.with(|file| file.written.read(offset, buffer))?;
        let (unreadable, offset) = (self.disk.state().unreadable.clone(), offset as usize);
        let lost = unreadable.start.max(offset)..unreadable.end.min(offset + buffer.len());
        if self.name == "log" && !lost.is_empty() {
            buffer[lost.start - offset..lost.end - offset].fill(0);
            self.has_lost_sectors.store(true, Relaxed);
        }
        Ok(())
    }

    fn has_lost_sectors(&self) -> bool {
        self.has_lost_sectors.load(Relaxed)
    }

    fn has_regained_sectors(&self) -> bool {
        self.has_lost_sectors() && !self.disk.is_blind()
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let outcome = self.disk.state().step(false);
        let length = if outcome.is_ok() {
            bytes.len()
        } else {
            bytes.len() / 2
        };
        self.with(|file| file.written.extend_from_slice(&bytes[..length]));
        outcome
    }

    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.state().step(false)?;
        self.with(|file| file.written.overwrite(offset, bytes))
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.disk.state().step(false)?;
        self.with(|file| file.truncate(size as usize));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let outcome = self.disk.state().step(true);
        let is_reported = self.disk.state().failed == Some(Failure::Sync);
        self.with(|file| {
            let appended = file.synced.len()..file.written.len();
            if outcome.is_ok() {
                file.synced = file.flushed();
            } else if is_reported && !appended.is_empty() {
                file.unwritten.push(appended);
            }
        });
        outcome
    }

    fn reload(&mut self) -> io::Result<()> {
        if self.with(|file| file.written != file.synced) {
            self.sync()?;
        }
        self.with(Contents::drop_clean_pages);
        Ok(())
    }
}

impl Drop for SimFile {
    fn drop(&mut self) {
        if is_scratch(&self.name) {
            self.disk.state().files.remove(&self.name);
        }
    }
}
