//! What generated circuits and batches look like.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use regraft_circuit::{Circuit, Coupling, Gates};
use regraft_generate::{Batch, Family, MIN_QUBITS, Recipe, RecipeError, Shape};
use regraft_qasm::Basis;

fn recipe(family: Family, shape: Shape, gates: usize) -> Recipe {
    Recipe {
        family,
        shape,
        gates,
        qubits: None,
        seed: 1,
    }
}

/// The number of gates on each qubit, fewest first.
fn loads(circuit: &Circuit) -> Vec<usize> {
    let mut loads = vec![0; circuit.wires as usize];
    circuit
        .gates
        .iter()
        .flat_map(|gate| gate.wires())
        .for_each(|&wire| loads[wire as usize] += 1);
    loads.sort_unstable();
    loads
}

/// The share of gates whose past, to a depth of 12, is unlike that of every earlier gate.
fn novelty(circuit: &Circuit) -> f64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let mut labels = vec![0; circuit.gates.len()];
    for _ in 0..12 {
        let mut last = vec![0; circuit.wires as usize];
        for (gate, label) in circuit.gates.iter().zip(&mut labels) {
            let ports = gate.wires().iter().zip(1..);
            let before: Vec<u64> = ports
                .map(|(&wire, port)| std::mem::replace(&mut last[wire as usize], *label ^ port))
                .collect();
            *label = hasher.hash_one((&gate.op, before));
        }
    }
    labels.iter().collect::<HashSet<_>>().len() as f64 / labels.len() as f64
}

#[test]
fn every_recipe_gives_valid_gates_of_the_exact_number() {
    let gate_set = Basis::nam();
    for (family, shape) in Family::ALL
        .into_iter()
        .flat_map(|family| Shape::ALL.map(|shape| (family, shape)))
    {
        for (qubits, gates) in [
            (MIN_QUBITS, 3000),
            (6, 0),
            (7, 1),
            (13, 3000),
            (97, 5000),
            (1000, 700),
        ] {
            let circuit = Recipe {
                qubits: Some(qubits),
                ..recipe(family, shape, gates)
            }
            .build()
            .unwrap();
            assert_eq!((circuit.wires, circuit.gates.len()), (qubits, gates));
            for gate in &circuit.gates {
                let in_range = gate.wires().iter().all(|&wire| wire < qubits);
                assert!(
                    gate_set.admits(gate) && in_range && gate.wires[0] != gate.wires[1],
                    "{gate:?}"
                );
            }
        }
    }
}

#[test]
fn the_seed_decides_the_circuit() {
    let first = recipe(Family::Mixed, Shape::Balanced, 5000);
    assert_eq!(first.build(), first.build());
    assert_ne!(first.build(), Recipe { seed: 2, ..first }.build());
}

#[test]
fn a_routed_circuit_uses_only_neighbours_on_the_grid() {
    for shape in Shape::ALL {
        let circuit = recipe(Family::Routed, shape, 20_000).build().unwrap();
        for (a, b) in Coupling::of_circuit(&circuit).pairs() {
            assert!(b - a == 6 || (b - a == 1 && b % 6 != 0), "{a} {b}");
        }
    }
}

#[test]
fn shapes_differ_as_their_names_say() {
    let [balanced, deep, wide, hot, irregular] =
        Shape::ALL.map(|shape| recipe(Family::Arithmetic, shape, 200_000).build().unwrap());
    assert!(deep.depth() > 20 * wide.depth());
    let even = loads(&balanced);
    assert!(even[0] > 0 && even[even.len() - 1] > 3 * even[even.len() / 2]);
    let uneven = loads(&hot);
    assert!(
        2 * uneven.iter().rev().take(24).sum::<usize>() > uneven.iter().sum::<usize>() * 9 / 10
    );
    assert!(
        novelty(&balanced) < 0.2 && novelty(&irregular) > 0.9,
        "{} {}",
        novelty(&balanced),
        novelty(&irregular)
    );
}

#[test]
fn the_night_is_heavy_tailed() {
    let night = Batch {
        circuits: Batch::NIGHT_CIRCUITS,
        gates: Batch::NIGHT_GATES,
        family: None,
        shape: None,
        seed: 0,
    };
    let recipes = night.recipes().unwrap();
    assert_eq!((recipes[0].gates, recipes[0].qubits()), (2_000_000, 5000));
    assert!(recipes[150].gates < 50_000 && recipes[299].gates < 1000);
    for (circuits, gates) in [(300, 30_000_000), (1, 10), (2, 1001), (50, 50), (7, 12_345)] {
        let recipes = Batch {
            circuits,
            gates,
            ..night
        }
        .recipes()
        .unwrap();
        assert_eq!(
            (
                recipes.len(),
                recipes.iter().map(|recipe| recipe.gates).sum()
            ),
            (circuits, gates)
        );
    }
    assert_eq!(
        Batch {
            circuits: 0,
            ..night
        }
        .recipes(),
        Err(RecipeError::Circuits)
    );
    assert_eq!(
        Batch {
            gates: usize::MAX,
            ..night
        }
        .recipes(),
        Err(RecipeError::Gates)
    );
}

#[test]
fn a_circuit_that_is_built_in_slices_is_the_same() {
    for (family, shape) in Family::ALL.into_iter().zip(Shape::ALL) {
        let recipe = recipe(family, shape, 20_000);
        for most_listed in [100, 3_000] {
            let sliced = recipe.build_sliced(most_listed).unwrap();
            assert!(sliced.is_packed() && *sliced.whole() == recipe.build().unwrap());
        }
    }
}

#[test]
fn ten_nights_have_one_huge_circuit() {
    let (circuits, gates) = (Batch::NIGHT_CIRCUITS, Batch::NIGHT_GATES);
    let night = Batch {
        circuits,
        gates,
        family: None,
        shape: None,
        seed: 3,
    };
    let sizes = Vec::from_iter(night.tenfold_recipes().unwrap().iter().map(|it| it.gates));
    assert_eq!(
        (sizes.len(), sizes.iter().sum()),
        (3_000, 300_000_000_usize)
    );
    assert_eq!(sizes[..2], [60_000_000, 1_600_000]);
}
