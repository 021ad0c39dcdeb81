//! Making an *idle pair*, two equal CNOTs in a row, on any two edges.
//!
//! A rule's left side is connected, so no step can put a gate on two wires that nothing joins. But a
//! CNOT can spawn an idle pair, and since that does nothing, each of its ends can slide anywhere.

use regraft_passes::unswap::Stepper;

use super::Prover;
use super::wiring::{EdgeIx, Slot};
use crate::routing::rules::Face;

/// A move of the pair's control, from one edge to another.
#[derive(Clone, Copy)]
enum Slide {
    Forwards,
    Backwards,
    /// From one input of a CNOT to the other.
    Across,
}

/// A breadth-first search among the edges.
#[derive(Default)]
pub(super) struct Paths {
    /// For each edge: the search that last reached it, and from where.
    reached: Vec<(u32, EdgeIx, Slide)>,
    search: u32,
    queue: Vec<EdgeIx>,
}

impl Prover<'_> {
    /// Puts an idle pair on two edges of different wires, and returns its first CNOT. `None` if no
    /// gates connect them.
    pub(super) fn idle_pair(&mut self, control: EdgeIx, target: EdgeIx) -> Option<Slot> {
        let path = self.path(target, control)?;
        let crossing = path
            .iter()
            .position(|(_, slide)| matches!(slide, Slide::Across))?;
        let (cnot, side) = self.wiring[path[crossing].0].to;
        let mut first = self.wiring.apply(self.rules.spawn[side], cnot, &[(0, 2)])[0];
        for &(_, slide) in path[..crossing].iter().rev() {
            let back = match slide {
                Slide::Forwards => Slide::Backwards,
                _ => Slide::Forwards,
            };
            first = self.slide(first, back)?;
        }
        let [turned, _, old] = self.wiring.step(self.rules.spawn[1], first);
        self.wiring.step::<0>(self.rules.cancel_cnots, old);
        (path[crossing + 1..].iter())
            .try_fold(turned, |first, &(_, slide)| self.slide(first, slide))
    }

    /// The fewest slides between two edges, each with the edge that it starts on.
    fn path(&mut self, from: EdgeIx, to: EdgeIx) -> Option<Vec<(EdgeIx, Slide)>> {
        let (
            wiring,
            Paths {
                reached,
                search,
                queue,
            },
        ) = (&self.wiring, &mut self.paths);
        reached.resize(wiring.edge_count(), (0, from, Slide::Across));
        *search += 1;
        reached[from.0 as usize].0 = *search;
        queue.clear();
        queue.push(from);
        let mut taken = 0;
        while reached[to.0 as usize].0 != *search {
            let edge = *queue.get(taken)?;
            taken += 1;
            let ((later, side), (earlier, its_side)) = (wiring[edge].to, wiring[edge].from);
            let (later, earlier) = (&wiring[later], &wiring[earlier]);
            let slides = [
                (later.arity == 2, later.inputs[1 - side], Slide::Across),
                (
                    later.op.kind.is_gate(),
                    later.outputs[side],
                    Slide::Forwards,
                ),
                (
                    earlier.op.kind.is_gate(),
                    earlier.inputs[its_side],
                    Slide::Backwards,
                ),
            ];
            for (exists, next, slide) in slides {
                if exists && reached[next.0 as usize].0 != *search {
                    reached[next.0 as usize] = (*search, edge, slide);
                    queue.push(next);
                }
            }
        }
        let (mut path, mut edge) = (Vec::new(), to);
        while edge != from {
            let (_, earlier, slide) = reached[edge.0 as usize];
            path.push((earlier, slide));
            edge = earlier;
        }
        path.reverse();
        Some(path)
    }

    fn slide(&mut self, first: Slot, slide: Slide) -> Option<Slot> {
        let (rules, later) = (self.rules, self.wiring.next(self.wiring.next((first, 0))));
        let past = |face: Face| rules.idle_pair_past[face as usize];
        Some(match slide {
            Slide::Forwards => {
                let [rule, _] = past(self.face(later)?);
                self.wiring.apply(rule, first, &[(2, 0)])[1]
            }
            Slide::Backwards => {
                let earlier = self.wiring.prev((first, 0));
                let [_, rule] = past(self.face(earlier)?);
                self.wiring.apply(rule, earlier.0, &[(0, 2)])[0]
            }
            Slide::Across => self
                .wiring
                .apply(rules.idle_pair_slides[later.1], first, &[(2, 2)])[0],
        })
    }
}
