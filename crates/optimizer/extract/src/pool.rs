//! The recent diffs, among which the choice is still open, and who holds each gate.
//!
//! Diffs leave the pool in order of arrival, so parents go first. A chosen one is frozen: it can no
//! longer be evicted, and only its ID stays, for as long as one of its gates lives. An unchosen one
//! is forgotten. While the [`shelf`] is open, both go there instead.

mod debt;
mod gate_index;
mod shelf;

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::HashTable;
use prefetch_index::prefetch_index;
use regraft_circuit::{Circuit, Cost, Gate, GateSet, NonClifford};
use regraft_diff::graph::{Node, prefetch_range};
use regraft_diff::{DiffId, GateId, Placed, Rewrite, RewriteId};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use self::debt::Debt;
use self::gate_index::{GateIndex, Listed};
pub use self::shelf::Archive;
pub(crate) use self::shelf::Reader;
use self::shelf::Shelf;

/// The most gates that one refused diff watches, once so many are watched in all.
const MAX_WATCHED: usize = 256;
const FREELY_WATCHED: usize = 1 << 16;

/// A diff, or the root, as this extractor numbers them. Numbers are used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct DiffIx(u32);

/// A [`GateId`] in local numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct GateIx {
    pub maker: DiffIx,
    pub index: u32,
}

/// Where a gate is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    /// In the best graph.
    Live(Node),
    /// Consumed by a chosen diff that can still be evicted.
    Spent(DiffIx),
    /// Consumed for good, or made by a diff that is not chosen.
    Nobody,
}

/// A [`Holder`] in four bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct PackedHolder(u32);

impl PackedHolder {
    const NOBODY: Self = Self(u32::MAX);

    fn pack(holder: Holder) -> Self {
        match holder {
            Holder::Live(node) => Self(node.0 << 1),
            Holder::Spent(diff) => Self(diff.0 << 1 | 1),
            Holder::Nobody => Self::NOBODY,
        }
    }

    fn unpack(self) -> Holder {
        match self {
            Self::NOBODY => Holder::Nobody,
            Self(bits) if bits & 1 == 0 => Holder::Live(Node(bits >> 1)),
            Self(bits) => Holder::Spent(DiffIx(bits >> 1)),
        }
    }
}

/// What last happened to a diff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Passed,
    Chosen,
    Evicted,
    Refused,
}

/// A rewrite without its proof, which extraction never reads and which is most of its size.
#[derive(Debug)]
pub(crate) struct Effect {
    id: RewriteId,
    pub before: Circuit,
    pub made: Circuit,
    pub gain: Cost,
    pub rotations_saved: NonClifford,
}

impl Effect {
    fn bytes(&self) -> usize {
        2 * size_of::<Self>()
            + (self.before.gates.len() + self.made.gates.len()) * size_of::<Gate>()
    }
}

/// A diff in the pool.
#[derive(Debug)]
pub(crate) struct Entry {
    /// How many distinct diffs were offered before it, so ancestors have lower numbers.
    pub arrival: u64,
    pub effect: Arc<Effect>,
    /// The gate for each gate of `before`, then the placeholders between them.
    pub spent: Box<[GateIx]>,
    /// For each of those placeholders, the gate of `before` that it precedes and the wire. Known
    /// once the diff has been applied.
    pub gaps: Box<[(u32, u32)]>,
    pub fate: Fate,
    /// Gates on cycles that the diff closed. If one goes, the diff deserves another try.
    pub watched: Vec<GateIx>,
    claiming: bool,
}

impl Entry {
    pub fn is_chosen(&self) -> bool {
        self.fate == Fate::Chosen
    }

    /// The gates consumed and made: the measure of the work that the diff causes.
    pub fn size(&self) -> usize {
        self.spent.len() + self.effect.made.gates.len()
    }

    fn bytes(&self) -> usize {
        let listed =
            usize::from(self.claiming) * self.claim_bytes() + watch_bytes(self.watched.len());
        size_of::<Self>() + size_of::<Maker>() + self.size() * size_of::<GateIx>() + listed
    }

    fn claim_bytes(&self) -> usize {
        self.spent.len() * 2 * size_of::<(GateIx, Listed)>()
    }
}

#[derive(Debug, Default)]
struct Maker {
    id: DiffId,
    holders: Box<[PackedHolder]>,
    /// Gates not yet consumed for good, plus mentions by pooled diffs and the shelf. Zero frees the number.
    references: u32,
    /// Whether the diff is waiting for its conflict component to be solved.
    unsettled: bool,
    entry: Option<Box<Entry>>,
}

/// See the [module](self).
#[derive(Debug, Default)]
pub(crate) struct Pool {
    makers: Vec<Maker>,
    free: Vec<DiffIx>,
    by_id: HashTable<DiffIx>,
    effects: FxHashMap<RewriteId, Arc<Effect>>,
    queue: VecDeque<DiffIx>,
    arrivals: u64,
    /// The memory that pooled diffs take, roughly.
    bytes: usize,
    /// For each gate, the diffs that want it and have at some time been left unchosen.
    pub claims: GateIndex,
    /// For each gate, the diffs whose [`Entry::watched`] lists it.
    pub watchers: GateIndex,
    /// The length of all those lists together.
    watched: usize,
    shelf: Shelf,
    debt: Debt,
    /// Whether any diff is frozen or forgotten.
    pub has_closed_choices: bool,
    /// Whether a diff that a cycle kept out may be forgotten or unknown, so that nothing tells when it would fit.
    pub has_forgotten_watchers: bool,
}

impl Pool {
    /// A pool that knows only the frozen gates `ids`, and their local names. Each needs a holder.
    pub fn new(ids: &[GateId]) -> (Pool, Vec<GateIx>) {
        let mut pool = Pool::default();
        let mut lengths = Vec::new();
        let mut gates = Vec::with_capacity(ids.len());
        for id in ids {
            let maker = pool
                .find(id.diff)
                .unwrap_or_else(|| pool.add_maker(id.diff));
            lengths.resize(pool.makers.len(), 0);
            let length = &mut lengths[maker.0 as usize];
            *length = (id.index as usize + 1).max(*length);
            pool.maker_mut(maker).references += 1;
            gates.push(GateIx {
                maker,
                index: id.index,
            });
        }
        for (maker, length) in pool.makers.iter_mut().zip(lengths) {
            maker.holders = vec![PackedHolder::NOBODY; length].into();
        }
        (pool, gates)
    }

    /// The same, for the `gates` of the bare root.
    pub fn of_root(id: DiffId, gates: usize) -> (Pool, impl Iterator<Item = GateIx>) {
        let mut pool = Pool::default();
        let maker = pool.add_maker(id);
        pool.maker_mut(maker).references = gates as u32;
        pool.maker_mut(maker).holders = vec![PackedHolder::NOBODY; gates].into();
        (
            pool,
            (0..gates as u32).map(move |index| GateIx { maker, index }),
        )
    }

    fn maker(&self, diff: DiffIx) -> &Maker {
        &self.makers[diff.0 as usize]
    }

    fn maker_mut(&mut self, diff: DiffIx) -> &mut Maker {
        &mut self.makers[diff.0 as usize]
    }

    pub fn find(&self, id: DiffId) -> Option<DiffIx> {
        self.by_id
            .find(FxBuildHasher.hash_one(id), |&diff| self.id(diff) == id)
            .copied()
    }

    pub fn id(&self, diff: DiffIx) -> DiffId {
        self.maker(diff).id
    }

    pub fn gate_id(&self, gate: GateIx) -> GateId {
        GateId {
            diff: self.id(gate.maker),
            index: gate.index,
        }
    }

    /// The diff, unless it has left the pool.
    pub fn get(&self, diff: DiffIx) -> Option<&Entry> {
        self.maker(diff).entry.as_deref()
    }

    /// A diff that is known to be in the pool.
    pub fn entry(&self, diff: DiffIx) -> &Entry {
        self.get(diff).expect("the diff is in the pool")
    }

    pub fn entry_mut(&mut self, diff: DiffIx) -> &mut Entry {
        self.maker_mut(diff)
            .entry
            .as_mut()
            .expect("the diff is in the pool")
    }

    /// Whether the diff is in the pool or on the shelf, and not chosen.
    pub fn is_open(&self, diff: DiffIx) -> bool {
        self.summary(diff).is_some_and(|it| it.fate != Fate::Chosen)
    }

    /// Whether the diff is waiting for its conflict component to be solved.
    pub fn is_unsettled(&self, diff: DiffIx) -> bool {
        self.maker(diff).unsettled
    }

    /// Returns whether it was until now.
    pub fn set_unsettled(&mut self, diff: DiffIx, unsettled: bool) -> bool {
        std::mem::replace(&mut self.maker_mut(diff).unsettled, unsettled)
    }

    /// Whether a diff in the pool removes non-Clifford rotations of either kind.
    pub fn saves_rotations(&self, diff: DiffIx) -> bool {
        let saved = self.entry(diff).effect.rotations_saved;
        saved.exceeds(NonClifford::default())
    }

    pub fn holder(&self, gate: GateIx) -> Holder {
        let holder = self.maker(gate.maker).holders.get(gate.index as usize);
        holder.map_or(Holder::Nobody, |holder| holder.unpack())
    }

    /// Leaves in `known` the local names of those of `gates` whose makers are known, and starts to
    /// load their holders into the processor's cache.
    pub fn prefetch<'a>(&self, gates: impl Iterator<Item = &'a GateId>, known: &mut Vec<GateIx>) {
        known.clear();
        let mut last = None;
        for &GateId { diff, index } in gates {
            let maker = match last {
                Some((id, maker)) if id == diff => maker,
                _ => self.find(diff),
            };
            last = Some((diff, maker));
            if let Some(maker) = maker {
                prefetch_index(&self.maker(maker).holders, index as usize);
                known.push(GateIx { maker, index });
            }
        }
    }

    /// Starts to load the circuits that a diff which places `rewrite` will read.
    pub fn prefetch_effect(&self, rewrite: &Rewrite) {
        let circuits = match self.effects.get(&rewrite.id()) {
            Some(effect) => [&effect.before, &effect.made],
            None => [rewrite.before(), rewrite.made()],
        };
        for Circuit { gates, .. } in circuits {
            prefetch_range(gates, 0..gates.len());
        }
    }

    /// Where the gate is in the best graph, if it is live.
    pub fn node(&self, gate: GateIx) -> Option<Node> {
        match self.holder(gate) {
            Holder::Live(node) => Some(node),
            _ => None,
        }
    }

    /// Returns the gate's holder until now.
    pub fn set_holder(&mut self, gate: GateIx, holder: Holder) -> Holder {
        let slot = &mut self.maker_mut(gate.maker).holders[gate.index as usize];
        std::mem::replace(slot, PackedHolder::pack(holder)).unpack()
    }

    /// The gates that the diff makes.
    pub fn made(&self, maker: DiffIx) -> impl Iterator<Item = GateIx> + use<> {
        (0..self.maker(maker).holders.len() as u32).map(move |index| GateIx { maker, index })
    }

    /// The chosen diff that consumes the gate, if it can be evicted.
    pub fn spender(&self, gate: GateIx) -> Option<DiffIx> {
        match self.holder(gate) {
            Holder::Spent(diff) => Some(diff),
            _ => None,
        }
    }

    /// Adds a new diff, unchosen. Returns `None` if one of its gates is out of reach for good.
    pub fn admit(&mut self, placed: &Placed, gate_set: &GateSet) -> Option<DiffIx> {
        let arrival = self.arrivals;
        self.arrivals += 1;
        if placed.diff.consumed.len() != placed.rewrite.before().gates.len() {
            return None;
        }
        let spent = self.local_names(placed)?;
        if !spent.iter().all(|&gate| self.is_in_reach(gate)) {
            return None;
        }
        for gate in &spent {
            self.maker_mut(gate.maker).references += 1;
        }
        let entry = Entry {
            arrival,
            effect: self.effect(&placed.rewrite, gate_set),
            spent,
            gaps: Box::default(),
            fate: Fate::Passed,
            watched: Vec::new(),
            claiming: false,
        };
        let diff = self.add_maker(placed.id);
        let maker = self.maker_mut(diff);
        maker.holders = vec![PackedHolder::NOBODY; entry.effect.made.gates.len()].into();
        maker.references = maker.holders.len() as u32;
        self.enqueue(diff, entry);
        self.note_instalment(diff, placed.rewrite.steps().len());
        Some(diff)
    }

    fn enqueue(&mut self, diff: DiffIx, entry: Entry) {
        self.bytes += entry.bytes();
        self.maker_mut(diff).entry = Some(Box::new(entry));
        self.queue.push_back(diff);
    }

    fn is_in_reach(&self, gate: GateIx) -> bool {
        let exists = (gate.index as usize) < self.maker(gate.maker).holders.len();
        self.holder(gate) != Holder::Nobody || (exists && self.is_open(gate.maker))
    }

    /// Of the gates that the diff consumes, if their makers are known.
    fn local_names(&self, placed: &Placed) -> Option<Box<[GateIx]>> {
        let mut spent =
            Vec::with_capacity(placed.diff.consumed.len() + placed.diff.placeholders.len());
        let mut last = None;
        for id in placed.diff.spent() {
            let maker = last
                .filter(|&maker| self.id(maker) == id.diff)
                .or_else(|| self.find(id.diff))?;
            last = Some(maker);
            spent.push(GateIx {
                maker,
                index: id.index,
            });
        }
        Some(spent.into())
    }

    fn effect(&mut self, rewrite: &Rewrite, gate_set: &GateSet) -> Arc<Effect> {
        let effect = self.effects.entry(rewrite.id()).or_insert_with(|| {
            let effect = Effect {
                id: rewrite.id(),
                before: rewrite.before().clone(),
                made: rewrite.made().clone(),
                gain: rewrite.gain(gate_set),
                rotations_saved: rewrite.rotations_saved(gate_set),
            };
            self.bytes += effect.bytes();
            Arc::new(effect)
        });
        Arc::clone(effect)
    }

    fn add_maker(&mut self, id: DiffId) -> DiffIx {
        let diff = self.free.pop().unwrap_or_else(|| {
            self.makers.push(Maker::default());
            DiffIx(self.makers.len() as u32 - 1)
        });
        self.maker_mut(diff).id = id;
        let hash = |diff: &DiffIx| FxBuildHasher.hash_one(self.makers[diff.0 as usize].id);
        self.by_id.insert_unique(hash(&diff), diff, hash);
        diff
    }

    /// Lists the diff under the gates that it wants, so that its rivals and parents can find it.
    pub fn claim(&mut self, diff: DiffIx) {
        let entry = self.makers[diff.0 as usize]
            .entry
            .as_mut()
            .expect("the diff is in the pool");
        if !std::mem::replace(&mut entry.claiming, true) {
            self.bytes += entry.claim_bytes();
            entry
                .spent
                .iter()
                .for_each(|&gate| self.claims.insert(gate, diff));
        }
    }

    /// Has the diff watch the gates of a cycle. Returns whether any of them is new to it.
    pub fn watch(&mut self, diff: DiffIx, cycle: &[GateIx]) -> bool {
        let entry = self.makers[diff.0 as usize]
            .entry
            .as_mut()
            .expect("the diff is in the pool");
        let known = entry.watched.len();
        // A cycle is listed from the edge that closed it, so the gates near the diff are at its ends.
        let inwards = cycle
            .iter()
            .zip(cycle.iter().rev())
            .flat_map(|(&early, &late)| [early, late]);
        let room = (MAX_WATCHED.saturating_sub(known).min(MAX_WATCHED / 2))
            .max(FREELY_WATCHED.saturating_sub(self.watched));
        let mut watched = FxHashSet::from_iter(entry.watched.iter().copied());
        for gate in inwards.filter(|&gate| watched.insert(gate)).take(room) {
            entry.watched.push(gate);
            self.watchers.insert(gate, diff);
            self.watched += 1;
        }
        self.bytes += watch_bytes(entry.watched.len() - known);
        entry.watched.len() > known
    }

    /// Shelves, freezes or forgets the oldest diffs until the rest fit in `max_bytes`.
    pub fn shrink_to(&mut self, max_bytes: usize) {
        while self.bytes > max_bytes.saturating_add(self.room_for_debt())
            && let Some(diff) = self.queue.pop_front()
        {
            self.prefetch_next_to_retire();
            self.retire(diff);
        }
    }

    /// The oldest diffs have long left the cache, and each is a chain of pointers. This follows the
    /// chains of the next few one link further each.
    fn prefetch_next_to_retire(&self) {
        let entry = |place| self.queue.get(place).and_then(|&diff| self.get(diff));
        if let Some(diff) = self.queue.get(8) {
            prefetch_index(&self.makers, diff.0 as usize);
        }
        if let Some(entry) = entry(6) {
            prefetch_index(std::slice::from_ref(entry), 0);
        }
        if let Some(entry) = entry(4) {
            prefetch_range(&entry.spent, 0..entry.spent.len());
            prefetch_index(std::slice::from_ref(&*entry.effect), 0);
        }
        for gate in entry(2).into_iter().flat_map(|entry| &entry.spent) {
            prefetch_index(&self.makers, gate.maker.0 as usize);
        }
        for gate in entry(1).into_iter().flat_map(|entry| &entry.spent) {
            prefetch_index(&self.maker(gate.maker).holders, gate.index as usize);
        }
    }

    fn retire(&mut self, diff: DiffIx) {
        let entry = self
            .maker_mut(diff)
            .entry
            .take()
            .expect("queued diffs are in the pool");
        self.bytes -= entry.bytes();
        if Arc::strong_count(&entry.effect) == 2 {
            self.bytes -= entry.effect.bytes();
            self.effects.remove(&entry.effect.id);
        }
        if self.shelf.is_open {
            return self.shelve(diff, *entry);
        }
        self.has_closed_choices = true;
        self.has_forgotten_watchers |= !entry.is_chosen() && !entry.watched.is_empty();
        self.set_unsettled(diff, false);
        self.watchers.remove(&entry.watched, diff);
        self.watched -= entry.watched.len();
        if entry.claiming {
            self.claims.remove(&entry.spent, diff);
        }
        for &gate in &entry.spent {
            if entry.is_chosen() {
                self.set_holder(gate, Holder::Nobody);
            }
            self.release(gate.maker, 1 + u32::from(entry.is_chosen()));
        }
        if !entry.is_chosen() {
            let never_made = std::mem::take(&mut self.maker_mut(diff).holders);
            self.release(diff, never_made.len() as u32);
        }
    }

    fn release(&mut self, diff: DiffIx, references: u32) {
        let maker = self.maker_mut(diff);
        maker.references -= references;
        if maker.references == 0 {
            let hash = FxBuildHasher.hash_one(std::mem::take(maker).id);
            if let Ok(listed) = self.by_id.find_entry(hash, |&other| other == diff) {
                listed.remove();
            }
            self.free.push(diff);
        }
    }
}

fn watch_bytes(gates: usize) -> usize {
    gates * (size_of::<GateIx>() + 2 * size_of::<(GateIx, Listed)>())
}
