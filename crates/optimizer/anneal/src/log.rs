//! The moves of a walk, as they were made.

use regraft_rules::{Library, RuleIx};

/// One use of a rule, with any commutations before it left out.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub rule: RuleIx,
    /// The number of the gate that matched each gate of the left side. The window's gates are
    /// numbered from zero, and each entry appends its right side.
    pub matched: &'a [u32],
    placed: &'a [u32],
}

impl Entry<'_> {
    /// The gates of the runs that the move split, and whether each went after it.
    pub fn placed(&self) -> impl Iterator<Item = (u32, bool)> {
        self.placed.iter().map(|word| (word >> 1, word & 1 == 1))
    }
}

/// A list of entries, packed into words.
#[derive(Default)]
pub(crate) struct Log {
    /// For each entry: its rule, the count of its placed gates, its matched gates, its placed gates.
    words: Vec<u32>,
    /// Where the last entry counts its placed gates.
    counter: usize,
    len: usize,
}

impl Log {
    /// Starts an entry.
    #[inline]
    pub fn begin(&mut self, rule: RuleIx, matched: impl Iterator<Item = u32>) {
        self.len += 1;
        self.counter = self.words.len() + 1;
        self.words.extend([rule.0, 0]);
        self.words.extend(matched);
    }

    /// Notes on which side of the last entry a gate was put.
    #[inline]
    pub fn place(&mut self, number: u32, after: bool) {
        self.words[self.counter] += 1;
        self.words.push(number << 1 | u32::from(after));
    }

    /// Adds the entries of `later`, to which nothing more may be placed.
    pub fn append(&mut self, later: &Log) {
        self.words.extend(&later.words);
        self.len += later.len;
    }

    /// How many entries there are.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn clear(&mut self) {
        self.words.clear();
        self.len = 0;
    }

    pub fn entries<'a>(&'a self, library: &'a Library) -> impl Iterator<Item = Entry<'a>> {
        let mut rest = &self.words[..];
        std::iter::from_fn(move || {
            let (&[rule, placed], tail) = rest.split_first_chunk()?;
            let (matched, tail) = tail.split_at(library.rules()[rule as usize].left.len());
            let (placed, tail) = tail.split_at(placed as usize);
            rest = tail;
            Some(Entry {
                rule: RuleIx(rule),
                matched,
                placed,
            })
        })
    }
}
