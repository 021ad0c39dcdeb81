//! The waiting room: early arrivals, indexed by what they lack, under a cap.

use std::collections::{BTreeMap, BTreeSet};

/// Names things that came together and leave together. Older parties have lower numbers.
pub(crate) type Party = u64;

type Ticket = (Party, u64);

/// The weight of an item's place in the room's two trees.
const PLACE_WEIGHT: usize = 160;

pub(crate) struct Room<K, V> {
    items: BTreeMap<Ticket, (K, V, usize)>,
    by_need: BTreeSet<(K, Ticket)>,
    tickets: u64,
    weight: usize,
}

impl<K: Ord + Copy, V> Room<K, V> {
    pub fn new() -> Self {
        Self {
            items: BTreeMap::new(),
            by_need: BTreeSet::new(),
            tickets: 0,
            weight: 0,
        }
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn items(&self) -> impl Iterator<Item = &V> {
        self.items.values().map(|(_, item, _)| item)
    }

    pub fn oldest(&self) -> Option<Party> {
        self.items.first_key_value().map(|(ticket, _)| ticket.0)
    }

    pub fn park(&mut self, party: Party, need: K, item: V, weight: usize) {
        self.tickets += 1;
        self.weight += weight + PLACE_WEIGHT;
        self.items
            .insert((party, self.tickets), (need, item, weight + PLACE_WEIGHT));
        self.by_need.insert((need, (party, self.tickets)));
    }

    /// Takes out one item that waits for `need`.
    pub fn wake(&mut self, need: K) -> Option<(Party, V)> {
        let &(_, ticket) = self
            .by_need
            .range((need, (0, 0))..)
            .next()
            .filter(|at| at.0 == need)?;
        Some((ticket.0, self.remove(ticket).1))
    }

    /// Drops all of a party's items. Returns what the first of them lacked.
    pub fn evict(&mut self, party: Party) -> Option<K> {
        let mut first = None;
        while let Some((&ticket, _)) = self.items.range((party, 0)..=(party, u64::MAX)).next() {
            first.get_or_insert(self.remove(ticket).0);
        }
        first
    }

    fn remove(&mut self, ticket: Ticket) -> (K, V) {
        let (need, item, weight) = self.items.remove(&ticket).expect("the two trees agree");
        self.by_need.remove(&(need, ticket));
        self.weight -= weight;
        (need, item)
    }
}
