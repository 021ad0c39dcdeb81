//! The founding token: the one sign that a set of keys has never had a cluster.
//!
//! An empty data folder cannot tell a first start from a wipe. So nodes found a cluster without some of the
//! listed ones only if each has the token. It is made with the keys, and whoever sees the cluster removes it.
//!
//! A copy of the keys that was put away earlier still has it, so it also expires. And a node that sees
//! the cluster leaves a mark beside its keys, which no other copy's token overrules.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use nix::unistd::{AccessFlags, access};
use regraft_runtime::fs::sync_all;
use regraft_runtime::time::wall_clock;

use super::{Cluster, write_private};

/// It holds the time at which it expires, in seconds since 1970.
const FILE_NAME: &str = "founding-token";
/// It holds the ID of the cluster, since new keys may be copied into an old folder.
const MARK_NAME: &str = "founded";
const LIFE: Duration = Duration::from_secs(24 * 3600);

fn now() -> Duration {
    wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// Puts a new one among the keys in `dir`.
pub(super) fn issue(dir: &Path) -> io::Result<()> {
    let text = format!("{}\n", (now() + LIFE).as_secs());
    write_private(&dir.join(FILE_NAME), text.as_bytes())
}

impl Cluster {
    fn token_path(&self) -> PathBuf {
        self.keys_dir().join(FILE_NAME)
    }

    /// One that this process could not remove does not count: it may have been used.
    pub(crate) fn has_founding_token(&self) -> bool {
        let text = std::fs::read_to_string(self.token_path()).unwrap_or_default();
        let is_current = |end: u64| now().as_secs() < end;
        text.trim().parse().is_ok_and(is_current)
            && access(&self.keys_dir(), AccessFlags::W_OK).is_ok()
    }

    /// Whether a node has seen this cluster with this copy of the keys.
    pub(crate) fn is_marked_as_founded(&self) -> bool {
        std::fs::read_to_string(self.keys_dir().join(MARK_NAME)).is_ok_and(|it| it == self.id())
    }

    /// For a node that has learnt that the cluster exists.
    pub(crate) fn mark_as_founded(&self) {
        self.spend_founding_token();
        if !self.is_marked_as_founded() {
            let _may_be_read_only =
                write_private(&self.keys_dir().join(MARK_NAME), self.id().as_bytes());
        }
    }

    /// For whoever has learnt that the cluster exists.
    pub(crate) fn spend_founding_token(&self) {
        let _gone_or_void = std::fs::remove_file(self.token_path())
            .and_then(|()| sync_all(&std::fs::File::open(self.keys_dir())?));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse_hosts;

    fn init(dir: &Path) -> Cluster {
        Cluster::init(dir, parse_hosts("ant\nbee\ncat").unwrap()).unwrap()
    }

    #[test]
    fn a_spent_token_does_not_come_back_with_a_second_init() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = init(dir.path());
        assert!(cluster.has_founding_token());
        cluster.spend_founding_token();
        assert!(!init(dir.path()).has_founding_token());
    }

    #[test]
    fn an_expired_or_damaged_token_does_not_count() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = init(dir.path());
        for text in [&now().as_secs().to_string(), "", "soon"] {
            std::fs::write(cluster.token_path(), text).unwrap();
            assert!(!cluster.has_founding_token(), "{text}");
        }
    }
}
