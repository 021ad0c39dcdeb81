//! Which gates may pass each other or turn round, as far as the rules so far say.

use super::Reading;
use crate::header::Header;
use crate::{AngleExpr, Pattern, Rule, RuleIx};

/// The most gates in a circuit of the search: one for each bit of a [`Set`].
pub(super) const MAX_LENGTH: usize = Set::BITS as usize;

/// Gates of a circuit, by position.
pub(super) type Set = u64;

/// The positions in `set`, lowest first.
pub(super) fn members(mut set: Set) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let first = (set != 0).then(|| set.trailing_zeros() as usize)?;
        set &= set - 1;
        Some(first)
    })
}

/// The first so many positions.
pub(super) fn all(count: usize) -> Set {
    Set::MAX.unbounded_shr((MAX_LENGTH - count) as u32)
}

/// `set`, with the ancestors of its members.
pub(super) fn with_ancestors(set: Set, ancestors: &[Set]) -> Set {
    members(set).fold(set, |set, at| set | ancestors[at])
}

/// The gates that must come after some of `set`, and are not in it.
pub(super) fn descendants(set: Set, ancestors: &[Set]) -> Set {
    let later = (0..ancestors.len()).filter(|&at| ancestors[at] & set != 0);
    later.map(|at| 1 << at).sum::<Set>() & !set
}

/// The ways in which two gates can meet: each port of the later is on one of the earlier's, or none.
const CONTACTS: usize = 9;

fn contact(earlier: &Pattern, later: &Pattern) -> usize {
    let port = |wire: u8| match wire {
        Pattern::NO_WIRE => 0,
        _ => usize::from(earlier.wires[0] == wire) + 2 * usize::from(earlier.wires[1] == wire),
    };
    3 * port(later.wires[0]) + port(later.wires[1])
}

pub(super) fn share_a_wire(one: &Pattern, other: &Pattern) -> bool {
    contact(one, other) != 0
}

pub(super) fn turned(gate: Pattern) -> Pattern {
    Pattern {
        wires: [gate.wires[1], gate.wires[0]],
        ..gate
    }
}

pub(super) struct Commutation {
    has_angle: Vec<bool>,
    /// By two kinds and their contact, what exchanges them.
    swaps: Vec<Option<Reading>>,
    /// By kind, what exchanges the gate's wires.
    turns: Vec<Option<Reading>>,
}

impl Commutation {
    pub fn new(header: &Header) -> Self {
        let kinds = header.meanings.len();
        Self {
            has_angle: header
                .meanings
                .iter()
                .map(|gate| gate.has_angle())
                .collect(),
            swaps: vec![None; kinds * kinds * CONTACTS],
            turns: vec![None; kinds],
        }
    }

    fn place(&self, earlier: &Pattern, later: &Pattern) -> usize {
        let kinds = usize::from(earlier.kind.0) * self.turns.len() + usize::from(later.kind.0);
        kinds * CONTACTS + contact(earlier, later)
    }

    /// Whether `rule` only exchanges two gates or turns one round, whatever the angles.
    pub fn knows(&self, rule: &Rule) -> bool {
        let is_general = |gate: &Pattern| {
            !self.has_angle[usize::from(gate.kind.0)] || gate.angle.as_variable().is_some()
        };
        match (&rule.left[..], &rule.right[..]) {
            ([a], [b]) => is_general(a) && turned(*a) == *b,
            ([a, b], [c, d]) => {
                let are_unrelated = a.angle != b.angle || a.angle == AngleExpr::ZERO;
                (a, b) == (d, c) && is_general(a) && is_general(b) && are_unrelated
            }
            _ => false,
        }
    }

    pub fn learn(&mut self, number: RuleIx, rule: &Rule) {
        let reading = |is_reversed| Reading {
            rule: number,
            is_reversed,
        };
        match &rule.left[..] {
            _ if !self.knows(rule) => {}
            [gate] => _ = self.turns[usize::from(gate.kind.0)].get_or_insert(reading(false)),
            [a, b] => {
                let [forth, back] = [self.place(a, b), self.place(b, a)];
                if self.swaps[forth].is_none_or(|known| known.is_reversed) {
                    self.swaps[forth] = Some(reading(false));
                }
                self.swaps[back].get_or_insert(reading(true));
            }
            _ => {}
        }
    }

    /// What exchanges two gates that share a wire. Equal gates keep their order.
    pub fn swap(&self, earlier: &Pattern, later: &Pattern) -> Option<Reading> {
        self.swaps[self.place(earlier, later)].filter(|_| earlier != later)
    }

    fn commute(&self, earlier: &Pattern, later: &Pattern) -> bool {
        !share_a_wire(earlier, later) || self.swap(earlier, later).is_some()
    }

    /// Those of `gates` that cannot pass all of `others`.
    pub fn blocked(&self, gates: &[Pattern], among: Set, others: &[Pattern]) -> Set {
        let passes = |at: usize| {
            others
                .iter()
                .all(|&other| self.commute(&gates[at], &self.upright(other)))
        };
        members(among)
            .filter(|&at| !passes(at))
            .map(|at| 1 << at)
            .sum()
    }

    pub fn turn(&self, gate: &Pattern) -> Option<Reading> {
        self.turns[usize::from(gate.kind.0)]
    }

    /// `gate`, with its lower wire first if it may be either way round.
    pub fn upright(&self, mut gate: Pattern) -> Pattern {
        if self.turn(&gate).is_some() {
            gate.wires.sort_unstable();
        }
        gate
    }

    /// For each gate, those that must come before it.
    pub fn ancestors(&self, gates: &[Pattern]) -> Vec<Set> {
        let mut ancestors: Vec<Set> = Vec::with_capacity(gates.len());
        for (at, later) in gates.iter().enumerate() {
            let mut set = 0;
            for (before, earlier) in gates[..at].iter().enumerate().rev() {
                if set >> before & 1 == 0 && !self.commute(earlier, later) {
                    set |= 1 << before | ancestors[before];
                }
            }
            ancestors.push(set);
        }
        ancestors
    }

    /// The positions of upright `gates` in the order that always takes the least gate that is free.
    pub fn least_order(&self, gates: &[Pattern]) -> impl Iterator<Item = usize> {
        let ancestors = self.ancestors(gates);
        let mut left = all(gates.len());
        std::iter::from_fn(move || {
            let free = members(left).filter(|&at| ancestors[at] & left == 0);
            let next = free.min_by_key(|&at| &gates[at])?;
            left ^= 1 << next;
            Some(next)
        })
    }

    /// The one spelling of a circuit.
    pub fn canonical(&self, gates: impl IntoIterator<Item = Pattern>) -> Vec<Pattern> {
        let gates: Vec<_> = gates.into_iter().map(|gate| self.upright(gate)).collect();
        self.least_order(&gates).map(|at| gates[at]).collect()
    }
}
