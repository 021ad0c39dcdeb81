//! Sorting qubits into clusters that few gates join.
//!
//! A trek can permute only wires that it holds whole, and can undo that cheaply only among wires that
//! meet often. So it gets the whole wires of one cluster. See `journal/scout-clusters.md`.
//!
//! ```text
//! q0 ─●───●─────●──   one cluster
//! q1 ─⊕─●─⊕─●───⊕──
//! q2 ───⊕───⊕─●────
//! q3 ─●───●───⊕─●──   another
//! q4 ─⊕───⊕─────⊕──
//! ```

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// A cluster grows until it has so many ports of CNOTs,
const LEAST_PORTS: u32 = 1_200;
/// and at most this share of them lead out of it.
const MOST_LEAVING: f32 = 0.06;

#[derive(Default)]
struct Cluster {
    qubits: Vec<u32>,
    ports: u32,
    /// The CNOTs to each other cluster.
    links: BTreeMap<u32, u32>,
}

/// The qubits of `cnots`, each in one cluster, in the order of their lowest qubits. A graph with no
/// narrow cut is one cluster.
pub(super) fn clusters(qubits: u32, cnots: impl Iterator<Item = [u32; 2]>) -> Vec<Vec<u32>> {
    let mut all = Vec::from_iter((0..qubits).map(|qubit| Cluster {
        qubits: vec![qubit],
        ..Cluster::default()
    }));
    for [own, other] in cnots.flat_map(|[a, b]| [[a, b], [b, a]]) {
        all[own as usize].ports += 1;
        *all[own as usize].links.entry(other).or_default() += 1;
    }
    let sizes = all.iter().zip(0..).map(|(it, at)| Reverse((it.ports, at)));
    let mut smallest: BinaryHeap<Reverse<(u32, u32)>> = sizes.collect();
    while let Some(Reverse((ports, at))) = smallest.pop() {
        let own = &all[at as usize];
        let is_apart = || own.links.values().sum::<u32>() as f32 <= MOST_LEAVING * ports as f32;
        if own.ports != ports || (ports >= LEAST_PORTS && is_apart()) {
            continue;
        }
        // The neighbour that it meets most often, for that one's size.
        let pulls = (own.links.iter()).map(|(&other, &count)| {
            (
                count as f32 / (all[other as usize].ports as f32).sqrt(),
                other,
            )
        });
        if let Some((_, into)) = pulls.max_by(|a, b| a.0.total_cmp(&b.0)) {
            merge(&mut all, at, into);
            smallest.push(Reverse((all[into as usize].ports, into)));
        }
    }
    all.retain(|it| it.ports > 0);
    all.sort_by_cached_key(|it| it.qubits.iter().min().copied());
    all.into_iter().map(|it| it.qubits).collect()
}

fn merge(all: &mut [Cluster], from: u32, into: u32) {
    let gone = std::mem::take(&mut all[from as usize]);
    all[into as usize].qubits.extend(gone.qubits);
    all[into as usize].ports += gone.ports;
    for (other, count) in gone.links {
        all[other as usize].links.remove(&from);
        if other != into {
            *all[other as usize].links.entry(into).or_default() += count;
            *all[into as usize].links.entry(other).or_default() += count;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// 3,000 CNOTs on 60 qubits. All but this share join two that are equal modulo 3.
    fn planted(stray: f64) -> Vec<Vec<u32>> {
        let mut rng = SmallRng::seed_from_u64(1);
        let cnot = |_| {
            let (one, apart) = (rng.random_range(0..60), 3 * rng.random_range(1..20));
            [one, (one + apart + u32::from(rng.random_bool(stray))) % 60]
        };
        clusters(64, (0..3_000).map(cnot))
    }

    #[test]
    fn groups_that_few_gates_join_are_found_whatever_their_numbers() {
        let found = planted(0.01);
        assert_eq!(found.len(), 3);
        for (rest, cluster) in (0..).zip(found) {
            assert_eq!(cluster.len(), 20);
            assert!(cluster.iter().all(|qubit| qubit % 3 == rest));
        }
    }

    #[test]
    fn a_graph_with_no_narrow_cut_is_one_cluster_without_its_idle_qubits() {
        assert_eq!(Vec::from_iter(planted(0.5).iter().map(Vec::len)), [60]);
    }
}
