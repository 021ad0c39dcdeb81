//! Serves files from logs that cannot be written: the data folder is *sealed*, since it may be from another
//! history, or their replica has stopped, as on a full disk.
//!
//! One replica is enough to fetch a result. So a group of files that is asked for is read by a replica of its
//! own, which has no peers, acknowledges nothing, and keeps in memory what it would write.

use std::io;
use std::sync::Arc;

use regraft_control::Kind;
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_store::{
    Config, Disk, File, GroupId, Limits, MemoryDisk, Output, Refusal, Replica, Request, Response,
    StartId, Token,
};

use super::Host;
use super::tenure::Tenure;
use crate::Error;

/// The replica that only reads a group's log, once that has been asked for.
pub(super) type Reader = Arc<Mutex<Option<Box<Replica>>>>;

impl Host {
    /// Lists the stored groups, and opens none until [`Host::open_stored`].
    pub(super) fn seal(&self) {
        self.0.slots.lock().is_sealed = true;
        self.list_stored();
    }

    /// The answer to `request`, if it is for files whose log cannot be written.
    pub(super) async fn read_sealed(
        &self,
        id: GroupId,
        request: &Request,
    ) -> Option<Result<Response, Error>> {
        if !matches!(request, Request::Blob(_) | Request::SavedNotes(_)) {
            return None;
        }
        let (tenure, reader, failure) = {
            let slots = &mut *self.0.slots.lock();
            let slot = (slots.groups.get_mut(&id)).filter(|it| it.tenure.kind == Kind::Files)?;
            let failure = match slot.stoppage() {
                _ if slots.is_sealed => Refusal::Unknown.into(),
                Some(it) if !it.lacks_memory && !slot.is_purged => Error::Stopped {
                    node: self.name().clone(),
                    cause: it.cause.clone(),
                },
                _ => return None,
            };
            (
                slot.tenure.clone(),
                slot.reader.get_or_insert_default().clone(),
                failure,
            )
        };
        let (host, request) = (self.clone(), request.clone());
        let read = move || {
            let mut reader = reader.lock();
            if reader.is_none() {
                *reader = host.open_reader(&tenure).map(Box::new);
            }
            let replica = reader.as_mut()?;
            replica.request(Token(0), request);
            let outputs = replica.take_outputs();
            replica.rest();
            reader.take_if(|it| it.has_stopped());
            outputs.into_iter().find_map(|output| match output {
                Output::Reply(_, response) => Some(response),
                Output::Send(..) => None,
            })
        };
        Some(match spawn_blocking(read).await.ok().flatten() {
            None | Some(Response::Refused(Refusal::Unknown)) => Err(failure),
            Some(Response::Refused(refusal)) => Err(refusal.into()),
            Some(response) => Ok(response),
        })
    }

    fn open_reader(&self, tenure: &Tenure) -> Option<Replica> {
        let (data, network) = self.0.data.as_ref().zip(self.network())?;
        data.check().ok()?;
        let config = Config {
            group: tenure.spec.id,
            seat: tenure.spec.seat_of(self.name())?,
            machines: self.machines(tenure),
            cluster: data.cluster,
            secret: network.keys.secret,
            generations: tenure.generations,
            are_seats_confirmed: false,
            is_counted: !tenure.is_behind,
            is_disk_new: false,
            holds_files: true,
            start: StartId(random()),
            libraries: Arc::default(),
            limits: Limits::default(),
        };
        let disk = ReadOnly(Some(data.log(tenure.spec.id).ok()??));
        let note =
            |cause: &_| tracing::debug!(group = %tenure.spec.id, %cause, "cannot read a log");
        Replica::open(config, Box::new(disk)).inspect_err(note).ok()
    }
}

/// A disk in memory, whose first file begins as this one.
struct ReadOnly(Option<Box<dyn File>>);

impl Disk for ReadOnly {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        match self.0.take() {
            Some(base) => Ok(Box::new(Overlay::on(base))),
            None => MemoryDisk.open(name),
        }
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        MemoryDisk.scratch()
    }
}

/// A file as it would be after some writes.
struct Overlay {
    base: Box<dyn File>,
    size: u64,
    /// Each with its offset, the latest last.
    writes: Vec<(u64, Vec<u8>)>,
}

impl Overlay {
    fn on(base: Box<dyn File>) -> Self {
        Self {
            size: base.size(),
            base,
            writes: Vec::new(),
        }
    }
}

impl File for Overlay {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let end = offset.saturating_add(buffer.len() as u64);
        if end > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let based = end.min(self.base.size()).saturating_sub(offset) as usize;
        if based > 0 {
            self.base.read(offset, &mut buffer[..based])?;
        }
        for (at, bytes) in &self.writes {
            let (from, to) = (offset.max(*at), end.min(at + bytes.len() as u64));
            if from < to {
                let span = |start: u64| (from - start) as usize..(to - start) as usize;
                buffer[span(offset)].copy_from_slice(&bytes[span(*at)]);
            }
        }
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.overwrite(self.size, bytes)?;
        self.size += bytes.len() as u64;
        Ok(())
    }

    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.writes.push((offset, bytes.into()));
        Ok(())
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.size = self.size.min(size);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn reload(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn rest(&mut self) {
        self.base.rest();
    }

    fn has_lost_sectors(&self) -> bool {
        self.base.has_lost_sectors()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overlay_reads_as_the_file_would_after_the_same_writes() -> io::Result<()> {
        let mut file = Overlay::on(Box::new(b"abcdef".to_vec()));
        file.truncate(4)?;
        file.append(b"1234")?;
        file.overwrite(1, b"X")?;
        for (from, to) in (0..=8).flat_map(|to| (0..=to).map(move |from| (from, to))) {
            let mut buffer = vec![0; to - from];
            file.read(from as u64, &mut buffer)?;
            assert_eq!(buffer, b"aXcd1234"[from..to]);
        }
        assert!(file.read(7, &mut [0; 2]).is_err());
        Ok(())
    }
}
