//! The founding token: the one sign that a set of keys has never had a cluster.
//!
//! An empty data folder cannot tell a first start from a wipe. So nodes found a cluster without some of the
//! listed ones only if each has the token. It is made with the keys, and whoever sees the cluster removes it.
//!
//! A copy of the keys that was put away earlier still has it, so it also expires. And a node that sees
//! the cluster leaves a mark beside its keys, which no other copy's token overrules. It names the voters, so that
//! wiped nodes know if the cluster may live on outside the cluster file.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use nix::unistd::{AccessFlags, access};
use regraft_controller::split_contact;
use regraft_runtime::fs::sync_all;
use regraft_runtime::time::wall_clock;

use super::{Cluster, write_private};

/// It holds the time at which it expires, in seconds since 1970.
const FILE_NAME: &str = "founding-token";
/// Its first line is the ID of the cluster, since new keys may be copied into an old folder. Each other names a voter.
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

    /// The voters in the mark, if a node has seen this cluster with this copy of the keys.
    pub(crate) fn marked_voters(&self) -> Option<BTreeSet<String>> {
        let text = std::fs::read_to_string(self.keys_dir().join(MARK_NAME)).ok()?;
        let mut words = text.split_whitespace();
        (words.next() == Some(self.id())).then(|| words.map(Into::into).collect())
    }

    /// The voters that the cluster has been seen with from this machine, and that the file does not list.
    pub(crate) fn unlisted_voters(&self) -> BTreeSet<String> {
        let mut voters = self.marked_voters().unwrap_or_default();
        voters.retain(|voter| self.members().iter().all(|it| it.name.as_str() != voter));
        voters.extend(self.hints().lines().map(|it| split_contact(it).0.into()));
        voters
    }

    /// For a node that has learnt that the cluster exists, with these `voters`. It fails if the keys are read-only.
    pub(crate) fn mark_as_founded(&self, voters: &BTreeSet<String>) -> io::Result<()> {
        self.spend_founding_token();
        if self
            .marked_voters()
            .is_some_and(|it| it.is_superset(voters))
        {
            return Ok(());
        }
        let lines = [self.id()]
            .into_iter()
            .chain(voters.iter().map(String::as_str));
        let text = String::from_iter(lines.map(|it| format!("{it}\n")));
        write_private(&self.keys_dir().join(MARK_NAME), text.as_bytes())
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
