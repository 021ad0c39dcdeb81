//! The nodes through which a process first reaches control.
//!
//! A cluster may outlive every node of its file. So clients note the voters that it does not list, in a
//! file beside it. That is only a hint: it may be missing, old or unwritable.

use std::path::PathBuf;

use regraft_controller::Overview;

use super::{Cluster, Member, write_private};

/// It has one contact on each line.
const FILE_NAME: &str = "last-voters";

impl Cluster {
    fn hints_path(&self) -> PathBuf {
        self.path.with_file_name(FILE_NAME)
    }

    pub(super) fn hints(&self) -> String {
        std::fs::read_to_string(self.hints_path()).unwrap_or_default()
    }

    pub(crate) fn contacts(&self) -> Vec<String> {
        let listed = self.members().iter().map(Member::contact);
        listed.chain(self.hints().lines().map(Into::into)).collect()
    }

    /// Those of its [contacts](Self::contacts) that may vote.
    pub(crate) fn candidates(&self) -> Vec<String> {
        let listed = self.members().iter().filter(|it| it.store);
        let listed = listed.map(Member::contact);
        listed.chain(self.hints().lines().map(Into::into)).collect()
    }

    /// Notes for later processes that the cluster exists, and the voters of `overview`.
    pub fn remember(&self, overview: &Overview) {
        self.spend_founding_token();
        let listed = Vec::from_iter(self.members().iter().map(Member::contact));
        let unlisted = overview
            .voters
            .iter()
            .filter(|it| !listed.contains(&it.address));
        let text = String::from_iter(unlisted.map(|it| format!("{}\n", it.address)));
        if text != self.hints() {
            let _only_a_hint = write_private(&self.hints_path(), text.as_bytes());
        }
    }
}
