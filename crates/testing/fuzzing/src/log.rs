//! The target that starts a replica on a log.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use regraft_store::{Disk, File, MemoryDisk, Replica, Request, Response, StartId, Stop};

use crate::replica::{answers, config, requests, root_requests};
use crate::script::{messages, script};

const FRAME_HEADER_BYTES: usize = 8;

/// A disk whose log outlives a replica. Its other files do not.
#[derive(Clone, Default)]
struct KeptLog(Arc<Mutex<Vec<u8>>>);

impl KeptLog {
    fn holding(bytes: &[u8]) -> Self {
        Self(Arc::new(Mutex::new(bytes.into())))
    }

    fn bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().expect("nothing panics")
    }

    /// Starts a lone replica. No start may repeat an ID, so the ID is a hash of the log.
    fn start(&self) -> Result<Replica, Stop> {
        let hash = regraft_store::BlobId::of(&self.bytes()).0;
        let start = StartId(hash.iter().fold(0, |id, &byte| id << 8 | u64::from(byte)));
        let mut replica = Replica::open(config(0, 1, start), Box::new(self.clone()))?;
        replica.sync().map(|()| replica)
    }
}

impl Disk for KeptLog {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        match name {
            "log" => Ok(Box::new(self.clone())),
            _ => self.scratch(),
        }
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        MemoryDisk.scratch()
    }
}

impl File for KeptLog {
    fn size(&self) -> u64 {
        self.bytes().size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        File::read(&*self.bytes(), offset, buffer)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        File::append(&mut *self.bytes(), bytes)
    }

    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.bytes().overwrite(offset, bytes)
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        File::truncate(&mut *self.bytes(), size)
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn reload(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A log of these payloads with the right checksums, so that changes reach what is inside.
fn framed<'a>(payloads: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut log = Vec::new();
    for payload in payloads {
        let checksum = crc32fast::hash(&[&(log.len() as u64).to_le_bytes(), payload].concat());
        log.extend((payload.len() as u32).to_le_bytes());
        log.extend(checksum.to_le_bytes());
        log.extend(payload);
    }
    log
}

/// The log of a replica that has saved the sample, and the script of its payloads.
pub fn log_seeds() -> Vec<Vec<u8>> {
    let disk = KeptLog::default();
    let mut replica = disk.start().expect("an empty disk opens");
    answers(&mut replica, root_requests().chain(requests())).expect("memory does not fail");
    let log = disk.bytes().clone();
    let mut rest = &log[..];
    let payloads = std::iter::from_fn(|| {
        let length = u32::from_le_bytes(*rest.first_chunk()?) as usize;
        rest.split_off(..FRAME_HEADER_BYTES + length)?
            .get(FRAME_HEADER_BYTES..)
    });
    vec![script(payloads), log]
}

/// Starts on `disk`, and returns the answer to a request for the digest.
fn digest(disk: &KeptLog) -> Result<(Replica, Vec<Response>), Stop> {
    let mut replica = disk.start()?;
    answers(&mut replica, [Request::Digest]).map(|digest| (replica, digest))
}

/// Tries the bytes as a log, and as a log's payloads. A replica may refuse a log. If it starts, it
/// must answer reads, take saves, and start again with all that it had and with nothing to cut.
///
/// A start trusts what passes its checksum. So with forged checksums, a replica may find out later,
/// and stop then.
pub fn log(bytes: &[u8]) -> bool {
    let holds_best = |log: &[u8], is_forged: bool| {
        let disk = KeptLog::holding(log);
        let Ok((mut replica, _)) = digest(&disk) else {
            return false;
        };
        let held = replica.best().is_some();
        let work = root_requests().chain(requests()).chain([Request::Digest]);
        let before = match answers(&mut replica, work) {
            Err(Stop::Disk(_)) if is_forged => return false,
            answers => answers.expect("a replica that started goes on"),
        };
        drop(replica);
        let (again, after) = digest(&disk).expect("a log that opened opens again");
        assert_eq!(again.stats().dropped_bytes, 0);
        if let (Some(Response::Digest(before)), after) = (before.last(), after.last()) {
            assert!(matches!(after, Some(Response::Digest(after)) if after == before));
        }
        held
    };
    holds_best(bytes, false) | holds_best(&framed(messages(bytes)), true)
}
