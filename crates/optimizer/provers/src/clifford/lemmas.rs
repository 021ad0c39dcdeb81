//! The rules that the Clifford prover's proofs are made of.

use regraft_circuit::Kind;
use regraft_diff::graph::Node;
use regraft_rules::{Library, Pattern, RuleIx};
use regraft_tile::shape::Tokened;
use strum::VariantArray;

use super::idle_pair::IdlePairRules;
use super::shortcuts::Shortcuts;
use super::sort::Sort;
use crate::rules::{GadgetRules, QUARTER};

/// A rule that the proof needs. A *control* is a CNOT's first port,
/// and a *target* its second.
#[derive(Clone, Copy, Debug, VariantArray)]
pub enum Lemma {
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
pub struct Cast {
    pub hadamard: Kind,
    pub flip: Kind,
    pub rz: Kind,
    pub cnot: Kind,
}

/// Where a gate of a lemma's right side comes from.
#[derive(Clone, Copy)]
pub enum Origin {
    New(Sort),
    /// It continues the left side's CNOT at this place, with its ports exchanged or not.
    Cnot(usize, bool),
    /// A turn by the angle of the left side's turn at this place, or by its opposite, and some more quarters.
    Rz {
        at: usize,
        is_opposite: bool,
        quarters: u8,
    },
    /// A turn by the sum of the left side's two angles.
    Sum,
}

/// A gate of a lemma.
pub struct Part {
    pub origin: Origin,
    /// For each port, its wire, and whether no gate of that side follows it there.
    pub ports: Vec<(usize, bool)>,
}

pub struct Script {
    pub rule: RuleIx,
    /// The wires of each gate of the left side, and whether the right side continues the gate.
    pub left: Vec<(Vec<usize>, bool)>,
    pub right: Vec<Part>,
    /// The wires that only the left side has gates on.
    pub emptied: Vec<usize>,
    /// The CNOTs that it removes.
    pub gain: i64,
}

pub struct NetworkRules {
    pub cast: Cast,
    scripts: Vec<Script>,
    pub(super) shortcuts: Shortcuts,
    pub(super) idle: IdlePairRules,
}

impl NetworkRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        let cast = Cast {
            hadamard: kinds.hadamard?,
            flip: kinds.flip?.0,
            rz: kinds.rz,
            cnot: kinds.cnot,
        };
        let script = |lemma: &Lemma| cast.named(library, lemma.name());
        let scripts = Lemma::VARIANTS.iter().map(script).collect::<Option<_>>()?;
        let shortcuts = Shortcuts::find(library, cast);
        Some(Self {
            cast,
            scripts,
            shortcuts,
            idle: IdlePairRules::find(library, cast)?,
        })
    }

    #[inline]
    pub(crate) fn script(&self, lemma: Lemma) -> &Script {
        &self.scripts[lemma as usize]
    }
}

impl Cast {
    /// The script for the need with this name.
    pub fn named(self, library: &Library, name: &str) -> Option<Script> {
        let index = library.need(name)?;
        let rule = library.rule(index)?;
        Some(self.script(index, &rule.left, &rule.right))
    }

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
                    (Origin::Rz { at, .. }, _) => is_kept[at] = true,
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
        let rz = |variable, is_opposite| Origin::Rz {
            at: place(variable),
            is_opposite,
            quarters: (gate.angle.constant / QUARTER) as u8,
        };
        match (gate.angle.as_constant(), gate.angle.coefficients) {
            (Some(turns), _) => {
                let sort = self.sort_of(gate.kind, Some(turns));
                Origin::New(sort.expect("lemmas hold only the cast"))
            }
            (_, [factor, 0, ..]) => rz(0, factor < 0),
            (_, [0, ..]) => rz(1, false),
            _ => Origin::Sum,
        }
    }
}

impl Lemma {
    /// Its name among the search's needs.
    fn name(self) -> &'static str {
        match self {
            Self::DropZero => "drop_zero",
            Self::CancelHadamards => "cancel_h",
            Self::CancelFlips => "cancel_x",
            Self::MergeTurns => "merge_rz",
            Self::SplitQuarter => "split_s",
            Self::FlipPastRz => "x_past_rz",
            Self::FlipPastHadamard => "x_past_h",
            Self::HalfPastHadamard => "z_past_h",
            Self::QuarterBetweenHadamards => "h_s_h",
            Self::ThreeQuartersBetweenHadamards => "h_sdg_h",
            Self::RzPastRz => "rz_past_rz",
            Self::RzPastControl => "rz_past_control",
            Self::ControlPastRz => "control_past_rz",
            Self::FlipPastControl => "x_past_control",
            Self::FlipPastTarget => "x_past_target",
            Self::HalfPastTarget => "z_past_target",
            Self::Reverse => "reverse_cx",
            Self::Twist => "twist_target",
            Self::ControlPastControl => "control_past_control",
            Self::TargetPastTarget => "target_past_target",
            Self::ControlPastTarget => "control_past_target",
            Self::TargetPastControl => "target_past_control",
            Self::Sprout => "sprout",
            Self::InsertAlike => "triple_cx",
            Self::InsertSkew => "insert_skew_pair",
            Self::CancelCnots => "cancel_cx",
            Self::MergeCnots => "merge_cx",
            Self::MakeSwap => "make_swap",
            Self::ReverseSwap => "reverse_swap",
            Self::CancelSwaps => "cancel_swaps",
            Self::SwapControlPastHadamard => "swap_past_h_0",
            Self::SwapControlPastFlip => "swap_past_x_0",
            Self::SwapControlPastRz => "swap_past_rz_0",
            Self::SwapControlPastControl => "swap_past_control_0",
            Self::SwapControlPastTarget => "swap_past_target_0",
            Self::SwapTargetPastHadamard => "swap_past_h_1",
            Self::SwapTargetPastFlip => "swap_past_x_1",
            Self::SwapTargetPastRz => "swap_past_rz_1",
            Self::SwapTargetPastControl => "swap_past_control_1",
            Self::SwapTargetPastTarget => "swap_past_target_1",
        }
    }
}
