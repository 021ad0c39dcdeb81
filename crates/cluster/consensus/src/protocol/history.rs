//! The outline of a log since its cluster was founded, by which histories are told apart.
//!
//! From inside, a restore of every disk looks like a blackout. But the next leader begins an epoch that
//! the abandoned history never had, and from there the two differ for good:
//!
//! ```text
//!                    backup
//! restored    a a b b b │ d d d
//! abandoned   a a b b b │ b b c c        a folder with the fourth b committed is foreign
//! ```

use serde::{Deserialize, Serialize};

use super::LogId;
use crate::planted::Bug;

/// The IDs of all entries of one log, also those that a snapshot has replaced.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct History {
    /// The last entry of each epoch. Both epochs and indices rise.
    ends: Vec<LogId>,
    /// The latest entry that is known to have been committed by the leader that made it. Raft puts such
    /// an entry in every log of its history that ends with it or later.
    committed: Option<LogId>,
}

impl History {
    /// The last entry. Of two logs, that with the greater one is the later.
    pub fn last(&self) -> Option<LogId> {
        self.ends.last().copied()
    }

    /// How many entries there are.
    pub fn length(&self) -> u64 {
        LogId::length(self.last())
    }

    /// An entry up to which all are committed.
    pub fn committed(&self) -> Option<LogId> {
        self.committed
    }

    /// The entry at `index`.
    pub fn at(&self, index: u64) -> Option<LogId> {
        let place = self.ends.partition_point(|end| end.index < index);
        self.ends.get(place).map(|end| LogId { index, ..*end })
    }

    /// Whether the log holds `entry`.
    pub fn contains(&self, entry: LogId) -> bool {
        self.at(entry.index) == Some(entry)
    }

    /// How many entries the two logs share.
    pub fn shared_length(&self, other: &Self) -> u64 {
        let pairs = self.ends.iter().zip(&other.ends);
        let shared = pairs.take_while(|(mine, theirs)| mine.epoch == theirs.epoch);
        LogId::length(shared.last().map(|(mine, theirs)| *mine.min(theirs)))
    }

    /// Whether no one run of Raft could have left both logs.
    pub fn is_foreign_to(&self, other: &Self) -> bool {
        let lacks = |log: &Self, committed: Option<LogId>| {
            committed.is_some_and(|entry| log.last() >= committed && !log.contains(entry))
        };
        (lacks(self, other.committed) || lacks(other, self.committed))
            && !Bug::AdmitAnyHistory.is_planted()
    }

    /// Adds `entry`, and tells whether it could follow the last.
    #[must_use]
    pub fn push(&mut self, entry: LogId) -> bool {
        let fits = entry.index == self.length() && Some(entry) > self.last();
        if fits {
            self.ends.pop_if(|end| end.epoch == entry.epoch);
            self.ends.push(entry);
        }
        fits
    }

    /// Keeps only the first `length` entries.
    pub fn truncate(&mut self, length: u64) {
        if length < self.length() {
            let last = length.checked_sub(1).and_then(|index| self.at(index));
            self.ends.retain(|end| end.index.saturating_add(1) < length);
            self.ends.extend(last);
            self.committed.take_if(|entry| entry.index >= length);
        }
    }

    /// Notes that the leader that made `entry` has committed it, if the log holds it.
    pub fn commit(&mut self, entry: LogId) {
        if self.contains(entry) {
            self.committed = self.committed.max(Some(entry));
        }
    }

    /// Whether its invariants hold, as they need not once it has been decoded.
    pub fn is_valid(&self) -> bool {
        self.ends
            .is_sorted_by(|a, b| a.epoch < b.epoch && a.index < b.index)
            && self.length() < u64::MAX / 2
            && self.committed.is_none_or(|entry| self.contains(entry))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// A log with a letter for each entry's epoch. The last capital is committed.
    pub fn history(letters: &str) -> History {
        let mut history = History::default();
        for (index, letter) in (0..).zip(letters.bytes()) {
            let mut entry = LogId {
                index,
                ..LogId::default()
            };
            entry.epoch.term.number = letter.to_ascii_lowercase().into();
            assert!(history.push(entry));
            if letter.is_ascii_uppercase() {
                history.commit(entry);
            }
        }
        history
    }

    #[test]
    fn only_logs_that_differ_in_what_is_committed_are_foreign() {
        for (one, other, shared, is_foreign) in [
            ("aaB", "", 0, false),
            ("aabbB", "aA", 2, false),
            ("aabD", "aaBbcc", 3, false),
            ("aaBd", "aaBe", 3, false),
            ("aabD", "aabB", 3, true),
            ("aabD", "aaBe", 3, true),
            ("aabd", "aabbC", 3, true),
            ("A", "B", 0, true),
        ] {
            for (a, b) in [(one, other), (other, one)] {
                assert_eq!(history(a).is_foreign_to(&history(b)), is_foreign, "{a} {b}");
                assert_eq!(history(a).shared_length(&history(b)), shared, "{a} {b}");
            }
        }
    }

    #[test]
    fn a_truncated_history_is_that_of_the_shorter_log() {
        let letters = "Aabccd";
        for length in 0..=letters.len() {
            let mut cut = history(letters);
            cut.truncate(length as u64);
            assert_eq!(cut, history(&letters[..length]));
        }
    }
}
