//! Which gates of a program run together, for the readers that leave out a qubit on which no gate has run.
//!
//! A *branch* is a set of gates of which all run or none. The first is the top of the file. A body that surely runs is
//! part of the branch around it. Any other begins one, and so does a statement that may skip what follows it.
//!
//! ```text
//! h q[0];                             branch 0
//! for int i in [0:9] {   h q[1];      0
//!   if (c) {             h q[2];      2, after the second statement that steers
//!   }
//!   if (d) break;        h q[3];      4
//! }                      h q[4];      0
//! ```

use std::collections::BTreeSet;

use crate::body::{begins_a_body, ends_a_body};
use crate::conduct::{Skips, steers};

/// The branch that always runs.
pub(crate) const TOP: u32 = 0;

/// A statement whose last edge is yet to come.
#[derive(Debug, Clone)]
struct Open {
    /// The branch that it is in.
    outer: u32,
    /// What it may skip, going by its parts so far.
    skips: Skips,
    is_a_subroutine: bool,
}

/// Follows the copied statements of one file.
#[derive(Debug, Clone, Default)]
pub(crate) struct Branches {
    /// For each statement that [`steers`], the branch that follows it, and the one that must run for that to.
    turns: Vec<[u32; 2]>,
    open: Vec<Open>,
}

impl Branches {
    /// The branch that follows so many statements that steer. One that begins there has that number.
    pub fn after(&self, turns: usize) -> u32 {
        let last = turns.checked_sub(1).and_then(|it| self.turns.get(it));
        last.map_or(TOP, |it| it[0])
    }

    /// That of the next gate.
    pub fn current(&self) -> u32 {
        self.turns.last().map_or(TOP, |it| it[0])
    }

    /// Takes the next `statement`. If a body follows it, that `may_not_run`.
    pub fn pass(&mut self, statement: &str, may_not_run: bool) {
        if !steers(statement) {
            return;
        }
        let (mut outer, mut skips) = (self.current(), Skips::of(statement));
        if let Some(ended) = self.open.pop_if(|_| ends_a_body(statement)) {
            outer = ended.outer;
            skips = match ended.is_a_subroutine {
                true => Skips::Nothing,
                false => skips.max(ended.skips),
            };
        }
        let forks = if begins_a_body(statement) {
            let is_a_subroutine = statement.starts_with("def ");
            self.open.push(Open {
                outer,
                skips,
                is_a_subroutine,
            });
            may_not_run
        } else if let Some(around) = self.open.last_mut() {
            around.skips = around.skips.max(skips);
            skips > Skips::Nothing
        } else {
            skips == Skips::Everything
        };
        let own = self.turns.len() as u32 + 1;
        self.turns.push([if forks { own } else { outer }, outer]);
    }

    /// Those that must run for `branch` to.
    pub fn around(&self, branch: u32) -> impl Iterator<Item = u32> {
        let outer = |it: &u32| Some(self.turns[it.checked_sub(1)? as usize][1]);
        std::iter::successors(outer(&branch), outer)
    }
}

/// Where a file acts on its qubits.
#[derive(Debug, Clone, Default)]
pub(crate) struct Uses {
    pub branches: Branches,
    /// Each branch with each wire that it has a gate on, unless a branch around it has one too.
    pub gates: BTreeSet<(u32, u32)>,
    /// The wires that kept statements always act on. For those of a subroutine, that is at each call.
    pub actions: BTreeSet<u32>,
}

impl Uses {
    /// The [`Uses::gates`] that may not run.
    pub fn in_doubt(&self) -> impl Iterator<Item = (u32, u32)> {
        self.gates.range((TOP + 1, 0)..).copied()
    }
}
