//! Follows one circuit through its rounds, and moves it on when its groups are out of reach.

mod conclusion;
mod roll_call;
pub(crate) mod spare;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::try_join_all;
use regraft_circuit::Circuit;
use regraft_diff::Rank;
use regraft_job::{Round, RoundId};
use regraft_node::{Error, GroupSpec};
use regraft_owner::blocking::in_background;
use regraft_owner::regions::{
    Base, Course, Ender, Freshness, Outcome, ROLL_CALL_GAP, Recut, Site, coordinate,
};
use regraft_owner::{Line, Region};
use regraft_store::GroupId;
use tokio::sync::{Notify, watch};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout, timeout_at};

use self::conclusion::close_left_groups;
use self::roll_call::keep_spares;
use self::spare::{LeftGroups, Spares};
use crate::counters::counters;
use crate::early_finish::Dismissal;
use crate::timetable::Timetable;
use crate::track::{Following, Track};

/// What an interrupted job still spends on the latest selection.
pub(crate) const LAST_LOOK: Duration = Duration::from_secs(1);
/// What a circuit that ends before its time spends on making its result final.
const CLOSING: Duration = Duration::from_secs(15);
/// The pause after a round could not be followed.
const RETRY: Duration = Duration::from_secs(2);
/// How long moving to new groups may take, and how long its spares are waited for at a time.
const MOVING: Duration = Duration::from_secs(15);
/// What stays of a move, though the nodes may be back before anyone asks after them.
const LOST_GROUP: &str = "most replicas of its group were out of reach for long";

/// The roots that need not be fetched, because this client saved them.
pub(crate) type KnownRoots = HashMap<GroupId, Arc<Circuit>>;

impl Following {
    /// Brings the subject to the last round of `path`, or as far as it can.
    pub async fn advance(
        &self,
        home: &GroupSpec,
        path: &[(RoundId, Arc<Round>)],
        known: &KnownRoots,
    ) -> anyhow::Result<()> {
        let mut line = self.subject.line();
        let on_path = |id| path.iter().position(|&(step, _)| step == id);
        let done = match line.round_id().map(on_path) {
            None => 0,
            Some(Some(place)) => place + 1,
            // Two coordinators have forked and this line has lost, or an earlier round has won.
            Some(None) => {
                let whole = || {
                    Line::whole(
                        Some(home.clone()),
                        self.subject.original(),
                        &self.resources.buffers,
                    )
                };
                line = Arc::new(block_in_place(whole));
                if path.is_empty() {
                    self.subject.adopt(line.clone());
                }
                0
            }
        };
        for step in &path[done..] {
            line = Arc::new(self.step(&line, step.clone(), known).await?);
            self.subject.adopt(line.clone());
            self.show_cost();
        }
        if done == 0 && !path.is_empty() {
            let subject = self.subject.clone();
            in_background(subject.size(), move || {
                subject.prepare();
                subject.original().put_away();
            });
        }
        Ok(())
    }

    async fn step(
        &self,
        line: &Line,
        (id, round): (RoundId, Arc<Round>),
        known: &KnownRoots,
    ) -> anyhow::Result<Line> {
        let (spans, began) = (line.spans(&round)?, Instant::now());
        let (mut retiring, mut fetching) = (JoinSet::new(), Vec::new());
        for place in spans.iter().flat_map(|span| span.old.clone()) {
            let retire = self
                .clone()
                .retire(line.regions[place].clone(), round.picks[place]);
            retiring.spawn(async move { anyhow::Ok((place, retire.await?)) });
        }
        for entry in spans
            .iter()
            .flat_map(|span| &round.part.circuits[span.new.clone()])
        {
            fetching.push(async {
                match known.get(&entry.spec.id) {
                    Some(root) => Ok(root.clone()),
                    None => self.sources.root(&self.client, &entry.spec).await,
                }
            });
        }
        let (roots, mut old) = (try_join_all(fetching).await?, line.regions.clone());
        while let Some(retired) = retiring.join_next().await {
            let (place, region) = retired??;
            if self.standing.job().is_some() {
                self.subject.retained.keep(&region);
            }
            old[place] = region;
        }
        let (subject, number) = (&self.subject, round.number());
        let tools = (
            subject.original(),
            &subject.proof_writer,
            &self.resources.buffers,
        );
        let next = block_in_place(|| line.next((id, round), (&old, roots), tools))?;
        tracing::debug!(name = subject.name, number, took = ?began.elapsed(), "a round is checked");
        Ok(next)
    }

    /// A follower of `region` that has reached `pick`. It takes the region's last counts too.
    async fn retire(
        self,
        mut region: Arc<Region>,
        pick: Option<Rank>,
    ) -> anyhow::Result<Arc<Region>> {
        // The first round of a circuit that is cut at once has nothing to follow.
        if pick.is_none() && region.best().is_none() {
            return Ok(region);
        }
        let own = self.subject.carried_copy(region.spec()).await;
        region = own.filter(|it| it.best() == pick).unwrap_or(region);
        let way = (region.best(), pick);
        if !block_in_place(|| region.follower.read().can_reach(pick))
            || (self.sources.lack_start(&self.client, region.spec(), way)).await
        {
            let (spec, root) = (region.spec().clone(), region.root.clone());
            region = Region::new(
                Some(spec),
                root,
                self.subject.original(),
                &self.resources.buffers,
            );
        }
        Track::new(self.clone(), region.clone()).reach(pick).await?;
        let counts = counters(&self.client, region.spec(), LAST_LOOK).await;
        block_in_place(|| {
            self.subject
                .account
                .lock()
                .add(&region, counts, &self.resources)
        })?;
        Ok(region)
    }
}

/// How following a circuit ended.
#[derive(Default)]
pub(crate) struct Ending {
    pub exhausted: bool,
    pub freshness: Freshness,
    pub is_searched: bool,
    /// What last went wrong.
    pub symptom: Option<String>,
    /// Each group that was followed, in any round.
    pub groups: HashSet<GroupSpec>,
}

/// Why the tracks of a line stop.
enum Turn {
    /// Each has ended by itself, or time is up.
    End,
    Interrupted,
    NewRound,
    Dismissed(Dismissal),
    /// Some region is out of reach.
    Lost,
}

/// See the module.
pub(crate) struct RoundFollower<'a> {
    pub following: Following,
    pub site: Site,
    pub timetable: &'a Timetable,
    pub ender: &'a Ender,
    /// What a first round of this circuit follows.
    pub home: Base,
    pub search_end: Instant,
    pub known: KnownRoots,
}

impl<'a> RoundFollower<'a> {
    /// Follows until the search has ended and the result has settled, or there is no more time.
    pub async fn run(mut self) -> Ending {
        let (standing, timetable) = (self.following.standing.clone(), self.timetable);
        let ticket = self.following.ticket.clone();
        let home = self.following.subject.whole().spec().clone();
        let (mut helpers, mut spares) = (JoinSet::new(), Spares::default());
        let mut ending = Ending::default();
        if self.site.local.is_some() {
            ending.freshness = Freshness::UNSHARED;
        }
        let left = LeftGroups::new(self.site.clone(), self.following.subject.clone(), home.id);
        let (mut sparing, has_ended) = (JoinSet::new(), Arc::new(Notify::new()));
        if self.site.local.is_none() {
            sparing.spawn(keep_spares(
                left.clone(),
                self.last_moments(has_ended.clone()),
            ));
        }
        let (mut turning, mut has_lost_a_group) = (Duration::ZERO, false);
        loop {
            if helpers.is_empty() && self.site.feed.course(home.id).rounds.current().is_some() {
                let (site, seniors) = (self.site.clone(), home.replicas.len());
                if site.local.is_none() {
                    helpers.spawn(close_left_groups(site.clone(), home.clone()));
                }
                helpers.spawn(coordinate(site, home.clone(), seniors));
            }
            let began = Instant::now();
            let interrupted = self.interruption_and_grace();
            let caught_up = tokio::select! {
                biased;
                caught_up = self.catch_up(&home) => caught_up,
                () = timetable.cutoff_of(&ticket) => return ending,
                () = interrupted => return ending,
            };
            turning += began.elapsed();
            if let Err(cause) = &caught_up {
                tracing::warn!("cannot follow {}: {cause:#}", self.following.subject.name);
            }
            let line = self.following.subject.line();
            let (turn, tracks) = self.follow((&line, &home), caught_up.is_ok()).await;
            ending.is_searched |= tracks.iter().any(|track| track.is_searched);
            (ending.groups).extend(line.regions.iter().map(|region| region.spec().clone()));
            has_lost_a_group |= matches!(turn, Turn::Lost);
            ending.symptom = (tracks.iter().find_map(|track| track.symptom.clone()))
                .or_else(|| has_lost_a_group.then(|| LOST_GROUP.into()));
            match turn {
                Turn::NewRound => {}
                Turn::Dismissed(dismissal) => self.search_end = dismissal.search_end,
                Turn::Lost => {
                    // Those that are lost with it may be a roll call behind.
                    let lost = (line.regions.iter()).filter(|it| it.missed_calls.load(Relaxed) > 0);
                    let lost = Vec::from_iter(lost.map(|region| region.spec().id));
                    tokio::select! {
                        () = self.leave((&line, &left), &lost, &mut spares) => {}
                        () = timetable.cutoff_of(&ticket) => {}
                        () = standing.interruption() => {}
                    }
                }
                Turn::End | Turn::Interrupted => {
                    drop(helpers);
                    has_ended.notify_one();
                    let is_last = line.round.as_ref().is_none_or(|(_, it)| it.is_last());
                    ending.exhausted = is_last && tracks.iter().all(|track| track.exhausted);
                    if self.site.local.is_none() {
                        ending.freshness = self.conclude(&home, turning).await;
                    }
                    return ending;
                }
            }
        }
    }

    /// Moves the `lost` regions of `line`, if their spares are saved in time. Otherwise that work goes
    /// on while the other regions are followed.
    async fn leave(
        &mut self,
        (line, left): (&Line, &LeftGroups),
        lost: &[GroupId],
        spares: &mut Spares,
    ) {
        for region in (line.regions.iter()).filter(|it| lost.contains(&it.spec().id)) {
            spares.begin((&self.site, &left.subject), left.home, region);
        }
        spares.begin_left(left, line.round_id());
        let until = self.search_end.min(Instant::now() + MOVING);
        if let Ok(true) = timeout_at(until.into(), spares.are_saved(lost)).await {
            let _tried_again = timeout(MOVING, self.move_on(line, lost)).await;
        }
    }

    /// Waits until the search is about to end, or `has_ended`.
    fn last_moments(&self, has_ended: Arc<Notify>) -> impl Future<Output = ()> + use<> {
        let (standing, ticket) = (
            self.following.standing.clone(),
            self.following.ticket.clone(),
        );
        let search = self.search_end.saturating_duration_since(Instant::now());
        async move {
            tokio::select! {
                () = sleep(search.saturating_sub(ROLL_CALL_GAP)) => {}
                () = has_ended.notified() => {}
                () = standing.interruption() => {}
                _ = ticket.dismissal.wait() => {}
            }
        }
    }

    /// What has not been checked by then stays out of the result.
    fn cutoff(&self) -> Instant {
        let (all, own) = (
            self.timetable.moments().cutoff,
            &self.following.ticket.dismissal,
        );
        own.get().map_or(all, |own| all.min(own.cutoff))
    }

    /// Waits for an interruption, and then for as long as a step towards a final result may take.
    fn interruption_and_grace(&self) -> impl Future<Output = ()> + use<'a> {
        let Following {
            subject, standing, ..
        } = self.following.clone();
        let (timetable, Site { client, feed, .. }) = (self.timetable, self.site.clone());
        let gates = subject.line().largest_root();
        let is_in_reach = move || {
            let home = subject.whole().spec().clone();
            let rounds = feed.course(home.id).rounds;
            client.reaches_catalogue() && rounds.groups(&home).iter().all(|it| client.reaches(it))
        };
        async move { (timetable.interruption_and_grace(&standing, gates, is_in_reach)).await }
    }

    /// Makes the result final, if there is time. Following the rounds has taken so much `turning`.
    async fn conclude(&self, home: &GroupSpec, turning: Duration) -> Freshness {
        let ticket = &self.following.ticket;
        let is_announced = ticket.dismissal.get().is_some_and(|it| it.is_announced);
        let end = self.ender.end(home.id, is_announced);
        let rounds = self.site.feed.course(home.id).rounds;
        let turn_by = (self.cutoff().checked_sub(2 * turning)).unwrap_or_else(Instant::now);
        let following = self.following_spares();
        let early = (Instant::now() < self.search_end).then_some(CLOSING);
        tokio::select! {
            biased;
            () = self.timetable.cutoff_of(ticket) => {}
            freshness = following.conclude((home, &rounds), end, turn_by) => return freshness,
            () = self.interruption_and_grace() => {}
            () = sleep(early.unwrap_or_default()), if early.is_some() => {}
        }
        Freshness::default()
    }

    /// Nodes may have moved the circuit while this client was away.
    fn following_spares(&self) -> Following {
        Following {
            sources: self.site.feed.sources().into(),
            ..self.following.clone()
        }
    }

    /// Brings the subject to the current round.
    async fn catch_up(&mut self, home: &GroupSpec) -> anyhow::Result<()> {
        let rounds = self.site.feed.course(home.id).rounds;
        if let Some(current) = rounds.current_id() {
            let path = rounds
                .path(current)
                .context("a round's parent is unknown")?;
            let following = self.following_spares();
            following.advance(home, &path, &self.known).await?;
            self.known.clear();
        }
        Ok(())
    }

    /// Runs a track for each region of `line`, until there is reason to stop them all.
    async fn follow(
        &self,
        (line, home): (&Line, &GroupSpec),
        is_current: bool,
    ) -> (Turn, Vec<Track>) {
        let (stop, mut running) = (watch::Sender::new(None), JoinSet::new());
        let settled_by =
            (self.timetable).settled_by(self.search_end, self.cutoff(), line.largest_root());
        let times = (self.search_end, settled_by);
        for region in &line.regions {
            let track = Track::new(self.following.clone(), region.clone());
            running.spawn(track.run(times, self.timetable.poll(), stop.subscribe()));
        }
        let mut news = self.site.feed.watch(home.id);
        let new_round = async {
            if !is_current {
                return sleep(RETRY).await;
            }
            let is_new = |it: &Course| it.rounds.current_id() != line.round_id();
            let _never_closed = news.wait_for(is_new).await;
        };
        let mut tracks: Vec<Track> = Vec::new();
        let all_ended = async {
            while let Some(track) = running.join_next().await {
                tracks.push(track.expect("a track does not panic"));
                if tracks.last().is_some_and(|track| track.is_lost) {
                    return Turn::Lost;
                }
            }
            // Regions that have nothing left to try may have more once their seams have moved.
            if line
                .round
                .as_ref()
                .is_some_and(|(_, round)| !round.is_last())
            {
                tokio::time::sleep_until(self.search_end.into()).await;
            }
            Turn::End
        };
        let ticket = &self.following.ticket;
        let dismissed = async {
            match *ticket.dismissal.wait().await {
                early if early.search_end < self.search_end => early,
                _ => std::future::pending().await,
            }
        };
        let turn = tokio::select! {
            biased;
            () = self.timetable.cutoff_of(ticket) => Turn::End,
            dismissal = dismissed => Turn::Dismissed(dismissal),
            () = self.following.standing.interruption() => Turn::Interrupted,
            turn = all_ended => turn,
            () = new_round => Turn::NewRound,
        };
        let now = Instant::now();
        stop.send_replace(Some(match turn {
            Turn::Interrupted => self.timetable.moments().cutoff.min(now + LAST_LOOK),
            _ => now,
        }));
        tracks.extend(running.join_all().await);
        (turn, tracks)
    }

    /// Saves a round in which the `lost` regions of `line` go on from their checked best.
    async fn move_on(&mut self, line: &Line, lost: &[GroupId]) -> Result<(), Error> {
        let outcome = |region: &Arc<Region>| {
            lost.contains(&region.spec().id).then(|| {
                let follower = region.follower.read();
                let circuit = Arc::new(follower.chosen().circuit(follower.ledger()));
                Outcome {
                    pick: follower.best(),
                    circuit,
                }
            })
        };
        let base = (line.round.as_ref())
            .map_or(self.home.clone(), |(_, round)| Base::Round(round.clone()));
        let now_ms = self.following.standing.elapsed().as_millis() as u64;
        let recut = block_in_place(|| {
            let outcomes = line.regions.iter().map(outcome).collect();
            Recut::moved(base, outcomes, self.site.library.gate_set(), now_ms)
        });
        let name = &self.following.subject.name;
        tracing::warn!("a group of {name} is out of reach; it goes on from its checked best");
        let round = found_regions(&self.site, recut, &mut self.known).await?;
        self.site.propose(round).await
    }
}

/// Saves the new regions of `recut`, and returns its round.
pub(crate) async fn found_regions(
    site: &Site,
    recut: Recut,
    known: &mut KnownRoots,
) -> Result<Round, Error> {
    let roots = recut.roots.clone();
    let round = site.found_regions(recut).await?;
    let group = |place: usize| round.part.circuits[place].spec.id;
    known.extend(roots.into_iter().map(|(place, root)| (group(place), root)));
    Ok(round)
}
