//! Gathers all that a circuit's regions will ever have: each is halted, drained, weighed and checked. No clock ends
//! that. It comes before each cut, and before the final result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_node::{Client, Error, GroupSpec, Vouched};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{Generations, GroupId, quorum};
use tokio::time::{sleep, timeout};

use super::{Owner, RETRY};
use crate::blocking::side_by_side;
use crate::following::Following;
use crate::line::Region;
use crate::weighing::drain;

/// How long a steward may be silent before it gets a deputy, and replicas before they count as away.
const SILENCE: Duration = Duration::from_secs(2);
/// A drain begins anew after this, since its deputy may have gone too.
const DRAINING: Duration = Duration::from_secs(15);

/// How far the regions are gathered. Clones share that.
#[derive(Clone, Default)]
pub(super) struct Gathered {
    /// Those that are, each with the seats and the generations that it had by then.
    whole: Arc<Mutex<BTreeMap<GroupId, (GroupSpec, Generations)>>>,
    /// Those that are but for what absent holders may have.
    level: Arc<Mutex<BTreeSet<GroupId>>>,
}

/// How most replicas of a group answer. Control takes some seconds to find that they do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Attendance {
    Away,
    Serving,
    /// All answer, but too few could catch up, and the others go on without that. They vouch for nothing.
    Stale,
}

async fn attendance(client: Client, id: GroupId) -> Attendance {
    let Ok(group) = client.locate(id).await else {
        return Attendance::Away;
    };
    let asks = group.replicas.iter().map(|it| client.group_status(it, id));
    let (mut answers, needed) = (
        FuturesUnordered::from_iter(asks),
        quorum(group.replicas.len()),
    );
    let (mut ready, mut fresh) = (0, 0);
    while let Some(answer) = answers.next().await {
        ready += usize::from(answer.as_ref().is_ok_and(|it| it.ready));
        fresh += usize::from(answer.is_ok_and(|it| it.ready && !it.stale));
        if fresh == needed {
            return Attendance::Serving;
        }
    }
    // One that is away may have what stale ones have lost.
    match ready == group.replicas.len() {
        true => Attendance::Stale,
        false => Attendance::Away,
    }
}

impl Following {
    /// Gathers `region`, whose steward gets a deputy after so much `silence`. It fails only if this process cannot check it.
    async fn gather(
        &self,
        region: &Region,
        silence: Duration,
        gathered: &Gathered,
    ) -> anyhow::Result<()> {
        let look = || async {
            match self.look(region).await {
                Err(cause) if cause.is::<Error>() => Ok(Vouched::ByMinority),
                looked => looked,
            }
        };
        let keep_up = || async {
            loop {
                sleep(RETRY).await;
                if let Err(cause) = look().await {
                    return cause;
                }
            }
        };
        loop {
            let seats = self.client.current(region.spec());
            let drained = timeout(DRAINING, drain(&self.client, &seats, silence));
            let drained = tokio::select! {
                biased;
                drained = self.capacity.ask(drained) => drained,
                cause = keep_up() => return Err(cause),
            };
            let (vouched, halted) =
                drained.unwrap_or((Vouched::ByMinority, Generations::default()));
            match look().await?.min(vouched) {
                Vouched::ByMinority => {}
                Vouched::BySurvivors => _ = gathered.level.lock().insert(seats.id),
                Vouched::ByAll => {
                    gathered.whole.lock().insert(seats.id, (seats, halted));
                    return Ok(());
                }
            }
            sleep(RETRY).await;
        }
    }
}

impl Owner {
    /// The regions that it follows and has yet to gather, unless they are gone.
    fn open_regions(&self) -> Vec<Arc<Region>> {
        let line = self.following.checked.line();
        let (gathered, gone) = (self.gathered.whole.lock(), self.following.gone.lock());
        let is_open = |id| line.rounds > 0 && !gathered.contains_key(&id) && !gone.contains(&id);
        let open = (line.regions.iter()).filter(|it| it.group().is_some_and(is_open));
        open.cloned().collect()
    }

    /// The groups that [rounds have left behind](super::late) and that may have more, unless they are gone.
    pub(super) fn left_groups(&self) -> Vec<GroupId> {
        let mut groups = self.unsettled.groups();
        groups.retain(|it| !self.following.gone.lock().contains(it));
        groups
    }

    /// The groups of any round that may have saved diffs which it has not checked.
    pub(crate) fn ungathered_groups(&self) -> Vec<GroupId> {
        let own = self.open_regions().into_iter().filter_map(|it| it.group());
        own.chain(self.left_groups()).collect()
    }

    /// Whether it has all of its regions that the replicas have which are there.
    pub(crate) fn is_level(&self) -> bool {
        let is_level = |it: &Arc<Region>| self.gathered.level.lock().contains(&it.spec().id);
        self.open_regions().iter().all(is_level)
    }

    /// The least of any ungathered group, if there are any.
    pub(crate) async fn attendance(&self) -> Option<Attendance> {
        let client = self.following.client_with(SILENCE);
        let all = (self.ungathered_groups().into_iter()).map(|it| attendance(client.clone(), it));
        side_by_side(Vec::from_iter(all)).await.into_iter().min()
    }

    /// Returns once it has checked the gain of all the diffs that any round has saved, or will.
    pub(crate) async fn gather(&self) -> anyhow::Result<()> {
        // Halted regions would take no late gain.
        self.unsettled.settle(&self.left_groups()).await;
        let left = self.mandate.moments.borrow().cutoff - Instant::now();
        let silence = (left / 4).clamp(RETRY / 2, SILENCE);
        let gather = |region: Arc<Region>| {
            let (following, gathered) = (self.following.clone(), self.gathered.clone());
            async move { following.gather(&region, silence, &gathered).await }
        };
        let all = Vec::from_iter(self.open_regions().into_iter().map(gather));
        side_by_side(all).await.into_iter().collect()
    }

    /// The regions that it follows and has gathered, as control needs them to [end](regraft_control::Command::Conclude) them.
    pub(crate) fn halts(&self) -> Vec<(GroupId, Generations)> {
        let (line, gathered) = (self.following.checked.line(), self.gathered.whole.lock());
        let groups = line.regions.iter().filter_map(|it| it.group());
        Vec::from_iter(groups.filter_map(|it| Some((it, gathered.get(&it)?.1))))
    }

    /// Asks control where `group` is, and takes it for ungathered if it has gone on elsewhere meanwhile.
    pub(crate) async fn confirm_seats(&self, group: GroupId) {
        if self.gathered.whole.lock().contains_key(&group) {
            let seats = self.following.client.locate(group).await.ok();
            (self.gathered.whole.lock())
                .retain(|&id, it| id != group || Some(&it.0) == seats.as_ref());
        }
    }
}
