//! The rules that the proof of a network is made of, recognised in the library by their form.

use regraft_circuit::Kind;
use regraft_diff::graph::Node;
use regraft_rules::{AngleExpr, Library, Pattern, RuleIx};
use strum::VariantArray;

use super::program::Sort;
use super::shortcuts::Shortcuts;
use crate::first_pass::rules::{GadgetRules, QUARTER};
use crate::forms::{Forms, one, two};
use crate::shape::Tokened;

/// A rule that the proof needs. [`Cast::sides`] spells each out. A *control* is an xor's first port,
/// and a *target* its second.
#[derive(Clone, Copy, Debug, VariantArray)]
pub(super) enum Lemma {
    DropZero,
    CancelMirrors,
    CancelFlips,
    MergeTurns,
    SplitQuarter,
    FlipPastTurn,
    FlipPastMirror,
    HalfPastMirror,
    QuarterBetweenMirrors,
    ThreeQuartersBetweenMirrors,
    TurnPastTurn,
    TurnPastControl,
    ControlPastTurn,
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
    CancelXors,
    MergeXors,
    MakeSwap,
    ReverseSwap,
    CancelSwaps,
    /// These two name the swap's wire by the port that its last xor has there.
    SwapControlPastMirror,
    SwapControlPastFlip,
    SwapControlPastTurn,
    SwapControlPastControl,
    SwapControlPastTarget,
    SwapTargetPastMirror,
    SwapTargetPastFlip,
    SwapTargetPastTurn,
    SwapTargetPastControl,
    SwapTargetPastTarget,
}

/// The kind of gate that plays each part.
#[derive(Clone, Copy)]
pub(super) struct Cast {
    pub mirror: Kind,
    flip: Kind,
    turn: Kind,
    pub xor: Kind,
}

/// Where a gate of a lemma's right side comes from.
#[derive(Clone, Copy)]
pub(super) enum Origin {
    New(Sort),
    /// It continues the left side's xor at this place, with its ports exchanged or not.
    Xor(usize, bool),
    /// A turn by the angle of the left side's turn at this place, or by its opposite.
    Turn(usize, bool),
    /// A turn by the sum of the left side's two angles.
    Sum,
}

/// A gate of a lemma.
pub(super) struct Part {
    pub origin: Origin,
    /// For each port, its wire, and whether no gate of that side follows it there.
    pub ports: Vec<(usize, bool)>,
}

pub(super) struct Script {
    pub rule: RuleIx,
    /// The wires of each gate of the left side, and whether the right side continues the gate.
    pub left: Vec<(Vec<usize>, bool)>,
    pub right: Vec<Part>,
    /// The wires that only the left side has gates on.
    pub emptied: Vec<usize>,
    /// The xors that it removes.
    pub gain: i64,
}

pub(crate) struct NetworkRules {
    pub(super) cast: Cast,
    scripts: Vec<Script>,
    pub(super) shortcuts: Shortcuts,
}

impl NetworkRules {
    pub(in crate::first_pass) fn find(
        library: &Library,
        forms: &Forms,
        kinds: GadgetRules,
    ) -> Option<Self> {
        let cast = Cast {
            mirror: kinds.frame?,
            flip: kinds.flip?.0,
            turn: kinds.turn,
            xor: kinds.xor,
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
    pub(super) fn script(&self, lemma: Lemma) -> &Script {
        &self.scripts[lemma as usize]
    }
}

impl Cast {
    /// `None` for a gate that has no part in a network.
    #[inline]
    pub fn sort(self, tile: &Tokened, node: Node) -> Option<Sort> {
        let token = tile.token(node);
        let is_letter = token.kind() == self.turn && token.is_quarter_turns();
        let turns = is_letter.then(|| tile.graph.op(node).angle.as_turns());
        self.sort_of(token.kind(), turns.flatten())
    }

    #[inline]
    pub fn sort_of(self, kind: Kind, turns: Option<u64>) -> Option<Sort> {
        let quarters = turns.map(|turns| (turns / QUARTER) as u8);
        match kind {
            _ if kind == self.xor => Some(Sort::Xor),
            _ if kind == self.turn => Some(quarters.map_or(Sort::Rotation, Sort::Quarters)),
            _ if kind == self.mirror => Some(Sort::Mirror),
            _ => (kind == self.flip).then_some(Sort::Flip),
        }
    }

    pub fn script(self, rule: RuleIx, left: &[Pattern], right: &[Pattern]) -> Script {
        let wires = |gate: &Pattern| Vec::from_iter(gate.wires().iter().map(|&w| usize::from(w)));
        let mut origins: Vec<Origin> = right.iter().map(|gate| self.origin(left, gate)).collect();
        // The last xors on a pair of wires continue each other. Then any that has changed wires does.
        let mut is_kept = vec![false; left.len()];
        for is_strict in [true, false] {
            for (gate, origin) in right.iter().zip(&mut origins).rev() {
                let fits = |&at: &usize| {
                    let is_alike = gate.wires.iter().all(|wire| left[at].wires.contains(wire));
                    left[at].kind == self.xor && !is_kept[at] && (is_alike || !is_strict)
                };
                match (*origin, (0..left.len()).rfind(fits)) {
                    (Origin::New(Sort::Xor), Some(at)) => {
                        *origin = Origin::Xor(at, is_strict && gate.wires != left[at].wires);
                        is_kept[at] = true;
                    }
                    (Origin::Turn(at, _), _) => is_kept[at] = true,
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
        let xors =
            |side: &[Pattern]| side.iter().filter(|gate| gate.kind == self.xor).count() as i64;
        Script {
            gain: xors(left) - xors(right),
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
            (_, [factor, 0, ..]) => Origin::Turn(place(0), factor < 0),
            (_, [0, ..]) => Origin::Turn(place(1), false),
            _ => Origin::Sum,
        }
    }

    /// The left and right side of a lemma.
    #[rustfmt::skip]
    fn sides(self, lemma: Lemma) -> [Vec<Pattern>; 2] {
        let m = |wire| one(self.mirror, AngleExpr::ZERO, wire);
        let f = |wire| one(self.flip, AngleExpr::ZERO, wire);
        let q = |wire, count: u64| one(self.turn, AngleExpr::from_turns(count * QUARTER), wire);
        let t = |wire, factors: [i8; 2]| {
            let mut angle = AngleExpr::ZERO;
            angle.coefficients[..2].copy_from_slice(&factors);
            one(self.turn, angle, wire)
        };
        let x = |from, to| two(self.xor, from, to);
        let (a, b, xor, back) = ([1, 0], [0, 1], x(0, 1), x(1, 0));
        let less_a_quarter = one(self.turn, AngleExpr { constant: 3 * QUARTER, ..t(0, a).angle }, 0);
        let swap = |after, before| [vec![xor, back, xor, after], vec![before, xor, back, xor]];
        match lemma {
            Lemma::DropZero => [vec![q(0, 0)], vec![]],
            Lemma::CancelMirrors => [vec![m(0), m(0)], vec![]],
            Lemma::CancelFlips => [vec![f(0), f(0)], vec![]],
            Lemma::MergeTurns => [vec![t(0, a), t(0, b)], vec![t(0, [1, 1])]],
            Lemma::SplitQuarter => [vec![t(0, a)], vec![less_a_quarter, q(0, 1)]],
            Lemma::FlipPastTurn => [vec![f(0), t(0, a)], vec![t(0, [-1, 0]), f(0)]],
            Lemma::FlipPastMirror => [vec![f(0), m(0)], vec![m(0), q(0, 2)]],
            Lemma::HalfPastMirror => [vec![q(0, 2), m(0)], vec![m(0), f(0)]],
            Lemma::QuarterBetweenMirrors => [vec![m(0), q(0, 1), m(0)], vec![q(0, 3), m(0), q(0, 3)]],
            Lemma::ThreeQuartersBetweenMirrors => [vec![m(0), q(0, 3), m(0)], vec![q(0, 1), m(0), q(0, 1)]],
            Lemma::TurnPastTurn => [vec![t(0, a), t(0, b)], vec![t(0, b), t(0, a)]],
            Lemma::TurnPastControl => [vec![t(0, a), xor], vec![xor, t(0, a)]],
            Lemma::ControlPastTurn => [vec![xor, t(0, a)], vec![t(0, a), xor]],
            Lemma::FlipPastControl => [vec![f(0), xor], vec![xor, f(0), f(1)]],
            Lemma::FlipPastTarget => [vec![f(1), xor], vec![xor, f(1)]],
            Lemma::HalfPastTarget => [vec![q(1, 2), xor], vec![xor, q(0, 2), q(1, 2)]],
            Lemma::Reverse => [vec![xor], vec![m(0), m(1), back, m(0), m(1)]],
            Lemma::Twist => [vec![xor], vec![m(1), q(1, 1), m(1), xor, m(1), q(1, 3), m(1)]],
            Lemma::ControlPastControl => [vec![xor, x(0, 2)], vec![x(0, 2), xor]],
            Lemma::TargetPastTarget => [vec![xor, x(2, 1)], vec![x(2, 1), xor]],
            Lemma::ControlPastTarget => [vec![x(1, 2), xor], vec![xor, x(0, 2), x(1, 2)]],
            Lemma::TargetPastControl => [vec![xor, x(1, 2)], vec![x(0, 2), x(1, 2), xor]],
            Lemma::Sprout => [vec![xor, t(1, a)], vec![back, t(0, a), back, xor]],
            Lemma::InsertAlike => [vec![xor], vec![xor, xor, xor]],
            Lemma::InsertSkew => [vec![xor], vec![m(1), xor, xor, m(1), xor]],
            Lemma::CancelXors => [vec![xor, xor], vec![]],
            Lemma::MergeXors => [vec![xor, m(1), xor], vec![q(1, 3), xor, q(0, 1), q(1, 1), m(1)]],
            Lemma::MakeSwap => [vec![xor, back], vec![back, xor, back, xor]],
            Lemma::ReverseSwap => [vec![xor, back, xor], vec![back, xor, back]],
            Lemma::CancelSwaps => [vec![xor, back, xor, xor, back, xor], vec![]],
            Lemma::SwapControlPastMirror => swap(m(0), m(1)),
            Lemma::SwapControlPastFlip => swap(f(0), f(1)),
            Lemma::SwapControlPastTurn => swap(t(0, a), t(1, a)),
            Lemma::SwapControlPastControl => swap(x(0, 2), x(1, 2)),
            Lemma::SwapControlPastTarget => swap(x(2, 0), x(2, 1)),
            Lemma::SwapTargetPastMirror => swap(m(1), m(0)),
            Lemma::SwapTargetPastFlip => swap(f(1), f(0)),
            Lemma::SwapTargetPastTurn => swap(t(1, a), t(0, a)),
            Lemma::SwapTargetPastControl => swap(x(1, 2), x(0, 2)),
            Lemma::SwapTargetPastTarget => swap(x(2, 1), x(2, 0)),
        }
    }
}
