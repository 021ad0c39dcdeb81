//! The work that may go into the ancestors of diffs which then lose.
//!
//! A worker that was cut off brings a line of diffs that has lost, perhaps with several laps of the whole
//! circuit at its foot. Weighing each diff at its top reads all of that again.

use std::collections::VecDeque;

use regraft_diff::DiffId;

/// Ancestors with so many gates are always weighed.
const FREE_GATES: usize = 1 << 12;
/// Of larger ones that lose, each call for a selection pays for so many gates,
const GATES_FOR_EACH_SELECTION: usize = 1 << 21;
/// and so many may be unpaid.
const MAX_DEBT: usize = 1 << 22;
/// So many diffs may wait. Older ones are weighed only with their conflict components.
const MAX_PUT_OFF: usize = 1 << 14;

/// See the [module](self).
#[derive(Debug, Default)]
pub(crate) struct Ration {
    debt: usize,
    /// Oldest first.
    put_off: VecDeque<DiffId>,
}

impl Ration {
    fn is_used_up(&self) -> bool {
        self.debt >= MAX_DEBT
    }

    /// The most gates that the next diff's unchosen ancestors may have.
    pub fn reach(&self) -> usize {
        match self.is_used_up() {
            true => FREE_GATES,
            false => usize::MAX,
        }
    }

    /// Notes that `diff` was not taken, after ancestors with so many `gates` were found.
    pub fn charge(&mut self, diff: DiffId, gates: usize) {
        if gates > self.reach() {
            if self.put_off.len() == MAX_PUT_OFF {
                self.put_off.pop_front();
            }
            self.put_off.push_back(diff);
        } else if gates > FREE_GATES {
            self.debt += gates;
        }
    }

    /// Pays for one selection's share.
    pub fn renew(&mut self) {
        self.debt = self.debt.saturating_sub(GATES_FOR_EACH_SELECTION);
    }

    /// A diff that was put off, if it can be weighed now. The newest goes first, as it has most of its line's gain.
    pub fn next(&mut self) -> Option<DiffId> {
        (!self.is_used_up()).then(|| self.put_off.pop_back())?
    }

    /// Gives up those that wait.
    pub fn drop_backlog(&mut self) {
        self.put_off.clear();
    }
}
