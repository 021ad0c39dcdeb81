//! The rules that the first pass uses, found in the library by name or by their form.

use regraft_circuit::{Cost, Kind, Op};
use regraft_rules::{Library, Pattern, Rule, RuleIx};

use super::align::AlignRules;
use super::braid::BraidRules;
use super::carry::PauliRules;
use super::cz::CzRules;
use super::entanglers::HalvingRules;
use super::fan::TuckRules;
use super::frames::FrameRules;
use super::lanes::LaneRules;
use super::pair::PairRules;
use super::pieces::Reader;
use super::rzz::RzzRules;
use super::shallow::Shallow;
use super::spell::SpellRules;
use super::stack::StackRules;
use super::words::WordRules;
use crate::faces::{ByFace, Face};
use crate::prover::clifford::NetworkRules;
use crate::prover::linear::LinearRules;
use crate::shape::Tokened;
use crate::unswap::SwapRules;

/// A quarter turn.
pub(crate) const QUARTER: u64 = 1 << 62;

pub(crate) struct PassRules {
    /// Two gates that meet on one wire, the earlier first, change places.
    swaps: ByFace<ByFace<Option<RuleIx>>>,
    /// Two gates on the same wires become one or none. Filed under the later gate's first wire.
    merges: ByFace<ByFace<Option<RuleIx>>>,
    /// A gate does nothing.
    drops: Vec<(Op, RuleIx)>,
    pub(super) gadgets: Option<GadgetRules>,
    /// `cnot 0 2; cnot 1 2 -> cnot 0 1; cnot 1 2; cnot 0 1`
    pub(super) join: Option<RuleIx>,
    pub(crate) shuttle: Option<ShuttleRules>,
    pub(crate) linear: Option<LinearRules>,
    pub(super) cz: Option<CzRules>,
    pub(super) pair: Option<PairRules>,
    pub(super) paulis: Option<PauliRules>,
    pub(super) stack: Option<StackRules>,
    pub(super) lanes: Option<LaneRules>,
    pub(super) braid: Option<BraidRules>,
    pub(crate) network: Option<NetworkRules>,
    pub(super) tuck: Option<TuckRules>,
    pub(super) spell: Option<SpellRules>,
    pub(super) halving: Option<HalvingRules>,
    pub(crate) rzz: Option<RzzRules>,
    pub(super) frames: Option<FrameRules>,
    pub(super) shallow: Vec<Shallow>,
    pub(super) words: Option<WordRules>,
    pub(super) align: Option<AlignRules>,
    pub(super) unswap: Option<SwapRules>,
}

/// The rules for moving a rotation on a parity. They fix what the kinds do: `cnot` adds its first
/// wire to its second, `rz` is a phase that depends on one wire, and a flip inverts a wire.
#[derive(Clone, Copy)]
pub(crate) struct GadgetRules {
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
pub(crate) struct ShuttleRules {
    pub cnot: Kind,
    /// `cnot 0 1; cnot 1 2 -> cnot 0 2; cnot 1 2; cnot 0 1`, `cnot 1 2; cnot 0 1 -> cnot 0 1; cnot 0 2; cnot 1 2`
    pub copy: [RuleIx; 2],
}

impl PassRules {
    pub fn new(library: &Library) -> Self {
        let gadgets = GadgetRules::find(library);
        let join = gadgets.and(library.need("join_targets"));
        let empty = ByFace::new(library, ByFace::new(library, None));
        let mut rules = Self {
            swaps: empty.clone(),
            merges: empty,
            drops: Vec::new(),
            gadgets,
            join,
            shuttle: gadgets.and_then(|kinds| ShuttleRules::find(library, kinds)),
            linear: gadgets.and_then(|kinds| LinearRules::find(library, kinds)),
            cz: gadgets.and_then(|kinds| CzRules::find(library, kinds)),
            pair: gadgets.and(PairRules::find(library)),
            paulis: gadgets.and_then(|kinds| PauliRules::find(library, kinds)),
            stack: gadgets.and(StackRules::find(library)),
            lanes: gadgets.and_then(|kinds| LaneRules::find(library, kinds)),
            braid: gadgets.and_then(|kinds| BraidRules::find(library, kinds)),
            network: gadgets.and_then(|kinds| NetworkRules::find(library, kinds)),
            tuck: gadgets.and_then(|kinds| TuckRules::find(library, kinds)),
            spell: gadgets.and_then(|kinds| SpellRules::find(library, kinds)),
            halving: HalvingRules::find(library),
            rzz: RzzRules::find(library),
            frames: FrameRules::find(library),
            shallow: gadgets.map_or_else(Vec::new, |kinds| Shallow::find(library, kinds)),
            words: WordRules::find(library),
            align: gadgets.and_then(|kinds| AlignRules::find(library, kinds)),
            unswap: SwapRules::find(library),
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

    pub(super) fn reader<'a>(&self, tile: &'a Tokened) -> Option<Reader<'a>> {
        self.gadgets.map(|rules| Reader { tile, rules })
    }

    pub(crate) fn swap(&self, earlier: Face, later: Face) -> Option<RuleIx> {
        *self.swaps.get(earlier)?.get(later)?
    }

    /// Whether two gates that meet so can change places, whichever is first.
    pub(crate) fn commutes(&self, one: Face, other: Face) -> bool {
        self.swap(one, other).is_some() && self.swap(other, one).is_some()
    }

    pub(crate) fn merge(&self, earlier: Face, later: Face) -> Option<RuleIx> {
        *self.merges.get(earlier)?.get(later)?
    }

    pub(super) fn drop(&self, op: &Op) -> Option<RuleIx> {
        let listed = self.drops.iter().find(|(idle, _)| idle == op);
        listed.map(|&(_, rule)| rule)
    }
}

impl ShuttleRules {
    pub(crate) fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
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

/// The rule or lemma for a need, with its gates.
pub(super) fn named(library: &Library, name: &str) -> Option<(RuleIx, Rule)> {
    let index = library.need(name)?;
    Some((index, library.rule(index)?.clone()))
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
