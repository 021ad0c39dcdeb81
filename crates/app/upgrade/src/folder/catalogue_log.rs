//! The catalogue's log as a file: what it holds, and whether it is the one that its node last ran on.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use regraft_runtime::fs::modified;
use regraft_store::protocol::Stream;
use regraft_store::{CatalogueLog, Disk, Folder, Seat, Wire};
use serde::{Deserialize, Serialize};

use super::{LOG_FILE, OldFolder, log_bytes};
use crate::catalogue::Note;
use crate::testimony::{Provenance, Testimony};

const FOLDER: &str = "groups/00000000000000000000000000000000";
/// What that is called once control has taken its place. Only a late import reads it then.
const IMPORTED_FOLDER: &str = "catalogue.imported";
/// Follows the log's identity while the node has only gone on stale with that file.
const STALE_MARK: &[u8] = b"stale\n";

/// One node's log of the catalogue. One that is missing, empty or unreadable counts as new, and so is no witness.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CatalogueCopy {
    pub provenance: Provenance,
    pub is_damaged: bool,
    pub starts: BTreeSet<Stream>,
    /// In the log's order.
    pub notes: Vec<Vec<u8>>,
}

impl CatalogueCopy {
    pub fn testimony(&self, seat: Seat) -> Testimony {
        let (mut deleted, mut undeleted) = (BTreeSet::new(), BTreeMap::new());
        for note in &self.notes {
            match Note::from_bytes(note) {
                Ok(Note::Tombstone(job)) => _ = deleted.insert(job),
                Ok(Note::Undeletion(job, number)) if !deleted.contains(&job) => {
                    let count = undeleted.entry(job).or_insert(number);
                    *count = number.max(*count);
                }
                _ => {}
            }
        }
        Testimony {
            seat,
            provenance: self.provenance,
            is_damaged: self.is_damaged,
            starts: self.starts.clone(),
            deleted,
            undeleted,
        }
    }
}

/// What 0.3.0 wrote into the file `identity`. A copy keeps that file, and changes these facts.
fn identity_of(log: &Path) -> io::Result<Vec<u8>> {
    let path = fs::canonicalize(log)?;
    let log = fs::metadata(&path)?;
    let born = (log.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let (path, born_ns) = (path.display(), born.unwrap_or_default().as_nanos());
    Ok(format!("regraft identity 1\n{path}\n{} {born_ns}\n", log.ino()).into())
}

impl OldFolder {
    pub fn catalogue(&self) -> CatalogueCopy {
        self.catalogue_in(FOLDER)
    }

    /// The same, even if it has been [retired](Self::retire_catalogue).
    pub fn last_catalogue(&self) -> CatalogueCopy {
        match self.path.join(FOLDER).exists() {
            true => self.catalogue(),
            false => self.catalogue_in(IMPORTED_FOLDER),
        }
    }

    fn catalogue_in(&self, folder: &str) -> CatalogueCopy {
        self.read_catalogue(&self.path.join(folder)).unwrap_or_else(|cause| {
            tracing::warn!(%cause, "cannot read the catalogue's log, so the import relies on other nodes'");
            CatalogueCopy::default()
        })
    }

    fn read_catalogue(&self, folder: &Path) -> io::Result<CatalogueCopy> {
        if log_bytes(folder) == 0 {
            return Ok(CatalogueCopy::default());
        }
        let log = CatalogueLog::read(&*Folder::open(folder)?.open(LOG_FILE)?, self.cluster)?;
        // Every log begins with its own start.
        if log.starts.is_empty() && log.notes.is_empty() {
            return Ok(CatalogueCopy::default());
        }
        // How many of its bytes were damaged when it last caught up.
        let repaired = fs::read_to_string(folder.join("repaired"));
        let repaired = repaired.map_or(Some(0), |it| it.parse().ok());
        Ok(CatalogueCopy {
            provenance: self.provenance(folder)?,
            is_damaged: log.has_bad_end || repaired != Some(log.damaged_bytes),
            starts: log.starts.into_iter().collect(),
            notes: log.notes,
        })
    }

    fn provenance(&self, folder: &Path) -> io::Result<Provenance> {
        let is_copying = self.path.join("copying").exists() && !folder.join("copied").exists();
        if is_copying || folder.join("added").exists() {
            return Ok(Provenance::New);
        }
        let log = folder.join(LOG_FILE);
        if let Ok(noted) = fs::read(folder.join("identity")) {
            return Ok(match noted.strip_prefix(&*identity_of(&log)?) {
                Some([]) => Provenance::Original,
                Some(STALE_MARK) => Provenance::Stale,
                _ => Provenance::Copy,
            });
        }
        // A copy that keeps its times is born after its last change, until a node runs on it.
        Ok(match (fs::metadata(&log)?.created(), modified(&log)) {
            (Ok(born), Ok(changed)) if born > changed => Provenance::Copy,
            _ => Provenance::Original,
        })
    }

    /// Takes the catalogue's log out from among the groups.
    pub fn retire_catalogue(&self) {
        if let Err(cause) = fs::rename(self.path.join(FOLDER), self.path.join(IMPORTED_FOLDER))
            && cause.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%cause, "cannot move the catalogue's folder away");
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_store::{ClusterTag, StartId};

    use super::*;
    use crate::testimony::{are_enough, deleted_jobs};

    #[test]
    fn two_logs_of_four_that_hold_nothing_undo_no_deletion() {
        let start = StartId(1);
        let holder = |seat| Testimony {
            seat: Seat(seat),
            provenance: Provenance::Original,
            is_damaged: false,
            starts: (0..4)
                .map(Seat)
                .map(|seat| Stream { seat, start })
                .collect(),
            deleted: ["job".into()].into(),
            undeleted: BTreeMap::new(),
        };
        for log in [None, Some(&[][..]), Some(&[0; 4096])] {
            let dir = tempfile::tempdir().unwrap();
            let catalogue = dir.path().join(FOLDER);
            fs::create_dir_all(&catalogue).unwrap();
            if let Some(bytes) = log {
                let path = catalogue.join(LOG_FILE);
                fs::write(&path, bytes).unwrap();
                fs::write(catalogue.join("identity"), identity_of(&path).unwrap()).unwrap();
            }
            let folder = OldFolder {
                path: dir.path().into(),
                node: "node".into(),
                cluster: ClusterTag::of("cluster"),
            };
            let emptied = |seat| folder.catalogue().testimony(Seat(seat));
            let disks = [emptied(0), emptied(1), holder(2), holder(3)];
            assert_eq!(deleted_jobs(&disks), holder(2).deleted);
            assert!(!are_enough(&disks[..3], 4));
        }
    }
}
