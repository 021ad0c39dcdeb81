//! Tangles: whole sets of diffs whose choices bear on each other, however large.
//!
//! They are found from the holders of gates and the claims on them, so no shelved diff is read. A chosen diff that loses
//! nothing, has no rival and descends from none that does is in no tangle, since it can always stay. Nor is an unchosen
//! one that leads to nothing of use.

use std::cmp::Reverse;

use regraft_circuit::{Cost, NonClifford};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::allowance::by_kind;
use crate::elimination::{Ban, MAX_NEIGHBOURS};
use crate::pool::{DiffIx, Fate, GateIx, Pool};

/// The most diffs in all tangles together.
pub(crate) const MAX_TANGLED: usize = 1 << 17;
/// The most that they may have of parents, and of rivals for one gate.
const MAX_LINKS: usize = 8 * MAX_TANGLED;

/// See the [module](self).
#[derive(Default)]
pub(crate) struct Tangle {
    pub members: Vec<DiffIx>,
    places: FxHashMap<DiffIx, u32>,
    /// Each child with its parent, by their places.
    descents: Vec<[u32; 2]>,
    /// The places of those that want one gate.
    rivals: Vec<Vec<u32>>,
    cycles: Vec<Ban>,
}

/// The diffs that want `gate`, chosen or not.
fn spenders(pool: &Pool, gate: GateIx) -> impl Iterator<Item = DiffIx> {
    let (chosen, claims) = (pool.spender(gate), pool.claims.get(gate).iter().copied());
    claims.filter(move |&it| Some(it) != chosen).chain(chosen)
}

/// The unchosen diffs that gain, save rotations or may break a cycle, and their unchosen ancestors.
fn promising(pool: &Pool) -> FxHashSet<DiffIx> {
    let breakers = pool.watchers.gates().flat_map(|it| pool.claims.get(it));
    let (mut promising, mut others) = (FxHashSet::from_iter(breakers.copied()), Vec::new());
    for (diff, it) in pool.summaries().filter(|it| it.1.fate != Fate::Chosen) {
        match it.gain > Cost::ZERO || it.rotations_saved.exceeds(NonClifford::default()) {
            true => _ = promising.insert(diff),
            false => others.push(Reverse((it.arrival, diff))),
        }
    }
    others.sort_unstable();
    for Reverse((_, diff)) in others {
        let mut children = pool.made(diff).flat_map(|it| pool.claims.get(it));
        if children.any(|it| promising.contains(it)) {
            promising.insert(diff);
        }
    }
    promising
}

impl Tangle {
    /// All of a pool that has closed no choice, smallest first. `None` if there is too much of them.
    pub fn all(pool: &Pool) -> Option<Vec<Tangle>> {
        let (mut whole, mut rivals, mut links) = (Tangle::default(), FxHashSet::default(), 0);
        let promising = promising(pool);
        let counts = |diff: &DiffIx| promising.contains(diff) || !pool.is_open(*diff);
        let spenders = |gate| spenders(pool, gate).filter(counts);
        for (diff, summary) in pool.summaries().filter(|it| counts(&it.0)) {
            let adds_rotations = by_kind(summary.rotations_saved).iter().any(|&it| it < 0);
            if summary.fate != Fate::Chosen || summary.gain < Cost::ZERO || adds_rotations {
                whole.place_of(diff)?;
            }
        }
        let mut places = Vec::new();
        for gate in pool.claims.gates() {
            if spenders(gate).nth(1).is_none() {
                continue;
            }
            places.clear();
            for diff in spenders(gate) {
                places.push(whole.place_of(diff)?);
            }
            if !rivals.contains(&places) {
                links += places.len();
                (links <= MAX_LINKS).then(|| rivals.insert(places.clone()))?;
            }
        }
        whole.rivals.extend(rivals);
        let mut parent = 0;
        while let Some(&diff) = whole.members.get(parent as usize) {
            let mut children = Vec::from_iter(pool.made(diff).flat_map(spenders));
            children.sort_unstable();
            children.dedup();
            links += children.len();
            for child in children {
                let child = whole.place_of(child)?;
                (links <= MAX_LINKS).then(|| whole.descents.push([child, parent]))?;
            }
            parent += 1;
        }
        Some(whole.split())
    }

    /// Has the diff join if it is new.
    fn place_of(&mut self, diff: DiffIx) -> Option<u32> {
        let place = *self.places.entry(diff).or_insert_with(|| {
            self.members.push(diff);
            self.members.len() as u32 - 1
        });
        (self.members.len() <= MAX_TANGLED).then_some(place)
    }

    /// Its parts that nothing links, smallest first.
    fn split(self) -> Vec<Tangle> {
        let mut heads = Vec::from_iter(0..self.members.len() as u32);
        let head = |heads: &mut [u32], mut place: u32| {
            while heads[place as usize] != place {
                heads[place as usize] = heads[heads[place as usize] as usize];
                place = heads[place as usize];
            }
            place
        };
        let rivals = self.rivals.iter().map(Vec::as_slice);
        for linked in self.descents.iter().map(|it| &it[..]).chain(rivals) {
            for &place in linked {
                let other = head(&mut heads, place);
                heads[other as usize] = head(&mut heads, linked[0]);
            }
        }
        let (mut parts, mut numbers) = (Vec::<Tangle>::new(), FxHashMap::default());
        // Each member's part, and its place there.
        let homes = Vec::from_iter((0..).zip(self.members).map(|(place, diff)| {
            let part = *numbers.entry(head(&mut heads, place)).or_insert_with(|| {
                parts.push(Tangle::default());
                parts.len() - 1
            });
            (part, parts[part].place_of(diff).expect("a part is smaller"))
        }));
        let home = |place: u32| homes[place as usize];
        for pair in self.descents {
            (parts[home(pair[0]).0].descents).push(pair.map(|it| home(it).1));
        }
        for all in self.rivals {
            (parts[home(all[0]).0].rivals).push(all.iter().map(|&it| home(it).1).collect());
        }
        parts.sort_by_key(|it| it.members.len());
        parts
    }

    /// Takes in `other`, which shares no member with it.
    pub fn absorb(&mut self, other: Tangle) {
        let first = self.members.len() as u32;
        other.members.iter().for_each(|&it| _ = self.place_of(it));
        (self.descents).extend(other.descents.iter().map(|it| it.map(|it| first + it)));
        for all in other.rivals {
            self.rivals.push(all.iter().map(|it| first + it).collect());
        }
        for ban in other.cycles {
            (self.cycles).push(ban.iter().map(|&(it, has)| (first + it, has)).collect());
        }
    }

    /// What no choice among its members may have. `None` if that is plainly too wide to solve.
    pub fn bans(&self) -> Option<Vec<Ban>> {
        let mut rivals = FxHashSet::default();
        for all in &self.rivals {
            (all.len() <= MAX_NEIGHBOURS && rivals.len() <= MAX_LINKS).then_some(())?;
            for (count, &first) in all.iter().enumerate() {
                let pairs = all[..count]
                    .iter()
                    .map(|&it| [it.min(first), it.max(first)]);
                rivals.extend(pairs);
            }
        }
        let rivals = rivals.into_iter().map(|[a, b]| vec![(a, true), (b, true)]);
        let orphans = (self.descents.iter()).map(|&[a, b]| vec![(a, true), (b, false)]);
        Some(rivals.chain(orphans).chain(self.cycles.clone()).collect())
    }

    /// Bans the choices under which every gate of `cycle` is live.
    pub fn ban_cycle(&mut self, pool: &Pool, cycle: &[GateIx]) {
        let makers = cycle.iter().map(|gate| (gate.maker, true));
        let spenders = cycle.iter().flat_map(|&gate| spenders(pool, gate));
        let known = (makers.chain(spenders.map(|diff| (diff, false))))
            .filter_map(|(diff, has)| Some((*self.places.get(&diff)?, has)));
        let mut ban = Vec::from_iter(known);
        ban.sort_unstable();
        ban.dedup();
        self.cycles.push(ban);
    }
}
