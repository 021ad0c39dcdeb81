//! Carries on what a round has left behind.
//!
//! A round is [gathered](super::gathering) before the next is cut, so it leaves nothing. Only if a region's holders
//! are gone, or go while it is halted, does the search move on without that. Earlier releases always did.
//!
//! Such a region is halted, weighed and followed to its best once it can be. A gate keeps its number in the proof
//! through every cut, so each diff beyond the pick is then placed again in the region that now has its gates. No region
//! has all the gates of a diff that lies across a new seam, or that evicts one of the pick's. The result is then marked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use regraft_check::{DiffIx, Ledger, MemoryShelf};
use regraft_diff::{Diff, DiffId, GateId, Placed, Rewrite, RewriteId};
use regraft_node::{Error, Vouched};
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_store::{Batch, GroupId, Refusal};
use tokio::time::{sleep, timeout};

use crate::blocking::side_by_side;
use crate::following::Following;
use crate::line::{Line, PickedDiffs, Region};
use crate::weighing::drain;

/// How long an ended region has to be weighed, before what it has is taken and it is asked again.
const PATIENCE: Duration = Duration::from_secs(3);
/// The pause between two looks at one that may have more.
const LOOK_GAP: Duration = Duration::from_secs(1);
const REWRITES_AT_ONCE: usize = 32;

/// The ended regions that may have more than has been carried on. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Unsettled {
    regions: Arc<Mutex<BTreeMap<GroupId, Ended>>>,
    /// Whether some of their gain could not be carried on.
    has_left_gain: Arc<AtomicBool>,
}

impl Unsettled {
    pub fn groups(&self) -> Vec<GroupId> {
        self.regions.lock().keys().copied().collect()
    }

    pub fn has_left_gain(&self) -> bool {
        self.has_left_gain.load(Relaxed)
    }

    /// Returns once those of these `groups` can have no more.
    pub async fn settle(&self, groups: &[GroupId]) {
        let find = |group| self.regions.lock().get(group).cloned();
        let runs = groups.iter().filter_map(find);
        side_by_side(Vec::from_iter(runs.map(|it| it.run(self.clone())))).await;
    }
}

/// A task for each [`Unsettled`] region.
pub(super) struct LateGain {
    unsettled: Unsettled,
    tasks: JoinSet<()>,
}

impl LateGain {
    pub fn new(unsettled: Unsettled) -> Self {
        Self {
            unsettled,
            tasks: JoinSet::new(),
        }
    }

    /// Begins to carry on what an ended `line` has beyond the diffs that were `picked` of each region.
    pub fn collect(&mut self, following: &Following, line: Arc<Line>, picked: &[PickedDiffs]) {
        let regions = line.regions.iter().enumerate().filter(|_| line.rounds > 0);
        for (place, region) in regions {
            let ended = Ended {
                following: following.clone(),
                line: line.clone(),
                region: region.clone(),
                picked: picked.get(place).cloned().unwrap_or_default(),
            };
            (self.unsettled.regions.lock()).insert(region.spec().id, ended.clone());
            self.tasks.spawn(ended.run(self.unsettled.clone()));
        }
    }

    /// Ends the tasks, so that no line changes any more.
    pub async fn stop(mut self) {
        self.tasks.abort_all();
        while let Some(ended) = self.tasks.join_next().await {
            if let Err(Ok(panic)) = ended.map_err(|it| it.try_into_panic()) {
                std::panic::resume_unwind(panic);
            }
        }
    }
}

/// Where a gate that a late diff spends comes from.
enum Source {
    /// It is one of the pick's, with this number in the proof.
    Picked(u32),
    /// Another late diff has made it.
    Late,
}

/// One region of a `line` that a round has ended.
#[derive(Clone)]
struct Ended {
    following: Following,
    line: Arc<Line>,
    region: Arc<Region>,
    picked: PickedDiffs,
}

impl Ended {
    /// Returns once the region can have no more.
    async fn run(self, unsettled: Unsettled) {
        let Following {
            client,
            checked,
            capacity,
            ..
        } = &self.following;
        let (spec, mut carried) = (self.region.spec(), None);
        loop {
            let is_drained = capacity
                .ask(timeout(PATIENCE, drain(client, spec, Duration::MAX)))
                .await
                .is_ok();
            let (saved, is_whole) = tokio::join!(self.saved_diffs(), self.is_whole());
            // Logs may have been merged since it was drained.
            let mut vouched = Vouched::ByMinority;
            if is_drained {
                let drained = timeout(PATIENCE, drain(client, spec, Duration::MAX)).await;
                vouched = drained.map_or(vouched, |it| it.0);
            }
            let looked = self.following.look(&self.region).await;
            vouched = vouched.min(looked.unwrap_or(Vouched::ByMinority));
            checked.offer(&self.line);
            self.following.show_cost();
            let best = self.region.best();
            if best != carried {
                match self.carry().await {
                    Ok(has_all) => {
                        unsettled.has_left_gain.fetch_or(!has_all, Relaxed);
                        carried = best;
                    }
                    Err(cause) if cause.downcast_ref() == Some(&Error::from(Refusal::Halted)) => {
                        unsettled.has_left_gain.store(true, Relaxed);
                        carried = best;
                    }
                    Err(cause) => {
                        tracing::debug!(group = %spec.id, "cannot carry late gain yet: {cause:#}")
                    }
                }
            }
            let is_level = vouched > Vouched::ByMinority && carried == best;
            if is_level && is_whole && vouched == Vouched::ByAll {
                unsettled.regions.lock().remove(&spec.id);
                return;
            }
            sleep(LOOK_GAP).await;
            // Draining would keep it in its replicas' memory.
            while is_level && self.saved_diffs().await <= saved && !self.is_whole().await {
                sleep(LOOK_GAP).await;
            }
        }
    }

    /// Whether control knows of no absent holder that may alone have a saved diff.
    async fn is_whole(&self) -> bool {
        let group = [self.region.spec().id];
        let found = timeout(PATIENCE, self.following.client.control().locate(&group)).await;
        matches!(found, Ok(Ok(found)) if found.iter().flatten().all(|it| !it.may_lack_saved))
    }

    /// The most that any replica tells of.
    async fn saved_diffs(&self) -> Option<u64> {
        let client = self.following.client_with(LOOK_GAP);
        let group = client.current(self.region.spec());
        let statuses = group
            .replicas
            .iter()
            .map(|it| client.group_status(it, group.id));
        let statuses = futures_util::future::join_all(statuses).await;
        statuses
            .into_iter()
            .flatten()
            .map(|it| it.stats.saved)
            .max()
    }

    /// Saves the late diffs in the regions that are searched now, and tells whether those take them all.
    async fn carry(&self) -> anyhow::Result<bool> {
        let Following {
            client,
            checked,
            capacity,
            ..
        } = &self.following;
        let (late, sources) = capacity
            .compute(checked.size(), || self.late_diffs())
            .await?;
        if late.is_empty() {
            return Ok(true);
        }
        let wanted = Vec::from_iter(HashSet::from_iter(late.iter().map(|it| it.rewrite)));
        let fetch =
            |id| async move { anyhow::Ok((id, client.rewrite(self.region.spec(), id).await?)) };
        let rewrites: HashMap<_, _> = (stream::iter(wanted).map(fetch))
            .buffer_unordered(REWRITES_AT_ONCE)
            .try_collect()
            .await?;
        let mut left = late.len();
        for region in &checked.line().regions {
            let place = || self.place_in(region, (&late, &sources), &rewrites);
            let placed = capacity.compute(checked.size(), place).await;
            if placed.is_empty() {
                continue;
            }
            for batch in Batch::of_diffs(&placed, |_| false) {
                client.save(region.spec(), batch).await?;
            }
            let (group, diffs, of) = (region.spec().id, placed.len(), late.len());
            tracing::debug!(%group, diffs, of, "late gain is carried on");
            left = left.saturating_sub(diffs);
        }
        Ok(left == 0)
    }

    /// The diffs of the region's best that its pick lacks, parents first, and the gates that they spend.
    fn late_diffs(&self) -> anyhow::Result<(Vec<Diff>, HashMap<GateId, Source>)> {
        let follower = self.region.follower.read();
        let ledger = follower.ledger();
        let first_of = |diff: DiffIx| {
            let place = self.picked.binary_search_by_key(&diff.0, |it| it.0.0);
            place.ok().map(|it| self.picked[it].1)
        };
        let late = follower
            .chosen()
            .diffs()
            .filter(|&it| first_of(it).is_none());
        let late: Vec<Diff> = late.map(|it| ledger.diff(it)).collect::<Result<_, _>>()?;
        let mut sources = HashMap::default();
        for &gate in late.iter().flat_map(Diff::spent) {
            let number = match gate.diff == ledger.root_id() {
                true => Some(self.region.root.number(gate.index)),
                false => (ledger.find(gate.diff)?.and_then(first_of)).map(|it| it + gate.index),
            };
            sources.insert(gate, number.map_or(Source::Late, Source::Picked));
        }
        Ok((late, sources))
    }

    /// Those of the `late` diffs that hold on the root of `region`, placed there.
    fn place_in(
        &self,
        region: &Region,
        (late, sources): (&[Diff], &HashMap<GateId, Source>),
        rewrites: &HashMap<RewriteId, Arc<Rewrite>>,
    ) -> Vec<Placed> {
        let wanted = HashSet::from_iter(sources.values().filter_map(|it| match it {
            Source::Picked(number) => Some(*number),
            Source::Late => None,
        }));
        let root = region.root.circuit();
        let numbered = (0..root.gates.len() as u32).map(|at| (region.root.number(at), at));
        let positions =
            HashMap::<u32, u32>::from_iter(numbered.filter(|it| wanted.contains(&it.0)));
        if positions.is_empty() {
            return Vec::new();
        }
        // Gates that are all there may no longer be neighbours, and one invalid diff would spoil its batch.
        let original = self.following.checked.original();
        let (checker, coupling) = (original.checker.clone(), original.coupling.clone());
        let mut ledger = Ledger::new(checker, root.clone(), coupling, MemoryShelf::default());
        let (root_id, mut moved, mut all) = (
            ledger.root_id(),
            HashMap::<DiffId, DiffId>::default(),
            Vec::new(),
        );
        for diff in late {
            let rename = |gate: &GateId| {
                let (diff, index) = match sources[gate] {
                    Source::Picked(number) => (root_id, *positions.get(&number)?),
                    Source::Late => (*moved.get(&gate.diff)?, gate.index),
                };
                Some(GateId { diff, index })
            };
            // A cut drops the pick's own placeholders.
            let kept = (diff.placeholders.iter()).filter(|it| matches!(sources[it], Source::Late));
            let consumed: Option<_> = diff.consumed.iter().map(rename).collect();
            let Some((consumed, placeholders)) = consumed.zip(kept.map(rename).collect()) else {
                continue;
            };
            let placed = Placed::new(rewrites[&diff.rewrite].clone(), consumed, placeholders);
            if ledger.add_placed(&placed).is_ok() {
                moved.insert(diff.id(), placed.id);
                all.push(placed);
            }
        }
        all
    }
}
