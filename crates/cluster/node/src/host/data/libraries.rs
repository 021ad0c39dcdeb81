//! Removes a rule library once its last job has been purged.
//!
//! A library that no replica has asked for may belong to a group whose folder is only away. So one
//! goes only if a deleted group is known to have had it. An empty file beside it says so across a
//! restart, from before that group's folder is removed until the next pruning.

use std::collections::BTreeSet;
use std::{fs, io};

use regraft_runtime::collections::HashSet;
use regraft_runtime::fs::read_dir;
use regraft_store::GroupId;

use super::{DataFolder, LIBRARIES_FOLDER, private_file};

const NOTE_SUFFIX: &str = ".released";

impl DataFolder {
    /// Notes that the deleted `group` needs its library no more. A note that is lost only costs room.
    pub(super) fn release_library(&self, group: GroupId) {
        for name in self.libraries.files_of(group) {
            let note = self.path.join(LIBRARIES_FOLDER).join(name + NOTE_SUFFIX);
            if let Err(cause) = private_file(&note) {
                tracing::debug!(%group, %cause, "cannot note that a library has lost a user");
            }
        }
    }

    /// Removes the libraries that only deleted groups have used, if all other folders are those of
    /// replicas that are `caught_up`. Any other might need a library that it has not asked for yet.
    pub fn prune_libraries(
        &self,
        is_gone: impl Fn(GroupId) -> bool,
        caught_up: &[GroupId],
    ) -> io::Result<()> {
        let known: HashSet<_> = caught_up.iter().map(|&group| self.path_of(group)).collect();
        for entry in read_dir(&self.groups)? {
            if entry.path().is_dir() && !known.contains(&entry.path()) {
                return Ok(());
            }
        }
        let folder = self.path.join(LIBRARIES_FOLDER);
        let remove = |asked_for: &BTreeSet<String>, needed: &BTreeSet<String>| {
            let names = (read_dir(&folder)?.iter())
                .map(|entry| entry.file_name().to_string_lossy().into_owned())
                .collect::<BTreeSet<_>>();
            let is_released = |name: &&String| {
                asked_for.contains(*name) || names.contains(&format!("{name}{NOTE_SUFFIX}"))
            };
            let unused = names.difference(needed).filter(is_released);
            let notes = names.iter().filter(|name| name.ends_with(NOTE_SUFFIX));
            (unused.chain(notes)).try_for_each(|name| fs::remove_file(folder.join(name)))
        };
        self.libraries.prune(is_gone, remove)
    }
}
