//! Reading a wire as the rotations, CNOTs and gadgets that leave its value as it is.

use regraft_diff::graph::{Node, Port};
use regraft_tile::shape::Tokened;

use super::rules::GadgetRules;

/// Gates that leave the value of a wire as it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Piece {
    Rz(Node),
    /// A CNOT from that wire.
    Cnot(Node),
    /// A CNOT, a rotation and the same CNOT. Either wire can be made the one that it changes.
    Gadget([Node; 3]),
}

impl Piece {
    pub fn gates(&self) -> &[Node] {
        match self {
            Piece::Rz(node) | Piece::Cnot(node) => std::slice::from_ref(node),
            Piece::Gadget(nodes) => nodes,
        }
    }

    pub fn first(self) -> Node {
        let (Piece::Rz(node) | Piece::Cnot(node) | Piece::Gadget([node, ..])) = self;
        node
    }

    pub fn last(self) -> Node {
        let (Piece::Rz(node) | Piece::Cnot(node) | Piece::Gadget([.., node])) = self;
        node
    }
}

/// Reads a tile as pieces.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub tile: &'a Tokened,
    pub rules: GadgetRules,
}

impl Reader<'_> {
    pub fn wire(self, port: Port) -> u32 {
        self.tile.graph.wires(port.node())[port.side()]
    }

    /// The gate's port on `wire`, or else its second.
    pub fn port(self, node: Node, wire: u32) -> Port {
        Port::new(node, usize::from(self.tile.graph.wires(node)[0] != wire))
    }

    /// The wire of a two-wire gate that is not `wire`.
    pub fn across(self, node: Node, wire: u32) -> u32 {
        self.wire(Port::new(node, 1 - self.port(node, wire).side()))
    }

    pub fn is_rz(self, port: &Port) -> bool {
        self.tile.token(port.node()).kind() == self.rules.rz
    }

    pub fn is_cnot(self, port: &Port) -> bool {
        self.tile.token(port.node()).kind() == self.rules.cnot
    }

    pub fn gadget(self, open: Node) -> Option<Piece> {
        let rz = self.tile.beside(Port::new(open, 1), true);
        let rz = rz.filter(|port| self.is_rz(port))?;
        let close = self
            .tile
            .beside(rz, true)
            .filter(|port| self.is_cnot(port))?;
        let beside = self.tile.beside(Port::new(open, 0), true)?;
        (close.side() == 1 && beside == Port::new(close.node(), 0))
            .then(|| Piece::Gadget([open, rz.node(), close.node()]))
    }

    /// The piece that starts at `port`, where a lone CNOT must have that `side`.
    pub fn piece(self, port: Port, side: usize) -> Option<Piece> {
        if self.is_rz(&port) {
            return Some(Piece::Rz(port.node()));
        }
        let node = self.is_cnot(&port).then(|| port.node())?;
        self.gadget(node)
            .or((port.side() == side).then_some(Piece::Cnot(node)))
    }

    /// The rotation or gadget that starts at `port`, or with `forwards` false, that ends there.
    pub fn phase(self, port: Port, forwards: bool) -> Option<Piece> {
        if self.is_rz(&port) {
            return Some(Piece::Rz(port.node()));
        }
        let near = self.is_cnot(&port).then(|| port.node())?;
        if forwards {
            return self.gadget(near);
        }
        let open = self.tile.beside(Port::new(near, 0), false);
        let gadget = self.gadget(open.filter(|port| self.is_cnot(port))?.node());
        gadget.filter(|gadget| gadget.last() == near)
    }

    /// The rotations and gadgets that follow each other along a wire from `start`.
    pub fn phases(self, start: Option<Port>, forwards: bool) -> impl Iterator<Item = Piece> {
        let phase =
            move |port: Option<Port>| Some((self.phase(port?, forwards)?, self.wire(port?)));
        let next = move |&(piece, wire): &(Piece, u32)| {
            let far = if forwards {
                piece.last()
            } else {
                piece.first()
            };
            phase(self.tile.beside(self.port(far, wire), forwards))
        };
        std::iter::successors(phase(start), next).map(|(piece, _)| piece)
    }

    pub fn after(self, piece: Piece, wire: u32) -> Option<Port> {
        self.tile.beside(self.port(piece.last(), wire), true)
    }
}
