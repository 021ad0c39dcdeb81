//! The work that needs no walk: the first pass, and then a sweep that places known rewrites.
//!
//! In a hurry the pass gives way before its slow stages, to a sweep and to the first walks. Their wins
//! fit in thousands of places, and gain several times as fast. See `journal/stage-budgets.md`.

use regraft_diff::graph::Node;
use regraft_passes::FirstPass;
use regraft_tile::draft::SMALL_TILE_GATES;
use regraft_tile::order::last_first;

use super::walk::TIE_BREAK_AGE;
use super::{IDLE_WINS_AGE, Run, TileSearch};

/// The gates that one sweep looks known rewrites up at before it places any.
const SWEEP_GATES: usize = 1 << 14;
/// Each diff costs the store and the extractor as much as a hundred tries. So the first pass is
/// thorough only on a small tile, or once each gate has had this many tries and wins have taken
/// most of the spare rotations with them.
const THOROUGH_AGE: f32 = 50.0;

/// Between two tidyings, walks get this many tries for each gate, and more if tidying has not paid.
const WALKS_A_GATE: u64 = 4;
/// What a diff that tidying makes would cost to find by walks.
const TRIES_WORTH_A_DIFF: u64 = 1000;
/// The tries that walks get for each try of tidying that has not paid.
const WALKS_A_TIDYING: u64 = 10;

/// A tile has slowed once a gain takes more tries than this, which is about what a network needs.
const BRISK_TRIES_A_GAIN: u64 = 300;

/// Walks that the pass has given way to earn so many tries for each CNOT, which is what its slow stages
/// need. They stop when they have fallen behind by one try for so many gates.
const EARLY_TRIES_A_GAIN: u64 = 150;
const GATES_AN_EARLY_TRY: u64 = 4;
/// If known rewrites remove one CNOT in this many, other tiles have taught what walks would find first.
const LEARNT_PART: i64 = 30;

/// The part of a short search that goes to closing it.
const CLOSING_SHARE: f32 = 0.08;

#[derive(Default)]
pub(super) struct Tidying {
    first_pass: FirstPass,
    /// The gates that the sweep has yet to take, last first, once it has begun.
    unswept: Option<Vec<Node>>,
    /// The tries that its diffs have not been worth, and that walks have yet to get their share for.
    unpaid_tries: u64,
    /// How far the early walks have fallen behind, in tries.
    arrears: u64,
    /// What the sweep before them has gained.
    swept_gain: i64,
}

impl TileSearch {
    /// Whether the stages that come before any walk are through.
    pub(super) fn may_walk(&self) -> bool {
        self.has_had_first_pass
            || (self.tidying.as_ref()).is_some_and(|it| it.first_pass.gives_way())
    }

    /// Whether a pass has made an `rzz` of each gadget, in a library that has that gate.
    pub(super) fn is_contracted(&self) -> bool {
        self.has_had_first_pass
            || (self.tidying.as_ref()).is_some_and(|it| it.first_pass.has_passed("rzz"))
    }

    /// Gives the last of the time to a thorough pass, and to wins that remove only gates without a
    /// cost. A longer search has long been taking those. So many `tries` have passed since the time was told.
    pub(super) fn close_if_due(&mut self, tries: u64) {
        let spent = self.effort.age() * self.draft.cost.gates as f32;
        let left = self.time.map(|time| time.saturating_sub(tries) as f32);
        let is_due = left.is_some_and(|left| left < CLOSING_SHARE * spent);
        let is_due = is_due && (IDLE_WINS_AGE..TIE_BREAK_AGE).contains(&self.effort.age());
        if is_due && !self.is_closing {
            self.until_tidying = 0;
        }
        self.is_closing = is_due;
    }
}

impl Run<'_, '_> {
    /// Takes the tidying a little further, or begins one. Returns the name of its stage.
    pub(super) fn tidy(&mut self) -> &'static str {
        let mut tidying = (self.tile.tidying.take()).unwrap_or_else(|| self.begin_tidying());
        let (tries, wins) = (self.meter.tries, self.meter.wins);
        let unpaid = |run: &Self| {
            let worth = TRIES_WORTH_A_DIFF * u64::from(run.meter.wins - wins);
            (run.meter.tries - tries).saturating_sub(worth)
        };
        let mut name = "known_rewrites";
        if tidying.first_pass.gives_way() {
            let cost = self.tile.draft.cost.two_qubit;
            if self.sweep(&mut tidying) {
                tidying.swept_gain += cost - self.tile.draft.cost.two_qubit;
            } else if tidying.swept_gain * LEARNT_PART > cost || !self.walk_early(&mut tidying) {
                // The worker may now leave for another tile, and otherwise the pass goes on.
                tidying.first_pass.go_on();
                tidying.unswept = None;
                (self.tile.has_had_first_pass, self.tile.has_given_way) = (true, true);
            } else {
                name = "walks";
            }
        } else if let Some(stage) = tidying.first_pass.name() {
            let (draft, rules) = (
                &mut self.tile.draft,
                self.searcher.memory.pass_rules.clone(),
            );
            draft.is_thorough = self.tile.is_closing
                || self.tile.effort.age() > THOROUGH_AGE
                || draft.cost.gates < SMALL_TILE_GATES;
            tidying.first_pass.advance(&rules, &mut self.placer());
            tidying.unpaid_tries += unpaid(self);
            name = stage;
        } else if !std::mem::replace(&mut self.tile.has_had_first_pass, true) {
            // A race comes before the sweep, which would let other circuits' wins choose the opening.
        } else if self.sweep(&mut tidying) {
            // A sweep that finds little takes turns with walks, so it cannot use up a short lease.
            self.tile.until_tidying = WALKS_A_TIDYING / 2 * unpaid(self);
            tidying.unpaid_tries += unpaid(self) / 2;
        } else {
            let gates = self.tile.draft.tile.graph.len() as u64;
            self.tile.until_tidying =
                1 + WALKS_A_GATE * gates + WALKS_A_TIDYING * tidying.unpaid_tries;
            return name;
        }
        self.tile.tidying = Some(tidying);
        name
    }

    fn begin_tidying(&mut self) -> Tidying {
        let tile = &mut *self.tile;
        let (tries, gain) = std::mem::take(&mut tile.round);
        if tile.has_had_first_pass {
            tile.draft.has_slowed = tries > BRISK_TRIES_A_GAIN * gain.max(0) as u64;
        }
        let is_walked = tile.has_had_first_pass || tile.effort.age() > THOROUGH_AGE;
        // A race has been given its time, and must be the first to walk.
        let goes_first = tile.race.is_some();
        Tidying {
            first_pass: FirstPass::new(tile.time, is_walked, goes_first),
            ..Tidying::default()
        }
    }

    /// Places the known rewrites at some more gates. Returns whether there were any left.
    fn sweep(&mut self, tidying: &mut Tidying) -> bool {
        let (graph, memory) = (&self.tile.draft.tile.graph, self.searcher.memory.clone());
        let unswept = tidying.unswept.get_or_insert_with(|| last_first(graph));
        let gates = unswept.split_off(unswept.len().saturating_sub(SWEEP_GATES));
        self.reusing(|placer| placer.settle(&memory.index, &gates));
        !gates.is_empty()
    }

    /// Walks one window, and returns whether walks are still brisk.
    fn walk_early(&mut self, tidying: &mut Tidying) -> bool {
        let (cost, tries) = (self.tile.draft.cost, self.meter.tries);
        self.try_window();
        let earned = EARLY_TRIES_A_GAIN * (cost - self.tile.draft.cost).two_qubit.max(0) as u64;
        tidying.arrears = (tidying.arrears + self.meter.tries - tries).saturating_sub(earned);
        tidying.arrears * GATES_AN_EARLY_TRY <= cost.gates as u64
    }
}
