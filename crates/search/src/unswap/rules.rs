//! The rules that move swaps, recognised in the library by their form.

use regraft_circuit::Kind;
use regraft_rules::{AngleExpr, Library, Pattern, RuleIx};

use crate::forms::{ByFace, Forms, one, two};

/// Here `swap 0 1` stands for `cnot 0 1; cnot 1 0; cnot 0 1`.
pub(crate) struct SwapRules {
    pub cnot: Kind,
    /// `swap 0 1; gate -> gate; swap 0 1`, by the gate's kind and side, for each side of the swap.
    passes: ByFace<Option<[RuleIx; 2]>>,
    /// `swap 0 1; swap 1 2 -> swap 1 2; swap 0 2`, and the same with `swap 2 1`.
    pub overtake: [RuleIx; 2],
    /// `swap 0 1; swap 0 2 -> swap 1 2; swap 0 1`
    pub descend: RuleIx,
    /// `swap 0 1; swap 0 1 -> nothing`
    pub cancel: RuleIx,
    /// `swap 0 1 -> swap 1 0`
    pub mirror: RuleIx,
    /// `cnot 0 1; cnot 1 0 -> cnot 1 0; swap 0 1`
    pub complete: RuleIx,
}

impl SwapRules {
    pub fn find(library: &Library, forms: &Forms) -> Option<Self> {
        let mut kinds = library.gate_set().kinds();
        kinds.find_map(|cnot| Self::with(library, forms, cnot))
    }

    fn with(library: &Library, forms: &Forms, cnot: Kind) -> Option<Self> {
        let swap = |a, b| [two(cnot, a, b), two(cnot, b, a), two(cnot, a, b)];
        let swaps = |pairs: &[(u8, u8)]| -> Vec<Pattern> {
            pairs.iter().flat_map(|&(a, b)| swap(a, b)).collect()
        };
        let listed = |left: &[(u8, u8)], right: &[(u8, u8)]| forms.get(&swaps(left), &swaps(right));
        let set = library.gate_set();
        let pass = |kind, side, wire: u8| {
            let on = |wire| match (set.arity(kind), side) {
                (1, _) if set.has_angle(kind) => one(kind, AngleExpr::variable(0), wire),
                (1, _) => one(kind, AngleExpr::ZERO, wire),
                (_, 0) => two(kind, wire, 2),
                _ => two(kind, 2, wire),
            };
            let left = [&swap(0, 1)[..], &[on(wire)]].concat();
            forms.get(&left, &[&[on(1 - wire)], &swap(0, 1)[..]].concat())
        };
        let mut passes = ByFace::new(library, None);
        for kind in set.kinds() {
            for side in 0..set.arity(kind) {
                let both = pass(kind, side, 0).zip(pass(kind, side, 1));
                *passes.entry((kind, side)) = both.map(<[_; 2]>::from);
            }
        }
        let pair = &swap(0, 1)[..2];
        let rules = Self {
            cnot,
            overtake: [
                listed(&[(0, 1), (1, 2)], &[(1, 2), (0, 2)])?,
                listed(&[(0, 1), (2, 1)], &[(2, 1), (0, 2)])?,
            ],
            descend: listed(&[(0, 1), (0, 2)], &[(1, 2), (0, 1)])?,
            cancel: listed(&[(0, 1), (0, 1)], &[])?,
            mirror: listed(&[(0, 1)], &[(1, 0)])?,
            complete: forms.get(pair, &[&pair[1..], &swap(0, 1)].concat())?,
            passes,
        };
        rules.pass(cnot, 0).and(rules.pass(cnot, 1)).map(|_| rules)
    }

    pub fn pass(&self, kind: Kind, side: usize) -> Option<[RuleIx; 2]> {
        *self.passes.get((kind, side))?
    }
}
