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
use crate::words::{is_among, words};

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
    /// Its bodies so far, if it is nothing but an `if` with any `else if` and `else`.
    choices: Option<Vec<u32>>,
    /// Whether the last of those is the `else`.
    is_complete: bool,
}

/// The words of an `edge` before a body that lead into a statement. `None` if the edge holds a whole one.
fn keywords(edge: &str) -> Option<Vec<&str>> {
    let is_keyword = |it: &&str| is_among("if else for while switch case default box def", it);
    let is_plain = !edge.contains(';')
        && edge.matches(['{', '}']).count() == 1 + usize::from(ends_a_body(edge));
    is_plain.then(|| words(edge).filter(is_keyword).collect())
}

/// Follows the copied statements of one file.
#[derive(Debug, Clone, Default)]
pub(crate) struct Branches {
    /// For each statement that [`steers`], the branch that follows it, and the one that must run for that to.
    turns: Vec<[u32; 2]>,
    open: Vec<Open>,
    /// Each branch with some inside it of which one always runs, the innermost first.
    choices: Vec<(u32, Vec<u32>)>,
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
        let (own, mut choices) = (self.turns.len() as u32 + 1, Some(Vec::new()));
        if let Some(ended) = self.open.pop_if(|_| ends_a_body(statement)) {
            (outer, choices) = (ended.outer, ended.choices);
            let complete = choices.take_if(|_| ended.is_complete);
            self.choices.extend(complete.map(|it| (outer, it)));
            skips = match ended.is_a_subroutine {
                true => Skips::Nothing,
                false => skips.max(ended.skips),
            };
        }
        let forks = if begins_a_body(statement) {
            let is_a_subroutine = statement.starts_with("def ");
            let keywords = keywords(statement).unwrap_or_default();
            let is_a_choice = match ends_a_body(statement) {
                true => matches!(keywords[..], ["else"] | ["else", "if"]),
                false => keywords == ["if"],
            };
            let mut choices = choices.filter(|_| is_a_choice && may_not_run);
            choices.iter_mut().for_each(|it| it.push(own));
            self.open.push(Open {
                outer,
                skips,
                is_a_subroutine,
                choices,
                is_complete: keywords == ["else"],
            });
            may_not_run
        } else if let Some(around) = self.open.last_mut() {
            around.skips = around.skips.max(skips);
            skips > Skips::Nothing
        } else {
            skips == Skips::Everything
        };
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
    /// Its [`gates`](Uses::gates), with a wire that has one in each body of an `if` and its `else` counted around those.
    pub fn whichever_runs(&self) -> BTreeSet<(u32, u32)> {
        let mut gates = self.gates.clone();
        for (outer, choices) in &self.branches.choices {
            let first = gates.range((choices[0], 0)..(choices[0] + 1, 0));
            let is_in_all = |wire: &u32| choices.iter().all(|&it| gates.contains(&(it, *wire)));
            let sure = Vec::from_iter(first.map(|it| it.1).filter(is_in_all));
            gates.extend(sure.into_iter().map(|it| (*outer, it)));
        }
        let is_first = |&(branch, wire): &(u32, u32)| {
            !(self.branches.around(branch)).any(|it| gates.contains(&(it, wire)))
        };
        gates.iter().copied().filter(is_first).collect()
    }

    /// The [`Uses::gates`] that may not run.
    pub fn in_doubt(&self) -> impl Iterator<Item = (u32, u32)> {
        self.gates.range((TOP + 1, 0)..).copied()
    }
}
