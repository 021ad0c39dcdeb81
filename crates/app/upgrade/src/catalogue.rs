//! The catalogue: a group whose notes listed the jobs. These types are its stored format, so fields that
//! nothing reads any more stay in their places.

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_control::Pick;
use regraft_diff::Rank;
use regraft_store::{BlobId, GroupId, MAX_REPLICAS, StartId, Wire};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) enum Note {
    Listing(Listing),
    /// A job's ID, and an encoded [`Announcement`].
    Announcement(String, Vec<u8>),
    /// The ID of a deleted job.
    Tombstone(String),
    /// These starts of the catalogue's replicas are older than the job.
    Beginning(String, Vec<StartId>),
    /// Whether the input of a job of `store create` is saved. It says so before and after.
    Creation(String, bool),
    /// An operator has had the job back for this time, so a tombstone that does not follow it in its log is void.
    Undeletion(String, u32),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Spec {
    pub id: GroupId,
    /// The name of the node in each seat.
    pub replicas: Vec<String>,
}

/// One group of one job. It was saved before the group's root.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub job: String,
    /// `a.qasm` for a circuit's own group, `a.qasm/2.7` for a region, and `a.qasm/spare`.
    pub name: String,
    pub spec: Spec,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Announcement {
    /// These circuits are saved whole, and may be searched.
    Open(Part),
    Closed,
    /// Some of the names of the job's inputs. They were saved before all else.
    Inputs(Vec<String>),
    Elapsed(u64),
    Round(Box<Round>),
    Ended(Vec<GroupId>),
    Founded(GroupId, Vec<Spec>),
    Spare(Spare),
    /// The client has written stale results of these costs, as searched, for the circuits with these own groups.
    Reached(Vec<(GroupId, Cost)>),
    /// `fetch` has called this result fresh.
    Written(WrittenBest),
    /// As `Carried`, with no gain.
    Carrying(GroupId),
    Final(Vec<FinalResult>),
    /// As `Reached`, for costs that a reader has called fresh.
    Read(Vec<(GroupId, Cost)>),
    /// This group gets diffs of so much gain from an earlier result, before any note opens it.
    Carried(GroupId, Cost),
    /// `fetch` may have gone on to note this as `Written`.
    Staged(WrittenBest),
    /// As `Reached`, for results with carried gain that no group has taken.
    Unsaved(Vec<(GroupId, Cost)>),
}

/// What every later fresh read of a circuit gives.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FinalResult {
    /// The circuit's own group.
    pub home: GroupId,
    /// With its cost as searched.
    pub best: WrittenBest,
    /// The cheapest that was staged before the circuit ended. No later one counts.
    pub fetched: Option<WrittenBest>,
}

/// The selections that a result was written from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WrittenBest {
    /// The file name of the result. It has a suffix if that was written for another coupling than the job's.
    pub name: String,
    /// The hash of their round, unless they are of the circuit's own group.
    pub round: Option<BlobId>,
    pub selections: Vec<(GroupId, Rank)>,
    pub cost: Cost,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Part {
    pub submitted_ms: u64,
    pub until_ms: u64,
    pub seed: u64,
    /// How many inputs the whole job has.
    pub job_circuits: u32,
    pub job_gates: u64,
    pub circuits: Vec<Entry>,
}

/// A group whose root is saved.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub name: String,
    pub spec: Spec,
    /// That of its root.
    pub cost: Cost,
    pub has_rewrites: bool,
}

/// One cut of a circuit. It was saved after its regions' roots, and they after its picks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    /// The circuit's own group, which stands for the only region before the first round.
    pub home: Entry,
    /// The hash of the round that it was cut from. Rivals share one.
    pub parent: Option<BlobId>,
    /// From 1.
    pub number: u32,
    pub made_ms: u64,
    /// For each region of the parent. One that this round also lists goes on, and its pick means nothing.
    pub picks: Vec<Pick>,
    /// The regions in their order.
    pub part: Part,
    pub plan: Plan,
    pub experience: Vec<u8>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub share: f64,
    pub workers: u32,
    /// `Some(1)` if the circuit began whole and has only moved. Any other's own group has no gates.
    pub regions: Option<u32>,
    pub pause_ms: u64,
    pub ends_ms: Vec<u64>,
}

/// A group with the root of one that was out of reach, and the records that lead to its `best`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Spare {
    pub of: GroupId,
    pub best: Pick,
    pub spec: Spec,
}

impl Wire for Note {}
impl Wire for Listing {}
impl Wire for Announcement {}
impl Wire for Round {}

impl Note {
    /// The ID of the job that it is of.
    pub fn job(&self) -> &String {
        match self {
            Self::Listing(Listing { job, .. })
            | Self::Announcement(job, _)
            | Self::Tombstone(job)
            | Self::Beginning(job, _)
            | Self::Creation(job, _)
            | Self::Undeletion(job, _) => job,
        }
    }
}

impl Listing {
    pub fn to_note(&self) -> Vec<u8> {
        Note::Listing(self.clone()).to_bytes()
    }

    pub fn is_valid(&self) -> bool {
        let distinct = BTreeSet::from_iter(&self.spec.replicas).len();
        distinct == self.spec.replicas.len() && (1..=MAX_REPLICAS).contains(&distinct)
    }
}

/// `store create` left the ending out.
pub(crate) fn result_name(circuit: &str) -> String {
    format!("{}.qasm", circuit.strip_suffix(".qasm").unwrap_or(circuit))
}

/// Whether `store create` made the job. It then has one group, and no announcement.
pub(crate) fn is_bare(job: &str) -> bool {
    job.starts_with("store-")
}

/// What the notes say of one job, tombstones aside.
#[derive(Default)]
pub(crate) struct Job {
    pub groups: Vec<Listing>,
    /// Those of them that are regions, by their circuits' names.
    pub regions: BTreeMap<String, Vec<GroupId>>,
    pub is_announced: bool,
    pub was_undeleted: bool,
    /// Whether `store create` has confirmed it, if its release has told.
    pub is_created: Option<bool>,
    pub inputs: BTreeSet<String>,
    pub circuits: u32,
    pub gates: u64,
    /// The own group of each circuit that has been sent, by its name.
    pub homes: BTreeMap<String, Entry>,
    /// By their circuits' own groups.
    pub rounds: BTreeMap<GroupId, Vec<Round>>,
    pub spares: Vec<Spare>,
    /// Whether it has an announcement that no release is known to write.
    pub is_unreadable: bool,
    /// The least cost that was written or read, by each circuit's own group.
    pub least: BTreeMap<GroupId, Cost>,
    /// Likewise.
    pub finals: BTreeMap<GroupId, FinalResult>,
    /// The cheapest of each name.
    pub written: BTreeMap<String, WrittenBest>,
    /// The gain that each group began with.
    pub carried: BTreeMap<GroupId, Cost>,
    /// Every group that was announced as a circuit's own. A client whose saving failed has tried again in another.
    opened: Vec<Entry>,
}

/// Says that the import has met a note that no release is known to write, of this `job` if that shows.
pub(crate) fn unknown_entry(job: Option<&str>) -> String {
    let (entry, way_out) = match job {
        Some(job) => (
            format!("an entry of job {}", job.escape_debug()),
            ", or delete that job there",
        ),
        None => ("an entry".into(), ""),
    };
    format!(
        "the earlier release's catalogue has {entry} that this release does not know, so nothing is imported. \
         Go on with the release that wrote it{way_out}"
    )
}

impl Job {
    /// Every job of `notes`, by its ID. No group is in two. It fails at a note of an unknown kind.
    pub fn all_of(notes: &BTreeSet<&Vec<u8>>) -> Result<BTreeMap<String, Self>, String> {
        let (mut jobs, mut listed) = (BTreeMap::<String, Self>::new(), BTreeSet::new());
        for note in notes {
            match Note::from_bytes(note).map_err(|_| unknown_entry(None))? {
                Note::Listing(it) if it.is_valid() && listed.insert(it.spec.id) => {
                    jobs.entry(it.job.clone()).or_default().list(it)
                }
                Note::Announcement(job, bytes) => {
                    let job = jobs.entry(job).or_default();
                    match Announcement::from_bytes(&bytes) {
                        Ok(announcement) => job.hear(announcement),
                        Err(_) => job.is_unreadable = true,
                    }
                }
                Note::Creation(job, is_done) => {
                    *jobs.entry(job).or_default().is_created.get_or_insert(false) |= is_done
                }
                Note::Undeletion(job, _) => jobs.entry(job).or_default().was_undeleted = true,
                Note::Listing(_) | Note::Tombstone(_) | Note::Beginning(..) => {}
            }
        }
        jobs.values_mut().for_each(Self::choose_homes);
        Ok(jobs)
    }

    /// Of two groups of one name, the circuit's own is the one that its client went on with.
    fn choose_homes(&mut self) {
        let mut opened = std::mem::take(&mut self.opened);
        opened.sort_by_key(|it| {
            let id = &it.spec.id;
            (
                self.finals.contains_key(id),
                self.least.contains_key(id),
                self.rounds.contains_key(id),
            )
        });
        self.homes = opened.into_iter().map(|it| (it.name.clone(), it)).collect();
    }

    /// Those whose roots are known to have been saved.
    pub fn saved_groups(&self) -> BTreeSet<GroupId> {
        let regions = self
            .rounds
            .values()
            .flatten()
            .flat_map(|it| &it.part.circuits);
        let announced = self.homes.values().chain(regions).map(|it| it.spec.id);
        announced
            .chain(self.spares.iter().map(|it| it.spec.id))
            .collect()
    }

    /// Each spare, after each group that it stands for. A spare may have had a spare in turn.
    pub fn stand_ins(&self) -> impl Iterator<Item = (GroupId, &Spare)> {
        let originals = BTreeMap::from_iter(self.spares.iter().map(|it| (it.spec.id, it.of)));
        self.spares.iter().flat_map(move |spare| {
            let chain = std::iter::successors(Some(spare.of), |it| originals.get(it).copied());
            Vec::from_iter(chain.take(originals.len() + 1).map(|of| (of, spare)))
        })
    }

    fn list(&mut self, group: Listing) {
        if let Some((circuit, _)) = group
            .name
            .split_once('/')
            .filter(|_| !group.name.ends_with("/spare"))
        {
            self.regions
                .entry(circuit.into())
                .or_default()
                .push(group.spec.id);
        }
        self.groups.push(group);
    }

    fn hear(&mut self, announcement: Announcement) {
        self.is_announced = true;
        match announcement {
            Announcement::Open(part) => {
                (self.circuits, self.gates) = (part.job_circuits, part.job_gates);
                self.opened.extend(part.circuits);
            }
            Announcement::Round(round) => {
                (self.circuits, self.gates) = (round.part.job_circuits, round.part.job_gates);
                self.opened.push(round.home.clone());
                self.rounds
                    .entry(round.home.spec.id)
                    .or_default()
                    .push(*round);
            }
            Announcement::Inputs(names) => self.inputs.extend(names),
            Announcement::Spare(spare) => self.spares.push(spare),
            Announcement::Reached(costs)
            | Announcement::Read(costs)
            | Announcement::Unsaved(costs) => costs
                .into_iter()
                .for_each(|(home, cost)| self.note_cost(home, cost)),
            Announcement::Final(results) => self
                .finals
                .extend(results.into_iter().map(|it| (it.home, it))),
            Announcement::Written(best) => {
                let cheapest = self
                    .written
                    .entry(best.name.clone())
                    .or_insert_with(|| best.clone());
                if best.cost < cheapest.cost {
                    *cheapest = best;
                }
            }
            Announcement::Carrying(group) => _ = self.carried.entry(group).or_insert(Cost::ZERO),
            Announcement::Carried(group, gain) => _ = self.carried.insert(group, gain),
            Announcement::Closed
            | Announcement::Elapsed(_)
            | Announcement::Ended(_)
            | Announcement::Founded(..)
            | Announcement::Staged(_) => {}
        }
    }

    fn note_cost(&mut self, home: GroupId, cost: Cost) {
        let least = self.least.entry(home).or_insert(cost);
        *least = cost.min(*least);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A round as it was first stored.
    const STORED: &str = "\
        0406612e7161736d0101010101010101010101010101010101026e3106080001020202020202020202020202\
        0202020202050101020407030303030303030303030303030303030009000104010a612e7161736d2f322e30\
        0404040404040404040404040404040401026e31060800000000000000f03f40000302040900";

    #[test]
    fn a_stored_round_is_read_and_keeps_its_hash() {
        let byte = |at| u8::from_str_radix(&STORED[at..at + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..STORED.len()).step_by(2).map(byte).collect();
        let Ok(Announcement::Round(round)) = Announcement::from_bytes(&bytes) else {
            panic!("it is no round");
        };
        assert_eq!((round.number, round.home.name.as_str()), (2, "a.qasm"));
        assert_eq!(round.picks[0].unwrap().cost, Cost::new(1, 2));
        assert_eq!(round.to_bytes(), bytes[1..]);
    }
}
