//! The best of what a group's ID names: that group, or the whole circuit that began in it.
//!
//! A circuit's regions may save gain that its owner never gets: it comes after a cut or after the last look, its
//! replicas fall silent, or there is no time to check it. So what the replicas hold only decides whether a read is fresh.
//! What is shown is what the owner has reported to control, which never gets worse and binds the final result.
//! Without control that is taken [from its copies](notes). A bare group, or a region by its own ID, is held to [marks].
//!
//! ```text
//! replicas ── have saved a cost ──▶ reader ── asks for it ──▶ owner ── checks, reports ──▶ control ──▶ reader
//! ```

mod imported;
mod marks;
mod notes;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_circuit::Cost;
use regraft_control::{
    Absence, Circuit, CircuitId, Ending, JobKey, Kind, Region, Round, Seating, Stored,
};
use regraft_diff::Rank;
use regraft_job::stored::{FileGroup, OwnerAddress, ReportRequest};
use regraft_node::{Client, Error, GroupSpec};
use regraft_owner::Picks;
use regraft_owner::weighing::weighed_best;
use regraft_store::{Best, BlobId, GroupId, Wire, better};
use tokio::time::{sleep, timeout};

pub(super) use self::marks::shortfall;

/// The most that a read waits for control.
const CONTROL_PATIENCE: Duration = Duration::from_secs(3);
/// How long an owner has to answer, before control is asked whether it has a successor.
const OWNER_PATIENCE: Duration = Duration::from_secs(1);
/// The bounds on the pause between two requests to an owner. It grows by a half each time.
const ASKING_GAPS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));

/// The ID that stands for the `circuit` at one `place` of a `job`, from its first round on. It is that of
/// its first region, unless it was cut from the start or is in pieces. No group has that ID then.
pub fn own_group(job: &str, place: u32, circuit: &Circuit) -> Option<GroupId> {
    if circuit.split.is_some() {
        return Some(alias(job, place));
    }
    Some(match &circuit.rounds.first()?.new[..] {
        [whole] => whole.group,
        _ => alias(job, place),
    })
}

fn alias(job: &str, place: u32) -> GroupId {
    let mut id = [0; 16];
    id[..12].copy_from_slice(&BlobId::of(job.as_bytes()).0[..12]);
    id[12..].copy_from_slice(&place.to_be_bytes());
    GroupId(id)
}

/// The job and the place of the circuit whose [own group](own_group) has this `seating`.
pub(super) fn circuit_of(seating: &Seating) -> Option<(String, u32)> {
    match seating.kind {
        Kind::Region(place) if !seating.name.contains('/') => Some((seating.job_id.clone(), place)),
        _ => None,
    }
}

/// What a user has named.
#[derive(Clone)]
pub enum Named {
    /// A group.
    Group(GroupSpec),
    /// A circuit that was cut from the start, by its job and place.
    Cut(String, u32),
}

impl Named {
    /// Asks control, and else every node.
    pub async fn find(client: &Client, id: GroupId) -> Result<Self, Error> {
        let hasty = client.with_patience(client.patience().min(CONTROL_PATIENCE));
        let error = match hasty.locate(id).await {
            Ok(spec) => return Ok(Self::Group(spec)),
            Err(error) => error,
        };
        let place = u32::from_be_bytes(*id.0.last_chunk().expect("an ID is longer"));
        if error == Error::Deleted {
            let jobs = in_time(client, client.control().jobs()).await?;
            let mut jobs = jobs.into_iter().map(|it| it.submission.id);
            if let Some(job) = jobs.find(|job| alias(job, place) == id) {
                return Ok(Self::Cut(job, place));
            }
        }
        let all = client.census(None).await;
        if let Some(part) = all.iter().find(|it| alias(&it.job_id, place) == id) {
            return Ok(Self::Cut(part.job_id.clone(), place));
        }
        let seating = all.iter().find(|it| it.group == id).ok_or(error)?;
        Ok(Self::Group(client.learn(seating)))
    }
}

async fn in_time<T>(
    client: &Client,
    asked: impl Future<Output = Result<T, regraft_controller::Error>>,
) -> Result<T, Error> {
    let answer = timeout(client.patience().min(CONTROL_PATIENCE), asked).await;
    Ok(answer.unwrap_or(Err(regraft_controller::Error::NoLeader))?)
}

async fn final_picks(client: &Client, result: Stored) -> anyhow::Result<Picks> {
    picks_of(&FileGroup::locate(client, result.group).await?, result).await
}

async fn picks_of(group: &FileGroup, result: Stored) -> anyhow::Result<Picks> {
    let manifest = group.result(result.manifest).await?;
    match manifest.attachments.get(Picks::ATTACHMENT) {
        Some(picks) => Ok(Picks::from_bytes(&group.attached(picks).await?)?),
        None => Ok(Picks::default()),
    }
}

/// One read of a best.
#[derive(Clone, Default)]
pub struct Reading {
    /// That of the named group.
    pub rank: Option<Rank>,
    /// The spare that holds that in its place, if it is an earlier release's.
    pub spare: Option<GroupId>,
    /// None for a bare input.
    pub cost: Option<Cost>,
    /// Whether it may lack gain that was saved before the read.
    pub is_stale: bool,
    /// Its round, if it is of a circuit that has been cut.
    pub round: Option<RoundReading>,
}

/// The regions that a circuit is in.
#[derive(Clone)]
pub struct RoundReading {
    /// How often it has been cut.
    pub number: usize,
    /// The first region that this round has made.
    pub id: GroupId,
    /// Each one's best selection, and its cost. Empty if an imported circuit's best is not of these.
    pub regions: Vec<(GroupId, Option<Rank>, Cost)>,
}

impl Reading {
    /// That of one graph of `circuit`.
    fn of(circuit: &Circuit, Picks { rounds, picks }: Picks) -> Self {
        let rounds = &circuit.rounds[..circuit.rounds.len().min(rounds.max(1) as usize)];
        let regions = Round::regions_after(rounds);
        let regions = Vec::from_iter(regions.iter().enumerate().map(|(place, region)| {
            let rank = picks.get(place).copied().flatten();
            (region.group, rank, rank.map_or(region.cost, |it| it.cost))
        }));
        let began_whole = rounds.first().is_some_and(|it| it.new.len() == 1);
        let number = rounds.len() - usize::from(began_whole);
        match rounds.last().and_then(|it| it.new.first()) {
            Some(&Region { group: id, .. }) if number > 0 => Self {
                cost: Some(regions.iter().map(|it| it.2).sum()),
                round: Some(RoundReading {
                    number,
                    id,
                    regions,
                }),
                ..Self::default()
            },
            _ => Self::of_group(regions.first().and_then(|it| it.1)),
        }
    }

    fn of_group(rank: Option<Rank>) -> Self {
        Self {
            rank,
            cost: rank.map(|it| it.cost),
            ..Self::default()
        }
    }

    fn beats(&self, other: &Self) -> bool {
        (self.cost).is_some_and(|own| other.cost.is_none_or(|it| own < it))
    }
}

/// Reads one best again and again, and never gives a worse one than before.
pub struct BestReader {
    client: Client,
    group: Option<GroupSpec>,
    /// What a replica has told of that.
    seating: Option<Seating>,
    /// Unknown until a replica has told what the group is.
    circuit: Option<Option<(String, u32)>>,
    /// Control's last word.
    decided: Option<(CircuitId, Circuit)>,
    /// Whether, by that word, a region of any round may lack diffs that absent holders have.
    awaits_holders: bool,
    /// Those of its final result, once they have been read.
    final_picks: Option<Picks>,
    owner: Option<OwnerAddress>,
    patience: Duration,
    /// The best that each group is known to have saved.
    seen: BTreeMap<GroupId, Rank>,
    shown: Reading,
}

impl BestReader {
    /// Each read waits for control, for extraction and for an owner with so much `patience`.
    pub fn new(client: &Client, named: Named, patience: Duration) -> Self {
        let (group, circuit) = match named {
            Named::Group(group) => (Some(group), None),
            Named::Cut(job, place) => (None, Some(Some((job, place)))),
        };
        Self {
            client: client.clone(),
            group,
            seating: None,
            circuit,
            decided: None,
            awaits_holders: false,
            final_picks: None,
            owner: None,
            patience,
            seen: BTreeMap::new(),
            shown: Reading::default(),
        }
    }

    /// Also says why, if no replica has answered.
    pub async fn read(&mut self) -> (Reading, Option<Error>) {
        let (mut reading, mut silence) = self.read_saved().await;
        if self.add_spares(&mut reading).await.is_some() {
            silence = None;
        }
        // Control has no rounds of a job that it has adopted, so it cannot speak for that one's groups.
        let is_adopted = |it: &Circuit| {
            let has_ended = !matches!(it.ending, None | Some(Ending::Imported(_)));
            has_ended && it.first_cost().is_none() && self.group.is_some()
        };
        let decided = self.decided.as_ref().filter(|it| !is_adopted(&it.1));
        let ending = decided.map(|it| it.1.ending.clone());
        match ending {
            None => reading = self.undecided(reading, silence.is_none()).await,
            Some(Some(Ending::Imported(bytes))) => self.add_imported(&bytes, &mut reading).await,
            Some(_) => {
                let is_fresh = !reading.is_stale
                    && timeout(self.patience, self.await_report(reading)).await == Ok(Ok(()));
                reading = self.reported();
                reading.is_stale |= !is_fresh;
            }
        }
        match self.shown.beats(&reading) {
            true => self.shown.is_stale = true,
            false => self.shown = reading,
        }
        (self.shown.clone(), silence)
    }

    /// What to show of a group that has `saved` this, if control has no circuit of it or has not told of that.
    async fn undecided(&mut self, mut saved: Reading, is_answered: bool) -> Reading {
        let client = &self
            .client
            .with_patience(self.patience.min(CONTROL_PATIENCE));
        if is_answered {
            let _it_may_be_a_circuits = self.identify(client).await;
        }
        let binding = match (&self.seating, &self.circuit) {
            (Some(seating), _) if seating.kind == Kind::Bare => {
                saved.is_stale = saved.is_stale || !marks::uphold(client, seating, &saved).await;
                return saved;
            }
            // An imported circuit has no other record than its groups.
            (Some(seating), _) if seating.job == JobKey::imported(&seating.job_id) => return saved,
            (Some(seating), Some(None)) => {
                saved.is_stale = saved.is_stale
                    || !marks::has_picks(client, seating, &saved).await
                    || !marks::uphold(client, seating, &saved).await;
                return saved;
            }
            (_, Some(Some((job, place)))) => {
                let found = notes::binding_best(client, job, *place);
                timeout(2 * CONTROL_PATIENCE, found).await.ok().flatten()
            }
            _ => None,
        };
        Reading {
            is_stale: true,
            ..binding.unwrap_or_default()
        }
    }

    /// The best that the replicas have.
    async fn read_saved(&mut self) -> (Reading, Option<Error>) {
        let mut silence = self.ask_control().await.err();
        let mut is_stale = silence.is_some();
        let groups = match &self.decided {
            Some((_, circuit)) if !circuit.regions.is_empty() => circuit.regions.clone(),
            _ => Vec::from_iter(self.group.as_ref().map(|it| it.id)),
        };
        let bests = join_all(groups.iter().map(|&id| self.best_of(id, is_stale))).await;
        // Only control knows which regions make up a circuit, so there is no cost to give without it.
        let has_answer = bests.iter().any(Result::is_ok) || groups.is_empty();
        for (&id, best) in groups.iter().zip(bests) {
            is_stale |= !best.as_ref().is_ok_and(|it| !it.stale);
            match best {
                Ok(best) => self.seen.extend(best.rank.map(|rank| (id, rank))),
                Err(cause) => silence = Some(cause),
            }
        }
        let picks = Vec::from_iter(groups.iter().map(|id| self.seen.get(id).copied()));
        let mut reading = match &self.decided {
            Some((_, circuit)) if !circuit.regions.is_empty() => {
                let rounds = circuit.rounds.len() as u32;
                Reading::of(circuit, Picks { rounds, picks })
            }
            _ => Reading::of_group(picks.first().copied().flatten()),
        };
        reading.is_stale = is_stale || self.awaits_holders || self.is_behind_reported();
        (reading, silence.filter(|_| !has_answer))
    }

    /// The circuit's final result, or else the best that its owners have reported.
    fn reported(&self) -> Reading {
        let Some((_, circuit)) = &self.decided else {
            return Reading::default();
        };
        let best = circuit.best.clone().map(Picks::from);
        let mut reading = Reading::of(circuit, best.unwrap_or_default());
        let last = self.final_picks.clone().map(|it| Reading::of(circuit, it));
        reading = last.filter(|it| !reading.beats(it)).unwrap_or(reading);
        reading.is_stale = match circuit.ending {
            Some(Ending::Final(..)) => self.final_picks.is_none(),
            Some(_) => true,
            // Its pieces' replicas have not been asked.
            None if circuit.split.is_some() => true,
            None => circuit.promised() != circuit.best.as_ref().map(|it| it.cost),
        };
        if circuit.split.is_some() {
            reading.cost = circuit.cost();
        }
        reading
    }

    /// Returns once control has all the gain of `saved` that a result can have.
    async fn await_report(&mut self, mut saved: Reading) -> Result<(), Error> {
        let mut gap = ASKING_GAPS.0;
        while let Some((id, circuit @ Circuit { ending: None, .. })) = &self.decided
            && let Some(cost) = saved.cost.filter(|_| saved.beats(&self.reported()))
        {
            let (request, rounds) = (ReportRequest(*id, cost), circuit.rounds.len());
            let is_reported = timeout(OWNER_PATIENCE, self.ask_owner(request)).await;
            if is_reported == Ok(Some(true)) {
                return self.ask_control().await;
            }
            sleep(gap).await;
            gap = ASKING_GAPS.1.min(gap + gap / 2);
            self.ask_control().await?;
            // What came too late for a cut will never be reported.
            if (self.decided.as_ref()).is_some_and(|it| it.1.rounds.len() > rounds) {
                saved = self.read_saved().await.0;
                if saved.is_stale {
                    return Err(Error::TimedOut);
                }
            }
        }
        Ok(())
    }

    async fn ask_owner(&mut self, request: ReportRequest) -> Option<bool> {
        let Circuit { owner, epoch, .. } = self.decided.as_ref()?.1;
        if self.owner.as_ref().is_none_or(|it| it.epoch != epoch) {
            let (owner, overview) = (owner?, self.client.control().overview().await.ok()?);
            let (_, node) = overview.nodes.into_iter().find(|it| it.0 == owner)?;
            self.owner = Some(OwnerAddress {
                epoch,
                node: node.profile.name.parse().ok()?,
                address: node.profile.address,
            });
        }
        Some(request.send(&self.client, self.owner.as_ref()?).await)
    }

    /// Whether control knows of a better selection than the replicas do, as after all their disks have gone back.
    fn is_behind_reported(&self) -> bool {
        let Some((
            _,
            Circuit {
                best: Some(best),
                rounds,
                regions,
                ..
            },
        )) = &self.decided
        else {
            return false;
        };
        let mut picks = regions
            .iter()
            .map(|id| self.seen.get(id).copied())
            .zip(&best.picks);
        best.rounds as usize == rounds.len()
            && picks.any(|(seen, &pick)| better(seen, pick) != seen)
    }

    /// Finds out what the named group is, unless that is known.
    async fn identify(&mut self, client: &Client) -> Result<(), Error> {
        if let (None, Some(group)) = (&self.circuit, &self.group) {
            let seating = client.seek_seating(group).await?;
            // A list that leaves nodes out would make a majority of the rest.
            self.group = Some(GroupSpec::of(&seating).ok_or_else(Error::wrong_answer)?);
            self.circuit = Some(circuit_of(&seating));
            self.seating = Some(seating);
        }
        Ok(())
    }

    /// Only the own group of a job's circuit needs control.
    async fn ask_control(&mut self) -> Result<(), Error> {
        let client = &self.client.with_patience(self.patience);
        self.identify(client).await?;
        let Some(Some((id, place))) = self.circuit.clone() else {
            return Ok(());
        };
        let job = match &self.decided {
            Some((circuit, _)) => circuit.job,
            None => in_time(client, client.control().job(&id)).await?.0,
        };
        let id = CircuitId { job, place };
        let brief = in_time(client, client.control().circuit(id)).await?;
        let mut regions = brief.circuit.rounds.iter().flat_map(|it| &it.new);
        self.awaits_holders = brief.circuit.ending.is_none()
            && regions.any(|it| matches!(brief.absences.get(&it.group), Some(Absence::Awaited(_))));
        let ending = &self.decided.insert((id, brief.circuit)).1.ending;
        if let (Some(Ending::Final(_, files)), None) = (ending, &self.final_picks) {
            self.final_picks = final_picks(client, *files).await.ok();
        }
        Ok(())
    }

    /// The best of the group `id`, for a read that `is_stale` already or not.
    async fn best_of(&self, id: GroupId, is_stale: bool) -> Result<Best, Error> {
        let hasty = self
            .client
            .with_patience(self.patience.min(CONTROL_PATIENCE));
        let group = match self.group.as_ref().filter(|it| it.id == id) {
            Some(named) if self.decided.is_none() || is_stale => hasty.current(named),
            // All that it was named with may be gone.
            Some(named) => hasty.locate(id).await.unwrap_or(hasty.current(named)),
            None => hasty.locate(id).await?,
        };
        let ending = self.decided.as_ref().and_then(|it| it.1.ending.as_ref());
        let is_final = matches!(ending, Some(Ending::Final(..)));
        let (seen, patience) = (
            self.seen.get(&id).copied(),
            (!is_final).then_some(self.patience),
        );
        let mut best = weighed_best(&self.client, &group, seen, patience).await?;
        if !best.stale && !is_stale {
            let client = self.client.with_patience(self.patience);
            match client.confirmed_seats(id).await {
                Some(seats) if seats == group => {}
                Some(seats) => {
                    let read = weighed_best(&self.client, &seats, best.rank, patience).await;
                    best = read.unwrap_or(Best {
                        stale: true,
                        ..best
                    });
                }
                None => best.stale = true,
            }
        }
        Ok(best)
    }
}
