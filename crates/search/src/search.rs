//! The search of one tile, from the first pass to long walks.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_anneal::Annealer;
use regraft_circuit::{Cost, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{Placed, Tile, Win};

use crate::budget::{Budget, Meter};
use crate::draft::Draft;
use crate::effort::{Effort, Plan};
use crate::instances::Instances;
use crate::memory::Memory;
use crate::reuse::Placer;
use crate::window::Window;

/// The gates that one sweep or one stretch of the first pass takes on.
const BATCH_GATES: usize = 1 << 14;

/// One thread's means of search.
pub struct Searcher {
    memory: Arc<Memory>,
    annealer: Annealer,
    tuning: regraft_anneal::Tuning,
    instances: Instances,
    rng: SmallRng,
}

/// What one run found.
#[derive(Clone, Debug, Default)]
pub struct Harvest {
    /// Compatible with each other and with earlier harvests of the tile, parents first.
    pub diffs: Vec<Placed>,
    /// The cost that they remove.
    pub gain: Cost,
    /// The work done, in tries.
    pub tries: u64,
    /// How many wins were folded into an earlier one instead of becoming diffs of their own.
    pub folded: u64,
    /// How many of the diffs place a rewrite that was found somewhere else.
    pub reused: u64,
    /// What later leases on the circuit should start from.
    pub effort: Effort,
    /// Whether nothing is left to try in this tile.
    pub exhausted: bool,
}

/// A tile under search.
pub struct TileSearch {
    draft: Draft,
    effort: Effort,
    first_pass: crate::first_pass::FirstPass,
    /// The gates at which known rewrites have yet to be looked up, last first.
    unswept: Vec<Node>,
    /// The tries that may still go to walks before the whole tile is swept again.
    until_sweep: i64,
    /// How many of the memory's announcements the tile has taken.
    heard: u64,
    /// Gates that the latest wins have made, where the next windows go.
    leads: Vec<Node>,
    contest: Vec<(f64, usize, Arc<regraft_diff::Rewrite>)>,
    contest_walks: f64,
}

impl Searcher {
    /// Searchers that share a memory should have different seeds.
    pub fn new(memory: Arc<Memory>, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            annealer: Annealer::new(memory.matcher.clone(), rng.random()),
            tuning: Default::default(),
            memory,
            instances: Instances::default(),
            rng,
        }
    }

    /// Starts on a tile. With a coupling, no diff joins two qubits that it does not allow.
    pub fn open(
        &mut self,
        tile: Tile,
        coupling: Option<Arc<Coupling>>,
        effort: Effort,
    ) -> TileSearch {
        let gates = (0..tile.gates.ids.len() as u32).map(Node);
        let mut heard = 0;
        self.memory.news(&mut heard);
        TileSearch {
            first_pass: crate::first_pass::FirstPass::new(gates.collect()),
            draft: Draft::new(self.memory.library.clone(), tile.gates, coupling),
            effort,
            unswept: Vec::new(),
            until_sweep: 0,
            heard,
            leads: Vec::new(),
            contest: Vec::new(),
            contest_walks: 0.0,
        }
    }
}

impl TileSearch {
    /// Searches until the budget is spent or nothing is left to try. A later run goes on from here.
    pub fn run(&mut self, searcher: &mut Searcher, budget: Budget<'_>) -> Harvest {
        let start = self.draft.cost;
        let mut run = Run {
            tile: self,
            searcher,
            meter: Meter::new(budget),
            folded: 0,
            reused: 0,
        };
        let mut exhausted = false;
        while !exhausted && !run.meter.is_spent() {
            exhausted = !run.advance();
        }
        let Run {
            meter,
            folded,
            reused,
            ..
        } = run;
        Harvest {
            diffs: std::mem::take(&mut self.draft.diffs),
            gain: start - self.draft.cost,
            tries: meter.tries,
            folded,
            reused,
            effort: self.effort.clone(),
            exhausted,
        }
    }
}

struct Run<'a, 'b> {
    tile: &'a mut TileSearch,
    searcher: &'a mut Searcher,
    meter: Meter<'b>,
    folded: u64,
    reused: u64,
}

impl<'b> Run<'_, 'b> {
    fn placer(&mut self) -> Placer<'_, 'b> {
        Placer {
            draft: &mut self.tile.draft,
            cache: &mut self.searcher.instances,
            meter: &mut self.meter,
        }
    }

    /// Does the next piece of work, cheapest kind first. Returns false if there is none.
    fn advance(&mut self) -> bool {
        if !self.tile.first_pass.is_done() {
            self.carry();
        } else if !self.tile.unswept.is_empty() {
            self.sweep();
        } else if self.tile.until_sweep <= 0 && knob!("REUSE", 1) > 0.0 {
            self.tile.unswept = self.tile.draft.tile.graph.order();
            if knob!("AGAIN", 1) > 0.0 {
                self.tile.first_pass = crate::first_pass::FirstPass::new(self.tile.unswept.clone());
            }
            self.tile.unswept.reverse();
            self.tile.until_sweep = 1 + 2 * self.tile.unswept.len() as i64;
        } else if self.tile.effort.is_exhausted(self.tile.draft.cost.gates) {
            return false;
        } else {
            let (plan, tries) = (
                self.tile.effort.plan(&mut self.searcher.rng),
                self.meter.tries,
            );
            let worth = self.anneal(plan);
            let tries = self.meter.tries - tries;
            self.tile.effort.record(plan, worth, tries);
            self.tile.contest_walks -= 1.0;
            if self.tile.contest_walks <= 0.0 || self.meter.is_spent() {
                self.decide();
            }
            self.tile.until_sweep -= tries as i64;
        }
        true
    }

    fn carry(&mut self) {
        let mut placer = Placer {
            draft: &mut self.tile.draft,
            cache: &mut self.searcher.instances,
            meter: &mut self.meter,
        };
        self.tile
            .first_pass
            .advance(&self.searcher.memory.pass_rules, &mut placer);
    }

    fn sweep(&mut self) {
        let rest = self.tile.unswept.len().saturating_sub(BATCH_GATES);
        let anchors = self.tile.unswept.split_off(rest);
        let (tries, diffs) = (self.meter.tries, self.meter.diffs);
        self.settle(&anchors);
        if self.meter.diffs == diffs {
            self.tile.until_sweep +=
                ((self.meter.tries - tries) as f64 * knob!("SWEEP", 10)) as i64;
        }
        if self.meter.is_spent() {
            self.tile.unswept.extend(anchors);
        }
    }

    /// Places known rewrites at `anchors`, and then around what they make, until none fits.
    fn settle(&mut self, anchors: &[Node]) {
        let (memory, diffs) = (self.searcher.memory.clone(), self.meter.diffs);
        let mut placer = self.placer();
        let mut made = placer.sweep(&memory, anchors);
        while !made.is_empty() {
            let anchors = placer.surroundings(made);
            made = placer.sweep(&memory, &anchors);
        }
        self.reused += u64::from(self.meter.diffs - diffs);
    }

    /// Places what other threads have announced, and returns its gain.
    fn take_news(&mut self) -> i64 {
        let (cost, diffs) = (self.tile.draft.cost, self.meter.diffs);
        for known in self.searcher.memory.news(&mut self.tile.heard) {
            let mut placer = self.placer();
            if let Some(places) = placer.places(known.rewrite.before()) {
                placer.spread(&known, &places);
            }
        }
        self.reused += u64::from(self.meter.diffs - diffs);
        (cost - self.tile.draft.cost).two_qubit
    }

    /// A gate that has a cost, if a few draws find one, or else any gate.
    fn anchor(&mut self) -> Option<Node> {
        let draft = &self.tile.draft;
        let graph = &draft.tile.graph;
        while let Some(lead) = self.tile.leads.pop() {
            if graph.is_live(lead) && graph.op(lead).kind.is_gate() {
                return Some(lead);
            }
        }
        let draws =
            (0..64).map(|_| Node(self.searcher.rng.random_range(0..graph.capacity() as u32)));
        let mut gates = draws.filter(|&node| graph.is_live(node) && graph.op(node).kind.is_gate());
        let is_costly = |node: &Node| {
            draft
                .library
                .gate_set()
                .cost(graph.op(*node).kind)
                .two_qubit
                > 0
        };
        let first = gates.next()?;
        let costly = std::iter::once(first)
            .chain(gates)
            .filter(is_costly)
            .take(knob!("DRAWS", 4) as usize);
        costly
            .min_by_key(|node| draft.wear[node.index()])
            .or(Some(first))
    }

    /// Walks one window, and returns the worth of its wins.
    fn anneal(&mut self, plan: Plan) -> f32 {
        self.meter.tries += 1;
        let Some(anchor) = self.anchor() else {
            return 0.0;
        };
        let window = Window::grow(
            &self.tile.draft.tile,
            anchor,
            plan.outline(),
            &mut self.searcher.rng,
        );
        let gates = window.nodes.len() as u64;
        self.meter.tries += 2 * gates;
        let mut tries = gates * plan.tries_a_gate();
        if knob!("ALPHA", 0) > 0.0 {
            let count = self.placer().occurrences(&window.cutting.circuit).max(1) as f64;
            let boost = count
                .powf(knob!("ALPHA", 0))
                .min(knob!("MAXWALK", 2e6) / tries as f64)
                .max(1.0);
            tries = (tries as f64 * boost) as u64;
        }
        let tries = tries.min(self.meter.tries_left());
        let draft = &mut self.tile.draft;
        for node in &window.nodes {
            draft.wear[node.index()] += 1;
        }
        let fenced = window.fenced(&draft.tile, tries / 2);
        let pairs = draft
            .coupling
            .as_ref()
            .map(|coupling| window.pairs(&draft.tile, coupling));
        let annealer = &mut self.searcher.annealer;
        annealer.tuning.hot = self.searcher.tuning.hot * plan.heat();
        annealer.tuning.cold =
            self.searcher.tuning.cold * plan.heat().powf(knob!("COLDP", 1)) * knob!("COLD", 1);
        let stop = || self.meter.is_late();
        let wins = if knob!("DRIFT", 0) > 0.0 {
            annealer.drift(&fenced.circuit, pairs.as_ref(), tries, &stop)
        } else {
            annealer.walk(&fenced.circuit, pairs.as_ref(), tries, &stop)
        };
        self.meter.tries += tries;
        self.take_news();
        let mut worth = 0.0;
        for win in wins {
            let consumed = win
                .consumed
                .iter()
                .filter_map(|&place| fenced.nodes[place as usize]);
            worth += self.offer(&consumed.collect::<Vec<_>>(), win);
        }
        worth
    }

    fn offer(&mut self, consumed: &[Node], win: Win) -> f32 {
        let gain = win.rewrite.gain(self.tile.draft.library.gate_set());
        let steps = win.rewrite.steps().len() as f64;
        if knob!("DRIFT", 0) == 0.0
            && gain.two_qubit == 0
            && steps > knob!("TIDY", 0) * gain.gates as f64
        {
            return 0.0;
        }
        let rewrite = Arc::new(win.rewrite);
        let places = if knob!("REUSE", 1) > 0.0 {
            self.placer().places(rewrite.before())
        } else {
            None
        };
        let Some(places) = places.filter(|_| gain > Cost::ZERO) else {
            let made = self.tile.draft.place(&rewrite, consumed, &mut self.meter);
            if let Some(made) = &made
                && gain > Cost::ZERO
            {
                self.tile.leads.extend(made.get(made.len() / 2));
                if let Some(known) = self.searcher.memory.remember(rewrite) {
                    known.count_placements(1);
                }
            }
            return made.map_or(0.0, |_| gain.two_qubit as f32);
        };
        let mut count = places.len();
        if count >= 4 && knob!("HOLD", 0) > 0.0 {
            count = self.placer().packing(&places);
            let value = (gain.two_qubit as f64 + knob!("GW", 0.02) * gain.gates as f64)
                * count as f64
                * (count as f64 / places.len() as f64).powf(knob!("BETA", 1))
                / (consumed.len() as f64).powf(knob!("FOOT", 0));
            if self.tile.contest.is_empty() {
                self.tile.contest_walks = 0.0;
            }
            if self.tile.contest.iter().all(|other| other.0 < value) {
                self.tile.contest_walks = self
                    .tile
                    .contest_walks
                    .max((count as f64 * knob!("HOLD", 0)).min(knob!("MAXHOLD", 200)));
            }
            self.tile.contest.push((value, count, rewrite));
        } else {
            count = self.commit(rewrite, &places);
        }
        let total = gain.two_qubit as f64 * count as f64;
        (gain.two_qubit as f64 * (count as f64).powf(knob!("POW", 0.5))
            / (1.0 + steps / (knob!("PRICE", 1000) * total + 1e-9))) as f32
    }

    fn decide(&mut self) {
        let mut contest = std::mem::take(&mut self.tile.contest);
        contest.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (_, count, rewrite) in contest {
            if let Some(places) = self.placer().places(rewrite.before())
                && self.placer().packing(&places) as f64 >= knob!("KEEP", 0.7) * count as f64
            {
                self.commit(rewrite, &places);
            }
        }
    }

    /// Places a new win wherever it fits.
    fn commit(
        &mut self,
        rewrite: Arc<regraft_diff::Rewrite>,
        places: &crate::reuse::Places,
    ) -> usize {
        let memory = self.searcher.memory.clone();
        let diffs = self.meter.diffs;
        let Some(known) = memory.remember(rewrite) else {
            return 0;
        };
        if places.len() > 1 {
            memory.announce(known.clone());
        }
        let made = self.placer().spread(&known, places);
        let count = self.meter.diffs - diffs;
        if known.gain.two_qubit as f64 >= knob!("LEADGAIN", 1) && !made.is_empty() {
            for _ in 0..knob!("LEADS", 1) as usize {
                self.tile
                    .leads
                    .push(made[self.searcher.rng.random_range(0..made.len())]);
            }
        }
        self.reused += u64::from(count).saturating_sub(1);
        let anchors = self.placer().surroundings(made);
        self.settle(&anchors);
        count as usize
    }
}
