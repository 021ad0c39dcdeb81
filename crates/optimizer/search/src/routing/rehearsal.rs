//! What a route will cost once the scout has been over it, by a few sweeps that nothing proves.
//!
//! Sweeps take from a twentieth to half off a route. They take most where the plan was left as it was
//! written, so the route with the fewest CNOTs is often not the one that ends best.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use regraft_circuit::Circuit;
use regraft_provers::clifford::scouted::{TRIES_A_STEP, for_scout};
use regraft_provers::clifford::{Cast, Outline};
use regraft_route::{Device, Move, Route, Site, Task};
use regraft_scout::{Part, Region, Scout, Stretch, Sweeps};
use regraft_tile::budget::Meter;

pub(super) struct Rehearsal(Box<Sweeps>);

impl Rehearsal {
    /// One of so many `tries`, over `parts` that keep to the device.
    pub fn new(parts: Vec<Part>, device: &Device, tries: u64, rng: &mut SmallRng) -> Option<Self> {
        let around = |site| {
            device
                .neighbours(site)
                .iter()
                .map(|&it| it.into())
                .collect()
        };
        let region = Region {
            wires: vec![Stretch::default(); device.sites()],
            parts: (0..).zip(parts).collect(),
            neighbours: Some((0..device.sites() as Site).map(around).collect()),
        };
        let steps = (tries as f32 / TRIES_A_STEP) as u64;
        Sweeps::new(&region, steps, 1.0, SmallRng::from_rng(rng)).map(|it| Self(it.into()))
    }

    /// Comes to its end within so many more `tries`.
    pub fn hurry(&mut self, tries: u64) {
        self.0.hurry((tries as f32 / TRIES_A_STEP) as u64);
    }

    /// Does a little more. Returns the parts that are left once it is over.
    pub fn advance(&mut self, scout: &mut Scout, meter: &mut Meter<'_>) -> Option<Vec<Part>> {
        meter.tries += (self.0.advance_with(scout) as f32 * TRIES_A_STEP) as u64;
        self.0.is_over().then(|| self.0.finish())
    }
}

pub(super) fn cnots_of(parts: &[Part]) -> u32 {
    parts.iter().filter(|it| it.is_entangler()).count() as u32
}

pub(super) fn parts_of(cast: Cast, circuit: &Circuit) -> Option<Vec<Part>> {
    let outline = Outline::of(cast, circuit).ok()?;
    Some(outline.parts.into_iter().map(for_scout).collect())
}

/// The parts of an unrouted `circuit` as they stand on a `route` through its `task`.
pub(super) fn routed_parts(
    cast: Cast,
    circuit: &Circuit,
    task: &Task,
    route: &Route,
) -> Option<Vec<Part>> {
    let mut parts = Vec::from_iter(parts_of(cast, circuit)?.into_iter().map(Some));
    let mut entanglers =
        (0..parts.len()).filter(|&at| parts[at].is_some_and(|it| it.is_entangler()));
    let places = circuit
        .gates
        .iter()
        .map(|it| (it.arity() == 2).then(|| entanglers.next())?);
    let places = Vec::from_iter(places);
    // For each qubit, the places of its parts from the first that has not been taken, last first.
    let mut lanes = vec![Vec::new(); circuit.wires as usize];
    for (at, part) in parts.iter().enumerate().rev() {
        (part.as_ref()?.wires().iter()).for_each(|&wire| lanes[wire as usize].push(at));
    }
    let mut site_of = Vec::from_iter(0..circuit.wires);
    let (mut qubit_at, mut routed) = (site_of.clone(), Vec::new());
    let placed =
        |part: Part, site_of: &[u32]| part.renamed(|wire, axis| (site_of[wire as usize], axis));
    for &next in &route.moves {
        let interaction = match next {
            Move::Swap(a, b) => {
                let [a, b] = [a, b].map(u32::from);
                routed.extend([[a, b], [b, a], [a, b]].map(|it| Part::Entangler(it, CNOT)));
                site_of.swap(qubit_at[a as usize] as usize, qubit_at[b as usize] as usize);
                qubit_at.swap(a as usize, b as usize);
                continue;
            }
            Move::Interact(number) | Move::Bridge(number, _) => &task.interactions[number as usize],
        };
        for qubit in interaction.qubits {
            let due = rotations(&mut lanes[usize::from(qubit)], &mut parts);
            routed.extend(due.map(|it| placed(it, &site_of)));
        }
        let last = interaction.gadget.map_or(interaction.gate, |it| it[1]);
        let span = places[interaction.gate as usize]?..=places[last as usize]?;
        let lane = lanes[usize::from(interaction.qubits[1])].iter().rev();
        for &at in lane
            .take_while(|&at| at <= span.end())
            .filter(|at| span.contains(at))
        {
            match (next, placed(parts[at].take()?, &site_of)) {
                (Move::Bridge(_, middle), Part::Entangler([a, b], axes)) => {
                    let there = Part::Entangler([a, middle.into()], [axes[0], CNOT[1]]);
                    let on = Part::Entangler([middle.into(), b], [CNOT[0], axes[1]]);
                    routed.extend([there, on, there, on]);
                }
                (_, part) => routed.push(part),
            }
        }
    }
    for lane in &mut lanes {
        routed.extend(rotations(lane, &mut parts).map(|it| placed(it, &site_of)));
    }
    Some(routed)
}

/// The axes of a CNOT, as the scout numbers them.
pub(super) const CNOT: [u8; 2] = [2, 1];

/// Takes the rotations of a lane that no entangler stands before.
fn rotations(lane: &mut Vec<usize>, parts: &mut [Option<Part>]) -> impl Iterator<Item = Part> {
    let next = move || {
        let at = lane.pop_if(|at| !parts[*at].is_some_and(|it| it.is_entangler()))?;
        Some(parts[at].take())
    };
    std::iter::from_fn(next).flatten()
}
