//! The steps that respell one Toffoli.

use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, RuleIx};
use regraft_tile::derivation::Derivation;
use regraft_tile::shape::Tokened;

use crate::PassRules;
use crate::lanes::{Atom, Lanes, Name};
use crate::rules::GadgetRules;
use crate::toffoli::{Toffoli, past_turns, turns_beside};

/// How a Toffoli is to differ from its present spelling.
#[derive(Clone, Copy, Default)]
pub(super) struct Spelling {
    pub is_negated: bool,
    /// Whether its square takes the other control first.
    pub is_reversed: bool,
    /// Whether the rotations beside its square go after it or before it, if that matters.
    pub turns_last: Option<bool>,
    /// Whether its last CNOT is to cancel with a later one, so the pair must not change that control.
    pub is_shared_on: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct PairRules {
    reverse: RuleIx,
    /// A rotation passes a square, backwards and forwards.
    pass: [RuleIx; 2],
    /// Each of the seven parities gets a quarter turn: against the usual signs, and with them.
    negate: [RuleIx; 2],
    /// A CNOT gets a quarter turn before its control, and the opposite one after.
    twist: RuleIx,
}

impl PairRules {
    pub fn find(library: &Library) -> Option<Self> {
        Some(Self {
            reverse: library.need("reverse_square")?,
            pass: library.needs(["square_past_rz", "rz_past_square"])?,
            negate: library.needs(["negate_seven", "negate_seven_back"])?,
            twist: library.need("twist_control")?,
        })
    }
}

pub(super) struct ToffoliProof<'a> {
    moves: PairRules,
    pub lanes: Lanes<'a>,
    square: [Name; 7],
    pair: [Name; 3],
    /// What stands on the control that the square takes first, and on the other.
    controls: [Vec<Atom>; 2],
    /// Which of those the pair's rotation is on.
    pivot: usize,
}

/// `None` if the Toffoli is spelt so already, or cannot be.
pub(super) fn derive<'a>(
    rules: &PassRules,
    tile: &'a Tokened,
    toffoli: &Toffoli,
    spelling: Spelling,
) -> Option<Derivation<'a>> {
    let (kinds, moves) = (rules.gadgets?, rules.pair?);
    let turns = |end: usize| turns_beside(kinds, tile, toffoli.ends[2][end], end == 1);
    let mut proof = ToffoliProof::new(
        moves,
        Lanes::new(rules.lanes?, Derivation::new(tile)),
        toffoli,
    );
    proof.tidy()?;
    if spelling.is_reversed {
        proof.reverse();
    }
    let [mut before, mut after] = [0, 1].map(|end| proof.merged(turns(end)));
    let turns_last = spelling.turns_last == Some(true);
    // With a rotation on each side, the later may be that of the next square, which needs it.
    let next = past_turns(kinds, tile, toffoli.ends[2][1], true);
    let is_followed = next.is_some_and(|port| tile.token(port.node()).kind() == kinds.cnot);
    if (spelling.is_negated || !turns_last) && !(is_followed && before.is_some()) {
        before = proof.pass(after.take(), before, false);
    }
    if spelling.is_negated {
        proof.negate(before?, toffoli.is_negated)?;
    }
    if turns_last {
        proof.pass(before, after, true);
    }
    if spelling.is_shared_on {
        proof.pivot_on(0);
    }
    Some(proof.lanes.steps)
}

/// Whether the Toffoli still stands, and can be brought into that spelling, and is not in it yet.
pub(super) fn is_due(
    kinds: GadgetRules,
    tile: &Tokened,
    toffoli: &Toffoli,
    spelling: Spelling,
) -> bool {
    let has_turns = |last: bool| {
        !turns_beside(kinds, tile, toffoli.ends[2][usize::from(last)], last).is_empty()
    };
    let is_misplaced = || spelling.turns_last.is_some_and(|last| has_turns(!last));
    let is_blocked = spelling.is_shared_on && toffoli.is_mirrored;
    (toffoli.gates.iter()).all(|&gate| tile.graph.is_live(gate))
        && match spelling.is_negated {
            // Negation changes a rotation on the third wire, so there must be one.
            true => has_turns(false) || has_turns(true),
            false => spelling.is_reversed || is_blocked || is_misplaced(),
        }
}

impl<'a> ToffoliProof<'a> {
    pub fn new(moves: PairRules, mut lanes: Lanes<'a>, toffoli: &Toffoli) -> Self {
        let tile = lanes.steps.tile;
        let names = toffoli.gates.map(|gate| lanes.name(gate));
        let [square @ .., open, rz, close] = names;
        let pivot = usize::from(toffoli.is_mirrored);
        let controls = [1, 0].map(|wire| {
            let [first, last] = toffoli.ends[wire];
            let inner = tile.along(first, true).take_while(|&port| port != last);
            let ports = std::iter::once(first).chain(inner).chain([last]);
            let atom = |port: Port| match (lanes.name(port.node()), port.side()) {
                (name, 1) => (name == open).then_some(Atom::Gadget([open, rz, close])),
                (name, _) if names.contains(&name) => (name != rz).then_some(Atom::Control(name)),
                (name, _) => Some(Atom::Rz(name)),
            };
            ports.filter_map(atom).collect()
        });
        Self {
            moves,
            lanes,
            square,
            pair: [open, rz, close],
            controls,
            pivot,
        }
    }

    /// Leaves each control with at most one rotation, then the square's CNOTs, and then the pair's.
    pub fn tidy(&mut self) -> Option<()> {
        for wire in [1 - self.pivot, self.pivot] {
            self.lanes.sweep(&mut self.controls[wire], false)?;
            let is_of_pair = |_, atom: Atom| self.pair.contains(&atom.names()[0]);
            self.lanes.sort(&mut self.controls[wire], is_of_pair)?;
        }
        Some(())
    }

    pub fn reverse(&mut self) {
        let [q1, a, p1, b, q2, c, p2] = self.square;
        self.square = [p1, c, q1, b, p2, a, q2];
        self.lanes.apply(self.moves.reverse, q1, &self.square);
        self.controls.reverse();
        self.pivot = 1 - self.pivot;
    }

    pub fn pivot_on(&mut self, wire: usize) {
        if std::mem::replace(&mut self.pivot, wire) != wire {
            self.lanes.mirror(self.pair);
        }
    }

    /// The square's gates, and then the pair's.
    pub fn gates(&self) -> Vec<Name> {
        [&self.square[..], &self.pair].concat()
    }

    /// What stands on a control, once it is tidy.
    pub fn lane(&self, wire: usize) -> Vec<Atom> {
        let rz = Some(self.controls[wire][0]).filter(|atom| matches!(atom, Atom::Rz(_)));
        let mut lane = Vec::from_iter(rz);
        lane.extend([0, 4].map(|at| Atom::Control(self.square[2 * wire + at])));
        match self.pivot == wire {
            true => lane.push(Atom::Gadget(self.pair)),
            false => lane.extend([0, 2].map(|at| Atom::Control(self.pair[at]))),
        }
        lane
    }

    /// Merges rotations that follow each other.
    pub fn merged(&mut self, turns: Vec<Node>) -> Option<Name> {
        let turns = turns.into_iter().map(|rz| Atom::Rz(self.lanes.name(rz)));
        let turns = turns.collect();
        self.sum(turns)
    }

    fn sum(&mut self, mut turns: Vec<Atom>) -> Option<Name> {
        self.lanes.sweep(&mut turns, true)?;
        Some(turns.first()?.names()[0])
    }

    /// Moves a rotation past the square and merges it with the one `beyond`, as far as there are any.
    pub fn pass(&mut self, rz: Option<Name>, beyond: Option<Name>, forwards: bool) -> Option<Name> {
        if let Some(rz) = rz {
            let mut made = self.square.to_vec();
            made.insert(if forwards { made.len() } else { 0 }, rz);
            let anchor = if forwards { rz } else { self.square[0] };
            self.lanes
                .apply(self.moves.pass[usize::from(forwards)], anchor, &made);
        }
        let turns = if forwards { [rz, beyond] } else { [beyond, rz] };
        self.sum(turns.into_iter().flatten().map(Atom::Rz).collect())
    }

    /// Takes a CNOT from the third wire forwards past the square, once that is tidy. Each CNOT of the
    /// square leaves a copy, and those cancel.
    pub fn let_pass(&mut self, rules: &PassRules, cnot: Name) -> Option<()> {
        let (shuttle, mut copies) = (rules.shuttle?, Vec::new());
        for (at, gate) in self.square.into_iter().enumerate() {
            if at % 2 == 0 {
                let copy = self.lanes.fresh();
                self.lanes.apply(shuttle.copy[1], cnot, &[gate, copy, cnot]);
                copies.push(copy);
            } else {
                self.lanes.exchange(Atom::Control(cnot), Atom::Rz(gate))?;
            }
        }
        let [control, target] = [0, 1].map(|side| (shuttle.cnot, side));
        self.lanes.apply(
            rules.swap(target, target)?,
            copies[1],
            &[copies[2], copies[1]],
        );
        for (&copy, gate) in copies.iter().zip([4, 6].map(|at| self.square[at])) {
            self.lanes
                .exchange(Atom::Control(copy), Atom::Control(gate))?;
            self.lanes.apply(rules.merge(control, control)?, copy, &[]);
        }
        Some(())
    }

    /// The rotation that a control starts with. If it has none, it gets one by no angle.
    fn turn_on(&mut self, wire: usize) -> Option<Name> {
        if let Atom::Control(cnot) = self.controls[wire][0] {
            let [before, after] = [self.lanes.fresh(), self.lanes.fresh()];
            self.lanes
                .apply(self.moves.twist, cnot, &[before, cnot, after]);
            self.controls[wire].splice(
                ..1,
                [Atom::Rz(before), Atom::Control(cnot), Atom::Rz(after)],
            );
            self.lanes.sweep(&mut self.controls[wire], false)?;
        }
        Some(self.controls[wire][0].names()[0])
    }

    /// The rule takes the pair's first two gates in the middle of the square, and a rotation before
    /// it on each wire.
    pub fn negate(&mut self, on_third: Name, is_negated: bool) -> Option<()> {
        let singles = [self.turn_on(0)?, self.turn_on(1)?, on_third];
        let ([q1, d, p1, f, q2, g, p2], [open, e, _]) = (self.square, self.pair);
        self.pivot_on(1);
        let crossings = [
            [Atom::Control(p2), Atom::Gadget(self.pair)],
            [q2, open].map(Atom::Control),
        ];
        for [early, late] in crossings {
            self.lanes.exchange(early, late)?;
        }
        let made = [&singles[..], &[q1, d, p1, open, e, f, q2, g]].concat();
        (self.lanes).apply(
            self.moves.negate[usize::from(is_negated)],
            singles[0],
            &made,
        );
        for [early, late] in crossings.into_iter().rev() {
            self.lanes.exchange(late, early)?;
        }
        Some(())
    }
}
