//! The lean lap: a long search for better routes, with no rival plans.
//!
//! Sweeps take a sixth off a route, and dissolve its swaps so that it cannot be taken out again. So the lap first
//! reads every region's route, and keeps it in private. It then sweeps all regions briefly, which saves that gain
//! early, and only then searches for better routes. Each is swept in turn, and replaces the first if it is cheaper. The
//! two have the same rotations, so the Clifford prover leads from one to the other. See journal/lean-laps.md.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::RngExt;
use regraft_circuit::Circuit;
use regraft_diff::MAX_REWRITE_STEPS;
use regraft_diff::graph::Node;
use regraft_passes::PassRules;
use regraft_provers::clifford::scouted::for_prover;
use regraft_provers::clifford::{Cast, Outline};
use regraft_provers::{Proposal, Propose};
use regraft_route::{Device, Refinement, Rerouting, Route, Task, Unrouted, knob};
use regraft_scout::Part;
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::{Cutting, cut_out};
use rustc_hash::{FxHashMap, FxHashSet};

use super::RoutingRules;
use super::plans::{SLICE_WORK, WORK_A_TRY};
use super::region::Front;
use super::rehearsal::{Rehearsal, cnots_of, routed_parts};

/// A region, with the route that it had when the lap began.
struct Region {
    /// The gates that stand for it now.
    nodes: Vec<Node>,
    /// The tile's qubit at each site of the device.
    qubits: Vec<u32>,
    device: Arc<Device>,
    /// Without its swaps.
    circuit: Circuit,
    task: Arc<Task>,
    route: Route,
    /// Whether its first sweeps are behind it.
    is_swept: bool,
}

enum Work {
    Rerouting(Rerouting),
    Sweeping(Rehearsal),
}

pub(crate) struct LeanLap {
    cast: Cast,
    /// Each has two turns, and goes to the back after its first.
    waiting: VecDeque<Region>,
    current: Option<(Region, Work)>,
    /// The tries for each CNOT of a region's sweeps, and of its rerouting.
    sweep_tries: f32,
    rerouting_tries: f32,
    /// The stay that is to be left when the lap ends.
    last_stay: u64,
    rng: rand::rngs::SmallRng,
}

fn qubits_of(tile: &Tokened, cutting: &Cutting) -> impl Iterator<Item = u32> {
    (cutting.ends.iter()).map(|(first, _)| tile.graph.wires(first.node())[first.side()])
}

impl Region {
    /// `None` if it has no route to improve on.
    fn read(nodes: Vec<Node>, draft: &Draft, rules: &RoutingRules) -> Option<Self> {
        let cutting = cut_out(&draft.tile, &nodes);
        let routed = &cutting.circuit;
        let unrouted = Unrouted::new(routed, rules.kinds.cnot);
        super::attempt::is_worth_routing(routed, &unrouted, rules).then_some(())?;
        let pairs = draft.allowed_pairs(routed, &nodes)?;
        let device = Arc::new(Device::new(routed.wires as usize, pairs.pairs())?);
        let task = Arc::new(Task::new(&unrouted.circuit, rules.kinds, unrouted.goals.clone()));
        Some(Self {
            route: Refinement::of_original(device.clone(), task.clone(), &unrouted, 0)?.route(),
            qubits: qubits_of(&draft.tile, &cutting).collect(),
            circuit: unrouted.circuit,
            nodes,
            device,
            task,
            is_swept: false,
        })
    }

    /// Gives it these `parts`, if they have fewer CNOTs than it has now.
    fn replace(&mut self, parts: Vec<Part>, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let tile = &placer.draft.tile;
        tile.graph.sort(&mut self.nodes);
        let cutting = cut_out(tile, &self.nodes);
        let cnots = placer.draft.library.gate_set().cost_of(&cutting.circuit).two_qubit;
        if knob("V", 0.) > 0. { eprintln!("  lean {cnots} -> {} gates {} wires {} stay {}", cnots_of(&parts), self.nodes.len(), self.qubits.len(), placer.draft.stay); }
        (i64::from(cnots_of(&parts)) < cnots).then_some(())?;
        let wires = FxHashMap::from_iter(qubits_of(tile, &cutting).zip(0..));
        let wire_of = |site: u32| wires.get(&self.qubits[site as usize]).copied();
        (parts.iter().flat_map(Part::wires).all(|&it| wire_of(it).is_some())).then_some(())?;
        let renamed = |it: Part| it.renamed(|site, axis| (wire_of(site).unwrap_or(0), axis));
        let proposal = Proposal {
            region: &self.nodes,
            replacement: Outline {
                wires: cutting.ends.len(),
                parts: parts.into_iter().map(renamed).map(for_prover).collect(),
            },
            most_steps: MAX_REWRITE_STEPS,
            // Rotations that have merged would be missing from a later route's proof.
            is_instalment: !self.is_swept,
        };
        let placed = placer.propose(rules, &proposal);
        if knob("V", 0.) > 0. { eprintln!("  lean steps {} wins {} now {}", placed.steps, placed.wins.len(), placer.draft.cost.two_qubit); }
        let consumed = placed.wins.iter().filter_map(|it| it.consumed(&self.nodes));
        let consumed = FxHashSet::from_iter(consumed.flatten());
        self.nodes.retain(|node| !consumed.contains(node));
        let graph = &placer.draft.tile.graph;
        (self.nodes).extend(placed.made.iter().filter(|&&it| !graph.is_placeholder(it)));
        Some(())
    }
}

impl LeanLap {
    pub fn new(draft: &Draft, rules: &RoutingRules, cast: Cast, seed: u64) -> Self {
        let (graph, gates) = (&draft.tile.graph, draft.cost.gates.max(1) as usize);
        let most = gates.div_ceil(gates.div_ceil(knob("LRG", 30000.) as usize));
        let is_full = |gates, qubits| gates > most || qubits >= Device::MAX_SITES;
        let (mut front, mut waiting) = (Front::new(graph), VecDeque::new());
        while let Some((nodes, _)) = front.region(graph, is_full) {
            front.sweep(graph, &nodes);
            waiting.extend(Region::read(nodes, draft, rules));
        }
        let stay_a_cnot = draft.stay as f32 / draft.cost.two_qubit.max(1) as f32;
        let [sweeps, rerouting] = [knob("SS", 0.04), knob("RS", 0.5)].map(|it| it as f32);
        Self {
            cast,
            waiting,
            current: None,
            sweep_tries: sweeps * stay_a_cnot,
            rerouting_tries: rerouting * stay_a_cnot,
            last_stay: (draft.stay as f32 * (1.0 - 2.0 * sweeps - rerouting)) as u64,
            rng: rand::SeedableRng::seed_from_u64(seed),
        }
    }

    /// Does a little more. `None` once the lap is over. Nothing else may change the tile meanwhile.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let Some((mut region, work)) = self.current.take() else {
            let region = self.waiting.pop_front()?;
            self.current = self.begin(&region, placer.draft.stay).map(|work| (region, work));
            return Some(());
        };
        let work = match work {
            Work::Rerouting(mut rerouting) => {
                rerouting.hurry(WORK_A_TRY * placer.draft.stay.saturating_sub(self.last_stay / 2));
                let mut work = 0;
                while work < SLICE_WORK && rerouting.result().is_none() {
                    work += rerouting.advance();
                }
                placer.meter.tries += 1 + work / WORK_A_TRY;
                match rerouting.result() {
                    None => Some(Work::Rerouting(rerouting)),
                    Some(route) if route.cnots < region.route.cnots => self.sweeps(&region, route),
                    Some(_) => None,
                }
            }
            Work::Sweeping(mut sweeps) => match sweeps.advance(placer.meter) {
                None => Some(Work::Sweeping(sweeps)),
                Some(parts) => {
                    region.replace(parts, rules, placer);
                    if !std::mem::replace(&mut region.is_swept, true) {
                        self.waiting.push_back(region);
                    }
                    return Some(());
                }
            },
        };
        self.current = work.map(|work| (region, work));
        Some(())
    }

    /// The next turn of a region, with so much `stay` left.
    fn begin(&mut self, region: &Region, stay: u64) -> Option<Work> {
        if !region.is_swept {
            return self.sweeps(region, &region.route);
        }
        let cnots = (self.waiting.iter().chain([region])).map(|it| it.route.cnots as f32);
        // A lap that is running late hurries, so that it leaves no region out.
        let spare = stay.saturating_sub(self.last_stay) as f32 / cnots.sum::<f32>() - self.sweep_tries;
        let tries = (spare.min(self.rerouting_tries) * region.route.cnots as f32) as u64;
        (tries > 0).then_some(())?;
        let (device, task) = (region.device.clone(), region.task.clone());
        let (route, work) = (region.route.clone(), WORK_A_TRY * tries);
        Some(Work::Rerouting(Rerouting::new(device, task, route, work, self.rng.random())))
    }

    fn sweeps(&mut self, region: &Region, route: &Route) -> Option<Work> {
        let parts = routed_parts(self.cast, &region.circuit, &region.task, route)?;
        let tries = (self.sweep_tries * region.route.cnots as f32) as u64;
        Rehearsal::new(parts, &region.device, tries, &mut self.rng).map(Work::Sweeping)
    }
}
