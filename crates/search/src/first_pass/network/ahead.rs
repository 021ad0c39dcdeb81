//! The rotations that a network has yet to make, and the links that shorten them.
//!
//! A rotation can be made once its axis lies on one wire, and every earlier one that it does not
//! commute with has been made. Each link shortens one of the shortest that could be made next.

use super::beam::{Position, links_between};
use super::pauli::{Column, Ends, Link, MAX_WIRES, Product, ones};

/// How many rotations are in view, from the first that has not been made.
const VIEW: usize = 64;

/// The most earlier rotations that one may overtake. The proof takes each link through as many stars.
const REACH: usize = 32;
/// How much a rotation counts while it waits for another.
const WAITING_WEIGHT: f32 = 0.55;

/// How positions are judged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Taste {
    /// How much less each rotation counts than the one before it.
    discount: f32,
    /// The price of each factor in the rows of the ends.
    spread: f32,
}

impl Taste {
    /// Minds only the next few rotations, which suits unrelated ones.
    pub const FREE: Taste = Taste {
        discount: 0.92,
        spread: 0.0,
    };
    /// Stays near the frame that the region ends in, where a Hamiltonian's terms have their pattern.
    pub const NEAR: Taste = Taste {
        discount: 0.96,
        spread: 0.012,
    };
}

pub(super) struct Agenda {
    rotations: Vec<Product>,
    /// For each rotation, those before it that it must wait for. The top bit is the one just before.
    awaited: Vec<u64>,
    /// What a rotation is worth before it is made, by the wires of its axis,
    by_length: [f32; MAX_WIRES + 2],
    /// and by how many come before it.
    by_rank: [f32; VIEW],
    spread: f32,
}

impl Agenda {
    pub fn new(rotations: Vec<Product>, taste: Taste) -> Self {
        let awaited = |at: usize| {
            let waits = |&back: &usize| !rotations[at].commutes(rotations[at - back]);
            let backs = (1..=at.min(REACH)).filter(waits);
            backs.fold(u64::MAX >> REACH, |bits, back| bits | 1 << (VIEW - back))
        };
        Self {
            awaited: (0..rotations.len()).map(awaited).collect(),
            rotations,
            by_length: std::array::from_fn(|length| 1.3 * (length as f32 + 1.0).powf(-0.7)),
            by_rank: std::array::from_fn(|rank| taste.discount.powi(rank as i32)),
            spread: taste.spread,
        }
    }
}

#[derive(Clone)]
pub(super) struct Ahead {
    /// The axes of the rotations in view.
    axes: Vec<Column>,
    pub ends: Ends,
    /// The number of the rotation in the first row, and of the first that is not in view.
    first: usize,
    unseen: usize,
    /// The rows that have not been made, and those of them that wait for no other.
    open: u64,
    ready: u64,
    /// On how many wires each row has a factor.
    lengths: [u8; VIEW],
    score: f32,
}

impl Ahead {
    /// Reports the rotations that need no link.
    pub fn new(ends: Ends, agenda: &Agenda, made: impl FnMut(usize)) -> Self {
        let mut start = Self {
            axes: vec![Column::default(); ends.wires()],
            ends,
            first: 0,
            unseen: 0,
            open: 0,
            ready: 0,
            lengths: [0; VIEW],
            score: 0.0,
        };
        start.settle(agenda, made);
        start
    }

    /// How many rotations have been made.
    pub fn made(&self) -> usize {
        self.unseen - self.open.count_ones() as usize
    }

    /// Takes a link, and reports the rotations that can then be made.
    pub fn follow(&mut self, agenda: &Agenda, link: Link, made: impl FnMut(usize)) {
        let [longer, shorter] = changes(&self.axes, link);
        ones(longer).for_each(|row| self.lengths[row] += 1);
        ones(shorter).for_each(|row| self.lengths[row] -= 1);
        link.pass(&mut self.axes);
        self.ends.pass(link);
        self.settle(agenda, made);
    }

    fn settle(&mut self, agenda: &Agenda, mut made: impl FnMut(usize)) {
        loop {
            self.ready = 0;
            for row in ones(self.open) {
                let awaited = agenda.awaited[self.first + row] >> 1 >> (VIEW - 1 - row);
                if awaited & self.open == 0 && self.lengths[row] == 1 {
                    self.open &= !(1 << row);
                    made(self.first + row);
                } else if awaited & self.open == 0 {
                    self.ready |= 1 << row;
                }
            }
            if !self.look_on(agenda) {
                break;
            }
        }
        let worth = self
            .weights(agenda)
            .map(|(row, weight)| weight * agenda.by_length[usize::from(self.lengths[row])]);
        let factors: u32 = self
            .ends
            .0
            .iter()
            .flatten()
            .map(|end| end.support().count_ones())
            .sum();
        self.score = self.made() as f32 + (worth.sum::<f32>() - agenda.spread * factors as f32);
    }

    /// Drops the rows that have been made. Returns whether more have come into view.
    fn look_on(&mut self, agenda: &Agenda) -> bool {
        let done = (self.open.trailing_zeros() as usize).min(self.unseen - self.first);
        let (open, seen) = (self.open, self.unseen);
        let moved = |bits: u64| (bits & open).unbounded_shr(done as u32);
        for column in &mut self.axes {
            (column.x, column.z) = (moved(column.x), moved(column.z));
        }
        (self.open, self.ready) = (moved(open), moved(self.ready));
        self.lengths.copy_within(done.., 0);
        self.first += done;
        self.unseen = agenda.rotations.len().min(self.first + VIEW);
        for number in seen..self.unseen {
            let row = number - self.first;
            self.lengths[row] = 0;
            for (wire, column) in self.axes.iter_mut().enumerate() {
                let factor = self.ends.factor(agenda.rotations[number], wire);
                (column.x, column.z) = (column.x | factor.x << row, column.z | factor.z << row);
                self.lengths[row] += factor.support() as u8;
            }
            self.open |= 1 << row;
        }
        self.unseen > seen
    }

    /// What a link costs by the factors that it adds to the ends.
    #[inline]
    fn price(&self, agenda: &Agenda, link: Link) -> f32 {
        let added = |columns: &Vec<Column>| {
            let [more, fewer] = changes(columns, link).map(u64::count_ones);
            more as f32 - fewer as f32
        };
        match agenda.spread {
            0.0 => 0.0,
            spread => spread * self.ends.0.iter().map(added).sum::<f32>(),
        }
    }

    /// How much each open row counts.
    fn weights<'a>(&'a self, agenda: &'a Agenda) -> impl Iterator<Item = (usize, f32)> + 'a {
        ones(self.open).zip(agenda.by_rank).map(|(row, weight)| {
            let is_ready = self.ready >> row & 1 == 1;
            (
                row,
                if is_ready {
                    weight
                } else {
                    weight * WAITING_WEIGHT
                },
            )
        })
    }
}

/// The rows that a link makes longer, and those that it makes shorter.
#[inline]
fn changes(columns: &[Column], link: Link) -> [u64; 2] {
    let before = link.wires.map(|wire| columns[usize::from(wire)]);
    let after = Column::linked(before, link.axes);
    let [was, is] = [before, after].map(|[a, b]| a.support() & b.support());
    [is & !was, was & !is]
}

impl Position for Ahead {
    type Goal = Agenda;

    fn score(&self) -> f32 {
        self.score
    }

    fn is_final(&self, _: &Agenda) -> bool {
        self.open == 0
    }

    fn offer(&self, agenda: &Agenda, mut offer: impl FnMut(Link, f32)) -> usize {
        let least = ones(self.ready).map(|row| self.lengths[row]).min().unwrap();
        let shortest = ones(self.ready).filter(|&row| self.lengths[row] <= least);
        let shortest = shortest.fold(0, |rows, row| rows | 1 << row);
        let (mut losses, mut gains) = ([0.0; VIEW], [0.0; VIEW]);
        for (row, weight) in self.weights(agenda) {
            let length = usize::from(self.lengths[row]);
            let [less, now, more] =
                [length - 1, length, length + 1].map(|at| weight * agenda.by_length[at]);
            let is_made = length == 2 && self.ready >> row & 1 == 1;
            (losses[row], gains[row]) = (now - more, if is_made { 1.0 } else { less } - now);
        }
        let mut looks = 0;
        for (b, column) in self.axes.iter().enumerate() {
            let rows = shortest & column.support();
            let partners =
                (0..if rows == 0 { 0 } else { b }).filter(|&a| rows & self.axes[a].support() != 0);
            for link in partners.flat_map(|a| links_between(a, b)) {
                let [longer, shorter] = changes(&self.axes, link);
                if shorter & shortest != 0 {
                    let gain: f32 = ones(shorter).map(|row| gains[row]).sum();
                    let loss: f32 = ones(longer).map(|row| losses[row]).sum();
                    offer(link, gain - loss - self.price(agenda, link));
                    looks += 1;
                }
            }
        }
        looks
    }

    fn take(&mut self, agenda: &Agenda, link: Link) {
        self.follow(agenda, link, |_| {});
    }
}
