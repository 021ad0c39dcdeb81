//! Searching a tile that has `rzz` gates as one of CNOTs alone.
//!
//! Walks know `rzz`, but to the scout and to most stages it is a fence. So in turns with them, a private
//! copy of each slice of the tile is expanded and given to the whole search. That copy is then contracted, and walked
//! once more. The tile takes those parts of the result that are cheaper in its own gates.
//!
//! See `journal/native-gates.md`.

use rand::RngExt;
use regraft_diff::graph::Node;
use regraft_diff::{MAX_REWRITE_GATES, MAX_REWRITE_STEPS};
use regraft_passes::rzz;
use regraft_tile::backlog::{Finder, Trail};
use regraft_tile::budget::{Budget, Meter};
use regraft_tile::instances::Instance;
use regraft_tile::order::last_first;
use regraft_tile::reuse::Placer;

use super::{Run, Searcher, TileSearch, Trial};
use crate::effort::Effort;

/// A tile is expanded if one of so many two-qubit gates is an `rzz`.
const CNOTS_AN_RZZ: usize = 100;
/// The most gates in a slice. Its result must fit in one rewrite, or extraction might take none of it.
const SLICE_GATES: usize = MAX_REWRITE_GATES * 5 / 8;
/// The tries for each gate that the first expansion of a circuit gets.
const FIRST_TRIES_A_GATE: f32 = 150.0;
/// A later one gets so many for each that the tile has had.
const GROWTH: f32 = 12.0;
/// It grows by up to this factor to take all the time that there is.
const LAST_STRETCH: f32 = 4.0;
/// The most of the worker's stay that one may plan for, and take to finish a network or a trek.
const STAY_SHARES: [f32; 2] = [0.66, 0.76];
/// The walks of the contracted copy get this share of the tries that it had while expanded.
const WALKS_SHARE: f32 = 0.1;
/// The tries that the tile itself then gets, for each of an expansion that has gained, and of one that has not.
const PAUSES: [f32; 2] = [0.1, 1.0];
/// An expansion ends while its proof still fits in a rewrite.
const MOST_STEPS: usize = MAX_REWRITE_STEPS * 2 / 3;
/// The steps that are replayed in the time of one try.
const STEPS_A_TRY: u64 = 4;

/// The expansions of a tile that is no trial.
#[derive(Default)]
pub(super) struct Expansions {
    current: Option<Box<Expansion>>,
    /// The slices that the present sweep has yet to expand, last first, each in time order.
    slices: Vec<Vec<Node>>,
    /// The tries for each gate that it would like.
    tries_a_gate: f32,
    /// The tile's tries and its two-qubit cost when the sweep began.
    began: (u64, i64),
    /// The tries that the tile has had in all, and those at which the next is due, once that is known.
    pub tries: u64,
    due: Option<u64>,
    /// Whether the tile has had too few `rzz`, and the first pass has yet to make its own.
    awaits_contraction: bool,
    /// What the search of the last one has learnt.
    effort: Option<Effort>,
}

impl Expansions {
    pub fn is_under_way(&self) -> bool {
        self.current.is_some() || !self.slices.is_empty()
    }
}

/// The copy of one slice. Nothing else may change the tile until its sweep is over.
struct Expansion {
    trial: Trial,
    /// The tile's node for each gate that the trial began with.
    nodes: Vec<Node>,
    /// The worker's stay at that time.
    stay: u64,
    /// The tries after which its present phase ends, and those after which it ends though something is half built.
    ends: [u64; 2],
}

impl TileSearch {
    /// Expands the tile itself for good, so that the search lowers the count of CNOTs. Some circuits
    /// route far better in that form, though it may cost more than the tile did.
    pub fn keep_to_cnots(&mut self, searcher: &mut Searcher, budget: Budget<'_>) {
        let rules = &searcher.memory.pass_rules;
        (self.expansions, self.draft.expanded) = (None, rules.rzz.as_ref().map(|it| it.kind));
        let placer = &mut Placer {
            draft: &mut self.draft,
            cache: &mut searcher.instances,
            meter: &mut Meter::new(budget),
        };
        for node in placer.draft.tile.graph.order() {
            rzz::expand(rules, node, placer);
        }
    }
}

impl Run<'_, '_> {
    /// Begins a sweep, if one is due.
    pub(super) fn begin_expansion(&mut self) -> Option<()> {
        let (tile, rzz) = (
            &mut *self.tile,
            self.searcher.memory.pass_rules.rzz.as_ref()?,
        );
        let is_contracted = tile.is_contracted();
        let (all, draft, age) = (tile.expansions.as_mut()?, &tile.draft, tile.effort.age());
        let gates = draft.cost.gates as f32;
        // Short leases of a circuit that has been searched go to the copy and to the tile alike.
        let due = *all.due.get_or_insert_with(|| {
            (age * gates) as u64 * u64::from(self.searcher.rng.random::<bool>())
        });
        // Swaps must stay whole until a lap has had its chance.
        let is_ready = match draft.is_coupled() {
            true => tile.has_had_first_pass,
            false => is_contracted || !all.awaits_contraction,
        };
        (all.tries >= due && is_ready && !draft.is_engaged).then_some(())?;
        self.meter.tries += gates as u64 / 64;
        if rzz.count(&draft.tile) * CNOTS_AN_RZZ <= draft.cost.two_qubit as usize {
            all.awaits_contraction = !is_contracted;
            all.due = Some(u64::from(is_contracted) * (2 * all.tries + gates as u64));
            return None;
        }
        let wanted = FIRST_TRIES_A_GATE.max(GROWTH * age.max(all.tries as f32 / gates));
        all.tries_a_gate = if tile.may_scout {
            wanted
        } else {
            FIRST_TRIES_A_GATE
        };
        all.began = (all.tries, draft.cost.two_qubit);
        let mut nodes = last_first(&draft.tile.graph);
        nodes.retain(|&node| !draft.tile.graph.is_placeholder(node));
        // Their number varies, so that the seams of one sweep are not those of the last.
        let least = nodes.len().div_ceil(SLICE_GATES);
        let count = self.searcher.rng.random_range(least..=least * 3 / 2);
        let slices = nodes.chunks(nodes.len().div_ceil(count));
        all.slices = (slices.map(|it| it.iter().rev().copied().collect())).collect();
        Some(())
    }

    /// Expands the next slice, if there is one.
    fn expand_slice(&mut self) -> Option<()> {
        let (tile, tries) = (&mut *self.tile, self.meter.tries);
        let (all, draft) = (tile.expansions.as_mut()?, &tile.draft);
        let gates = all.slices.iter().map(Vec::len).sum::<usize>() as f32;
        let nodes = all.slices.pop()?;
        let time = match draft.stay {
            0 => self.meter.longest_walk() as f32,
            stay => stay.saturating_sub(tries) as f32,
        };
        let [most, overtime] = STAY_SHARES.map(|share| share * time * nodes.len() as f32 / gates);
        let wanted = all.tries_a_gate * nodes.len() as f32;
        let is_last = tile.may_scout && LAST_STRETCH * wanted > most;
        let length = if is_last { most } else { wanted.min(most) };
        let circuit = draft.tile.graph.circuit_of(&nodes);
        let mut trial = Trial::new(self.searcher, circuit, draft.shared_coupling());
        let effort = all.effort.clone().unwrap_or_else(|| tile.effort.clone());
        trial.resume(effort, overtime as u64, tile.may_scout);
        trial.expand(self.searcher, &mut self.meter);
        all.current = Some(Box::new(Expansion {
            trial,
            nodes,
            stay: draft.stay,
            ends: [length as u64, overtime as u64],
        }));
        Some(())
    }

    /// Takes the expansion that is under way a little further. `None` if there is none.
    pub(super) fn advance_expansion(&mut self) -> Option<()> {
        let all = self.tile.expansions.as_mut()?;
        if all.current.is_none() {
            return self.expand_slice();
        }
        let Expansion {
            trial, stay, ends, ..
        } = &mut **all.current.as_mut()?;
        // On a slow machine the stay runs out before the tries do.
        let spent = trial.tries.max(stay.saturating_sub(self.tile.draft.stay));
        let left = ends.map(|end| end.saturating_sub(spent));
        let is_due = left[0] == 0 || trial.is_expanded() && trial.steps > MOST_STEPS;
        if !(is_due && trial.is_settled() || left[1] == 0 || trial.is_exhausted()) {
            trial.advance(self.searcher, &mut self.meter, left);
        } else if trial.is_expanded() {
            let effort = trial.contract(self.searcher, &mut self.meter);
            if all.slices.is_empty() {
                all.effort = Some(effort);
            }
            *ends = [spent + (WALKS_SHARE * spent as f32) as u64; 2];
        } else {
            let expansion = all.current.take()?;
            self.take_gains(&expansion.trial.outcome().1, &expansion.nodes);
            self.pause_after_sweep();
        }
        Some(())
    }

    fn pause_after_sweep(&mut self) {
        let tile = &mut *self.tile;
        if let Some(all) = tile.expansions.as_mut().filter(|it| !it.is_under_way()) {
            let has_gained = tile.draft.cost.two_qubit < all.began.1;
            if has_gained {
                (tile.tidying, tile.has_had_first_pass) = (None, true);
            }
            let pause = PAUSES[usize::from(!has_gained)] * (all.tries - all.began.0) as f32;
            all.due = Some(all.tries + pause as u64);
        }
    }

    /// Places the independent parts of `trail` that gain. It starts from the gates at `nodes`.
    fn take_gains(&mut self, trail: &Trail, nodes: &[Node]) {
        let (draft, meter) = (&mut self.tile.draft, &mut self.meter);
        let library = draft.library.clone();
        let gates = library.gate_set();
        meter.tries += trail.steps() as u64 / STEPS_A_TRY;
        let Ok(wins) = trail.fold(&library, &draft.tile.graph.circuit_of(nodes)) else {
            // A part is too large for one rewrite.
            if trail.gain(gates).two_qubit > 0 {
                trail.retrace(nodes, |rewrite, at| {
                    draft.place(rewrite, at, Finder::Pass, meter)
                });
            }
            return;
        };
        let mut wins = Vec::from_iter(wins.into_iter().map(Instance::from));
        wins.retain(|win| win.rewrite.gain(gates).two_qubit > 0);
        // One may close a cycle, or add a rotation, until another has been placed.
        for _ in 0..2 {
            wins.retain(|win| {
                let at = win.consumed(nodes).unwrap_or_default();
                draft
                    .place(&win.rewrite, &at, Finder::Pass, meter)
                    .is_none()
            });
        }
    }
}
