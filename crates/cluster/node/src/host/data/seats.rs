//! The file beside a log that says who holds the group's seats, so that its replica can start without control.
//!
//! Its checksum covers the cluster too, so another cluster's file is ignored as a damaged one is. An old
//! one does no harm: the replica is then a former holder, whose word counts for nothing.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use regraft_control::Kind;
use regraft_runtime::fs::{modified, sync_data};
use regraft_store::{BlobId, ClusterTag, GroupId, Wire};
use serde::{Deserialize, Serialize};

use crate::cluster::write_private;
use crate::host::tenure::{Summary, Tenure};

pub(super) const FILE: &str = "seats";
/// The checksum and the contents follow it.
const TITLE: &[u8] = b"regraft seats 1\n";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::host) struct SeatsFile {
    pub tenure: std::sync::Arc<Tenure>,
    pub summary: Option<Summary>,
}

impl Wire for SeatsFile {}

impl super::DataFolder {
    /// What the folder of `group` says of its seats.
    pub fn stored_tenure(&self, group: GroupId) -> Option<std::sync::Arc<Tenure>> {
        Some(SeatsFile::read(&self.path_of(group), self.cluster)?.tenure)
    }
}

fn checksum(contents: &[u8], cluster: ClusterTag) -> [u8; 16] {
    BlobId::of(&[&cluster.0[..], contents].concat()).0
}

impl SeatsFile {
    /// The file in a group's `folder`, if it is intact, and of that group and `cluster`. A summary is left
    /// out if the log has been written since.
    pub(super) fn read(folder: &Path, cluster: ClusterTag) -> Option<Self> {
        let bytes = fs::read(folder.join(FILE)).ok()?;
        let (sum, contents) = bytes.strip_prefix(TITLE)?.split_first_chunk()?;
        let mut file = Self::decode(contents).filter(|_| *sum == checksum(contents, cluster))?;
        let written = |name| modified(&folder.join(name)).ok();
        file.summary
            .take_if(|_| written(super::LOG_FILE) > written(FILE));
        folder
            .ends_with(file.tenure.spec.id.to_string())
            .then_some(file)
    }

    fn decode(contents: &[u8]) -> Option<Self> {
        let is_valid = |it: &Tenure| it.spec.is_valid() && it.sites.len() == it.spec.replicas.len();
        Self::from_bytes(contents)
            .ok()
            .filter(|it| is_valid(&it.tenure))
    }

    /// A new region waits for no sync of this: if the power fails first, control tells of it again.
    /// Files must be found without control.
    pub(super) fn write(&self, folder: &Path, cluster: ClusterTag) -> io::Result<()> {
        let (path, contents) = (folder.join(FILE), self.to_bytes());
        let bytes = [TITLE, &checksum(&contents, cluster), &contents].concat();
        if path.try_exists()? {
            return write_private(&path, &bytes);
        }
        let mut file = super::private_file(&path)?;
        file.write_all(&bytes)?;
        match self.tenure.kind {
            Kind::Region(_) => Ok(()),
            Kind::Files | Kind::Bare => sync_data(&file),
        }
    }
}

/// For tests: whether the next start would leave the log in a group's `folder` unread.
pub fn is_at_rest(folder: &Path, cluster: &crate::Cluster) -> bool {
    SeatsFile::read(folder, ClusterTag::of(cluster.id())).is_some_and(|it| it.summary.is_some())
}

/// For fuzzing: uses `contents` as a node would use those of an intact file.
pub fn check_seats_file(contents: &[u8]) -> bool {
    let Some(SeatsFile { tenure, summary }) = SeatsFile::decode(contents) else {
        return false;
    };
    let again = Tenure::new(tenure.job, tenure.seating()).expect("its names are valid");
    assert_eq!(
        (&again.spec, again.machines()),
        (&tenure.spec, tenure.machines())
    );
    summary.map(|it| it.status(&tenure));
    true
}

/// For fuzzing: the contents of a file of the first format.
pub fn sample_seats_files() -> Vec<Vec<u8>> {
    vec![include_bytes!("seats-1")[TITLE.len() + 16..].into()]
}
