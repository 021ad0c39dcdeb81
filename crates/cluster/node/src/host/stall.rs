//! Noticing a disk that has stopped answering, in whichever call.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{Disk, File};

/// A replica counts as away while a call to its disk has taken so long.
pub(super) const STALL: Duration = Duration::from_secs(10);
pub(super) const CAUSE: &str = "its disk has stalled";

/// When each call began that is under way. Only calls are timed, since a round may compute for long.
#[derive(Clone, Default)]
pub(super) struct Stopwatch(Arc<Mutex<Vec<Instant>>>);

impl Stopwatch {
    pub fn has_stalled(&self) -> bool {
        self.0.lock().iter().any(|began| began.elapsed() >= STALL)
    }

    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        self.time_from(Instant::now(), call)
    }

    /// Does a `call` that counts from the moment that it `began`.
    pub fn time_from<T>(&self, began: Instant, call: impl FnOnce() -> T) -> T {
        self.0.lock().push(began);
        let outcome = call();
        let mut calls = self.0.lock();
        let place = calls.iter().position(|&it| it == began);
        calls.swap_remove(place.expect("each call removes only its own"));
        outcome
    }

    /// Times all calls to `disk` and its files.
    pub fn watch(&self, disk: impl Disk + 'static) -> Box<dyn Disk> {
        Box::new(Watched(disk, self.clone()))
    }

    fn open(&self, open: impl FnOnce() -> io::Result<Box<dyn File>>) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Watched(self.time(open)?, self.clone())))
    }
}

struct Watched<T>(T, Stopwatch);

impl<D: Disk> Disk for Watched<D> {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        self.1.open(|| self.0.open(name))
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        self.1.open(|| self.0.scratch())
    }
}

#[deny(clippy::missing_trait_methods)]
impl File for Watched<Box<dyn File>> {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.time(|| self.0.read(offset, buffer))
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.1.time(|| self.0.append(bytes))
    }

    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.time(|| self.0.overwrite(offset, bytes))
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.1.time(|| self.0.truncate(size))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.1.time(|| self.0.sync())
    }

    fn reload(&mut self) -> io::Result<()> {
        self.1.time(|| self.0.reload())
    }

    fn write_back(&mut self) {
        self.0.write_back();
    }

    fn mend(&mut self, offset: u64, bytes: &[u8]) -> io::Result<u64> {
        self.1.time(|| self.0.mend(offset, bytes))
    }

    fn inspect(&mut self) -> io::Result<bool> {
        self.1.time(|| self.0.inspect())
    }

    fn has_lost_sectors(&self) -> bool {
        self.0.has_lost_sectors()
    }

    fn has_regained_sectors(&self) -> bool {
        self.1.time(|| self.0.has_regained_sectors())
    }

    fn rest(&mut self) {
        self.1.time(|| self.0.rest());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A disk and a file that fail each call which is not being timed.
    #[derive(Clone)]
    struct Witness(Stopwatch);

    impl Witness {
        fn call(&self) -> io::Result<()> {
            let is_timed = !self.0.0.lock().is_empty();
            is_timed.then_some(()).ok_or(io::ErrorKind::Other.into())
        }
    }

    impl Disk for Witness {
        fn open(&mut self, _: &str) -> io::Result<Box<dyn File>> {
            self.scratch()
        }

        fn scratch(&mut self) -> io::Result<Box<dyn File>> {
            self.call()?;
            Ok(Box::new(self.clone()))
        }
    }

    impl File for Witness {
        fn size(&self) -> u64 {
            0
        }

        fn read(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
            self.call()
        }

        fn append(&mut self, _: &[u8]) -> io::Result<()> {
            self.call()
        }

        fn overwrite(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
            self.call()
        }

        fn truncate(&mut self, _: u64) -> io::Result<()> {
            self.call()
        }

        fn sync(&mut self) -> io::Result<()> {
            self.call()
        }

        fn reload(&mut self) -> io::Result<()> {
            self.call()
        }
    }

    #[test]
    fn each_call_to_a_disk_is_timed_for_as_long_as_it_lasts() -> io::Result<()> {
        let stopwatch = Stopwatch::default();
        let mut disk = stopwatch.watch(Witness(stopwatch.clone()));
        for mut file in [disk.open("log")?, disk.scratch()?] {
            file.read(0, &mut [])?;
            file.append(&[])?;
            file.overwrite(0, &[])?;
            file.truncate(0)?;
            file.sync()?;
            file.reload()?;
        }
        assert!(stopwatch.0.lock().is_empty());
        Ok(())
    }
}
