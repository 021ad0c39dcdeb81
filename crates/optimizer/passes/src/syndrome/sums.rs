//! Sums of variables, as rows of bits.

/// The variables in a [`window`].
pub(super) const WINDOW: usize = 64;

pub(super) struct Sums {
    /// With a spare word at the end of each row, so that a window can start at any variable.
    width: usize,
    words: Vec<u64>,
}

impl Sums {
    pub fn zeros(rows: usize, variables: usize) -> Self {
        let width = variables / 64 + 2;
        Self {
            width,
            words: vec![0; rows * width],
        }
    }

    /// No rows yet, over the same variables.
    pub fn with_room(&self, rows: usize) -> Self {
        Self {
            width: self.width,
            words: Vec::with_capacity(rows * self.width),
        }
    }

    pub fn row(&self, at: usize) -> &[u64] {
        &self.words[at * self.width..][..self.width]
    }

    /// Adds a row, and returns it.
    pub fn push(&mut self, row: impl Iterator<Item = u64>) -> &[u64] {
        self.words.extend(row);
        &self.words[self.words.len() - self.width..]
    }

    pub fn flip(&mut self, row: usize, variable: usize) {
        self.words[row * self.width + variable / 64] ^= 1 << (variable % 64);
    }

    /// Adds the row `from` to the row `onto`.
    pub fn add(&mut self, from: usize, onto: usize) {
        for word in 0..self.width {
            self.words[onto * self.width + word] ^= self.words[from * self.width + word];
        }
    }
}

/// The first variable of a sum.
pub(super) fn lead(sum: &[u64]) -> Option<usize> {
    let word = sum.iter().position(|&word| word != 0)?;
    Some(64 * word + sum[word].trailing_zeros() as usize)
}

/// The 64 variables from `first` on.
pub(super) fn window(sum: &[u64], first: usize) -> u64 {
    let (low, high) = (sum[first / 64], sum[first / 64 + 1]);
    ((u128::from(high) << 64 | u128::from(low)) >> (first % 64)) as u64
}
