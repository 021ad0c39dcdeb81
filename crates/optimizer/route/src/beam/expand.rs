//! The ways to take a partial routing one interaction further.

use std::ops::Range;

use smallvec::SmallVec;

use super::focus::Focus;
use super::outlook::{Forecast, Outlook, Progress, UNIT};
use super::state::{State, Summary};
use crate::{BRIDGE_COST, Device, Move, Qubit, SWAP_COST, Site, Task, merged_swap_cost};

/// Up to this distance every pair of shortest paths is tried. Beyond it only the best hop is, and
/// each qubit going all the way alone.
const NEAR: u16 = 3;
/// A path is given up if it cannot be kept with each further hop adding this little to its score.
const LEAST_HOP: i64 = 3 * UNIT as i64 / 4;

/// A partial routing that may join the next layer.
#[derive(Clone)]
pub(super) struct Child {
    pub parent: u32,
    pub cost: u32,
    pub outlook: Outlook,
    pub layout_hash: u64,
    pub done_hash: u64,
    /// Its new moves, in [`Brood::moves`].
    pub moves: Range<u32>,
}

/// A child's score and then its place, in one word, which sorts fastest. A score has 40 bits: enough for
/// 65,536 interactions that each cross the longest device.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(i64);

impl Rank {
    const PLACE_BITS: u32 = 24;

    fn new(score: i64, place: usize) -> Self {
        debug_assert!(place < 1 << Self::PLACE_BITS);
        Self(score << Self::PLACE_BITS | place as i64)
    }

    pub fn score(self) -> i64 {
        self.0 >> Self::PLACE_BITS
    }

    pub fn place(self) -> usize {
        self.0 as usize & ((1 << Self::PLACE_BITS) - 1)
    }
}

/// The children of a layer.
#[derive(Default)]
pub(super) struct Brood {
    pub children: Vec<Child>,
    /// Each child that may still be among the best.
    pub ranking: Vec<Rank>,
    pub moves: Vec<Move>,
    /// No child with this score or more is kept.
    pub cutoff: i64,
    /// The share of a unit with which the pull of the goals counts.
    pub homing: i32,
    /// The swaps that have been weighed.
    pub work: u64,
}

impl Brood {
    #[inline]
    pub fn score(&self, cost: u32, outlook: Outlook) -> i64 {
        let astray = outlook.astray * i64::from(self.homing) / i64::from(UNIT);
        i64::from(cost) * i64::from(UNIT) + outlook.apart + astray
    }
}

#[inline]
pub(super) fn mix(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2d35_8dcc_aa6c_78a5)
        * u128::from(value.rotate_left(29) ^ 0x8bb8_4b93_962e_acc9);
    product as u64 ^ (product >> 64) as u64
}

#[inline]
pub(super) fn placement_hash(qubit: Qubit, site: Site) -> u64 {
    mix(u64::from(qubit) << 16 | u64::from(site))
}

/// The search for the swaps that bring the qubits of one interaction together.
pub(super) struct Approach<'a> {
    pub device: &'a Device,
    pub task: &'a Task,
    pub forecast: &'a mut Forecast,
    pub focus: &'a Focus,
    pub brood: &'a mut Brood,
    pub state: State<'a>,
    pub parent: u32,
    /// The state's layout, with the swaps of `path` made.
    pub site_of: &'a mut [Site],
    pub qubit_at: &'a mut [Qubit],
    pub path: &'a mut Vec<Move>,
}

/// A routing on its way to being a child.
#[derive(Clone, Copy)]
struct Tally {
    cost: u32,
    outlook: Outlook,
    layout_hash: u64,
}

impl<'a> Approach<'a> {
    /// Adds the children that do `interaction` next.
    pub fn run(&mut self, summary: &Summary, interaction: u32) {
        let qubits = self.task.interactions[interaction as usize].qubits;
        let before = Progress {
            state: self.state,
            hash: summary.done_hash,
            extra: None,
        };
        let after = Progress {
            hash: summary.done_hash ^ mix(u64::from(interaction) << 32 | 1),
            extra: Some((interaction, qubits)),
            ..before
        };
        let outlook = summary.outlook - self.forecast.around(self.device, &before, qubits)
            + self.forecast.around(self.device, &after, qubits);
        let tally = Tally {
            cost: summary.cost,
            outlook,
            layout_hash: summary.layout_hash,
        };
        self.brood.work += 2;
        self.go_on(&after, tally, [true; 2]);
    }

    /// Tries the next hop of the qubits that `may_move`.
    fn go_on(&mut self, progress: &Progress<'_>, tally: Tally, may_move: [bool; 2]) {
        let Some((interaction, qubits)) = progress.extra else {
            return;
        };
        let sites = qubits.map(|qubit| self.site_of[usize::from(qubit)]);
        let distance = self.device.distance(sites[0], sites[1]);
        if distance == 1 {
            let done = Move::Interact(interaction);
            self.offer(progress, tally, &[done]);
            let cost = merged_swap_cost(self.task.interactions[interaction as usize].is_rzz);
            let swapped = self.swapped(progress, tally, sites, cost);
            return self.offer(progress, swapped, &[done, Move::Swap(sites[0], sites[1])]);
        }
        if self.brood.score(tally.cost, tally.outlook) + LEAST_HOP * i64::from(distance - 1)
            >= self.brood.cutoff
        {
            return;
        }
        if distance == 2
            && self.task.interactions[interaction as usize]
                .gadget
                .is_none()
        {
            let cost = tally.cost + BRIDGE_COST;
            if let Some(middle) = self.device.hops(sites[0], sites[1]).next() {
                self.offer(
                    progress,
                    Tally { cost, ..tally },
                    &[Move::Bridge(interaction, middle)],
                );
            }
        }
        let mut hops: SmallVec<[(i64, usize, Site, Tally); 8]> = SmallVec::new();
        for side in (0..2).filter(|&side| may_move[side]) {
            for next in self.device.hops(sites[side], sites[1 - side]) {
                let is_first_here =
                    |it: &Move| !matches!(*it, Move::Swap(_, to) if to == sites[side]);
                let cost = self.state.swap_cost(sites[side], next);
                let merges = cost < SWAP_COST && self.path.iter().all(is_first_here);
                let cost = if merges { cost } else { SWAP_COST };
                let tally = self.swapped(progress, tally, [sites[side], next], cost);
                hops.push((
                    self.brood.score(tally.cost, tally.outlook),
                    side,
                    next,
                    tally,
                ));
            }
        }
        hops.sort_unstable_by_key(|&(score, ..)| score);
        let is_near = distance <= NEAR;
        let mut has_moved = [false; 2];
        for (rank, &(score, side, next, tally)) in hops.iter().enumerate() {
            if score + LEAST_HOP * i64::from(distance - 2) >= self.brood.cutoff {
                break;
            }
            let is_best_of_side = !std::mem::replace(&mut has_moved[side], true);
            let alone = [side == 0, side == 1];
            let together = match is_near {
                // The second qubit moves last, so that each set of paths is met once.
                true => [may_move[0] && side == 0, may_move[1]],
                false => may_move,
            };
            let branches = [
                (is_near || rank == 0, together),
                (!is_near && self.path.is_empty() && is_best_of_side, alone),
            ];
            for (_, branch) in branches.into_iter().filter(|it| it.0) {
                self.exchange(sites[side], next);
                self.path.push(Move::Swap(sites[side], next));
                self.go_on(progress, tally, branch);
                self.path.pop();
                self.exchange(sites[side], next);
            }
        }
    }

    fn exchange(&mut self, a: Site, b: Site) {
        let [a, b] = [a, b].map(usize::from);
        self.site_of
            .swap(self.qubit_at[a].into(), self.qubit_at[b].into());
        self.qubit_at.swap(a, b);
    }

    /// The tally after a swap of two sites.
    #[inline]
    fn swapped(
        &mut self,
        progress: &Progress<'_>,
        mut tally: Tally,
        [a, b]: [Site; 2],
        cost: u32,
    ) -> Tally {
        let [p, q] = [a, b].map(|site| self.qubit_at[usize::from(site)]);
        for (qubit, other, sites) in [(p, q, [a, b]), (q, p, [b, a])] {
            let pulls = self.forecast.pulls(progress, qubit);
            tally.outlook = tally.outlook + pulls.of_move(self.device, self.site_of, sites, other);
            if self.focus.has(qubit) {
                tally.layout_hash ^= placement_hash(qubit, a) ^ placement_hash(qubit, b);
            }
        }
        tally.cost += cost;
        self.brood.work += 1;
        tally
    }

    fn offer(&mut self, progress: &Progress<'_>, tally: Tally, last: &[Move]) {
        let brood = &mut *self.brood;
        let score = brood.score(tally.cost, tally.outlook);
        if score >= brood.cutoff {
            return;
        }
        let first = brood.moves.len() as u32;
        brood.moves.extend(self.path.iter().chain(last));
        brood.ranking.push(Rank::new(score, brood.children.len()));
        brood.children.push(Child {
            parent: self.parent,
            cost: tally.cost,
            outlook: tally.outlook,
            layout_hash: tally.layout_hash,
            done_hash: progress.hash,
            moves: first..brood.moves.len() as u32,
        });
    }
}
