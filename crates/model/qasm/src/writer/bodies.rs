//! Takes the gates that are not of a [body](crate::body) out from between its edges.
//!
//! Such a gate shares no wire with the statement, so it may stand on either side. It goes before, unless the
//! statement has had a measurement, so that measurements keep their order.
//!
//! ```text
//! if (c) {  h a;  h b;  measure a;  measure b;  }    becomes    h b;  if (c) {  h a;  measure a;  }  measure b;
//! ```

use regraft_circuit::{Circuit, Gate, Gates, Slice, SlicedCircuit};

use crate::frame::Frame;
use crate::nesting::Nesting;

/// Gates, of which all but the last few are packed.
#[derive(Default)]
struct Row {
    packed: Vec<Slice>,
    listed: Vec<Gate>,
}

impl Row {
    fn push(&mut self, gate: &Gate) {
        if self.listed.len() >= SlicedCircuit::MAX_LISTED_GATES {
            self.pack();
        }
        self.listed.push(gate.clone());
    }

    fn append(&mut self, mut other: Row) {
        if !other.packed.is_empty() {
            self.pack();
            self.packed.append(&mut other.packed);
        }
        other.listed.iter().for_each(|it| self.push(it));
    }

    fn pack(&mut self) {
        self.packed.extend(Slice::pack(&self.listed));
        self.listed.clear();
    }
}

/// The top of the file, or a statement whose last edge is yet to come.
#[derive(Default)]
struct Level {
    own: Row,
    /// The gates of the level around it that must follow it.
    later: Row,
    has_measured: bool,
}

/// The graph of `circuit`, in an order in which each body of `frame` is one run of gates.
pub(super) fn with_whole_bodies(frame: &Frame, circuit: &impl Gates) -> SlicedCircuit {
    let (effects, wires) = (frame.effects(), circuit.width());
    let (mut nesting, mut levels) = (Nesting::new(&effects, wires), vec![Level::default()]);
    let close = |levels: &mut Vec<Level>| {
        if let [.., outer, inner] = &mut levels[..] {
            let Level { own, later, .. } = std::mem::take(inner);
            [own, later].into_iter().for_each(|it| outer.own.append(it));
            levels.pop();
        }
    };
    circuit.each_gate(|gate| {
        let (depth, effect) = nesting.step(gate);
        levels.resize_with(levels.len().max(depth + 1), Level::default);
        match levels.get_mut(depth + 1) {
            Some(inner) if inner.has_measured => inner.later.push(gate),
            _ => levels[depth].own.push(gate),
        }
        if effect.is_some_and(|it| it.measures) {
            (levels[..=depth].iter_mut()).for_each(|it| it.has_measured = true);
        }
        if effect.is_some_and(|it| it.ends && it.begins.is_none()) {
            close(&mut levels);
        }
    });
    (1..levels.len()).for_each(|_| close(&mut levels));
    let mut all = levels.swap_remove(0).own;
    if all.packed.is_empty() {
        let gates = all.listed;
        return Circuit { wires, gates }.into();
    }
    all.pack();
    SlicedCircuit::of(wires, all.packed)
}
