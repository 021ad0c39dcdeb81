//! What a block of gates on one pair comes to, found from its matrix.

use std::array::from_fn;

use num_complex::Complex64;

use super::axes::{Axis, TOLERANCE};
use crate::matrix::{self, Matrix, build, tensor, unit};
use crate::{Gate, GateSet, simulate};

/// A controlled Pauli operator, then a gate on each qubit, then a swap. It has the first or the last, or both.
pub(super) struct Fused {
    /// The axes of the controlled operator.
    pub axes: Option<[Axis; 2]>,
    pub turns: [Matrix; 2],
    pub swaps: bool,
}

impl Fused {
    /// That of `block`, whose first qubit is on the wire `first`, if it is of this form.
    pub fn of<'a>(
        block: impl Iterator<Item = &'a Gate>,
        first: u32,
        gates: &GateSet,
    ) -> Option<Self> {
        let whole = block.fold(build(unit), |whole, gate| {
            let own = simulate::matrix(gates, gate.op.kind, gate.op.angle.radians());
            let placed = match (gate.arity(), usize::from(gate.wires[0] != first)) {
                (1, port) => on_port(port, own),
                (_, 0) => own,
                _ => build(|row, column| own[SWAPPED[row]][SWAPPED[column]]),
            };
            product(&placed, &whole)
        });
        let unswapped = SWAPPED.map(|row| whole[row]);
        let controlled = |matrix: &Matrix, swaps| {
            let axes = [kept_axis(matrix, 0)?, kept_axis(matrix, 1)?];
            let turns = factors(&product(matrix, &controlled(axes)))?;
            Some((Some(axes), turns, swaps))
        };
        let (axes, turns, swaps) = (factors(&unswapped).map(|turns| (None, turns, true)))
            .or_else(|| controlled(&whole, false))
            .or_else(|| controlled(&unswapped, true))?;
        Some(Self { axes, turns, swaps })
    }
}

/// Each index of a matrix, once its qubits have changed places.
const SWAPPED: [usize; 4] = [0, 2, 1, 3];

fn product(a: &Matrix, b: &Matrix) -> Matrix {
    build(|row, column| (0..4).map(|it| a[row][it] * b[it][column]).sum())
}

fn on_port(port: usize, gate: Matrix) -> Matrix {
    match port {
        0 => tensor(gate, build(unit)),
        _ => tensor(build(unit), gate),
    }
}

/// Negates the state in which both qubits are at the given ends of their `axes`. It is its own inverse.
fn controlled([Axis(a), Axis(b)]: [Axis; 2]) -> Matrix {
    let state = |index: usize| a[index >> 1] * b[index & 1];
    build(|row, column| unit(row, column) - 2.0 * state(row) * state(column).conj())
}

/// If `matrix` begins with a controlled Pauli operator and has only one-qubit gates after it, the axis of
/// `port`. Carried back through the matrix, an operator on that qubit stays on it alone only along this axis.
fn kept_axis(matrix: &Matrix, port: usize) -> Option<Axis> {
    let inverse = build(|row, column| matrix[column][row].conj());
    let (own, other) = (2 >> port, 1 << port);
    [matrix::x, matrix::y, matrix::z]
        .into_iter()
        .find_map(|pauli| {
            let back = product(&inverse, &product(&on_port(port, pauli()), matrix));
            let alone = |row: usize| (back[row][0] + back[row | other][other]) / 2.0;
            let (height, across) = (alone(0).re, alone(own));
            let half_polar = across.norm().atan2(height) / 2.0;
            let state = [
                half_polar.cos().into(),
                Complex64::from_polar(half_polar.sin(), across.arg()),
            ];
            // One of the three has at least 1/√3 of any axis.
            (height.hypot(across.norm()) > 0.5).then_some(Axis(state))
        })
}

/// The gate on each qubit, if `matrix` is no more than those.
fn factors(matrix: &Matrix) -> Option<[Matrix; 2]> {
    let size = |row: &usize| matrix[*row][0].norm_sqr();
    let pivot = (0..4).max_by(|a, b| size(a).total_cmp(&size(b)))?;
    let [a, b] = [2, 1].map(|own| -> [[Complex64; 2]; 2] {
        from_fn(|row| from_fn(|column| matrix[(pivot & !own) | (row * own)][column * own]))
    });
    let fits = |row: usize, column: usize| {
        let expected = a[row >> 1][column >> 1] * b[row & 1][column & 1] / matrix[pivot][0];
        (matrix[row][column] - expected).norm_sqr() < TOLERANCE * TOLERANCE
    };
    let normalised = |it: [[Complex64; 2]; 2]| {
        let norm = it[0][0].norm().hypot(it[1][0].norm());
        matrix::one_qubit(it.map(|row| row.map(|entry| entry / norm)))
    };
    ((0..16).all(|it| fits(it >> 2, it & 3))).then(|| [a, b].map(normalised))
}
