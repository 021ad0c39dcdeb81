//! A claim of memory ends with the connection that last made it, so a killed process keeps no room.

use std::sync::OnceLock;

use regraft_runtime::random::random;
use regraft_store::GroupId;

use super::Host;

/// Tells the claims of one connection from those of others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ClaimantId(u64);

/// The caller on one connection. Dropping it gives back its claims.
#[derive(Default)]
pub(crate) struct Claimant(OnceLock<(Host, ClaimantId)>);

impl Claimant {
    /// Makes any claim of `group` on `host` its own.
    pub(super) fn own(&self, host: &Host, group: GroupId) {
        let (_, id) = self.0.get_or_init(|| (host.clone(), ClaimantId(random())));
        host.0.room.tie(group, *id);
    }
}

impl Drop for Claimant {
    fn drop(&mut self) {
        if let Some((host, id)) = self.0.get() {
            host.0.room.release(*id);
        }
    }
}
