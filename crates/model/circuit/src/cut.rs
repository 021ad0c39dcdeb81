//! A cut of a circuit into regions that, one after another, are the same graph.
//!
//! A cut says how many ports of each wire each region takes, so it does not depend on the order of the
//! list, and its size follows the edges that it cuts.
//!
//! ```text
//! wire 0 ──h──●──┊──x──      region 0 takes (wire 0, 2 ports) and (wire 1, 1 port),
//! wire 1 ─────X──┊──●──      and the last region takes the rest
//! wire 2 ────────┊──X──
//! ```

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::codec::{DecodeError, Reader, put_varint};
use crate::{DenseWires, Gate, Gates, SlicedCircuit};

/// Some wires, rising, each with a number of ports that is not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ports(pub(crate) Vec<(u32, u32)>);

/// See the [module](self).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cut {
    /// What each region but the last takes.
    pub regions: Vec<Ports>,
}

/// Why a cut is not one of some circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Miscut {
    /// The gate at this position, from zero, would be in two regions.
    #[error("the cut goes through gate {0}")]
    Through(usize),
    /// A wire ends before a region has its ports.
    #[error("the cut takes more ports than a wire has")]
    PastTheEnd,
}

impl Ports {
    /// Those of `region`.
    pub fn of(region: &impl Gates) -> Self {
        let wires = DenseWires::of(region);
        let mut counts = vec![0; wires.count() as usize];
        region.each_gate(|gate| {
            for &wire in gate.wires() {
                counts[wires.dense(wire).expect("the wire has a gate") as usize] += 1;
            }
        });
        let used = (0..).zip(counts).filter(|&(_, count)| count > 0);
        Self(
            used.map(|(wire, count)| (wires.original(wire), count))
                .collect(),
        )
    }

    /// The number of wires.
    pub fn wires(&self) -> usize {
        self.0.len()
    }

    /// The one encoding: for each wire, how many were passed over before it, and its ports less one.
    pub fn encode(&self) -> Vec<u8> {
        let (mut bytes, mut next) = (Vec::new(), 0);
        for &(wire, ports) in &self.0 {
            put_varint(
                &mut bytes,
                (wire - std::mem::replace(&mut next, wire + 1)).into(),
            );
            put_varint(&mut bytes, (ports - 1).into());
        }
        bytes
    }

    /// Reads what [`Ports::encode`] wrote, if it has at most so many `wires`.
    pub fn decode(bytes: &[u8], wires: usize) -> Result<Self, DecodeError> {
        const OVERSIZED: DecodeError =
            DecodeError::Invalid("a cut that is larger than its circuit");
        let (mut reader, mut all) = (Reader::new(bytes), Vec::<(u32, u32)>::new());
        while !reader.is_empty() {
            let next = all.last().map_or(0, |&(last, _)| u64::from(last) + 1);
            let [wire, ports] = [
                next + u64::from(reader.u32()?),
                1 + u64::from(reader.u32()?),
            ];
            match [wire, ports].map(u32::try_from) {
                [Ok(wire), Ok(ports)] if all.len() < wires => all.push((wire, ports)),
                _ => return Err(OVERSIZED),
            }
        }
        Ok(Self(all))
    }
}

impl Cut {
    /// The cut that has made these `regions`.
    pub fn between(regions: &[impl Gates]) -> Self {
        let regions = regions[..regions.len().saturating_sub(1)]
            .par_iter()
            .map(Ports::of)
            .collect();
        Self { regions }
    }

    /// The regions of `circuit`. Each has its gates in the order that they had.
    pub fn apply(&self, circuit: SlicedCircuit) -> Result<Vec<SlicedCircuit>, Miscut> {
        if self.regions.is_empty() {
            return Ok(vec![circuit]);
        }
        let mut labels = self.labels();
        let regions = circuit.distribute(self.regions.len() + 1, |gate| labels.next(gate))?;
        labels.finish().map(|()| regions)
    }

    /// Says which region each gate of a circuit is in.
    pub fn labels(&self) -> Labels {
        let mut due = FxHashMap::<_, Vec<_>>::default();
        for (region, ports) in self.regions.iter().enumerate().rev() {
            for &(wire, count) in &ports.0 {
                due.entry(wire).or_default().push((region as u32, count));
            }
        }
        Labels {
            due,
            last: self.regions.len(),
            position: 0,
        }
    }
}

/// Goes through a circuit's gates in their order. Along a wire the labels never fall, and both ports of
/// a gate have the same. So the regions, one after another, have each wire's gates in their old order.
pub struct Labels {
    /// For each wire, the regions that still take some of its ports and how many, the earliest last.
    due: FxHashMap<u32, Vec<(u32, u32)>>,
    last: usize,
    position: usize,
}

impl Labels {
    /// The region of the next gate.
    #[inline]
    pub fn next(&mut self, gate: &Gate) -> Result<usize, Miscut> {
        let region = self.take(gate.wires[0]);
        if gate.arity() == 2 && self.take(gate.wires[1]) != region {
            return Err(Miscut::Through(self.position));
        }
        self.position += 1;
        Ok(region)
    }

    #[inline]
    fn take(&mut self, wire: u32) -> usize {
        let Some(due) = self.due.get_mut(&wire) else {
            return self.last;
        };
        let Some((region, ports)) = due.pop() else {
            return self.last;
        };
        due.extend((ports > 1).then(|| (region, ports - 1)));
        region as usize
    }

    /// Fails unless every region has got its ports.
    pub fn finish(self) -> Result<(), Miscut> {
        (self.due.values().all(Vec::is_empty).then_some(())).ok_or(Miscut::PastTheEnd)
    }
}
