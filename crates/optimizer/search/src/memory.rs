//! What the threads of one process know between them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use regraft_anneal::Matcher;
use regraft_diff::{Fuser, Rewrite, spare};
use regraft_passes::PassRules;
use regraft_rules::Library;
use regraft_tile::index::{Index, Known};

use crate::routing::RoutingRules;

/// When the known rewrites take more than this, the less useful half is forgotten.
const MAX_INDEX_BYTES: usize = 256 << 20;
/// So it is when they take more than one part in this many of the memory that is spare.
const INDEX_PART: u64 = 2;
/// While threads read the index, this many new rewrites gather before one of them waits for its turn.
/// A waiting writer holds up every reader, so waiting for each would leave most cores idle.
const MAX_UNFILED: usize = 48;
/// How many announcements wait for a thread that is busy with a walk.
const MAX_NEWS: usize = 256;

/// A library's matcher and the rewrites found with it so far, in bounded memory.
pub struct Memory {
    pub(crate) library: Arc<Library>,
    matcher: Arc<OnceLock<Arc<Matcher>>>,
    pub(crate) pass_rules: Arc<PassRules>,
    pub(crate) routing_rules: Option<Arc<RoutingRules>>,
    pub(crate) fuser: Arc<Fuser>,
    pub(crate) index: RwLock<Index>,
    /// Rewrites that are not in the index yet, because it was being read.
    unfiled: Mutex<Vec<Arc<Known>>>,
    remembered: AtomicU64,
    news: Mutex<News>,
}

/// The latest wins that fit in several places, which every open tile should take at once.
#[derive(Default)]
struct News {
    recent: VecDeque<Arc<Known>>,
    announced: u64,
}

impl Memory {
    /// Knows no rewrite yet.
    pub fn new(library: Arc<Library>) -> Self {
        let pass_rules = PassRules::new(&library);
        Self {
            routing_rules: RoutingRules::find(&library).map(Arc::new),
            ..Self::of(
                library.clone(),
                Arc::default(),
                Arc::new(pass_rules),
                Arc::new(Fuser::new(library)),
            )
        }
    }

    /// The first call compiles it, which takes longer than a small circuit's first pass.
    pub fn matcher(&self) -> &Arc<Matcher> {
        (self.matcher).get_or_init(|| Matcher::new(self.library.clone()).into())
    }

    pub(crate) fn has_matcher(&self) -> bool {
        self.matcher.get().is_some()
    }

    /// Another for the same library, which knows no rewrite and shares none with this one.
    pub fn fresh(&self) -> Self {
        Self {
            routing_rules: self.routing_rules.clone(),
            ..self.blank()
        }
    }

    /// The same, for a search that does not route.
    pub fn blank(&self) -> Self {
        Self::of(
            self.library.clone(),
            self.matcher.clone(),
            self.pass_rules.clone(),
            self.fuser.clone(),
        )
    }

    fn of(
        library: Arc<Library>,
        matcher: Arc<OnceLock<Arc<Matcher>>>,
        pass_rules: Arc<PassRules>,
        fuser: Arc<Fuser>,
    ) -> Self {
        Self {
            fuser,
            matcher,
            pass_rules,
            routing_rules: None,
            library,
            index: RwLock::default(),
            unfiled: Mutex::default(),
            remembered: AtomicU64::new(0),
            news: Mutex::default(),
        }
    }

    /// Takes a rewrite that was found elsewhere, to place wherever it fits. The caller must have
    /// checked its proof. One that removes no cost or is already known is passed over. Rewrites are placed
    /// in the order in which they are learnt, which should be that of their discovery.
    pub fn learn(&self, rewrite: Arc<Rewrite>) {
        if rewrite.gain(self.library.gate_set()).two_qubit > 0 {
            self.remember(rewrite);
        }
    }

    pub(crate) fn remember(&self, rewrite: Arc<Rewrite>) -> Option<Arc<Known>> {
        let known = Arc::new(Known::new(
            rewrite,
            self.library.gate_set(),
            self.remembered.fetch_add(1, Ordering::Relaxed),
        )?);
        let mut unfiled = self.unfiled.lock();
        let free = self.index.try_write();
        if free.is_none() && unfiled.len() < MAX_UNFILED {
            unfiled.push(known.clone());
            return Some(known);
        }
        let earlier = std::mem::take(&mut *unfiled);
        drop(unfiled);
        let mut index = free.unwrap_or_else(|| self.index.write());
        let chunks = |index: &Index| index.memory_bytes() as u64 / spare::SURE_BYTES;
        let before = chunks(&index);
        for known in earlier {
            index.insert(known);
        }
        let known = index.insert(known);
        if chunks(&index) > before {
            let room = (spare::bytes() / INDEX_PART).max(spare::SURE_BYTES);
            let room = room.min(MAX_INDEX_BYTES as u64) as usize;
            if index.memory_bytes() > room {
                *index = most_useful(&index, room / 2);
            }
        }
        Some(known)
    }

    /// Forgets the less useful rewrites, until the others take about `bytes`.
    pub fn shrink_to(&self, bytes: usize) {
        self.news.lock().recent.clear();
        let mut index = self.index.write();
        if index.memory_bytes() > bytes {
            *index = most_useful(&index, bytes);
        }
    }

    pub(crate) fn announce(&self, known: Arc<Known>) {
        let mut news = self.news.lock();
        if news.recent.len() == MAX_NEWS {
            news.recent.pop_front();
        }
        news.recent.push_back(known);
        news.announced += 1;
    }

    /// The announcements after the first `heard`, oldest first. Brings `heard` up to date.
    pub(crate) fn news(&self, heard: &mut u64) -> Vec<Arc<Known>> {
        let news = self.news.lock();
        let unheard = (news.announced - std::mem::replace(heard, news.announced)) as usize;
        news.recent
            .iter()
            .skip(news.recent.len().saturating_sub(unheard))
            .cloned()
            .collect()
    }
}

/// The rewrites of the highest rank, in about `bytes`.
fn most_useful(index: &Index, bytes: usize) -> Index {
    let mut kept = Index::default();
    for known in ranked(index) {
        if kept.memory_bytes() < bytes {
            kept.insert(known);
        }
    }
    kept
}

/// By total gain, and the newer first among equals.
fn ranked(index: &Index) -> Vec<Arc<Known>> {
    let mut entries: Vec<Arc<Known>> = index.entries().cloned().collect();
    entries.reverse();
    entries.sort_by_cached_key(|known| {
        let placements = known.placements() as i64;
        Reverse((known.gain.two_qubit * placements, placements))
    });
    entries
}
