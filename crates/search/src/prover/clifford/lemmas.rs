//! The rules that the Clifford prover's proofs are made of, recognised in the library by their form.

use regraft_circuit::Kind;
use regraft_diff::graph::Node;
use regraft_rules::{AngleExpr, Library, Pattern, RuleIx};
use strum::VariantArray;

use super::shortcuts::Shortcuts;
use super::sort::Sort;
use crate::first_pass::rules::{GadgetRules, QUARTER};
use crate::forms::{Forms, one, two};
use crate::shape::Tokened;

/// A rule that the proof needs. [`Cast::sides`] spells each out. A *control* is a CNOT's first port,
/// and a *target* its second.
#[derive(Clone, Copy, Debug, VariantArray)]
pub(crate) enum Lemma {
    DropZero,
    CancelHadamards,
    CancelFlips,
    MergeTurns,
    SplitQuarter,
    FlipPastRz,
    FlipPastHadamard,
    HalfPastHadamard,
    QuarterBetweenHadamards,
    ThreeQuartersBetweenHadamards,
    RzPastRz,
    RzPastControl,
    ControlPastRz,
    FlipPastControl,
    FlipPastTarget,
    HalfPastTarget,
    Reverse,
    Twist,
    ControlPastControl,
    TargetPastTarget,
    ControlPastTarget,
    TargetPastControl,
    Sprout,
    InsertAlike,
    InsertSkew,
    CancelCnots,
    MergeCnots,
    MakeSwap,
    ReverseSwap,
    CancelSwaps,
    /// These two name the swap's wire by the port that its last CNOT has there.
    SwapControlPastHadamard,
    SwapControlPastFlip,
    SwapControlPastRz,
    SwapControlPastControl,
    SwapControlPastTarget,
    SwapTargetPastHadamard,
    SwapTargetPastFlip,
    SwapTargetPastRz,
    SwapTargetPastControl,
    SwapTargetPastTarget,
}

/// The kind of gate that plays each part.
#[derive(Clone, Copy)]
pub(crate) struct Cast {
    pub hadamard: Kind,
    pub flip: Kind,
    pub rz: Kind,
    pub cnot: Kind,
}

/// Where a gate of a lemma's right side comes from.
#[derive(Clone, Copy)]
pub(crate) enum Origin {
    New(Sort),
    /// It continues the left side's CNOT at this place, with its ports exchanged or not.
    Cnot(usize, bool),
    /// A turn by the angle of the left side's turn at this place, or by its opposite.
    Rz(usize, bool),
    /// A turn by the sum of the left side's two angles.
    Sum,
}

/// A gate of a lemma.
pub(crate) struct Part {
    pub origin: Origin,
    /// For each port, its wire, and whether no gate of that side follows it there.
    pub ports: Vec<(usize, bool)>,
}

pub(crate) struct Script {
    pub rule: RuleIx,
    /// The wires of each gate of the left side, and whether the right side continues the gate.
    pub left: Vec<(Vec<usize>, bool)>,
    pub right: Vec<Part>,
    /// The wires that only the left side has gates on.
    pub emptied: Vec<usize>,
    /// The CNOTs that it removes.
    pub gain: i64,
}

pub(crate) struct NetworkRules {
    pub(crate) cast: Cast,
    scripts: Vec<Script>,
    pub(super) shortcuts: Shortcuts,
}

impl NetworkRules {
    pub(crate) fn find(library: &Library, forms: &Forms, kinds: GadgetRules) -> Option<Self> {
        let cast = Cast {
            hadamard: kinds.hadamard?,
            flip: kinds.flip?.0,
            rz: kinds.rz,
            cnot: kinds.cnot,
        };
        let script = |&lemma: &Lemma| {
            let [left, right] = cast.sides(lemma);
            Some(cast.script(forms.get(&left, &right)?, &left, &right))
        };
        let scripts = Lemma::VARIANTS.iter().map(script).collect::<Option<_>>()?;
        let shortcuts = Shortcuts::find(library, forms, cast);
        Some(Self {
            cast,
            scripts,
            shortcuts,
        })
    }

    #[inline]
    pub(crate) fn script(&self, lemma: Lemma) -> &Script {
        &self.scripts[lemma as usize]
    }
}

impl Cast {
    /// `None` for a gate that has no part in a network.
    #[inline]
    pub fn sort(self, tile: &Tokened, node: Node) -> Option<Sort> {
        let token = tile.token(node);
        let is_local = token.kind() == self.rz && token.is_quarter_turns();
        let turns = is_local.then(|| tile.graph.op(node).angle.as_turns());
        self.sort_of(token.kind(), turns.flatten())
    }

    #[inline]
    pub fn sort_of(self, kind: Kind, turns: Option<u64>) -> Option<Sort> {
        let quarters = turns.map(|turns| (turns / QUARTER) as u8);
        match kind {
            _ if kind == self.cnot => Some(Sort::Cnot),
            _ if kind == self.rz => Some(quarters.map_or(Sort::Rotation, Sort::Quarters)),
            _ if kind == self.hadamard => Some(Sort::Hadamard),
            _ => (kind == self.flip).then_some(Sort::Flip),
        }
    }

    pub fn script(self, rule: RuleIx, left: &[Pattern], right: &[Pattern]) -> Script {
        let wires = |gate: &Pattern| Vec::from_iter(gate.wires().iter().map(|&w| usize::from(w)));
        let mut origins: Vec<Origin> = right.iter().map(|gate| self.origin(left, gate)).collect();
        // The last CNOTs on a pair of wires continue each other. Then any that has changed wires does.
        let mut is_kept = vec![false; left.len()];
        for is_strict in [true, false] {
            for (gate, origin) in right.iter().zip(&mut origins).rev() {
                let fits = |&at: &usize| {
                    let is_alike = gate.wires.iter().all(|wire| left[at].wires.contains(wire));
                    left[at].kind == self.cnot && !is_kept[at] && (is_alike || !is_strict)
                };
                match (*origin, (0..left.len()).rfind(fits)) {
                    (Origin::New(Sort::Cnot), Some(at)) => {
                        *origin = Origin::Cnot(at, is_strict && gate.wires != left[at].wires);
                        is_kept[at] = true;
                    }
                    (Origin::Rz(at, _), _) => is_kept[at] = true,
                    _ => {}
                }
            }
        }
        let is_on = |gates: &[Pattern], wire| gates.iter().any(|gate| wires(gate).contains(&wire));
        let part = |(at, origin): (usize, Origin)| {
            let port = |wire| (wire, !is_on(&right[at + 1..], wire));
            let ports = wires(&right[at]).into_iter().map(port).collect();
            Part { origin, ports }
        };
        let cnots =
            |side: &[Pattern]| side.iter().filter(|gate| gate.kind == self.cnot).count() as i64;
        Script {
            gain: cnots(left) - cnots(right),
            rule,
            left: left.iter().map(wires).zip(is_kept).collect(),
            right: origins.into_iter().enumerate().map(part).collect(),
            emptied: Vec::from_iter((0..3).filter(|&at| is_on(left, at) && !is_on(right, at))),
        }
    }

    fn origin(self, left: &[Pattern], gate: &Pattern) -> Origin {
        let place = |variable| {
            let binds = |gate: &Pattern| gate.angle.as_variable() == Some(variable);
            left.iter().position(binds).expect("the left side binds it")
        };
        match (gate.angle.as_constant(), gate.angle.coefficients) {
            (Some(turns), _) => {
                let sort = self.sort_of(gate.kind, Some(turns));
                Origin::New(sort.expect("lemmas hold only the cast"))
            }
            (_, [factor, 0, ..]) => Origin::Rz(place(0), factor < 0),
            (_, [0, ..]) => Origin::Rz(place(1), false),
            _ => Origin::Sum,
        }
    }

    /// The left and right side of a lemma.
    #[rustfmt::skip]
    fn sides(self, lemma: Lemma) -> [Vec<Pattern>; 2] {
        let m = |wire| one(self.hadamard, AngleExpr::ZERO, wire);
        let f = |wire| one(self.flip, AngleExpr::ZERO, wire);
        let q = |wire, count: u64| one(self.rz, AngleExpr::from_turns(count * QUARTER), wire);
        let t = |wire, factors: [i8; 2]| {
            let mut angle = AngleExpr::ZERO;
            angle.coefficients[..2].copy_from_slice(&factors);
            one(self.rz, angle, wire)
        };
        let x = |from, to| two(self.cnot, from, to);
        let (a, b, cnot, back) = ([1, 0], [0, 1], x(0, 1), x(1, 0));
        let less_a_quarter = one(self.rz, AngleExpr { constant: 3 * QUARTER, ..t(0, a).angle }, 0);
        let swap = |after, before| [vec![cnot, back, cnot, after], vec![before, cnot, back, cnot]];
        match lemma {
            Lemma::DropZero => [vec![q(0, 0)], vec![]],
            Lemma::CancelHadamards => [vec![m(0), m(0)], vec![]],
            Lemma::CancelFlips => [vec![f(0), f(0)], vec![]],
            Lemma::MergeTurns => [vec![t(0, a), t(0, b)], vec![t(0, [1, 1])]],
            Lemma::SplitQuarter => [vec![t(0, a)], vec![less_a_quarter, q(0, 1)]],
            Lemma::FlipPastRz => [vec![f(0), t(0, a)], vec![t(0, [-1, 0]), f(0)]],
            Lemma::FlipPastHadamard => [vec![f(0), m(0)], vec![m(0), q(0, 2)]],
            Lemma::HalfPastHadamard => [vec![q(0, 2), m(0)], vec![m(0), f(0)]],
            Lemma::QuarterBetweenHadamards => [vec![m(0), q(0, 1), m(0)], vec![q(0, 3), m(0), q(0, 3)]],
            Lemma::ThreeQuartersBetweenHadamards => [vec![m(0), q(0, 3), m(0)], vec![q(0, 1), m(0), q(0, 1)]],
            Lemma::RzPastRz => [vec![t(0, a), t(0, b)], vec![t(0, b), t(0, a)]],
            Lemma::RzPastControl => [vec![t(0, a), cnot], vec![cnot, t(0, a)]],
            Lemma::ControlPastRz => [vec![cnot, t(0, a)], vec![t(0, a), cnot]],
            Lemma::FlipPastControl => [vec![f(0), cnot], vec![cnot, f(0), f(1)]],
            Lemma::FlipPastTarget => [vec![f(1), cnot], vec![cnot, f(1)]],
            Lemma::HalfPastTarget => [vec![q(1, 2), cnot], vec![cnot, q(0, 2), q(1, 2)]],
            Lemma::Reverse => [vec![cnot], vec![m(0), m(1), back, m(0), m(1)]],
            Lemma::Twist => [vec![cnot], vec![m(1), q(1, 1), m(1), cnot, m(1), q(1, 3), m(1)]],
            Lemma::ControlPastControl => [vec![cnot, x(0, 2)], vec![x(0, 2), cnot]],
            Lemma::TargetPastTarget => [vec![cnot, x(2, 1)], vec![x(2, 1), cnot]],
            Lemma::ControlPastTarget => [vec![x(1, 2), cnot], vec![cnot, x(0, 2), x(1, 2)]],
            Lemma::TargetPastControl => [vec![cnot, x(1, 2)], vec![x(0, 2), x(1, 2), cnot]],
            Lemma::Sprout => [vec![cnot, t(1, a)], vec![back, t(0, a), back, cnot]],
            Lemma::InsertAlike => [vec![cnot], vec![cnot, cnot, cnot]],
            Lemma::InsertSkew => [vec![cnot], vec![m(1), cnot, cnot, m(1), cnot]],
            Lemma::CancelCnots => [vec![cnot, cnot], vec![]],
            Lemma::MergeCnots => [vec![cnot, m(1), cnot], vec![q(1, 3), cnot, q(0, 1), q(1, 1), m(1)]],
            Lemma::MakeSwap => [vec![cnot, back], vec![back, cnot, back, cnot]],
            Lemma::ReverseSwap => [vec![cnot, back, cnot], vec![back, cnot, back]],
            Lemma::CancelSwaps => [vec![cnot, back, cnot, cnot, back, cnot], vec![]],
            Lemma::SwapControlPastHadamard => swap(m(0), m(1)),
            Lemma::SwapControlPastFlip => swap(f(0), f(1)),
            Lemma::SwapControlPastRz => swap(t(0, a), t(1, a)),
            Lemma::SwapControlPastControl => swap(x(0, 2), x(1, 2)),
            Lemma::SwapControlPastTarget => swap(x(2, 0), x(2, 1)),
            Lemma::SwapTargetPastHadamard => swap(m(1), m(0)),
            Lemma::SwapTargetPastFlip => swap(f(1), f(0)),
            Lemma::SwapTargetPastRz => swap(t(1, a), t(0, a)),
            Lemma::SwapTargetPastControl => swap(x(1, 2), x(0, 2)),
            Lemma::SwapTargetPastTarget => swap(x(2, 1), x(2, 0)),
        }
    }
}
