//! The best choice among any number of diffs, if their conflicts are narrow.
//!
//! Members are eliminated one by one, the one with fewest neighbours first. Each leaves a table of the best that it and
//! those before it can do, for every choice of its neighbours. The work grows with the number of members, and with the
//! number of ways to choose among the neighbours of one. So runs, rings and trees of rivals are cheap at any length.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use regraft_circuit::Cost;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::allowance::ByKind;

/// The most neighbours that a member may have when its turn comes,
pub(crate) const MAX_NEIGHBOURS: usize = 48;
/// and the most ways to choose among them.
const MAX_ROWS: usize = 1 << 12;

/// One diff.
#[derive(Clone, Copy)]
pub(crate) struct Member {
    pub is_chosen: bool,
    pub gain: Cost,
    /// Zero for a kind that is not counted.
    pub rotations_saved: ByKind<i64>,
}

/// Rules out the choices in which each of these members is chosen, or is not, as stated.
pub(crate) type Ban = Vec<(u32, bool)>;

/// The work that may still be done, in pairs of members and rows of tables.
pub(crate) struct Budget(pub usize);

impl Budget {
    pub fn spend(&mut self, work: usize) -> Option<()> {
        self.0 = self.0.saturating_sub(work);
        (self.0 > 0).then_some(())
    }
}

/// A set of members that change sides, by its place in [`Flips`].
type Trace = Option<u32>;

enum Flip {
    One(u32),
    Both(u32, u32),
}

#[derive(Default)]
struct Flips(Vec<Flip>);

impl Flips {
    fn add(&mut self, flip: Flip) -> Trace {
        self.0.push(flip);
        Some(self.0.len() as u32 - 1)
    }

    fn join(&mut self, [first, second]: [Trace; 2]) -> Trace {
        match first.zip(second) {
            Some((first, second)) => self.add(Flip::Both(first, second)),
            None => first.or(second),
        }
    }

    fn members(&self, trace: Trace) -> Vec<u32> {
        let (mut members, mut open) = (Vec::new(), Vec::from_iter(trace));
        while let Some(place) = open.pop() {
            match self.0[place as usize] {
                Flip::One(member) => members.push(member),
                Flip::Both(first, second) => open.extend([first, second]),
            }
        }
        members
    }
}

/// What some members bring by changing sides.
#[derive(Clone, Copy, Default)]
struct Outcome {
    gain: Cost,
    rotations_saved: ByKind<i64>,
    flips: u32,
    /// Its halves are joined only if the outcome is kept.
    traces: [Trace; 2],
}

impl Outcome {
    fn merit(&self) -> (Cost, Reverse<u32>) {
        (self.gain, Reverse(self.flips))
    }

    fn and(&self, other: &Self) -> Self {
        Self {
            gain: self.gain + other.gain,
            rotations_saved: [0, 1].map(|it| self.rotations_saved[it] + other.rotations_saved[it]),
            flips: self.flips + other.flips,
            traces: [self.traces[0], other.traces[0]],
        }
    }
}

/// A choice among some members, with a bit for each.
type Row = u64;

/// For each choice of `scope`, the outcomes of the members behind it that no other beats. In order of rows.
struct Table {
    scope: Vec<u32>,
    rows: Vec<(Row, Outcome)>,
}

impl Table {
    fn get(&self, row: Row) -> &[(Row, Outcome)] {
        let rest = &self.rows[self.rows.partition_point(|it| it.0 < row)..];
        &rest[..rest.partition_point(|it| it.0 == row)]
    }
}

struct Elimination<'a> {
    members: &'a [Member],
    /// The banned choices of each ordered pair, as the bit `2 * first + second`.
    pairs: FxHashMap<(u32, u32), u8>,
    flips: Flips,
    budget: &'a mut Budget,
}

/// The members that must change sides for the best choice that breaks no ban, and needs no more than the `spare`
/// rotations. Of equal choices it is one with the fewest changes. `None` if that is too much work.
pub(crate) fn best_flips(
    members: &[Member],
    bans: &[Ban],
    spare: ByKind<i64>,
    budget: &mut Budget,
) -> Option<Vec<u32>> {
    let order = plan(members.len(), bans, budget)?;
    let mut turns = vec![0; members.len()];
    (order.iter().enumerate()).for_each(|(turn, it)| turns[it.0 as usize] = turn);
    let turn_of = |member: u32| turns[member as usize];
    let mut elimination = Elimination {
        members,
        pairs: FxHashMap::default(),
        flips: Flips::default(),
        budget,
    };
    let mut long_bans: FxHashMap<usize, Vec<&Ban>> = FxHashMap::default();
    for ban in bans {
        if let [(a, has_a), (b, has_b)] = ban[..] {
            let (has_a, has_b) = (u8::from(has_a), u8::from(has_b));
            *elimination.pairs.entry((a, b)).or_default() |= 1 << (2 * has_a + has_b);
            *elimination.pairs.entry((b, a)).or_default() |= 1 << (2 * has_b + has_a);
        } else {
            let first = ban.iter().map(|it| turn_of(it.0)).min()?;
            long_bans.entry(first).or_default().push(ban);
        }
    }
    let mut waiting: FxHashMap<usize, Vec<Table>> = FxHashMap::default();
    let mut all = vec![Outcome::default()];
    for (turn, (member, scope)) in order.into_iter().enumerate() {
        let bans = long_bans.remove(&turn).unwrap_or_default();
        let tables = waiting.remove(&turn).unwrap_or_default();
        let table = elimination.eliminate(member, scope, &bans, &tables)?;
        match table.scope.iter().copied().map(turn_of).min() {
            Some(next) => waiting.entry(next).or_default().push(table),
            None => elimination.combine(&mut all, &table.rows)?,
        }
    }
    let fits = |it: &&Outcome| (0..spare.len()).all(|at| spare[at] + it.rotations_saved[at] >= 0);
    let best = all.iter().filter(fits).max_by_key(|it| it.merit())?;
    Some(elimination.flips.members(best.traces[0]))
}

/// The members in their order of elimination, each with the neighbours that it has by then.
fn plan(count: usize, bans: &[Ban], budget: &mut Budget) -> Option<Vec<(u32, Vec<u32>)>> {
    let mut neighbours = vec![FxHashSet::<u32>::default(); count];
    for ban in bans {
        budget.spend(ban.len() * ban.len())?;
        for &(member, _) in ban {
            let others = ban.iter().map(|it| it.0).filter(|&it| it != member);
            neighbours[member as usize].extend(others);
        }
    }
    let sizes = neighbours.iter().map(FxHashSet::len);
    let mut queue = BinaryHeap::from_iter(sizes.zip(0u32..).map(Reverse));
    let (mut order, mut is_gone) = (Vec::with_capacity(count), vec![false; count]);
    while let Some(Reverse((size, member))) = queue.pop() {
        let place = member as usize;
        if is_gone[place] || neighbours[place].len() != size {
            continue;
        }
        (size <= MAX_NEIGHBOURS).then(|| budget.spend(1 + size * size))??;
        let scope = Vec::from_iter(std::mem::take(&mut neighbours[place]));
        for &other in &scope {
            let theirs = &mut neighbours[other as usize];
            theirs.remove(&member);
            theirs.extend(scope.iter().filter(|&&it| it != other));
            queue.push(Reverse((theirs.len(), other)));
        }
        is_gone[place] = true;
        order.push((member, scope));
    }
    Some(order)
}

impl Elimination<'_> {
    /// The table that `member` leaves to its neighbours, the `scope`. Its `bans` and `tables` have no other members.
    fn eliminate(
        &mut self,
        member: u32,
        scope: Vec<u32>,
        bans: &[&Ban],
        tables: &[Table],
    ) -> Option<Table> {
        let all = [&[member], &scope[..]].concat();
        let bit_of = |member| (all.iter().position(|&it| it == member)).expect("it is a neighbour");
        let mut rows = self.rows(&all)?;
        for ban in bans {
            let bits = Vec::from_iter(ban.iter().map(|&(it, has)| (bit_of(it), has)));
            rows.retain(|row| bits.iter().any(|&(bit, has)| (row >> bit & 1 == 1) != has));
        }
        rows.sort_unstable();
        let bits_of = |table: &Table| Vec::from_iter(table.scope.iter().copied().map(bit_of));
        let bits = Vec::from_iter(tables.iter().map(bits_of));
        let (flipped, is_chosen) = (self.flip(member), self.members[member as usize].is_chosen);
        let (mut kept, mut outcomes, mut either) = (Vec::new(), Vec::new(), Vec::new());
        for both in rows.chunk_by(|a, b| a >> 1 == b >> 1) {
            for &row in both {
                outcomes.push(match (row & 1 == 1) == is_chosen {
                    true => Outcome::default(),
                    false => flipped,
                });
                for (table, bits) in tables.iter().zip(&bits) {
                    let part = (bits.iter().rev()).fold(0, |part, bit| part << 1 | row >> bit & 1);
                    self.combine(&mut outcomes, table.get(part))?;
                }
                either.append(&mut outcomes);
            }
            keep_unbeaten(&mut either);
            kept.extend(either.drain(..).map(|it| (both[0] >> 1, it)));
        }
        Some(Table { scope, rows: kept })
    }

    fn flip(&mut self, member: u32) -> Outcome {
        let it = self.members[member as usize];
        let (gain, rotations_saved) = match it.is_chosen {
            true => (-it.gain, it.rotations_saved.map(|saved| -saved)),
            false => (it.gain, it.rotations_saved),
        };
        Outcome {
            gain,
            rotations_saved,
            flips: 1,
            traces: [self.flips.add(Flip::One(member)), None],
        }
    }

    /// The choices among `members` that no ban on a pair rules out.
    fn rows(&mut self, members: &[u32]) -> Option<Vec<Row>> {
        let mut rows = vec![0];
        for (bit, &member) in members.iter().enumerate() {
            // By this member's choice: the earlier ones that must then be chosen, and those that must not.
            let mut demands: [[Row; 2]; 2] = Default::default();
            for (earlier, &other) in members[..bit].iter().enumerate() {
                let banned = self.pairs.get(&(member, other)).copied().unwrap_or(0);
                for (case, demand) in demands.as_flattened_mut().iter_mut().enumerate() {
                    *demand |= Row::from(banned >> case & 1) << earlier;
                }
            }
            let longer = rows.iter().flat_map(|&row: &Row| {
                let fits = move |&(_, [with, without]): &(Row, [Row; 2])| {
                    row & with == with && row & without == 0
                };
                ((0..).zip(demands).filter(fits)).map(move |(has, _)| row | has << bit)
            });
            rows = longer.collect();
            (rows.len() <= MAX_ROWS).then(|| self.budget.spend(rows.len() / 4))??;
        }
        Some(rows)
    }

    /// Adds one of `others` to each of `outcomes`, in every way that is not beaten.
    fn combine(&mut self, outcomes: &mut Vec<Outcome>, others: &[(Row, Outcome)]) -> Option<()> {
        let count = outcomes.len();
        self.budget.spend(count * others.len())?;
        for (_, other) in others {
            for place in 0..count {
                outcomes.push(outcomes[place].and(other));
            }
        }
        outcomes.drain(..count);
        keep_unbeaten(outcomes);
        for outcome in outcomes {
            outcome.traces = [self.flips.join(outcome.traces), None];
        }
        Some(())
    }
}

/// Drops each that another equals or beats, with no fewer T gates saved and as many other rotations.
fn keep_unbeaten(outcomes: &mut Vec<Outcome>) {
    outcomes.sort_by_key(|it| Reverse((it.rotations_saved[1], it.rotations_saved[0], it.merit())));
    outcomes.dedup_by(|next, kept| {
        next.rotations_saved[1] == kept.rotations_saved[1] && next.merit() <= kept.merit()
    });
}
