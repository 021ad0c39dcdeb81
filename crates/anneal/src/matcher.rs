//! A library, compiled for annealing.

use std::sync::Arc;

use regraft_circuit::{GateSet, Kind};
use regraft_rules::{AngleExpr, Library, MAX_VARIABLES, Pattern, Rule, RuleIx};
use rustc_hash::FxHashSet;

use crate::colour::Colours;
use crate::moves::{Energy, MAX_LEFT, Move, Tidy};
use crate::trace::Trace;
use crate::trie::{DETAILS, Draft, Growth, Key, Leaf, Plan, Trie};

/// The energy of the dearest gate.
pub(crate) const UNIT: Energy = 1000;

/// The energy of a gate that costs nothing.
const LEAST_ENERGY: Energy = 400;

/// The energy of a flip. Flips pass through nearly everything, so cheap ones would be made in
/// pairs and roam the window, filling the proof with steps that gain nothing.
const FLIP_ENERGY: Energy = 900;

pub(crate) fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// The rules of a library as moves in one trie. Build it once and share it between threads.
pub struct Matcher {
    pub(crate) library: Arc<Library>,
    pub(crate) colours: Colours,
    pub(crate) tidy: [Tidy; 256],
    /// Which kinds have one qubit and an angle.
    pub(crate) is_rotation: [bool; 256],
    /// The angles that the trie tests, in turns.
    constants: Vec<u64>,
    pub(crate) moves: Vec<Move>,
    pub(crate) trie: Trie,
}

/// What makes two moves the same: their left sides, untested angles and right sides.
type Signature = (Vec<Growth>, Vec<AngleExpr>, Vec<Pattern>);

impl Matcher {
    /// Compiles every rule that differs, up to commutation, from the rules before it.
    pub fn new(library: Arc<Library>) -> Self {
        let mut matcher = Self {
            colours: Colours::new(&library),
            tidy: [Tidy::default(); 256],
            is_rotation: std::array::from_fn(|kind| {
                is_rotation(library.gate_set(), Kind(kind as u8))
            }),
            constants: constants_of(&library),
            moves: Vec::new(),
            trie: Trie::default(),
            library: Arc::clone(&library),
        };
        let gates = library.gate_set();
        for (index, rule) in (0..).map(RuleIx).zip(library.rules()) {
            let kind = rule.left[0].kind;
            matcher.tidy[usize::from(kind.0)].learn(index, rule, gates.has_angle(kind));
        }
let per_run = knob("RUN", 0.) as i32;
        let energies: Vec<Energy> = gates.kinds().map(|kind| matcher.energy_of(kind)).collect();
        let energy = |side: &[Pattern]| -> Energy {
            side.iter()
                .map(|gate| energies[usize::from(gate.kind.0)])
                .sum()
        };
        let (mut draft, mut seen) = (Draft::default(), FxHashSet::default());
        for (index, rule) in (0..).map(RuleIx).zip(library.rules()) {
            let Some((compiled, signature)) = matcher.compile(index, rule) else {
                continue;
            };
            if !seen.contains(&signature) {
                let runs = |side: &[Pattern]| { let t = Trace::new(side, &matcher.colours); (0..rule.wires).map(|w| crate::moves::ports_on(side, w).map(|(g, p, _)| t.runs[g][p]).max().unwrap_or(0) as i32).sum::<i32>() };
 let rise = energy(&rule.right) - energy(&rule.left) + per_run * (runs(&rule.right) - runs(&rule.left));
                draft.insert(
                    &signature.0,
                    Leaf {
                        rise,
                        index: matcher.moves.len() as u32,
                    },
                );
                matcher.moves.push(compiled);
                seen.insert(signature);
            }
        }
        matcher.trie = Trie::new(&draft);
        matcher
    }

    /// The library that was compiled.
    pub fn library(&self) -> &Arc<Library> {
        &self.library
    }

    /// The rules that walks try. The others are commutations, or copies of these up to commutation.
    pub fn rules_in_use(&self) -> impl Iterator<Item = RuleIx> {
        self.moves.iter().map(|compiled| compiled.rule)
    }

    /// The detail that an angle adds to a key: its number among the constants, or 0.
    #[inline]
    pub(crate) fn constant(&self, turns: u64) -> Key {
        let found = (1..)
            .zip(&self.constants)
            .map(|(key, &other)| key * Key::from(other == turns));
        found.sum()
    }

    fn detail(&self, gate: &Pattern) -> Key {
        let rotation = self.is_rotation[usize::from(gate.kind.0)];
        gate.angle
            .as_constant()
            .filter(|_| rotation)
            .map_or(0, |turns| self.constant(turns))
    }

    /// Free gates get some energy too: otherwise they pile up and get in the way of matches.
    fn energy_of(&self, kind: Kind) -> Energy {
        let gates = self.library.gate_set();
        let dearest = gates
            .kinds()
            .map(|kind| gates.cost(kind).two_qubit)
            .max()
            .unwrap_or(0)
            .max(1);
        let share = gates.cost(kind).two_qubit * i64::from(UNIT) / dearest;
        let least = if self.is_flip(kind) {
            FLIP_ENERGY
        } else {
            LEAST_ENERGY
        };
        (share as Energy).max(knob(&format!("E_{}", gates.name(kind)), least.into()) as Energy)
    }

    /// Whether a one-qubit gate undoes itself and commutes with others, as the Pauli gates do.
    fn is_flip(&self, kind: Kind) -> bool {
        let passes = |other| {
            other != kind
                && self
                    .colours
                    .of(other)
                    .iter()
                    .any(|colour| colour.mixes_with(self.colours.of(kind)[0]))
        };
        self.library.gate_set().kinds().any(passes)
            && self.tidy[usize::from(kind.0)].cancel.is_some()
            && self.library.gate_set().arity(kind) == 1
    }

    /// Whether a side has two gates that merge or cancel.
    fn is_untidy(&self, side: &Trace) -> bool {
        let spot = |gate: usize| {
            (
                side.gates[gate].kind,
                side.gates[gate].wires,
                side.runs[gate],
            )
        };
        let shrinks = |gate: &usize| {
            let tidy = self.tidy[usize::from(side.gates[*gate].kind.0)];
            tidy.merge.or(tidy.cancel).is_some()
        };
        (0..side.gates.len())
            .filter(shrinks)
            .any(|a| (0..a).any(|b| spot(a) == spot(b)))
    }

    fn compile(&self, index: RuleIx, rule: &Rule) -> Option<(Move, Signature)> {
        let [left, right] = [&rule.left, &rule.right].map(|side| Trace::new(side, &self.colours));
        if rule.left.len() > MAX_LEFT
            || has_bystander(&left, &right)
            || self.is_untidy(&right)
            || (rule.left.len() > 2 && self.is_untidy(&left))
        {
            return None;
        }
        let gates = self.library.gate_set();
        let (plan, growths) = Plan::of(&left, &|gate| self.detail(gate))?;
        let tested = |gate: &Pattern| !gates.has_angle(gate.kind) || self.detail(gate) != 0;
        let compiled = Move::new(
            (index, rule),
            rule.gain(gates),
            &plan.order,
            &self.colours,
            tested,
        );
        let mut variables: Vec<usize> = (0..rule.variables()).collect();
        variables.sort_by_key(|&variable| compiled.binders[variable]);
        let rename = |gate: &Pattern| renamed(gate, &plan.wires, &variables);
        let angles = plan
            .order
            .iter()
            .map(|&gate| rename(&rule.left[gate]).angle)
            .collect();
        Some((compiled, (growths, angles, right.sorted(rename))))
    }
}

fn is_rotation(gates: &GateSet, kind: Kind) -> bool {
    usize::from(kind.0) < gates.len() && gates.arity(kind) == 1 && gates.has_angle(kind)
}

/// The constant angles of one-qubit gates on left sides, as many as keys can tell apart.
fn constants_of(library: &Library) -> Vec<u64> {
    let mut constants = Vec::new();
    for gate in library.rules().iter().flat_map(|rule| &rule.left) {
        let rotation = is_rotation(library.gate_set(), gate.kind);
        let turns = gate
            .angle
            .as_constant()
            .filter(|turns| rotation && !constants.contains(turns));
        constants.extend(turns.filter(|_| constants.len() + 1 < usize::from(DETAILS)));
    }
    constants
}

/// Whether one gate can come first, or last, on both sides. A smaller rule then does the same.
fn has_bystander(left: &Trace, right: &Trace) -> bool {
    left.firsts(0)
        .any(|a| right.firsts(0).any(|b| left.gates[a] == right.gates[b]))
        || left
            .lasts()
            .any(|a| right.lasts().any(|b| left.gates[a] == right.gates[b]))
}

/// `gate` with each wire and variable replaced by its place in the given lists.
fn renamed(gate: &Pattern, wires: &[u8], variables: &[usize]) -> Pattern {
    let mut coefficients = [0; MAX_VARIABLES];
    for (new, &old) in coefficients.iter_mut().zip(variables) {
        *new = gate.angle.coefficients[old];
    }
    let place = |wire| {
        wires
            .iter()
            .position(|&other| other == wire)
            .map_or(wire, |at| at as u8)
    };
    Pattern {
        kind: gate.kind,
        wires: gate.wires.map(place),
        angle: AngleExpr {
            coefficients,
            ..gate.angle
        },
    }
}
