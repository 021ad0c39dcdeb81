//! Keeping only those parts of a trek's result that have not lost.
//!
//! A wide region is many unrelated stretches, and the heat and the permutation that pay in one cost in another.
//! The old circuit and the new one *meet* on each edge that holds the same products in both. Between such
//! edges lie *patches*, and each of those can be taken from either circuit. See `journal/wide-circuits.md`.

mod overlay;

use self::overlay::{NEW, OLD, Overlay};
use crate::program::Hashes;
use crate::region::{Part, Region};

/// How often patches are joined because they close a cycle, before the result is left as it is.
const MOST_CYCLES: usize = 32;

/// The `result` of a trek over `region`, with the old gates in each patch where it has more entanglers.
pub fn sifted(region: &Region, result: Vec<Part>) -> Vec<Part> {
    let sifted = || {
        let mut overlay = Overlay::new(region, &result)?;
        for _ in 0..MOST_CYCLES {
            let is_chosen = choose(&mut overlay)?;
            match Precedence::of(&overlay, region, &is_chosen).order() {
                Ok(order) => return spell(&overlay, region.wires.len(), order),
                Err(cycle) => overlay.join(cycle),
            }
        }
        None
    };
    sifted().unwrap_or(result)
}

/// For each gate, whether its patch is taken from its circuit. `None` if no patch has lost.
fn choose(overlay: &mut Overlay) -> Option<Vec<bool>> {
    let patches = overlay.patches();
    let mut gains = vec![0; patches.len()];
    for (gate, &patch) in overlay.gates.iter().zip(&patches) {
        let cost = i32::from(gate.part.is_some_and(|it| it.is_entangler()));
        gains[patch] += if gate.side == OLD { cost } else { -cost };
    }
    let gates = overlay.gates.iter().zip(&patches);
    let is_chosen = gates.map(|(gate, &patch)| (gate.side == NEW) == (gains[patch] >= 0));
    gains.iter().any(|&it| it < 0).then(|| is_chosen.collect())
}

/// What must come before what, among the chosen gates and the bounds of the region's wires.
struct Precedence {
    /// By gate, and then by bound. A gate that is not chosen has none.
    earlier: Vec<Option<Vec<usize>>>,
    gates: usize,
}

impl Precedence {
    fn of(overlay: &Overlay, region: &Region, is_chosen: &[bool]) -> Self {
        let chosen = |edge: usize, end: usize| {
            let ends = overlay.edges[edge].ends.into_iter().flatten();
            ends.filter_map(|it| it[end]).find(|&gate| is_chosen[gate])
        };
        let before = |(gate, &is_chosen): (&overlay::Gate, &bool)| {
            is_chosen.then(|| Vec::from_iter(gate.edges().iter().filter_map(|it| chosen(it[0], 0))))
        };
        let mut earlier = Vec::from_iter(overlay.gates.iter().zip(is_chosen).map(before));
        // Of equal times, a stretch's end comes first: one gate outside may lead from it to a start.
        let mut bounds = Vec::new();
        for (wire, stretch) in region.wires.iter().enumerate() {
            bounds.extend(stretch.before.map(|time| (time, false, wire)));
            bounds.extend(stretch.after.map(|time| (time, true, wire)));
        }
        bounds.sort_unstable();
        let gates = earlier.len();
        for (at, (_, is_start, wire)) in (gates..).zip(bounds) {
            let mut own = Vec::from_iter((at > gates).then(|| at - 1));
            if is_start {
                let first = chosen(wire, 1).and_then(|gate| earlier[gate].as_mut());
                first.into_iter().for_each(|first| first.push(at));
            } else {
                own.extend(chosen(overlay.lasts[wire], 0));
            }
            earlier.push(Some(own));
        }
        Self { earlier, gates }
    }

    /// The chosen gates in time order, or else those on a cycle.
    fn order(&self) -> Result<Vec<usize>, Vec<usize>> {
        // For each that has been reached, how many of those before it have been looked at.
        let mut looked = vec![None; self.earlier.len()];
        let (mut order, mut path) = (Vec::new(), Vec::new());
        for last in 0..self.earlier.len() {
            path.extend((looked[last].is_none() && self.earlier[last].is_some()).then_some(last));
            while let Some(&at) = path.last() {
                let count = looked[at].get_or_insert(0);
                let next = self.earlier[at].as_ref().and_then(|it| it.get(*count));
                *count = next.map_or(usize::MAX, |_| *count + 1);
                match next.map(|&next| (next, looked[next])) {
                    None => order.extend(path.pop().filter(|&it| it < self.gates)),
                    Some((next, None)) => path.push(next),
                    Some((_, Some(usize::MAX))) => {}
                    Some((next, Some(_))) => {
                        let cycle = path.into_iter().skip_while(|&it| it != next);
                        return Err(cycle.filter(|&it| it < self.gates).collect());
                    }
                }
            }
        }
        Ok(order)
    }
}

/// The gates in `order`, on the wires and axes where their products now lie.
fn spell(overlay: &Overlay, wires: usize, order: Vec<usize>) -> Option<Vec<Part>> {
    let (mut hashes, mut parts) = (Hashes::new(wires), Vec::new());
    let mut homes = Vec::from_iter(0..overlay.edges.len() as u32);
    for gate in order.into_iter().map(|at| &overlay.gates[at]) {
        (gate.edges().iter()).for_each(|&[before, after]| homes[after] = homes[before]);
        let port = |side: usize| {
            let wire = homes[gate.edges()[side][0]];
            Some((wire, hashes.axis_of(wire, gate.products[side])?))
        };
        let part = match gate.part {
            Some(Part::Rotation(..)) => port(0).map(|(wire, axis)| Part::Rotation(wire, axis))?,
            Some(Part::Entangler(..)) => {
                let ports = [port(0)?, port(1)?];
                Part::Entangler(ports.map(|it| it.0), ports.map(|it| it.1))
            }
            None => continue,
        };
        hashes.follow_marking(part, gate.mark);
        parts.push(part);
    }
    let is_home = |(wire, &last): (u32, &usize)| homes[last] == wire;
    (0..).zip(&overlay.lasts).all(is_home).then_some(parts)
}
