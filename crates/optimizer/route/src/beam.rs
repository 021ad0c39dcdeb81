//! Beam search over partial routings. Each layer holds the most promising of those that have done
//! the same number of interactions.

mod expand;
mod focus;
mod history;
mod outlook;
mod state;

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashSet;

use self::expand::{Approach, Brood, placement_hash};
use self::focus::Focus;
use self::history::History;
use self::outlook::{Forecast, UNIT};
use self::state::{State, StateMut, Summary};
use crate::tokens::{shorten, swap_tokens};
use crate::{Device, Move, Route, SWAP_COST, Site, Task};

/// The most interactions that a routing tries next.
const CHOICES: usize = 4;
/// How much the pull of the goals counts at the start. It grows to one at the end, since until then
/// other swaps will move the qubits anyway.
const LEAST_HOMING: [f64; 2] = [0.05, 0.4];
/// Within those bounds it is this, over the interactions for each qubit. Few swaps follow in a shallow task.
const HOMING_DEPTH: f64 = 1.5;
/// The fewest and most tries at the closing swaps.
const CLOSINGS: [usize; 2] = [2, 16];

/// Shortening them may take this many times their share of the route's CNOTs, as a share of the
/// search's work: if the next region will take them out again, and otherwise.
const SHORTENING: [f64; 2] = [0.3, 3.0];
/// The work for each of them beyond which that gains little.
const MOST_SHORTENING: u64 = 6000;

/// The swaps that bring the qubits of one routing to their goals.
struct Closing {
    /// Its place in the last layer.
    routing: usize,
    swaps: Vec<[Site; 2]>,
    /// The beam's work at which they are final.
    until: u64,
}

/// Room to expand one routing in.
#[derive(Default)]
struct Scratch {
    layout: Vec<u16>,
    path: Vec<Move>,
    choices: Vec<(u16, u32)>,
}

/// A routing in progress.
pub struct Beam {
    device: Arc<Device>,
    task: Arc<Task>,
    width: usize,
    forecast: Forecast,
    focus: Focus,
    /// The layer, best first.
    summaries: Vec<Summary>,
    /// The states of the layer, and room for those of the next.
    tables: [Vec<u16>; 2],
    words: usize,
    done: usize,
    history: History,
    brood: Brood,
    scratch: Scratch,
    seen: FxHashSet<u64>,
    rng: SmallRng,
    closing: Option<Closing>,
    /// Whether the closing swaps will stay in the circuit, and so are worth more time. They do at first.
    pub keeps_closing: bool,
    /// Whether the qubits must end on their goals, as they must at first.
    pub has_goals: bool,
}

impl Beam {
    /// Four times the width saves about 3% of the CNOTs up to here, and less beyond.
    pub const MAX_WIDTH: u64 = 2048;

    /// A search that keeps `width` routings. Its time is in proportion to that.
    pub fn new(device: Arc<Device>, task: Arc<Task>, width: usize, seed: u64) -> Self {
        let words = State::words(device.sites(), task.interactions.len());
        let mut table = vec![0; words];
        State::write_start(&mut table, device.sites());
        Self {
            forecast: Forecast::new(&task),
            focus: Focus::new(&task),
            summaries: vec![Summary {
                trail: history::START,
                ..Summary::default()
            }],
            tables: [table, Vec::new()],
            device,
            task,
            width: width.max(1),
            words,
            done: 0,
            history: History::default(),
            brood: Brood::default(),
            scratch: Scratch::default(),
            seen: FxHashSet::default(),
            rng: SmallRng::seed_from_u64(seed),
            closing: None,
            keeps_closing: true,
            has_goals: true,
        }
    }

    /// The swaps that have been weighed, as a measure of the time taken.
    pub fn work(&self) -> u64 {
        self.brood.work
    }

    /// The best routing has made at least so many moves.
    pub(crate) fn least_moves(&self) -> usize {
        self.done.max((self.summaries[0].cost / SWAP_COST) as usize)
    }

    /// Makes one more layer, or works on the closing swaps. Returns the route once they are final.
    pub fn advance(&mut self) -> Option<Route> {
        if self.done == self.task.interactions.len() {
            return self.close();
        }
        self.done += 1;
        self.focus.advance(&self.task, self.done, |qubit| {
            for (summary, words) in self
                .summaries
                .iter_mut()
                .zip(self.tables[0].chunks(self.words))
            {
                summary.layout_hash ^= placement_hash(qubit, words[usize::from(qubit)]);
            }
        });
        self.expand();
        self.select();
        None
    }

    fn expand(&mut self) {
        let (brood, sites) = (&mut self.brood, self.device.sites());
        brood.children.clear();
        brood.ranking.clear();
        brood.moves.clear();
        brood.cutoff = i64::MAX;
        let share = self.done as f64 / self.task.interactions.len() as f64;
        let least = (HOMING_DEPTH * sites as f64 / self.task.interactions.len() as f64)
            .clamp(LEAST_HOMING[0], LEAST_HOMING[1]);
        let homing = least + (1.0 - least) * share * share;
        brood.homing = (f64::from(UNIT) * homing) as i32 * i32::from(self.has_goals);
        let Scratch {
            layout,
            path,
            choices,
        } = &mut self.scratch;
        for (parent, summary) in self.summaries.iter().enumerate() {
            let words = &self.tables[0][parent * self.words..][..self.words];
            let state = State::new(words, sites);
            choose(
                &self.device,
                &self.task,
                &mut self.forecast,
                (state, summary),
                choices,
            );
            layout.clear();
            layout.extend_from_slice(&words[..2 * sites]);
            let (site_of, qubit_at) = layout.split_at_mut(sites);
            let mut approach = Approach {
                device: &self.device,
                task: &self.task,
                forecast: &mut self.forecast,
                focus: &self.focus,
                brood,
                state,
                parent: parent as u32,
                site_of,
                qubit_at,
                path,
            };
            choices
                .iter()
                .for_each(|&(_, at)| approach.run(summary, at));
            if brood.ranking.len() > 3 * self.width {
                Self::cull(brood, &mut self.seen, self.width);
            }
        }
    }

    /// Keeps the best `width` children that differ, in order.
    fn cull(brood: &mut Brood, seen: &mut FxHashSet<u64>, width: usize) {
        brood.ranking.sort_unstable();
        seen.clear();
        brood.ranking.retain(|rank| {
            let child = &brood.children[rank.place()];
            seen.len() < width && seen.insert(child.layout_hash ^ child.done_hash)
        });
        if let Some(rank) = brood.ranking.get(width - 1) {
            brood.cutoff = rank.score();
        }
    }

    fn select(&mut self) {
        Self::cull(&mut self.brood, &mut self.seen, self.width);
        let ([old, new], sites) = (&mut self.tables, self.device.sites());
        new.clear();
        let mut summaries = Vec::with_capacity(self.brood.ranking.len());
        for rank in &self.brood.ranking {
            let child = &self.brood.children[rank.place()];
            let Summary {
                mut first,
                mut trail,
                ..
            } = self.summaries[child.parent as usize];
            new.extend_from_slice(&old[child.parent as usize * self.words..][..self.words]);
            let words = &mut new[summaries.len() * self.words..];
            let mut state = StateMut { words, sites };
            for &next in &self.brood.moves[child.moves.start as usize..child.moves.end as usize] {
                match next {
                    Move::Swap(a, b) => state.swap(a, b),
                    Move::Interact(at) => state.interact(&self.task, at, None),
                    Move::Bridge(at, middle) => state.interact(&self.task, at, Some(middle)),
                }
                trail = self.history.push(trail, next);
            }
            while State::new(state.words, sites).has_done(first) {
                first += 1;
            }
            summaries.push(Summary {
                cost: child.cost,
                outlook: child.outlook,
                layout_hash: child.layout_hash,
                done_hash: child.done_hash,
                first,
                trail,
            });
        }
        self.brood.work += summaries.len() as u64;
        self.summaries = summaries;
        self.tables.swap(0, 1);
        (self.history).prune(self.summaries.iter_mut().map(|it| &mut it.trail));
    }

    fn close(&mut self) -> Option<Route> {
        if !self.has_goals {
            let (moves, cnots) = (
                self.history.moves(self.summaries[0].trail),
                self.cnots(0, &[]),
            );
            return Some(Route { moves, cnots });
        }
        let mut closing = self.closing.take().unwrap_or_else(|| self.best_closing());
        if self.brood.work < closing.until {
            self.brood.work += shorten(&self.device, &mut closing.swaps, &mut self.rng);
            self.closing = Some(closing);
            return None;
        }
        let mut moves = self.history.moves(self.summaries[closing.routing].trail);
        moves.extend(closing.swaps.iter().map(|&[a, b]| Move::Swap(a, b)));
        let cnots = self.cnots(closing.routing, &closing.swaps);
        Some(Route { moves, cnots })
    }

    fn words_of(&self, routing: usize) -> &[u16] {
        &self.tables[0][routing * self.words..][..self.words]
    }

    /// Those of a routing of the last layer that ends in these `swaps`.
    fn cnots(&self, routing: usize, swaps: &[[Site; 2]]) -> u32 {
        let (words, sites) = (&mut self.words_of(routing).to_vec(), self.device.sites());
        let mut cnots = self.task.cnots() + self.summaries[routing].cost;
        for &[a, b] in swaps {
            cnots += State::new(words, sites).swap_cost(a, b);
            StateMut { words, sites }.swap(a, b);
        }
        cnots
    }

    /// Brings the qubits of the best routings to their goals, and takes the cheapest.
    fn best_closing(&mut self) -> Closing {
        let sites = self.device.sites();
        let attempts = self.width.clamp(CLOSINGS[0], CLOSINGS[1]);
        let ending = |attempt: usize| {
            let routing = attempt % self.summaries.len();
            let qubits = State::new(self.words_of(routing), sites).qubit_at.iter();
            let goals = Vec::from_iter(qubits.map(|&qubit| self.task.goals[usize::from(qubit)]));
            let swaps = swap_tokens(&self.device, &goals, &mut self.rng);
            self.brood.work += ((swaps.len() + 8) * sites / 16) as u64;
            (self.cnots(routing, &swaps), routing, swaps)
        };
        let attempts = (0..attempts).map(ending);
        let (cnots, routing, swaps) = attempts.min().expect("there is an attempt");
        let share = f64::from(SWAP_COST) * swaps.len() as f64 / f64::from(cnots.max(1));
        let work = SHORTENING[usize::from(self.keeps_closing)] * share * self.brood.work as f64;
        let until = self.brood.work + (work as u64).min(MOST_SHORTENING * swaps.len() as u64);
        Closing {
            routing,
            swaps,
            until,
        }
    }
}

/// Leaves in `choices` the interactions to try next, each with the distance between its qubits: the
/// nearest of those that commute with the first that has not been done.
fn choose(
    device: &Device,
    task: &Task,
    forecast: &mut Forecast,
    (state, summary): (State<'_>, &Summary),
    choices: &mut Vec<(u16, u32)>,
) {
    choices.clear();
    for &(at, qubits) in forecast.ready(task, state, summary) {
        let [a, b] = qubits.map(|qubit| state.site_of[usize::from(qubit)]);
        choices.push((device.distance(a, b), at));
    }
    let farthest = choices.iter().map(|it| it.0 + 1).min().unwrap_or(0);
    choices.retain(|&(distance, _)| distance <= farthest);
    choices.sort_unstable();
    choices.truncate(CHOICES);
}
