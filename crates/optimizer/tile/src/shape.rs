//! Shapes: how the gates of a small circuit are joined, with most angles left out.
//!
//! A proof seldom depends on an angle unless it is a multiple of a quarter turn. All other angles
//! therefore look alike in a shape, and one win serves for every place that differs only in them.

use std::cell::Cell;
use std::collections::VecDeque;

use regraft_circuit::{Circuit, Kind, Op};
use regraft_diff::graph::{Graph, Node, Port, node_table};
use regraft_diff::{MAX_PLACEHOLDERS, Rewrite, Timing};

/// What a shape keeps of an operation: its kind, and its angle if that is whole quarter turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token(u16);

impl Token {
    pub const PLACEHOLDER: Token = Token((Kind::PLACEHOLDER.0 as u16) << 3);

    pub fn of(op: &Op) -> Token {
        let quarters = op.angle.as_turns().filter(|turns| turns << 2 == 0);
        Token(u16::from(op.kind.0) << 3 | quarters.map_or(4, |turns| (turns >> 62) as u16))
    }

    #[inline]
    pub fn kind(self) -> Kind {
        Kind((self.0 >> 3) as u8)
    }

    pub fn is_quarter_turns(self) -> bool {
        self.0 & 4 == 0
    }

    /// A number from 1 to 15 for a port of such a gate. In a small gate set they mostly differ.
    pub fn digit(self, side: usize) -> u32 {
        let (kind, angle) = (u32::from(self.0 >> 3), u32::from(self.0 & 7));
        1 + (kind + 2 * angle + 11 * side as u32) % 15
    }
}

/// A graph, with each gate's token at hand for matching.
#[derive(Clone)]
pub struct Tokened {
    pub graph: Graph,
    tokens: Vec<Token>,
    /// For a placeholder, another of its run on either side, or itself. A run only grows or goes as a
    /// whole, so these stay true, and spare each look along the wire a walk over all of it.
    shortcuts: Vec<[Cell<Node>; 2]>,
    /// A number for each qubit, for any one function to use. It must not trust what it finds there.
    pub scratch: Vec<Cell<u32>>,
}

fn no_shortcuts(node: u32) -> [Cell<Node>; 2] {
    [Node(node); 2].map(Cell::new)
}

impl Tokened {
    pub fn new(circuit: &Circuit) -> Self {
        Self::of(Graph::new(circuit))
    }

    /// With each gate at the node given for it.
    pub fn laid_out(circuit: &Circuit, nodes: &[Node]) -> Self {
        Self::of(Graph::laid_out(circuit, nodes.iter().copied()))
    }

    fn of(graph: Graph) -> Self {
        let mut tokens = node_table(Token::PLACEHOLDER, graph.capacity());
        for (number, token) in (0..).zip(&mut tokens) {
            *token = Token::of(graph.op(Node(number)));
        }
        Self {
            scratch: vec![Cell::new(0); graph.wire_count() as usize],
            shortcuts: (0..graph.capacity() as u32).map(no_shortcuts).collect(),
            graph,
            tokens,
        }
    }

    #[inline]
    pub fn token(&self, node: Node) -> Token {
        self.tokens[node.index()]
    }

    /// Puts `rewrite` on the distinct gates `consumed`, and returns the placeholders that go with them
    /// and the gates made. `None` with nothing changed if it does not fit or closes a cycle.
    pub fn replace(
        &mut self,
        rewrite: &Rewrite,
        consumed: &[Node],
    ) -> Option<(Vec<Node>, Vec<Node>)> {
        self.replace_within(rewrite, consumed, None)
    }

    /// The same, unless `timing` finds it too deep.
    pub fn replace_within(
        &mut self,
        rewrite: &Rewrite,
        consumed: &[Node],
        timing: Option<&mut Timing>,
    ) -> Option<(Vec<Node>, Vec<Node>)> {
        let (graph, before) = (&mut self.graph, rewrite.before());
        let placeholders = graph.inner_placeholders(before, consumed)?;
        let mut pairs = before.gates.iter().zip(consumed);
        let fits = pairs.all(|(gate, &node)| gate.op == *graph.op(node));
        (fits && placeholders.len() <= MAX_PLACEHOLDERS).then_some(())?;
        let made = graph.splice(before, consumed, rewrite.made()).to_vec();
        graph.commit_within(timing).then_some(())?;
        self.note(&made);
        Some((placeholders, made))
    }

    /// Brings the tokens of new gates up to date.
    pub fn note(&mut self, made: &[Node]) {
        self.tokens
            .resize(self.graph.capacity(), Token::PLACEHOLDER);
        self.shortcuts
            .resize(self.graph.capacity(), no_shortcuts(0));
        for &node in made {
            self.shortcuts[node.index()] = no_shortcuts(node.0);
            self.tokens[node.index()] = Token::of(self.graph.op(node));
        }
    }

    /// The neighbouring gate along the wire, past any placeholders.
    #[inline]
    pub fn beside(&self, port: Port, forwards: bool) -> Option<Port> {
        let next = self.step(port, forwards)?;
        match self.token(next.node()) {
            Token::PLACEHOLDER => self.past_run(next.node(), forwards),
            _ => Some(next),
        }
    }

    #[inline]
    fn step(&self, port: Port, forwards: bool) -> Option<Port> {
        match forwards {
            true => self.graph.next(port),
            false => self.graph.prev(port),
        }
    }

    /// The gate beyond the run of placeholders that `node` is in. The way there is halved for next time.
    fn past_run(&self, mut node: Node, forwards: bool) -> Option<Port> {
        let shortcut = |node: Node| &self.shortcuts[node.index()][usize::from(forwards)];
        loop {
            let next = self.step(Port::new(shortcut(node).get(), 0), forwards);
            match next.map(Port::node) {
                Some(next) if self.token(next) == Token::PLACEHOLDER => {
                    shortcut(node).set(shortcut(next).get());
                    node = shortcut(next).get();
                }
                _ => return next,
            }
        }
    }

    /// The gates along the wire from `port`, nearest first.
    pub fn along(&self, port: Port, forwards: bool) -> impl Iterator<Item = Port> + '_ {
        let beside = move |at: &Port| self.beside(*at, forwards);
        std::iter::successors(beside(&port), beside)
    }

    /// The gate's ports.
    #[inline]
    pub fn ports(&self, node: Node) -> impl Iterator<Item = Port> + use<> {
        (0..self.graph.wires(node).len()).map(move |side| Port::new(node, side))
    }

    /// Each edge of the gate: its own port, whether the edge leads forwards, and the far end.
    pub fn edges(&self, node: Node) -> impl Iterator<Item = (Port, bool, Option<Port>)> + '_ {
        self.ports(node).flat_map(move |port| {
            [true, false].map(|forwards| (port, forwards, self.beside(port, forwards)))
        })
    }

    /// The gate at the far end of each edge.
    pub fn neighbours(&self, node: Node) -> impl Iterator<Item = Node> + '_ {
        self.edges(node)
            .filter_map(|(_, _, end)| end)
            .map(Port::node)
    }

    /// The two-qubit gate farthest from the ends of the wires, where a shape says most soonest.
    pub fn centre(&self) -> Node {
        let mut distances = vec![u32::MAX; self.graph.capacity()];
        let is_outer = |&node: &Node| self.edges(node).any(|(_, _, end)| end.is_none());
        let mut queue: VecDeque<Node> = self.graph.nodes().filter(is_outer).collect();
        queue.iter().for_each(|node| distances[node.index()] = 0);
        while let Some(node) = queue.pop_front() {
            for next in self.neighbours(node) {
                if distances[next.index()] == u32::MAX {
                    distances[next.index()] = distances[node.index()] + 1;
                    queue.push_back(next);
                }
            }
        }
        let rank = |&node: &Node| (self.graph.wires(node).len(), distances[node.index()]);
        self.graph.nodes().max_by_key(rank).unwrap_or(Node(0))
    }
}

/// One edge of a shape. Gates are numbered in the order in which the links reach them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ShapeEdge {
    from: u16,
    to: u16,
    token: Token,
    /// The side by which the edge leaves `from`, and that by which it enters `to`, a bit each.
    sides: u8,
    forwards: bool,
}

impl ShapeEdge {
    /// Follows the link in `circuit`, and adds its far end to `matched` if that is a new gate.
    #[inline]
    pub fn follow(self, circuit: &Tokened, matched: &mut Vec<Node>) -> bool {
        let port = Port::new(matched[usize::from(self.from)], usize::from(self.sides & 1));
        let Some(end) = circuit.beside(port, self.forwards) else {
            return false;
        };
        if end.side() != usize::from(self.sides >> 1) || circuit.token(end.node()) != self.token {
            return false;
        }
        match matched.get(usize::from(self.to)) {
            Some(&known) => known == end.node(),
            None => {
                matched.push(end.node());
                true
            }
        }
    }
}

/// A connected circuit, described breadth first from one of its gates.
#[derive(Clone, Debug)]
pub struct Shape {
    pub first: Token,
    pub links: Vec<ShapeEdge>,
    /// For each gate of the shape, its place in the circuit.
    places: Vec<u16>,
}

impl Shape {
    /// The most gates in a shape.
    pub const MAX_GATES: usize = 1024;

    /// `None` if the circuit is too large or not connected.
    pub fn new(circuit: &Tokened, start: Node) -> Option<Shape> {
        let size = circuit.graph.len();
        if size > Self::MAX_GATES {
            return None;
        }
        let mut numbers = vec![u16::MAX; size];
        numbers[start.index()] = 0;
        let (mut places, mut links) = (vec![start.0 as u16], Vec::new());
        for from in 0..size as u16 {
            let node = Node((*places.get(usize::from(from))?).into());
            for (port, forwards, end) in circuit.edges(node) {
                let Some(end) = end else { continue };
                let to = &mut numbers[end.node().index()];
                if *to == u16::MAX {
                    *to = places.len() as u16;
                    places.push(end.node().0 as u16);
                }
                if *to > from {
                    let sides = (port.side() | end.side() << 1) as u8;
                    links.push(ShapeEdge {
                        from,
                        to: *to,
                        token: circuit.token(end.node()),
                        sides,
                        forwards,
                    });
                }
            }
        }
        Some(Shape {
            first: circuit.token(start),
            links,
            places,
        })
    }

    /// Whether the links can all be followed from `anchor`. `matched` then holds the gates reached.
    pub fn fits(&self, circuit: &Tokened, anchor: Node, matched: &mut Vec<Node>) -> bool {
        matched.clear();
        matched.push(anchor);
        circuit.graph.is_live(anchor)
            && circuit.token(anchor) == self.first
            && self.links.iter().all(|link| link.follow(circuit, matched))
    }

    /// The gates that it fits at `anchor`, in the order of the circuit that it was made from. `None`
    /// also if one gate is reached as two.
    pub fn gates_at(&self, circuit: &Tokened, anchor: Node) -> Option<Vec<Node>> {
        let mut matched = Vec::new();
        self.fits(circuit, anchor, &mut matched).then_some(())?;
        let mut ordered = matched.to_vec();
        for (&place, &node) in self.places.iter().zip(matched.iter()) {
            ordered[usize::from(place)] = node;
        }
        matched.sort_unstable();
        matched.is_sorted_by(|a, b| a < b).then_some(ordered)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.links.as_slice()) + size_of_val(self.places.as_slice())
    }
}
