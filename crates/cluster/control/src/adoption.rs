//! A job that only nodes have, as its holders describe it. A restore or a recovery has made control forget it,
//! another history has purged it, or an earlier release has run it.

use std::mem::take;

use regraft_circuit::Cost;
use regraft_store::GroupId;
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::group::{Kind, Stage};
use crate::ids::JobKey;
use crate::job::{Circuit, Submission};
use crate::state::State;
use crate::views::Seated;

/// A command has at most so many bytes of groups and circuits, and one circuit more.
const PART_BYTES: usize = 256 << 10;

/// See the module. A later one may bring what this lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// The key that its holders have.
    pub job: JobKey,
    /// If another job has taken its ID, it gets `.2` appended, or the next such number.
    pub submission: Submission,
    /// All have ended, and refer only to its groups.
    pub circuits: Vec<Circuit>,
    /// Those that control has already stay as they are.
    pub groups: Vec<FoundGroup>,
}

/// A group that is on its nodes already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundGroup {
    /// Its ID.
    pub id: GroupId,
    /// For people.
    pub name: String,
    /// What it holds.
    pub kind: Kind,
    /// [`Stage::Placed`] or [`Stage::Retired`].
    pub stage: Stage,
    /// What one replica takes.
    pub bytes: u64,
    /// One to five different nodes. One is serving unless it is known to lack the log. One that is no member
    /// joins, as down.
    pub seats: Vec<Seated>,
    /// As in [`Group`](crate::Group).
    pub is_partial: bool,
    /// As in [`Job`](crate::Job).
    pub attested: Option<Option<Cost>>,
}

impl Adoption {
    /// To be proposed one by one, in order. Each circuit comes with the last of its regions, and files come last.
    /// So some holder's group is still lacking if the sender dies, and that one goes on.
    pub fn commands(mut self) -> Vec<Command> {
        enum Item {
            Group(FoundGroup),
            Circuit(Box<Circuit>),
        }
        let (circuits, mut groups) = (take(&mut self.circuits), take(&mut self.groups));
        let files = Vec::from_iter(groups.extract_if(.., |it| it.kind == Kind::Files));
        let count = circuits.len() as u32;
        let group = |it: FoundGroup| (size_of_stored(&it), Item::Group(it));
        let circuit = |it: Circuit| (size_of_stored(&it), Item::Circuit(it.into()));
        let mut regions = std::collections::BTreeMap::<_, Vec<_>>::new();
        for it in groups.extract_if(.., |it| matches!(it.kind, Kind::Region(at) if at < count)) {
            regions.entry(it.kind).or_default().push(group(it));
        }
        let with_regions = |(place, it)| {
            let regions = regions.remove(&Kind::Region(place)).unwrap_or_default();
            regions.into_iter().chain([circuit(it)])
        };
        let items = (groups.into_iter().map(group))
            .chain((0..).zip(circuits).flat_map(with_regions))
            .chain(files.into_iter().map(group));
        let mut follows_group = false;
        let (mut parts, mut bytes) = (vec![self.clone()], 0);
        for (size, item) in items {
            bytes += size;
            let is_group = matches!(item, Item::Group(_));
            let may_part = !std::mem::replace(&mut follows_group, is_group) || is_group;
            if bytes > PART_BYTES && may_part {
                parts.push(self.clone());
                bytes = size;
            }
            let part = parts.last_mut().expect("it began with one");
            match item {
                Item::Group(group) => part.groups.push(group),
                Item::Circuit(circuit) => part.circuits.push(*circuit),
            }
        }
        let mut next = 0;
        let command = |part: Self| {
            let first = next;
            next += part.circuits.len() as u32;
            let part = part.into();
            Command::Adopt { part, first, count }
        };
        parts.into_iter().map(command).collect()
    }
}

fn size_of_stored(item: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(item).expect("it has no map of unknown length")
}

impl State {
    /// What makes another state adopt the finished `job` of this one, hidden or not.
    pub fn adoption(&self, job: JobKey) -> Option<Adoption> {
        let entry = (self.jobs().get(&job)).or_else(|| self.tables.hidden_jobs.get(&job))?;
        let found = |id| {
            let (group, mut seats) = (&self.groups()[&id], self.seats(id)?.seats);
            for (seat, holder) in seats.iter_mut().zip(&group.seats) {
                seat.is_serving = holder.behind_since_ms.is_none();
            }
            Some(FoundGroup {
                id,
                name: group.name.clone(),
                kind: group.kind,
                stage: group.stage,
                bytes: group.bytes,
                seats,
                is_partial: group.is_partial,
                attested: entry.attested.get(&id).copied(),
            })
        };
        let groups = self.index.groups_of_job(job).into_iter();
        Some(Adoption {
            job,
            submission: entry.submission.clone(),
            circuits: entry.listed().to_vec(),
            groups: groups.filter_map(found).collect(),
        })
    }
}
