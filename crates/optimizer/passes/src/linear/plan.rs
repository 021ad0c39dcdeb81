//! Finding few CNOTs with the same sums as a linear region's, by a beam search.
//!
//! It works on the transposed circuit, which runs backwards with each CNOT reversed. CNOTs are *peeled* off
//! the end of that until each wire holds its own value. What is left looks cheaper the
//! sparser its matrix and the inverse are, by the logarithm of the ones in each row and column.

use std::hash::BuildHasher;

use regraft_circuit::Circuit;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::bits::ones;

pub(super) const MAX_WIRES: usize = Row::BITS as usize;

/// The beam of a probe, and that of a plan.
const WIDTHS: [usize; 2] = [2, 32];
/// Where swaps may be left, a wider beam than this gains little.
const LOOSE_WIDTH: usize = 12;
/// A probe may take one CNOT more than the linear region for each so many.
const PROBE_SLACK_PART: usize = 6;
/// The unit of costs, as the cost of a row with e ones.
const UNIT: f32 = 256.0;
/// The cost of a zero on the diagonal. Without it the search ends at a permutation.
const STRAY_COST: i32 = 640;
/// The pairs of wires that are looked at in the time of one try.
const PAIRS_A_TRY: usize = 16;

/// A set of wires.
type Row = u32;

/// A CNOT, by its control and its target.
type Cnot = [usize; 2];

/// What is yet to be peeled.
#[derive(Clone)]
struct Rest {
    /// For each wire, the wires whose first values it ends with; and the transposed inverse of that.
    rows: [[Row; MAX_WIRES]; 2],
    /// The place of its last choice.
    choice: Option<usize>,
}

/// A CNOT to peel off one of the rests. The better compares less.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    cost: i32,
    rest: u16,
    cnot: [u8; 2],
}

struct Planner {
    wires: usize,
    /// The cost of a row or column with so many ones.
    costs: [i32; MAX_WIRES + 2],
    /// Whether the search may end at any permutation.
    is_loose: bool,
}

/// Fewer CNOTs than the circuit has that leave the same sums, in time order. If it `may_swap`, the three
/// CNOTs of each swap are taken for free, as long as the whole is still shorter.
pub(super) fn shorter(circuit: &Circuit, may_swap: bool, tries: &mut u64) -> Option<Vec<[u32; 2]>> {
    let planner = |is_loose| Planner {
        wires: circuit.wires as usize,
        costs: std::array::from_fn(|ones| (UNIT * (ones.max(1) as f32).ln()) as i32),
        is_loose,
    };
    (circuit.wires as usize <= MAX_WIRES).then_some(())?;
    let (mut whole, mut cnots) = (Rest::nothing(), 0);
    for gate in circuit.gates.iter().rev().filter(|gate| gate.arity() == 2) {
        whole.add([1, 0].map(|side| gate.wires[side] as usize));
        cnots += 1;
    }
    let most = (cnots + cnots / PROBE_SLACK_PART).min(circuit.wires.pow(2) as usize);
    let is_shorter = |plan: &Vec<Cnot>| plan.len() < cnots;
    let loose = may_swap.then(|| planner(true).search(&whole, LOOSE_WIDTH, most, tries));
    let loose = loose.flatten().map(|plan| with_swaps(plan, whole.clone()));
    let plan = loose.filter(is_shorter).or_else(|| {
        let planner = planner(false);
        let probe = planner.search(&whole, WIDTHS[0], most, tries)?;
        let better = (probe.len().min(cnots).checked_sub(1))
            .and_then(|most| planner.search(&whole, WIDTHS[1], most, tries));
        better.or(Some(probe)).filter(is_shorter)
    })?;
    Some(
        plan.iter()
            .map(|&[from, onto]| [onto as u32, from as u32])
            .collect(),
    )
}

/// Ends a plan that peels `whole` down to a permutation.
fn with_swaps(mut plan: Vec<Cnot>, mut whole: Rest) -> Vec<Cnot> {
    plan.iter().for_each(|&cnot| whole.add(cnot));
    let rows = &mut whole.rows[0];
    for wire in 0..MAX_WIRES {
        if let Some(other) = (wire + 1..MAX_WIRES).find(|&other| rows[other] == 1 << wire) {
            plan.extend([[other, wire], [wire, other], [other, wire]]);
            rows.swap(wire, other);
        }
    }
    plan
}

impl Rest {
    fn nothing() -> Self {
        Self {
            rows: [std::array::from_fn(|wire| 1 << wire); 2],
            choice: None,
        }
    }

    /// Adds a CNOT at the end, which is also how one is peeled.
    fn add(&mut self, [from, onto]: Cnot) {
        self.rows[0][onto] ^= self.rows[0][from];
        self.rows[1][from] ^= self.rows[1][onto];
    }

    /// Whether the matrix has that CNOT, or two others that share a wire and are on its wires.
    fn offers(&self, [from, onto]: Cnot) -> bool {
        let added = |wire: usize| self.rows[0][wire] ^ 1 << wire;
        added(onto) & (added(from) | 1 << from) != 0
    }
}

impl Planner {
    fn is_done(&self, rest: &Rest) -> bool {
        let mut rows = rest.rows[0].iter().enumerate();
        rows.all(|(at, &row)| row.is_power_of_two() && self.stray_cost(row, at) == 0)
    }

    fn stray_cost(&self, row: Row, at: usize) -> i32 {
        STRAY_COST * i32::from(!self.is_loose && row >> at & 1 == 0)
    }

    /// At most `most` CNOTs that peel all of `whole`.
    fn search(
        &self,
        whole: &Rest,
        width: usize,
        most: usize,
        tries: &mut u64,
    ) -> Option<Vec<Cnot>> {
        let mut rests = vec![whole.clone()];
        // Each CNOT peeled, and the place of the choice before it.
        let mut choices: Vec<(Cnot, Option<usize>)> = Vec::new();
        let mut seen = FxHashSet::default();
        for _ in 0..=most {
            if let Some(done) = rests.iter().find(|rest| self.is_done(rest)) {
                let path = std::iter::successors(done.choice, |&at| choices[at].1);
                let mut plan: Vec<Cnot> = path.map(|at| choices[at].0).collect();
                plan.reverse();
                return Some(plan);
            }
            *tries += (rests.len() * self.wires.pow(2) / PAIRS_A_TRY) as u64;
            let mut next = Vec::with_capacity(width);
            // Many candidates are the same CNOTs in another order.
            for Candidate { rest, cnot, .. } in self.best_candidates(&rests, 4 * width) {
                let (mut rest, cnot) = (rests[usize::from(rest)].clone(), cnot.map(usize::from));
                rest.add(cnot);
                if seen.insert(FxBuildHasher.hash_one(&rest.rows[0][..self.wires])) {
                    choices.push((cnot, rest.choice.replace(choices.len())));
                    next.push(rest);
                }
                if next.len() == width {
                    break;
                }
            }
            rests = next;
        }
        None
    }

    fn best_candidates(&self, rests: &[Rest], count: usize) -> Vec<Candidate> {
        let (mut best, mut cutoff) = (Vec::new(), i32::MAX);
        for (at, rest) in (0..).zip(rests) {
            let [sums, inverse] = [0, 1].map(|side| Weights::new(self, &rest.rows[side]));
            for (one, other) in (0..self.wires).flat_map(|a| (0..a).map(move |b| (a, b))) {
                let both = [&sums, &inverse].map(|weights| weights.either_way(one, other));
                for (from, onto) in [(one, other), (other, one)] {
                    let cost = both[0] + both[1] + sums.more(from, onto) + inverse.more(onto, from);
                    if cost < cutoff && rest.offers([from, onto]) {
                        let cnot = [from as u8, onto as u8];
                        best.push(Candidate {
                            cost,
                            rest: at,
                            cnot,
                        });
                    }
                }
            }
            if best.len() > 2 * count {
                cutoff = best.select_nth_unstable(count).1.cost;
                best.truncate(count);
            }
        }
        best.sort_unstable();
        best
    }
}

/// The cost of a matrix, and how adding one row to another changes it.
struct Weights<'a> {
    planner: &'a Planner,
    rows: &'a [Row; MAX_WIRES],
    whole: i32,
    /// By row: its own cost, and what the columns gain if it is added to a row that shares no one.
    own: [i32; MAX_WIRES],
    spread: [i32; MAX_WIRES],
    /// By column, what is saved of that if they do share its one.
    saved: [i32; MAX_WIRES],
}

impl<'a> Weights<'a> {
    fn new(planner: &'a Planner, rows: &'a [Row; MAX_WIRES]) -> Self {
        let (wires, costs) = (planner.wires, &planner.costs);
        let mut counts = [0; MAX_WIRES];
        for column in rows[..wires].iter().flat_map(|&row| ones(row)) {
            counts[column] += 1;
        }
        let [mut own, mut spread, mut saved] = [[0; MAX_WIRES]; 3];
        let mut whole = 0;
        for (at, (&row, count)) in rows.iter().zip(counts).enumerate().take(wires) {
            let rise = |column: usize| costs[counts[column] + 1] - costs[counts[column]];
            own[at] = costs[row.count_ones() as usize] + planner.stray_cost(row, at);
            spread[at] = ones(row).map(rise).sum();
            saved[at] = costs[count + 1] - costs[count - 1];
            whole += own[at] + costs[count];
        }
        Self {
            planner,
            rows,
            whole,
            own,
            spread,
            saved,
        }
    }

    /// The part of the new cost that does not depend on which row is added to the other.
    fn either_way(&self, one: usize, other: usize) -> i32 {
        let (one, other) = (self.rows[one], self.rows[other]);
        let saved: i32 = ones(one & other).map(|column| self.saved[column]).sum();
        self.whole + self.planner.costs[(one ^ other).count_ones() as usize] - saved
    }

    /// The other part.
    fn more(&self, from: usize, onto: usize) -> i32 {
        self.spread[from] - self.own[onto]
            + self
                .planner
                .stray_cost(self.rows[from] ^ self.rows[onto], onto)
    }
}
