//! A node has control [adopt](regraft_control::Adoption) the groups that it holds and control does not know.
//!
//! Any holder may do so. It first asks all members what they have of the job, since its own seats may be old.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use regraft_control::{
    Adoption, Circuit, Ending, FoundGroup, JobKey, Kind, Seating, Stage, Submission,
};
use regraft_runtime::random::random_range;
use regraft_store::{GroupId, Request, Response, SAVED_COPIES};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Host;
use super::membership::{Ask, Told};
use super::slots::Source;

/// Nodes that start together have joined by then. It doubles after each try, up to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(30));
/// Each holder waits up to this much longer for each member, so that few of them ask all.
const SPREAD: Duration = Duration::from_millis(50);
/// How long a replica has for its notes. A node has twice that.
const PATIENCE: Duration = Duration::from_secs(6);
/// All generations rise by this much, which puts them above any move that only silent nodes know of.
const STRIDE: u32 = 1 << 8;

/// What one node has of one group.
#[derive(Serialize, Deserialize)]
pub(crate) struct Find {
    seating: Seating,
    /// Whether it has a seat, and is not known to lack saved records.
    is_whole: bool,
    has_input: bool,
    bytes: u64,
    /// Those of a group of files.
    notes: Vec<Vec<u8>>,
}

/// By their names, the nodes that have answered.
type Finds = BTreeMap<String, Vec<Find>>;

/// The group `id` under the latest seats that any node knows.
fn found_group(id: GroupId, finds: &Finds) -> Option<FoundGroup> {
    let copies = || finds.values().flatten().filter(|it| it.seating.group == id);
    let moves = |it: &&Seating| -> u64 { it.seats.iter().map(|it| u64::from(it.generation)).sum() };
    let latest = copies().map(|it| &it.seating).max_by_key(moves)?;
    let mut seats = latest.seats.clone();
    for seat in &mut seats {
        let is_whole = |it: &Find| it.seating.group == id && it.is_whole;
        seat.is_serving = finds
            .get(&seat.name)
            .is_none_or(|it| it.iter().any(is_whole));
        seat.generation = seat.generation.saturating_add(STRIDE);
    }
    let lacking = seats.iter().filter(|it| !it.is_serving).count();
    let is_unused = copies().all(|it| it.seating.stage == Stage::Placed);
    let has_input = latest.kind == Kind::Bare && copies().any(|it| it.has_input);
    (!seats.is_empty()).then(|| FoundGroup {
        id,
        name: latest.name.clone(),
        kind: latest.kind,
        stage: if is_unused {
            Stage::Placed
        } else {
            Stage::Retired
        },
        bytes: copies().map(|it| it.bytes).max().unwrap_or(0),
        is_partial: latest.may_lack_saved || lacking >= SAVED_COPIES.min(seats.len()),
        seats,
        attested: has_input.then_some(None),
    })
}

/// For a `job` whose notes or copies tell of these `circuits`.
fn adoption(job: JobKey, finds: &Finds, mut circuits: Vec<Circuit>) -> Option<Adoption> {
    let seatings = || finds.values().flatten().map(|it| &it.seating);
    // So a job whose files are out of reach does not pass for one with no circuits.
    if circuits.is_empty() && seatings().any(|it| it.kind != Kind::Bare) {
        circuits.push(Circuit::default());
        circuits[0].ending = Some(Ending::Forgotten);
    }
    let submission = Submission {
        id: seatings().next()?.job_id.clone(),
        name: None,
        priority: 0,
        time_ms: 0,
        keep_ms: None,
        gates: 0,
    };
    let ids = BTreeSet::from_iter(seatings().map(|it| it.group));
    let groups = Vec::from_iter(ids.into_iter().filter_map(|id| found_group(id, finds)));
    let found = BTreeSet::from_iter(groups.iter().map(|it| it.id));
    // An imported circuit lists its latest regions only for `status`.
    for circuit in &mut circuits {
        if !circuit.regions.iter().all(|it| found.contains(it)) {
            (circuit.rounds, circuit.regions) = Default::default();
        }
    }
    Some(Adoption {
        job,
        submission,
        circuits,
        groups,
    })
}

impl Host {
    /// What it has of `job`.
    pub(super) async fn find(&self, job: JobKey) -> Vec<Find> {
        let tenures = {
            let slots = self.0.slots.lock();
            let kept = slots
                .groups
                .iter()
                .filter(|it| !slots.deleted.contains(it.0));
            let held = kept.map(|it| &it.1.tenure).filter(|it| it.job == job);
            Vec::from_iter(held.cloned())
        };
        let finds = tenures.into_iter().map(async |tenure| {
            let (id, mut notes) = (tenure.spec.id, Vec::new());
            if tenure.kind == Kind::Files {
                let _other_holders_have_them =
                    timeout(PATIENCE, self.read_notes(id, &mut notes)).await;
            }
            let status = self.group_status(id).ok();
            Find {
                seating: tenure.seating(),
                is_whole: tenure.post_of(self.name()).is_some() && !tenure.is_behind,
                has_input: status.as_ref().is_some_and(|it| it.input_cost.is_some()),
                bytes: status.map_or(0, |it| it.stats.disk_bytes),
                notes,
            }
        });
        join_all(finds).await
    }

    async fn read_notes(&self, id: GroupId, notes: &mut Vec<Vec<u8>>) {
        let mut cursor = None;
        loop {
            match self.request(id, Request::SavedNotes(cursor)).await {
                Ok(Response::Notes(page)) => {
                    notes.extend(page.items.into_iter().map(|it| it.into_vec()));
                    cursor = Some(page.next);
                    if !page.more {
                        return;
                    }
                }
                Err(crate::Error::Refused(_)) => sleep(PAUSES.0).await,
                _ => return,
            }
        }
    }

    /// Runs for as long as the node does.
    pub(super) async fn offer_unmentioned(self) {
        loop {
            self.0.has_unmentioned.notified().await;
            let mut pause = PAUSES.0;
            while let Some((job, groups)) = self.next_unmentioned() {
                let spread = SPREAD * self.client().cluster_size() as u32;
                sleep(pause + spread.mul_f64(random_range(0.0..1.0))).await;
                pause = match self.have_adopted(job, &groups).await {
                    true => Duration::ZERO,
                    false => PAUSES.1.min(2 * pause.max(PAUSES.0)),
                };
            }
        }
    }

    /// Any job that has such groups, so that none holds up the others.
    fn next_unmentioned(&self) -> Option<(JobKey, Vec<GroupId>)> {
        let slots = &mut *self.0.slots.lock();
        let is_kept = |id: &GroupId| slots.groups.get(id).is_some_and(|it| !it.is_purged);
        slots.unmentioned.retain(is_kept);
        let job_of = |id: &GroupId| slots.groups[id].tenure.job;
        let count = Some(slots.unmentioned.len()).filter(|&it| it > 0)?;
        let job = job_of(slots.unmentioned.iter().nth(random_range(0..count))?);
        let groups = slots.unmentioned.iter().filter(|it| job_of(it) == job);
        Some((job, groups.copied().collect()))
    }

    /// Tells whether control now has these `groups` of `job`.
    async fn have_adopted(&self, job: JobKey, groups: &[GroupId]) -> bool {
        let seats = self.client().control().seats(groups).await;
        let is_known = seats.is_ok_and(|it| it.iter().all(Option::is_some));
        if !is_known && self.propose_adoption(job).await.is_none() {
            return false;
        }
        let slots = &mut *self.0.slots.lock();
        for id in groups {
            if slots.unmentioned.remove(id) {
                // If it has no seat there, it merges its log.
                slots
                    .groups
                    .entry(*id)
                    .and_modify(|it| it.source = Source::Disk);
            }
        }
        self.0.has_inquiries.notify_one();
        true
    }

    async fn propose_adoption(&self, job: JobKey) -> Option<()> {
        let (service, client) = (self.service()?, self.client().with_patience(2 * PATIENCE));
        let members = client.overview().await.ok()?.nodes;
        let ask =
            async |name: String| match client.ask_member(&name.parse().ok()?, Ask::Find(job)).await
            {
                Ok(Told::Found(finds, copy)) => Some(((name, finds), copy)),
                _ => None,
            };
        let live = members.into_iter().filter(|it| it.1.is_up());
        let calls = Vec::from_iter(live.map(|it| ask(it.1.profile.name)));
        let (mut finds, copies): (Finds, Vec<_>) =
            join_all(calls).await.into_iter().flatten().unzip();
        let notes = finds
            .values_mut()
            .flatten()
            .flat_map(|it| it.notes.drain(..));
        let notes = Vec::from_iter(notes);
        let copy = copies.into_iter().find(|it| !it.is_empty());
        let circuits = copy.unwrap_or_else(|| service.circuits_in(&notes));
        let spares = self.spares_in(&circuits);
        let mut adoption = adoption(job, &finds, circuits)?;
        (adoption.submission.name, adoption.submission.keep_ms) = service.terms_in(&notes);
        let id = adoption.submission.id.clone();
        let refused =
            |cause: &_| tracing::debug!(job = %id, %cause, "control has not adopted a job");
        for command in spares.into_iter().chain(adoption.commands()) {
            let outcome = client.control().propose(vec![command]).await.ok()?.pop()?;
            outcome.inspect_err(refused).ok()?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_job_with_no_files_is_adopted_without_circuits() {
        let job = JobKey::imported("night");
        let endings = |kind, stage| {
            let seating = Seating {
                group: GroupId([1; 16]),
                job,
                job_id: "night".into(),
                name: String::new(),
                kind,
                stage,
                seats: Vec::new(),
                may_lack_saved: false,
            };
            let find = Find {
                seating,
                is_whole: false,
                has_input: false,
                bytes: 0,
                notes: Vec::new(),
            };
            let finds = Finds::from([("n0".into(), vec![find])]);
            let circuits = adoption(job, &finds, Vec::new()).unwrap().circuits;
            Vec::from_iter(circuits.into_iter().map(|it| it.ending))
        };
        for stage in [Stage::Placed, Stage::InUse, Stage::Retired] {
            assert_eq!(endings(Kind::Files, stage), [Some(Ending::Forgotten)]);
            assert_eq!(endings(Kind::Bare, stage), []);
        }
    }
}
