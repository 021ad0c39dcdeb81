//! Respelling a Toffoli that has seven CNOTs, so that its rotations are only three deep.
//!
//! Many collections of reversible circuits are lowered so. With six CNOTs it is a square and a pair,
//! which later stages [recognise](super::toffoli).

use regraft_circuit::{Angle, Circuit};
use regraft_diff::Step;
use regraft_diff::graph::Node;
use regraft_rules::{AngleExpr, Pattern};

use super::rules::GadgetRules;
use super::toffoli::EIGHTH;
use crate::forms::{Forms, one, two};
use crate::shape::{Shape, Tokened};

/// One order of such a Toffoli's gates, but for the rotations on single wires.
pub(crate) struct Shallow {
    shape: Shape,
    /// For its gates in that order.
    pub(super) steps: Vec<Step>,
}

impl Shallow {
    /// The usual order and its reverse, as far as the library has their rules.
    pub(super) fn find(forms: &Forms, kinds: GadgetRules) -> Vec<Self> {
        let x = |from, to| two(kinds.cnot, from, to);
        let t = |variable, wire| one(kinds.rz, AngleExpr::variable(variable), wire);
        let step = |anchor, left: &[Pattern], right: &[Pattern]| {
            forms.get(left, right).map(|rule| Step { rule, anchor })
        };
        let pass_rz = |anchor| step(anchor, &[x(0, 1), t(0, 0)], &[t(0, 0), x(0, 1)]);
        let gates = [
            &[x(1, 0), x(2, 1), x(0, 2), t(0, 1), x(0, 1)][..],
            &[t(0, 0), t(0, 1), t(0, 2), x(2, 1), x(0, 2), x(1, 0)],
        ];
        let forwards = vec![
            step(0, gates[0], &[x(1, 2), t(0, 2), x(0, 2), x(1, 0), x(2, 1)]),
            pass_rz(15),
            step(5, &[t(0, 0), x(0, 1)], &[x(0, 1), t(0, 0)]),
            step(
                14,
                &[x(1, 0), x(2, 1), t(0, 1), x(2, 1), x(0, 2)],
                &[x(1, 2), t(0, 2), x(0, 2), x(1, 0)],
            ),
        ];
        let square = |[a, b, c]: [usize; 3]| {
            [
                x(1, 2),
                t(a, 2),
                x(0, 2),
                t(b, 2),
                x(1, 2),
                t(c, 2),
                x(0, 2),
            ]
        };
        let pair = [x(1, 0), t(0, 0), x(1, 0)];
        let backwards = vec![
            pass_rz(1),
            step(
                12,
                &[
                    x(0, 2),
                    x(2, 1),
                    t(0, 1),
                    x(0, 1),
                    t(1, 1),
                    t(2, 2),
                    x(0, 2),
                    x(2, 1),
                ],
                &square([1, 0, 2]),
            ),
            step(
                0,
                &[
                    x(0, 1),
                    x(0, 2),
                    t(0, 1),
                    t(1, 2),
                    x(1, 2),
                    t(2, 2),
                    x(0, 2),
                    t(3, 2),
                    x(1, 2),
                    x(0, 1),
                ],
                &[&pair[..], &square([2, 3, 1])].concat(),
            ),
        ];
        let gates = gates.concat();
        let orders = [
            (gates.clone(), forwards),
            (gates.into_iter().rev().collect(), backwards),
        ];
        let listed = orders
            .into_iter()
            .filter_map(|(gates, steps)| Self::new(&gates, steps));
        listed.collect()
    }

    fn new(gates: &[Pattern], steps: Vec<Option<Step>>) -> Option<Self> {
        let circuit: Circuit = gates
            .iter()
            .map(|gate| gate.gate(&[Angle::from_turns(EIGHTH)]))
            .collect();
        Some(Self {
            shape: Shape::new(&Tokened::new(&circuit), Node(0))?,
            steps: steps.into_iter().collect::<Option<_>>()?,
        })
    }

    /// The gates of the one that starts with `node`.
    pub(super) fn at(&self, tile: &Tokened, node: Node) -> Option<Vec<Node>> {
        // Most gates fail at once, and need no list.
        (tile.token(node) == self.shape.first).then_some(())?;
        self.shape.gates_at(tile, node)
    }
}
