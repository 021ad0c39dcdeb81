//! Sending the scout over a region, and proving what it comes back with.

mod annealing;
mod borders;
mod lengths;

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Cost;
use regraft_diff::graph::Node;
use regraft_provers::Proposal;
use regraft_provers::Propose;
use regraft_provers::clifford::Outline;
use regraft_provers::clifford::scouted::{STEPS_A_GAIN, TRIES_A_STEP, for_prover, steps_left};
use regraft_scout::{Course, Part, Permuting, Region, Sweeps, Trek, sifted};
use regraft_tile::instances::Instance;
use regraft_tile::window::cut_out;

use self::annealing::Annealing;
use self::lengths::Times;
use super::Run;
use super::regions::{LEAST_LENGTH, pooled};
use crate::effort::Method;

/// The share of the worker's stay that a trek may plan for.
const STAY_SHARE: f32 = 0.85;
/// A trek wears its gates as so many windows do, and those that it makes inherit that.
const WEAR: u32 = 8;
/// Without a coupling a trek has a part of the usual heat between these powers of two. Most circuits lose by
/// more than a quarter, but molecules gain, and a trek that loses is sifted or dropped.
const FREE_HEATS: Range<f32> = -3.5..-0.5;
/// Its proof is then so many times shorter than that of sweeps.
const FREE_PROOF_PART: usize = 5;
/// Undoing a permutation takes up to one CNOT for each wire. With these many for each wire, that
/// freedom never pays for it, and always does.
const PERMUTING_DEPTHS: [f32; 2] = [2.0, 13.0];
/// The share of near treks that keep to CNOTs, which pays on most circuits. Far ones all do, since one of
/// them may have most of the time.
const PLAIN: f64 = 0.85;

/// One use of the scout. Nothing else may change the tile until it is over.
pub(super) struct Scouting {
    method: Method,
    /// The tile's cost when it began, and the tries that it has taken since.
    cost: Cost,
    tries: u64,
    task: Task,
}

enum Task {
    Trekking(Box<Trekking>),
    /// The wins, and the copies that they have yet to go to.
    Placing(Vec<Instance>, Vec<Vec<Node>>),
}

struct Trekking {
    trek: Annealing,
    may_permute: bool,
    /// The region in time order, and then its copies.
    copies: Vec<Vec<Node>>,
    region: Region,
    cnots: usize,
}

impl Run<'_, '_> {
    /// Walks one window or begins a trek, whichever is due.
    pub(super) fn walk_or_scout(&mut self) {
        let (tile, tries) = (&*self.tile, self.meter.tries);
        let cost = tile.draft.cost;
        let method = match self.searcher.memory.pass_rules.network.is_some()
            && !tile.draft.is_engaged
            && tile.may_scout
            && !tile.is_overdue
        {
            true => tile.effort.yields.choose(
                cost.gates,
                tile.draft.is_coupled(),
                &mut self.searcher.rng,
            ),
            false => Method::Walk,
        };
        match method {
            Method::Walk => self.try_window(),
            _ => self.tile.scouting = self.begin_scouting(method),
        }
        let gain = (cost - self.tile.draft.cost).two_qubit;
        self.meter.tries += 1;
        (self.tile.effort.yields).record(method, gain, self.meter.tries - tries, cost.gates);
    }

    /// `None` if the region that it draws has nothing to scout.
    fn begin_scouting(&mut self, method: Method) -> Option<Scouting> {
        let cast = self.searcher.memory.pass_rules.network.as_ref()?.cast;
        let cost = self.tile.draft.cost;
        // Sweeps would take gadgets apart that are each to become one gate.
        let may_sweep = self.tile.draft.is_coupled() && !self.tile.draft.keeps_gadgets;
        let gates_a_cnot = cost.gates as f32 / cost.two_qubit.max(1) as f32;
        let most_steps = match self.tile.draft.stay {
            0 => self.meter.longest_walk() as f32,
            stay => STAY_SHARE * stay as f32,
        } / TRIES_A_STEP;
        let times = Times {
            age: self.tile.effort.yields.age * gates_a_cnot / TRIES_A_STEP,
            stay: self.tile.draft.stay as f32 / TRIES_A_STEP / cost.two_qubit.max(1) as f32,
            walking_rate: self.tile.effort.yields.walking_rate() * TRIES_A_STEP,
        };
        let length = match self.tile.draft.is_coupled() {
            true => times.of_melting(cost.gates, self.tile.is_whole, may_sweep),
            false => times.of_trek(method),
        };
        let most_gates = (most_steps / LEAST_LENGTH * gates_a_cnot) as usize;
        let mut copies = self.regions(
            method,
            cast,
            most_gates.min(self.tile.effort.habits.far_gates as usize),
            length,
        )?;
        let draft = &mut self.tile.draft;
        (copies.iter().flatten()).for_each(|node| draft.wear[node.index()] += WEAR);
        let mut order = Vec::from_iter(0..copies[0].len());
        order.sort_unstable_by_key(|&at| draft.tile.graph.label(copies[0][at]));
        for gates in &mut copies {
            *gates = order.iter().map(|&at| gates[at]).collect();
        }
        self.meter.tries += 2 * order.len() as u64;
        let cutting = cut_out(&draft.tile, &copies[0]);
        let region = borders::region(draft, cast, &copies[0], &cutting)?;
        let cnots = draft.library.gate_set().cost_of(&cutting.circuit).two_qubit as usize;
        (cnots >= 2).then_some(())?;
        let length = match method == Method::FarScout && region.melts() {
            true => times.of_melting(cost.gates, self.tile.is_whole, false),
            false => length,
        };
        let wanted = pooled(length, copies.len());
        let length = wanted.min(most_steps / cnots as f32);
        let open = region
            .wires
            .iter()
            .filter(|it| it.after.is_none() && it.before.is_none());
        let depth = cnots as f32 / open.count() as f32 / self.tile.effort.habits.caution;
        let rng = &mut self.searcher.rng;
        // One that is shorter than earlier treks must not melt what they have found.
        let mut course = Course::new((length * cnots as f32) as u64, cnots);
        course.heat *= length / wanted * rng.random_range(0.6..1.3);
        course.opening_heat = length / wanted;
        if region.neighbours.is_none() {
            course.heat *= rng.random_range(FREE_HEATS).exp2();
        }
        course.is_plain =
            (method == Method::FarScout || rng.random_bool(PLAIN)) && region.neighbours.is_none();
        let may_permute = depth > rng.random_range(PERMUTING_DEPTHS[0]..PERMUTING_DEPTHS[1]);
        if !may_permute {
            course.permuting = Permuting::Never;
        }
        let sweeps = (method == Method::FarScout && may_sweep).then(|| {
            Sweeps::new(
                &region,
                course.steps,
                length / wanted,
                SmallRng::from_rng(rng),
            )
        });
        let trekking = Trekking {
            trek: match sweeps.flatten() {
                Some(sweeps) => Annealing::Sweeps(sweeps.into()),
                None => Annealing::Trek(Trek::new(&region, course).into()),
            },
            may_permute,
            copies,
            region,
            cnots,
        };
        let task = Task::Trekking(Box::new(trekking));
        Some(Scouting {
            method,
            cost,
            tries: 0,
            task,
        })
    }

    /// Takes the scouting a little further, and returns the name of its stage.
    pub(super) fn scout(&mut self, scouting: Scouting) -> &'static str {
        let (method, cost, before) = (scouting.method, scouting.cost, self.meter.tries);
        let task = match scouting.task {
            Task::Trekking(trekking) if trekking.trek.is_over() => self.propose(*trekking, method),
            Task::Trekking(mut trekking) => {
                let stay = self.tile.draft.stay;
                if stay > 0 {
                    let part = (trekking.region.neighbours.as_ref()).map_or(FREE_PROOF_PART, |_| 1);
                    trekking.trek.hurry(steps_left(stay, trekking.cnots / part));
                }
                let steps = trekking.trek.advance(&mut self.searcher.scout);
                self.meter.tries += (steps as f32 * TRIES_A_STEP) as u64;
                Some(Task::Trekking(trekking))
            }
            Task::Placing(wins, copies) => self.place_next(wins, copies),
        };
        let tries = scouting.tries + self.meter.tries - before;
        if task.is_none() {
            let gain = (cost - self.tile.draft.cost).two_qubit;
            (self.tile.effort).record_scouting(method, gain, tries, cost.gates);
            self.tile.until_tidying = self.tile.until_tidying.saturating_sub(tries);
        }
        self.tile.scouting = task.map(|task| Scouting {
            method,
            cost,
            tries,
            task,
        });
        match method {
            Method::FarScout => "far_scout",
            _ => "near_scout",
        }
    }

    /// Proposes what the trek has found, if that gains.
    fn propose(&mut self, trekking: Trekking, method: Method) -> Option<Task> {
        let Trekking {
            mut trek,
            may_permute,
            mut copies,
            region,
            cnots,
        } = trekking;
        let (mut parts, is_far) = (trek.finish(), method == Method::FarScout);
        let wires = region.wires.len();
        // A patch may leave others on permuted wires, which a coupling would not allow.
        if region.neighbours.is_none() {
            self.meter.tries += parts.len() as u64;
            parts = sifted(&region, parts);
        }
        let left = parts
            .iter()
            .filter(|part| matches!(part, Part::Entangler(..)));
        let gain = cnots.saturating_sub(left.count());
        if gain == 0 && is_far {
            self.tile.effort.habits.note_failure(may_permute);
        }
        (gain > 0).then_some(())?;
        let (region, rules) = (&copies[0], self.searcher.memory.pass_rules.clone());
        let parts = parts.into_iter().map(for_prover).collect();
        let proposal = Proposal {
            region,
            replacement: Outline { wires, parts },
            most_steps: STEPS_A_GAIN * gain * copies.len().isqrt(),
            is_instalment: false,
        };
        let wear = region.iter().map(|node| self.tile.draft.wear[node.index()]);
        let wear = wear.sum::<u32>() / region.len() as u32;
        let placed = self.placer().propose(&rules, &proposal);
        (placed.made.iter()).for_each(|node| self.tile.draft.wear[node.index()] = wear);
        if is_far {
            self.tile
                .effort
                .habits
                .note_proof(region.len(), placed.steps);
        }
        copies.swap_remove(0);
        Some(Task::Placing(placed.wins, copies))
    }

    /// Places the wins on one more copy. After the last it remembers them, and tries their other places.
    fn place_next(&mut self, mut wins: Vec<Instance>, mut copies: Vec<Vec<Node>>) -> Option<Task> {
        if let Some(gates) = copies.pop() {
            for win in &wins {
                self.placer()
                    .place_like(&win.rewrite, &win.consumed(&gates)?);
            }
        } else if let Some(known) = self.searcher.memory.remember(wins.pop()?.rewrite) {
            known.count_placements(1);
            if let Some(places) = self.placer().places(known.rewrite.before()) {
                self.reusing(|placer| _ = placer.spread(&known, &places));
            }
        }
        Some(Task::Placing(wins, copies))
    }
}
