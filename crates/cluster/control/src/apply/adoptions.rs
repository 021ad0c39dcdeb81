//! Taking in jobs and groups that only nodes have.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::{GroupId, MAX_REPLICAS};

use super::jobs::MAX_CIRCUITS;
use super::{Checked, require, require_at_most, require_short, require_valid};
use crate::adoption::{Adoption, FoundGroup};
use crate::command::Refusal;
use crate::deletion::Fate;
use crate::group::{Group, Holder, Kind, Stage};
use crate::ids::{JobKey, NodeId};
use crate::job::{Circuit, Ending, Job, Submission};
use crate::state::State;
use crate::tables::MAX_BYTES;
use crate::views::Seated;

pub(super) fn check_group(group: &FoundGroup) -> Checked {
    let nodes = BTreeSet::from_iter(group.seats.iter().map(|it| &it.name)).len();
    let is_valid = nodes == group.seats.len() && (1..=MAX_REPLICAS).contains(&nodes);
    require_valid(is_valid, "a group has one to five nodes, each once")?;
    let is_idle = matches!(group.stage, Stage::Placed | Stage::Retired);
    require_valid(is_idle, "a group that is found is not in use")?;
    let texts = (group.seats.iter()).flat_map(|it| [&it.name, &it.address, &it.machine]);
    require_short(texts.chain([&group.name]))
}

impl State {
    /// It only adds, so it may be repeated, and several holders may send what each has found.
    pub(super) fn adopt(&mut self, adoption: Adoption, first: usize, count: usize) -> Checked {
        require_at_most(count, MAX_CIRCUITS, "circuits")?;
        let fits = first + adoption.circuits.len() <= count;
        require_valid(fits, "a part lies within its job")?;
        self.check_adoption(&adoption)?;
        let key = adoption.job;
        if self.record_of(key).is_none() {
            self.require_room_for_job()?;
            self.make_known(key)?;
            self.add_record(key, adoption.submission);
        }
        for group in adoption.groups {
            if !self.groups().contains_key(&group.id) {
                self.add_found_group(key, group);
            }
        }
        self.fill_in(key, (first..).zip(adoption.circuits), count);
        Ok(())
    }

    /// Hidden or not.
    fn record_of(&mut self, key: JobKey) -> Option<&mut Job> {
        (self.tables.jobs.get_mut(&key)).or(self.tables.hidden_jobs.get_mut(&key))
    }

    fn check_adoption(&mut self, adoption: &Adoption) -> Checked {
        let (key, submission) = (adoption.job, &adoption.submission);
        require(!self.is_purged(key), Refusal::Deleted)?;
        // An owner may yet place a group under one of these IDs.
        let is_running = self
            .record_of(key)
            .is_some_and(|it| it.finished_ms.is_none());
        require(!is_running, Refusal::Superseded)?;
        require_short([&submission.id].into_iter().chain(&submission.name))?;
        adoption.groups.iter().try_for_each(check_group)?;
        let found = BTreeSet::from_iter(adoption.groups.iter().map(|it| it.id));
        let is_its = |id: &GroupId| {
            self.group(*id)
                .map_or(found.contains(id), |it| it.job == key)
        };
        adoption.circuits.iter().try_for_each(|it| {
            let has_ended = it.ending.is_some() && it.owner.is_none() && it.parent.is_none();
            let fits = it.input.is_none_or(|it| it.owner_bytes <= MAX_BYTES);
            require_valid(has_ended && fits, "a circuit that is found has ended")?;
            require(it.regions.iter().all(is_its), Refusal::NoSuchGroup)?;
            require_short([&it.name])
        })
    }

    /// `id`, unless another job than `key` has it or had it.
    pub(super) fn free_id(&self, key: JobKey, id: String) -> String {
        if let Some(deleted) = self.tables.deleted.get(&key) {
            return deleted.id.clone();
        }
        let is_free = |id: &String| matches!(self.fate(id), Fate::Unknown | Fate::Purged(_));
        let others = (2..).map(|number| format!("{id}.{number}"));
        let mut ids = std::iter::once(id.clone()).chain(others);
        ids.find(is_free).expect("there is no end to them")
    }

    fn add_record(&mut self, key: JobKey, mut submission: Submission) {
        submission.id = self.free_id(key, submission.id);
        let job = Job {
            submission,
            submitted_ms: self.now_ms(),
            stopped_ms: None,
            finished_ms: Some(self.now_ms()),
            skipped_ms: 0,
            circuits: Vec::new(),
            attested: BTreeMap::new(),
        };
        match self.is_hidden(key) {
            true => self.tables.hidden_jobs.insert(key, job),
            false => self.tables.jobs.insert(key, job),
        };
        self.tables.jobs_changed = self.version().proposals;
    }

    /// Takes those of `found` that say more than control knows. Circuits that have ended are in no index.
    fn fill_in(
        &mut self,
        key: JobKey,
        found: impl Iterator<Item = (usize, Circuit)>,
        count: usize,
    ) {
        let (changed, is_v1) = (self.version().proposals, self.follows_first_rules());
        let job = self.record_of(key).expect("it was added");
        let unknown = Circuit {
            ending: Some(Ending::Forgotten),
            changed,
            ..Circuit::default()
        };
        if job.listed().len() == job.circuits.len() {
            job.circuits.resize(count.max(job.circuits.len()), unknown);
        }
        let worth = |it: &Circuit| match it.ending {
            Some(Ending::Forgotten) => usize::from(!it.name.is_empty()),
            _ => 2,
        };
        // A control that had lost a circuit's upload has failed it unseen.
        let is_refuted = |old: &Circuit, new: &Circuit| {
            let is_unsent = old.input.is_none() && matches!(old.ending, Some(Ending::Failed(_)));
            let was_sent = match new.ending {
                Some(Ending::Final(..) | Ending::Stale(..)) => true,
                Some(Ending::Forgotten) => new.input.is_some(),
                _ => false,
            };
            !is_v1 && is_unsent && was_sent
        };
        for (place, new) in found {
            let gives_way = |old: &&mut Circuit| worth(old) < worth(&new) || is_refuted(old, &new);
            if let Some(old) = job.circuits.get_mut(place).filter(gives_way) {
                *old = Circuit {
                    split: None,
                    changed,
                    ..new
                };
            }
        }
    }

    pub(super) fn add_found_group(&mut self, job: JobKey, found: FoundGroup) {
        let mut holder = |seat: &Seated| Holder {
            node: self.member_for(seat),
            generation: seat.generation,
            behind_since_ms: (!seat.is_serving).then_some(self.now_ms()),
            reported: (0, 0),
            succeeds: false,
        };
        let seats = Vec::from_iter(found.seats.iter().map(&mut holder));
        let group = Group {
            job,
            name: found.name,
            kind: found.kind,
            bytes: found.bytes.min(MAX_BYTES),
            stage: match found.kind {
                Kind::Bare if self.is_hidden(job) => Stage::Retired,
                Kind::Bare => Stage::Placed,
                _ => found.stage,
            },
            seats,
            former: BTreeMap::new(),
            survivors: Vec::new(),
            unheard: Vec::new(),
            is_partial: found.is_partial,
            changed: 0,
        };
        let logs = found.seats.iter().filter(|it| it.is_serving).count();
        let lacks_peers = logs < group.peers_needed();
        let nodes: Vec<NodeId> = group.nodes().collect();
        self.insert_group(found.id, group);
        if lacks_peers {
            // The empty seats could never catch up, so there is nothing to wait for.
            let _or_planned_later = self.succeed(found.id, found.seats[0].generation, &nodes);
        }
        let marks = &mut self.record_of(job).expect("it was added").attested;
        marks.extend(found.attested.map(|it| (found.id, it)));
    }
}
