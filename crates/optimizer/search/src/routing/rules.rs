//! The rules that prove a routing.

use regraft_circuit::Kind;
use regraft_passes::rzz::RzzRules;
use regraft_passes::unswap::SwapRules;
use regraft_route::Kinds;
use regraft_rules::{Library, RuleIx};

/// The ports that a wire can meet, as indices into the tables of [`RoutingRules`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Face {
    Control,
    Target,
    Rz,
    Flip,
    Hadamard,
}

pub(crate) struct RoutingRules {
    pub(super) kinds: Kinds,
    pub(super) swaps: SwapRules,
    /// `cx 0 1 -> cx 0 1; cx 0 1; cx 0 1`, and `cx 0 1 -> cx 1 0; cx 1 0; cx 0 1`
    pub(super) spawn: [RuleIx; 2],
    pub(super) cancel_cnots: RuleIx,
    pub(super) cancel_hadamards: RuleIx,
    /// By face: an idle pair's control goes forwards past it, and backwards.
    pub(super) idle_pair_past: [[RuleIx; 2]; 5],
    /// By side: the control goes from before that port of a CNOT to before the other.
    pub(super) idle_pair_slides: [RuleIx; 2],
    /// By the side of a CNOT, and the face before it: they change places. An H lies between if the
    /// face keeps the other axis.
    pub(super) exchange: [[RuleIx; 4]; 2],
    /// `cx 0 1; rz 1; cx 0 1 -> cx 1 0; rz 0; cx 1 0`
    pub(super) turn_gadget: RuleIx,
    /// `cx 0 1; cx 0 2 -> cx 1 2; cx 0 1; cx 1 2`
    pub(super) bridge: RuleIx,
    /// A bridge becomes one CNOT, by the side of its first that the bridged qubit is on.
    pub(super) unbridge: [RuleIx; 2],
}

impl RoutingRules {
    pub(super) fn face(&self, kind: Kind, side: usize) -> Option<Face> {
        let faces = [
            (self.kinds.cnot, [Face::Control, Face::Target][side]),
            (self.kinds.hadamard, Face::Hadamard),
            (self.kinds.rz, Face::Rz),
            (self.kinds.flip, Face::Flip),
        ];
        faces.iter().find(|it| it.0 == kind).map(|it| it.1)
    }

    pub fn find(library: &Library) -> Option<Self> {
        let need = |name: &str| library.need(name);
        let all = |names: [&str; 4]| {
            Some([
                need(names[0])?,
                need(names[1])?,
                need(names[2])?,
                need(names[3])?,
            ])
        };
        let past = |face: &str| {
            let forwards = need(&format!("idle_pair_past_{face}"))?;
            Some([forwards, need(&format!("{face}_past_idle_pair"))?])
        };
        let idle_pair_past = [
            past("control")?,
            past("target")?,
            past("rz")?,
            past("x")?,
            past("h")?,
        ];
        let kind = |face: Face| Some(library.rule(idle_pair_past[face as usize][1])?.left[0].kind);
        Some(Self {
            kinds: Kinds {
                cnot: kind(Face::Control)?,
                hadamard: kind(Face::Hadamard)?,
                rz: kind(Face::Rz)?,
                flip: kind(Face::Flip)?,
                has_rzz: RzzRules::find(library).is_some(),
            },
            swaps: SwapRules::find(library)?,
            spawn: [need("spawn_idle_pair")?, need("spawn_opposed_idle_pair")?],
            cancel_cnots: need("drop_idle_pair")?,
            cancel_hadamards: need("drop_h_pair")?,
            idle_pair_past,
            idle_pair_slides: [
                need("idle_pair_slides_control")?,
                need("idle_pair_slides_target")?,
            ],
            exchange: [
                all([
                    "control_before_control",
                    "control_before_target",
                    "control_before_rz",
                    "control_before_x",
                ])?,
                all([
                    "target_before_control",
                    "target_before_target",
                    "target_before_rz",
                    "target_before_x",
                ])?,
            ],
            turn_gadget: need("turn_gadget")?,
            bridge: need("bridge")?,
            unbridge: [
                need("unbridge_target_first")?,
                need("unbridge_control_first")?,
            ],
        })
    }
}
