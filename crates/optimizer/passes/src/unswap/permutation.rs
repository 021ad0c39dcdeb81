//! The swaps being carried, kept as the fewest that make their permutation.
//!
//! Wires have pseudo-random ranks. Each swap is *owned* by the higher of its wires, no wire owns
//! two, and swaps stand in the order of their owners. They so form random recursive trees: a gate
//! passes about two swaps, and a new swap finds its place or its twin in about log(wires) steps.

use regraft_rules::RuleIx;

use super::SwapRules;

/// What takes the steps.
pub trait Stepper<G> {
    /// Adds a step whose rule makes `N` gates, and returns them.
    fn step<const N: usize>(&mut self, rule: RuleIx, anchor: G) -> [G; N];

    /// The same for a step that takes a gate back past a swap. Returns the swap's first CNOT.
    fn pass(&mut self, rule: RuleIx, swap: G) -> G {
        let [_, first, _, _] = self.step(rule, swap);
        first
    }

    /// Notes that the next step consumes `cnots` gates in a row from `first`, and returns that one.
    fn run(&mut self, first: G, _cnots: usize) -> G {
        first
    }
}

/// A bound above every rank.
const END: u64 = u64::MAX;

fn rank(wire: u32) -> u64 {
    // Each line is one to one.
    let mixed = wire.wrapping_mul(0x9e37_79b1);
    u64::from((mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b))
}

#[derive(Clone, Copy)]
struct Swap<G> {
    /// The wire that does not own it, which the first CNOT changes.
    partner: u32,
    first: G,
}

pub struct Permutation<G> {
    /// The swap that each wire owns, which is the first on that wire.
    owned: Vec<Option<Swap<G>>>,
    /// The owners of the other swaps on each wire, in time order.
    visitors: Vec<Vec<u32>>,
}

impl<G: Copy> Permutation<G> {
    pub fn new(wires: u32) -> Self {
        Self {
            owned: vec![None; wires as usize],
            visitors: vec![Vec::new(); wires as usize],
        }
    }

    /// Follows the swaps to where their gates stand once a derivation is placed.
    pub fn rename(&mut self, standing: impl Fn(G) -> Option<G>) -> Option<()> {
        for swap in self.owned.iter_mut().flatten() {
            swap.first = standing(swap.first)?;
        }
        Some(())
    }

    /// The first CNOT of each swap and the wires of that CNOT, in time order.
    pub fn swaps(&self) -> Vec<(G, [u32; 2])> {
        let owned = (0..).zip(&self.owned);
        let swap =
            |(owner, swap): (u32, &Option<Swap<G>>)| swap.map(|it| (it.first, [owner, it.partner]));
        let mut swaps: Vec<_> = owned.filter_map(swap).collect();
        swaps.sort_unstable_by_key(|&(_, [owner, _])| rank(owner));
        swaps
    }

    /// How many of the swaps that visit `wire` have owners of a rank below `bound`.
    fn visits_before(&self, wire: u32, bound: u64) -> usize {
        self.visitors[wire as usize].partition_point(|&owner| rank(owner) < bound)
    }

    /// Whether any swap is on `wire`.
    pub fn touches(&self, wire: u32) -> bool {
        self.owned[wire as usize].is_some() || !self.visitors[wire as usize].is_empty()
    }

    /// Moves one side of a gate back through the swaps, and returns how many it passed. The sides
    /// of a gate move one after the other, since only the last graph of a proof must be acyclic.
    pub fn pass(
        &mut self,
        rules: Option<[RuleIx; 2]>,
        mut wire: u32,
        proof: &mut impl Stepper<G>,
    ) -> usize {
        let Some(rules) = rules else { return 0 };
        let (mut bound, mut passed) = (END, 0);
        loop {
            let earlier = &self.visitors[wire as usize][..self.visits_before(wire, bound)];
            let owner = earlier.last().copied().unwrap_or(wire);
            let Some(swap) = &mut self.owned[owner as usize] else {
                return passed;
            };
            let anchor = proof.run(swap.first, 3);
            swap.first = proof.pass(rules[usize::from(owner != wire)], anchor);
            passed += 1;
            if owner != wire {
                return passed;
            }
            (wire, bound) = (swap.partner, rank(owner));
        }
    }

    /// Leaves behind the swaps on `wire`, and those that must come before them.
    pub fn strand(&mut self, mut wire: u32) {
        let mut bound = END;
        loop {
            let earlier = self.visits_before(wire, bound);
            for owner in self.visitors[wire as usize].drain(..earlier) {
                self.owned[owner as usize] = None;
            }
            let Some(swap) = self.owned[wire as usize] else {
                return;
            };
            let owner = std::mem::replace(&mut wire, swap.partner);
            bound = rank(owner) + 1;
        }
    }

    /// Moves a new last swap back to a free place, or to a twin that cancels it. Returns the number
    /// of CNOTs removed.
    pub fn absorb(
        &mut self,
        rules: &SwapRules,
        mut first: G,
        [mut owner, mut partner]: [u32; 2],
        proof: &mut impl Stepper<G>,
    ) -> i64 {
        let mut bound = END;
        loop {
            if rank(owner) < rank(partner) {
                let anchor = proof.run(first, 3);
                [first, _, _] = proof.step(rules.mirror, anchor);
                (owner, partner) = (partner, owner);
            }
            first = self.overtake(rules, first, [owner, partner], bound, proof);
            let place = self.visits_before(partner, rank(owner));
            let Some(held) = &mut self.owned[owner as usize] else {
                self.owned[owner as usize] = Some(Swap { partner, first });
                self.visitors[partner as usize].insert(place, owner);
                return 0;
            };
            proof.run(first, 3);
            let anchor = proof.run(held.first, 3);
            if held.partner == partner {
                proof.step::<0>(rules.cancel, anchor);
                self.owned[owner as usize] = None;
                self.visitors[partner as usize].remove(place);
                return 6;
            }
            [first, _, _, held.first, _, _] = proof.step(rules.descend, anchor);
            (owner, bound) = (held.partner, rank(owner));
        }
    }

    /// Moves a swap back past those with higher owners, below `bound`. Each changes to its other wire.
    fn overtake(
        &mut self,
        rules: &SwapRules,
        mut first: G,
        wires: [u32; 2],
        bound: u64,
        proof: &mut impl Stepper<G>,
    ) -> G {
        let floor = rank(wires[0]) + 1;
        let between =
            |this: &Self, wire| this.visits_before(wire, floor)..this.visits_before(wire, bound);
        let mut passed: Vec<(u32, usize)> = Vec::new();
        for (side, wire) in wires.into_iter().enumerate() {
            let range = between(self, wire);
            passed.extend(
                self.visitors[wire as usize]
                    .drain(range)
                    .map(|owner| (owner, side)),
            );
        }
        passed.sort_unstable_by_key(|&(owner, _)| rank(owner));
        for (owner, side) in passed.into_iter().rev() {
            let Some(swap) = &mut self.owned[owner as usize] else {
                continue;
            };
            proof.run(first, 3);
            let anchor = proof.run(swap.first, 3);
            [first, _, _, swap.first, _, _] = proof.step(rules.overtake[side], anchor);
            swap.partner = wires[1 - side];
            let place = self.visits_before(wires[1 - side], floor);
            self.visitors[wires[1 - side] as usize].insert(place, owner);
        }
        first
    }
}
