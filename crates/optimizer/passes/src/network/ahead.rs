//! The rotations that a network has yet to make, and the entanglers that shorten them.
//!
//! A rotation can be made once its axis lies on one wire, and every earlier one that it does not
//! commute with has been made. Each entangler shortens one of the shortest that could be made next.

mod on_device;

use super::beam::{Position, entanglers_between};
use super::device::{Device, Trees};
use super::pauli::{BLOCK, Column, Ends, Entangler, Product, Wires, members, ones};

/// The rotations *in view* are the first that have not been made, in at most so many blocks of rows.
const MAX_BLOCKS: usize = 8;
/// No more come into view while it has this many factors, or their stars would outgrow a rewrite.
const MAX_FACTORS: usize = 2400;

/// The rows that are weighed in the time of one look at an entangler.
const ROWS_A_LOOK: usize = 4;

/// A set of rows.
type Rows = [u64; MAX_BLOCKS];

/// How positions are judged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Taste {
    /// The rotations in view. The proof takes each entangler through a star for each.
    view: usize,
    /// How much it counts that one is short, against its being made.
    hope: f32,
    /// How much less each rotation counts than the one before it.
    discount: f32,
    /// The price of each factor in the rows of the ends.
    spread: f32,
    /// How much a rotation counts while it waits for another.
    waiting: f32,
    /// Whether each waits for all earlier ones, even those that it commutes with.
    keeps_order: bool,
}

impl Taste {
    /// Minds only the next few rotations, which suits unrelated ones.
    pub const FREE: Taste = Taste {
        view: 24,
        hope: 1.3,
        discount: 0.87,
        spread: 0.0,
        waiting: 0.55,
        keeps_order: false,
    };
    /// For few rotations among many Clifford gates, whose proof cannot reorder them.
    pub const DENSE: Taste = Taste {
        keeps_order: true,
        ..Taste::FREE
    };
    /// Stays near the frame that the region ends in, where a Hamiltonian's terms have their pattern.
    pub const NEAR: Taste = Taste {
        view: 48,
        hope: 1.3,
        discount: 0.97,
        spread: 0.012,
        ..Taste::FREE
    };
    /// Picks from hundreds, which suits a layer of phases on three or more wires each.
    pub const WIDE: Taste = Taste {
        view: MAX_BLOCKS * BLOCK,
        hope: 0.15,
        discount: 0.985,
        spread: 0.025,
        ..Taste::FREE
    };
    /// On a device, where the rotations that wait will have grown or shrunk much before their turn.
    pub const ROUTED: Taste = Taste {
        view: 32,
        hope: 1.8,
        discount: 0.95,
        spread: 0.004,
        waiting: 0.3,
        ..Taste::FREE
    };

    /// How many times as dear as with a short view each position is.
    pub fn blocks(self) -> usize {
        self.view.div_ceil(BLOCK)
    }
}

pub(super) struct Agenda {
    rotations: Vec<Product>,
    /// What a rotation is worth before it is made, by its length,
    by_length: [f32; 256],
    /// and by how many come before it.
    by_rank: Vec<f32>,
    taste: Taste,
    /// Under a coupling, the devices that may be used, each from when so many rotations are in view.
    devices: Vec<(usize, Trees)>,
}

impl Agenda {
    pub fn new(rotations: Vec<Product>, taste: Taste, devices: Vec<(usize, Device)>) -> Self {
        let ranks = 0..taste.view as i32;
        Self {
            rotations,
            by_length: std::array::from_fn(|length| taste.hope * (length as f32 + 1.0).powf(-0.7)),
            by_rank: ranks.map(|rank| taste.discount.powi(rank)).collect(),
            taste,
            devices: Vec::from_iter(
                (devices.into_iter()).map(|(seen, device)| (seen, Trees::new(device))),
            ),
        }
    }
}

/// A rotation in view.
#[derive(Clone, Copy, Default)]
struct Row {
    number: u32,
    /// How many others it waits for.
    waits: u16,
    /// One more than the entanglers that would bring it onto one wire. Zero while the row is free.
    length: u8,
}

#[derive(Clone)]
pub(super) struct Ahead {
    /// The axes of the rows: a column for each wire, block after block.
    axes: Vec<Column>,
    rows: Vec<Row>,
    /// Under a coupling, the wires on which each row has a factor, and the place of the device in use.
    supports: Vec<u64>,
    device: usize,
    pub ends: Ends,
    /// How many rotations have been made, and the number of the first that is not in view.
    made: usize,
    unseen: usize,
    score: f32,
}

impl Ahead {
    /// Reports the rotations that need no entangler.
    pub fn new(ends: Ends, agenda: &Agenda, made: impl FnMut(usize)) -> Self {
        let mut start = Self {
            axes: vec![Column::default(); agenda.taste.blocks() * ends.wires()],
            rows: vec![Row::default(); agenda.taste.view],
            supports: vec![0; agenda.devices.len().min(1) * agenda.taste.view],
            device: 0,
            ends,
            made: 0,
            unseen: 0,
            score: 0.0,
        };
        start.settle(agenda, made);
        start
    }

    /// How many rotations have been made.
    pub fn made(&self) -> usize {
        self.made
    }

    fn blocks(&self) -> impl Iterator<Item = &[Column]> {
        self.axes.chunks_exact(self.ends.wires())
    }

    /// Takes an entangler, and reports the rotations that can then be made.
    pub fn follow(&mut self, agenda: &Agenda, entangler: Entangler, made: impl FnMut(usize)) {
        let blocks = self.axes.chunks_exact_mut(self.ends.wires());
        for (axes, rows) in blocks.zip(self.rows.chunks_mut(BLOCK)) {
            if agenda.devices.is_empty() {
                let [longer, shorter] = changes(axes, entangler);
                ones(longer).for_each(|row| rows[row].length += 1);
                ones(shorter).for_each(|row| rows[row].length -= 1);
            }
            entangler.pass(axes);
        }
        if let Some((_, trees)) = agenda.devices.get(self.device) {
            self.measure(trees, entangler);
        }
        self.ends.pass(entangler);
        self.settle(agenda, made);
    }

    fn settle(&mut self, agenda: &Agenda, mut made: impl FnMut(usize)) {
        let mut factors: usize = self.rows.iter().map(|row| usize::from(row.length)).sum();
        let mut is_settled = false;
        while !std::mem::replace(&mut is_settled, true) {
            for at in 0..self.rows.len() {
                let Row {
                    number,
                    waits,
                    length,
                } = self.rows[at];
                if length == 1 && waits == 0 {
                    self.drop_row(agenda, at);
                    made(number as usize);
                    factors -= 1;
                    is_settled = false;
                } else if length == 0
                    && factors < MAX_FACTORS
                    && let Some(&rotation) = agenda.rotations.get(self.unseen)
                {
                    self.fill_row(agenda, at, rotation);
                    factors += usize::from(self.rows[at].length);
                    is_settled = false;
                }
            }
        }
        let worth = (self.weights(agenda))
            .map(|(_, row, weight)| weight * agenda.by_length[usize::from(row.length)]);
        let factors = self.ends.factors();
        self.score = self.made as f32 + (worth.sum::<f32>() - agenda.taste.spread * factors as f32);
    }

    /// Frees a row that has one factor, and those that wait for it.
    fn drop_row(&mut self, agenda: &Agenda, at: usize) {
        let wires = self.ends.wires();
        let axes = &mut self.axes[at / BLOCK * wires..][..wires];
        let factor = |(wire, column): (usize, &Column)| Some((wire, column.axis(at % BLOCK)?));
        let (wire, axis) = (axes.iter().enumerate().find_map(factor)).expect("it has a factor");
        axes[wire] = axes[wire].times(axis, 1 << (at % BLOCK));
        for (axes, rows) in (self.axes.chunks_exact(wires)).zip(self.rows.chunks_mut(BLOCK)) {
            match agenda.taste.keeps_order {
                true => (rows.iter_mut()).for_each(|row| row.waits = row.waits.saturating_sub(1)),
                false => ones(axes[wire].against(axis)).for_each(|row| rows[row].waits -= 1),
            }
        }
        self.rows[at].length = 0;
        self.made += 1;
    }

    /// Brings the next rotation into view, in a free row.
    fn fill_row(&mut self, agenda: &Agenda, at: usize, rotation: Product) {
        let wires = self.ends.wires();
        let (mut awaited, mut support) = (Rows::default(), Wires::default());
        for wire in 0..wires {
            if let Some(axis) = self.ends.factor(rotation, wire).axis(0) {
                for (rows, axes) in awaited.iter_mut().zip(self.blocks()) {
                    *rows ^= axes[wire].against(axis);
                }
                let column = &mut self.axes[at / BLOCK * wires + wire];
                *column = column.times(axis, 1 << (at % BLOCK));
                support |= 1 << wire;
            }
        }
        let length = match agenda.devices.is_empty() {
            true => support.count_ones() as u8,
            false => self.admit(agenda, at, support as u64),
        };
        self.rows[at] = Row {
            number: self.unseen as u32,
            waits: match agenda.taste.keeps_order {
                true => (self.unseen - self.made) as u16,
                false => awaited.iter().map(|rows| rows.count_ones() as u16).sum(),
            },
            length,
        };
        self.unseen += 1;
    }

    /// Adds the stakes of the rows of the ends on a pair of wires, by kind. See [`outcomes`].
    #[inline]
    fn add_prices(&self, agenda: &Agenda, [a, b]: [usize; 2], sums: &mut [f32; 16]) {
        if agenda.taste.spread == 0.0 {
            return;
        }
        for columns in &self.ends.0 {
            let [on_a, on_b] = [columns[a], columns[b]];
            for row in ones(on_a.support() | on_b.support()) {
                sums[on_a.bits(row) | on_b.bits(row) << 2] += agenda.taste.spread;
            }
        }
    }

    /// The length of the shortest rotation that could be made next.
    fn least_length(&self) -> u8 {
        let ready = self
            .rows
            .iter()
            .filter(|row| row.length > 0 && row.waits == 0);
        (ready.map(|row| row.length).min()).expect("the first row waits for none")
    }

    /// Each row that is not free, with its place and how much it counts.
    fn weights(&self, agenda: &Agenda) -> impl Iterator<Item = (usize, Row, f32)> {
        let rows = self.rows.iter().enumerate();
        rows.filter(|(_, row)| row.length > 0).map(|(at, &row)| {
            let weight = agenda.by_rank[(row.number as usize).saturating_sub(self.made)];
            let share = if row.waits == 0 {
                1.0
            } else {
                agenda.taste.waiting
            };
            (at, row, weight * share)
        })
    }
}

/// Each entangler on a pair of wires, with what it gains and the kinds of rows that it shortens. A *kind*
/// is a row of [`Column::ALL_PAIRS`]. `sums` has what each loses by growing or, if it has both factors,
/// gains by shrinking.
#[inline]
fn outcomes([a, b]: [usize; 2], sums: &[f32; 16]) -> impl Iterator<Item = (Entangler, f32, u16)> {
    /// The bits of each of `X`, `Y` and `Z`, and then of the other two.
    const BITS: [[usize; 3]; 3] = [[1, 2, 3], [3, 1, 2], [2, 1, 3]];
    entanglers_between(a, b).map(|entangler| {
        let [p, p1, p2] = BITS[entangler.axes[0] as usize];
        let [q, q1, q2] = BITS[entangler.axes[1] as usize].map(|bits| bits << 2);
        let shorter = sums[p | q1] + sums[p | q2] + sums[p1 | q] + sums[p2 | q];
        let longer = sums[p1] + sums[p2] + sums[q1] + sums[q2];
        let shortened = 1 << (p | q1) | 1 << (p | q2) | 1 << (p1 | q) | 1 << (p2 | q);
        (entangler, shorter - longer, shortened)
    })
}

/// The rows that an entangler makes longer, and those that it makes shorter.
#[inline]
fn changes(columns: &[Column], entangler: Entangler) -> [u64; 2] {
    let before = entangler.wires.map(|wire| columns[usize::from(wire)]);
    let after = Column::linked(before, entangler.axes);
    let [was, is] = [before, after].map(|[a, b]| a.support() & b.support());
    [is & !was, was & !is]
}

impl Position for Ahead {
    type Goal = Agenda;

    fn score(&self) -> f32 {
        self.score
    }

    fn is_final(&self, _: &Agenda) -> bool {
        self.made == self.unseen
    }

    fn offer(&self, agenda: &Agenda, mut offer: impl FnMut(Entangler, f32)) -> usize {
        if let Some((_, trees)) = agenda.devices.get(self.device) {
            return self.offer_on_device(agenda, trees, offer);
        }
        let least = self.least_length();
        // For each row, what it loses by growing and what it gains by shrinking.
        let mut stakes = vec![[0.0; 2]; self.rows.len()];
        let mut shortest = Rows::default();
        for (at, row, weight) in self.weights(agenda) {
            let length = usize::from(row.length);
            let [less, now, more] =
                [length - 1, length, length + 1].map(|at| weight * agenda.by_length[at]);
            let is_made = length == 2 && row.waits == 0;
            stakes[at] = [now - more, if is_made { 1.0 } else { less } - now];
            shortest[at / BLOCK] |=
                u64::from(row.waits == 0 && row.length == least) << (at % BLOCK);
        }
        // For each wire, the earlier ones that one of the shortest also has a factor on.
        let mut partners = vec![Wires::default(); self.ends.wires()];
        for (axes, shortest) in self.blocks().zip(shortest) {
            for (b, column) in axes.iter().enumerate() {
                let rows = shortest & column.support();
                for (a, other) in axes[..if rows == 0 { 0 } else { b }].iter().enumerate() {
                    partners[b] |= Wires::from(rows & other.support() != 0) << a;
                }
            }
        }
        let pairs = (0..self.ends.wires()).flat_map(|b| members(partners[b]).map(move |a| [a, b]));
        let mut looks = self.rows.len() / ROWS_A_LOOK;
        for [a, b] in pairs {
            // Rows with the same factors on the pair fare alike.
            let (mut sums, mut shortens) = ([0.0; 16], 0u16);
            for ((axes, stakes), shortest) in self.blocks().zip(stakes.chunks(BLOCK)).zip(shortest)
            {
                let [on_a, on_b] = [axes[a], axes[b]];
                let both = on_a.support() & on_b.support();
                for row in ones(on_a.support() | on_b.support()) {
                    let kind = on_a.bits(row) | on_b.bits(row) << 2;
                    sums[kind] += stakes[row][(both >> row & 1) as usize];
                    shortens |= (((both & shortest) >> row & 1) as u16) << kind;
                }
            }
            self.add_prices(agenda, [a, b], &mut sums);
            for (entangler, gain, shortened) in outcomes([a, b], &sums) {
                if shortened & shortens != 0 {
                    offer(entangler, gain);
                    looks += agenda.taste.blocks();
                }
            }
        }
        looks
    }

    fn take(&mut self, agenda: &Agenda, entangler: Entangler) {
        self.follow(agenda, entangler, |_| {});
    }
}
