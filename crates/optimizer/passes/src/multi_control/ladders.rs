//! Terms that were computed by ladders of Toffolis on ancillas, sorted so that they share their prefixes.
//!
//! No ancilla is known to be clean, so such a term is a phase on `a₃ + z(a₂ + y(a₁ + wx))`. That form
//! gives the ladder back. All phases commute, and the ladders go in a trie.

use std::collections::BTreeMap;

use regraft_circuit::Angle;
use regraft_provers::path_sum::cube::{Cube, Esop, MAX_WIRES, Wire, wires_in};
use regraft_provers::path_sum::{Gate, HALF, PathSum, QUARTER, is_clifford_t};
use rustc_hash::FxHashMap;

use super::terms::halved;
use super::toggles::{Gates, Toggle, rough_toggle, sign_flip, tidy_toggle};

/// A cube of one or two literals, and the wire that it is added to.
type Rung = (Wire, Cube);

/// Adds the rungs that bring `sum` onto a wire, and returns that as a literal. Of the wires that could
/// take it, the one with the most `votes` does.
fn climb(sum: &[Cube], votes: &[usize], rungs: &mut Vec<Rung>) -> Option<Cube> {
    let (literals, products): (Vec<Cube>, Vec<Cube>) =
        sum.iter().partition(|cube| cube.degree() < 2);
    let read = products.iter().fold(0, |wires, cube| wires | cube.wires);
    let hosts = literals.iter().filter(|cube| cube.wires & !read != 0);
    let &host = hosts.max_by_key(|cube| votes[cube.wires.ilog2() as usize])?;
    let wire = host.wires.ilog2() as Wire;
    if let Some(&first) = products.first() {
        let shared =
            |common: Cube, cube: &Cube| common.on(cube.wires & !(cube.negated ^ common.negated));
        let common = products.iter().fold(first, shared);
        let factor = common.on(1 << common.wires.checked_ilog2()?);
        let rest = Vec::from_iter(products.iter().map(|cube| cube.on(!factor.wires)));
        let carrier = climb(&rest, votes, rungs)?;
        rungs.push((wire, carrier.times(factor)?));
    }
    let written = rungs
        .iter()
        .filter(|rung| rung.0 != wire)
        .fold(0, |wires, rung| wires | 1 << rung.0);
    for literal in literals.into_iter().filter(|&literal| literal != host) {
        (literal.wires & (written | host.wires) == 0).then(|| rungs.push((wire, literal)))?;
    }
    Some(host)
}

fn toggle((wire, cube): Rung) -> Toggle {
    match cube.degree() {
        2 => rough_toggle(wire, cube, 0, 0),
        _ => tidy_toggle(wire, cube, 0),
    }
}

/// What is done at the top of a ladder.
#[derive(Default)]
struct Top {
    angles: Vec<Angle>,
    /// For each, the states are negated where it holds too.
    signs: Vec<Cube>,
}

fn widest(cubes: &[Cube]) -> Option<Cube> {
    cubes
        .iter()
        .copied()
        .max_by_key(|&cube| (cube.degree(), cube))
}

/// Half turns come apart into their cubes. This joins them again, into multiples of the `known` sums,
/// and returns those that it cannot.
fn gather(mut signs: Esop, known: &[Esop], tops: &mut BTreeMap<Esop, Top>) -> Vec<Cube> {
    let (mut by_widest, mut left) = (FxHashMap::<Cube, Vec<&Esop>>::default(), Vec::new());
    let is_ladder =
        |sum: &&Esop| sum.len() > 1 && climb(sum, &[0; MAX_WIRES], &mut Vec::new()).is_some();
    for sum in known.iter().filter(is_ladder) {
        by_widest
            .entry(widest(sum).unwrap_or(Cube::ONE))
            .or_default()
            .push(sum);
    }
    while let Some(cube) = widest(&signs) {
        let factors = [0]
            .into_iter()
            .chain(wires_in(cube.wires).map(|wire| 1 << wire));
        let multiples = factors.flat_map(|wires| {
            let (factor, sums) = (cube.on(wires), by_widest.get(&cube.on(!wires)));
            let apart = sums
                .into_iter()
                .flatten()
                .filter(move |sum| sum.wires() & wires == 0);
            apart.map(move |&sum| (sum, factor, sum.times(&Esop::from_iter([factor]))))
        });
        let found = |multiple: &Esop| multiple.iter().filter(|&&cube| signs.has(cube)).count();
        match multiples
            .max_by_key(|(.., multiple)| 2 * found(multiple) as i64 - multiple.len() as i64)
        {
            Some((sum, factor, multiple)) if cube.degree() > 2 => {
                signs.add(multiple.iter().copied());
                tops.entry(sum.clone()).or_default().signs.push(factor);
            }
            _ => {
                signs.add([cube]);
                left.push(cube);
            }
        }
    }
    left
}

/// The phases of `sum`, if each is on a sum that a ladder gives. It had phases on the `known` ones.
pub(super) fn build(sum: &PathSum<()>, known: &[Esop]) -> Option<Gates> {
    let (mut terms, mut signs) = (BTreeMap::<Esop, Top>::new(), Esop::default());
    for (sum, angle) in sum.terms() {
        match (&sum[..], angle.as_turns()) {
            ([], _) => is_clifford_t(&angle).then_some(())?,
            (&[cube], Some(HALF)) => signs.add([cube]),
            (&[cube], Some(turns)) if cube.degree() == 2 && turns % QUARTER == 0 => {
                for (sum, angle) in halved(cube, turns) {
                    terms.entry(sum).or_default().angles.push(angle);
                }
            }
            _ => terms.entry(sum).or_default().angles.push(angle),
        }
    }
    let (all, mut gates) = (
        u64::MAX >> (u64::BITS - u32::from(sum.wire_count())),
        Vec::new(),
    );
    for cube in gather(signs, known, &mut terms) {
        gates.extend(sign_flip(cube, all & !cube.wires)?);
    }
    // Ancillas stand alone beside products, and controls are in those.
    let mut votes = [0; MAX_WIRES];
    for sum in terms.keys() {
        let alone = sum
            .iter()
            .filter(|cube| cube.degree() == 1)
            .map(|cube| cube.wires);
        if let [wires] = Vec::from_iter(alone)[..] {
            wires_in(wires).for_each(|wire| votes[usize::from(wire)] += sum.len() - 1);
        }
    }
    let mut ladders = Vec::new();
    for (sum, Top { angles, signs }) in terms {
        let (mut rungs, mut top) = (Vec::new(), Vec::new());
        let host = climb(&sum, &votes, &mut rungs)?;
        for angle in angles {
            let angle = if host.negated == 0 { angle } else { -&angle };
            top.push(Gate::Rz(host.wires.ilog2() as Wire, angle));
        }
        for factor in signs {
            top.extend(sign_flip(host.times(factor)?, 0)?);
        }
        ladders.push((rungs, top));
    }
    ladders.sort_by(|one, other| one.0.cmp(&other.0));
    let mut standing = Vec::new();
    for (rungs, top) in ladders.into_iter().chain([Default::default()]) {
        let kept = standing
            .iter()
            .zip(&rungs)
            .take_while(|(old, new)| old == new)
            .count();
        gates.extend(
            standing
                .drain(kept..)
                .rev()
                .flat_map(|rung| toggle(rung).back),
        );
        gates.extend(rungs[kept..].iter().flat_map(|&rung| toggle(rung).forth));
        gates.extend(top);
        standing = rungs;
    }
    Some(gates)
}
