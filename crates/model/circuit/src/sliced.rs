//! A circuit that need not fit in memory.

mod blob;
mod slice;

use std::borrow::Cow;
use std::sync::Arc;

use rayon::prelude::*;

pub use slice::Slice;

use crate::{Circuit, Gate, Gates};

/// So many gates are unpacked at once, side by side.
const BATCH_GATES: usize = 8 * Slice::MAX_GATES;

/// Gates in time order, as a row of slices. A clone shares them.
///
/// A small circuit's slices are plain lists. A huge one's are *packed*, in about five bytes a gate, and
/// past a bound for the whole process those bytes are in temporary files. What is cut from a packed
/// circuit is packed too.
#[derive(Clone, Default)]
pub struct SlicedCircuit {
    wires: u32,
    slices: Vec<Slice>,
}

impl From<Circuit> for SlicedCircuit {
    fn from(circuit: Circuit) -> Self {
        Arc::new(circuit).into()
    }
}

impl From<Arc<Circuit>> for SlicedCircuit {
    fn from(circuit: Arc<Circuit>) -> Self {
        Self::of(circuit.wires, vec![Slice::Listed(circuit)])
    }
}

impl SlicedCircuit {
    /// A circuit of up to so many gates, which take 64 MiB as a list, is not worth packing.
    pub const MAX_LISTED_GATES: usize = 1 << 21;

    /// These `slices`, one after another.
    pub fn of(wires: u32, slices: Vec<Slice>) -> Self {
        Self { wires, slices }
    }

    /// A packed copy of `circuit`.
    pub fn packed(circuit: &Circuit) -> Self {
        Self::of(circuit.wires, Slice::pack(&circuit.gates))
    }

    /// The `parts`, one after another. No gate is copied.
    pub fn joined(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.wires = all.wires.max(part.wires);
            all.slices.extend(part.slices);
        }
        all
    }

    /// Whether any of it is packed.
    pub fn is_packed(&self) -> bool {
        (self.slices.iter()).any(|it| matches!(it, Slice::Packed(_)))
    }

    /// Its gates, if they are one list already.
    pub fn as_listed(&self) -> Option<&Arc<Circuit>> {
        match &self.slices[..] {
            [Slice::Listed(only)] if only.wires == self.wires => Some(only),
            _ => None,
        }
    }

    /// Runs of its slices, each of at most `gates` gates or else one slice. No gate is copied.
    pub fn into_runs(self, gates: usize) -> impl Iterator<Item = Self> {
        let mut slices = self.slices.into_iter().peekable();
        std::iter::from_fn(move || {
            let mut run = vec![slices.next()?];
            let mut size = run[0].size();
            while let Some(slice) = slices.next_if(|it| size + it.size() <= gates) {
                size += slice.size();
                run.push(slice);
            }
            Some(Self::of(self.wires, run))
        })
    }

    /// Puts each gate in turn into the one of `count` circuits that `label` names. What has been read is
    /// freed as it goes.
    pub fn distribute<E>(
        self,
        count: usize,
        mut label: impl FnMut(&Gate) -> Result<usize, E>,
    ) -> Result<Vec<Self>, E> {
        let (wires, is_packed) = (self.wires, self.is_packed());
        let mut parts = vec![Self::of(wires, Vec::new()); count];
        for run in self.into_runs(if is_packed { BATCH_GATES } else { usize::MAX }) {
            let mut lists = vec![Vec::new(); count];
            for slice in run.slices() {
                for gate in slice.iter() {
                    lists[label(gate)?].push(gate.clone());
                }
            }
            (parts.par_iter_mut().zip(lists)).for_each(|(part, gates)| match is_packed {
                true => part.slices.extend(Slice::pack(&gates)),
                false => *part = Circuit { wires, gates }.into(),
            });
        }
        Ok(parts)
    }
}

impl Gates for SlicedCircuit {
    fn width(&self) -> u32 {
        self.wires
    }

    fn size(&self) -> usize {
        self.slices.iter().map(Slice::size).sum()
    }

    fn slices(&self) -> impl DoubleEndedIterator<Item = Cow<'_, [Gate]>> {
        let batches = self.slices.chunks(BATCH_GATES / Slice::MAX_GATES);
        batches.flat_map(|batch| batch.par_iter().map(Slice::gates).collect::<Vec<_>>())
    }

    fn whole(&self) -> Cow<'_, Circuit> {
        if let Some(only) = self.as_listed() {
            return Cow::Borrowed(only);
        }
        let (wires, mut gates) = (self.wires, Vec::with_capacity(self.size()));
        (self.slices.iter()).for_each(|slice| slice.append_to(&mut gates));
        Cow::Owned(Circuit { wires, gates })
    }

    fn to_sliced(&self) -> SlicedCircuit {
        self.clone()
    }
}
