//! From a region's wires to a sweep's, and back.
//!
//! A qubit that leaves a region and returns is several of its wires. Here those lie on one *track*, with
//! a fence at each of their ends, so that a wire has no more neighbours than its qubit does.

use rustc_hash::FxHashMap;

use super::gate::{Device, FIRST_WIRE, Gate, Wire};
use crate::region::{Part, Region};

/// For each track, the region's wire after each number of fences.
pub(super) struct Tracks(Vec<Vec<u32>>);

impl Tracks {
    /// `None` if the region has no coupling, or too many wires.
    pub fn lay(region: &Region) -> Option<(Self, Device, Vec<Gate>)> {
        let (neighbours, stretches) = (region.neighbours.as_ref()?, &region.wires);
        let mut order = Vec::from_iter(0..stretches.len());
        order.sort_by_key(|&wire| stretches[wire].after);
        let mut tracks = vec![Vec::<u32>::new(); FIRST_WIRE.into()];
        let (mut track_of, mut timed) = (vec![0; stretches.len()], Vec::new());
        let mut alike = FxHashMap::<&[u32], Vec<usize>>::default();
        for wire in order {
            let (stretch, alike) = (stretches[wire], alike.entry(&neighbours[wire]).or_default());
            let has_ended = |&track: &usize| {
                let end = (tracks[track].last()).and_then(|&last| stretches[last as usize].before);
                end.is_some() && end <= stretch.after
            };
            let track = alike.iter().copied().find(has_ended).unwrap_or_else(|| {
                alike.push(tracks.len());
                tracks.push(vec![wire as u32]);
                tracks.len() - 1
            });
            track_of[wire] = Wire::try_from(track).ok()?;
            // Of equal times, an end comes first: one gate outside may lead from it to a start.
            for (time, rank) in [(stretch.after, 2), (stretch.before, 0)] {
                timed.extend(time.map(|time| ((time, rank), Gate::fence(track_of[wire]))));
                tracks[track].extend(time.map(|_| wire as u32));
            }
        }
        let gate = |part: Part| match part {
            Part::Rotation(wire, axis) => Gate::rotation(track_of[wire as usize], axis),
            Part::Entangler(wires, axes) => Gate {
                wires: wires.map(|wire| track_of[wire as usize]),
                axes,
            },
        };
        timed.extend((region.parts.iter()).map(|&(time, part)| ((time, 1), gate(part))));
        timed.sort_by_key(|it| it.0);
        let around = |track: &Vec<u32>| {
            let wires = track
                .iter()
                .take(1)
                .flat_map(|&it| &neighbours[it as usize]);
            let mut all =
                Vec::from_iter(wires.filter_map(|&it| track_of.get(it as usize).copied()));
            all.sort_unstable();
            all.dedup();
            all
        };
        let device = Device(tracks.iter().map(around).collect());
        let gates = timed.into_iter().map(|it| it.1).collect();
        Some((Self(tracks), device, gates))
    }

    /// Makes the `gates` those of the region that was laid, with their places as times.
    pub fn write(&self, gates: &[Gate], region: &mut Region) {
        let timed = || (0..).zip(gates);
        let times = timed().filter(|it| !it.1.is_fence()).map(|it| it.0);
        region.parts = times.zip(self.parts(gates)).collect();
        let (mut fences, mut has_begun) = (vec![0; self.0.len()], vec![false; region.wires.len()]);
        for (time, gate) in timed().filter(|it| it.1.is_fence()) {
            let track = usize::from(gate.wires[0]);
            fences[track] += 1;
            let wire = self.0[track][fences[track]] as usize;
            let stretch = &mut region.wires[wire];
            match std::mem::replace(&mut has_begun[wire], true) || stretch.after.is_none() {
                true => stretch.before = Some(time),
                false => stretch.after = Some(time),
            }
        }
    }

    pub fn parts(&self, gates: &[Gate]) -> Vec<Part> {
        let mut fences = vec![0; self.0.len()];
        let part = |&gate: &Gate| {
            fences[usize::from(gate.wires[0])] += usize::from(gate.is_fence());
            let wire = |track: Wire| self.0[usize::from(track)][fences[usize::from(track)]];
            (!gate.is_fence()).then(|| match gate.is_on_two_wires() {
                true => Part::Entangler(gate.wires.map(wire), gate.axes),
                false => Part::Rotation(wire(gate.wires[0]), gate.axes[0]),
            })
        };
        gates.iter().filter_map(part).collect()
    }
}
