//! All that clients have been told, and the promises as checks on each new answer.
//!
//! It has no I/O. Times are the world's, which no node can read. A fact is known from the moment that an
//! answer arrives, and binds only the requests that are sent after that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use regraft_client::remote::{CircuitState, CircuitStatus};
use regraft_control::{Circuit, Ending, Kind, Stage, State};
use regraft_diff::{Diff, DiffId, Rank, SelectionId};
use regraft_node::GroupSpec;
use regraft_simulator::{elapsed, record};
use regraft_store::{BlobId, GroupId, Listed, Merge, Merges, better};

use crate::copies::{Copies, Mark};
use crate::voters::Voters;

#[derive(Default)]
pub(crate) struct History {
    pub jobs: BTreeMap<String, JobHistory>,
    /// Those whose input has been saved.
    pub groups: BTreeMap<GroupId, GroupHistory>,
    /// The latest state that control has been seen in.
    pub control: Option<State>,
    /// The diffs for which any worker or owner has had a receipt.
    pub confirmed: BTreeMap<GroupId, Vec<Diff>>,
    pub copies: Copies,
    pub voters: Voters,
}

#[derive(Default)]
pub(crate) struct JobHistory {
    /// When its client was told that it exists.
    pub submitted: Option<Duration>,
    /// The inputs that the client was then told had not been sent.
    pub unsent: Vec<String>,
    /// When its search may first pause or end, if it has one.
    pub deadline: Option<Duration>,
    /// Its circuits, as control had them last.
    pub decided: Vec<Circuit>,
    /// Whether one of its groups has had a successor.
    pub has_lost_a_majority: bool,
    /// Whether a final result of it is marked so.
    pub is_incomplete: bool,
    /// The least count that was reported of each circuit.
    reported: BTreeMap<String, i64>,
    /// The hash of each final result.
    results: BTreeMap<String, BlobId>,
    /// When its client began to end it before that.
    pub stopping: Option<Duration>,
    /// Whether its deletion has been asked for. Nothing is promised of its groups from then on.
    pub is_deleting: bool,
    /// Whether control has been seen to delete it.
    has_gone: bool,
    /// When that was confirmed.
    pub deleted: Option<Duration>,
}

pub(crate) struct GroupHistory {
    pub job: String,
    pub spec: GroupSpec,
    /// Whether it has gone on without its majority. It may then lack saved diffs until those holders are back.
    pub has_successor: bool,
    /// How often its seats have changed.
    pub moves: u64,
    /// Since when each diff has been known to be saved, by a receipt or because a replica has shown it.
    saved: BTreeMap<DiffId, Duration>,
    /// Each fresh read that has improved on the last.
    bests: Vec<(Duration, Option<Rank>)>,
    /// By the sum of the diffs' IDs, and the selection.
    merges: BTreeMap<(u128, Option<SelectionId>), Vec<Merge>>,
}

impl History {
    pub fn note_group(&mut self, job: &str, spec: GroupSpec) {
        self.job(job);
        self.groups.entry(spec.id).or_insert_with(|| GroupHistory {
            job: job.into(),
            spec,
            has_successor: false,
            moves: 0,
            saved: BTreeMap::new(),
            bests: Vec::new(),
            merges: BTreeMap::new(),
        });
    }

    /// Takes the latest `state` that any running node has of control.
    pub fn observe(&mut self, state: &State) -> Result<()> {
        let proposals = |it: &State| it.version().proposals;
        if self
            .control
            .as_ref()
            .is_some_and(|it| proposals(it) >= proposals(state))
        {
            return Ok(());
        }
        self.voters.check_state(state)?;
        self.copies.observe(self.control.as_ref(), state)?;
        for (name, job) in &mut self.jobs {
            let had_it = self.control.as_ref().and_then(|it| it.job_with_id(name));
            let has_it = state.job_with_id(name);
            let is_dropped = had_it.is_some() && had_it != has_it;
            job.has_gone |= is_dropped && job.is_deleting;
            // A client that cannot submit all of a job takes it back.
            let is_lost = is_dropped && job.submitted.is_some() && !job.is_deleting;
            ensure!(!is_lost, "promise 1: {name} is lost");
            ensure!(
                !job.has_gone || has_it.is_none(),
                "promise 1: the deleted {name} is back"
            );
        }
        self.control = Some(state.clone());
        for (&id, group) in state.groups() {
            let Some((seating, spec)) = state
                .seating(id)
                .and_then(|it| Some((it.clone(), GroupSpec::of(&it)?)))
            else {
                continue;
            };
            let has_successor = group.seats.iter().any(|it| it.succeeds);
            self.job(&seating.job_id).has_lost_a_majority |= has_successor;
            if matches!(group.kind, Kind::Region(_)) && group.stage != Stage::Placed {
                self.note_group(&seating.job_id, spec.clone());
            }
            if let Some(known) = self.groups.get_mut(&id) {
                known.moves += u64::from(known.spec != spec);
                known.spec = spec;
                known.has_successor |= has_successor;
            }
        }
        for job in state.jobs().values() {
            let pause = |it: &Circuit| {
                let until_ms = it
                    .timing
                    .map(|it| it.1.until_ms)
                    .or(Some(it.rounds.last()?.terms.until_ms))?;
                Some(elapsed() + Duration::from_millis(until_ms.saturating_sub(state.now_ms())))
            };
            self.job(&job.submission.id).deadline = job.circuits.iter().filter_map(pause).min();
            let before = std::mem::replace(
                &mut self.job(&job.submission.id).decided,
                job.circuits.clone(),
            );
            for (old, new) in before.iter().zip(&job.circuits) {
                let goes_on = new.rounds.starts_with(&old.rounds) && new.epoch >= old.epoch;
                ensure!(
                    goes_on && (old.ending.is_none() || old == new),
                    "control has gone back from {old:?} to {new:?}"
                );
            }
        }
        Ok(())
    }

    /// Takes the receipt for a `note` that was `sent` then.
    pub fn check_note(&mut self, group: GroupId, note: Mark, sent: Duration) -> Result<()> {
        let control = self.control.as_ref().expect("it has placed the group");
        (self.copies).note_saved(control, (group, note), "a note", sent)
    }

    pub fn job(&mut self, job: &str) -> &mut JobHistory {
        self.jobs.entry(job.into()).or_default()
    }

    /// The groups that the promises cover.
    pub fn kept(&self) -> Vec<GroupSpec> {
        let kept = (self.groups.values()).filter(|group| !self.jobs[&group.job].is_deleting);
        kept.map(|group| group.spec.clone()).collect()
    }

    /// Does `check` on a group, if the promises cover it.
    pub fn check(
        &mut self,
        id: GroupId,
        check: impl FnOnce(&mut GroupHistory) -> Result<()>,
    ) -> Result<()> {
        let group = self.groups.get_mut(&id);
        let group = group.filter(|group| !self.jobs[&group.job].is_deleting);
        (group.map_or(Ok(()), check)).map_err(|error| error.context(format!("group {id}")))
    }

    /// Takes a list of all jobs, which was `asked` for then.
    pub fn check_jobs(&self, listed: &[String], asked: Duration) -> Result<()> {
        for (name, job) in &self.jobs {
            let (is_listed, was) = (listed.contains(name), |at: Option<_>| {
                at.is_some_and(|at| at < asked)
            });
            ensure!(
                is_listed || job.is_deleting || !was(job.submitted),
                "promise 1: {name} is lost"
            );
            ensure!(
                !is_listed || !was(job.deleted),
                "promise 1: the deleted {name} is back"
            );
        }
        Ok(())
    }
}

impl JobHistory {
    /// Takes what `jobs` or `wait` says of one circuit.
    pub fn check_status(&mut self, status: &CircuitStatus) -> Result<()> {
        let least = self.reported.entry(status.name.clone()).or_insert(i64::MAX);
        match status.state {
            CircuitState::Failed => ensure!(
                self.unsent.contains(&status.name)
                    && self
                        .decided
                        .iter()
                        .all(|it| it.name != status.name || it.input.is_none()),
                "a circuit that was sent has failed"
            ),
            CircuitState::Stale => ensure!(self.has_lost_a_majority, "a circuit has ended stale"),
            _ => {
                ensure!(
                    status.two_qubit.unwrap_or(i64::MAX) <= *least,
                    "promise 4: the best was {least}"
                );
                *least = status.two_qubit.unwrap_or(*least);
            }
        }
        Ok(())
    }

    /// The count of the final result `name`, once control has one.
    pub fn final_count(&self, name: &str) -> Option<i64> {
        match self.decided.iter().find(|it| it.name == name)?.ending {
            Some(Ending::Final(cost, _)) => Some(cost.two_qubit),
            _ => None,
        }
    }

    /// Takes the `bytes` of a result that `fetch` calls final.
    pub fn check_final(&mut self, name: &str, two_qubit: i64, bytes: &[u8]) -> Result<()> {
        let (hash, reported) = (BlobId::of(bytes), self.reported.get(name));
        record(hash);
        ensure!(
            reported.is_none_or(|&it| two_qubit <= it),
            "promise 4: the best was {reported:?}, and the result has {two_qubit}"
        );
        ensure!(
            *self.results.entry(name.into()).or_insert(hash) == hash,
            "it has two final results"
        );
        Ok(())
    }
}

impl GroupHistory {
    pub fn saved_diffs(&self) -> u64 {
        self.saved.len() as u64
    }

    pub fn note_saved(&mut self, diff: DiffId) {
        self.saved.entry(diff).or_insert_with(|| {
            record(diff);
            elapsed()
        });
    }

    /// Takes all that a replica shows. It must have every diff that was known to be saved `before` then.
    pub fn check_contents(&mut self, contents: &[Listed], before: Duration) -> Result<()> {
        let mut shown = BTreeSet::new();
        for Listed { id, parents } in contents {
            let has_parents = parents.iter().all(|parent| shown.contains(parent));
            ensure!(has_parents, "promise 3: {id} is shown before a parent");
            ensure!(shown.insert(*id), "promise 2: {id} is shown twice");
            self.note_saved(*id);
        }
        match (self.saved.iter()).find(|(id, at)| **at < before && !shown.contains(id)) {
            Some((id, at)) => bail!("promise 1: {id} was saved by {at:?}, and is gone"),
            None => Ok(()),
        }
    }

    pub fn check_merges(&mut self, merges: &Merges) -> Result<()> {
        let key = (merges.digest.diff_sum, merges.selection);
        let first = (self.merges.entry(key)).or_insert_with(|| merges.edges.clone());
        ensure!(
            *first == merges.edges,
            "promise 2: the same diffs give other merge results"
        );
        Ok(())
    }

    /// Takes a fresh read of the best, which was `asked` for then by a client that remembered no other.
    pub fn check_best(&mut self, best: Option<Rank>, asked: Duration) -> Result<()> {
        record(best.map(|rank| rank.id));
        if let Some((at, earlier)) = self.bests.iter().rfind(|(at, _)| *at < asked) {
            let is_as_good = better(best, *earlier) == best;
            ensure!(
                is_as_good,
                "promise 4: the best was {earlier:?} by {at:?}, and is {best:?}"
            );
        }
        if (self.bests.last()).is_none_or(|(_, last)| better(best, *last) != *last) {
            self.bests.push((elapsed(), best));
        }
        Ok(())
    }
}
