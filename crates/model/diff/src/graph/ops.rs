//! The operation of each node, in four bytes for most.
//!
//! An operation takes 24 bytes, and a few of them stand at most nodes. Each of those is kept once.

use regraft_circuit::{Kind, Op};

use super::{Node, node_table};

/// Operations are common if their kind is among the first few, the reserved ones counted first,
const COMMON_KINDS: usize = 8;
/// and their angle has only this many bits: it is a multiple of π/4.
const ANGLE_BITS: u32 = 3;
const COMMON_OPS: usize = COMMON_KINDS << ANGLE_BITS;
/// The place of the placeholder, which stands for a node that has never had an operation.
const UNSET: u32 = 0;

/// The operation's number, if it is a common one.
#[inline]
fn common(op: &Op) -> Option<usize> {
    let (kind, turns) = (usize::from(op.kind.0.wrapping_add(2)), op.angle.as_turns()?);
    (kind < COMMON_KINDS && turns << ANGLE_BITS == 0)
        .then_some(kind << ANGLE_BITS | (turns >> (64 - ANGLE_BITS)) as usize)
}

#[derive(Clone, Debug)]
pub(super) struct Ops {
    /// Each node's place in `table`.
    pub places: Vec<u32>,
    table: Vec<Op>,
    /// The place of each common operation that has been used.
    common: [u32; COMMON_OPS],
    /// Places of other operations that their nodes have given up.
    unused: Vec<u32>,
}

impl Ops {
    pub fn new(nodes: usize) -> Ops {
        let mut table = Vec::with_capacity(nodes.min(COMMON_OPS / 4) + 1);
        table.push(Op::plain(Kind::PLACEHOLDER));
        Ops {
            places: node_table(UNSET, nodes),
            table,
            common: [UNSET; COMMON_OPS],
            unused: Vec::new(),
        }
    }

    #[inline]
    pub fn get(&self, node: Node) -> &Op {
        &self.table[self.places[node.index()] as usize]
    }

    /// Gives `op` to a node that has had none.
    #[inline]
    pub fn set(&mut self, node: Node, op: &Op) {
        self.places[node.index()] = self.place_for(op);
    }

    /// Adds a node.
    #[inline]
    pub fn push(&mut self, op: &Op) {
        let place = self.place_for(op);
        self.places.push(place);
    }

    /// Gives `op` to a node in the place of the one that it has.
    #[inline]
    pub fn replace(&mut self, node: Node, op: &Op) {
        if common(self.get(node)).is_none() {
            self.unused.push(self.places[node.index()]);
        }
        self.set(node, op);
    }

    #[inline]
    fn place_for(&mut self, op: &Op) -> u32 {
        let Some(number) = common(op) else {
            return self.add(op);
        };
        if self.common[number] == UNSET {
            self.common[number] = self.add(op);
        }
        self.common[number]
    }

    fn add(&mut self, op: &Op) -> u32 {
        if let Some(place) = self.unused.pop() {
            self.table[place as usize] = op.clone();
            return place;
        }
        self.table.push(op.clone());
        self.table.len() as u32 - 1
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use regraft_circuit::Angle;

    use super::*;

    #[test]
    fn nodes_keep_their_operations_and_the_table_stays_bounded() {
        const NODES: usize = 50;
        let rng = &mut SmallRng::seed_from_u64(1);
        let (mut ops, mut model) = (Ops::new(NODES), vec![Op::plain(Kind::PLACEHOLDER); NODES]);
        for _ in 0..20_000 {
            let kind = Kind(rng.random_range(0..10_u8).wrapping_sub(2));
            let turns = rng.random::<u64>() << rng.random_range(58..64);
            let (node, op) = (
                rng.random_range(0..NODES),
                Op::new(kind, Angle::from_turns(turns)),
            );
            ops.replace(Node(node as u32), &op);
            model[node] = op;
            assert!(
                (0..)
                    .zip(&model)
                    .all(|(node, op)| ops.get(Node(node)) == op)
            );
        }
        assert!(ops.table.len() <= 1 + COMMON_OPS + NODES);
    }
}
