//! Whether some of the catalogue's logs hold all that was saved, and which of their tombstones are this
//! cluster's.
//!
//! A restored folder may come from a history that the cluster never had, or has left:
//!
//! ```text
//!            ┌─ deletes job A ── Tuesday's copies     left behind, or run apart
//! Monday ────┤
//!            └─ deletes job B ── the cluster now      restored from Monday's copies
//! ```
//!
//! A Tuesday's copy must not bring the tombstone of A, and a Monday's must get that of B. Where the
//! disks cannot tell the two cases apart, the job is kept: it can be deleted again.

use std::collections::BTreeSet;

use regraft_store::protocol::Stream;
use regraft_store::{SAVED_COPIES, Seat, quorum};
use serde::{Deserialize, Serialize};

/// What a node can tell of its catalogue's log without asking a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Provenance {
    /// There is none, or it began empty and had yet to catch up.
    #[default]
    New,
    /// No node has run on this very file.
    Copy,
    /// It may be an original, a copy, or rolled back in place.
    Unknown,
}

/// What the disk of one of the catalogue's nodes shows.
#[derive(Debug)]
pub(crate) struct Testimony {
    pub seat: Seat,
    pub provenance: Provenance,
    pub is_damaged: bool,
    /// The starts that its log lists.
    pub starts: BTreeSet<Stream>,
    /// The jobs for which it has a tombstone.
    pub deleted: BTreeSet<String>,
}

/// Whether every majority of so many `seats` has a whole disk among these, or no more can be heard.
pub(crate) fn are_enough(disks: &[Testimony], seats: usize) -> bool {
    let is_whole_restore = disks.iter().all(|it| it.provenance != Provenance::Unknown);
    // Disks of two histories supersede each other.
    let is_old = |it: &Testimony| {
        let later = Vec::from_iter(disks.iter().filter(|other| other.supersedes(it)));
        2 * later.len() >= disks.len() || later.iter().any(|other| !it.supersedes(other))
    };
    let is_whole = |it: &&Testimony| match it.provenance {
        _ if it.is_damaged || is_old(it) => false,
        Provenance::New => false,
        Provenance::Copy => is_whole_restore,
        Provenance::Unknown => true,
    };
    disks.len() == seats || disks.iter().filter(is_whole).count() + quorum(seats) > seats
}

/// The jobs that the cluster of `disks` can be shown to have deleted.
///
/// A tombstone stands if an original has it. With no original, as after a whole restore, it takes three
/// disks, or all that are not new.
pub(crate) fn deleted_jobs(disks: &[Testimony]) -> BTreeSet<&String> {
    let originals = Vec::from_iter(disks.iter().filter(|it| it.is_original(disks)));
    let stands = |job: &&String| {
        let has_it = |disk: &Testimony| disk.deleted.contains(*job);
        let concurs = |disk: &Testimony| has_it(disk) || disk.provenance == Provenance::New;
        match originals.is_empty() {
            true => {
                disks.iter().filter(|it| has_it(it)).count() >= SAVED_COPIES
                    || disks.iter().all(concurs)
            }
            false => originals.iter().any(|it| has_it(it)),
        }
    };
    let (deleted, kept): (BTreeSet<_>, _) =
        disks.iter().flat_map(|it| &it.deleted).partition(stands);
    if !kept.is_empty() {
        tracing::warn!(jobs = ?kept, "a data folder has deletions that its peers do not bear out, so they are dropped");
    }
    deleted
}

impl Testimony {
    /// Whether this has seen the seat of `other` start on another disk than `other`.
    fn supersedes(&self, other: &Self) -> bool {
        (self.starts.difference(&other.starts)).any(|start| start.seat == other.seat)
    }

    /// A disk is taken for an original if known copies explain every sign of a restore.
    fn is_original(&self, disks: &[Self]) -> bool {
        let agrees = |other: &Self| {
            other.provenance != Provenance::Unknown
                || !(other.supersedes(self) || self.supersedes(other))
        };
        self.provenance == Provenance::Unknown && disks.iter().all(agrees)
    }
}

#[cfg(test)]
mod tests {
    use regraft_store::StartId;

    use super::*;

    /// A letter for each seat, as in the drawing: `m`onday's, `t`uesday's, `n`ow's, `e`mpty, or `-` for one that
    /// is not heard. `b` is now's, from just before it would have got its tombstone. Capitals show that they are copies.
    fn disks(letters: &str) -> Vec<Testimony> {
        let disk = |(seat, letter): (u8, char)| {
            let (starts, deleted): (&[u64], _) = match letter.to_ascii_lowercase() {
                'm' => (&[0], None),
                't' => (&[0, 1], Some("A")),
                'n' => (&[0, 2], Some("B")),
                'b' => (&[0, 2], None),
                'e' => (&[], None),
                _ => return None,
            };
            let of_all = |&start| {
                (0..5).map(move |seat| Stream {
                    seat: Seat(seat),
                    start: StartId(start),
                })
            };
            Some(Testimony {
                seat: Seat(seat),
                provenance: match letter {
                    'e' => Provenance::New,
                    'A'..='Z' => Provenance::Copy,
                    _ => Provenance::Unknown,
                },
                is_damaged: false,
                starts: starts.iter().flat_map(of_all).collect(),
                deleted: deleted.map(String::from).into_iter().collect(),
            })
        };
        (0..).zip(letters.chars()).filter_map(disk).collect()
    }

    fn deleted(letters: &str) -> String {
        deleted_jobs(&disks(letters)).into_iter().cloned().collect()
    }

    #[test]
    fn two_folders_of_any_kind_bring_no_tombstone_and_undo_none() {
        for first in "mMtTe-".chars() {
            for second in "mMtTe-".chars() {
                let letters = format!("nnn{first}{second}");
                assert!(are_enough(&disks(&letters), 5), "{letters}");
                assert_eq!(deleted(&letters), "B", "{letters}");
            }
        }
    }

    #[test]
    fn one_original_bears_out_a_tombstone_and_denies_one() {
        for letters in ["nbb--", "nbbMM", "nnTTT", "NNNee", "NNeee"] {
            assert_eq!(deleted(letters), "B", "{letters}");
        }
        for letters in ["MMMTT", "mmmtt", "nbbmm"] {
            assert_eq!(deleted(letters), "", "{letters}");
        }
    }

    #[test]
    fn silent_empty_and_old_disks_all_count_as_lost() {
        for letters in ["nnn--", "NNN--", "nnne-", "neeee", "eeeee", "nn-", "n"] {
            assert!(are_enough(&disks(letters), letters.len()), "{letters}");
        }
        for letters in ["nn---", "nne--", "nnM--", "nnm--", "nnee-", "eeee-", "ne-"] {
            assert!(!are_enough(&disks(letters), letters.len()), "{letters}");
        }
    }
}
