//! A circuit, its checked history, and workers that place random rules on it.

use std::sync::{Arc, LazyLock};

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use regraft_check::{Checker, Chosen, Ledger, MemoryShelf};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Circuit, Cost, Gate, Op};
use regraft_diff::graph::{Graph, Node, Port};
use regraft_diff::{GateId, Placed, Rewrite, Selection, Snapshot, Step};
use regraft_extract::Extractor;
use regraft_rules::{Library, RuleIx, sample};

const RULES: &str = "\
cx 0 1; cx 0 2 -> cx 0 2; cx 0 1
cx 0 1; cx 2 1 -> cx 2 1; cx 0 1
cx 0 1; rz(0) 0; cx 0 2 -> cx 0 2; cx 0 1
cx 0 1; rz(0) 1; cx 2 1 -> cx 2 1; cx 0 1
cx 0 1; cx 0 1 -> nothing
h 0; h 0 -> nothing
x 0; x 0 -> nothing
h 0 -> h 0; h 0; h 0
x 0; x 0 -> h 0; h 0
cx 0 1; x 1 -> x 1; cx 0 1
x 0; cx 0 1 -> cx 0 1; x 0; x 1
cx 0 1; x 0; x 1 -> x 0; cx 0 1
cx 0 1; cx 1 2 -> cx 1 2; cx 0 1; cx 0 2
cx 1 2; cx 0 1; cx 0 2 -> cx 0 1; cx 1 2
cx 0 1; cx 1 2; cx 0 2 -> cx 1 2; cx 0 1
cx 0 1; cx 1 0; cx 0 1 -> cx 1 0; cx 0 1; cx 1 0
h 0; cx 0 1; h 0 -> h 1; cx 1 0; h 1
";

static CHECKER: LazyLock<Arc<Checker>> =
    LazyLock::new(|| Arc::new(Checker::new(sample::library(RULES))));

/// Each rule as a rewrite of one step.
static REWRITES: LazyLock<Vec<Arc<Rewrite>>> = LazyLock::new(|| {
    let rewrites = library().rules().iter().zip(0..).map(|(rule, number)| {
        let [before, after] = rule.instance(&[]);
        let step = Step {
            rule: RuleIx(number),
            anchor: 0,
        };
        Arc::new(Rewrite::new(before, after, vec![step]).unwrap())
    });
    rewrites.collect()
});

pub fn library() -> &'static Arc<Library> {
    CHECKER.library()
}

/// Reads gates written as in a rule: `h 0; cx 0 1`.
pub fn circuit(text: &str) -> Circuit {
    let gates = text.split_terminator(';').map(|gate| {
        let words: Vec<&str> = gate.split_whitespace().collect();
        let op = Op::plain(library().gate_set().kind(words[0]).unwrap());
        match words[1..]
            .iter()
            .map(|word| word.parse().unwrap())
            .collect::<Vec<_>>()[..]
        {
            [first, second] => Gate::two(op, first, second),
            ref wires => Gate::one(op, wires[0]),
        }
    });
    gates.collect()
}

/// Random gates, each cx between wires at most `reach` apart around a ring.
pub fn random_circuit(rng: &mut SmallRng, wires: u32, reach: u32, gates: usize) -> Circuit {
    let gates = (0..gates).map(|_| {
        let first = rng.random_range(0..wires);
        let second = (first + rng.random_range(1..=reach)) % wires;
        match rng.random_range(0..6) {
            0 => format!("h {first};"),
            1 => format!("x {first};"),
            2 | 3 => format!("cx {first} {second};"),
            _ => format!("cx {second} {first};"),
        }
    });
    circuit(&gates.collect::<String>())
}

/// A worker's private graph. It never checks for cycles.
#[derive(Clone)]
pub struct View {
    graph: Graph,
    ids: Vec<GateId>,
}

impl View {
    pub fn new(snapshot: &Snapshot) -> View {
        View {
            graph: Graph::new(&snapshot.circuit),
            ids: snapshot.ids.clone(),
        }
    }

    /// Places a random rule at a random place, if a few tries find one.
    pub fn step(&mut self, rng: &mut SmallRng) -> Option<Placed> {
        let nodes: Vec<Node> = self.graph.nodes().collect();
        (0..50).find_map(|_| self.place(REWRITES.choose(rng)?, *nodes.choose(rng)?))
    }

    /// Places the rule that turns `before` into `after`, with its first gate on the gate `anchor`.
    pub fn apply(&mut self, before: &str, after: &str, anchor: GateId) -> Placed {
        let sides = [before, after].map(|side| circuit(side).gates);
        let is_it = |rewrite: &&Arc<Rewrite>| {
            [&rewrite.before().gates, &rewrite.after().gates] == sides.each_ref()
        };
        self.place(
            REWRITES.iter().find(is_it).unwrap(),
            self.node(anchor).unwrap(),
        )
        .unwrap()
    }

    /// Takes another worker's diff, if its gates are live here.
    pub fn merge(&mut self, placed: &Placed) -> bool {
        let nodes: Option<Vec<Node>> = placed.diff.spent().map(|&id| self.node(id)).collect();
        nodes
            .and_then(|nodes| self.place(&placed.rewrite, nodes[0]))
            .is_some()
    }

    fn node(&self, id: GateId) -> Option<Node> {
        self.graph.nodes().find(|node| self.ids[node.index()] == id)
    }

    /// Replaces the gates of a random rule's left side by random ones, with no proof.
    pub fn scramble(&mut self, rng: &mut SmallRng) -> Option<Placed> {
        let before = self.clone().step(rng)?.rewrite.before().clone();
        let after = random_circuit(rng, before.wires.max(2), 1, before.gates.len() + 1);
        let after = Circuit {
            wires: before.wires,
            ..after
        };
        let rewrite = Arc::new(Rewrite::new(before, after, Vec::new()).ok()?);
        let nodes: Vec<Node> = self.graph.nodes().collect();
        (0..50).find_map(|_| self.place(&rewrite, *nodes.choose(rng)?))
    }

    fn place(&mut self, rewrite: &Arc<Rewrite>, anchor: Node) -> Option<Placed> {
        let consumed = self.find(rewrite.before(), anchor)?;
        let placeholders = self.graph.inner_placeholders(rewrite.before(), &consumed)?;
        let ids = |nodes: &[Node]| nodes.iter().map(|node| self.ids[node.index()]).collect();
        let placed = Placed::new(Arc::clone(rewrite), ids(&consumed), ids(&placeholders));
        let made = self
            .graph
            .splice(rewrite.before(), &consumed, rewrite.made())
            .to_vec();
        self.ids.resize(self.graph.capacity(), GateId::default());
        made.iter()
            .zip(placed.made())
            .for_each(|(node, id)| self.ids[node.index()] = id);
        Some(placed)
    }

    /// A match on distinct wires. Each gate of the test rules follows an earlier one.
    fn find(&self, pattern: &Circuit, anchor: Node) -> Option<Vec<Node>> {
        let mut last = vec![None; pattern.wires as usize];
        let mut nodes = Vec::new();
        for gate in &pattern.gates {
            let node = match gate.wires().iter().find_map(|&wire| last[wire as usize]) {
                Some(port) => self.graph.next_gate(port)?.node(),
                None => anchor,
            };
            if *self.graph.op(node) != gate.op || nodes.contains(&node) {
                return None;
            }
            for (side, &wire) in gate.wires().iter().enumerate() {
                last[wire as usize] = Some(Port::new(node, side));
            }
            nodes.push(node);
        }
        let mut wires: Vec<u32> = last
            .iter()
            .flatten()
            .map(|port| self.graph.wires(port.node())[port.side()])
            .collect();
        wires.sort_unstable();
        wires
            .windows(2)
            .all(|pair| pair[0] != pair[1])
            .then_some(nodes)
    }
}

/// An extractor whose every diff and selection goes through the checker.
pub struct World {
    pub root: Snapshot,
    pub extractor: Extractor,
    pub ledger: Ledger<MemoryShelf>,
    pub chosen: Chosen,
    pub saved: Vec<Placed>,
}

impl World {
    pub fn new(circuit: Circuit) -> World {
        let ledger = Ledger::new(
            Arc::clone(&CHECKER),
            Arc::new(circuit.clone()),
            None,
            MemoryShelf::default(),
        );
        let root = Snapshot::of_root(circuit, ledger.root_id());
        let extractor = Extractor::new(Arc::clone(library()), root.clone(), None, 0);
        World {
            root,
            extractor,
            chosen: Chosen::new(&ledger),
            ledger,
            saved: Vec::new(),
        }
    }

    pub fn offer(&mut self, placed: &Placed) {
        if self.ledger.add_placed(placed).unwrap().new {
            self.saved.push(placed.clone());
        }
        self.extractor.offer(placed.clone());
    }

    /// Takes all selections, and returns how many there were.
    pub fn select(&mut self) -> usize {
        let selections = std::iter::from_fn(|| self.extractor.select());
        let checked = selections.inspect(|selection| {
            assert!(selection.cost < self.chosen.cost());
            self.chosen.apply(&self.ledger, selection).unwrap();
        });
        let count = checked.count();
        assert_eq!(self.extractor.cost(), self.chosen.cost());
        count
    }

    pub fn holds(&self, placed: &Placed) -> bool {
        self.chosen
            .contains(self.ledger.find(placed.id).unwrap().unwrap())
    }

    /// The extractor's graph has the checker's gates, equals the input, and its books balance.
    pub fn assert_sound(&self) {
        let (ours, theirs) = (
            self.extractor.snapshot(),
            self.chosen.snapshot(&self.ledger).unwrap(),
        );
        assert_eq!(lanes(&ours), lanes(&theirs));
        if self.root.circuit.wires <= 8 {
            assert!(equal_up_to_phase(
                library().gate_set(),
                &self.root.circuit,
                &ours.circuit
            ));
        }
        let stats = self.extractor.stats();
        assert_eq!(
            stats.gain_offered,
            stats.gain_chosen + stats.gain_redone + stats.gain_undone + stats.gain_refused
        );
    }

    /// The least cost of any set of saved diffs that the checker accepts.
    pub fn brute_force(&self) -> Cost {
        let mut best = Chosen::new(&self.ledger).cost();
        let start = best;
        for subset in 1..1_u32 << self.saved.len() {
            let diffs = self
                .saved
                .iter()
                .zip(0..)
                .filter(|(_, place)| subset >> place & 1 == 1)
                .map(|(placed, _)| placed);
            let gain: Cost = diffs
                .clone()
                .map(|placed| placed.rewrite.gain(library().gate_set()))
                .sum();
            let added = diffs.map(|placed| placed.id).collect();
            let selection = Selection::adding(None, added, start - gain);
            if selection.cost < best
                && Chosen::new(&self.ledger)
                    .apply(&self.ledger, &selection)
                    .is_ok()
            {
                best = selection.cost;
            }
        }
        best
    }
}

/// The gates along each wire.
pub fn lanes(snapshot: &Snapshot) -> Vec<Vec<(GateId, &Gate)>> {
    let mut lanes = vec![Vec::new(); snapshot.circuit.wires as usize];
    for (gate, &id) in snapshot.circuit.gates.iter().zip(&snapshot.ids) {
        gate.wires()
            .iter()
            .for_each(|&wire| lanes[wire as usize].push((id, gate)));
    }
    lanes
}
