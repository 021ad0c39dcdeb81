//! The other ways to write each kind of block, found once and then remembered.

use rand::RngExt;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use crate::paths::Search;
use crate::question::{Key, Question, Way};

/// The most ways that are kept for one kind of block.
const MAX_WAYS: usize = 24;
/// All is forgotten when so many kinds and ways are known.
const MAX_KNOWN: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Answers {
    /// By the key of a question, where its answers lie.
    known: FxHashMap<Key, (u32, u8)>,
    ways: Vec<Way>,
    /// The frames that searches have visited.
    pub visits: u64,
}

impl Answers {
    /// The shortest ways if they are shorter than the block, and else others of its length.
    #[inline]
    pub fn ways(&mut self, question: &Question, rng: &mut SmallRng) -> &[Way] {
        let key = question.key();
        let (start, count) = match self.known.get(&key) {
            Some(&range) => range,
            None => self.learn(key, question, rng),
        };
        &self.ways[start as usize..][..count.into()]
    }

    #[cold]
    fn learn(&mut self, key: Key, question: &Question, rng: &mut SmallRng) -> (u32, u8) {
        if self.known.len() + self.ways.len() > MAX_KNOWN {
            self.known.clear();
            self.ways.clear();
        }
        let start = self.ways.len() as u32;
        let mut search = Search::new(question);
        let mut found = search.run(question.is_uphill);
        self.visits += search.visits;
        // Answers that differ only in the order of their entanglers count as one.
        found.iter_mut().for_each(|path| path.1 = rng.random());
        found.sort_unstable();
        found.dedup_by_key(|path| path.0);
        found.sort_unstable_by_key(|path| path.1);
        for (_, _, path) in found.iter().take(MAX_WAYS / 2) {
            let [early, late] = [false, true].map(|is_late| search.spell(path, is_late));
            self.ways.push(early);
            self.ways.push(late);
        }
        let range = (start, (self.ways.len() as u32 - start) as u8);
        self.known.insert(key, range);
        range
    }
}
