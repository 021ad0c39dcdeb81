//! Evolution under sums of Pauli strings.

use regraft_circuit::Angle;

use crate::builder::{Builder, PI};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pauli {
    X,
    Y,
    Z,
}

/// Rotates about a Pauli string: into the Z basis, a ladder of `cx` down to one qubit, and back.
fn evolve(builder: &mut Builder, string: &[(u32, Pauli)], angle: Angle) {
    for &(qubit, pauli) in string.iter().filter(|(_, pauli)| *pauli != Pauli::Z) {
        if pauli == Pauli::Y {
            builder.turn((PI / 2).wrapping_neg(), qubit);
        }
        builder.h(qubit);
    }
    string
        .windows(2)
        .for_each(|pair| builder.cx(pair[0].0, pair[1].0));
    builder.rz(angle, string[string.len() - 1].0);
    string
        .windows(2)
        .rev()
        .for_each(|pair| builder.cx(pair[0].0, pair[1].0));
    for &(qubit, pauli) in string.iter().filter(|(_, pauli)| *pauli != Pauli::Z) {
        builder.h(qubit);
        if pauli == Pauli::Y {
            builder.turn(PI / 2, qubit);
        }
    }
}

/// Single and double excitations of electrons, in the Jordan-Wigner encoding.
pub fn molecule(builder: &mut Builder, qubits: &[u32]) {
    const SPAN: usize = 10;
    let positions: Vec<u32> = (0..qubits.len() as u32).collect();
    for _ in 0..qubits.len() / 2 {
        let mut orbitals: [u32; 4] = builder.pick(&positions, SPAN);
        let orbitals = &mut orbitals[..if builder.rng.bool() { 2 } else { 4 }];
        orbitals.sort_unstable();
        excite(builder, qubits, orbitals);
        if !builder.has_room() {
            break;
        }
    }
}

/// One string for each way to put an odd number of Ys on `orbitals`, with Zs between each pair.
fn excite(builder: &mut Builder, qubits: &[u32], orbitals: &[u32]) {
    let amplitude = builder.random_angle(0.2);
    for ys in (0u32..1 << orbitals.len()).filter(|ys| ys.count_ones() % 2 == 1) {
        let letter = |position| match orbitals.iter().position(|&orbital| orbital == position) {
            None => Pauli::Z,
            Some(bit) if ys >> bit & 1 == 1 => Pauli::Y,
            Some(_) => Pauli::X,
        };
        let support = orbitals.chunks(2).flat_map(|pair| pair[0]..=pair[1]);
        let string: Vec<_> = support
            .map(|position| (qubits[position as usize], letter(position)))
            .collect();
        let ys_in_front = (ys & ((1 << (orbitals.len() / 2)) - 1)).count_ones();
        evolve(
            builder,
            &string,
            amplitude.times(if ys_in_front.is_multiple_of(2) { 1 } else { -1 }),
        );
    }
}

/// Trotter steps of a disordered Ising or Heisenberg chain.
pub fn lattice(builder: &mut Builder, qubits: &[u32]) {
    let axes = if builder.rng.bool() {
        &[Pauli::Z][..]
    } else {
        &[Pauli::X, Pauli::Y, Pauli::Z]
    };
    let bonds = qubits.chunks_exact(2).chain(qubits[1..].chunks_exact(2));
    let bonds: Vec<_> = bonds
        .map(|bond| (bond[0], bond[1], builder.random_angle(0.5)))
        .collect();
    let field = builder.random_angle(0.5);
    for _ in 0..builder.rng.u8(1..6) {
        for (a, b, coupling) in &bonds {
            axes.iter()
                .for_each(|&axis| evolve(builder, &[(*a, axis), (*b, axis)], coupling.clone()));
        }
        qubits
            .iter()
            .for_each(|&qubit| builder.rx(field.clone(), qubit));
        if !builder.has_room() {
            break;
        }
    }
}

/// Variational layers for cutting a random graph in which the first vertex has many edges.
pub fn cut_problem(builder: &mut Builder, qubits: &[u32]) {
    const SPAN: usize = 6;
    let mut edges: Vec<[u32; 2]> = (0..2 * qubits.len())
        .map(|_| builder.pick(qubits, SPAN))
        .collect();
    edges.extend(
        qubits[1..]
            .iter()
            .step_by(4)
            .map(|&qubit| [qubits[0], qubit]),
    );
    edges.iter_mut().for_each(|edge| edge.sort_unstable());
    edges.sort_unstable();
    edges.dedup();
    for _ in 0..builder.rng.u8(1..4) {
        let (cost, mixer) = (builder.random_angle(3.0), builder.random_angle(3.0));
        for edge in &edges {
            evolve(builder, &edge.map(|qubit| (qubit, Pauli::Z)), cost.clone());
        }
        qubits
            .iter()
            .for_each(|&qubit| builder.rx(mixer.clone(), qubit));
        if !builder.has_room() {
            break;
        }
    }
}
