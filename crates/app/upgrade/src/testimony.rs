//! Whether some of the catalogue's logs hold all that was saved, and which of their tombstones are this cluster's.
//!
//! A restored folder may come from a history that the cluster never had, or has left:
//!
//! ```text
//!            ┌─ deletes job A ── Tuesday's copies     left behind, or run apart
//! Monday ────┤
//!            └─ deletes job B ── the cluster now      restored from Monday's copies
//! ```
//!
//! A Tuesday's copy must not bring the tombstone of A, and a Monday's must get that of B.
//!
//! An *explanation* divides the disks into current ones, of which none has missed a start of its own
//! seat that another has seen, and *strays*, which are old or foreign. A tombstone stands unless
//! "all of its holders are foreign" is as likely an explanation as any in which one is current, or a
//! disk of the cluster has a record that an operator has undone it.

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::protocol::Stream;
use regraft_store::{SAVED_COPIES, Seat, quorum};
use serde::{Deserialize, Serialize};

/// How many disks may be old or foreign at once.
const TOLERATED: usize = SAVED_COPIES - 1;

/// What a node can tell of its catalogue's log without asking a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Provenance {
    /// The very file with which the node has caught up, as far as it shows. It may have been rolled
    /// back in place.
    Original,
    /// Another file, or at another path.
    Copy,
    /// A copy with which the node has gone on stale, and has yet to catch up.
    Stale,
    /// There is none, or it began empty and had yet to catch up.
    #[default]
    New,
}

/// What the disk of one of the catalogue's nodes shows.
#[derive(Clone, Debug)]
pub(crate) struct Testimony {
    pub seat: Seat,
    pub provenance: Provenance,
    /// Whether its log has lost frames since it last caught up.
    pub is_damaged: bool,
    /// The starts that its log lists.
    pub starts: BTreeSet<Stream>,
    /// The jobs for which it has a tombstone.
    pub deleted: BTreeSet<String>,
    /// How often an operator has had each job back, before any tombstone that the log has for it.
    pub undeleted: BTreeMap<String, u32>,
}

/// Whether every majority of so many `seats` has a whole disk among these, or no more can be heard.
pub(crate) fn are_enough(disks: &[Testimony], seats: usize) -> bool {
    let is_whole_restore = disks.iter().all(|it| it.provenance != Provenance::Original);
    let supersedes =
        |disk: &Testimony, old: &Testimony| disk.starts.iter().any(|it| old.has_missed(it));
    // Disks of two histories supersede each other.
    let is_old = |it: &Testimony| {
        let later = Vec::from_iter(disks.iter().filter(|other| supersedes(other, it)));
        2 * later.len() >= disks.len() || later.iter().any(|other| !supersedes(it, other))
    };
    let is_whole = |it: &&Testimony| match it.provenance {
        _ if it.is_damaged || is_old(it) => false,
        Provenance::New => false,
        Provenance::Copy | Provenance::Stale => is_whole_restore,
        Provenance::Original => true,
    };
    disks.len() == seats || disks.iter().filter(is_whole).count() + quorum(seats) > seats
}

/// The jobs that the cluster of `disks` has deleted.
pub(crate) fn deleted_jobs(disks: &[Testimony]) -> BTreeSet<String> {
    let (mut deleted, mut kept) = (BTreeSet::new(), BTreeSet::new());
    for disk in disks {
        let unfounded = disk.unfounded(disks);
        deleted.extend(disk.deleted.difference(&unfounded).cloned());
        kept.extend(unfounded);
    }
    if !kept.is_subset(&deleted) {
        let jobs = &kept - &deleted;
        tracing::warn!(
            ?jobs,
            "a data folder has deletions that its peers do not bear out, so they are dropped"
        );
    }
    deleted
}

/// What an explanation supposes of its strays, the likeliest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Strays {
    FewCopies,
    ThreeCopies,
    FewWithAnOriginal,
    Many,
}

impl Testimony {
    /// Whether `start` is of this disk's seat, and took place on another disk.
    fn has_missed(&self, start: &Stream) -> bool {
        start.seat == self.seat && !self.starts.contains(start)
    }

    /// Whether what its log lacks shows anything.
    fn is_whole(&self) -> bool {
        !self.is_damaged && self.provenance != Provenance::New
    }

    /// The jobs that this disk has deleted, and the cluster of `disks` has not. This one is among them.
    fn unfounded(&self, disks: &[Self]) -> BTreeSet<String> {
        let is_unfounded =
            |job: &&String| self.is_undone(job, disks) || Tombstone::new(job, disks).is_foreign();
        self.deleted.iter().filter(is_unfounded).cloned().collect()
    }

    /// Whether one of `disks` has had `job` back since this one's tombstone. A copy may have done so apart,
    /// unless the whole cluster has been moved or restored.
    fn is_undone(&self, job: &str, disks: &[Self]) -> bool {
        let has_moved = disks.iter().all(|it| it.provenance != Provenance::Original);
        disks.iter().any(|it| {
            (has_moved || it.provenance != Provenance::Copy)
                && it.undeleted.get(job) > self.undeleted.get(job)
                && !it.deleted.contains(job)
        })
    }
}

/// One job's tombstone, and the disks that bear on it.
struct Tombstone<'a> {
    holders: Vec<&'a Testimony>,
    /// Without the new disks.
    others: Vec<&'a Testimony>,
    /// Whether the holders and the new disks are more than may be foreign or lost at once.
    is_widespread: bool,
    /// Whether enough disks to save it hold it, or may have lost it.
    may_have_been_saved: bool,
}

impl<'a> Tombstone<'a> {
    fn new(job: &str, disks: &'a [Testimony]) -> Self {
        let (holders, mut others): (Vec<_>, Vec<_>) =
            disks.iter().partition(|it| it.deleted.contains(job));
        others.retain(|it| it.provenance != Provenance::New);
        let is_widespread = disks.len() - others.len() > TOLERATED;
        let whole = others.iter().filter(|it| it.is_whole()).count();
        Self {
            may_have_been_saved: disks.len() - whole > TOLERATED,
            holders,
            others,
            is_widespread,
        }
    }

    fn is_foreign(&self) -> bool {
        if self.others.is_empty() {
            return false;
        }
        let (mut own, mut foreign) = (Strays::Many, Vec::new());
        for (current, strays) in self.explanations() {
            let is_contradicted =
                |holder: &&Testimony| current.iter().any(|it| self.contradicts(it, holder));
            if current.iter().any(|it| self.is_on(it)) {
                own = own.min(strays);
            } else if self.holders.iter().all(is_contradicted) {
                foreign.push(strays);
            }
        }
        foreign.iter().any(|&strays| strays <= own) || self.follows_a_whole_backup()
    }

    /// A `disk` that has merely missed the deletion contradicts nobody, and only an original can
    /// contradict many.
    fn contradicts(&self, disk: &Testimony, holder: &Testimony) -> bool {
        (!self.is_widespread || disk.provenance == Provenance::Original)
            && (self.supersedes(disk, holder) || self.supersedes(holder, disk))
    }

    /// Each set of disks that can be the current ones, with what that makes of the rest.
    fn explanations(&self) -> impl Iterator<Item = (Vec<&'a Testimony>, Strays)> {
        let disks = [&self.holders[..], &self.others].concat();
        (1..1_u32 << disks.len()).filter_map(move |set| {
            let pick = |bit| (0..disks.len()).filter(move |at| set >> at & 1 == bit);
            let [strays, current] = [0, 1].map(|bit| Vec::from_iter(pick(bit).map(|at| disks[at])));
            let is_superseded =
                |old: &&Testimony| current.iter().any(|it| self.supersedes(it, old));
            (!current.iter().any(is_superseded)).then(|| (current, self.rank(&strays)))
        })
    }

    fn rank(&self, strays: &[&Testimony]) -> Strays {
        let looks_original = |it: &&Testimony| match it.provenance {
            Provenance::Original => true,
            // It has run with whatever it holds, but may lack what it once had.
            Provenance::Stale => self.is_on(it),
            Provenance::Copy | Provenance::New => false,
        };
        match (strays.len(), strays.iter().any(looks_original)) {
            (..=TOLERATED, false) => Strays::FewCopies,
            (SAVED_COPIES, false) => Strays::ThreeCopies,
            (..=TOLERATED, true) => Strays::FewWithAnOriginal,
            _ => Strays::Many,
        }
    }

    /// Whether the cluster has gone back to before the deletion, and the holders have missed that.
    /// Copies that were made in turn need not contradict them. But more are older than the deletion
    /// than can have been restored singly, or than can have missed it.
    fn follows_a_whole_backup(&self) -> bool {
        let (mut restored, mut missed) = (0, 0);
        for other in &self.others {
            if self.holders.iter().any(|it| self.supersedes(other, it)) {
                continue;
            } else if other.provenance != Provenance::Original {
                restored += 1;
            } else if let [holder] = self.holders[..] {
                missed += usize::from(other.is_whole() && !self.supersedes(holder, other));
            }
        }
        restored.max(missed) > TOLERATED
    }

    /// Whether `disk` has seen a start that `old` has missed. Damage excuses that, but not in the
    /// holders of a tombstone that too few disks can have had.
    fn supersedes(&self, disk: &Testimony, old: &Testimony) -> bool {
        (old.is_whole() || (self.is_on(old) && !self.may_have_been_saved))
            && disk.starts.iter().any(|start| old.has_missed(start))
    }

    fn is_on(&self, disk: &Testimony) -> bool {
        self.holders.iter().any(|it| it.seat == disk.seat)
    }
}
