//! What control keeps of an earlier release's cluster, besides its jobs.
//!
//! An operator may put backups on a minority of the voters, go on there with the earlier release, and upgrade again.
//! The others' log then wins, though it knows nothing of what the operator went back for:
//!
//! ```text
//!             ┌─ import ── deletes job A ───────────────┬── job A is listed again
//! catalogue ──┤                                         │
//!             └─ a majority starts again, with job A ───┘
//! ```
//!
//! So each old folder [tells](Earlier::Folder) which hidden jobs it has not deleted. Control names those, and gives
//! them a whole week. It lists them again once a majority of the catalogue's logs show starts that the import has not seen.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::protocol::Stream;
use regraft_store::{GroupId, Seat, quorum};
use serde::{Deserialize, Serialize};

use crate::deletion::JobFence;
use crate::ids::JobKey;
use crate::state::State;

/// What a node has found in an earlier release's folders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Earlier {
    /// The starts in the logs that the import has read. It has judged the deletions so far.
    Imported(BTreeSet<Stream>),
    /// Groups, each with a spare that holds a copy of it.
    Spares(Vec<(GroupId, GroupId)>),
    /// A folder that has never followed control has not deleted these hidden jobs.
    Folder(Vec<JobFence>, Option<CatalogueSeat>),
}

/// One node's log of the catalogue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogueSeat {
    /// Its own.
    pub seat: Seat,
    /// How many the catalogue has.
    pub seats: u8,
    /// Those that it lists, of any seat.
    pub starts: BTreeSet<Stream>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Remains {
    /// The catalogue's starts that are accounted for.
    starts: BTreeSet<Stream>,
    /// The jobs that the import has hidden.
    judged: BTreeSet<JobKey>,
    /// The seats that have shown other starts, while they are no majority, and the hidden jobs that each had.
    gone_back: BTreeMap<Seat, BTreeSet<JobKey>>,
    spares: BTreeSet<(GroupId, GroupId)>,
}

impl State {
    pub(crate) fn hear_earlier(&mut self, earlier: Earlier) {
        match earlier {
            Earlier::Imported(starts) => {
                self.tables.earlier.judged = self.hidden().map(|it| it.0).collect();
                self.tables.earlier.starts.extend(starts);
            }
            Earlier::Spares(spares) => self.tables.earlier.spares.extend(spares),
            Earlier::Folder(kept, log) => {
                for &fence in &kept {
                    let is_judged =
                        fence.undeletions == 0 && self.tables.earlier.judged.contains(&fence.job);
                    if !is_judged {
                        let _or_superseded = self.doubt(fence);
                    }
                }
                if let Some(log) = log {
                    self.hear_catalogue(log, kept.iter().map(|it| it.job));
                }
            }
        }
    }

    /// The import has heard all seats but a minority. So if a majority has started since, the operator has gone back.
    fn hear_catalogue(&mut self, log: CatalogueSeat, kept: impl Iterator<Item = JobKey>) {
        let remains = &mut self.tables.earlier;
        let own = log.starts.iter().filter(|it| it.seat == log.seat);
        if own.filter(|&&it| remains.starts.insert(it)).count() == 0 {
            return;
        }
        remains.gone_back.entry(log.seat).or_default().extend(kept);
        if remains.gone_back.len() >= quorum(log.seats.into()) {
            // Those who have run with it bring nothing new.
            remains.starts.extend(log.starts);
            let jobs = std::mem::take(&mut remains.gone_back).into_values();
            for job in jobs.flatten() {
                let _or_purged = self.undelete(self.job_fence(job));
            }
        }
    }

    /// The groups of listed jobs that have a spare, each with that.
    pub(crate) fn spares(&self) -> impl Iterator<Item = (GroupId, GroupId)> {
        let is_listed = |id| self.group(id).is_ok_and(|it| !self.is_hidden(it.job));
        (self.tables.earlier.spares.iter().copied()).filter(move |it| is_listed(it.0))
    }

    /// Whether all that have the log of `id` are down, and a spare of it has a majority. That is then the copy which
    /// is repaired, so nothing waits for those nodes.
    pub(crate) fn is_left_to_spare(&self, id: GroupId) -> bool {
        let all = (id, GroupId([0; 16]))..=(id, GroupId([u8::MAX; 16]));
        let mut spares = self.tables.earlier.spares.range(all);
        spares.any(|it| self.group(it.1).is_ok_and(|it| self.has_majority(it)))
            && (self.groups()[&id].log_holders()).all(|it| !self.nodes()[&it].is_up())
    }
}
