//! The links that end a network, by bringing both axes of each wire back onto that wire.
//!
//! A wire's two rows *hold* another wire if their factors there do not commute, and else may *touch*
//! it. They hold an odd number. One link frees a touched wire, or turns two held ones into touched.

use super::beam::{Position, links_between};
use super::pauli::{Column, Link, MAX_WIRES, ones};

/// What it costs to be so many half links from home. The first few cost most, so that the search
/// finishes what is nearly done.
pub(super) struct Prices([f32; 3 * MAX_WIRES + 1]);

impl Prices {
    pub fn new() -> Self {
        Self(std::array::from_fn(|halves| (4.0 + halves as f32).ln()))
    }
}

#[derive(Clone)]
pub(super) struct Closing {
    ends: Vec<Column>,
    /// For each wire's rows, twice the links that would bring them home.
    distances: [u8; MAX_WIRES],
    score: f32,
}

/// The wires whose rows have a factor in a column, and those of them that hold it.
#[inline]
fn grips(column: Column) -> [u32; 2] {
    let (support, skew) = (column.support(), column.x & column.z.rotate_left(32));
    [(support | support >> 32) as u32, (skew ^ skew >> 32) as u32]
}

/// What the column of `wire` adds to the distance of the rows of `owner`.
#[inline]
fn share([touched, held]: [u32; 2], wire: usize, owner: usize) -> u8 {
    let grip = (touched >> owner & 1) + (held >> owner & 1);
    (if wire == owner { [3, 1, 0] } else { [0, 2, 3] })[grip as usize]
}

fn load(grips: [u32; 2], wire: usize) -> usize {
    let others = grips.map(|owners| (owners & !(1 << wire)).count_ones() as usize);
    2 * others[0] + others[1] + usize::from(share(grips, wire, wire))
}

impl Closing {
    pub fn new(ends: Vec<Column>, prices: &Prices) -> Self {
        let mut closing = Self {
            ends,
            distances: [0; MAX_WIRES],
            score: 0.0,
        };
        closing.measure(prices);
        closing
    }

    fn measure(&mut self, prices: &Prices) {
        let (wires, mut price) = (self.ends.len(), 0.0);
        self.distances.fill(0);
        for (wire, &column) in self.ends.iter().enumerate() {
            let grips = grips(column);
            price += prices.0[load(grips, wire)];
            for owner in ones(u64::from(grips[0]) | 1 << wire) {
                self.distances[owner] += share(grips, wire, owner);
            }
        }
        let rows = self.distances[..wires].iter();
        self.score = -price
            - rows
                .map(|&halves| prices.0[usize::from(halves)])
                .sum::<f32>();
    }
}

impl Position for Closing {
    type Goal = Prices;

    fn score(&self) -> f32 {
        self.score
    }

    fn is_final(&self, _: &Prices) -> bool {
        self.distances == [0; MAX_WIRES]
    }

    fn offer(&self, prices: &Prices, mut offer: impl FnMut(Link, f32)) -> usize {
        let away = || (0..self.ends.len()).filter(|&owner| self.distances[owner] > 0);
        let least = away().map(|owner| self.distances[owner]).min().unwrap();
        let nearest = away().filter(|&owner| self.distances[owner] <= least);
        let nearest = nearest.fold(0u32, |owners, owner| owners | 1 << owner);
        let concerned = |wire: usize| nearest & (grips(self.ends[wire])[0] | 1 << wire);
        let (price, mut looks) = (|halves: u8| prices.0[usize::from(halves)], 0);
        let pairs = (0..self.ends.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
        for (a, b) in pairs.filter(|&(a, b)| concerned(a) & concerned(b) != 0) {
            let columns = [self.ends[a], self.ends[b]];
            let before = columns.map(grips);
            for link in links_between(a, b) {
                let after = Column::linked(columns, link.axes).map(grips);
                let distance = |owner: usize| {
                    let part =
                        |[one, other]: [[u32; 2]; 2]| share(one, a, owner) + share(other, b, owner);
                    self.distances[owner] - part(before) + part(after)
                };
                let changed = (0..4).fold(0, |all, at| {
                    all | before[at / 2][at % 2] ^ after[at / 2][at % 2]
                });
                if ones((changed & nearest).into())
                    .any(|owner| distance(owner) < self.distances[owner])
                {
                    let gain = |owner: usize| price(self.distances[owner]) - price(distance(owner));
                    let loads = |[one, other]: [[u32; 2]; 2]| {
                        prices.0[load(one, a)] + prices.0[load(other, b)]
                    };
                    offer(
                        link,
                        ones(changed.into()).map(gain).sum::<f32>()
                            + (loads(before) - loads(after)),
                    );
                    looks += 2;
                }
            }
        }
        looks
    }

    fn take(&mut self, prices: &Prices, link: Link) {
        link.pass(&mut self.ends);
        self.measure(prices);
    }
}
