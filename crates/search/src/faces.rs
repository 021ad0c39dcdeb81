//! Looking a rule up by its two sides, however its wires are numbered.

use regraft_circuit::Kind;
use regraft_rules::{AngleExpr, Library, Pattern, RuleIx};
use rustc_hash::FxHashMap;

pub(crate) struct Forms(FxHashMap<[Vec<Pattern>; 2], RuleIx>);

impl Forms {
    pub fn new(library: &Library) -> Self {
        let rules = (0..).map(RuleIx).zip(library.unfused_rules());
        let forms = rules.map(|(ix, rule)| (form(&rule.left, &rule.right), ix));
        Self(forms.collect())
    }

    /// The rule with these gates in this order.
    pub fn get(&self, left: &[Pattern], right: &[Pattern]) -> Option<RuleIx> {
        self.0.get(&form(left, right)).copied()
    }
}

pub(crate) fn one(kind: Kind, angle: AngleExpr, wire: u8) -> Pattern {
    Pattern {
        kind,
        wires: [wire, Pattern::NO_WIRE],
        angle,
    }
}

pub(crate) fn two(kind: Kind, first: u8, second: u8) -> Pattern {
    Pattern {
        kind,
        wires: [first, second],
        angle: AngleExpr::ZERO,
    }
}

/// Both sides, with the wires numbered in the order of their first use.
fn form(left: &[Pattern], right: &[Pattern]) -> [Vec<Pattern>; 2] {
    let mut used: Vec<u8> = Vec::new();
    for wire in left.iter().flat_map(Pattern::wires) {
        if !used.contains(wire) {
            used.push(*wire);
        }
    }
    let rename = |wire| {
        used.iter()
            .position(|&other| other == wire)
            .map_or(wire, |at| at as u8)
    };
    let renamed = |gate: &Pattern| Pattern {
        wires: gate.wires.map(rename),
        ..*gate
    };
    [left, right].map(|side| side.iter().map(renamed).collect())
}

/// A kind of gate, and one of its sides.
pub(crate) type Face = (Kind, usize);

/// A table by face, for look-ups at every gate of a pass. Placeholders and fences have no entry.
#[derive(Clone)]
pub(crate) struct ByFace<T>(Vec<[T; 2]>);

impl<T: Clone> ByFace<T> {
    pub fn new(library: &Library, empty: T) -> Self {
        let kinds = library.gate_set().kinds();
        Self(kinds.map(|_| [empty.clone(), empty.clone()]).collect())
    }

    #[inline]
    pub fn get(&self, (kind, side): Face) -> Option<&T> {
        Some(&self.0.get(usize::from(kind.0))?[side])
    }

    /// The entry for a face of one of the library's gates.
    pub fn entry(&mut self, (kind, side): Face) -> &mut T {
        &mut self.0[usize::from(kind.0)][side]
    }
}
