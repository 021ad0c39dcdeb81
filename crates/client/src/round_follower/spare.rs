//! Saves what the client has checked of a lost group in a spare one.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Context;
use regraft_circuit::Circuit;
use regraft_diff::{Placed, Rank, Selection};
use regraft_job::RoundId;
use regraft_node::GroupSpec;
use regraft_owner::Region;
use regraft_owner::regions::{NewSpare, Site, warn_of_no_spare};
use regraft_store::{Batch, GroupId, Record};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, block_in_place};

use crate::subject::Subject;

/// About how many diffs are in memory at once.
const DIFFS_AT_ONCE: usize = 1_024;

/// The spares of one circuit.
#[derive(Default)]
pub(super) struct Spares {
    /// For each lost group, the selection that its spare leads to, and its task until that has succeeded.
    lost: HashMap<GroupId, (Option<Rank>, JoinSet<anyhow::Result<()>>)>,
    /// The task for the groups that were left before some round.
    left: (Option<RoundId>, JoinSet<()>),
}

/// The groups that one circuit has left.
#[derive(Clone)]
pub(super) struct LeftGroups {
    pub site: Site,
    pub subject: Arc<Subject>,
    /// The circuit's own group.
    pub home: GroupId,
    /// Those that nobody could copy. It is locked while spares are saved, so that no group gets two.
    unsaved: Arc<Mutex<HashSet<GroupId>>>,
}

impl LeftGroups {
    pub fn new(site: Site, subject: Arc<Subject>, home: GroupId) -> Self {
        Self {
            site,
            subject,
            home,
            unsaved: Arc::default(),
        }
    }

    pub fn groups(&self) -> Vec<GroupSpec> {
        let left = self.site.feed.course(self.home).rounds.left_groups();
        left.into_iter().map(|(group, _)| group).collect()
    }

    /// Saves a spare of each that is out of reach, and has none within reach.
    pub async fn save(&self) {
        let (site, subject, mut unsaved) = (&self.site, &self.subject, self.unsaved.lock().await);
        for (group, pick) in site.spare_left_groups(self.home).await {
            if let Err(cause) = copy_kept(site, subject, self.home, (&group, pick)).await {
                tracing::debug!("cannot copy {}: {cause:#}", subject.name);
                if unsaved.insert(group.id) {
                    warn_of_no_spare(&subject.name, &group);
                }
            }
        }
    }
}

impl Spares {
    /// Copies the groups out of reach that were `left` before `round`, unless that is under way.
    pub fn begin_left(&mut self, left: &LeftGroups, round: Option<RoundId>) {
        if self.left.0 != round || self.left.1.is_empty() {
            let left = left.clone();
            self.left = (round, JoinSet::new());
            self.left.1.spawn(async move { left.save().await });
        }
    }

    /// Copies `region` as far as it has been checked by now, unless that has been begun. The circuit's
    /// own group is `home`.
    pub fn begin(
        &mut self,
        (site, subject): (&Site, &Subject),
        home: GroupId,
        region: &Arc<Region>,
    ) {
        let frame = (region.spec().id == home).then(|| subject.encoded_frame());
        let (name, frame) = (&subject.name, frame.unwrap_or_default());
        let (group, follower) = (region.spec().id, region.follower.read());
        if (self.lost.get(&group)).is_none_or(|(best, _)| *best != follower.best()) {
            let (site, region, mut task) = (site.clone(), region.clone(), JoinSet::new());
            let (name, chain) = (name.to_owned(), follower.chain().to_vec());
            task.spawn(async move {
                let copied = copy(&site, &region, (&name, &frame), &chain).await;
                copied
                    .inspect_err(|cause| tracing::warn!("cannot save a spare of {name}: {cause:#}"))
            });
            self.lost.insert(group, (follower.best(), task));
        }
    }

    /// Waits for those of `groups`. One that fails is forgotten, so that it can be begun again.
    pub async fn are_saved(&mut self, groups: &[GroupId]) -> bool {
        for group in groups {
            if let Some((_, task)) = self.lost.get_mut(group)
                && let Some(Err(_) | Ok(Err(_))) = task.join_next().await
            {
                self.lost.remove(group);
            }
        }
        self.left.1.join_next().await;
        groups.iter().all(|group| self.lost.contains_key(group))
    }
}

/// Saves the way to `pick` of a `group` that `subject` has left, from what the client has kept of it.
pub(crate) async fn copy_kept(
    site: &Site,
    subject: &Subject,
    home: GroupId,
    (group, pick): (&GroupSpec, Option<Rank>),
) -> anyhow::Result<()> {
    let (name, kept) = (&subject.name, &subject.retained);
    if let Some(frame) = kept.frame(group.id) {
        let empty = Arc::new(Circuit::new(subject.line().regions[0].root.circuit().wires));
        let spare = NewSpare::found(site, name, (&empty, frame)).await?;
        return Ok(spare.announce(home, None).await?);
    }
    let region = kept.region(group.id).or(subject.carried_copy(group).await);
    let region = region.context("it has not been kept")?;
    let mut chain = block_in_place(|| region.follower.read().chain().to_vec());
    while chain.last().map(Selection::rank) != pick {
        chain.pop().context("its pick has not been kept")?;
    }
    let frame = (group.id == home).then(|| subject.encoded_frame());
    copy(site, &region, (name, &frame.unwrap_or_default()), &chain).await
}

async fn copy(
    site: &Site,
    region: &Region,
    (name, frame): (&str, &[u8]),
    chain: &[Selection],
) -> anyhow::Result<()> {
    let spare = NewSpare::found(site, name, (region.root.circuit(), frame)).await?;
    let added = Vec::from_iter(chain.iter().flat_map(|selection| &selection.added));
    let mut sent = HashSet::new();
    for ids in added.chunks(DIFFS_AT_ONCE) {
        let diffs: anyhow::Result<Vec<Placed>> = block_in_place(|| {
            let follower = region.follower.read();
            let ledger = follower.ledger();
            let placed = |&&id| Ok(ledger.placed(ledger.find(id)?.context("a diff is unknown")?)?);
            ids.iter().map(placed).collect()
        });
        let diffs = diffs?;
        spare
            .save(Batch::of_diffs(&diffs, |id| sent.contains(&id)))
            .await?;
        sent.extend(diffs.iter().map(|placed| placed.diff.rewrite));
    }
    spare
        .save(Batch::split(chain.iter().cloned().map(Record::from)))
        .await?;
    let best = chain.last().map(Selection::rank);
    Ok(spare.announce(region.spec().id, best).await?)
}
