//! What a pass over a circuit needs, so that one function serves a list in memory and a huge circuit.

use std::borrow::Cow;
use std::ops::Deref;

use crate::{Circuit, DenseWires, Gate, SlicedCircuit};

/// Gates in time order, which can be read a slice at a time.
pub trait Gates: Sync {
    /// The number of wires.
    fn width(&self) -> u32;

    /// The number of gates.
    fn size(&self) -> usize;

    /// The gates. Only a few slices are in memory at once.
    fn slices(&self) -> impl DoubleEndedIterator<Item = Cow<'_, [Gate]>>;

    /// All the gates in one list.
    fn whole(&self) -> Cow<'_, Circuit>;

    /// The same gates, in the form that can be cut and joined.
    fn to_sliced(&self) -> SlicedCircuit;

    /// Shows each gate to `visit`.
    #[inline]
    fn each_gate(&self, mut visit: impl FnMut(&Gate)) {
        (self.slices()).for_each(|slice| slice.iter().for_each(&mut visit));
    }

    /// Shows each gate to `find`, until that returns something.
    #[inline]
    fn find_gate<T>(&self, mut find: impl FnMut(&Gate) -> Option<T>) -> Option<T> {
        (self.slices()).find_map(|slice| slice.iter().find_map(&mut find))
    }

    /// Its [depth](Circuit::depth), and the same with only two-qubit gates counted.
    fn depths(&self) -> [u64; 2] {
        let wires = DenseWires::of(&self);
        let dense = |&wire: &u32| wires.dense(wire).expect("the wire has a gate") as usize;
        let deeper = |a: [u64; 2], b: [u64; 2]| [a[0].max(b[0]), a[1].max(b[1])];
        let mut depths = vec![[0; 2]; wires.count() as usize];
        self.each_gate(|gate| {
            let reached = gate.wires().iter().map(|wire| depths[dense(wire)]);
            let [all, wide] = reached.fold([0; 2], deeper);
            let own = u64::from(gate.op.kind.is_gate());
            for wire in gate.wires() {
                depths[dense(wire)] = [all + own, wide + own * u64::from(gate.arity() == 2)];
            }
        });
        depths.into_iter().fold([0; 2], deeper)
    }
}

impl Circuit {
    /// The most gates on any path. Fences and placeholders order gates but do not count.
    pub fn depth(&self) -> u64 {
        self.depths()[0]
    }
}

impl Gates for Circuit {
    #[inline]
    fn width(&self) -> u32 {
        self.wires
    }

    #[inline]
    fn size(&self) -> usize {
        self.gates.len()
    }

    #[inline]
    fn slices(&self) -> impl DoubleEndedIterator<Item = Cow<'_, [Gate]>> {
        std::iter::once(Cow::Borrowed(&self.gates[..]))
    }

    fn whole(&self) -> Cow<'_, Circuit> {
        Cow::Borrowed(self)
    }

    fn to_sliced(&self) -> SlicedCircuit {
        self.clone().into()
    }
}

impl<P: Deref<Target: Gates> + Sync> Gates for P {
    fn width(&self) -> u32 {
        (**self).width()
    }

    fn size(&self) -> usize {
        (**self).size()
    }

    fn slices(&self) -> impl DoubleEndedIterator<Item = Cow<'_, [Gate]>> {
        (**self).slices()
    }

    fn whole(&self) -> Cow<'_, Circuit> {
        (**self).whole()
    }

    fn to_sliced(&self) -> SlicedCircuit {
        (**self).to_sliced()
    }
}
