//! What the shapes of a library's rules say about each kind of gate. No gate is known by name.

use regraft_circuit::{Cost, GateSet, Kind};
use regraft_rules::{AngleExpr, Library, Pattern, Rule, RuleIx};

use crate::colour::{Colour, Colours};
use crate::key::{DETAILS, Key, port_code};

/// What annealing minimises, in thousandths of the dearest gate.
pub(crate) type Energy = i32;

/// The energy of the dearest gate.
pub(crate) const UNIT: Energy = 1000;

/// The energy of a gate that costs nothing. With none, such gates pile up and block matches.
const LEAST_ENERGY: Energy = 300;

/// The energy of a flip. Flips pass through nearly everything, so cheap ones would be made in
/// pairs and roam the window, filling the proof with steps that gain nothing.
const FLIP_ENERGY: Energy = 900;

/// What a planner needs to know about one gate of a side.
#[derive(Clone, Copy)]
pub(crate) struct Traits {
    /// The key of each port, before any detail about another wire.
    pub keys: [Key; 2],
    /// For each port, about how many gates like it a run holds.
    pub odds: [f32; 2],
}

/// One kind of gate.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Facts {
    pub colours: [Colour; 2],
    /// The key of each port. A gate that can be turned round has one for both.
    pub codes: [Key; 2],
    /// Whether it has one qubit and an angle.
    pub is_rotation: bool,
    pub cost: Cost,
    pub energy: Energy,
    /// Adds two rotations. Windows apply it at once.
    pub merge: Option<RuleIx>,
    /// Drops a rotation by zero. Windows apply it at once.
    pub zero: Option<RuleIx>,
    /// Drops two copies of the gate.
    pub cancel: Option<RuleIx>,
    /// Exchanges the gate's wires.
    pub turn: Option<RuleIx>,
    /// For each port, a guess at how many such gates a run holds.
    odds: [f32; 2],
}

/// The facts about every kind.
pub(crate) struct Kinds {
    facts: [Facts; 256],
    /// The angles that keys tell apart, in turns.
    constants: Vec<u64>,
}

impl std::ops::Index<Kind> for Kinds {
    type Output = Facts;

    #[inline]
    fn index(&self, kind: Kind) -> &Facts {
        &self.facts[usize::from(kind.0)]
    }
}

impl Kinds {
    pub fn new(library: &Library, colours: &Colours) -> Self {
        let gates = library.gate_set();
        let facts = std::array::from_fn(|kind| Facts {
            colours: colours.of(Kind(kind as u8)),
            codes: [0, 1].map(|port| port_code(Kind(kind as u8), port)),
            ..Facts::default()
        });
        let mut kinds = Self {
            facts,
            constants: Vec::new(),
        };
        for (index, rule) in library.usable_rules() {
            let kind = rule.left[0].kind;
            kinds.facts[usize::from(kind.0)].learn(index, rule, gates.has_angle(kind));
        }
        for kind in gates.kinds() {
            kinds.facts[usize::from(kind.0)] = kinds.complete(gates, kind);
        }
        let moves = library
            .moves()
            .into_iter()
            .filter_map(|index| library.rule(index));
        for gate in moves.flat_map(|rule| &rule.left) {
            let room =
                kinds[gate.kind].is_rotation && kinds.constants.len() + 1 < usize::from(DETAILS);
            let turns = gate
                .angle
                .as_constant()
                .filter(|&turns| room && kinds.detail(turns) == 0);
            kinds.constants.extend(turns);
        }
        kinds
    }

    /// What an angle adds to a rotation's key: its number among the constants, or 0.
    #[inline]
    pub fn detail(&self, turns: u64) -> Key {
        (1..)
            .zip(&self.constants)
            .map(|(key, &other)| key * Key::from(other == turns))
            .sum()
    }

    /// What a gate of a left side adds to its key.
    pub fn detail_of(&self, gate: &Pattern) -> Key {
        let constant = gate
            .angle
            .as_constant()
            .filter(|_| self[gate.kind].is_rotation);
        constant.map_or(0, |turns| self.detail(turns))
    }

    pub fn traits(&self, gate: &Pattern) -> Traits {
        let (facts, detail) = (&self[gate.kind], self.detail_of(gate));
        let rarity = if detail == 0 { 1.0 } else { 0.15 };
        Traits {
            keys: facts.codes.map(|code| code + detail),
            odds: facts.odds.map(|odds| odds * rarity),
        }
    }

    pub fn energy(&self, side: &[Pattern]) -> Energy {
        side.iter().map(|gate| self[gate.kind].energy).sum()
    }

    /// `gate`, with its wires in order if they can be exchanged.
    pub fn upright(&self, mut gate: Pattern) -> Pattern {
        if self[gate.kind].turn.is_some() {
            gate.wires.sort_unstable();
        }
        gate
    }

    fn complete(&self, gates: &GateSet, kind: Kind) -> Facts {
        let mut facts = self[kind];
        let mixers = |port: usize| {
            let mixes = move |other: Kind| {
                self[other]
                    .colours
                    .iter()
                    .any(|colour| colour.mixes_with(facts.colours[port]))
            };
            gates
                .kinds()
                .filter(move |&other| other != kind && mixes(other))
        };
        let single = gates.arity(kind) == 1;
        // A flip undoes itself and commutes with others, as the Pauli gates do.
        let is_flip = single && facts.cancel.is_some() && mixers(0).next().is_some();
        let odds = [0, 1].map(|port| match (single, gates.has_angle(kind)) {
            (true, true) => 0.55,
            (true, false) if is_flip => 0.03,
            (true, false) => 0.2,
            (false, _) if mixers(port).any(|other| gates.has_angle(other)) => 1.3,
            (false, _) => 0.4,
        });
        let dearest = gates
            .kinds()
            .map(|kind| gates.cost(kind).two_qubit)
            .fold(1, i64::max);
        let share = gates.cost(kind).two_qubit * i64::from(UNIT) / dearest;
        let least = if is_flip { FLIP_ENERGY } else { LEAST_ENERGY };
        facts.energy = (share as Energy).max(least);
        (facts.is_rotation, facts.cost, facts.odds) =
            (single && gates.has_angle(kind), gates.cost(kind), odds);
        facts.turn = facts.turn.filter(|_| facts.colours[0] == facts.colours[1]);
        if facts.turn.is_some() {
            facts.codes[1] = facts.codes[0];
        }
        facts
    }
}

impl Facts {
    /// Takes note of `rule` if it has one of the shapes that windows use.
    fn learn(&mut self, index: RuleIx, rule: &Rule, has_angle: bool) {
        let general = |gate: &Pattern| !has_angle || gate.angle.as_variable().is_some();
        let turned = |gate: &Pattern| Pattern {
            wires: [gate.wires[1], gate.wires[0]],
            ..*gate
        };
        let slot = match (&rule.left[..], &rule.right[..]) {
            ([a, b], []) if a == b && !has_angle => &mut self.cancel,
            ([gate], []) if has_angle && gate.angle == AngleExpr::ZERO => &mut self.zero,
            ([a], [b]) if general(a) && turned(a) == *b => &mut self.turn,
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
