//! The rules that move swaps.

use regraft_circuit::Kind;
use regraft_rules::{Library, RuleIx};
use regraft_tile::faces::ByFace;

/// Here `swap 0 1` stands for `cnot 0 1; cnot 1 0; cnot 0 1`.
pub struct SwapRules {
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
    pub fn find(library: &Library) -> Option<Self> {
        let (gates, mut passes) = (library.gate_set(), ByFace::new(library, None));
        for (gate, side, face) in [
            ("h", 0, "h"),
            ("x", 0, "x"),
            ("rz", 0, "rz"),
            ("cx", 0, "control"),
            ("cx", 1, "target"),
        ] {
            if let Some(kind) = gates.kind(gate) {
                let [one, other] = [0, 1].map(|wire| format!("swap_past_{face}_{wire}"));
                *passes.entry((kind, side)) = library.needs([&one, &other]);
            }
        }
        let cnot = gates.kind("cx")?;
        let rules = Self {
            cnot,
            overtake: library.needs(["swap_overtakes_0", "swap_overtakes_1"])?,
            descend: library.need("swap_descends")?,
            cancel: library.need("cancel_swaps")?,
            mirror: library.need("reverse_swap")?,
            complete: library.need("make_swap")?,
            passes,
        };
        rules.pass(cnot, 0).and(rules.pass(cnot, 1)).map(|_| rules)
    }

    pub fn pass(&self, kind: Kind, side: usize) -> Option<[RuleIx; 2]> {
        *self.passes.get((kind, side))?
    }
}
