//! The sums that rotations need, each with the number of values that hold it.
//!
//! A rotation has no place of its own, so it jumps for nothing to any other value with its sum.

/// The place of every sum that is no term. Its count never falls far.
pub(super) const NO_TERM: u32 = 0;
/// The most sums that one insertion moves before the table is doubled.
const MOST_KICKS: usize = 200;

/// A cuckoo table, so that a look-up has no branch. No sum is 0.
#[derive(Clone)]
pub(super) struct Terms {
    sums: Vec<u64>,
    pub holders: Vec<u32>,
}

impl Terms {
    /// No value holds any of them yet.
    pub fn new(sums: &[u64]) -> Self {
        let of_size = |size: usize| {
            let mut terms = Self {
                sums: vec![0; size + 1],
                holders: vec![0; size + 1],
            };
            terms.holders[NO_TERM as usize] = u32::MAX / 2;
            sums.iter().all(|&sum| terms.insert(sum)).then_some(terms)
        };
        let mut sizes = (0..).map(|doublings| (5 * sums.len() / 2 + 8) << doublings);
        sizes.find_map(of_size).expect("there is no last size")
    }

    #[inline(always)]
    fn places(&self, sum: u64) -> [usize; 2] {
        let size = self.sums.len() as u64 - 1;
        [sum >> 32, sum & 0xffff_ffff].map(|half| 1 + ((half * size) >> 32) as usize)
    }

    fn insert(&mut self, mut sum: u64) -> bool {
        let mut place = self.places(sum)[0];
        (0..MOST_KICKS).any(|_| {
            std::mem::swap(&mut sum, &mut self.sums[place]);
            let [first, second] = self.places(sum);
            place = if place == first { second } else { first };
            sum == 0
        })
    }

    #[inline(always)]
    pub fn find(&self, sum: u64) -> u32 {
        let [first, second] =
            (self.places(sum)).map(|place| place as u32 * u32::from(self.sums[place] == sum));
        first | second
    }
}
