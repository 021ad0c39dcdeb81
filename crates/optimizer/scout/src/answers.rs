//! The other ways to write each kind of block under a coupling, found once and then remembered.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use crate::paths::Search;
use crate::question::{Demands, Path, Question};

/// The most ways that are kept for one kind of block.
const MAX_WAYS: usize = 12;
/// All is forgotten when so many kinds and ways are known.
const MAX_KNOWN: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Answers {
    /// By question, where its answers lie.
    known: FxHashMap<Question, (u32, u8)>,
    ways: Vec<Path>,
    /// The frames that searches have visited.
    pub visits: u64,
}

impl Answers {
    /// The shortest ways if they are shorter than the block, and else others of its length.
    #[inline]
    pub fn ways(&mut self, question: &Question, rng: &mut SmallRng) -> &[Path] {
        let (start, count) = match self.known.get(question) {
            Some(&range) => range,
            None => self.learn(question, rng),
        };
        &self.ways[start as usize..][..count.into()]
    }

    #[cold]
    fn learn(&mut self, question: &Question, rng: &mut SmallRng) -> (u32, u8) {
        if self.known.len() + self.ways.len() > MAX_KNOWN {
            self.known.clear();
            self.ways.clear();
        }
        let start = self.ways.len() as u32;
        let (mut found, visits) = Search::run(question, &Demands::of(question));
        self.visits += visits;
        // Answers that differ only in the order of their entanglers count as one.
        found.shuffle(rng);
        found.retain(|path| path.unordered() != question.path.unordered());
        found.sort_by_key(Path::unordered);
        found.dedup_by_key(|path| path.unordered());
        found.shuffle(rng);
        self.ways.extend(found.iter().take(MAX_WAYS));
        let range = (start, (self.ways.len() as u32 - start) as u8);
        self.known.insert(*question, range);
        range
    }
}
