//! The groups whose input this data folder may ever have held.
//!
//! Replicas that have all lost their logs are as empty as those that were restored from copies older
//! than their group. This list, which is kept outside the groups' folders, tells the two apart. A folder
//! without an intact list may have held anything that is older than its start.
//!
//! It also keeps a mark for each group that was [deleted](super::deleted).

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use regraft_runtime::collections::HashSet;
use regraft_runtime::sync::Mutex;
use regraft_store::GroupId;

use crate::cluster::write_private;

pub(super) const FILE: &str = "inputs";
/// The groups' IDs follow it.
const TITLE: &[u8] = b"regraft input 1\n";

#[derive(Default)]
struct Listed {
    groups: HashSet<GroupId>,
    /// Whether the file is there, and nothing is missing from it.
    is_whole: bool,
}

pub(in crate::host) struct Inputs {
    path: PathBuf,
    listed: Mutex<Listed>,
}

impl Inputs {
    pub fn read(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let bytes = fs::read(&path).unwrap_or_default();
        let listed = match bytes.strip_prefix(TITLE).map(<[u8]>::as_chunks) {
            Some((ids, [])) => Listed {
                groups: ids.iter().copied().map(GroupId).collect(),
                is_whole: true,
            },
            _ => Listed::default(),
        };
        let listed = Mutex::new(listed);
        Self { path, listed }
    }

    /// Whether the folder has certainly never held the input of `group`.
    pub fn never_had(&self, group: GroupId) -> bool {
        let listed = self.listed.lock();
        listed.is_whole && !listed.groups.contains(&group)
    }

    /// Whether `group` has been noted.
    pub fn lists(&self, group: GroupId) -> bool {
        self.listed.lock().groups.contains(&group)
    }

    /// Begins the list, unless there is one, with the node's groups that are `older` than its start.
    pub fn begin(&self, older: Vec<GroupId>) {
        let first = match &mut *self.listed.lock() {
            Listed { is_whole: true, .. } => return,
            Listed { groups, .. } => {
                groups.extend(older);
                groups.clone()
            }
        };
        let ids = first.iter().flat_map(|group| group.0);
        let bytes = Vec::from_iter(TITLE.iter().copied().chain(ids));
        if let Err(cause) = write_private(&self.path, &bytes) {
            return self.give_up(&cause);
        }
        let mut listed = self.listed.lock();
        let later = Vec::from_iter(listed.groups.difference(&first).copied());
        listed.is_whole = true;
        drop(listed);
        later.into_iter().for_each(|group| self.append(group));
    }

    /// Notes that the folder holds the input of `group`. It needs no sync, since each start notes it.
    pub fn note(&self, group: GroupId) {
        let mut listed = self.listed.lock();
        if listed.groups.insert(group) && listed.is_whole {
            drop(listed);
            self.append(group);
        }
    }

    fn append(&self, group: GroupId) {
        let file = File::options().append(true).open(&self.path);
        if let Err(cause) = file.and_then(|mut file| file.write_all(&group.0)) {
            self.give_up(&cause);
        }
    }

    /// The next start begins the list anew.
    fn give_up(&self, cause: &io::Error) {
        tracing::debug!(%cause, "cannot list the inputs that the node has held");
        self.listed.lock().is_whole = false;
        let _may_be_absent = fs::remove_file(&self.path);
    }
}
