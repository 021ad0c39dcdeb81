//! Shortens a rewrite's proof by the library's fusions, each of which takes two steps as one.
//!
//! A step is fused with one that made some of its gates, if either can move to the other's place in
//! time. What results is a step again, and may be fused further.

use std::sync::{Arc, OnceLock};

use regraft_circuit::{Angle, Circuit, Kind};
use regraft_rules::{Fusion, Library, MAX_FUSED_GATES, MAX_VARIABLES, RuleIx};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::canonical::NONE;
use crate::fold::standing;
use crate::replay::Replay;
use crate::rewrite::{Rewrite, Step};
use crate::spare::Loan;

/// The most that fusing takes for each step.
const BYTES_A_STEP: u64 = 600;

/// The rules of two steps and, in five bits for each gate that the second consumes, one more than its
/// place among those that the first makes, or zero.
type Key = ([RuleIx; 2], u128);
const PLACE_BITS: u32 = 5;
const _: () = assert!(MAX_FUSED_GATES * PLACE_BITS as usize <= 128);

type Nodes = SmallVec<[u32; 12]>;

/// A step, with the nodes that it consumes and makes: first those of its rule, then placeholders.
#[derive(Default)]
struct Item {
    rule: RuleIx,
    sides: [Nodes; 2],
    gates: [usize; 2],
}

impl Item {
    fn gates(&self, side: usize) -> &[u32] {
        &self.sides[side][..self.gates[side]]
    }
}

/// A fusion, and for each gate of its two sides, its place among the gates of that side of the first
/// step followed by the second's.
struct Known {
    rule: RuleIx,
    places: [Box<[u8]>; 2],
}

/// The fusions of one library.
pub struct Fuser {
    library: Arc<Library>,
    /// By the rules of their two steps.
    fusions: FxHashMap<[RuleIx; 2], Fusions>,
}

/// The fusions of one pair of rules. They are learnt when a proof first has that pair.
#[derive(Default)]
struct Fusions {
    lemmas: SmallVec<[RuleIx; 4]>,
    known: OnceLock<Vec<(Key, Known)>>,
}

/// The steps so far, by their places in time. One that has been fused into another leaves a gap.
#[derive(Default)]
struct Timeline {
    items: Vec<Option<Item>>,
    /// By node: the places of the steps that consume it, and that make it.
    places: Vec<[u32; 2]>,
}

impl Fuser {
    /// For proofs by the rules of `library`.
    pub fn new(library: Arc<Library>) -> Self {
        let mut fusions = FxHashMap::<_, Fusions>::default();
        for rule in library.fusions() {
            if let Some(steps) = library.lemma(rule).and_then(|it| it.steps[0].as_array()) {
                let of_pair = fusions.entry(steps.map(|step| step.rule)).or_default();
                of_pair.lemmas.push(rule);
            }
        }
        Self { library, fusions }
    }

    fn known(&self, key: &Key) -> Option<&Known> {
        let fusions = self.fusions.get(&key.0)?;
        let known = fusions.known.get_or_init(|| self.learn(&fusions.lemmas));
        Some(&known.iter().rfind(|(other, _)| other == key)?.1)
    }

    /// Learns each of `fusions` by replaying its two steps.
    fn learn(&self, fusions: &[RuleIx]) -> Vec<(Key, Known)> {
        let library = &self.library;
        let values: [Angle; MAX_VARIABLES] =
            std::array::from_fn(|at| Angle::from_turns(1 << (7 * at)));
        let learn = |&rule: &RuleIx| {
            let [left, right] = library.rule(rule)?.instance(&values);
            let mut replay = Replay::new(library, &left, 2);
            let first_edges =
                replay.first_edges(&left, &Vec::from_iter(0..left.gates.len() as u32));
            let mut numbers = Vec::from_iter(0..left.gates.len() as u32);
            let [first, second] = library.lemma(rule)?.steps[0]
                .as_array()?
                .map(|step| take(&mut replay, step, &mut numbers));
            let (first, second) = (first?, second?);
            let nodes = [
                numbers[..left.gates.len()].to_vec(),
                standing(&replay, &right, first_edges)?,
            ];
            let [left, right] = [0, 1].map(|side| {
                let all = || first.gates(side).iter().chain(second.gates(side));
                let place = |node| Some(all().position(|other| other == node)? as u8);
                nodes[side].iter().map(place).collect::<Option<_>>()
            });
            let places = [left?, right?];
            Some((key(&first, &second)?, Known { rule, places }))
        };
        fusions.iter().filter_map(learn).collect()
    }

    /// The same rewrite with a shorter proof, if a fusion fits and there is memory to look for one.
    pub fn fuse(&self, rewrite: &Rewrite) -> Option<Rewrite> {
        (!self.fusions.is_empty() && rewrite.steps().len() > 1).then_some(())?;
        let _loan = Loan::of(BYTES_A_STEP * rewrite.steps().len() as u64)?;
        let steps = self.fuse_steps(rewrite.before(), rewrite.steps(), |_| {})?;
        (steps.len() < rewrite.steps().len()).then_some(())?;
        Rewrite::new(rewrite.before().clone(), rewrite.after().clone(), steps).ok()
    }

    /// The fused steps, unless they do not hold. `missed` hears of the fusions that the library lacks.
    pub fn fuse_steps(
        &self,
        circuit: &Circuit,
        steps: &[Step],
        mut missed: impl FnMut(&dyn Fn() -> Fusion),
    ) -> Option<Vec<Step>> {
        let mut replay = Replay::new(&self.library, circuit, steps.len());
        let mut numbers = Vec::from_iter(0..circuit.gates.len() as u32);
        let mut timeline = Timeline::default();
        timeline.items.reserve_exact(steps.len());
        for &step in steps {
            let item = take(&mut replay, step, &mut numbers)?;
            let mut now = timeline.items.len();
            timeline.places.resize(replay.nodes.len(), [NONE; 2]);
            timeline.items.push(None);
            timeline.put(now, item);
            while let Some(place) = self.fuse_once(&mut timeline, now, &mut missed) {
                now = place;
            }
        }
        let mut numbers = Vec::from_iter(0..replay.nodes.len() as u32);
        let mut fresh = circuit.gates.len() as u32..;
        let step = |item: &Item| {
            for (&node, number) in item.gates(1).iter().zip(&mut fresh) {
                numbers[node as usize] = number;
            }
            Step {
                rule: item.rule,
                anchor: numbers[item.sides[0][0] as usize],
            }
        };
        Some(timeline.items.iter().flatten().map(step).collect())
    }

    /// Fuses the step at `now` with one that made some of its gates, and returns their new place.
    fn fuse_once(
        &self,
        timeline: &mut Timeline,
        now: usize,
        missed: &mut impl FnMut(&dyn Fn() -> Fusion),
    ) -> Option<usize> {
        let second = timeline.items[now].as_ref()?;
        let makers = second.sides[0]
            .iter()
            .map(|&node| timeline.places[node as usize][1]);
        let mut makers: Nodes = makers.filter(|&maker| maker != NONE).collect();
        makers.sort_unstable();
        makers.dedup();
        let (then, place, known) = makers.iter().rev().find_map(|&then| {
            let first = timeline.items[then as usize].as_ref()?;
            let is_unused = |&node: &u32| timeline.places[node as usize][0] >= now as u32;
            let place = match makers.last() == Some(&then) {
                true => then as usize,
                false => first.sides[1].iter().all(is_unused).then_some(now)?,
            };
            let key = key(first, second)?;
            let known = self.known(&key);
            if known.is_none() {
                missed(&|| fusion(key, second.gates[0]));
            }
            Some((then as usize, place, known?))
        })?;
        let [first, second] = [then, now].map(|at| timeline.items[at].take().unwrap_or_default());
        let sides = [0, 1].map(|side| {
            let (one, other) = (first.gates(side), second.gates(side));
            let node = |&at: &u8| {
                one.get(usize::from(at))
                    .unwrap_or_else(|| &other[usize::from(at) - one.len()])
            };
            let placeholders = [&first, &second].map(|item| &item.sides[side][item.gates[side]..]);
            known.places[side]
                .iter()
                .map(node)
                .chain(placeholders.into_iter().flatten())
                .copied()
                .collect()
        });
        let gates = known.places.each_ref().map(|places| places.len());
        timeline.put(
            place,
            Item {
                rule: known.rule,
                sides,
                gates,
            },
        );
        Some(place)
    }
}

impl Timeline {
    fn put(&mut self, place: usize, item: Item) {
        for (side, nodes) in item.sides.iter().enumerate() {
            (nodes.iter()).for_each(|&node| self.places[node as usize][side] = place as u32);
        }
        self.items[place] = Some(item);
    }
}

fn take(replay: &mut Replay<'_>, step: Step, numbers: &mut Vec<u32>) -> Option<Item> {
    let (nodes, numbered) = (replay.nodes.len() as u32, numbers.len());
    replay.run(&[step], numbers).ok()?;
    let is_gate = |&&node: &&u32| replay.nodes[node as usize].kind != Kind::PLACEHOLDER;
    Some(Item {
        rule: step.rule,
        gates: [
            replay.matched.iter().take_while(is_gate).count(),
            numbers.len() - numbered,
        ],
        sides: [
            Nodes::from_slice(&replay.matched),
            (nodes..replay.nodes.len() as u32).collect(),
        ],
    })
}

/// `None` if the second step is too long, or reaches across a wire that the first has emptied.
fn key(first: &Item, second: &Item) -> Option<Key> {
    let crosses = |node| first.sides[1].contains(node);
    let is_plain = !second.sides[0][second.gates[0]..].iter().any(crosses);
    (is_plain && first.gates[1].max(second.gates[0]) <= MAX_FUSED_GATES).then_some(())?;
    let place = |node| {
        first
            .gates(1)
            .iter()
            .position(|made| made == node)
            .map_or(0, |place| place + 1)
    };
    let places =
        (second.gates(0).iter().rev()).fold(0, |all, node| all << PLACE_BITS | place(node) as u128);
    Some(([first.rule, second.rule], places))
}

fn fusion((rules, places): Key, gates: usize) -> Fusion {
    let place =
        |at: usize| ((places >> (PLACE_BITS * at as u32)) as u8 % (1 << PLACE_BITS)).checked_sub(1);
    Fusion {
        rules,
        shared: (0..gates).map(place).collect(),
    }
}
