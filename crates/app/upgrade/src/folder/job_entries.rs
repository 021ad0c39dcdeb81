//! The folder `jobs`, in which 0.3.0 kept a copy of the catalogue's notes of each job that has a group here.
//!
//! A job's file is a row of notes, each after its length and a checksum that covers the cluster. It was not
//! synced, so it may end in damage.

use std::collections::BTreeSet;
use std::{fs, io};

use regraft_store::{BlobId, Wire};

use super::{OldFolder, paths_in};
use crate::catalogue::Note;

const FOLDER: &str = "jobs";
/// Each checksum covers it.
const FORMAT: &[u8] = b"regraft job entries 1";
/// All nodes of a job have the same file, which may have megabytes. So only so many give theirs to the founder.
const WITNESSES: usize = 32;

impl OldFolder {
    /// The intact notes of the jobs for which this node is among the first that they name.
    pub fn job_entries(&self) -> io::Result<Vec<Vec<u8>>> {
        let mut all = Vec::new();
        for path in paths_in(&self.path.join(FOLDER))? {
            let notes = self.intact(&fs::read(path).unwrap_or_default());
            if self.is_witness(&notes) {
                all.extend(notes);
            }
        }
        Ok(all)
    }

    fn is_witness(&self, notes: &[Vec<u8>]) -> bool {
        let mut named = BTreeSet::new();
        for note in notes {
            if let Ok(Note::Listing(listing)) = Note::from_bytes(note) {
                named.extend(listing.spec.replicas);
            }
            if named.len() >= WITNESSES {
                return named.contains(&self.node);
            }
        }
        true
    }

    /// The notes that a `file` has before any damage.
    fn intact(&self, mut file: &[u8]) -> Vec<Vec<u8>> {
        let next = || {
            let (length, rest) = file.split_first_chunk()?;
            let (checksum, rest) = rest.split_first_chunk()?;
            let note;
            (note, file) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let found = BlobId::of(&[FORMAT, &self.cluster.0, note].concat());
            (found.0 == *checksum).then(|| note.to_vec())
        };
        std::iter::from_fn(next).collect()
    }
}
