//! Reads a circuit's best, and holds the one rule for when that is fresh.
//!
//! A read is fresh on positive evidence alone: a majority of the catalogue, read for this answer,
//! a majority of every group that the circuit has had, whose diffs are [weighed](super::weighing), and of every spare.
//! A job's own result also needs evidence that [nothing more can count](super::finale). A timeout or an
//! error is no evidence. Nor is a read fresh if anything shows that the job has [lost](Audit) a part,
//! or if it goes against the circuit's [record](super::record).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_job::announcement::Announcement;
use regraft_job::{Round, Rounds, is_region};
use regraft_node::{
    Catalogue, Client, Diffs, Error, GroupSpec, GroupStatus, HeldGroup, Job, Listing,
};
use regraft_store::{GroupId, better};

use super::home::may_be_packed_home;
use super::record::{Record, note_costs};
use super::sources::{Holding, Losses};
use super::weighing::{Root, Shown, ask_for_root};
use super::{Audit, Sources};

/// How the job of a group begins that no worker searches, and that therefore has no rounds.
pub const UNSEARCHED_JOB: &str = "store-";

/// Whether an answer is known to be the best. Only evidence makes a fresh one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Freshness(bool);

impl Freshness {
    /// For a result that no group holds: one made without a cluster, or never announced.
    pub const UNSHARED: Self = Self(true);

    pub(super) fn of(has_evidence: bool) -> Self {
        Self(has_evidence)
    }

    /// Whether a better answer may be saved.
    pub fn is_stale(self) -> bool {
        !self.0
    }
}

/// The best saved state of a circuit.
#[derive(Clone, Default)]
pub struct CircuitBest {
    /// The best selection that has been seen of each group.
    pub regions: HashMap<GroupId, Rank>,
    /// The round whose regions cost least together, or `None` if the circuit's own group is better.
    pub round: Option<Arc<Round>>,
    /// What that costs, unless it is the bare input of a circuit that has no rounds.
    pub cost: Option<Cost>,
    /// Whether the circuit has rounds.
    pub has_rounds: bool,
    /// Why no replica at all answered, if none did.
    pub silence: Option<Error>,
    /// Whether a better result was written or read, which no group has any more.
    pub has_gone_back: bool,
    /// Whether it is better than the circuit's record has.
    is_new: bool,
    freshness: Freshness,
}

impl CircuitBest {
    /// What the best selections of its `regions` come to, for the circuit whose own group is `home`.
    pub(super) fn new(
        (home, rounds): (GroupId, &Rounds),
        regions: HashMap<GroupId, Rank>,
        freshness: Freshness,
    ) -> Self {
        let reached = |id| regions.get(&id).map(|rank: &Rank| rank.cost);
        // A circuit that was cut from the start has no gates in its own group, whatever is saved there.
        let own = reached(home).filter(|_| rounds.iter().all(|round| round.plan.is_whole()));
        let best = rounds.best(|spec| reached(spec.id));
        let best = best.filter(|&(_, cost)| own.is_none_or(|own| cost <= own));
        Self {
            round: best.map(|(round, _)| round.clone()),
            cost: best.map(|(_, cost)| cost).or(own),
            has_rounds: rounds.current().is_some(),
            silence: None,
            has_gone_back: false,
            is_new: false,
            regions,
            freshness,
        }
    }

    /// That of this answer.
    pub fn freshness(&self) -> Freshness {
        self.freshness
    }

    /// The cost that must be [noted](note_costs) as read before this answer is given as fresh, if any.
    pub fn unrecorded(&self) -> Option<Cost> {
        self.cost
            .filter(|_| self.is_new && !self.freshness.is_stale())
    }

    /// Notes that for the circuit of `job` whose own group is `home`. If that fails, this is stale.
    pub async fn record(&mut self, client: &Client, job: &str, home: GroupId) {
        let costs = Vec::from_iter(self.unrecorded().map(|cost| (home, cost)));
        let noted = note_costs(client, job, Announcement::Read, &costs).await;
        if noted.is_err() {
            self.mark_stale();
        }
    }

    /// For an answer that lacks some further evidence.
    pub fn mark_stale(&mut self) {
        self.freshness = Freshness::default();
    }

    /// Whether a result that costs so much is as good.
    pub fn is_met_by(&self, cost: Cost) -> bool {
        self.cost.is_none_or(|best| cost <= best)
    }

    /// This answer, with the `cost` of what has been checked of it. If that is worse, it is stale
    /// and names no selection.
    pub fn checked(mut self, cost: Cost) -> Self {
        if !self.is_met_by(cost) {
            (self.cost, self.freshness) = (Some(cost), Freshness::default());
            self.regions.clear();
        }
        self
    }
}

/// One read of the catalogue: the rounds of every circuit.
pub struct Atlas {
    rounds: regraft_runtime::collections::HashMap<GroupId, Rounds>,
    sources: Sources,
    /// Why it may lack some.
    pub gap: Option<Error>,
    /// What it is seen to have lost.
    pub audit: Audit,
    is_audited: bool,
}

impl Atlas {
    /// Reads the catalogue.
    /// It audits `job`, or every job, by a `census` of that.
    pub async fn read(client: &Client, job: Option<&str>, census: &[HeldGroup]) -> Self {
        let (gap, catalogue) = (client.read_job(job).await.err(), client.catalogue());
        let catalogue = catalogue.borrow();
        // One process has no disks to lose.
        let is_auditable = gap.is_none() && client.cluster().is_some();
        let is_audited = |(id, _): &(&String, _)| is_auditable && job.is_none_or(|job| job == *id);
        Self {
            audit: Audit::of(catalogue.jobs().iter().filter(is_audited), census),
            is_audited: is_auditable,
            ..Self::of(&catalogue, gap)
        }
    }

    fn of(catalogue: &Catalogue, gap: Option<Error>) -> Self {
        let notes = catalogue.jobs().values().flat_map(Announcement::of);
        let spare = |note| match note {
            Announcement::Spare(spare) => Some(spare),
            _ => None,
        };
        Self {
            rounds: Rounds::of_all(catalogue),
            sources: notes.filter_map(spare).collect(),
            gap,
            audit: Audit::default(),
            is_audited: false,
        }
    }

    /// Takes out what it says of the circuit whose own group is `home`.
    pub fn lineage(&mut self, home: GroupSpec) -> Lineage {
        Lineage {
            rounds: self.rounds.remove(&home.id).unwrap_or_default(),
            sources: self.sources.clone(),
            is_complete: self.gap.is_none() && !self.audit.may_lack_rounds(home.id),
            record: self.is_audited.then(|| self.audit.record(home.id)),
            home,
        }
    }
}

/// The rounds that count for the best of each circuit that has had any, by its own group.
/// `statuses` gives those of a group's replicas that have answered. `client` asks only what they leave open.
pub async fn provable_rounds(
    client: &Client,
    statuses: impl Fn(&GroupSpec) -> Vec<GroupStatus>,
) -> HashMap<GroupId, Rounds> {
    let mut atlas = Atlas::of(&client.catalogue().borrow(), None);
    let home = |rounds: &Rounds| Some(rounds.current()?.home.spec.clone());
    let homes = Vec::from_iter(atlas.rounds.values().filter_map(home));
    let sift = async |lineage: Lineage| {
        let known = |group: &GroupSpec, pick| Shown::by(group, &statuses(group)).holding(pick);
        let losses = lineage.losses(client, known).await;
        let provable = lineage.provable(|group, pick| losses.has(group, pick));
        (lineage.home.id, provable.unwrap_or(lineage.rounds))
    };
    let sifted = join_all(homes.into_iter().map(|home| sift(atlas.lineage(home))));
    sifted.await.into_iter().collect()
}

/// The groups that can hold gain for one circuit.
pub struct Lineage {
    /// The circuit's own group.
    pub home: GroupSpec,
    /// Its rounds.
    pub rounds: Rounds,
    /// The spares of any circuit.
    pub sources: Sources,
    /// Whether there is evidence that these are all.
    is_complete: bool,
    /// Its record, if it keeps one and that has been read.
    record: Option<Record>,
}

impl Lineage {
    /// Whether all rounds are known to have been heard of.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Whether its final result was recorded before it was read, so that a fresh best is that.
    pub fn is_final(&self) -> bool {
        (self.record.as_ref()).is_some_and(|it| it.final_best.is_some())
    }

    /// The rounds that are left, or `None` if the input itself is gone. A restore can bring a round back
    /// without all that it was made from.
    fn provable(&self, is_lost: impl Fn(GroupId, Option<Rank>) -> bool) -> Option<Rounds> {
        let rounds = self.rounds.provable(&is_lost);
        let has_gates =
            rounds.current().is_some() || self.rounds.iter().all(|it| it.plan.is_whole());
        (has_gates && !is_lost(self.home.id, None)).then_some(rounds)
    }

    /// What its proofs need and cannot be had. A group is asked unless its holding is `known`.
    async fn losses(
        &self,
        client: &Client,
        known: impl Fn(&GroupSpec, Option<Rank>) -> Option<Holding>,
    ) -> Losses {
        let needs = self.rounds.needs(&self.home).into_iter();
        let needs = Vec::from_iter(needs.map(|(group, pick)| {
            let known = known(&group, pick);
            (group, pick, known)
        }));
        self.sources.losses(client, needs).await
    }

    /// Whether the circuit was cut at once and no round is known, or that cannot be ruled out. Its own
    /// group, whose best is `own`, then has none of its gates.
    async fn may_lack_first_round(&self, client: &Client, own: Option<&Rank>) -> bool {
        if self.rounds.current().is_some()
            || self.is_final()
            || own.is_some_and(|it| it.cost.gates > 0)
        {
            return false;
        }
        let is_whole = async {
            let statuses = ask_for_root(client, &self.home).await;
            if statuses.iter().find_map(|it| it.input_cost)?.gates == 0 {
                let root = client.root(&self.home).await.ok()?;
                let frame = client.blobs(&self.home, &root.frame).await.ok()?;
                (!may_be_packed_home(&frame)).then_some(())?;
            }
            Some(())
        };
        is_whole.await.is_none()
    }

    /// Reads every group, and their spares. The result is never worse than the selections that have been `seen`.
    /// Extraction is waited for with so much `patience`.
    pub async fn best(
        &self,
        client: &Client,
        mut seen: HashMap<GroupId, Rank>,
        patience: Duration,
    ) -> CircuitBest {
        let groups = self.rounds.groups(&self.home);
        let read = |spec: &&GroupSpec| {
            let (spec, seen) = (GroupSpec::clone(spec), seen.get(&spec.id).copied());
            async move { self.sources.read(client, &spec, (seen, patience)).await }
        };
        let reads = join_all(Vec::from_iter(groups.iter().map(read))).await;
        let mut shown = HashMap::new();
        for (spec, (read, spared)) in groups.iter().zip(&reads) {
            let ranks = read.iter().map(|it| it.best.rank).chain(*spared);
            let best = ranks.fold(seen.get(&spec.id).copied(), better);
            seen.extend(best.map(|best| (spec.id, best)));
            shown.extend(read.iter().map(|&it| (spec.id, it)));
        }
        // The answer is stale without a group's word.
        let known = |group: &GroupSpec, pick| {
            (shown.get(&group.id)).map_or(Some(Holding::Held), |it| it.holding(pick))
        };
        let losses = self.losses(client, known).await;
        let provable = self.provable(|group, pick| losses.has(group, pick));
        let are_losses_known = !(losses.may_be_fewer || losses.may_be_more);
        let rounds = provable.as_ref().unwrap_or(&self.rounds);
        let record = self.record.clone().unwrap_or_default();
        let is_vouched = |group: &GroupSpec| {
            let (shown, record, group) = (shown.get(&group.id).copied(), &record, group.clone());
            async move {
                match shown {
                    Some(it) => !it.best.stale || record.excuses(client, &group).await,
                    None => false,
                }
            }
        };
        let vouched = join_all(Vec::from_iter(
            rounds.groups(&self.home).into_iter().map(is_vouched),
        ))
        .await;
        let is_vouched = provable.is_some() && !vouched.contains(&false);
        // A round that is passed over may have been the best, unless a restore has undone it and
        // the job's result is known.
        let is_none_missed =
            rounds.iter().count() == self.rounds.iter().count() || record.has_result;
        let is_whole = |it: &&GroupSpec| shown.get(&it.id).is_none_or(|it| it.root != Root::Lost);
        let is_all_that_is_left = self.is_complete && is_vouched && are_losses_known;
        let has_lost_a_group = !groups.iter().all(is_whole);
        // A spare may lag behind a group that is lost, but nothing follows a final result.
        let is_known = is_all_that_is_left && (!has_lost_a_group || self.is_final());
        let own = seen.get(&self.home.id);
        let is_known = is_known && is_none_missed && !self.may_lack_first_round(client, own).await;
        let mut best = CircuitBest::new((self.home.id, rounds), seen, Freshness::default());
        let is_certain = is_known || (is_all_that_is_left && has_lost_a_group);
        let is_undercut = record.is_undercut(&best);
        let has_gone_back =
            is_certain && is_undercut && !self.sources.are_silent(client, &groups).await;
        let circuit = (&self.home, rounds, &self.sources);
        let is_known = record.impose(client, circuit, &mut best).await && is_known;
        let silence =
            |(read, spared): (Result<_, _>, Option<_>)| read.err().filter(|_| spared.is_none());
        let errors: Option<Vec<Error>> = reads.into_iter().map(silence).collect();
        CircuitBest {
            silence: errors.and_then(|mut errors| errors.pop()),
            has_gone_back,
            is_new: self.record.is_some() && record.is_beaten(&best),
            freshness: Freshness::of(is_known && !is_undercut && !record.is_outdone_unsaved(&best)),
            ..best
        }
    }
}

/// Whether the client of `job` has yet to open `circuit`, and so may hold carried gain that is not saved.
fn awaits_opening(job: &Job, circuit: &Listing) -> bool {
    let (home, mut is_input) = (circuit.spec.id, false);
    for note in Announcement::of(job) {
        match note {
            Announcement::Inputs(names) => is_input |= names.contains(&circuit.name),
            Announcement::Open(part) if part.circuits.iter().any(|it| it.spec.id == home) => {
                return false;
            }
            Announcement::Round(round) if round.home.spec.id == home => return false,
            _ => {}
        }
    }
    is_input
}

/// Reads the best of one group's circuit again and again, and never gives worse than it has.
pub struct BestReader {
    client: Client,
    catalogue_patience: Duration,
    extraction_patience: Duration,
    listing: Option<Listing>,
    /// One that is certain will do, since the client keeps whatever the catalogue shows or loses later.
    census: Option<Vec<HeldGroup>>,
    /// It keeps the rounds that a tombstone takes out of the catalogue.
    lineage: Lineage,
    last: CircuitBest,
}

impl BestReader {
    /// Each read waits for a majority of the catalogue for at most `catalogue_patience`.
    pub fn new(client: &Client, group: &GroupSpec, catalogue_patience: Duration) -> Self {
        Self {
            client: client.clone(),
            catalogue_patience,
            extraction_patience: client.patience(),
            listing: None,
            census: None,
            lineage: Lineage {
                home: group.clone(),
                rounds: Rounds::default(),
                sources: Sources::default(),
                is_complete: false,
                record: None,
            },
            last: CircuitBest::default(),
        }
    }

    /// The same, waiting no longer for extraction than for the catalogue.
    pub fn hasty(mut self) -> Self {
        self.extraction_patience = self.extraction_patience.min(self.catalogue_patience);
        self
    }

    /// The best as of now.
    pub async fn read(&mut self) -> CircuitBest {
        self.survey().await;
        let seen = self.last.regions.clone();
        let mut best = self
            .lineage
            .best(&self.client, seen, self.extraction_patience)
            .await;
        if let Some(Listing { job, spec, .. }) = &self.listing {
            let client = self.client.with_patience(self.catalogue_patience);
            best.record(&client, job, spec.id).await;
        }
        match best.cost.is_some_and(|cost| self.last.is_met_by(cost)) || self.last.cost.is_none() {
            true => self.last = best,
            // A round that it has shown has been lost since.
            false => self.last.freshness = Freshness::default(),
        }
        self.last.clone()
    }

    /// What the last survey has found. Without a listing, no answer is fresh.
    pub fn surveyed(&self) -> (&Lineage, Option<&Listing>) {
        (&self.lineage, self.listing.as_ref())
    }

    /// Finds out which groups the circuit has had by now.
    pub async fn survey(&mut self) -> &Lineage {
        let client = self.client.with_patience(self.catalogue_patience);
        if self.listing.is_none() {
            self.listing = client.listing(&self.lineage.home).await.ok().flatten();
        }
        let stands_alone = |it: &Listing| is_region(it) || it.job.starts_with(UNSEARCHED_JOB);
        let job = self.listing.as_ref().map(|it| it.job.as_str());
        (self.census).take_if(|census| census.iter().any(|it| it.diffs == Diffs::Unread));
        let census = match &self.census {
            Some(census) => census,
            None if self.listing.as_ref().is_some_and(stands_alone) => &Vec::new(),
            None => self.census.insert(client.census(job).await),
        };
        let now = Atlas::read(&client, job, census)
            .await
            .lineage(self.lineage.home.clone());
        self.lineage.rounds.merge(now.rounds);
        self.lineage.sources = now.sources;
        let catalogue = client.catalogue();
        let catalogue = catalogue.borrow();
        let listed = catalogue.circuits().find(|it| it.spec.id == now.home.id);
        self.listing = listed.cloned().or(self.listing.take());
        // The rounds of a deleted job are forgotten.
        let kept = (self.listing.as_ref()).filter(|it| !catalogue.is_deleted(&it.job));
        let is_sent = listed.is_some_and(|it| !awaits_opening(&catalogue.jobs()[&it.job], it));
        let is_complete = now.is_complete && (is_sent || kept.is_some_and(stands_alone));
        self.lineage.record = now.record.filter(|_| !kept.is_some_and(is_region));
        if let Some(listing) = &self.listing {
            self.lineage.home = listing.spec.clone();
        }
        self.lineage.is_complete = is_complete;
        &self.lineage
    }
}
