//! The wins that a tile holds in private, and their way out as diffs.
//!
//! The search edits a graph of its own, and notes each win here as a *link*. A second graph shows
//! the tile as the diffs so far leave it. A harvest folds links into groups, and places each group
//! in that graph, which gives the diff its IDs and refuses any order that would close a cycle.

mod groups;
mod public;
mod trail;

use std::hash::BuildHasher;
use std::sync::Arc;

use regraft_circuit::Cost;
use regraft_diff::graph::{Node, node_table};
use regraft_diff::{Placed, Rewrite, RewriteId, fold};
use regraft_rules::Library;
use rustc_hash::{FxBuildHasher, FxHashSet};

pub(crate) use self::public::Public;
pub use self::trail::Trail;
use crate::fused::Fused;
use crate::instances::Instances;
use crate::window::cut_out;

/// How often links are offered again that would have closed a cycle before some other was placed.
const ROUNDS: usize = 3;

/// A gate's number among all that the tile has ever held. Unlike a node, it is never used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Serial(u32);

/// Which gate a node of the private graph holds.
#[derive(Clone, Copy, Default)]
struct Origin {
    gate: Serial,
    /// The first gate of the link that made it. The default is no link's.
    maker: Serial,
}

/// The home of a gate that is still private.
const NOWHERE: Node = Node(u32::MAX);

fn known(home: Node) -> Option<Node> {
    (home != NOWHERE).then_some(home)
}

/// What found a win, which decides how readily it is folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finder {
    /// Its proof is short, and every worker's own pass finds it again.
    Pass,
    /// Left whole, its proof is stored once for all its places, and other workers can learn it.
    Walk,
}

/// A win that is not yet in a diff.
struct Pending {
    rewrite: Arc<Rewrite>,
    finder: Finder,
    gain: Cost,
    consumed: Box<[Serial]>,
    /// The gates that it makes are numbered from this one, which also names the link.
    first: Serial,
    /// The links that made its gates and the placeholders between them.
    parents: Vec<Serial>,
    is_published: bool,
}

/// Where a link of a group gets one of its gates.
#[derive(Clone, Copy, Hash)]
enum Source {
    /// From the public graph, by the order of first use.
    Public(u32),
    /// From an earlier link, counting through all their `after` sides.
    Made(u32),
}

/// What one harvest publishes.
#[derive(Default)]
pub struct Published {
    pub diffs: Vec<Placed>,
    pub gain: Cost,
    /// The links that were folded into another.
    pub folded: u64,
}

/// See the module.
pub struct Backlog {
    library: Arc<Library>,
    pub public: Public,
    origins: Vec<Origin>,
    /// Where each gate stands in the public graph, once it does.
    homes: Vec<Node>,
    /// Oldest first.
    links: Vec<Pending>,
    /// The sum of the links' gains.
    pub gain: Cost,
    weight: Weight,
    first_gates: usize,
}

/// The memory of some links, in which each rewrite counts once.
#[derive(Default)]
struct Weight {
    rewrites: FxHashSet<RewriteId>,
    bytes: usize,
}

impl Weight {
    fn add(&mut self, link: &Pending) {
        let is_new = self.rewrites.insert(link.rewrite.id());
        self.bytes += size_of::<Pending>() + size_of_val(&*link.consumed);
        self.bytes += usize::from(is_new) * link.rewrite.memory_bytes();
    }
}

impl Backlog {
    /// For a private graph that is a copy of the public one.
    pub fn new(library: Arc<Library>, public: Public) -> Self {
        let count = public.tile.graph.capacity();
        let mut origins = node_table(Origin::default(), count);
        for (number, origin) in (0..).zip(&mut origins) {
            origin.gate = Serial(number);
        }
        Self {
            library,
            origins,
            homes: (0..count as u32).map(Node).collect(),
            public,
            links: Vec::new(),
            gain: Cost::ZERO,
            weight: Weight::default(),
            first_gates: count,
        }
    }

    /// Notes a win that the private graph has taken, and returns its gain.
    pub fn record(
        &mut self,
        rewrite: &Arc<Rewrite>,
        finder: Finder,
        [consumed, placeholders, made]: [&[Node]; 3],
    ) -> Cost {
        let origin = |node: &Node| self.origins[node.index()];
        let mut parents = Vec::new();
        for maker in (consumed.iter().chain(placeholders)).map(|node| origin(node).maker) {
            if maker != Serial::default() && parents.last() != Some(&maker) {
                parents.push(maker);
            }
        }
        parents.sort_unstable();
        parents.dedup();
        let (first, gain) = (self.next_serial(), rewrite.gain(self.library.gate_set()));
        let link = Pending {
            rewrite: rewrite.clone(),
            finder,
            gain,
            consumed: consumed.iter().map(|node| origin(node).gate).collect(),
            first,
            parents,
            is_published: false,
        };
        self.weight.add(&link);
        self.links.push(link);
        self.number(made.iter().map(|&node| (node, NOWHERE)), first);
        self.gain += gain;
        gain
    }

    /// How many gates the tile has ever held.
    pub fn gates_held(&self) -> usize {
        self.homes.len()
    }

    /// How many of those its wins have made.
    pub fn gates_made(&self) -> usize {
        self.homes.len() - self.first_gates
    }

    /// About the memory that the links hold.
    pub fn bytes(&self) -> u64 {
        self.weight.bytes as u64
    }

    /// The place among those of the gate that is at `node`, or was there last.
    pub fn serial(&self, node: Node) -> usize {
        self.origins[node.index()].gate.0 as usize
    }

    fn next_serial(&self) -> Serial {
        Serial(self.homes.len() as u32)
    }

    fn number(&mut self, gates: impl Iterator<Item = (Node, Node)>, maker: Serial) {
        for (node, home) in gates {
            if self.origins.len() <= node.index() {
                self.origins.resize(node.index() + 1, Origin::default());
            }
            let gate = self.next_serial();
            self.origins[node.index()] = Origin { gate, maker };
            self.homes.push(home);
        }
    }

    /// Turns links into at most `credits` diffs. A link that removes no cost waits for one that does
    /// and builds on it, unless `takes_idle` is set and it removes other gates.
    pub fn publish(
        &mut self,
        credits: u32,
        takes_idle: bool,
        cache: &mut Instances,
        fused: &mut Fused,
    ) -> Published {
        let (mut out, credits) = (Published::default(), credits as usize);
        for _ in 0..ROUNDS {
            let (placed, mut is_refused) = (out.diffs.len(), false);
            for group in groups::choose(&self.links, credits - placed, takes_idle) {
                for &link in &group {
                    let link = &mut self.links[link];
                    link.rewrite = fused.of(&link.rewrite);
                }
                if out.diffs.len() < credits && self.place_folded(&group, cache, &mut out).is_none()
                {
                    for &link in &group {
                        is_refused |=
                            out.diffs.len() < credits && self.place_alone(link, &mut out).is_none();
                    }
                }
            }
            self.links.retain(|link| !link.is_published);
            if !is_refused || out.diffs.len() == placed {
                break;
            }
        }
        self.gain -= out.gain;
        self.weight = Weight::default();
        self.links.iter().for_each(|link| self.weight.add(link));
        out
    }

    fn place_alone(&mut self, at: usize, out: &mut Published) -> Option<()> {
        let link = &mut self.links[at];
        let homes = link
            .consumed
            .iter()
            .map(|gate| known(self.homes[gate.0 as usize]));
        let consumed: Vec<Node> = homes.collect::<Option<_>>()?;
        let (placed, made) = self.public.place(&link.rewrite, &consumed)?;
        for (home, node) in self.homes[link.first.0 as usize..].iter_mut().zip(made) {
            *home = node;
        }
        link.is_published = true;
        out.gain += link.gain;
        out.diffs.push(placed);
        Some(())
    }

    /// Places several links, oldest first, as one diff.
    fn place_folded(
        &mut self,
        group: &[usize],
        cache: &mut Instances,
        out: &mut Published,
    ) -> Option<()> {
        (group.len() > 1).then_some(())?;
        let chain = Chain::new(group.iter().map(|&at| &self.links[at]), &self.homes)?;
        let (nodes, places) = chain.in_time(&self.public);
        let circuit = cut_out(&self.public.tile, &nodes).circuit;
        let numbers = chain.numbers(&places);
        let rewrites = || group.iter().map(|&at| &*self.links[at].rewrite);
        let ids: Vec<_> = rewrites().map(Rewrite::id).collect();
        let hash = FxBuildHasher.hash_one((&circuit, &numbers, ids));
        let folded = cache.only(hash, || {
            let links: Vec<_> = rewrites().zip(numbers.iter().map(Vec::as_slice)).collect();
            fold(&self.library, &circuit, &links).ok()
        })?;
        // A fold leaves out a part that changes nothing, whose gates later links could then not find.
        let is_new = |&&number: &&u32| number as usize >= nodes.len();
        (folded.made.iter().filter(is_new).count() == chain.survivors()).then_some(())?;
        let (placed, made) = (self.public).place(&folded.rewrite, &folded.consumed(&nodes)?)?;
        for (&number, node) in folded.made.iter().zip(made) {
            let gate = (number as usize).checked_sub(nodes.len());
            if let Some(gate) = gate.and_then(|at| chain.made.get(at)) {
                self.homes[gate.0 as usize] = node;
            }
        }
        for &at in group {
            self.links[at].is_published = true;
            out.gain += self.links[at].gain;
        }
        out.folded += group.len() as u64 - 1;
        out.diffs.push(placed);
        Some(())
    }
}

/// How the links of a group hang together.
struct Chain {
    /// The gates of the public graph that they consume.
    consumed: Vec<Node>,
    /// For each link, the source of each of its gates.
    sources: Vec<Vec<Source>>,
    /// The gates of all their `after` sides.
    made: Vec<Serial>,
}

impl Chain {
    /// `None` if a gate is neither public nor made by one of the links.
    fn new<'a>(links: impl Iterator<Item = &'a Pending>, homes: &[Node]) -> Option<Self> {
        let (mut consumed, mut sources, mut made) = (Vec::new(), Vec::new(), Vec::new());
        for link in links {
            let source = |gate: &Serial| match known(homes[gate.0 as usize]) {
                Some(node) => {
                    consumed.push(node);
                    Some(Source::Public(consumed.len() as u32 - 1))
                }
                None => Some(Source::Made(made.binary_search(gate).ok()? as u32)),
            };
            sources.push(link.consumed.iter().map(source).collect::<Option<_>>()?);
            let count = link.rewrite.after().gates.len() as u32;
            made.extend((link.first.0..link.first.0 + count).map(Serial));
        }
        Some(Self {
            consumed,
            sources,
            made,
        })
    }

    /// How many gates the links make and do not consume again.
    fn survivors(&self) -> usize {
        let is_made = |source: &&Source| matches!(source, Source::Made(_));
        self.made.len() - self.sources.iter().flatten().filter(is_made).count()
    }

    /// The consumed gates in time order, and the place of each in that list.
    fn in_time(&self, public: &Public) -> (Vec<Node>, Vec<u32>) {
        let label = |&node| public.tile.graph.label(node);
        let mut order: Vec<(u64, u32)> = self.consumed.iter().map(label).zip(0..).collect();
        order.sort_unstable();
        let mut places = vec![0; order.len()];
        for (place, &(_, at)) in (0..).zip(&order) {
            places[at as usize] = place;
        }
        let nodes = order.iter().map(|&(_, at)| self.consumed[at as usize]);
        (nodes.collect(), places)
    }

    /// Each link's gates, numbered as [`fold`] takes them.
    fn numbers(&self, places: &[u32]) -> Vec<Vec<u32>> {
        let number = |source: &Source| match *source {
            Source::Public(at) => places[at as usize],
            Source::Made(at) => places.len() as u32 + at,
        };
        let numbers = |sources: &Vec<Source>| sources.iter().map(number).collect();
        self.sources.iter().map(numbers).collect()
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::{Circuit, Gate, Op};
    use regraft_diff::{Fuser, GateId, Step};
    use regraft_rules::{RuleIx, sample};

    use super::*;
    use crate::shape::Tokened;

    #[test]
    fn a_win_on_gates_that_a_fold_leaves_as_they_were_is_published() {
        let library = sample::library(
            "x 1; cx 0 1 -> cx 0 1; x 1\ncx 0 1; x 1 -> x 1; cx 0 1\ncx 0 1; cx 0 1 -> nothing",
        );
        let op = |name| Op::plain(library.gate_set().kind(name).unwrap());
        let (x, cx) = (Gate::one(op("x"), 1), |a, b| Gate::two(op("cx"), a, b));
        let circuit = |wires, gates: &[Gate]| Circuit {
            wires,
            gates: gates.to_vec(),
        };
        let input = circuit(4, &[x.clone(), cx(0, 1), cx(0, 1), cx(2, 3), cx(2, 3)]);
        let mut tile = Tokened::new(&input);
        let ids = vec![GateId::default(); tile.graph.capacity()];
        let mut backlog = Backlog::new(library.clone(), Public::new(Tokened::new(&input), ids));
        let mut win = |backlog: &mut Backlog, nodes: &[Node], sides: [Circuit; 2], steps: &[_]| {
            let step = |&(rule, anchor)| Step {
                rule: RuleIx(rule),
                anchor,
            };
            let [before, after] = sides;
            let rewrite = Rewrite::new(before, after, steps.iter().map(step).collect());
            let rewrite = Arc::new(rewrite.unwrap());
            let (placeholders, made) = tile.replace(&rewrite, nodes).unwrap();
            backlog.record(&rewrite, Finder::Pass, [nodes, &placeholders, &made]);
            made
        };
        let mut fused = Fused::new(Arc::new(Fuser::new(library.clone())));
        let mut publish = |backlog: &mut Backlog| {
            let published = backlog.publish(9, false, &mut Instances::default(), &mut fused);
            published.gain.two_qubit
        };

        // The flip goes past a CNOT, and comes back in a win that cancels two others.
        let (ahead, behind) = ([x.clone(), cx(0, 1)], [cx(0, 1), x.clone()]);
        let sides = [circuit(2, &ahead), circuit(2, &behind)];
        let made = win(&mut backlog, &[Node(0), Node(1)], sides, &[(0, 0)]);
        let wide = [&behind[..], &[cx(2, 3), cx(2, 3)]].concat();
        let nodes = [made[0], made[1], Node(3), Node(4)];
        let sides = [circuit(4, &wide), circuit(4, &ahead)];
        let made = win(&mut backlog, &nodes, sides, &[(1, 0), (2, 2)]);
        assert_eq!(publish(&mut backlog), 2);

        let sides = [circuit(2, &[cx(0, 1), cx(0, 1)]), circuit(2, &[])];
        win(&mut backlog, &[made[1], Node(2)], sides, &[(2, 0)]);
        assert_eq!(publish(&mut backlog), 2);
    }
}
