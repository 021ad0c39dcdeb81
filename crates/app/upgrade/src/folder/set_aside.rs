//! The folder `deleted`, into which 0.3.0 moved a deleted job's groups and libraries, each dated by its own time.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use regraft_runtime::fs::{modified, sync_all};
use regraft_runtime::time::wall_clock;
use regraft_store::{BlobId, GroupId};

use super::{GROUPS_FOLDER, Log, OldFolder, is_opened, log_bytes, paths_in};

pub(super) const FOLDER: &str = "deleted";
/// Begins the extension of a folder that has made way for one with a longer log.
const SHORTER: &str = "shorter";
/// The IDs of groups, and the marks of deleted ones, follow it in the file `inputs`.
const INPUTS_TITLE: &[u8] = b"regraft input 1\n";

/// What stands for the deletion of `group` in the file `inputs`, which no purge has touched.
pub(crate) fn deletion_mark(group: GroupId) -> GroupId {
    GroupId(BlobId::of(&[b"deleted", &group.0[..]].concat()).0)
}

/// That in a group's `folder`, which may be set aside or not.
pub(super) fn log_in(folder: &Path) -> Log {
    let age = modified(folder).map(|it| wall_clock().duration_since(it).unwrap_or_default());
    let is_aside = folder.parent().is_some_and(|it| it.ends_with(FOLDER));
    Log {
        bytes: log_bytes(folder),
        aside_ms: is_aside.then(|| age.unwrap_or_default().as_millis() as u64),
        has_missed: ["missed", "lacking"]
            .iter()
            .any(|it| folder.join(it).exists()),
    }
}

impl OldFolder {
    /// Those in the file `inputs`, among which are IDs too.
    pub(super) fn marks(&self) -> Option<BTreeSet<GroupId>> {
        let bytes = fs::read(self.path.join("inputs")).ok()?;
        let (ids, _torn) = bytes.strip_prefix(INPUTS_TITLE)?.as_chunks();
        Some(ids.iter().copied().map(GroupId).collect())
    }

    /// Moves all that is set aside back among the groups and libraries, since control now says what is hidden.
    /// Of a group that is in both places, the longer log is used. The other need not be a part of it, so it stays aside.
    pub fn bring_back(&self) -> io::Result<()> {
        let aside = self.path.join(FOLDER);
        let [groups, libraries] = [GROUPS_FOLDER, "libraries"].map(|it| self.path.join(it));
        let mut paths = paths_in(&aside)?;
        paths.retain(|it| {
            !(it.extension()).is_some_and(|it| it.to_string_lossy().starts_with(SHORTER))
        });
        for path in &paths {
            let home = if path.is_dir() { &groups } else { &libraries };
            let target = home.join(path.file_name().expect("it is in a folder"));
            if path.is_file() || !target.exists() {
                fs::rename(path, target)?;
            } else if !is_opened(&target) && log_bytes(path) > log_bytes(&target) {
                let mut names = (0..).map(|it| path.with_extension(format!("{SHORTER}-{it}")));
                let free = names.find(|it| !it.exists());
                fs::rename(&target, free.expect("there is no end to them"))?;
                fs::rename(path, target)?;
            }
        }
        let _unless_something_is_left = fs::remove_dir(aside);
        let mut changed = [groups, libraries]
            .into_iter()
            .filter(|_| !paths.is_empty());
        changed.try_for_each(|it| sync_all(&File::open(it)?))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use regraft_store::ClusterTag;

    use super::*;

    #[test]
    fn the_longer_of_two_logs_counts_with_its_date_and_an_empty_one_does_not() {
        let dir = tempfile::tempdir().unwrap();
        let (both, empty) = (GroupId([1; 16]), GroupId([2; 16]));
        let logs = [
            (GROUPS_FOLDER, both, "a"),
            (FOLDER, both, "ab"),
            (GROUPS_FOLDER, empty, ""),
        ];
        for (place, group, log) in logs {
            let folder = dir.path().join(format!("{place}/{group}"));
            fs::create_dir_all(&folder).unwrap();
            fs::write(folder.join("log"), log).unwrap();
            let since = wall_clock() - Duration::from_secs(86_400);
            File::open(folder).unwrap().set_modified(since).unwrap();
        }
        fs::create_dir(dir.path().join("libraries")).unwrap();
        let folder = OldFolder {
            path: dir.path().into(),
            node: "node".into(),
            cluster: ClusterTag::of("cluster"),
        };
        let found = || {
            let logs = folder.holdings().unwrap().logs.into_iter();
            Vec::from_iter(
                logs.map(|(id, it)| (id, it.bytes, it.aside_ms.map(|it| it / 86_400_000))),
            )
        };
        assert_eq!(found(), [(both, 2, Some(1))]);
        folder.bring_back().unwrap();
        assert_eq!(found(), [(both, 2, None)]);
        folder.bring_back().unwrap();
        let shorter = dir.path().join(format!("{FOLDER}/{both}.shorter-0/log"));
        assert_eq!(fs::read(shorter).unwrap(), b"a");
    }
}
