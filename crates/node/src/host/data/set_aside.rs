//! Keeps a copy of the jobs that another history may have deleted.
//!
//! A restored folder, or one that has missed a recovery, cannot tell the cluster from a copy of it that has run
//! with the same keys. It follows what it is told, so deleted jobs stay deleted. But first it keeps their files:
//!
//! ```text
//! set-aside/groups/ID/log      a second name for the replica's log
//! set-aside/groups/ID/seats    with a job key that control has never given
//! set-aside/libraries/HASH
//! ```
//!
//! No node reads that folder. Copied back into the data folder, its jobs are like those that control has lost in a
//! recovery: `status` names them, and they can be fetched and deleted.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use regraft_control::JobRegister;
use regraft_runtime::fs::{read_dir, sync_all};
use regraft_store::Folder;

use super::libraries::NOTE_SUFFIX;
use super::{DataFolder, GROUPS_FOLDER, LIBRARIES_FOLDER, LOG_FILE, seats};

pub(super) const FOLDER: &str = "set-aside";

impl DataFolder {
    /// Sets aside the stored groups that `jobs` calls deleted. It removes nothing, and may be repeated.
    pub fn set_aside(&self, jobs: &JobRegister) -> io::Result<()> {
        let mut deleted = self.stored_groups()?;
        let log_of = |id| self.path_of(id).join(LOG_FILE);
        deleted.retain(|it| jobs.is_deleted(it.tenure.job) && log_of(it.tenure.spec.id).is_file());
        if deleted.is_empty() {
            return Ok(());
        }
        let root = self.path.join(FOLDER);
        let (groups, libraries) = (root.join(GROUPS_FOLDER), root.join(LIBRARIES_FOLDER));
        for mut file in deleted {
            let id = file.tenure.spec.id;
            let folder = groups.join(id.to_string());
            Folder::open(&folder)?;
            let (log, kept) = (log_of(id), folder.join(LOG_FILE));
            if kept.try_exists()? {
                fs::remove_file(&kept)?;
            }
            // Not every file system has links.
            fs::hard_link(&log, &kept).or_else(|_| copy(&log, &kept))?;
            let tenure = Arc::make_mut(&mut file.tenure);
            (tenure.job, file.summary) = (tenure.job.unregistered(), None);
            file.write(&folder, self.cluster)?;
            sync(&folder.join(seats::FILE))?;
            sync(&folder)?;
        }
        // A replica that has not read its log yet cannot say which is its own. Results need none.
        Folder::open(&libraries)?;
        for entry in read_dir(&self.path.join(LIBRARIES_FOLDER))? {
            if !entry.file_name().to_string_lossy().ends_with(NOTE_SUFFIX)
                && let Err(cause) = copy(&entry.path(), &libraries.join(entry.file_name()))
            {
                tracing::warn!(file = %entry.path().display(), %cause, "cannot set a library aside");
            }
        }
        [&groups, &libraries, &root, &self.path]
            .into_iter()
            .try_for_each(|it| sync(it))
    }

    pub fn has_set_aside(&self) -> bool {
        self.stopwatch.time(|| self.path.join(FOLDER).exists())
    }
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::copy(from, to).and_then(|_| sync(to))
}

fn sync(path: &Path) -> io::Result<()> {
    sync_all(&File::open(path)?)
}
