//! Gives one of a node's groups a spare, and keeps that level with it.

use std::time::Duration;

use futures_util::future::join_all;
use regraft_node::{Client, GroupHandle, GroupSpec, GroupStatus, NodeName};
use regraft_runtime::time::Instant;
use regraft_store::{Extent, GroupId, SAVED_COPIES};

use super::attendance::have_room;
use super::copy::{Progress, extent, found_spare, input_gates, is_level};
use crate::regions::{ROLL_CALL_GAP, Timeouts};

/// What each running replica in an earlier seat is given to do the same.
const SENIORS_TURN: Duration = Duration::from_secs(30);
/// The rest after a failure doubles within these, since each may leave an unused group behind.
const RESTS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));
/// The pause after no better place was found.
const RETRY: Duration = Duration::from_secs(10);
/// A spare that is level is asked again after so long, in case its disks have been replaced.
const DOUBT: Duration = Duration::from_secs(300);

/// A node exits if its disk fills. So one that gets a spare must have room for so many such, which may be on their
/// way at once, and for so many bytes of other work.
const DISK_MARGIN: (u64, u64) = (16, 256 << 20);

/// What is known of one of this node's groups and its copies, without asking them.
#[derive(Clone, PartialEq)]
pub(super) struct Situation {
    /// The group itself, or the one that it is a spare of.
    pub original: GroupId,
    /// The [version](GroupStatus::version) of this node's replica.
    pub version: u64,
    /// How many replicas the group has left, and how many it or a copy should have.
    pub left: usize,
    pub wanted: usize,
    /// The running replicas in earlier seats.
    pub seniors: u32,
    /// The other copies that can save, each with how many replicas it has left. The strongest is first.
    pub copies: Vec<(GroupSpec, usize)>,
    /// The nodes on which a replica of the group or of any copy is gone.
    pub gone: Vec<NodeName>,
}

/// What this node has done for one of its groups.
#[derive(Default)]
pub(super) struct Care {
    progress: Progress,
    timeouts: Timeouts,
    /// The last version of the replica that a spare has had all of.
    covered: Option<u64>,
    /// The last situation that was seen to, and when to look again if it stays.
    settled: Option<(Situation, Instant)>,
    /// What the replica had when that was first missed in a spare, its version, and when that was.
    owed: Option<(Extent, u64, Instant)>,
    /// The last rest after a failure, and when it ends.
    rest: Option<(Duration, Instant)>,
}

impl Care {
    pub fn is_due(&self, situation: &Situation) -> bool {
        let now = Instant::now();
        (self.settled.as_ref()).is_none_or(|(last, end)| last != situation || *end <= now)
            && self.rest.is_none_or(|(_, end)| end <= now)
    }

    pub async fn take(&mut self, client: &Client, group: &GroupHandle, situation: Situation) {
        match self.protect(client, group, &situation).await {
            Ok(pause) => {
                (self.settled, self.rest) = (Some((situation, Instant::now() + pause)), None);
            }
            Err(cause) => {
                tracing::debug!(group = %group.id(), "cannot copy to a spare yet: {cause:#}");
                let rest = self.rest.map_or(RESTS.0, |(last, _)| RESTS.1.min(2 * last));
                self.rest = Some((rest, Instant::now() + rest));
            }
        }
    }

    /// Brings a spare level, or leaves that to a senior. Returns when to look again if nothing changes.
    async fn protect(
        &mut self,
        client: &Client,
        group: &GroupHandle,
        situation: &Situation,
    ) -> anyhow::Result<Duration> {
        let status = group.status();
        let now = (
            extent(group, &status).await?,
            status.version,
            Instant::now(),
        );
        let (own, version, since) = *self.owed.get_or_insert(now);
        let (mut most, mut behind) = (situation.left, None);
        let mut is_awaited = false;
        for (copy, left) in &situation.copies {
            let statuses = statuses(client, copy).await;
            // After three lost disks, a spare can have more diffs than its group and yet lack some. So the
            // replica whose turn it is copies whatever is new to it.
            let do_counts_tell = |it: &GroupStatus| {
                let is_covered =
                    (self.covered).map_or(it.stats.saved == own.diffs, |it| it == version);
                let is_first = situation.seniors == 0 && situation.original == group.id();
                is_covered || !is_first || it.stats.is_halting
            };
            let is_level = statuses
                .iter()
                .any(|it| is_level(it, &own) && do_counts_tell(it));
            let open = (statuses.iter()).filter(|it| it.is_serving() && !it.stats.is_halting);
            if is_level || (open.count() >= SAVED_COPIES && copy.id != situation.original) {
                (most, behind) = (most.max(*left), (!is_level).then(|| copy.clone()));
                break;
            }
            // Replicas that are away count as gone soon enough, and a whole group soon catches up.
            let is_starting = *left == copy.replicas.len() && statuses.iter().any(|it| !it.ready);
            is_awaited |= copy.id != situation.original && (statuses.len() < *left || is_starting);
        }
        let is_weak = most < situation.wanted;
        if !is_weak && behind.is_none() {
            (self.owed, self.covered) = (None, Some(version));
            return Ok(DOUBT * u32::from(version >= situation.version));
        }
        let wait = (SENIORS_TURN * situation.seniors).saturating_sub(since.elapsed());
        if !wait.is_zero() {
            return Ok(wait);
        }
        if is_weak && !is_awaited {
            behind =
                (found_stronger(client, group, situation, most, &self.timeouts).await?).or(behind);
        }
        if let Some(spare) = behind {
            self.progress.copy(client, group, &spare).await?;
            (self.owed, self.covered) = (None, Some(version));
        }
        Ok(if is_weak { RETRY } else { DOUBT })
    }
}

async fn statuses(client: &Client, group: &GroupSpec) -> Vec<GroupStatus> {
    let client = client.with_patience(ROLL_CALL_GAP);
    let calls = (group.replicas.iter()).map(|node| client.group_status(node, group.id));
    join_all(calls).await.into_iter().flatten().collect()
}

/// Founds a spare of `group`, if the catalogue answers and more than `most` sound nodes would hold it.
async fn found_stronger(
    client: &Client,
    group: &GroupHandle,
    situation: &Situation,
    most: usize,
    timeouts: &Timeouts,
) -> anyhow::Result<Option<GroupSpec>> {
    let gates = input_gates(group).await?;
    let reserve = async {
        let hasty = client.with_patience(ROLL_CALL_GAP);
        hasty.read_catalogue_even_if_stale().await?;
        client.reserve(gates).await
    };
    let berth = (reserve.await)
        .inspect_err(|cause| tracing::debug!(group = %group.id(), %cause, "no place for a spare"));
    let Some(berth) = (berth.ok()).filter(|it| it.sound_nodes(&situation.gone) > most) else {
        return Ok(None);
    };
    let bytes = DISK_MARGIN.0 * group.status().stats.disk_bytes + DISK_MARGIN.1;
    if !have_room(client, berth.nodes(), bytes).await {
        tracing::debug!(group = %group.id(), "a disk is too full for a spare");
        return Ok(None);
    }
    let client = client.with_berth(Some(berth.into()));
    let spare = found_spare(&client, group, situation.original, timeouts).await?;
    let (job, name) = (&group.listing().job, &group.listing().name);
    tracing::warn!(job, name, spare = %spare.id, "a group that has lost replicas gets a spare");
    Ok(Some(spare))
}
