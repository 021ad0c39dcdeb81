//! The normal form of a rule, by which the generator and the importer tell rules apart.

use itertools::Itertools;
use regraft_circuit::Kind;

use crate::header::{Header, check_shape, is_connected};
use crate::order::Order;
use crate::sound::phase_between;
use crate::{AngleExpr, Library, MAX_VARIABLES, Pattern, Rule};

/// The left and right side of a rule that is yet to be checked.
pub(crate) type Sides = [Vec<Pattern>; 2];

/// `side` with rotations merged wherever they can meet, and without those that come to zero.
fn merge_rotations(header: &Header, order: &Order, side: Vec<Pattern>) -> Vec<Pattern> {
    let mut merged: Vec<Pattern> = Vec::with_capacity(side.len());
    for mut gate in side.into_iter().map(|gate| order.upright(gate)) {
        let is_rotation = header.meaning(gate.kind).has_angle();
        let partner = is_rotation
            .then(|| order.merges_with(&merged, &gate))
            .flatten();
        if let Some(at) = partner
            && let Some(sum) = gate.angle.plus(1, &merged[at].angle)
        {
            gate.angle = sum;
            merged.remove(at);
        }
        if !is_rotation || gate.angle != AngleExpr::ZERO {
            merged.push(gate);
        }
    }
    merged
}

/// The same equation with rotations merged, and without gates that both sides start or end with.
fn tidy(header: &Header, order: &Order, sides: Sides) -> Sides {
    let mut sides = sides.map(|side| merge_rotations(header, order, side));
    while let Some(positions) = order.shared_end(&sides[0], &sides[1]) {
        for (side, at) in sides.iter_mut().zip(positions) {
            side.remove(at);
        }
    }
    sides
}

/// What a wire carries, which no renumbering changes: a sum of hashes of the ports on it.
fn signature(order: &Order, sides: &Sides, wire: u8) -> u64 {
    let ports = sides.iter().enumerate().flat_map(|(side, gates)| {
        gates.iter().filter_map(move |gate| {
            Some((
                side,
                gate.kind,
                gate.wires.iter().position(|&own| own == wire)?,
            ))
        })
    });
    let weight = |(side, kind, port): (usize, Kind, usize)| {
        let port = if order.is_symmetric(kind) { 0 } else { port };
        let number = (side as u64) << 9 | u64::from(kind.0) << 1 | port as u64;
        (number + 1)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .wrapping_pow(3)
            >> 8
    };
    ports.map(weight).sum()
}

/// The rule with each numbering of its left side's wires that puts their signatures in order.
fn renumberings(order: &Order, sides: &Sides) -> impl Iterator<Item = Sides> {
    let wires = sides[0].iter().flat_map(Pattern::wires).sorted().dedup();
    let wires: Vec<_> = wires
        .map(|&wire| (signature(order, sides, wire), wire))
        .sorted()
        .collect();
    let ties = wires.chunk_by(|one, other| one.0 == other.0);
    let orders = ties.map(|tie| {
        tie.iter()
            .map(|&(_, wire)| wire)
            .permutations(tie.len())
            .collect_vec()
    });
    orders
        .collect_vec()
        .into_iter()
        .multi_cartesian_product()
        .filter_map(|order| {
            let (order, mut sides) = (order.concat(), sides.clone());
            for wire in sides.iter_mut().flatten().flat_map(|gate| &mut gate.wires) {
                if *wire != Pattern::NO_WIRE {
                    *wire = order.iter().position(|old| old == wire)? as u8;
                }
            }
            Some(sides)
        })
}

/// Changes variables so that each first appears bare on the left, in alphabetical order.
///
/// An angle such as `-b` or `a+b` becomes a new variable, for which an old one is solved. Fails if
/// some old variable cannot be expressed in the new ones.
pub(crate) fn rebind_variables(mut sides: Sides) -> Option<Sides> {
    let mut bound = 0;
    for position in 0..sides[0].len() {
        let angle = sides[0][position].angle;
        let solvable = |&variable: &usize| matches!(angle.coefficients[variable], 1 | -1);
        let Some(old) = (bound..MAX_VARIABLES).find(solvable) else {
            continue;
        };
        let sign = angle.coefficients[old];
        // The new variable takes the old one's slot: old = new + sign * (new - angle).
        let change = AngleExpr::variable(old).plus(-1, &angle)?;
        for gate in sides.iter_mut().flatten() {
            let times = gate.angle.coefficients[old].checked_mul(sign)?;
            gate.angle = gate.angle.plus(times, &change)?;
            gate.angle.coefficients.swap(old, bound);
        }
        bound += 1;
    }
    let is_bound = |gate: &Pattern| gate.angle.coefficients[bound..].iter().all(|&k| k == 0);
    sides.iter().flatten().all(is_bound).then_some(sides)
}

/// The least spelling of a rule over all orders of its gates and all names for its wires and
/// variables, if it can be matched.
pub(crate) fn normalise(order: &Order, sides: &Sides) -> Option<Sides> {
    if sides[0].is_empty() || !is_connected(&sides[0]) {
        return None;
    }
    let spell = |sides: Sides| rebind_variables(sides.map(|side| order.least(side)));
    renumberings(order, sides).filter_map(spell).min()
}

/// The same rule with one constant that merely passes through it turned into a variable.
fn loosen(header: &Header, sides: &Sides) -> Option<Sides> {
    let wires = check_shape(&sides[0], &sides[1]).ok()?;
    let in_use = sides[0]
        .iter()
        .filter_map(|gate| gate.angle.as_variable())
        .max();
    let fresh = Some(in_use.map_or(0, |last| last + 1)).filter(|&next| next < MAX_VARIABLES)?;
    let constants = |side: usize| {
        let rotations = sides[side].iter().enumerate();
        let rotations = rotations.filter(|(_, gate)| header.meaning(gate.kind).has_angle());
        rotations.filter_map(|(at, gate)| Some((at, gate.angle.as_constant()?)))
    };
    for (from, before) in constants(0) {
        for ((to, after), sign) in constants(1).flat_map(|found| [(found, 1i8), (found, -1)]) {
            if after != before.wrapping_mul(sign as u64) {
                continue;
            }
            let [mut left, mut right] = sides.clone();
            left[from].angle = AngleExpr::variable(fresh);
            right[to].angle = AngleExpr::ZERO.plus(sign, &left[from].angle)?;
            if phase_between(wires, (&left, &header.meanings), (&right, &header.meanings)).is_ok() {
                return Some([left, right]);
            }
        }
    }
    None
}

/// Puts equations over one library's gates into the form that generated rules have.
pub struct Normaliser {
    pub(crate) header: Header,
    pub(crate) order: Order,
}

impl Normaliser {
    /// For the gates of `library`.
    pub fn new(library: &Library) -> Self {
        Self::over(library.header.clone())
    }

    pub(crate) fn over(header: Header) -> Self {
        Self {
            order: Order::new(&header),
            header,
        }
    }

    /// A number for the axis of a gate's port, if it has one. Ports on one axis commute.
    pub fn axis(&self, kind: Kind, port: usize) -> Option<usize> {
        self.order.axis(kind, port)
    }

    /// The most general rule that says `left -> right` and no more, spelled in one way whatever the
    /// order of its gates and the names of its wires and variables.
    pub fn rule(&self, left: &[Pattern], right: &[Pattern]) -> Result<Rule, NoRule> {
        let sides = tidy(&self.header, &self.order, [left.to_vec(), right.to_vec()]);
        if sides[0] == sides[1] {
            return Err(NoRule::Trivial);
        }
        let mut sides = normalise(&self.order, &sides).ok_or(NoRule::Unmatchable)?;
        while let Some(looser) = loosen(&self.header, &sides) {
            sides = normalise(&self.order, &looser).ok_or(NoRule::Unmatchable)?;
        }
        let [left, right] = sides;
        self.header.admit(left, right).map_err(NoRule::Refused)
    }
}

/// Why an equation makes no rule.
#[derive(Debug, PartialEq, Eq)]
pub enum NoRule {
    /// Its sides differ only by the order of their gates, or by merged rotations.
    Trivial,
    /// Its left side is empty or in pieces, or does not bind all its wires and variables.
    Unmatchable,
    /// It was not proved, for this cause.
    Refused(String),
}
