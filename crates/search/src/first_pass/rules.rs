//! The rules that the first pass uses, recognised in the library by their form.

use regraft_circuit::{Cost, Kind, Op};
use regraft_rules::{AngleExpr, Library, Pattern, Rule, RuleIx};

use super::align::AlignRules;
use super::braid::BraidRules;
use super::carry::{FlipRules, PauliRules};
use super::cz::CzRules;
use super::entanglers::HalvingRules;
use super::fan::TuckRules;
use super::frames::FrameRules;
use super::lanes::LaneRules;
use super::pair::PairRules;
use super::pieces::Reader;
use super::shallow::Shallow;
use super::spell::SpellRules;
use super::stack::StackRules;
use super::syndrome::SyndromeRules;
use super::words::WordRules;
use crate::forms::{ByFace, Face, Forms, one, two};
use crate::prover::clifford::NetworkRules;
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
    pub(super) reroute: Option<SyndromeRules>,
    pub(super) cz: Option<CzRules>,
    pub(super) pair: Option<PairRules>,
    pub(super) paulis: Option<PauliRules>,
    pub(crate) flips: Option<FlipRules>,
    pub(super) stack: Option<StackRules>,
    pub(super) lanes: Option<LaneRules>,
    pub(super) braid: Option<BraidRules>,
    pub(crate) network: Option<NetworkRules>,
    pub(super) tuck: Option<TuckRules>,
    pub(super) spell: Option<SpellRules>,
    pub(super) halving: Option<HalvingRules>,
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
    /// `cnot 0 2; cnot 1 2 -> cnot 0 1; cnot 1 2; cnot 0 1`, `cnot 0 1; cnot 0 2 -> cnot 1 2; cnot 0 1; cnot 1 2`
    pub launch: [RuleIx; 2],
    /// `cnot 0 1; cnot 1 2 -> cnot 0 2; cnot 1 2; cnot 0 1`, `cnot 1 2; cnot 0 1 -> cnot 0 1; cnot 0 2; cnot 1 2`
    pub copy: [RuleIx; 2],
}

impl PassRules {
    pub fn new(library: &Library) -> Self {
        let forms = Forms::new(library);
        let gadgets = GadgetRules::find(library, &forms);
        let join = gadgets.and_then(|gadgets| {
            let x = |from, to| two(gadgets.cnot, from, to);
            forms.get(&[x(0, 2), x(1, 2)], &[x(0, 1), x(1, 2), x(0, 1)])
        });
        let empty = ByFace::new(library, ByFace::new(library, None));
        let mut rules = Self {
            swaps: empty.clone(),
            merges: empty,
            drops: Vec::new(),
            gadgets,
            join,
            shuttle: gadgets
                .zip(join)
                .and_then(|(GadgetRules { cnot, branch, .. }, join)| {
                    let x = |from, to| two(cnot, from, to);
                    let launch = forms.get(&[x(0, 1), x(0, 2)], &[x(1, 2), x(0, 1), x(1, 2)])?;
                    let copy = forms.get(&[x(1, 2), x(0, 1)], &[x(0, 1), x(0, 2), x(1, 2)])?;
                    Some(ShuttleRules {
                        cnot,
                        launch: [join, launch],
                        copy: [branch, copy],
                    })
                }),
            reroute: gadgets.and_then(|kinds| SyndromeRules::find(&forms, kinds)),
            cz: gadgets.and_then(|kinds| CzRules::find(&forms, kinds)),
            pair: gadgets.and_then(|kinds| PairRules::find(&forms, kinds)),
            paulis: gadgets.and_then(|kinds| PauliRules::find(&forms, kinds)),
            flips: gadgets.and_then(|kinds| FlipRules::find(&forms, kinds)),
            stack: gadgets.and_then(|kinds| StackRules::find(&forms, kinds)),
            lanes: gadgets.and_then(|kinds| LaneRules::find(&forms, kinds)),
            braid: gadgets.and_then(|kinds| BraidRules::find(&forms, kinds)),
            network: gadgets.and_then(|kinds| NetworkRules::find(library, &forms, kinds)),
            tuck: gadgets.and_then(|kinds| TuckRules::find(&forms, kinds)),
            spell: gadgets.and_then(|kinds| SpellRules::find(&forms, kinds)),
            halving: HalvingRules::find(library),
            frames: FrameRules::find(library),
            shallow: gadgets.map_or_else(Vec::new, |kinds| Shallow::find(&forms, kinds)),
            words: WordRules::find(library, &forms),
            align: gadgets.and_then(|kinds| AlignRules::find(library, &forms, kinds)),
            unswap: SwapRules::find(library, &forms),
        };
        for (ix, rule) in (0..).map(RuleIx).zip(library.unfused_rules()) {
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
    pub(super) fn commutes(&self, one: Face, other: Face) -> bool {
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

impl GadgetRules {
    fn find(library: &Library, forms: &Forms) -> Option<Self> {
        let listed = |left: &[Pattern], right: &[Pattern]| forms.get(left, right);
        let kinds = || library.gate_set().kinds();
        let a = AngleExpr::variable(0);
        let minus_a = AngleExpr {
            coefficients: a.coefficients.map(|factor| -factor),
            ..a
        };
        kinds()
            .flat_map(|cnot| kinds().map(move |rz| (cnot, rz)))
            .find_map(|(cnot, rz)| {
                let x = |from, to| two(cnot, from, to);
                let t = |wire| one(rz, a, wire);
                Some(Self {
                    cnot,
                    rz,
                    sprout: listed(&[x(0, 1), t(1)], &[x(1, 0), t(0), x(1, 0), x(0, 1)])?,
                    branch: listed(&[x(0, 1), x(1, 2)], &[x(0, 2), x(1, 2), x(0, 1)])?,
                    mirror: listed(&[x(0, 1), t(1), x(0, 1)], &[x(1, 0), t(0), x(1, 0)])?,
                    hadamard: kinds().find(|&kind| {
                        let [a, b] = [0, 1].map(|wire| one(kind, AngleExpr::ZERO, wire));
                        listed(&[a, b, x(0, 1)], &[x(1, 0), a, b]).is_some()
                    }),
                    flip: kinds().find_map(|kind| {
                        let flip = one(kind, AngleExpr::ZERO, 0);
                        Some((kind, listed(&[flip, t(0)], &[one(rz, minus_a, 0), flip])?))
                    }),
                })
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
