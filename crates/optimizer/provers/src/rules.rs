//! The rules that the provers use, found in the library by name or by their form.

use regraft_circuit::{Cost, Kind, Op};
use regraft_rules::{Library, Pattern, Rule, RuleIx};
use regraft_tile::faces::{ByFace, Face};

use crate::clifford::NetworkRules;
use crate::linear::LinearRules;

/// A quarter turn.
pub const QUARTER: u64 = 1 << 62;
/// An eighth of a turn.
pub const EIGHTH: u64 = 1 << 61;

pub struct ProverRules {
    /// Two gates that meet on one wire, the earlier first, change places.
    swaps: ByFace<ByFace<Option<RuleIx>>>,
    /// Two gates on the same wires become one or none. Filed under the later gate's first wire.
    merges: ByFace<ByFace<Option<RuleIx>>>,
    /// A gate does nothing.
    drops: Vec<(Op, RuleIx)>,
    pub gadgets: Option<GadgetRules>,
    pub linear: Option<LinearRules>,
    pub network: Option<NetworkRules>,
}

/// The rules for moving a rotation on a parity. They fix what the kinds do: `cnot` adds its first
/// wire to its second, `rz` is a phase that depends on one wire, and a flip inverts a wire.
#[derive(Clone, Copy)]
pub struct GadgetRules {
    pub cnot: Kind,
    pub rz: Kind,
    /// `cnot 0 1; rz 1 -> cnot 1 0; rz 0; cnot 1 0; cnot 0 1`
    pub sprout: RuleIx,
    /// `cnot 0 1; cnot 1 2 -> cnot 0 2; cnot 1 2; cnot 0 1`
    pub branch: RuleIx,
    /// `cnot 0 1; rz 1; cnot 0 1 -> cnot 1 0; rz 0; cnot 1 0`
    pub mirror: RuleIx,
    /// The flip's kind, and `flip 0; rz(a) 0 -> rz(-a) 0; flip 0`.
    pub flip: Option<(Kind, RuleIx)>,
    /// A Hadamard exchanges the axis that a CNOT's control keeps with that of its target.
    pub hadamard: Option<Kind>,
}

/// The rules for carrying a CNOT along both its wires. Each is by the side of the CNOT that is met.
#[derive(Clone, Copy)]
pub struct ShuttleRules {
    pub cnot: Kind,
    /// `cnot 0 1; cnot 1 2 -> cnot 0 2; cnot 1 2; cnot 0 1`, `cnot 1 2; cnot 0 1 -> cnot 0 1; cnot 0 2; cnot 1 2`
    pub copy: [RuleIx; 2],
}

/// The rules that move a CNOT past a flip of its control, which leaves one after its target.
#[derive(Clone, Copy)]
pub struct FlipRules {
    pub flip: Kind,
    /// Backwards and forwards.
    pub pass: [RuleIx; 2],
}

impl FlipRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        Some(Self {
            flip: kinds.flip?.0,
            pass: library.needs(["x_past_control", "control_past_x"])?,
        })
    }
}

impl ProverRules {
    pub fn new(library: &Library) -> Self {
        let gadgets = GadgetRules::find(library);
        let empty = ByFace::new(library, ByFace::new(library, None));
        let mut rules = Self {
            swaps: empty.clone(),
            merges: empty,
            drops: Vec::new(),
            gadgets,
            linear: gadgets.and_then(|kinds| LinearRules::find(library, kinds)),
            network: gadgets.and_then(|kinds| NetworkRules::find(library, kinds)),
        };
        for (ix, rule) in library.usable_rules() {
            match &rule.left[..] {
                [gate] if rule.right.is_empty() && gate.angle.as_constant().is_some() => {
                    rules.drops.push((gate.gate(&[]).op, ix));
                }
                [earlier, later] if holds_for_all_angles(library, rule) => {
                    let mut shared = meetings(earlier, later);
                    let (first, count) = (shared.next(), 1 + shared.count());
                    let Some([a, b]) = first else { continue };
                    if count == 1 && rule.right == [*later, *earlier] {
                        rules.swaps.entry(a).entry(b).get_or_insert(ix);
                    } else if rule.right.len() < 2
                        && [earlier.arity(), later.arity()] == [count; 2]
                        && rule.gain(library.gate_set()) > Cost::ZERO
                    {
                        rules.merges.entry(a).entry(b).get_or_insert(ix);
                    }
                }
                _ => {}
            }
        }
        rules
    }

    pub fn swap(&self, earlier: Face, later: Face) -> Option<RuleIx> {
        *self.swaps.get(earlier)?.get(later)?
    }

    /// Whether two gates that meet so can change places, whichever is first.
    pub fn commutes(&self, one: Face, other: Face) -> bool {
        self.swap(one, other).is_some() && self.swap(other, one).is_some()
    }

    pub fn merge(&self, earlier: Face, later: Face) -> Option<RuleIx> {
        *self.merges.get(earlier)?.get(later)?
    }

    pub fn drop(&self, op: &Op) -> Option<RuleIx> {
        let listed = self.drops.iter().find(|(idle, _)| idle == op);
        listed.map(|&(_, rule)| rule)
    }
}

impl ShuttleRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        Some(Self {
            cnot: kinds.cnot,
            copy: library.needs(["target_past_control", "control_past_target"])?,
        })
    }
}

impl GadgetRules {
    fn find(library: &Library) -> Option<Self> {
        let kind = |name| library.gate_set().kind(name);
        let [sprout, branch, mirror] =
            library.needs(["sprout", "target_past_control", "reverse_gadget"])?;
        Some(Self {
            cnot: kind("cx")?,
            rz: kind("rz")?,
            sprout,
            branch,
            mirror,
            hadamard: library.need("hh_past_cx").and(kind("h")),
            flip: kind("x").zip(library.need("x_past_rz")),
        })
    }
}

/// Whether each angle on the left is a variable of its own.
fn holds_for_all_angles(library: &Library, rule: &Rule) -> bool {
    let has_angle = |gate: &&Pattern| library.gate_set().has_angle(gate.kind);
    rule.left.iter().filter(has_angle).count() == rule.variables()
}

/// How the two gates meet on each wire that they share, in the order of the later one's ports.
fn meetings<'a>(earlier: &'a Pattern, later: &'a Pattern) -> impl Iterator<Item = [Face; 2]> + 'a {
    later.wires().iter().enumerate().filter_map(|(side, wire)| {
        let earlier_side = earlier.wires().iter().position(|other| other == wire)?;
        Some([(earlier.kind, earlier_side), (later.kind, side)])
    })
}
