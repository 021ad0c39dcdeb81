//! Two-qubit gates that the search must leave as they are.
//!
//! In the circuit that is stored and searched, each is a fence whose angle says which gate it is. No diff
//! consumes a fence, so every stage, router and region obeys without knowing, and replicas enforce it.
//! Each gate keeps its number, so the diffs are also a proof about the input itself.
//!
//! ```text
//! input               searched            found         result
//! cx d,a;             fence d,a;          fence d,a;    cx d,a;
//! cx d,e; cx d,e;     cx d,e; cx d,e;
//! cx d,a;             fence d,a;          fence d,a;    cx d,a;
//! ```

use rustc_hash::FxHashMap;

use crate::fence::{fence_for, held_op};
use crate::{Circuit, Cost, Gate, GateSet, Gates, Kind, SlicedCircuit};

/// So many gates of a huge circuit are worked on at once.
const RUN_GATES: usize = 1 << 22;

impl GateSet {
    /// What the gates of `circuit` cost that a diff may consume: [`GateSet::cost_of`], less the held ones.
    pub fn unheld_cost_of(&self, circuit: &Circuit) -> Cost {
        circuit.gates.iter().map(|it| self.cost(it.op.kind)).sum()
    }
}

/// The held gates of one circuit, by their rising positions. Each is a Clifford gate on two qubits.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Held(pub(crate) Vec<u32>);

impl Held {
    /// Those at these rising `positions`.
    pub fn at(positions: Vec<u32>) -> Self {
        Self(positions)
    }

    /// Where they are.
    pub fn positions(&self) -> &[u32] {
        &self.0
    }

    /// How many gates are held.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Their `circuit`, with a fence in the place of each.
    pub fn fenced(&self, circuit: Circuit) -> Circuit {
        self.fenced_from(0, circuit)
    }

    /// The same for a huge one.
    pub fn fenced_in_slices(&self, circuit: SlicedCircuit) -> SlicedCircuit {
        if self.is_empty() {
            return circuit;
        }
        let mut end = 0;
        SlicedCircuit::joined(circuit.into_runs(RUN_GATES).map(|run| {
            end += run.size();
            SlicedCircuit::packed(&self.fenced_from(end - run.size(), run.whole().into_owned()))
        }))
    }

    /// The same for a run of the gates, which begins at the position `first`.
    fn fenced_from(&self, first: usize, mut circuit: Circuit) -> Circuit {
        let before = |end| self.0.partition_point(|&at| (at as usize) < end);
        for &at in &self.0[before(first)..before(first + circuit.gates.len())] {
            let op = &mut circuit.gates[at as usize - first].op;
            *op = fence_for(op).expect("a Clifford gate turns by a multiple of π/2");
        }
        circuit
    }

    /// Undoes [`Held::fenced`] in `circuit`, or in what diffs have made of it, and says where.
    pub fn release(circuit: &mut Circuit, gates: &GateSet) -> Held {
        let release = |(gate, at): (&mut Gate, u32)| {
            let (op, wires) = (held_op(&gate.op)?, gate.wires);
            *gate = Some(Gate { op, wires }).filter(|it| it.arity() == 2 && gates.admits(it))?;
            Some(at)
        };
        let all = circuit.gates.iter_mut().zip(0..);
        Held(all.filter_map(release).collect())
    }

    /// These gates of `input`, less those such as `rzz(0)` among these `gates`, which a result may spell in none.
    pub fn entangling(&self, input: &impl Gates, gates: &GateSet) -> Self {
        let (mut needed, mut at) = (Vec::new(), 0);
        let mut held = self.0.iter().peekable();
        input.each_gate(|gate| {
            let is_half_turns = || gate.op.angle.as_turns().is_some_and(|it| it << 1 == 0);
            if held.next_if_eq(&&at).is_some()
                && !(gates.has_angle(gate.op.kind) && is_half_turns())
            {
                needed.push(at);
            }
            at += 1;
        });
        Self(needed)
    }

    /// Whether a `result` of some other run has the pairs of these gates of `input`, in their order.
    /// Where a qubit has only held gates between two fences, it must have no others.
    pub fn are_kept_in(&self, result: &impl Gates, input: &impl Gates) -> bool {
        let passes = input.size().div_ceil(RUN_GATES) as u32;
        (0..passes).all(|pass| self.are_kept_on(|wire| wire % passes == pass, result, input))
    }

    /// The same on some `wires`.
    fn are_kept_on(
        &self,
        wires: impl Fn(u32) -> bool,
        result: &impl Gates,
        input: &impl Gates,
    ) -> bool {
        let found = meetings(result, &wires);
        meetings(input, &wires).iter().all(|(stretch, all)| {
            let held = all
                .iter()
                .filter(|(at, _)| self.0.binary_search(at).is_ok());
            let found = found.get(stretch).map_or(&[][..], Vec::as_slice);
            let mut rest = found.iter();
            (held.clone()).all(|(_, qubit)| rest.any(|(_, other)| other == qubit))
                && (held.count() < all.len() || found.len() == all.len())
        })
    }
}

/// By each of some `wires` and its number of fences so far, the position and the other qubit of each two-qubit gate.
fn meetings(
    circuit: &impl Gates,
    wires: impl Fn(u32) -> bool,
) -> FxHashMap<(u32, u32), Vec<(u32, u32)>> {
    let mut fences = FxHashMap::<u32, u32>::default();
    let mut meetings = FxHashMap::<_, Vec<_>>::default();
    let mut at = 0;
    circuit.each_gate(|gate| {
        for (port, &wire) in gate.wires().iter().enumerate().filter(|it| wires(*it.1)) {
            let fences = fences.entry(wire).or_default();
            *fences += u32::from(gate.op.kind == Kind::FENCE);
            if gate.op.kind.is_gate() && gate.arity() == 2 {
                let stretch = meetings.entry((wire, *fences)).or_default();
                stretch.push((at, gate.wires[1 - port]));
            }
        }
        at += 1;
    });
    meetings
}
