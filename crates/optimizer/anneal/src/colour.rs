//! Which gates commute, as far as the library's two-gate swaps can prove it.

use bytemuck::Zeroable;
use regraft_circuit::Kind;
use regraft_rules::{AngleExpr, Library, Pattern, Rule, RuleIx};
use rustc_hash::FxHashMap;

/// A class of ports. Two gates commute when they have one colour on every wire that they share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Zeroable)]
pub(crate) struct Colour(u16);

impl Colour {
    /// The colour of a port that commutes with nothing, not even its like.
    pub const RIGID: Colour = Colour(0);

    /// Whether ports of these colours may pass each other.
    #[inline]
    pub fn mixes_with(self, other: Colour) -> bool {
        (self == other) & (self != Colour::RIGID)
    }
}

/// How two gates stand: for each port of the later one, the port of the earlier one on its wire.
pub(crate) type Contact = [Option<u8>; 2];

/// The contact between two gates on these wires.
pub(crate) fn contact<W: PartialEq>(earlier: &[W], later: &[W]) -> Contact {
    [0, 1].map(|port| {
        let wire = later.get(port)?;
        earlier
            .iter()
            .position(|other| other == wire)
            .map(|port| port as u8)
    })
}

/// The colour of every port, and the listed rules that swap commuting gates.
pub(crate) struct Colours {
    by_kind: [[Colour; 2]; 256],
    swaps: FxHashMap<(Kind, Kind, Contact), RuleIx>,
}

impl Colours {
    /// Gives each port the first colour with whose ports all its swaps are listed.
    pub fn new(library: &Library) -> Self {
        let mut colours = Self {
            by_kind: [[Colour::RIGID; 2]; 256],
            swaps: FxHashMap::default(),
        };
        for (index, rule) in library.usable_rules() {
            if let Some(key) = swap_of(library, rule) {
                colours.swaps.entry(key).or_insert(index);
            }
        }
        let mut used = 0;
        // A gate with few swaps listed must not part two that the search relies on.
        for kind in library.kinds_by_use() {
            for port in 0..library.gate_set().arity(kind) {
                let fits = (1..=used + 1).find(|&colour| {
                    colours.by_kind[usize::from(kind.0)][port] = Colour(colour);
                    colours.has_all_swaps(library, kind)
                });
                colours.by_kind[usize::from(kind.0)][port] = fits.map_or(Colour::RIGID, Colour);
                used = used.max(fits.unwrap_or(0));
            }
        }
        colours
    }

    /// The colours of a gate's ports.
    #[inline]
    pub fn of(&self, kind: Kind) -> [Colour; 2] {
        self.by_kind[usize::from(kind.0)]
    }

    /// Whether two gates that stand so may pass each other.
    pub fn commute(&self, earlier: Kind, later: Kind, contact: Contact) -> bool {
        contact.iter().zip(self.of(later)).all(|(port, colour)| {
            port.is_none_or(|port| colour.mixes_with(self.of(earlier)[usize::from(port)]))
        })
    }

    /// The rule that swaps two commuting gates. Two copies of one gate need none.
    pub fn swap(&self, earlier: Kind, later: Kind, contact: Contact) -> Option<RuleIx> {
        self.swaps.get(&(earlier, later, contact)).copied()
    }

    /// Whether every swap that the colours claim for `kind` can be proved.
    fn has_all_swaps(&self, library: &Library, kind: Kind) -> bool {
        let gates = library.gate_set();
        let provable = |earlier: Kind, later: Kind, wires: &[u8; 2]| {
            let earlier_wires = &[0, 1][..gates.arity(earlier)];
            let later_wires = &wires[..gates.arity(later)];
            let contact = contact(earlier_wires, later_wires);
            let twins = earlier == later && earlier_wires == later_wires && !gates.has_angle(later);
            twins
                || contact == [None; 2]
                || !self.commute(earlier, later, contact)
                || self.swap(earlier, later, contact).is_some()
        };
        let placings = [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]];
        gates.kinds().all(|other| {
            placings
                .iter()
                .all(|wires| provable(kind, other, wires) && provable(other, kind, wires))
        })
    }
}

/// The gates that `rule` swaps, if it only swaps two gates, whatever their angles.
fn swap_of(library: &Library, rule: &Rule) -> Option<(Kind, Kind, Contact)> {
    let ([a, b], [c, d]) = (&rule.left[..], &rule.right[..]) else {
        return None;
    };
    let general = |gate: &Pattern| {
        !library.gate_set().has_angle(gate.kind) || gate.angle.as_variable().is_some()
    };
    let unrelated = a.angle != b.angle || a.angle == AngleExpr::ZERO;
    (a == d && b == c && a != b && general(a) && general(b) && unrelated)
        .then(|| (a.kind, b.kind, contact(a.wires(), b.wires())))
}
