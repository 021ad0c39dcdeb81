//! The matrices of the gates that a library may use.
//!
//! Every one has period 2π in its angle, so that angles can be held modulo 2π without losing the
//! global phase: `rz(a)` is diag(1, e^{ia}), and the other rotations are `rz` in another basis.

use std::f64::consts::{FRAC_1_SQRT_2, FRAC_PI_2, FRAC_PI_4};

use num_complex::Complex64;

/// A matrix by rows. A gate on one wire fills the top left 2 by 2; on two wires, the bit of port 0
/// is the high bit of an index.
pub type Matrix = [[Complex64; 4]; 4];

/// How a gate depends on its angle.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Shape {
    Fixed(fn() -> Matrix),
    /// Multiplies by e^{ia} the states that this matrix, whose square is 1, negates.
    Phase(fn() -> Matrix),
    /// As `Phase`, where the gate of that name in a file is e^{-ia/2} times as much.
    Rotation(fn() -> Matrix),
}

const O: Complex64 = Complex64::ZERO;
const L: Complex64 = Complex64::ONE;
const I: Complex64 = Complex64::I;

impl Shape {
    /// The shape of the standard gate `name` and its number of qubits, if a library may use it.
    pub fn of(name: &str) -> Option<(Shape, usize)> {
        let on_one = Self::on_one_qubit(name).zip(Some(1));
        on_one.or(Self::on_two_qubits(name).zip(Some(2)))
    }

    fn on_one_qubit(name: &str) -> Option<Shape> {
        Some(match name {
            "h" => Shape::Fixed(h),
            "x" => Shape::Fixed(x),
            "y" => Shape::Fixed(y),
            "z" => Shape::Fixed(z),
            "s" => Shape::Fixed(|| phase(z(), FRAC_PI_2)),
            "sdg" => Shape::Fixed(|| phase(z(), -FRAC_PI_2)),
            "t" => Shape::Fixed(|| phase(z(), FRAC_PI_4)),
            "tdg" => Shape::Fixed(|| phase(z(), -FRAC_PI_4)),
            "sx" => Shape::Fixed(|| phase(x(), FRAC_PI_2)),
            "sxdg" => Shape::Fixed(|| phase(x(), -FRAC_PI_2)),
            "p" | "u1" => Shape::Phase(z),
            "rx" => Shape::Rotation(x),
            "ry" => Shape::Rotation(y),
            "rz" => Shape::Rotation(z),
            _ => return None,
        })
    }

    fn on_two_qubits(name: &str) -> Option<Shape> {
        Some(match name {
            "cx" => Shape::Fixed(|| controlled(x())),
            "cy" => Shape::Fixed(|| controlled(y())),
            "cz" => Shape::Fixed(|| controlled(z())),
            "ch" => Shape::Fixed(|| controlled(h())),
            "swap" => Shape::Fixed(|| exchange(L)),
            "iswap" => Shape::Fixed(|| exchange(I)),
            "ecr" => Shape::Fixed(ecr),
            "cp" | "cu1" => Shape::Phase(|| controlled(z())),
            "rxx" => Shape::Rotation(|| tensor(x(), x())),
            "ryy" => Shape::Rotation(|| tensor(y(), y())),
            "rzz" => Shape::Rotation(|| tensor(z(), z())),
            _ => return None,
        })
    }

    pub fn matrix(self, radians: f64) -> Matrix {
        match self {
            Shape::Fixed(matrix) => matrix(),
            Shape::Phase(axis) | Shape::Rotation(axis) => phase(axis(), radians),
        }
    }
}

pub(crate) fn build(entry: impl Fn(usize, usize) -> Complex64) -> Matrix {
    std::array::from_fn(|row| std::array::from_fn(|column| entry(row, column)))
}

pub(crate) fn unit(row: usize, column: usize) -> Complex64 {
    if row == column { L } else { O }
}

pub(crate) fn one_qubit(entries: [[Complex64; 2]; 2]) -> Matrix {
    build(|row, column| {
        if row | column < 2 {
            entries[row][column]
        } else {
            unit(row, column)
        }
    })
}

fn h() -> Matrix {
    let entry = L * FRAC_1_SQRT_2;
    one_qubit([[entry, entry], [entry, -entry]])
}

pub(crate) fn x() -> Matrix {
    one_qubit([[O, L], [L, O]])
}

pub(crate) fn y() -> Matrix {
    one_qubit([[O, -I], [I, O]])
}

pub(crate) fn z() -> Matrix {
    one_qubit([[L, O], [O, -L]])
}

fn phase(axis: Matrix, radians: f64) -> Matrix {
    let turn = Complex64::cis(radians);
    build(|row, column| ((L + turn) * unit(row, column) + (L - turn) * axis[row][column]) / 2.0)
}

fn controlled(target: Matrix) -> Matrix {
    build(|row, column| target[row ^ 2][column ^ 2])
}

pub(crate) fn tensor(first: Matrix, second: Matrix) -> Matrix {
    build(|row, column| first[row >> 1][column >> 1] * second[row & 1][column & 1])
}

fn exchange(factor: Complex64) -> Matrix {
    [
        [L, O, O, O],
        [O, O, factor, O],
        [O, factor, O, O],
        [O, O, O, L],
    ]
}

fn ecr() -> Matrix {
    let (flip, cross) = (tensor(x(), build(unit)), tensor(y(), x()));
    build(|row, column| (flip[row][column] - cross[row][column]) * FRAC_1_SQRT_2)
}

/// A matrix that stands for the fence gate with this `number` and commutes with no standard gate.
pub(crate) fn fence(number: u64, arity: usize) -> Matrix {
    let slope = 0.3 + (number % 1009) as f64 / 1009.0;
    let (x, y, z) = (x(), y(), z());
    let norm = (slope * slope + 0.5 * 0.5 + 0.7 * 0.7).sqrt();
    let mix = |row: usize, column: usize| {
        (x[row][column] * slope + y[row][column] * 0.5 + z[row][column] * 0.7) / norm
    };
    let axis = one_qubit([[mix(0, 0), mix(0, 1)], [mix(1, 0), mix(1, 1)]]);
    phase(if arity == 2 { tensor(axis, axis) } else { axis }, 1.0)
}
