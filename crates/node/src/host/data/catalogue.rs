//! The catalogue's log as a file: what it holds, and whether it is the one that this node last ran on.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use regraft_store::{CatalogueLog, GroupId};

use super::{DataFolder, LOG_FILE, private_file};
use crate::cluster::write_private;
use crate::testimony::Provenance;

/// Holds the log's path, inode and time of birth. A copy keeps the file and changes those.
const IDENTITY_FILE: &str = "identity";
/// Follows them while the node has only gone on stale with that file.
const STALE_MARK: &[u8] = b"stale\n";
/// Holds how many bytes of the log were damaged when it last caught up, unless none ever were.
const REPAIRED_FILE: &str = "repaired";

impl DataFolder {
    pub fn read_catalogue(&self) -> io::Result<CatalogueLog> {
        let log = self.log(GroupId::CATALOGUE)?;
        CatalogueLog::read(log.as_deref().unwrap_or(&Vec::new()), self.cluster)
    }

    /// Puts `log` in the place of the catalogue's, in one step. It counts as damaged if that did, and
    /// has this `provenance`.
    pub fn replace_catalogue(&self, log: &[u8], provenance: Provenance) -> io::Result<()> {
        let is_damaged = self.is_catalogue_damaged(&self.read_catalogue()?);
        let repaired = self.catalogue_file(REPAIRED_FILE);
        private_file(&repaired)?;
        private_file(&self.catalogue_file(IDENTITY_FILE))?;
        write_private(&self.catalogue_file(LOG_FILE), log)?;
        if !is_damaged {
            fs::remove_file(repaired)?;
        }
        match provenance {
            Provenance::Original => self.note_identity(false),
            Provenance::Stale => self.note_identity(true),
            Provenance::Copy | Provenance::New => Ok(()),
        }
    }

    /// Whether `log` has lost frames since it last caught up. It remembers a bad end, which leaves no trace.
    pub fn is_catalogue_damaged(&self, log: &CatalogueLog) -> bool {
        if log.has_bad_end {
            let _only_a_hint = private_file(&self.catalogue_file(REPAIRED_FILE));
        }
        log.has_bad_end || self.repaired_bytes() != Some(log.damaged_bytes)
    }

    fn repaired_bytes(&self) -> Option<u64> {
        fs::read_to_string(self.catalogue_file(REPAIRED_FILE)).map_or(Some(0), |it| it.parse().ok())
    }

    pub fn catalogue_provenance(&self) -> Provenance {
        if self.is_new_to(GroupId::CATALOGUE) || !self.has_log(GroupId::CATALOGUE) {
            return Provenance::New;
        }
        // A copy that keeps its times is born after its last change, until a node runs on it.
        #[expect(clippy::disallowed_methods, reason = "it is the same in every run")]
        let is_born_late = || {
            let file = fs::metadata(self.catalogue_file(LOG_FILE))?;
            io::Result::Ok(file.created()? > file.modified()?)
        };
        match fs::read(self.catalogue_file(IDENTITY_FILE)) {
            Ok(noted) => match (self.identity().ok()).and_then(|it| noted.strip_prefix(&*it)) {
                Some([]) => Provenance::Original,
                Some(STALE_MARK) => Provenance::Stale,
                _ => Provenance::Copy,
            },
            // An earlier release noted nothing.
            Err(_) if !is_born_late().unwrap_or(false) => Provenance::Original,
            Err(_) => {
                let _only_a_hint = private_file(&self.catalogue_file(IDENTITY_FILE));
                Provenance::Copy
            }
        }
    }

    /// Notes that the log has become part of the running cluster. If a note is lost, the log is
    /// only trusted less at the next start.
    pub fn note_catalogue_ready(&self, is_stale: bool, damaged_bytes: u64) -> io::Result<()> {
        self.note_identity(is_stale && self.catalogue_provenance() != Provenance::Original)?;
        if !is_stale && self.repaired_bytes() != Some(damaged_bytes) {
            let path = self.catalogue_file(REPAIRED_FILE);
            write_private(&path, damaged_bytes.to_string().as_bytes())?;
        }
        Ok(())
    }

    fn note_identity(&self, is_stale: bool) -> io::Result<()> {
        let mut identity = self.identity()?;
        if is_stale {
            identity.extend(STALE_MARK);
        }
        let path = self.catalogue_file(IDENTITY_FILE);
        if !fs::read(&path).is_ok_and(|noted| noted == identity) {
            write_private(&path, &identity)?;
        }
        Ok(())
    }

    fn identity(&self) -> io::Result<Vec<u8>> {
        let path = fs::canonicalize(self.catalogue_file(LOG_FILE))?;
        let log = fs::metadata(&path)?;
        let born = log
            .created()
            .ok()
            .and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let (inode, born_ns) = (log.ino(), born.unwrap_or_default().as_nanos());
        Ok(format!(
            "regraft identity 1\n{}\n{inode} {born_ns}\n",
            path.display()
        )
        .into())
    }

    fn catalogue_file(&self, name: &str) -> PathBuf {
        self.path_of(GroupId::CATALOGUE).join(name)
    }
}
