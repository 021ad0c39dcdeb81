//! Tells that a job has lost something that was saved, as it can once a third disk of five is gone.
//!
//! A group whose disks have all been wiped or have gone back looks like one that never had more. But
//! the catalogue and the circuits' groups are on different disks, so each is a witness of the other:
//!
//! | This is saved first | and this after it | so the second alone shows |
//! |---|---|---|
//! | a job's first note | its groups | [`Loss::Entries`] |
//! | the note that opens a group for search, or for carried diffs | its diffs | [`Loss::Entries`] |
//! | a group's input | the note that opens it, or that confirms its creation | [`Loss::Group`] |
//! | a circuit's result, or a best that is read | its [record](super::record) | [`Loss::Result`] |

use std::collections::{BTreeMap, HashMap, HashSet};

use regraft_circuit::Cost;
use regraft_node::{Diffs, GroupSpec, GroupStatus, HeldGroup, Job, Listing};
use regraft_store::GroupId;

use super::record::Record;
use super::weighing::Root;
use super::{SPARE_SUFFIX, UNSEARCHED_JOB};
use regraft_job::announcement::Announcement;
use regraft_job::is_region;

/// What a job has lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Entries of the catalogue, which may have named more circuits and later rounds.
    Entries,
    /// All copies of a group, of this name.
    Group(String),
    /// A result that was written or read for the circuit of this name.
    Result(String),
}

impl Loss {
    /// The sentence for users.
    pub fn describe(&self, job: &str) -> String {
        let what = match self {
            Self::Entries => {
                "the catalogue lacks entries, so its circuits and their best results are not known"
                    .into()
            }
            Self::Group(name) => format!("no replica has {name}"),
            Self::Result(name) => format!("{name} had a better result than any that is left"),
        };
        format!("the cluster has lost part of job {job}: {what}")
    }
}

/// What the catalogue and the nodes show of each other.
#[derive(Default)]
pub struct Audit {
    /// The jobs that have lost [entries](Loss::Entries), and their groups.
    forgotten_jobs: HashSet<String>,
    forgotten_groups: HashSet<GroupId>,
    /// The groups of jobs for which a replica that is still reading its log may yet show that.
    doubtful_groups: HashSet<GroupId>,
    /// By each circuit's own group.
    records: HashMap<GroupId, Record>,
    /// The groups whose inputs were saved.
    needed: HashSet<GroupId>,
    /// The spares of each group that has any.
    spares: HashMap<GroupId, Vec<GroupSpec>>,
    /// Those of `store create`, from a release that did not tell whether it had succeeded.
    maybe_needed: HashSet<GroupId>,
}

impl Audit {
    /// For some `jobs` of a catalogue that was read in full after the `census` was taken.
    pub fn of<'a>(
        jobs: impl IntoIterator<Item = (&'a String, &'a Job)>,
        census: &[HeldGroup],
    ) -> Self {
        let is_spare = |it: &HeldGroup| it.listing.name.ends_with(SPARE_SUFFIX);
        let witnesses = census.iter().filter(|it| !is_spare(it));
        let diffs: HashMap<_, _> = witnesses.map(|it| (it.listing.spec.id, it.diffs)).collect();
        let mut audit = Self::default();
        for (id, job) in jobs {
            let is_unsearched = id.starts_with(UNSEARCHED_JOB);
            if job.deleted {
                continue;
            } else if is_unsearched {
                let own = job.circuits.iter().filter(|it| !is_region(it));
                let own = own.map(|it| it.spec.id);
                match job.is_created {
                    Some(true) => audit.needed.extend(own),
                    Some(false) => {}
                    None => audit.maybe_needed.extend(own),
                }
            }
            let mut opened = HashSet::new();
            let mut carrying = HashSet::new();
            for note in Announcement::of(job) {
                match note {
                    Announcement::Open(part) => {
                        opened.extend(part.circuits.iter().map(|it| it.spec.id))
                    }
                    Announcement::Round(round) => {
                        opened.extend(round.regions().map(|(spec, _)| spec.id));
                        opened.insert(round.home.spec.id);
                    }
                    Announcement::Spare(spare) => {
                        audit.spares.entry(spare.of).or_default().push(spare.spec)
                    }
                    Announcement::Carrying(group) | Announcement::Carried(group, _) => {
                        _ = carrying.insert(group)
                    }
                    Announcement::Reached(costs) => (costs.into_iter())
                        .for_each(|(home, cost)| audit.record_mut(home).note_result(cost)),
                    Announcement::Read(costs) => (costs.into_iter())
                        .for_each(|(home, cost)| audit.record_mut(home).note_read(cost)),
                    Announcement::Unsaved(costs) => (costs.into_iter())
                        .for_each(|(home, cost)| audit.record_mut(home).unsaved = Some(cost)),
                    Announcement::Final(results) => (results.into_iter())
                        .for_each(|it| audit.record_mut(it.home).note_final(it)),
                    _ => {}
                }
            }
            if is_unsearched {
                continue;
            }
            let groups = job.circuits.iter().map(|it| it.spec.id);
            let unopened =
                (groups.clone()).filter(|it| !opened.contains(it) && !carrying.contains(it));
            let unopened = unopened.filter_map(|it| diffs.get(&it)).max();
            if job.announcements.is_empty() || unopened == Some(&Diffs::Held) {
                audit.forgotten_jobs.insert(id.clone());
                audit.forgotten_groups.extend(groups);
            } else if unopened == Some(&Diffs::Unread) {
                audit.doubtful_groups.extend(groups);
            }
            audit.needed.extend(opened);
        }
        audit
    }

    fn record_mut(&mut self, home: GroupId) -> &mut Record {
        self.records.entry(home).or_default()
    }

    /// Whether `job` has lost [entries](Loss::Entries).
    pub fn lacks_entries(&self, job: &str) -> bool {
        self.forgotten_jobs.contains(job)
    }

    /// Whether the job of `home` has, or that is not known yet. No round follows a final result.
    pub(super) fn may_lack_rounds(&self, home: GroupId) -> bool {
        self.forgotten_groups.contains(&home)
            || self.doubtful_groups.contains(&home) && self.record(home).final_best.is_none()
    }

    /// That of the circuit whose own group is `home`.
    pub(super) fn record(&self, home: GroupId) -> Record {
        self.records.get(&home).cloned().unwrap_or_default()
    }

    /// One loss of each job of these `groups` that has any. `statuses` gives those of a group's replicas
    /// that have answered, and `best` the cost of a circuit's best if that is certain.
    pub fn losses<'a>(
        &self,
        groups: &'a [Listing],
        statuses: impl Fn(&GroupSpec) -> Vec<GroupStatus>,
        best: impl Fn(GroupId) -> Option<Cost>,
    ) -> BTreeMap<&'a str, Loss> {
        let loss = |Listing { job, name, spec }: &Listing| {
            let is_gone = match Root::by(spec, &statuses(spec)) {
                Root::Presumed => false,
                Root::Lost if self.maybe_needed.contains(&spec.id) => true,
                Root::Lost | Root::Undone => self.needed.contains(&spec.id),
            };
            let mut spares = self.spares.get(&spec.id).into_iter().flatten();
            if self.lacks_entries(job) {
                Some(Loss::Entries)
            } else if is_gone && spares.all(|it| Root::by(it, &statuses(it)) != Root::Presumed) {
                Some(Loss::Group(name.clone()))
            } else {
                (self.record(spec.id).least? < best(spec.id)?).then(|| Loss::Result(name.clone()))
            }
        };
        let with_job = |it: &'a Listing| Some((it.job.as_str(), loss(it)?));
        groups.iter().filter_map(with_job).collect()
    }
}

#[cfg(test)]
mod tests {
    use regraft_store::Wire;

    use super::*;

    #[test]
    fn a_log_that_is_still_being_read_shows_neither_a_loss_nor_that_there_is_none() {
        let (id, group) = ("job".to_owned(), GroupId([1; 16]));
        let listing = Listing {
            job: id.clone(),
            name: "a.qasm/2.0".into(),
            spec: GroupSpec {
                id: group,
                replicas: Vec::new(),
            },
        };
        let job = Job {
            circuits: vec![listing.clone()],
            announcements: vec![Announcement::Inputs(Vec::new()).to_bytes().into()],
            ..Job::default()
        };
        let verdict = |diffs| {
            let listing = listing.clone();
            let audit = Audit::of([(&id, &job)], &[HeldGroup { listing, diffs }]);
            (audit.may_lack_rounds(group), audit.lacks_entries(&id))
        };
        assert_eq!(
            [Diffs::Absent, Diffs::Unread, Diffs::Held].map(verdict),
            [(false, false), (true, false), (true, true)]
        );
    }
}
