//! Deleted groups and their libraries are set aside for a week before they are purged.
//!
//! So a deletion that was a mistake, or another history's, loses nothing at once. Each folder or file
//! keeps its name, and has the time at which it was set aside. It is moved back if its group is listed
//! again.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use regraft_runtime::fs::{modified, read_dir};
use regraft_runtime::time::wall_clock;
use regraft_store::{BlobId, Folder, GroupId};

use super::{DataFolder, LIBRARIES_FOLDER, LOG_FILE, private_file, reserve};

pub(super) const FOLDER: &str = "deleted";
/// An operator's list of jobs whose deletion the next start is to undo.
pub(super) const UNDELETE_FILE: &str = "undelete";
/// Stands in the folder of a group that was deleted before it had caught up, until it has.
const MISSED: &str = "missed";
/// Takes its place once the group is back, since no later deletion settles that doubt.
const LACKING: &str = "lacking";

const RETENTION: Duration = Duration::from_secs(7 * 24 * 60 * 60);

impl DataFolder {
    /// Sets a deleted group's folder aside, if it is there.
    pub fn remove(&self, group: GroupId) {
        if !self.path_of(group).exists() {
            return;
        }
        self.release_library(group);
        if let Err(cause) = self.set_aside(&self.path_of(group)) {
            tracing::warn!(%group, %cause, "cannot set a deleted group's folder aside");
        }
        self.purge_for_room();
    }

    /// Sets aside the folder of a group or the file of a library, unless even that finds no room.
    pub(super) fn set_aside(&self, path: &Path) -> io::Result<()> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};

        let folder = self.deleted.lock();
        let target = folder.join(path.file_name().expect("it is in the data folder"));
        if !path.exists() {
            return Ok(());
        }
        // A restore over a data folder can leave a group in both places.
        let log_bytes = |of: &Path| fs::metadata(of.join(LOG_FILE)).map_or(0, |log| log.len());
        if log_bytes(&target) > log_bytes(path) {
            return purge(path);
        } else if target.exists() {
            purge(&target)?;
        }
        let moved = Folder::open(&*folder)
            .and_then(|_| File::open(path)?.set_modified(wall_clock()))
            .and_then(|()| fs::rename(path, target));
        match moved {
            Err(cause) if matches!(cause.kind(), StorageFull | QuotaExceeded) => purge(path),
            outcome => outcome,
        }
    }

    /// Moves `group` back if it has been set aside, and with it every library that it may need.
    pub(super) fn bring_back(&self, group: GroupId) -> io::Result<()> {
        let source = self.path.join(FOLDER).join(group.to_string());
        if self.path_of(group).exists() || !source.exists() {
            return Ok(());
        }
        let folder = self.deleted.lock();
        for file in read_dir(&folder)?.iter().filter(|it| it.path().is_file()) {
            let name = file.file_name();
            self.note_released(&name.to_string_lossy());
            fs::rename(file.path(), self.path.join(LIBRARIES_FOLDER).join(name))?;
        }
        fs::rename(source, self.path_of(group))
    }

    /// Notes that `group` is deleted. It is then no longer caught up or copied, so the disk must remember
    /// if it `may_be_behind`, or had a folder that it may purge.
    pub fn note_deleted(&self, group: GroupId, may_be_behind: bool) {
        let has_folder = self.path_of(group).exists();
        let is_unknown = self.is_new_to(group) || self.inputs.never_had(group);
        if has_folder || (may_be_behind && is_unknown) {
            self.inputs.note(mark_of_deleted(group));
        }
        // If it comes back empty, it is lost, and no restore has undone it.
        self.inputs.note(group);
        if has_folder
            && may_be_behind
            && let Err(cause) = private_file(&self.path_of(group).join(MISSED))
        {
            tracing::warn!(%group, %cause, "cannot note that a deleted group had not caught up");
        }
    }

    /// Takes back that the deleted `group` may be behind, whether or not it is set aside yet.
    pub fn trust_deleted(&self, group: GroupId) {
        for folder in [
            self.path_of(group),
            self.path.join(FOLDER).join(group.to_string()),
        ] {
            let _mostly_absent = fs::remove_file(folder.join(MISSED));
        }
    }

    /// Whether `group`, which has its folder, is back from a deletion with less than it may have had.
    pub fn has_missed(&self, group: GroupId) -> io::Result<bool> {
        let [missed, file] = [MISSED, LACKING].map(|name| self.path_of(group).join(name));
        if missed.try_exists()? {
            fs::rename(missed, &file)?;
        } else if !self.has_log(group) && self.inputs.lists(mark_of_deleted(group)) {
            private_file(&file)?;
        }
        file.try_exists()
    }

    /// Notes that `group` has caught up.
    pub fn forget_missed(&self, group: GroupId) {
        for name in [MISSED, LACKING] {
            let _mostly_absent = fs::remove_file(self.path_of(group).join(name));
        }
    }

    /// Purges what has had its week, and more while the disk is short of room.
    pub fn purge_expired(&self) {
        self.purge_while(|age| age >= RETENTION || reserve::is_short(&self.path));
    }

    pub(super) fn purge_for_room(&self) {
        if reserve::is_short(&self.path) {
            self.purge_expired();
        }
    }

    /// Purges everything, and tells whether there was anything.
    pub fn purge_all(&self) -> bool {
        self.purge_while(|_| true)
    }

    /// Purges the oldest first, for as long as their age `is_due`. Tells whether it has purged any.
    fn purge_while(&self, is_due: impl Fn(Duration) -> bool) -> bool {
        let folder = self.deleted.lock();
        let dated = |path: PathBuf| Some((modified(&path).ok()?, path));
        let entries = read_dir(&folder).unwrap_or_default();
        let entries = BTreeSet::from_iter(entries.iter().filter_map(|it| dated(it.path())));
        let mut has_purged = false;
        for (since, path) in entries {
            if !is_due(wall_clock().duration_since(since).unwrap_or_default()) {
                break;
            }
            match purge(&path) {
                Ok(()) => has_purged = true,
                Err(cause) => tracing::warn!(path = %path.display(), %cause, "cannot purge"),
            }
        }
        has_purged
    }

    /// The jobs that an operator wants back.
    pub fn jobs_to_undelete(&self) -> io::Result<BTreeSet<String>> {
        let path = self.path.join(UNDELETE_FILE);
        let text = path.exists().then(|| fs::read_to_string(path));
        let text = text.transpose()?.unwrap_or_default();
        Ok(text.split_whitespace().map(String::from).collect())
    }

    /// Notes that the catalogue's log has no tombstone of those.
    pub fn end_undeleting(&self) -> io::Result<()> {
        fs::remove_file(self.path.join(UNDELETE_FILE))
    }
}

/// What stands for the deletion of `group` in the list of inputs, which no purge touches.
fn mark_of_deleted(group: GroupId) -> GroupId {
    GroupId(BlobId::of(&[b"deleted", &group.0[..]].concat()).0)
}

/// A kill may leave a part, which a later call takes.
fn purge(path: &Path) -> io::Result<()> {
    match path.is_dir() {
        true => fs::remove_dir_all(path),
        false => fs::remove_file(path),
    }
}
