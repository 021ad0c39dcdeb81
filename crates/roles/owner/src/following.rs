//! Brings a checked circuit up to what the store holds: to a selection, or through a list of rounds.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use regraft_circuit::Circuit;
use regraft_control::{Best, Pick, Round};
use regraft_job::CheckedPage;
use regraft_job::learned::Earnings;
use regraft_job::protocol::Tally;
use regraft_node::{Client, Error, GroupSpec, GroupStatus, Vouched};
use regraft_report::{CircuitReport, WorkerReport};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_runtime::thread::Pool;
use regraft_store::{
    Follow, Generations, GroupId, MAX_REPLICAS, Refusal, Request, Root, Seat, better, quorum,
};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;

use crate::account::Account;
use crate::blocking::{in_background, side_by_side, work_on};
use crate::capacity::{Capacity, PageRoom};
use crate::checked::CheckedCircuit;
use crate::counters::{Unreached, counters};
use crate::line::{Line, Region};

/// How many pages are fetched ahead of the one that the follower is taking.
const PAGES_AHEAD: usize = 2;
/// How long a cluster has to tell a group's best, to begin a page, and to give counts for the report.
const BEST_PATIENCE: Duration = Duration::from_secs(3);
const PAGE_PATIENCE: Duration = Duration::from_secs(15);
pub(crate) const COUNTS_PATIENCE: Duration = Duration::from_secs(1);

/// After this, a look goes by any replicas that answer. The cutoff may come before a majority does.
const MAJORITY_PATIENCE: Duration = Duration::from_millis(200);

/// A page that has been fetched, and whose rewrites are being checked.
type Pending = (
    oneshot::Receiver<anyhow::Result<CheckedPage>>,
    Option<PageRoom>,
);

/// Why a group does not give what it once saved.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Lack {
    /// It may yet get that back.
    #[error("group {0} goes on without nodes that hold some of its saved records")]
    Absent(GroupId),
    /// More disks have been lost than is promised.
    #[error("group {0} has lost records that it had saved")]
    Lost(GroupId),
}

impl Lack {
    pub fn is_loss(cause: &anyhow::Error) -> bool {
        matches!(cause.downcast_ref(), Some(Self::Lost(_)))
    }
}

/// Takes each line that a replay leaves, and the one that it has come to by that.
pub(crate) type Passing<'a> = &'a (dyn Fn(&Arc<Line>, &Line) + Sync);

/// Fails with one of the `causes`, if there are any. It is a loss only if all are.
fn gravest(causes: impl IntoIterator<Item = anyhow::Error>) -> anyhow::Result<()> {
    let causes = causes.into_iter();
    (causes.min_by_key(|it| (it.is::<Lack>(), Lack::is_loss(it)))).map_or(Ok(()), Err)
}

/// What the process that a circuit is followed in hears of it.
pub trait Observer: Send + Sync {
    /// Fails if further diffs would leave too little memory to write the result.
    fn admit_diffs(&self) -> anyhow::Result<()> {
        Ok(())
    }

    /// So many more two-qubit gates have gone from its checked best.
    fn removed(&self, _two_qubit: i64) {}

    /// A steward has told of some search.
    fn searched(&self) {}
}

impl Observer for () {}

/// One circuit, with the way to its groups. Clones share both.
#[derive(Clone)]
pub struct Following {
    pub(crate) client: Client,
    pub(crate) capacity: Arc<Capacity>,
    pub(crate) checked: Arc<CheckedCircuit>,
    pub(crate) observer: Arc<dyn Observer>,
    pub(crate) account: Arc<Mutex<Account>>,
    /// Is notified again and again while a reader waits for more than is checked.
    pub(crate) wanted: Arc<Notify>,
    /// Groups for which control need not be asked.
    known: Arc<[GroupSpec]>,
    /// How long a replay waits for the counts of each round that it passes.
    round_patience: Duration,
    /// The groups of all the lines that it has followed.
    way: Arc<Mutex<BTreeMap<GroupId, GroupSpec>>>,
    /// Those of which no replica is left, nor awaited.
    pub(crate) gone: Arc<Mutex<BTreeSet<GroupId>>>,
    /// Those that a reported best was out of reach in, because of [absent](Lack::Absent) holders.
    pub(crate) gaps: Arc<Mutex<BTreeSet<GroupId>>>,
}

impl Following {
    /// See the type.
    pub fn new(client: Client, capacity: Arc<Capacity>, checked: Arc<CheckedCircuit>) -> Self {
        Self {
            client,
            capacity,
            checked,
            observer: Arc::new(()),
            account: Arc::default(),
            wanted: Arc::default(),
            known: Arc::default(),
            round_patience: COUNTS_PATIENCE,
            way: Arc::default(),
            gone: Arc::default(),
            gaps: Arc::default(),
        }
    }

    /// The same, which finds the groups that are `known` without control.
    pub fn knowing(self, known: Arc<[GroupSpec]>) -> Self {
        Self { known, ..self }
    }

    /// The same, which would rather lack the counts of an earlier round than the gain of the next.
    pub fn in_haste(self) -> Self {
        Self {
            round_patience: COUNTS_PATIENCE / 20,
            ..self
        }
    }

    /// The same, which tells `observer`.
    pub fn observed_by(self, observer: Arc<dyn Observer>) -> Self {
        Self { observer, ..self }
    }

    /// Within one process nothing gets lost, so slow is no reason to give up.
    pub(crate) fn client_with(&self, patience: Duration) -> Client {
        match self.client.has_cluster() {
            true => self.client.apart().with_patience(patience),
            false => self.client.clone(),
        }
    }

    pub(crate) fn show_cost(&self) {
        match self.checked.newly_removed() {
            0 => {}
            removed => self.observer.removed(removed),
        }
    }

    /// Reads the best selection of `region`, and checks the way to it. It may be dropped at any point.
    pub(crate) async fn look(&self, region: &Region) -> anyhow::Result<Vouched> {
        let client = self.client_with(BEST_PATIENCE);
        let mut read = std::pin::pin!(client.read_best(region.spec(), region.best()));
        let best = match self
            .capacity
            .ask(async { timeout(MAJORITY_PATIENCE, &mut read).await })
            .await
        {
            Ok(best) => best?,
            Err(_) if !client.has_cluster() => read.await?,
            Err(_) => tokio::join!(read, self.reach_best_of_any(region)).0?,
        };
        self.reach(region, best.rank).await.map(|()| best.vouched)
    }

    /// Checks the way to the best of each region. Tells of the weakest answer.
    pub async fn look_at_all(&self) -> Vouched {
        let look = |region: &Arc<Region>| {
            let (following, region) = (self.clone(), region.clone());
            async move { following.look(&region).await.unwrap_or(Vouched::ByMinority) }
        };
        let looks = Vec::from_iter(self.checked.line().regions.iter().map(look));
        (side_by_side(looks).await.into_iter()).fold(Vouched::ByAll, Vouched::min)
    }

    /// Checks the way to the best of those replicas that answer at once.
    async fn reach_best_of_any(&self, region: &Region) -> anyhow::Result<()> {
        let (client, group) = (
            self.client.with_patience(MAJORITY_PATIENCE),
            self.client.current(region.spec()),
        );
        let (client, id) = (&client, group.id);
        let ask = |(seat, node)| async move { (seat, client.group_status(node, id).await) };
        let mut answers: FuturesUnordered<_> = group.replicas.iter().enumerate().map(ask).collect();
        while let Some((seat, answer)) = answers.next().await {
            let best = answer.ok().and_then(|it| it.best);
            if better(region.best(), best) != region.best() {
                client.favour_one_of(&group, &[seat]);
                self.reach(region, best).await?;
            }
        }
        Ok(())
    }

    /// Does that for each region, and so waits for no majority before it has something.
    pub async fn glance_at_all(&self) {
        let glance = |region: &Arc<Region>| {
            let (following, region) = (self.clone(), region.clone());
            async move { drop(following.reach_best_of_any(&region).await) }
        };
        side_by_side(Vec::from_iter(
            self.checked.line().regions.iter().map(glance),
        ))
        .await;
    }

    /// Checks the way to `target`, unless that is no better than what is checked. Fetching, replaying
    /// steps and placing diffs overlap.
    pub async fn reach(&self, region: &Region, target: Pick) -> anyhow::Result<()> {
        let (gates, seen) = (self.checked.size(), region.best());
        let own_gates = region.root.circuit().gates.len();
        let aim = || work_on(own_gates, || region.update(|follower| follower.aim(target)));
        let Some(first) = (better(seen, target) != seen).then(aim).flatten() else {
            return Ok(());
        };
        let (sender, mut pages) = mpsc::channel(PAGES_AHEAD);
        // Dropping the set ends its task.
        let mut fetcher = JoinSet::new();
        fetcher.spawn(
            self.clone()
                .fetch_ahead(region.spec().clone(), first, sender),
        );
        loop {
            let (page, _memory) = pages.recv().await.context("the pages end too soon")?;
            let page = page.await??;
            let take = || {
                self.observer.admit_diffs()?;
                self.checked.take(region, page)
            };
            let next = self.capacity.compute(gates, take).await?;
            self.show_cost();
            if next.is_none() {
                return Ok(());
            }
            // The next page may be ready already, and the caller's deadline must get its turn.
            tokio::task::yield_now().await;
        }
    }

    /// Fetches pages from `first` on while `pages` has room, and starts the check of each.
    async fn fetch_ahead(self, spec: GroupSpec, first: Follow, pages: mpsc::Sender<Pending>) {
        let (client, mut next) = (self.client_with(PAGE_PATIENCE), Some(first));
        while let Some(follow) = next
            && let Ok(room) = pages.reserve().await
        {
            let (page, memory) = self.capacity.fetch_page(client.follow(&spec, follow)).await;
            next = page.as_ref().ok().and_then(|page| page.next);
            let ((done, pending), checker) =
                (oneshot::channel(), self.checked.original().checker.clone());
            Pool::shared().spawn(move || {
                // After the cutoff, the results need these threads.
                let check = || CheckedPage::new(&checker, page?, || !done.is_closed());
                let checked = regraft_job::panics::survive(check).map_err(anyhow::Error::msg);
                let _abandoned = done.send(checked.flatten());
            });
            room.send((pending, memory));
        }
    }

    /// Does [`Following::reach`] for a `pick` that has been saved. If there is a [`Lack`] of that, it goes as far as it can.
    async fn reach_saved(&self, region: &Region, pick: Pick) -> anyhow::Result<()> {
        if better(region.best(), pick) == region.best() {
            return Ok(());
        }
        let (client, id) = (self.client_with(BEST_PATIENCE), region.spec().id);
        self.require_replicas(id)?;
        let lesser_best = async {
            let best = client.read_best(region.spec(), None).await.ok()?;
            let lack = match best.vouched {
                Vouched::ByMinority => return None,
                Vouched::BySurvivors => Lack::Absent(id),
                Vouched::ByAll => Lack::Lost(id),
            };
            (better(best.rank, pick) != best.rank).then_some((best.rank, lack))
        };
        let lesser_best = lesser_best.shared();
        // The read finds a replica that answers. One is enough to follow, so a silent majority is not waited for.
        let reach = async {
            let _goes_on_beside = timeout(MAJORITY_PATIENCE, lesser_best.clone()).await;
            self.reach(region, pick).await
        };
        let (left, lack) = tokio::select! {
            biased;
            Some(left) = lesser_best.clone() => left,
            reached = reach => match reached {
                Ok(()) => return Ok(()),
                Err(cause) => lesser_best.clone().await.ok_or(cause)?,
            },
            lack = self.lack_of(region.spec(), pick) => (None, lack),
        };
        self.reach(region, left).await?;
        Err(lack.into())
    }

    fn require_replicas(&self, group: GroupId) -> Result<(), Lack> {
        match self.gone.lock().contains(&group) {
            true => Err(Lack::Lost(group)),
            false => Ok(()),
        }
    }

    /// Does that for all at once. One that fails does not stop the others, nor does a loss hide what may pass.
    async fn reach_all(&self, regions: &[Arc<Region>], picks: &[Pick]) -> anyhow::Result<()> {
        let reach = |(region, &pick): (&Arc<Region>, _)| {
            let (following, region) = (self.clone(), region.clone());
            async move { following.reach_saved(&region, pick).await }
        };
        let all = Vec::from_iter(regions.iter().zip(picks).map(reach));
        gravest(side_by_side(all).await.into_iter().filter_map(Result::err))
    }

    /// The groups of all the lines that it has followed.
    pub(crate) fn way(&self) -> Vec<GroupId> {
        self.way.lock().keys().copied().collect()
    }

    /// Whether a successor might not get what some group on the way has saved, if control tells.
    pub(crate) async fn is_way_lost(&self) -> Option<bool> {
        self.may_any_lack_saved(&self.way()).await
    }

    /// The same for these `groups`.
    pub(crate) async fn may_any_lack_saved(&self, groups: &[GroupId]) -> Option<bool> {
        let found = timeout(BEST_PATIENCE, self.client.control().locate(groups)).await;
        let mut found = found.ok()?.ok()?.into_iter().flatten();
        Some(found.any(|it| it.may_lack_saved || it.seats.iter().all(|seat| !seat.is_serving)))
    }

    /// Whether most first replicas of such a group are silent, so that what it has saved may be gone.
    pub(crate) fn is_way_in_doubt(&self) -> bool {
        let is_silent = |it: &GroupSpec| self.client.absent(it).len() >= quorum(it.replicas.len());
        self.way.lock().values().any(is_silent)
    }

    /// Whether such a group may have gone on without a holder.
    pub(crate) fn has_moved_seats(&self) -> bool {
        let moves = (0..MAX_REPLICAS as u8).map(|it| Generations::default().with_moved(Seat(it)));
        let has_moved = |&id| moves.clone().any(|it| self.client.knows_seats(id, &it));
        self.way().iter().any(has_moved)
    }

    /// Whether no replica serves one of these `groups`. Control's word tells that from an owner which is cut off itself.
    pub(crate) async fn has_lost_any(
        &self,
        groups: &[GroupId],
        patience: Duration,
    ) -> Option<bool> {
        let found = timeout(patience, self.client.control().locate(groups)).await;
        let mut found = found.ok()?.ok()?.into_iter().flatten();
        Some(found.any(|it| it.seats.iter().all(|seat| !seat.is_serving)))
    }

    /// Follows `line` from now on.
    pub(crate) fn adopt(&self, line: Line) {
        let is_cut = line.regions.len() > 1;
        let groups = line.regions.iter().filter_map(|it| it.spec.get());
        self.way.lock().extend(groups.map(|it| (it.id, it.clone())));
        if self.checked.buffers.keeps_steps {
            let mut left = self.checked.line().regions.clone();
            left.retain(|old| !line.regions.iter().any(|it| Arc::ptr_eq(it, old)));
            work_on(self.checked.size(), || {
                self.account.lock().earn(&left, &self.checked)
            });
        }
        self.checked.adopt(line.into());
        self.show_cost();
        if is_cut {
            let checked = self.checked.clone();
            in_background(checked.size(), move || {
                checked.prepare();
                checked.original().put_away();
            });
        }
    }

    /// Checks the way through `rounds`, by way of the `best` that was reported, so that no result can be
    /// worse than that. After an error, another call goes on from where this one has come to.
    pub async fn replay(&self, rounds: &[Round], best: Option<&Best>) -> anyhow::Result<()> {
        self.resume(rounds, best, &|_, _| {}).await
    }

    /// The same. It tells of the lines that it is `passing` on the way to the last round.
    pub(crate) async fn resume(
        &self,
        rounds: &[Round],
        best: Option<&Best>,
        passing: Passing<'_>,
    ) -> anyhow::Result<()> {
        let is_aside = |it: &&Best| {
            !Round::way_through(rounds).contains(&it.rounds) && !self.checked.has_passed(it)
        };
        if let Some(aside) = (best.filter(is_aside)).and_then(|it| rounds.get(..it.rounds as usize))
        {
            match self.follow_way(aside, best, &|_, _| {}).await {
                Err(cause) if !Lack::is_loss(&cause) => return Err(cause),
                _ => {}
            }
        }
        self.follow_way(rounds, best, passing).await
    }

    /// Checks the way to the last of `rounds`, and to `best` if that is on it.
    async fn follow_way(
        &self,
        rounds: &[Round],
        best: Option<&Best>,
        passing: Passing<'_>,
    ) -> anyhow::Result<()> {
        let (checked, way) = (&self.checked, Round::way_through(rounds));
        let at = checked.line().rounds;
        if at > 0 && !way.contains(&at) {
            let whole = || Line::whole(None, checked.original(), &checked.buffers);
            self.adopt(work_on(checked.size(), whole));
        }
        loop {
            let line = self.checked.line();
            let number = way.iter().copied().find(|&it| it > line.rounds);
            let round = number.map(|it| &rounds[it as usize - 1]);
            let (span, picks) = round.map_or(Ok((0..0, Vec::new())), |it| line.span_of(it))?;
            if let Some(best) = best.filter(|it| it.rounds == line.rounds) {
                // A follower goes only to better selections, and a region may have gained after its cut.
                let lesser = |(&cut, &best): (&Pick, &Pick)| {
                    if better(cut, best) == cut { best } else { cut }
                };
                let first = Vec::from_iter(
                    picks
                        .iter()
                        .zip(best.picks.iter().skip(span.start))
                        .map(lesser),
                );
                let reached = async {
                    self.reach_all(&line.regions[span.clone()], &first).await?;
                    self.reach_all(&line.regions, &best.picks).await
                };
                match reached.await {
                    Ok(()) => self.checked.recall(line.clone(), best.clone()),
                    // The search may yet make up for it.
                    Err(cause) => {
                        let lack = cause.downcast::<Lack>()?;
                        tracing::warn!("{}: {lack}", self.checked.name);
                        if let Lack::Absent(group) = lack {
                            self.gaps.lock().insert(group);
                        }
                    }
                }
            }
            let Some((number, round)) = number.zip(round) else {
                return Ok(());
            };
            let next = self.step(&line, (span, &picks), round).await?;
            let next = next.of_round(number);
            passing(&line, &next);
            self.adopt(next);
        }
    }

    /// Checks the way to `picks`, one for each region that it follows, and takes their last counts.
    pub async fn end_at(&self, picks: &[Pick]) -> anyhow::Result<()> {
        let line = self.checked.line();
        self.reach_all(&line.regions, picks).await?;
        self.count(&line.regions, COUNTS_PATIENCE).await;
        Ok(())
    }

    /// The line that `round` makes of `line`, whose `span` ends at `picks`.
    async fn step(
        &self,
        line: &Line,
        (span, picks): (Range<usize>, &[Pick]),
        round: &Round,
    ) -> anyhow::Result<Line> {
        let old = &line.regions[span.clone()];
        let roots = Vec::from_iter(round.new.iter().map(|it| self.clone().root_of(it.group)));
        let (reached, roots) = tokio::join!(self.reach_all(old, picks), side_by_side(roots));
        let mut causes = Vec::from_iter(reached.err());
        let roots = (roots.into_iter()).filter_map(|it| it.map_err(|it| causes.push(it)).ok());
        let (specs, roots): (Vec<_>, Vec<_>) = roots.unzip();
        gravest(causes)?;
        self.count(old, self.round_patience).await;
        let next = || match &roots[..] {
            [only] if line.rounds == 0 && only == old[0].root.circuit() => Ok(line.uncut()),
            _ => line.next((span.clone(), picks), |_| roots, &self.checked),
        };
        let next = self.capacity.compute(self.checked.size(), next).await?;
        for (region, spec) in next.regions[span.start..].iter().zip(specs) {
            region.spec.get_or_init(|| spec);
        }
        Ok(next)
    }

    async fn root_of(self, group: GroupId) -> anyhow::Result<(GroupSpec, Arc<Circuit>)> {
        self.require_replicas(group)?;
        let (client, _turn) = (&self.client, self.capacity.uploads.acquire().await);
        let spec = match self.known.iter().find(|it| it.id == group) {
            Some(spec) => spec.clone(),
            None => client.locate(group).await?,
        };
        let root = tokio::select! {
            biased;
            root = client.root(&spec) => root?,
            lack = self.lack_of(&spec, None) => return Err(lack.into()),
        };
        let bytes = client.blobs(&spec, &root.circuit).await?;
        let root = work_on(bytes.len(), || Root::decode_circuit(&bytes))?;
        Ok((spec, root.into()))
    }

    /// Returns once a majority of `group` has caught up, and lacks its root or else the saved `pick`.
    async fn lack_of(&self, group: &GroupSpec, pick: Pick) -> Lack {
        let client = self.client_with(BEST_PATIENCE);
        let is_settled = |it: &GroupStatus| it.is_caught_up() && it.stats.unsaved_bytes == 0;
        let client = &client;
        let lacks = |node: regraft_node::NodeName| async move {
            let node = &node;
            let status = client.group_status(node, group.id).await;
            if status.ok().filter(is_settled)?.input_cost.is_none() {
                return Some(());
            }
            let to = pick?.id;
            let (from, skip) = (Some(to), 0);
            // One that is not open says "unknown" to anything.
            client.ask(node, group.id, Request::Root).await.ok()?;
            let page = client.ask(node, group.id, Request::Follow(Follow { from, to, skip }));
            matches!(page.await, Err(Error::Refused(Refusal::Unknown))).then_some(())
        };
        loop {
            tokio::time::sleep(BEST_PATIENCE).await;
            let before = client.whole_generations(group).await;
            let nodes = client.current(group).replicas;
            let lacking = join_all(nodes.iter().map(|node| lacks(node.clone()))).await;
            if lacking.into_iter().flatten().count() >= quorum(nodes.len()) {
                return match before.is_some() && before == client.whole_generations(group).await {
                    true => Lack::Lost(group.id),
                    false => Lack::Absent(group.id),
                };
            }
        }
    }

    /// Takes the latest counts of `regions` into the account, as far as that can be done in `time`.
    /// Returns each one's tallies.
    pub(crate) async fn count(&self, regions: &[Arc<Region>], time: Duration) -> Vec<Vec<Tally>> {
        self.count_with(regions, time, Unreached::LeaveOut).await
    }

    /// The same, with this choice for the replicas that are `unreached`.
    pub(crate) async fn count_with(
        &self,
        regions: &[Arc<Region>],
        time: Duration,
        unreached: Unreached,
    ) -> Vec<Vec<Tally>> {
        let until = tokio::time::Instant::now() + time;
        let count = |region: &Arc<Region>| {
            let (client, capacity) = (self.client.clone(), self.capacity.clone());
            let region = region.clone();
            async move {
                // What it holds before it is saved will be counted under its group.
                let spec = region.spec.get()?;
                Some(
                    capacity
                        .ask(counters(&client, spec, until, unreached))
                        .await,
                )
            }
        };
        let counts = side_by_side(Vec::from_iter(regions.iter().map(count))).await;
        let add = |(region, counts): (&Arc<Region>, Option<crate::Counters>)| {
            let tallies = counts.as_ref().map(|it| it.tallies.clone());
            counts
                .into_iter()
                .for_each(|it| self.account.lock().add(region, it));
            tallies.unwrap_or_default()
        };
        // All on one thread. Each region's own would only wait for the account.
        work_on(self.checked.size(), || {
            regions.iter().zip(counts).map(add).collect()
        })
    }

    /// The processor time of its search, by the last count.
    pub(crate) fn search_seconds(&self) -> f64 {
        self.account.lock().search_seconds()
    }

    /// Says that its first group began with so much two-qubit `gain` from an earlier result.
    pub fn note_carried(&self, gain: i64) {
        self.account.lock().carried = gain;
    }

    /// Whether two-qubit gain was carried into it.
    pub fn has_carried(&self) -> bool {
        self.account.lock().carried > 0
    }

    /// Whether more two-qubit gates have gone from its checked best than were carried.
    pub fn has_found_gain(&self) -> bool {
        let removed = (self.checked.input_cost - self.checked.cost()).two_qubit;
        removed > self.account.lock().carried
    }

    /// Completes the `report` of its result with all that has been counted.
    pub fn settle(&self, report: &mut CircuitReport) -> Vec<WorkerReport> {
        self.account
            .lock()
            .settle(&self.checked.best_line(), report)
    }

    /// What its rewrites have earned, once its search is over.
    pub fn earnings(&self) -> Earnings {
        self.account.lock().earnings(&self.checked)
    }
}
