//! Respelling a Toffoli that has seven CNOTs, so that its rotations are only three deep.
//!
//! Many collections of reversible circuits are lowered so. With six CNOTs it is a square and a pair,
//! which later stages [recognise](super::toffoli).

use regraft_circuit::{Angle, Circuit, Gate, Op};
use regraft_diff::Step;
use regraft_diff::graph::Node;
use regraft_rules::Library;
use regraft_tile::shape::{Shape, Tokened};

use super::rules::EIGHTH;
use super::rules::GadgetRules;

/// One order of such a Toffoli's gates, but for the rotations on single wires.
pub(crate) struct Shallow {
    shape: Shape,
    /// For its gates in that order.
    pub(super) steps: Vec<Step>,
}

impl Shallow {
    /// The usual order and its reverse, as far as the library has their rules.
    pub fn find(library: &Library, kinds: GadgetRules) -> Vec<Self> {
        let x = |from, to| Gate::two(Op::plain(kinds.cnot), from, to);
        let t = |wire| Gate::one(Op::new(kinds.rz, Angle::from_turns(EIGHTH)), wire);
        let gates = [
            [x(1, 0), x(2, 1), x(0, 2), t(1), x(0, 1)].as_slice(),
            &[t(0), t(1), t(2), x(2, 1), x(0, 2), x(1, 0)],
        ]
        .concat();
        let forwards = [
            ("deepen_first", 0),
            ("control_past_rz", 15),
            ("rz_past_control", 5),
            ("deepen_second", 14),
        ];
        let backwards = [
            ("control_past_rz", 1),
            ("deepen_reversed_first", 12),
            ("deepen_reversed_second", 0),
        ];
        let orders = [
            Self::new(library, gates.iter().cloned().collect(), &forwards),
            Self::new(library, gates.into_iter().rev().collect(), &backwards),
        ];
        orders.into_iter().flatten().collect()
    }

    fn new(library: &Library, circuit: Circuit, steps: &[(&str, u32)]) -> Option<Self> {
        let step = |&(name, anchor)| {
            Some(Step {
                rule: library.need(name)?,
                anchor,
            })
        };
        Some(Self {
            shape: Shape::new(&Tokened::new(&circuit), Node(0))?,
            steps: steps.iter().map(step).collect::<Option<_>>()?,
        })
    }

    /// The gates of the one that starts with `node`.
    pub(super) fn at(&self, tile: &Tokened, node: Node) -> Option<Vec<Node>> {
        // Most gates fail at once, and need no list.
        (tile.token(node) == self.shape.first).then_some(())?;
        self.shape.gates_at(tile, node)
    }
}
