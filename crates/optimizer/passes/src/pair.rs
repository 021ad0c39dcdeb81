//! Spelling each Toffoli so that its phases cancel those of others.
//!
//! A Toffoli has two signs, and its square can take either control first. The later stages then find
//! three kinds of gain, each of which needs the right choice:
//!
//! - The pairs of two Toffolis on the same control values cancel if their signs are opposite.
//! - Two squares that follow each other on one wire lose two CNOTs if one ends with the control that
//!   the other starts with.
//! - A square's first or last CNOT is a [CZ](super::cz) if no rotation parts it from the change
//!   of frame.
//!
//! So a Toffoli and the one that undoes it come down to three CNOTs each, and less in a chain.

mod pivots;
mod proof;
pub(super) mod twins;

use std::cmp::Reverse;
use std::hash::BuildHasher;

use regraft_diff::graph::{Node, Port};
use regraft_provers::Unproved;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

pub(super) use self::proof::PairRules;
use self::proof::Spelling;
use super::place::place_derived;
use super::rules::GadgetRules;
use super::stage::{Setting, Stage, start_if};
use super::toffoli::{Toffoli, past_turns};
use super::{PassRules, stack};

const NO_SITE: u32 = u32::MAX;

/// A sum of random words, one for each value that is no sum of others. A flip inverts it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Value(u64);

/// Two values, in either order and inverted or not.
type Key = [u64; 2];

impl Value {
    fn random(seed: impl std::hash::Hash) -> Self {
        let word = FxBuildHasher.hash_one(seed);
        Self(
            (word ^ word >> 29)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(31)
                .wrapping_mul(word | 1),
        )
    }

    /// What leaves a gate that is no CNOT or flip.
    fn after(port: Port) -> Self {
        Self::random((port, 1))
    }

    fn plus(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }

    fn is_inverted(self) -> bool {
        self.0 > !self.0
    }

    fn upright(self) -> u64 {
        self.0.min(!self.0)
    }

    fn with(self, other: Self) -> Key {
        let [one, other] = [self, other].map(Self::upright);
        [one.min(other), one.max(other)]
    }
}

/// A Toffoli among the values around it.
struct Site {
    toffoli: Toffoli,
    /// In the order in which its square takes them now.
    controls: [Value; 2],
    /// What its third wire holds.
    third: Value,
    /// Its place among the Toffolis that each of those wires controls.
    ranks: [u32; 2],
    /// What its third wire holds outside the Hadamard before it and after it, if there is one.
    outside: [Option<Value>; 2],
    /// The squares before and after it on that wire, with only rotations between.
    beside: [Option<usize>; 2],
    spelling: Spelling,
}

impl Site {
    /// Which of its controls has this value, inverted or not.
    fn role_of(&self, control: Value) -> Option<usize> {
        (self.controls.iter()).position(|own| own.upright() == control.upright())
    }
}

/// One order for the controls of a square. The better compares greater.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Order {
    /// In half CNOTs, some of which are only hoped for.
    gain: u32,
    /// The Toffolis that its CZ would pass on the way to a later one.
    distance: Reverse<u32>,
    is_kept: bool,
    is_shared_back: bool,
    is_shared_on: bool,
    starts_with_cz: bool,
    /// The CZ that it ends with.
    cz: Option<Key>,
}

/// How far the pairing has come in one tile: first every Toffoli is found, then squares move to
/// other wires, and then each Toffoli is respelt. If any has moved, all are found again before that.
pub(super) struct Pairs {
    /// For each wire, what it holds, and what it held before its latest Hadamard.
    values: Vec<[Value; 2]>,
    /// For each wire, the Toffolis so far that it controls.
    uses: Vec<u32>,
    sites: Vec<Site>,
    /// By node, the site of each CNOT that belongs to one.
    owners: Vec<u32>,
    /// The values on the wires of each other CNOT, before it and after.
    joined: FxHashSet<Key>,
    /// The sites that could start with a CZ between two values.
    starts: FxHashMap<Key, usize>,
    /// The CZs that squares have been given at their ends.
    czs: FxHashSet<Key>,
    /// For each sum of controls with a pair that none has cancelled, whether that is positive.
    pairs: FxHashMap<u64, bool>,
    /// The Toffolis whose squares are yet to move, each with the wire to move to. `None` until they
    /// have been chosen.
    moves: Option<Vec<(usize, usize)>>,
    /// Whether a square has moved, so that the sites are out of date.
    has_moved: bool,
    respelt: usize,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.pair.is_some(), || Pairs::new(&at.draft.tile))
}

impl Stage for Pairs {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        self.read(rules, &placer.draft.tile, node);
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.respell(rules, placer)
    }

    fn finish(self: Box<Self>, at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        Some(Box::new(self.again(&at.draft.tile)?))
    }
}

impl Pairs {
    pub fn new(tile: &Tokened) -> Self {
        let wires = 0..tile.graph.wire_count();
        Self {
            values: wires.map(|wire| [Value::random((wire, 2)); 2]).collect(),
            uses: vec![0; tile.graph.wire_count() as usize],
            sites: Vec::new(),
            owners: vec![NO_SITE; tile.graph.capacity()],
            joined: FxHashSet::default(),
            starts: FxHashMap::default(),
            czs: FxHashSet::default(),
            pairs: FxHashMap::default(),
            moves: None,
            has_moved: false,
            respelt: 0,
        }
    }

    /// Takes the next gate in time order.
    pub fn read(&mut self, rules: &PassRules, tile: &Tokened, node: Node) {
        let (Some(kinds), kind) = (rules.gadgets, tile.token(node).kind()) else {
            return;
        };
        let wires = tile.graph.wires(node);
        if kind == kinds.cnot {
            let [control, target] = [0, 1].map(|side| self.values[wires[side] as usize][0]);
            self.read_cnot(kinds, tile, node, [control, target]);
            self.values[wires[1] as usize][0] = target.plus(control);
        } else if kinds.flip.is_some_and(|(flip, _)| kind == flip) {
            self.values[wires[0] as usize][0].0 ^= u64::MAX;
        } else if kind != kinds.rz && !tile.graph.is_placeholder(node) {
            for (port, &wire) in tile.ports(node).zip(wires) {
                let values = &mut self.values[wire as usize];
                *values = [Value::after(port), values[0]];
            }
        }
    }

    fn owner(&self, cnot: Node) -> Option<usize> {
        Some(self.owners[cnot.index()])
            .filter(|&at| at != NO_SITE)
            .map(|at| at as usize)
    }

    fn read_cnot(
        &mut self,
        kinds: GadgetRules,
        tile: &Tokened,
        node: Node,
        [control, target]: [Value; 2],
    ) {
        if let Some(at) = self.owner(node) {
            if self.sites[at].toffoli.gates[2] == node {
                self.sites[at].controls[1] = control;
                let Site {
                    controls, outside, ..
                } = self.sites[at];
                let keys = outside[0]
                    .into_iter()
                    .flat_map(|before| controls.map(|control| before.with(control)));
                self.starts.extend(keys.map(|key| (key, at)));
            }
            return;
        }
        let is_free = |gate: &Node| self.owner(*gate).is_none();
        let Some(toffoli) = Toffoli::at(kinds, tile, node, is_free) else {
            self.joined
                .extend([target, target.plus(control)].map(|target| target.with(control)));
            return;
        };
        let at = self.sites.len();
        for cnot in [0, 2, 4, 6, 7, 9] {
            self.owners[toffoli.gates[cnot].index()] = at as u32;
        }
        let [before, after] =
            [0, 1].map(|end| past_turns(kinds, tile, toffoli.ends[2][end], end == 1));
        let is_hadamard = |port: &Port| Some(tile.token(port.node()).kind()) == kinds.hadamard;
        let earlier = before.and_then(|port| {
            let earlier = self.owner(port.node())?;
            (self.sites[earlier].toffoli.ends[2][1] == port).then_some(earlier)
        });
        if let Some(earlier) = earlier {
            self.sites[earlier].beside[1] = Some(at);
        }
        let wires = [1, 0].map(|role| toffoli.qubits[role] as usize);
        wires.iter().for_each(|&wire| self.uses[wire] += 1);
        self.sites.push(Site {
            controls: [control; 2],
            third: target,
            ranks: wires.map(|wire| self.uses[wire]),
            outside: [
                before
                    .filter(is_hadamard)
                    .map(|_| self.values[toffoli.qubits[2] as usize][1]),
                after.filter(is_hadamard).map(Value::after),
            ],
            beside: [earlier, None],
            spelling: Spelling::default(),
            toffoli,
        });
    }

    /// The stage that goes on from this one, if squares have moved.
    pub fn again(&self, tile: &Tokened) -> Option<Self> {
        self.has_moved.then(|| Self {
            moves: Some(Vec::new()),
            ..Self::new(tile)
        })
    }

    /// Respells one more Toffoli, if that pays. `None` once all is done.
    pub fn respell(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let moves = self.moves.get_or_insert_with(|| {
            let sums = self.sites.iter().map(|site| {
                let ([q, p], r) = (site.controls, site.third);
                [q.plus(r), p.plus(r), p.plus(q)].map(Value::upright)
            });
            let wires = pivots::choose(&Vec::from_iter(sums))
                .into_iter()
                .enumerate();
            wires
                .filter(|&(_, wire)| wire != pivots::USUAL)
                .rev()
                .collect()
        });
        if let Some((at, wire)) = moves.pop() {
            let (toffoli, roles) = (&self.sites[at].toffoli, [1 - wire, pivots::USUAL, wire]);
            self.has_moved |= place_derived(placer, |tile| {
                stack::reorder(rules, tile, toffoli, roles).ok_or(Unproved::Stuck)
            })
            .is_some();
            return Some(());
        }
        let at = self.respelt;
        (at < self.sites.len() && !self.has_moved).then_some(())?;
        self.respelt += 1;
        self.choose(at);
        let site = &self.sites[at];
        if proof::is_due(
            rules.gadgets?,
            &placer.draft.tile,
            &site.toffoli,
            site.spelling,
        ) {
            place_derived(placer, |tile| {
                proof::derive(rules, tile, &site.toffoli, site.spelling).ok_or(Unproved::Stuck)
            });
        }
        Some(())
    }

    /// Whether the square after the site's takes `control` too.
    fn is_shared_on(&self, at: usize, control: Value) -> bool {
        self.sites[at].beside[1].is_some_and(|next| self.sites[next].role_of(control).is_some())
    }

    fn order(&self, at: usize, is_kept: bool) -> Order {
        let site = &self.sites[at];
        let [first, last] = [!is_kept, is_kept].map(|role| site.controls[usize::from(role)]);
        let is_shared_back = site.beside[0].is_some_and(|earlier| {
            let earlier = &self.sites[earlier];
            earlier.role_of(first) == Some(usize::from(!earlier.spelling.is_reversed))
        });
        let [start, end] =
            [(0, first), (1, last)].map(|(end, control)| Some(site.outside[end]?.with(control)));
        let is_joined = |key: Option<Key>| key.is_some_and(|key| self.joined.contains(&key));
        let later = end.and_then(|key| self.starts.get(&key).copied());
        let at_start = match start.is_some_and(|key| self.czs.contains(&key)) {
            true => 4,
            false => 2 * u32::from(is_joined(start)),
        };
        let at_end = match later {
            Some(later) => 4 + 2 * u32::from(self.is_shared_on(later, first)),
            None => 2 * u32::from(is_joined(end)),
        };
        let later_rank = later.and_then(|later| {
            let later = &self.sites[later];
            Some(later.ranks[later.role_of(last)?])
        });
        let is_shared_on = self.is_shared_on(at, last);
        let shared = 4 * u32::from(is_shared_back) + 3 * u32::from(is_shared_on);
        Order {
            gain: shared + at_start.max(at_end),
            distance: Reverse(
                later_rank.map_or(0, |rank| rank.abs_diff(site.ranks[usize::from(is_kept)])),
            ),
            is_kept,
            is_shared_back,
            is_shared_on,
            starts_with_cz: at_start > 0 && at_start >= at_end,
            cz: end.filter(|_| at_end > at_start),
        }
    }

    /// Chooses the site's spelling, once those before it have theirs.
    fn choose(&mut self, at: usize) {
        let order = self.order(at, true).max(self.order(at, false));
        self.czs.extend(order.cz);
        let site = &self.sites[at];
        let sum = site.controls[0].plus(site.controls[1]);
        let is_positive = site.toffoli.is_negated != sum.is_inverted();
        let partner = self.pairs.remove(&sum.upright());
        // Without a partner, the rotation on the third wire is to cancel that of the square before.
        let is_negated = match (partner, site.beside[0].filter(|_| order.is_shared_back)) {
            (Some(partner), _) => partner == is_positive,
            (None, Some(earlier)) => {
                let Site {
                    toffoli, spelling, ..
                } = &self.sites[earlier];
                (toffoli.is_negated != spelling.is_negated) == site.toffoli.is_negated
            }
            (None, None) => false,
        };
        if partner.is_none() {
            self.pairs.insert(sum.upright(), is_positive != is_negated);
        }
        self.sites[at].spelling = Spelling {
            is_negated,
            is_reversed: !order.is_kept,
            is_shared_on: order.is_shared_on,
            turns_last: (order.gain > 0).then_some(order.starts_with_cz),
        };
    }
}
