//! A move: a rule in the form that a window applies.

use arrayvec::ArrayVec;
use regraft_circuit::{Cost, Kind};
use regraft_rules::{AngleExpr, MAX_VARIABLES, MAX_WIRES, Pattern, Rule, RuleIx};

use crate::colour::Colours;

/// The most gates that a move matches. Rules with a longer left side are not tried.
pub(crate) const MAX_LEFT: usize = 12;

/// What annealing minimises, in thousandths of the dearest gate.
pub(crate) type Energy = i32;

/// A port of a matched gate: twice the gate's place in the order of matching, plus the port.
pub(crate) type MatchedPort = u8;

/// What a move does on one of its wires.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stretch {
    /// The first and the last port of the left side.
    pub ends: [MatchedPort; 2],
    /// Whether both sides lie within one run, which then need not be split.
    pub keeps_run: bool,
}

/// A rule whose left gates are numbered in the order in which the trie matches them.
pub(crate) struct Move {
    pub rule: RuleIx,
    pub gain: Cost,
    /// For each gate of the rule's left side, its place in the order of matching.
    pub places: ArrayVec<u8, MAX_LEFT>,
    pub stretches: ArrayVec<Stretch, MAX_WIRES>,
    /// For each variable, the place of the gate that binds it.
    pub binders: [u8; MAX_VARIABLES],
    /// The angles that the trie has not tested, by place.
    pub tests: Vec<(u8, AngleExpr)>,
    pub right: Vec<Pattern>,
}

impl Move {
    /// `order` lists the left gates as they are matched; `tested` tells which angles the trie tests.
    pub fn new(
        (index, rule): (RuleIx, &Rule),
        gain: Cost,
        order: &[usize],
        colours: &Colours,
        tested: impl Fn(&Pattern) -> bool,
    ) -> Self {
        let mut places: ArrayVec<u8, MAX_LEFT> = order.iter().map(|_| 0).collect();
        let mut binders = [None; MAX_VARIABLES];
        let mut tests = Vec::new();
        for (place, &gate) in (0..).zip(order) {
            places[gate] = place;
            let pattern = &rule.left[gate];
            match pattern.angle.as_variable() {
                Some(variable) if binders[variable].is_none() => binders[variable] = Some(place),
                _ if tested(pattern) => {}
                _ => tests.push((place, pattern.angle)),
            }
        }
        let stretches = (0..rule.wires)
            .map(|wire| stretch(rule, wire, &places, colours))
            .collect();
        let binders = binders.map(Option::unwrap_or_default);
        Self {
            rule: index,
            gain,
            places,
            stretches,
            binders,
            tests,
            right: rule.right.clone(),
        }
    }
}

fn stretch(rule: &Rule, wire: u8, places: &[u8], colours: &Colours) -> Stretch {
    let left: Vec<_> = ports_on(&rule.left, wire).collect();
    let ends = [left[0], left[left.len() - 1]].map(|(gate, port, _)| 2 * places[gate] + port as u8);
    let colour = |&(_, port, kind): &(usize, usize, Kind)| colours.of(kind)[port];
    let mut both = left.iter().copied().chain(ports_on(&rule.right, wire));
    let keeps_run = both.all(|port| colour(&port).mixes_with(colour(&left[0])));
    Stretch { ends, keeps_run }
}

/// The gate, port and kind of everything on one wire of a side.
pub(crate) fn ports_on(side: &[Pattern], wire: u8) -> impl Iterator<Item = (usize, usize, Kind)> {
    side.iter().enumerate().filter_map(move |(index, gate)| {
        let port = gate.wires().iter().position(|&other| other == wire)?;
        Some((index, port, gate.kind))
    })
}

/// The rules that simplify one kind of gate on its own.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tidy {
    /// Adds two rotations. Windows apply it at once.
    pub merge: Option<RuleIx>,
    /// Drops a rotation by zero. Windows apply it at once.
    pub zero: Option<RuleIx>,
    /// Drops two copies of a gate.
    pub cancel: Option<RuleIx>,
}

impl Tidy {
    /// Takes note of `rule` if it has one of these shapes.
    pub fn learn(&mut self, index: RuleIx, rule: &Rule, has_angle: bool) {
        let slot = match (&rule.left[..], &rule.right[..]) {
            ([a, b], []) if a == b && !has_angle => &mut self.cancel,
            ([gate], []) if has_angle && gate.angle == AngleExpr::ZERO => &mut self.zero,
            ([a, b], [sum]) if is_merge(a, b, sum) => &mut self.merge,
            _ => return,
        };
        slot.get_or_insert(index);
    }
}

fn is_merge(a: &Pattern, b: &Pattern, sum: &Pattern) -> bool {
    let (Some(first), Some(second)) = (a.angle.as_variable(), b.angle.as_variable()) else {
        return false;
    };
    let mut both = AngleExpr::variable(first);
    both.coefficients[second] = 1;
    first != second && a.arity() == 1 && [b.kind, sum.kind] == [a.kind; 2] && sum.angle == both
}
