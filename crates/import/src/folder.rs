//! What an earlier release has left in one data folder.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use regraft_control::{JobKey, JobRegister};
use regraft_node::remove_group_folder;
use regraft_runtime::fs::{modified, read_dir};
use regraft_store::protocol::Stream;
use regraft_store::{BlobId, CatalogueLog, ClusterTag, Disk, Folder, Seat, Wire};
use serde::{Deserialize, Serialize};

use crate::catalogue::{Listing, Note};

use crate::testimony::{Provenance, Testimony};

const CATALOGUE_FOLDER: &str = "groups/00000000000000000000000000000000";
/// What that is called once control has taken its place. Nothing reads it then.
const IMPORTED_FOLDER: &str = "catalogue.imported";

/// All that the import needs of a folder.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// Of its log of the catalogue, as are the next three.
    pub provenance: Provenance,
    pub is_damaged: bool,
    pub starts: BTreeSet<Stream>,
    pub notes: Vec<Vec<u8>>,
    /// The other groups of which it has a log, with the bytes of each.
    pub groups: Vec<(Listing, u64)>,
}

impl Wire for Holdings {}

impl Holdings {
    pub fn is_empty(&self) -> bool {
        self.provenance == Provenance::New && self.notes.is_empty() && self.groups.is_empty()
    }

    pub fn testimony(&self, seat: Seat) -> Testimony {
        let deleted = self
            .notes
            .iter()
            .filter_map(|note| match Note::from_bytes(note) {
                Ok(Note::Tombstone(job)) => Some(job),
                _ => None,
            });
        Testimony {
            seat,
            provenance: self.provenance,
            is_damaged: self.is_damaged,
            starts: self.starts.clone(),
            deleted: deleted.collect(),
        }
    }
}

/// The file `listing` in a group's folder. Since 0.2.0 its checksum covers the cluster too.
#[derive(Serialize, Deserialize)]
struct ListingFile(Listing, BlobId);

impl Wire for ListingFile {}

pub(crate) struct OldFolder {
    pub path: PathBuf,
    pub cluster: ClusterTag,
}

impl OldFolder {
    /// It writes nothing, so it gives the same after any kill.
    pub fn holdings(&self) -> io::Result<Holdings> {
        let with_size = |(folder, listing): (PathBuf, _)| {
            Some((listing, fs::metadata(folder.join("log")).ok()?.len()))
        };
        let catalogue = self.catalogue().unwrap_or_else(|cause| {
            tracing::warn!(%cause, "cannot read the catalogue's log, so the import relies on other nodes'");
            Holdings::default()
        });
        Ok(Holdings {
            groups: self.groups()?.into_iter().filter_map(with_size).collect(),
            ..catalogue
        })
    }

    fn catalogue(&self) -> io::Result<Holdings> {
        let folder = self.path.join(CATALOGUE_FOLDER);
        if !folder.join("log").try_exists()? {
            return Ok(Holdings::default());
        }
        let log = CatalogueLog::read(&*Folder::open(&folder)?.open("log")?, self.cluster)?;
        let is_copying = self.path.join("copying").exists() && !folder.join("copied").exists();
        let file = fs::metadata(folder.join("log"))?;
        Ok(Holdings {
            provenance: match (file.created(), modified(&folder.join("log"))) {
                _ if is_copying || folder.join("added").exists() => Provenance::New,
                // A copy that keeps its times is born after its last change, until a node runs on it.
                (Ok(born), Ok(changed)) if born > changed => Provenance::Copy,
                _ => Provenance::Unknown,
            },
            is_damaged: log.is_damaged,
            starts: log.starts.into_iter().collect(),
            notes: log.notes,
            groups: Vec::new(),
        })
    }

    /// The folders of the groups that this release has not opened.
    pub fn groups(&self) -> io::Result<Vec<(PathBuf, Listing)>> {
        let mut groups = Vec::new();
        for entry in read_dir(&self.path.join("groups"))? {
            let folder = entry.path();
            groups.extend(
                self.listing(&folder)
                    .filter(|it| !it.job.is_empty())
                    .map(|it| (folder, it)),
            );
        }
        Ok(groups)
    }

    fn listing(&self, folder: &Path) -> Option<Listing> {
        (!folder.join("seats").exists()).then_some(())?;
        let ListingFile(listing, checksum) =
            Wire::from_bytes(&fs::read(folder.join("listing")).ok()?).ok()?;
        let is_intact =
            |salt: &&[u8]| checksum == BlobId::of(&[salt, &listing.to_bytes()[..]].concat());
        [&self.cluster.0[..], &[]]
            .iter()
            .any(is_intact)
            .then_some(listing)
    }

    /// Takes the catalogue's log out from among the groups.
    pub fn retire_catalogue(&self) {
        if let Err(cause) = fs::rename(
            self.path.join(CATALOGUE_FOLDER),
            self.path.join(IMPORTED_FOLDER),
        ) && cause.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%cause, "cannot move the catalogue's folder away");
        }
    }

    /// Removes those of `groups` that are deleted, and that this release has still not opened. No orders
    /// will ever name them.
    pub fn remove_deleted(&self, groups: &[(PathBuf, Listing)], jobs: &JobRegister) {
        for (folder, Listing { job, .. }) in groups {
            if jobs.is_purged(JobKey::imported(job)) && self.listing(folder).is_some() {
                remove_group_folder(folder);
            }
        }
    }
}
