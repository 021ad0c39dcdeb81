//! What a search has yet to hear from its groups when it is over, and how that is gathered with no cutoff.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_node::{Client, GroupStatus, Vouched};
use regraft_store::{Generations, GroupId, MAX_REPLICAS, Seat, quorum};
use tokio::time::{sleep, timeout};

use super::{Owner, RETRY, WEIGHING};
use crate::blocking::side_by_side;
use crate::following::COUNTS_PATIENCE;
use crate::line::Region;
use crate::weighing::drain;

/// How long a steward may be silent before it gets a deputy, and replicas before they count as away.
const SILENCE: Duration = Duration::from_secs(2);

/// Whether the replicas of a group answer, and most of them so that it `holds`.
async fn are_most(client: Client, id: GroupId, holds: fn(&GroupStatus) -> bool) -> bool {
    let Ok(group) = client.locate(id).await else {
        return false;
    };
    let asks = group.replicas.iter().map(|it| client.group_status(it, id));
    let answers = FuturesUnordered::from_iter(asks);
    let fitting = answers.filter(|it| std::future::ready(it.as_ref().is_ok_and(holds)));
    let needed = quorum(group.replicas.len());
    fitting.take(needed).count().await == needed
}

impl Owner {
    /// The groups of ended regions that may have diffs which it has not carried on.
    pub(crate) fn unsettled_groups(&self) -> Vec<GroupId> {
        self.unsettled.groups()
    }

    /// Those, and the groups of the regions that it follows, unless it has all of these.
    pub(crate) fn unweighed_groups(&self) -> BTreeSet<GroupId> {
        let (line, is_complete) = (self.following.checked.line(), self.searched().is_complete);
        let own = line.regions.iter().filter(|_| !is_complete);
        (own.filter_map(|it| it.group())
            .chain(self.unsettled_groups()))
        .collect()
    }

    /// Whether it has all that the regions which it follows have saved.
    pub(crate) fn has_weighed_all(&self) -> bool {
        self.searched().is_complete || self.following.checked.line().rounds == 0
    }

    /// Whether some group on its way may have gone on without a holder.
    pub(crate) fn has_moved_seats(&self) -> bool {
        let way = self.following.way();
        let moves = (0..MAX_REPLICAS as u8).map(|it| Generations::default().with_moved(Seat(it)));
        let has_moved = |&id| {
            moves
                .clone()
                .any(|it| self.following.client.knows_seats(id, &it))
        };
        way.iter().any(has_moved)
    }

    /// Whether an ended region has had absent holders. The searched ones must then stay open for what those have.
    pub(super) async fn may_get_late_gain(&self) -> bool {
        let (groups, control) = (self.unsettled_groups(), self.following.client.control());
        if groups.is_empty() {
            return false;
        }
        let brief = timeout(COUNTS_PATIENCE, control.circuit(self.mandate.fence.circuit)).await;
        let absences = brief.ok().and_then(Result::ok).map(|it| it.absences);
        absences.is_some_and(|all| groups.iter().any(|it| all.contains_key(it)))
            || !self.hears_majorities(&groups).await
    }

    /// Whether most replicas of each of these `groups` answer. Control takes some seconds to find that they do not.
    pub(crate) async fn hears_majorities(&self, groups: &[GroupId]) -> bool {
        !self.ask_most(groups, |it| it.ready).await.contains(&false)
    }

    /// Whether one of them goes on stale, as four replicas do after a restart. It cannot be [gathered](Owner::gather).
    pub(crate) async fn hears_stale_majority(&self, groups: &[GroupId]) -> bool {
        (self.ask_most(groups, |it| it.ready && it.stale).await).contains(&true)
    }

    async fn ask_most(&self, groups: &[GroupId], holds: fn(&GroupStatus) -> bool) -> Vec<bool> {
        let client = self.following.client_with(SILENCE);
        let all = groups.iter().map(|&it| are_most(client.clone(), it, holds));
        side_by_side(Vec::from_iter(all)).await
    }

    /// Returns once it has checked the gain of all the diffs that those `ended` groups and the searched ones have saved.
    pub(crate) async fn gather(&self, ended: &[GroupId]) {
        self.unsettled.settle(ended).await;
        let gather = |region: &Arc<Region>| {
            let (it, region) = (self.following.clone(), region.clone());
            async move {
                let Some(spec) = region.spec.get() else {
                    return;
                };
                while !it.gone.lock().contains(&spec.id) {
                    let drained = timeout(WEIGHING, drain(&it.client, spec, SILENCE));
                    if it.capacity.ask(drained).await == Ok(Vouched::ByAll)
                        && it.look(&region).await.ok() == Some(Vouched::ByAll)
                    {
                        return;
                    }
                    sleep(RETRY).await;
                }
            }
        };
        let all = Vec::from_iter(self.following.checked.line().regions.iter().map(gather));
        side_by_side(all).await;
        let searched = &mut *self.searched.lock();
        searched.is_complete = searched.is_open;
    }
}
