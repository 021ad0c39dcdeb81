//! The folder `imported`, with a file for each [imported job](crate::host::imported) that has a group here.
//!
//! A file's checksum covers the cluster and the job too. A damaged one counts as missing, and is written again.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use regraft_control::{Circuit, JobKey};
use regraft_runtime::fs::read_dir;
use regraft_store::{BlobId, Wire};
use serde::{Deserialize, Serialize};

use crate::cluster::write_private;

pub(super) const FOLDER: &str = "imported";
/// The checksum and the contents follow it.
const TITLE: &[u8] = b"regraft imported job 1\n";

#[derive(Serialize, Deserialize)]
struct Contents(Vec<Circuit>);

impl Wire for Contents {}

impl super::DataFolder {
    /// Those of `job`, if its file is intact.
    pub fn imported_circuits(&self, job: JobKey) -> Option<Vec<Circuit>> {
        let bytes = fs::read(self.imported_file(job)).ok()?;
        let (sum, contents) = bytes.strip_prefix(TITLE)?.split_first_chunk()?;
        (*sum == self.imported_checksum(job, contents)).then_some(())?;
        Some(Contents::from_bytes(contents).ok()?.0)
    }

    pub fn store_imported(&self, job: JobKey, circuits: Vec<Circuit>) -> io::Result<()> {
        self.hold_on()?;
        let contents = Contents(circuits).to_bytes();
        let bytes = [TITLE, &self.imported_checksum(job, &contents), &contents].concat();
        write_private(&self.imported_file(job), &bytes)
    }

    /// Removes the files of all but these `jobs`.
    pub fn retain_imported(&self, jobs: &[JobKey]) {
        let kept = BTreeSet::from_iter(jobs.iter().map(|&it| self.imported_file(it)));
        let entries = read_dir(&self.path.join(FOLDER)).unwrap_or_default();
        for file in entries.iter().map(|it| it.path()) {
            if !kept.contains(&file) {
                let _tried_again = fs::remove_file(file);
            }
        }
    }

    fn imported_file(&self, job: JobKey) -> PathBuf {
        self.path.join(format!("{FOLDER}/{:016x}", job.epoch.0))
    }

    fn imported_checksum(&self, job: JobKey, contents: &[u8]) -> [u8; 16] {
        BlobId::of(&[&self.cluster.0[..], &job.epoch.0.to_le_bytes(), contents].concat()).0
    }
}
