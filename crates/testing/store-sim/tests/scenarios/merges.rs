//! Merge results are what the manual says: compared with a reference that shares no code with the store.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use fastrand::Rng;
use regraft_circuit::{Circuit, Cost};
use regraft_diff::{DiffId, GateId, Placed};
use regraft_store::{Limits, Merge, Record, Request, Response};
use regraft_store_sim::simulation::Workload;

use crate::Group;
use crate::saving::{batch, select};

/// The edges before and after a stretch of one wire.
type Ends = [GateId; 2];
/// The edges around each port of each gate that has ever been made.
type Ports = HashMap<(GateId, usize), Ends>;

/// The ports that `wire` of `circuit` passes, in time order, each as a gate's index and its side.
fn ports_on(circuit: &Circuit, wire: u32) -> Vec<(u32, usize)> {
    let gates = (0..).zip(&circuit.gates);
    gates
        .filter_map(|(index, gate)| Some((index, gate.wires().iter().position(|&it| it == wire)?)))
        .collect()
}

/// Lays `wire` of the gates that `diff` makes between the edges `first` and `last`. Every other
/// edge is named after the port that it leaves.
fn lay(
    ports: &mut Ports,
    (diff, made, wire): (DiffId, &Circuit, u32),
    (mut first, last): (GateId, Option<GateId>),
) {
    let passed = ports_on(made, wire);
    for &(index, side) in &passed {
        let minted = GateId {
            diff,
            index: 2 * index + side as u32,
        };
        let next = (last.filter(|_| passed.last() == Some(&(index, side)))).unwrap_or(minted);
        ports.insert((GateId { diff, index }, side), [first, next]);
        first = next;
    }
}

/// Every edge on which candidates meet, with all of them, the best first. `diffs` has parents first.
fn seams(workload: &Workload, diffs: &[Placed], chosen: &[Placed]) -> Vec<Merge> {
    let (input, diff) = (&workload.root.circuit, workload.root.ids[0].diff);
    let mut ports = Ports::new();
    for wire in 0..input.wires {
        let index = 2 * input.gates.len() as u32 + wire;
        lay(
            &mut ports,
            (diff, input, wire),
            (GateId { diff, index }, None),
        );
    }
    let chosen: HashSet<_> = chosen.iter().map(|it| it.id).chain([diff]).collect();
    let mut edges = BTreeMap::<GateId, [Vec<(Cost, DiffId)>; 2]>::new();
    for placed in diffs {
        let (before, made) = (placed.rewrite.before(), placed.rewrite.made());
        let gain = placed.rewrite.gain(workload.library.gate_set());
        for wire in 0..before.wires {
            let of = |(at, side): (u32, usize)| ports[&(placed.diff.consumed[at as usize], side)];
            let ends = Vec::from_iter(ports_on(before, wire).into_iter().map(of));
            let (first, last) = (ends[0][0], ends[ends.len() - 1][1]);
            lay(&mut ports, (placed.id, made, wire), (first, Some(last)));
            if placed.diff.spent().all(|gate| chosen.contains(&gate.diff)) {
                edges.entry(last).or_default()[0].push((gain, placed.id));
                edges.entry(first).or_default()[1].push((gain, placed.id));
            }
        }
    }
    for side in edges.values_mut().flatten() {
        side.sort_by_key(|&(gain, id)| (Reverse(gain), id));
        side.dedup();
    }
    let merge = |(edge, [before, after]): (_, [_; 2])| Merge {
        edge,
        before,
        after,
    };
    let is_seam = |it: &Merge| !it.before.is_empty() && !it.after.is_empty();
    edges.into_iter().map(merge).filter(is_seam).collect()
}

#[test]
fn every_replica_shows_the_four_best_diffs_on_each_side_of_each_seam() {
    let mut crowded_sides = 0;
    for seed in 0..12 {
        let random = &mut Rng::with_seed(seed);
        let workload = Workload::new(80, random);
        // One line is chosen, and others branch off it all along.
        let (mut view, mut chosen, mut diffs) = (workload.root.clone(), Vec::new(), Vec::new());
        for _ in 0..20 {
            let step = workload.search(&mut view, 3, random);
            diffs.extend(step.iter().cloned());
            chosen.extend(step);
            diffs.extend(workload.search(&mut view.clone(), 15, random));
        }
        chosen.truncate([0, 20, usize::MAX][seed as usize % 3]);
        let input = (workload.group, workload.input.clone());
        let mut group = Group::running(input, 5, Limits::default());
        let mut all = batch(&diffs);
        let selection = (!chosen.is_empty()).then(|| select(&workload, None, &chosen));
        all.records.extend(selection.clone().map(Record::from));
        random.shuffle(&mut all.records);
        group.save(0, all).unwrap();
        group.agreed();

        let mut expected = seams(&workload, &diffs, &chosen);
        for side in (expected.iter_mut()).flat_map(|it| [&mut it.before, &mut it.after]) {
            crowded_sides += usize::from(side.len() > 4);
            side.truncate(4);
        }
        for seat in 0..5 {
            let Ok(Response::Merges(shown)) = group.ask(seat, Request::Merges) else {
                panic!("seed {seed}: replica {seat} shows no merge results");
            };
            assert_eq!(shown.selection, selection.as_ref().map(|it| it.id()));
            assert_eq!(shown.edges, expected, "seed {seed}");
        }
    }
    assert!(crowded_sides >= 10, "{crowded_sides}");
}
