//! A stretch of a circuit as a graph, since a file may list a block's gates far apart.

use regraft_circuit::{Gate, Kind};
use regraft_rules::Pattern;

use crate::{Family, fits};

/// Twice a gate's position, plus 1 for its second wire.
type Port = u32;
const NONE: Port = Port::MAX;
/// So many gates of a wire are looked through for one that undoes a block. It keeps the pass linear.
const LOOK_AHEAD: usize = 1 << 12;

/// For each port, the one before it on its wire and the one after.
fn links(gates: impl ExactSizeIterator<Item = [Option<u32>; 2]>, wires: u32) -> Vec<[Port; 2]> {
    let (mut links, mut last) = (vec![[NONE; 2]; 2 * gates.len()], vec![NONE; wires as usize]);
    for (port, wire) in (0..).zip(gates.flatten()) {
        let earlier = wire.map_or(NONE, |it| std::mem::replace(&mut last[it as usize], port));
        if earlier != NONE {
            (links[earlier as usize][1], links[port as usize][0]) = (port, earlier);
        }
    }
    links
}

/// Each edge of a `left` side from both its ends, as a port, a direction and a port. The first is always of a gate
/// that has been reached.
fn walk(left: &[Pattern]) -> Vec<(Port, usize, Port)> {
    let wires = |it: &Pattern| [0, 1].map(|port| it.wires().get(port).map(|&it| it.into()));
    let links = links(left.iter().map(wires), regraft_rules::MAX_WIRES as u32);
    let (mut reached, mut edges) = (vec![0], Vec::new());
    for next in 0..left.len() {
        let gate: u32 = reached[next];
        for (from, way) in [0, 1, 2, 3].map(|it| (2 * gate + it / 2, it as usize % 2)) {
            let to = links[from as usize][way];
            edges.extend((to != NONE).then_some((from, way, to)));
            reached.extend((to != NONE && !reached.contains(&(to / 2))).then_some(to / 2));
        }
    }
    edges
}

pub(crate) struct Graph {
    pub gates: Vec<Gate>,
    links: Vec<[Port; 2]>,
    /// Whether the circuit ends with it.
    is_last: bool,
}

impl Graph {
    pub fn new(gates: Vec<Gate>, wires: u32, is_last: bool) -> Self {
        let ends = |it: &Gate| [0, 1].map(|port| it.wires().get(port).copied());
        Self {
            links: links(gates.iter().map(ends), wires),
            gates,
            is_last,
        }
    }

    /// Puts into `found` the positions of the gates that match `left`, from its first at `anchor`, if they do.
    fn matches(
        &self,
        (left, edges): (&[Pattern], &[(Port, usize, Port)]),
        anchor: u32,
        found: &mut [u32],
    ) -> bool {
        if !fits(&left[0], &self.gates[anchor as usize].op) {
            return false;
        }
        found.fill(NONE);
        found[0] = anchor;
        edges.iter().all(|&(from, way, to)| {
            let port = self.links[(2 * found[from as usize / 2] + from % 2) as usize][way];
            let earlier = std::mem::replace(&mut found[to as usize / 2], port / 2);
            port != NONE
                && port % 2 == to % 2
                && [NONE, port / 2].contains(&earlier)
                && fits(&left[to as usize / 2], &self.gates[port as usize / 2].op)
        })
    }

    /// The positions of all the gates, in an order that has those of each block in a row.
    ///
    /// In every left side, each wire's last gate waits for the first of each other wire. So a block can stand where the
    /// last of its wires joins it, and no other gate need move.
    pub fn order(&self, families: &[Family]) -> Vec<u32> {
        let (mut is_taken, mut keys) = (vec![false; self.gates.len()], Vec::new());
        for Family { left, .. } in families.iter().filter(|it| it.left.len() > 1) {
            let (edges, mut found) = (walk(left), vec![NONE; left.len()]);
            let is_first = |at: &usize| {
                let is_new = |wire| left[..*at].iter().all(|it| !it.wires().contains(wire));
                left[*at].wires().iter().any(is_new)
            };
            let firsts = Vec::from_iter((0..left.len()).filter(is_first));
            for anchor in 0..self.gates.len() as u32 {
                if !is_taken[anchor as usize]
                    && self.matches((left, &edges), anchor, &mut found)
                    && found.iter().all(|&it| !is_taken[it as usize])
                {
                    let place = firsts.iter().map(|&it| found[it]).fold(0, u32::max);
                    found.iter().for_each(|&it| is_taken[it as usize] = true);
                    keys.extend(found.iter().map(|&it| (place, it)));
                }
            }
        }
        keys.extend(
            (0..)
                .zip(is_taken)
                .filter(|it| !it.1)
                .map(|it| (it.0, it.0)),
        );
        keys.sort_by_key(|it| it.0);
        keys.into_iter().map(|it| it.1).collect()
    }

    /// Whether a later block may undo one whose last gate on `target` is at `position`: before its next fence, that wire
    /// is turned by `rz` and is the target of both `controls`.
    pub fn may_be_undone(&self, position: u32, target: u32, controls: [u32; 2], rz: Kind) -> bool {
        let mut port = 2 * position + u32::from(self.gates[position as usize].wires[0] != target);
        let (mut is_turned, mut has_met) = (false, [false; 2]);
        for _ in 0..LOOK_AHEAD {
            port = self.links[port as usize][1];
            let Some(gate) = self.gates.get(port as usize / 2) else {
                return !self.is_last;
            };
            if gate.op.kind == Kind::FENCE && gate.arity() == 1 {
                return false;
            }
            is_turned |= gate.op.kind == rz;
            for (has_met, control) in has_met.iter_mut().zip(controls) {
                *has_met |= gate.op.kind.is_gate() && gate.wires == [control, target];
            }
            if is_turned && has_met == [true; 2] {
                break;
            }
        }
        true
    }
}
