//! What an earlier release has left in one data folder.

mod catalogue_log;
mod job_entries;
mod set_aside;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use regraft_control::{JobKey, JobRegister};
use regraft_node::{JobIds, jobs_to_undelete, remove_group_folder};
use regraft_runtime::fs::read_dir;
use regraft_store::{BlobId, ClusterTag, GroupId, Wire};
use serde::{Deserialize, Serialize};

pub(crate) use self::catalogue_log::CatalogueCopy;
pub(crate) use self::set_aside::deletion_mark;
use crate::catalogue::{Listing, Note};

const GROUPS_FOLDER: &str = "groups";
const LOG_FILE: &str = "log";

/// All that the import needs of a folder.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Holdings {
    pub catalogue: CatalogueCopy,
    /// What it has of the catalogue's notes beside that: its groups' listings, and its jobs' entries.
    pub copies: Vec<Vec<u8>>,
    /// Those of the other groups.
    pub logs: BTreeMap<GroupId, Log>,
    /// The groups that this release has opened, of which it tells nothing else.
    pub opened: BTreeSet<GroupId>,
    /// The [marks](deletion_mark) of the deleted groups that it has held, or should have. `None` if their file is
    /// lost.
    pub marks: Option<BTreeSet<GroupId>>,
    /// The jobs that an operator has asked to have back.
    pub wanted: BTreeSet<String>,
}

/// A group's log that is not empty.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Log {
    pub bytes: u64,
    /// For how long it has been set aside, if it is.
    pub aside_ms: Option<u64>,
    /// Whether a deletion has kept it from catching up, so that it may lack what its seat had saved.
    pub has_missed: bool,
}

impl Wire for Holdings {}

impl Holdings {
    pub fn is_empty(&self) -> bool {
        self.catalogue.notes.is_empty() && self.copies.is_empty() && self.logs.is_empty()
    }

    pub fn notes(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.catalogue.notes.iter().chain(&self.copies)
    }
}

/// The file `listing` in a group's folder. Since 0.2.0 its checksum covers the cluster too.
#[derive(Serialize, Deserialize)]
struct ListingFile(Listing, BlobId);

impl Wire for ListingFile {}

pub(crate) struct OldFolder {
    pub path: PathBuf,
    pub node: String,
    pub cluster: ClusterTag,
}

/// Whether this release has opened the group in `folder`.
fn is_opened(folder: &Path) -> bool {
    folder.join("seats").exists()
}

fn log_bytes(folder: &Path) -> u64 {
    fs::metadata(folder.join(LOG_FILE)).map_or(0, |it| it.len())
}

/// What `folder` holds, if it is there.
fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match read_dir(folder) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => Ok(entries?.iter().map(|it| it.path()).collect()),
    }
}

fn group_in(folder: &Path) -> Option<GroupId> {
    let id: GroupId = folder.file_name()?.to_str()?.parse().ok()?;
    (id != GroupId::CATALOGUE).then_some(id)
}

impl OldFolder {
    /// It writes nothing, so it gives the same after any kill.
    pub fn holdings(&self) -> io::Result<Holdings> {
        let mut logs = BTreeMap::<_, Log>::new();
        for folder in self.group_folders()? {
            let (id, log) = (group_in(&folder), set_aside::log_in(&folder));
            // A restore over a data folder can leave a group in both places.
            if let Some(id) = id.filter(|it| log.bytes > logs.get(it).map_or(0, |it| it.bytes)) {
                logs.insert(id, log);
            }
        }
        let listings = self.groups()?.into_iter().map(|it| it.1.to_note());
        let folders = paths_in(&self.path.join(GROUPS_FOLDER))?;
        let opened = folders.iter().filter(|it| is_opened(it));
        Ok(Holdings {
            opened: opened.filter_map(|it| group_in(it)).collect(),
            catalogue: self.catalogue(),
            copies: listings.chain(self.job_entries()?).collect(),
            logs,
            marks: self.marks(),
            wanted: (jobs_to_undelete(&self.path)?.into_iter().flatten()).collect(),
        })
    }

    /// The same for the `late` jobs alone, after the import.
    pub fn late_holdings(&self, late: &JobIds) -> io::Result<Holdings> {
        let mut holdings = self.holdings()?;
        holdings.catalogue = self.last_catalogue();
        // One of an unknown kind may be of any job.
        let is_late =
            |note: &Vec<u8>| Note::from_bytes(note).map_or(true, |it| late.contains(it.job()));
        holdings.catalogue.notes.retain(is_late);
        holdings.copies.retain(is_late);
        Ok(holdings)
    }

    /// Those of the groups that this release has not opened, set aside or not.
    fn group_folders(&self) -> io::Result<Vec<PathBuf>> {
        let mut folders = paths_in(&self.path.join(GROUPS_FOLDER))?;
        folders.extend(paths_in(&self.path.join(set_aside::FOLDER))?);
        folders.retain(|it| group_in(it).is_some() && it.is_dir() && !is_opened(it));
        Ok(folders)
    }

    /// Those of them that say whose they are.
    pub fn groups(&self) -> io::Result<Vec<(PathBuf, Listing)>> {
        let listed = |folder: PathBuf| {
            let listing = self.listing(&folder).filter(|it| !it.job.is_empty())?;
            Some((folder, listing))
        };
        Ok((self.group_folders()?.into_iter().filter_map(listed)).collect())
    }

    fn listing(&self, folder: &Path) -> Option<Listing> {
        let ListingFile(listing, checksum) =
            Wire::from_bytes(&fs::read(folder.join("listing")).ok()?).ok()?;
        let is_intact =
            |salt: &&[u8]| checksum == BlobId::of(&[salt, &listing.to_bytes()[..]].concat());
        [&self.cluster.0[..], &[]]
            .iter()
            .any(is_intact)
            .then_some(listing)
    }

    /// Removes those of `groups` that are purged, and that this release has still not opened. No orders
    /// will ever name them.
    pub fn remove_purged(&self, groups: &[(PathBuf, Listing)], jobs: &JobRegister) {
        for (folder, Listing { job, .. }) in groups {
            if jobs.is_purged(JobKey::imported(job)) && !is_opened(folder) {
                remove_group_folder(folder);
            }
        }
    }
}
