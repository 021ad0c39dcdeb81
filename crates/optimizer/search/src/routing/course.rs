//! A course of sweeps over a whole tile, region by region.
//!
//! Sweeps take a sixth off a route, and dissolve its swaps, so that it cannot be taken out again. Yet that gain
//! should not wait for a long search for better routes. So a course may read each region's route first, and keep it
//! in private. It sweeps every region briefly, and then reroutes and sweeps each again. The two results have the
//! same rotations, so the Clifford prover leads from one to the other. See journal/lean-laps.md.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::RngExt;
use regraft_circuit::Circuit;
use regraft_diff::MAX_REWRITE_STEPS;
use regraft_diff::graph::Node;
use regraft_provers::clifford::scouted::{TRIES_A_STEP, for_prover, steps_left};
use regraft_provers::clifford::{Cast, Outline};
use regraft_provers::sets::Sets;
use regraft_provers::{Proposal, Propose};
use regraft_route::{Device, Rerouting, Route, Task, Unrouted};
use regraft_scout::Part;
use regraft_tile::budget::Meter;
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::{Cutting, cut_out};
use rustc_hash::FxHashMap;

use super::attempt::routing_share;
use super::plans::{WORK_A_TRY, reroute};
use super::region::Front;
use super::rehearsal::{CNOT, Rehearsal, cnots_of, parts_of, routed_parts};
use super::schedule::Style;
use super::{LATE_PART, LEAST_ROUTING_SHARE, MAX_QUBITS, RoutingRules};
use crate::Searcher;

/// The most CNOTs of a region. Its proof takes 60 to 200 steps for each.
const REGION_CNOTS: usize = MAX_REWRITE_STEPS / 220;
/// With fewer for each qubit, the layouts at its ends would hold rerouting back.
const LEAST_CNOTS_A_QUBIT: usize = 60;
/// The share of the stay for the first sweeps, so that a search which is stopped after a tenth has them.
const FIRST_SHARE: f32 = 0.028;
/// The second have one part in this many of what rerouting has. With fewer tries for each CNOT than the last number,
/// sweeps take longer to prove than they are worth.
const BRIEF_PART: f32 = 18.0;
const LEAST_BRIEF_TRIES: f32 = 200.0;
/// Sweeps cool faster if they would take more than so many times their share of the time.
const OVERRUN: f32 = 1.15;
/// However late they are, they have one part in this many of the stay for that.
const COOLING_PART: u64 = 16;
/// The least share of the stay that a course takes if it only sweeps. Little is gained after it.
const SWEEPING_SHARE: f32 = 0.7;

struct Region {
    /// The gates that stand for it now.
    nodes: Vec<Node>,
    /// The tile's qubit at each site of the device.
    qubits: Vec<u32>,
    device: Arc<Device>,
    /// As it was when the course began.
    circuit: Circuit,
    cnots: usize,
    /// If it is yet to be rerouted.
    routed: Option<Routed>,
    has_had_turn: bool,
}

/// A region without its swaps, and their route.
struct Routed {
    circuit: Circuit,
    task: Arc<Task>,
    route: Route,
    /// The share of its tries that rerouting is worth.
    share: f32,
}

enum Work {
    Rerouting(Rerouting),
    Sweeping(Rehearsal),
}

pub(crate) struct Course {
    cast: Cast,
    /// One that is to be rerouted goes to the back after its first turn.
    waiting: VecDeque<Region>,
    current: Option<(Region, Work)>,
    /// The tries for each CNOT: of the first and the second sweeps, and of rerouting.
    sweep_tries: [f32; 2],
    rerouting_tries: f32,
    /// The nominal stay that is to be left at its end, and that at which the present turn is late.
    last_stay: u64,
    late_stay: u64,
}

fn qubits_of(tile: &Tokened, cutting: &Cutting) -> impl Iterator<Item = u32> {
    (cutting.ends.iter()).map(|(first, _)| tile.graph.wires(first.node())[first.side()])
}

fn cnots_in(draft: &Draft, circuit: &Circuit) -> usize {
    draft.library.gate_set().cost_of(circuit).two_qubit as usize
}

impl Region {
    /// Cuts a tile into about equal ones.
    fn all(draft: &Draft) -> VecDeque<Self> {
        let (graph, cnots) = (&draft.tile.graph, draft.cost.two_qubit.max(1) as usize);
        let most = cnots.div_ceil(cnots.div_ceil(REGION_CNOTS));
        let (mut front, mut all) = (Front::new(graph), VecDeque::new());
        while let Some((nodes, _)) = front.region(graph, |size| {
            size.cnots > most || size.gates > 4 * REGION_CNOTS || size.qubits > MAX_QUBITS
        }) {
            front.sweep(graph, &nodes);
            all.extend(Self::new(nodes, draft));
        }
        all
    }

    fn new(nodes: Vec<Node>, draft: &Draft) -> Option<Self> {
        let cutting = cut_out(&draft.tile, &nodes);
        (cutting.ends.len() > 2).then_some(())?;
        let pairs = draft.allowed_pairs(&cutting.circuit, &nodes)?;
        Some(Self {
            device: Device::new(cutting.ends.len(), pairs.pairs())?.into(),
            qubits: qubits_of(&draft.tile, &cutting).collect(),
            cnots: cnots_in(draft, &cutting.circuit),
            circuit: cutting.circuit,
            nodes,
            routed: None,
            has_had_turn: false,
        })
    }

    fn read_route(&self, rules: &RoutingRules) -> Option<Routed> {
        let unrouted = Unrouted::new(&self.circuit, rules.kinds.cnot);
        let task = Task::new(&unrouted.circuit, rules.kinds, unrouted.goals.clone());
        Some(Routed {
            share: routing_share(&self.circuit, &unrouted, rules)?,
            route: unrouted.route(&task, &self.device)?,
            circuit: unrouted.circuit,
            task: task.into(),
        })
    }

    /// Ends `parts` with idle pairs wherever they leave wires apart. A new route may lead through any of its qubits.
    fn join_wires(&self, parts: &mut Vec<Part>) {
        let mut joined = Sets::new(self.qubits.len());
        for part in &*parts {
            if let &Part::Entangler(wires, _) = part {
                joined.connect(wires);
            }
        }
        let cnots = (self.circuit.gates.iter()).filter(|gate| gate.arity() == 2);
        let links = cnots.filter(|gate| joined.connect(gate.wires));
        parts.extend(links.flat_map(|gate| [Part::Entangler(gate.wires, CNOT); 2]));
    }

    /// Gives it these `parts`, if they have fewer CNOTs than it has now.
    fn replace(
        &mut self,
        mut parts: Vec<Part>,
        draft: &mut Draft,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<()> {
        if self.routed.is_some() {
            self.join_wires(&mut parts);
        }
        draft.tile.graph.sort(&mut self.nodes);
        let cutting = cut_out(&draft.tile, &self.nodes);
        ((cnots_of(&parts) as usize) < cnots_in(draft, &cutting.circuit)).then_some(())?;
        let wires = FxHashMap::from_iter(qubits_of(&draft.tile, &cutting).zip(0..));
        let wire_of = |site: u32| wires.get(&self.qubits[site as usize]).copied();
        let mut sites = parts.iter().flat_map(Part::wires);
        sites.all(|&it| wire_of(it).is_some()).then_some(())?;
        let renamed = |it: Part| it.renamed(|site, axis| (wire_of(site).unwrap_or(0), axis));
        let proposal = Proposal {
            region: &self.nodes,
            replacement: Outline {
                wires: cutting.ends.len(),
                parts: parts.into_iter().map(renamed).map(for_prover).collect(),
            },
            most_steps: MAX_REWRITE_STEPS,
            // The next route's proof needs every rotation as it is.
            is_instalment: self.routed.is_some(),
        };
        let cache = &mut searcher.instances;
        let mut placer = Placer {
            draft,
            cache,
            meter,
        };
        let placed = placer.propose(&searcher.memory.pass_rules, &proposal);
        self.nodes = placed.standing(&self.nodes, &placer.draft.tile.graph);
        Some(())
    }
}

impl Course {
    /// One that sweeps, reroutes in this `style`, and sweeps again. `None` if there is no time for that, if the
    /// tile is better rerouted in larger regions, or if sweeps should wait for its first pass.
    pub fn rerouting(
        draft: &Draft,
        nominal_stay: u64,
        style: Style,
        searcher: &Searcher,
    ) -> Option<Self> {
        let rules = searcher.memory.routing_rules.as_ref()?;
        let cnots = draft.cost.two_qubit.max(1) as f32;
        let tries = style.tries_a_gate * draft.cost.gates as f32 / cnots;
        (tries >= BRIEF_PART * LEAST_BRIEF_TRIES && !style.is_foreign).then_some(())?;
        let first = (FIRST_SHARE * draft.stay as f32 / cnots).max(LEAST_BRIEF_TRIES);
        let sweep_tries = [first, tries / BRIEF_PART];
        let mut this = Self::new(draft, nominal_stay, (sweep_tries, tries), searcher)?;
        let is_deep = |it: &Region| it.qubits.len() * LEAST_CNOTS_A_QUBIT <= REGION_CNOTS;
        (cnots <= REGION_CNOTS as f32 || this.waiting.iter().all(is_deep)).then_some(())?;
        // Sweeps would hide the periods of a region that was hardly routed.
        this.waiting.retain_mut(|region| {
            region.routed = (region.read_route(rules)).filter(|it| it.share >= LEAST_ROUTING_SHARE);
            region.routed.is_some()
        });
        (!this.waiting.is_empty()).then_some(this)
    }

    /// One that only sweeps, with most of the stay. `None` if the tile is one region, which a trek does as well.
    pub fn sweeping(draft: &Draft, nominal_stay: u64, searcher: &Searcher) -> Option<Self> {
        let cnots = draft.cost.two_qubit as usize;
        (cnots > REGION_CNOTS).then_some(())?;
        let ample = TRIES_A_STEP * steps_left(draft.stay, cnots) as f32;
        let tries = ample.max(SWEEPING_SHARE * draft.stay as f32) / cnots as f32;
        (tries >= LEAST_BRIEF_TRIES)
            .then(|| Self::new(draft, nominal_stay, ([tries, 0.0], 0.0), searcher))?
    }

    fn new(
        draft: &Draft,
        nominal_stay: u64,
        (sweep_tries, rerouting_tries): ([f32; 2], f32),
        searcher: &Searcher,
    ) -> Option<Self> {
        // Sweeps would take gadgets apart that are each one gate.
        let cast = searcher.cast().filter(|_| !searcher.has_rzz())?;
        let tries =
            (sweep_tries[0] + sweep_tries[1] + rerouting_tries) * draft.cost.two_qubit as f32;
        let share = tries / draft.stay.max(1) as f32;
        Some(Self {
            cast,
            waiting: Region::all(draft),
            current: None,
            sweep_tries,
            rerouting_tries,
            last_stay: ((1.0 - share) * nominal_stay as f32) as u64,
            late_stay: 0,
        })
    }

    /// Does a little more. `None` once the course is over. Nothing else may change the tile meanwhile.
    pub fn advance(
        &mut self,
        draft: &mut Draft,
        nominal_stay: u64,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<()> {
        // Rerouting and sweeps count their tries differently, so the speed changes. Only the clock can share time out.
        let (stay, speed) = (nominal_stay, draft.stay as f32 / nominal_stay.max(1) as f32);
        let tries_in = |stay: u64| (speed * stay as f32) as u64;
        let Some((mut region, mut work)) = self.current.take() else {
            let region = self.waiting.pop_front().filter(|_| stay > 0)?;
            meter.tries += 1 + region.nodes.len() as u64;
            self.current = self
                .begin(&region, stay, speed, searcher)
                .map(|it| (region, it));
            return Some(());
        };
        match &mut work {
            Work::Rerouting(rerouting) => {
                let hurry = (stay < self.late_stay).then(|| tries_in(stay / LATE_PART));
                if let Some(route) = reroute(rerouting, hurry, meter) {
                    let old = region
                        .routed
                        .take()
                        .filter(|it| route.cnots < it.route.cnots);
                    let parts =
                        old.and_then(|it| routed_parts(self.cast, &it.circuit, &it.task, route));
                    let work = parts.and_then(|it| self.sweeps(&region, it, 1.0, searcher));
                    self.late_stay = self.late_stay.min(stay / 2);
                    self.current = work.map(|it| (region, it));
                    return Some(());
                }
            }
            Work::Sweeping(sweeps) => {
                let left = stay.saturating_sub(self.late_stay);
                sweeps.hurry(tries_in(left.max(stay / COOLING_PART)));
                if let Some(parts) = sweeps.advance(&mut searcher.scout, meter) {
                    region.replace(parts, draft, searcher, meter);
                    region.has_had_turn = true;
                    self.waiting
                        .extend(Some(region).filter(|it| it.routed.is_some()));
                    return Some(());
                }
            }
        }
        self.current = Some((region, work));
        Some(())
    }

    /// The tries that are planned for the turns that a region has yet to have.
    fn tries_left(&self, region: &Region) -> f32 {
        let second = (region.routed.as_ref()).map_or(0.0, |it| {
            it.share * self.rerouting_tries + self.sweep_tries[1]
        });
        (f32::from(!region.has_had_turn) * self.sweep_tries[0] + second) * region.cnots as f32
    }

    /// The next turn of a region, with so much nominal `stay` left, on a machine of this `speed`.
    fn begin(
        &mut self,
        region: &Region,
        stay: u64,
        speed: f32,
        searcher: &mut Searcher,
    ) -> Option<Work> {
        // A course that is running late hurries, so that it leaves no region out.
        let planned = (self.waiting.iter().chain([region])).map(|it| self.tries_left(it));
        let planned = planned.sum::<f32>();
        let spare = stay.saturating_sub(self.last_stay).max(stay / LATE_PART);
        let pace = (speed * spare as f32 / planned).min(1.0);
        self.late_stay = (stay - spare) / 2;
        let Some(routed) = region.routed.as_ref().filter(|_| region.has_had_turn) else {
            if region.routed.is_none() {
                let share = OVERRUN * self.tries_left(region) / planned;
                self.late_stay =
                    (self.late_stay).max(stay.saturating_sub((share * spare as f32) as u64));
            }
            return self.sweeps(
                region,
                parts_of(self.cast, &region.circuit)?,
                pace,
                searcher,
            );
        };
        let tries = pace * routed.share * self.rerouting_tries * region.cnots as f32;
        Some(Work::Rerouting(Rerouting::new(
            region.device.clone(),
            routed.task.clone(),
            (routed.route.clone(), 0.0),
            WORK_A_TRY * tries as u64,
            searcher.rng.random(),
        )))
    }

    fn sweeps(
        &self,
        region: &Region,
        parts: Vec<Part>,
        pace: f32,
        searcher: &mut Searcher,
    ) -> Option<Work> {
        let tries = self.sweep_tries[usize::from(region.has_had_turn)];
        let tries = (pace * tries * region.cnots as f32) as u64;
        Rehearsal::new(parts, &region.device, tries, &mut searcher.rng).map(Work::Sweeping)
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::Coupling;
    use regraft_qasm::read_qasm;
    use regraft_rules::Library;
    use regraft_tile::fixture::Fixture;

    use super::*;
    use crate::Memory;

    #[test]
    fn a_new_route_may_lead_through_a_qubit_that_the_first_sweeps_had_no_use_for() {
        let library = Library::builtin();
        // Two qubits meet across one or the other corner of a square, with some CNOTs to spare.
        let across = |corner: u32, spare: usize| {
            let bridge = format!("cx q[0],q[{corner}]; cx q[{corner}],q[2];").repeat(2);
            let rest = "rz(0.1) q[2]; h q[2]; cx q[2],q[1]; rz(0.2) q[1];";
            let spare = "cx q[2],q[1];".repeat(spare);
            let text =
                format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {bridge} {rest} {spare}");
            read_qasm(text.as_bytes(), library.gate_set())
                .unwrap()
                .circuit
        };
        let (input, mut searcher) = (
            across(3, 8),
            Searcher::new(Arc::new(Memory::new(library.clone())), 1),
        );
        let square = Coupling::from_iter([(0, 1), (1, 2), (2, 3), (3, 0)]);
        let nodes = Vec::from_iter((0..input.gates.len() as u32).map(Node));
        let mut fixture = Fixture::new(&input, &nodes, Some(square.into()));
        let Placer { draft, meter, .. } = fixture.placer();
        let mut region = Region::all(draft).pop_front().unwrap();
        region.routed = region.read_route(searcher.memory.routing_rules.as_ref().unwrap());
        let left = [across(1, 4), across(3, 0)].map(|result| {
            let site = |qubit| region.qubits.iter().position(|&it| it == qubit).unwrap() as u32;
            let parts = parts_of(searcher.cast().unwrap(), &result).unwrap();
            let parts = parts
                .into_iter()
                .map(|it| it.renamed(|qubit, axis| (site(qubit), axis)));
            region.replace(parts.collect(), draft, &mut searcher, meter);
            region.routed = None;
            draft.cost.two_qubit
        });
        assert!(left[0] < 13 && left[1] == 5, "{left:?}");
    }
}
