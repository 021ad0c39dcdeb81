//! Makes a circuit's rounds, from what its owner has checked itself.
//!
//! The old regions are [gathered](super::gathering) first, so the cut has every diff that they will ever confirm. They
//! are halted for that only once all their holders vouch for them, and control has set room aside for the new ones.
//! Until then workers go on in them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use regraft_carry::Carried;
use regraft_control::{Command, Conclusion, Pick, Refusal, Round, Terms};
use regraft_diff::Rewrite;
use regraft_job::pace::TRIES_PER_MS;
use regraft_job::protocol::{Experience, Tally};
use regraft_job::{Plan, learned};
use regraft_node::{Error, GroupSpec, Vouched, plain_replica_bytes};
use regraft_runtime::task::JoinSet;
use regraft_runtime::time::Instant;
use regraft_store::{Batch, Record, Wire};
use tokio::time::{sleep, timeout};

use super::founding::{Content, NewRegion, Unlisted};
use super::late::LateGain;
use super::{Owner, commit, commit_all};
use crate::blocking::work_on;
use crate::carrying::{batches_of, experience_after, refused, take_batch};
use crate::cut::Cut;
use crate::following::COUNTS_PATIENCE;
use crate::line::{Line, Region};

const REFUSED: &str = "the cluster refused the circuit";
/// The note of a later round whose parent was gathered before the cut.
const GATHERED: &[u8] = b"gathered";
/// Saving a round's regions is given up after this long and so many of its pauses. Workers have gone on by then.
const SAVING: (Duration, u64) = (Duration::from_secs(5), 3);
/// A circuit that is to be cut may be too large for any one group. What is carried has this long to get one.
const OPENING: Duration = Duration::from_secs(60);
/// An owner that finds no room for its first round in so long gives its own back, and has control wait for both.
const FIRST_ROOM: Duration = Duration::from_secs(2);
/// Control takes less to commit a round, even with an election.
const CONTROL_OVERDUE: Duration = Duration::from_secs(5);

type Founded = Vec<(GroupSpec, Unlisted)>;

/// Whether the regions that `round` has ended can have nothing beyond its picks.
pub(crate) fn has_gathered_parent(round: &Round) -> bool {
    round.old.is_empty() || round.note == GATHERED
}

fn room_for(line: &Line) -> regraft_control::UnplacedRound {
    let roots = line.regions.iter().map(|it| it.root.circuit());
    let sizes = Vec::from_iter(roots.map(|it| regraft_node::replica_bytes(it)));
    regraft_control::UnplacedRound {
        largest_bytes: sizes.iter().copied().max().unwrap_or(0),
        all_bytes: sizes.iter().sum(),
    }
}

/// What the stewards of some regions have learnt, by each one's `tallies`. With none, the next round has a
/// first pass, which some regions may still need.
fn experience(tallies: Vec<Vec<Tally>>) -> Option<Experience> {
    let regions = tallies.len();
    let all = Vec::from_iter(
        tallies
            .into_iter()
            .filter_map(|it| it.into_iter().find_map(|it| it.experience)),
    );
    let merge = |mut all: Experience, more: Experience| {
        all.merge(&more);
        all
    };
    (all.len() * 10 >= regions * 9)
        .then_some(all)?
        .into_iter()
        .reduce(merge)
}

impl Owner {
    /// Saves and commits the first round, and returns its terms.
    ///
    /// `carried` diffs would cross the seams of any cut. So their round has one region, and if the circuit is
    /// to be cut, it ends at once.
    pub(super) async fn begin(
        &self,
        plan: Option<&Plan>,
        carried: Option<Box<Carried>>,
        rewrites: &[Arc<Rewrite>],
        note: Vec<u8>,
    ) -> anyhow::Result<Terms> {
        let notes = learned::to_notes(rewrites).into_iter();
        let rewrites = Vec::from_iter(notes.map(|it| Batch::from(Record::Note(it))));
        let (mut whole, has_rewrites) = (self.following.checked.line(), !rewrites.is_empty());
        let round = |terms| Round {
            terms,
            note,
            ..Round::default()
        };
        let original = self.following.checked.original();
        self.following.account.lock().has_carried_layout = original.has_carried_layout();
        // One that has carried gain to give stays, to give that.
        let may_leave = carried.is_none() && self.mandate.local.is_none();
        if let Some(carried) = carried {
            let left = self.search_end().saturating_duration_since(Instant::now());
            let tries =
                (left.as_millis() as f64 * self.mandate.demand.cores * TRIES_PER_MS as f64) as u64;
            // Regions that have any experience get no first pass.
            let experience =
                experience_after(&carried, tries).filter(|_| plan.is_none() || carried.is_complete);
            match self.save_carried(&whole, carried, &rewrites).await? {
                Ok(founded) => {
                    let mut terms = self.terms(plan);
                    if plan.is_some() {
                        terms.until_ms = self.cluster_ms(Instant::now());
                    }
                    terms.experience = experience.map_or_else(Vec::new, |it| it.to_bytes());
                    return self
                        .open(whole.uncut(), founded, round(terms), has_rewrites)
                        .await;
                }
                // What has been checked of it stays the result, until the search has a cheaper one.
                Err(cause) => {
                    let checked = &self.following.checked;
                    let warning = refused(&checked.name, cause);
                    tracing::warn!("{warning}");
                    self.following.account.lock().cold_start = Some(warning);
                    whole = Arc::new(work_on(checked.size(), || {
                        Line::whole(None, original, &checked.buffers)
                    }));
                }
            }
        }
        let line = match plan {
            Some(plan) => self.cut(plan, &whole, &[None]).await?,
            None => whole.uncut(),
        };
        let waiting = match may_leave {
            true => FIRST_ROOM.min(self.search_end().saturating_duration_since(Instant::now()) / 2),
            false => Duration::MAX,
        };
        let founded = match self.found(&line, rewrites, waiting).await {
            Err(cause) if cause.lacks_memory() => {
                return Err(work_on(self.following.checked.size(), || room_for(&line)).into());
            }
            founded => founded.context(REFUSED)?,
        };
        self.open(line, founded, round(self.terms(plan)), has_rewrites)
            .await
    }

    /// Saves the `whole` input with what is `carried`. Meanwhile it checks that as if a replica had sent
    /// it, so that the result need not wait for the store.
    async fn save_carried(
        &self,
        whole: &Line,
        carried: Box<Carried>,
        rewrites: &[Batch],
    ) -> anyhow::Result<Result<Founded, Error>> {
        let checked = &self.following.checked;
        let batches = work_on(checked.size(), || batches_of(&carried));
        self.following.account.lock().carried = carried.gain.two_qubit;
        drop(carried);
        let mut saving = JoinSet::new();
        // The search of its regions must have time too.
        let left = self.search_end().saturating_duration_since(Instant::now());
        let (waiting, patience) = match self.mandate.demand.pays() {
            true => (left / 3, OPENING),
            false => (Duration::MAX, Duration::MAX),
        };
        let founding = self.found(&whole.uncut(), [&batches, rewrites].concat(), waiting);
        saving.spawn(timeout(patience, founding));
        for batch in batches {
            work_on(checked.size(), || {
                take_batch(checked, &whole.regions[0], batch)
            })?;
            // The cutoff may end this.
            tokio::task::yield_now().await;
        }
        self.following.show_cost();
        Ok(saving
            .join_all()
            .await
            .remove(0)
            .unwrap_or(Err(Error::TimedOut)))
    }

    /// Has control set aside what the regions of the next round will take.
    async fn find_room(&self, plan: &Plan) -> Result<Founded, Error> {
        let checked = &self.following.checked;
        if !self.following.client.has_cluster() {
            return Ok(Vec::new());
        }
        let gates = checked.line().cost().gates as usize;
        let count = plan.regions(gates, false, false);
        let room = |_| NewRegion {
            name: format!("{}/next", checked.name),
            content: Content::Room(plain_replica_bytes(gates.div_ceil(count) as u64)),
            more: Vec::new(),
        };
        let all = (0..count).map(room).collect();
        self.founder().found_all(all, Duration::MAX).await
    }

    /// Halts the regions of `line`, and tells whether they are gathered. Nobody can search them any more, so it does
    /// not wait for holders that go away meanwhile.
    async fn gather_for_a_cut(&self, line: &Line) -> bool {
        let groups = Vec::from_iter(line.regions.iter().filter_map(|it| it.group()));
        let loss = async {
            sleep(COUNTS_PATIENCE).await;
            while self.following.may_any_lack_saved(&groups).await != Some(true) {
                sleep(COUNTS_PATIENCE).await;
            }
        };
        tokio::select! {
            biased;
            gathered = self.gather() => gathered.is_ok(),
            () = loss, if self.following.client.has_cluster() => false,
        }
    }

    /// Makes a round from the cheapest line that has been checked, and returns its terms. It fails while holders are
    /// away, if it `awaits_holders`. Otherwise what they have is left to `late`.
    pub(super) async fn replace(
        &self,
        plan: &Plan,
        (last, awaits_holders): (&Terms, bool),
        late: &mut LateGain,
    ) -> anyhow::Result<Terms> {
        let (followed, began) = (self.following.checked.line(), Instant::now());
        let patience = SAVING.0 + Duration::from_millis(SAVING.1 * plan.pause_ms);
        let (mut room, mut is_gathered) = (Vec::new(), false);
        if awaits_holders {
            room = (timeout(patience, self.find_room(plan)).await)
                .context("control has found no room for new ones in time")??;
            // One that is halted already is searched no more.
            let is_open =
                self.following.checked.line().regions.len() == self.ungathered_groups().len();
            let is_whole = self.left_groups().is_empty()
                && (!is_open || self.following.look_at_all().await == Vouched::ByAll);
            ensure!(is_whole, "some of their holders are away");
            is_gathered = self.gather_for_a_cut(&followed).await;
        } else if followed.rounds > 0 {
            self.following.glance_at_all().await;
        }
        let line = self.cheaper_line().unwrap_or_else(|| followed.clone());
        let (picks, reviewed) = (
            Vec::from_iter(line.regions.iter().map(|it| it.best())),
            began.elapsed(),
        );
        let (next, cut) = (self.cut(plan, &line, &picks).await?, began.elapsed());
        let is_gathered = is_gathered && line.rounds == followed.rounds;
        let found = async {
            let commands = Vec::from_iter(room.into_iter().filter_map(|it| it.1.release()));
            if !commands.is_empty() {
                commit_all(&self.following.client, commands).await?;
            }
            let founded = timeout(patience, self.found(&next, Vec::new(), Duration::MAX)).await;
            anyhow::Ok(founded.context("new ones could not be saved in time")??)
        };
        let (founded, tallies) = tokio::join!(
            found,
            self.following.count(&followed.regions, COUNTS_PATIENCE)
        );
        let founded = founded?;
        tracing::debug!(?reviewed, ?cut, saved = ?began.elapsed(), "a round is ready");
        let experience = match line.rounds {
            0 => Vec::new(),
            _ => experience(tallies).map_or_else(|| last.experience.clone(), |it| it.to_bytes()),
        };
        let groups = line.regions.iter().filter_map(|it| it.group());
        let round = Round {
            new: Vec::new(),
            parent: (line.rounds + 1 < next.rounds).then_some(line.rounds),
            old: groups.zip(picks).collect(),
            terms: Terms {
                experience,
                ..self.terms(Some(plan))
            },
            note: if is_gathered { GATHERED } else { &[] }.into(),
        };
        let picked = next.picked_diffs.clone();
        // The cutoff may end this while control has yet to answer.
        let mut left = Vec::new();
        if followed.rounds != line.rounds {
            left.push((followed, Vec::new()));
        }
        left.extend((!is_gathered).then_some((line, picked)));
        *self.left.lock() = left;
        let terms = self.open(next, founded, round, false).await?;
        self.collect_left(late);
        Ok(terms)
    }

    fn collect_left(&self, late: &mut LateGain) {
        for (line, picked) in std::mem::take(&mut *self.left.lock()) {
            late.collect(&self.following, line, &picked);
        }
    }

    /// An ended line that is cheaper than the one that is searched.
    fn cheaper_line(&self) -> Option<Arc<Line>> {
        let checked = &self.following.checked;
        Some(checked.best_line()).filter(|it| it.rounds > 0 && it.rounds != checked.line().rounds)
    }

    /// The line of the next round, in which `line` has ended at `picks`. Its regions have no groups yet.
    async fn cut(&self, plan: &Plan, line: &Line, picks: &[Pick]) -> anyhow::Result<Line> {
        let (checked, capacity) = (&self.following.checked, &self.following.capacity);
        let cut = Cut {
            plan,
            number: line.rounds + 1,
            seed: self.mandate.seed,
        };
        let work = || match (line.rounds == 0).then(|| cut.of(&[line.regions[0].root.circuit()])) {
            Some(roots) if roots.len() == 1 => Ok(line.uncut()),
            roots => line.next(
                (0..picks.len(), picks),
                |parts| roots.unwrap_or_else(|| cut.of(parts)),
                checked,
            ),
        };
        let next = capacity.compute(checked.size(), work).await?;
        Ok(next.of_round(self.rounds.load(Relaxed) + 1))
    }

    /// Saves the regions of `line`, the first with `more` after its root. It is so long
    /// `waiting` for room.
    fn found(
        &self,
        line: &Line,
        mut more: Vec<Batch>,
        waiting: Duration,
    ) -> impl Future<Output = Result<Founded, Error>> + use<> {
        let new = |(place, region): (_, &Arc<Region>)| NewRegion {
            name: self.region_name(line, place),
            content: Content::Root(region.root.circuit().clone(), region.depth.clone()),
            more: std::mem::take(&mut more),
        };
        let all = line.regions.iter().enumerate().map(new).collect();
        self.founder().found_all(all, waiting)
    }

    /// What people call the region at this `place` of `line`.
    pub(super) fn region_name(&self, line: &Line, place: usize) -> String {
        let name = &self.following.checked.name;
        match line.is_uncut() {
            true => name.clone(),
            false => format!("{name}/{}.{place}", line.rounds),
        }
    }

    /// The terms of a round that opens now.
    fn terms(&self, plan: Option<&Plan>) -> Terms {
        let (end, now_ms) = (self.search_end(), self.job_ms(Instant::now()));
        let (end_ms, pause) = (
            self.cluster_ms(end),
            plan.and_then(|it| it.next_pause_ms(now_ms, self.job_ms(end))),
        );
        Terms {
            until_ms: pause.map_or(end_ms, |it| self.mandate.submitted_ms + it),
            pause_ms: plan.map_or(0, |it| it.pause_ms),
            end_ms,
            seed: self.mandate.seed,
            experience: Vec::new(),
        }
    }

    /// Commits `round` with the groups that were `founded` for the regions of `line`, and follows that line.
    async fn open(
        &self,
        line: Line,
        founded: Founded,
        mut round: Round,
        mut has_rewrites: bool,
    ) -> anyhow::Result<Terms> {
        let list = |(region, (spec, unlisted)): (&Arc<Region>, (GroupSpec, Unlisted))| {
            unlisted.keep();
            regraft_control::Region {
                group: region.spec.get_or_init(|| spec).id,
                cost: region.root_cost,
                has_rewrites: std::mem::take(&mut has_rewrites),
            }
        };
        round.new = line.regions.iter().zip(founded).map(list).collect();
        let terms = round.terms.clone();
        self.save_draft(&line, &round).await;
        *self.proposed.lock() = Some((line, round));
        self.commit_proposed().await?;
        Ok(terms)
    }

    async fn commit_proposed(&self) -> Result<(), Refusal> {
        let Some(round) = self.proposed.lock().as_ref().map(|it| it.1.clone()) else {
            return Ok(());
        };
        self.commit_round(round).await?;
        let (line, round) = self.proposed.lock().take().expect("it was just there");
        self.committed.lock().push(round);
        let (name, regions) = (&self.following.checked.name, line.regions.len());
        tracing::debug!(name, number = line.rounds, regions, "a round is committed");
        self.rounds.store(line.rounds, Relaxed);
        self.following.adopt(line);
        Ok(())
    }

    /// Waits for control's word on a round that the cutoff has overtaken. Workers may have searched it all along.
    pub(crate) async fn finish_commit(&self) -> Result<(), Refusal> {
        if self.proposed.lock().is_some() {
            let (symptom, mut late) = (
                self.searched().symptom,
                LateGain::new(self.unsettled.clone()),
            );
            self.commit_proposed().await?;
            self.searched.lock().symptom = symptom;
            self.collect_left(&mut late);
            late.stop().await;
        }
        Ok(())
    }

    /// The search may end while this waits. Control is blamed for that only once it is overdue.
    async fn commit_round(&self, round: Round) -> Result<(), Refusal> {
        let client = &self.following.client;
        let command = match round.note == GATHERED {
            true => Command::Conclude(self.mandate.fence, self.halts(), Conclusion::Round(round)),
            false => Command::CommitRound(self.mandate.fence, round),
        };
        let mut committed = std::pin::pin!(commit(client, command));
        self.searched.lock().symptom = None;
        if let Ok(outcome) = timeout(CONTROL_OVERDUE, &mut committed).await {
            return outcome;
        }
        self.searched.lock().symptom = (client.has_cluster())
            .then(|| "control did not answer, so it could not be opened to workers".into());
        let outcome = committed.await;
        self.searched.lock().symptom = None;
        outcome
    }
}
