//! A copy of the catalogue's entries for each job that has a group here, in case the catalogue loses them.
//!
//! A job's file is a row of entries, each after its length and a checksum that covers the cluster. It is
//! not synced: whatever is torn or damaged is cut off, and copied again from the catalogue.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;

use regraft_runtime::collections::HashSet;
use regraft_runtime::fs::read_dir;
use regraft_store::BlobId;

use super::{DataFolder, no_room};

pub(super) const FOLDER: &str = "jobs";
/// Each checksum covers it, so that another format is not misread.
const FORMAT: &[u8] = b"regraft job entries 1";

impl DataFolder {
    /// The intact entries of all jobs. Each job's are in the order in which they came.
    pub fn job_entries(&self) -> Vec<Vec<u8>> {
        let mut entries = Vec::new();
        for file in read_dir(&self.path.join(FOLDER)).unwrap_or_default() {
            let bytes = fs::read(file.path()).unwrap_or_default();
            entries.extend(self.intact(&bytes).0.into_iter().map(Vec::from));
        }
        entries
    }

    /// Adds `entries` to the file of `job`. If they `are_all`, it may have some already.
    pub fn keep_job(&self, job: &str, mut entries: Vec<Vec<u8>>, are_all: bool) -> io::Result<()> {
        self.check()?;
        self.has_room().then_some(()).ok_or_else(no_room)?;
        let (folder, path) = (self.path.join(FOLDER), self.file_of(job));
        if !folder.exists() {
            DirBuilder::new().mode(0o700).create(folder)?;
        }
        let mut file = (File::options().create(true).append(true).mode(0o600)).open(&path)?;
        if are_all {
            let bytes = fs::read(&path)?;
            let (held, length) = self.intact(&bytes);
            if length < bytes.len() {
                file.set_len(length as u64)?;
            }
            let held = HashSet::from_iter(held);
            entries.retain(|entry| !held.contains(&entry[..]));
        }
        let frame = |entry: &Vec<u8>| {
            let length = (entry.len() as u32).to_le_bytes();
            [&length[..], &self.checksum(entry).0, entry].concat()
        };
        file.write_all(&Vec::from_iter(entries.iter().flat_map(frame)))
    }

    /// Removes the file of `job`.
    pub fn forget_job(&self, job: &str) -> io::Result<()> {
        self.check()?;
        match fs::remove_file(self.file_of(job)) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    fn file_of(&self, job: &str) -> PathBuf {
        let hash = u128::from_be_bytes(BlobId::of(job.as_bytes()).0);
        self.path.join(FOLDER).join(format!("{hash:032x}"))
    }

    fn checksum(&self, entry: &[u8]) -> BlobId {
        BlobId::of(&[FORMAT, &self.cluster.0, entry].concat())
    }

    /// The entries that a `file` has before any damage, and where they end.
    fn intact<'a>(&self, file: &'a [u8]) -> (Vec<&'a [u8]>, usize) {
        let split = |bytes: &'a [u8]| {
            let (length, bytes) = bytes.split_first_chunk()?;
            let (checksum, bytes) = bytes.split_first_chunk()?;
            let (entry, rest) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            (self.checksum(entry) == BlobId(*checksum)).then_some((entry, rest))
        };
        let (mut entries, mut rest) = (Vec::new(), file);
        while let Some((entry, later)) = split(rest) {
            entries.push(entry);
            rest = later;
        }
        (entries, file.len() - rest.len())
    }
}
