//! The axes by which gates couple their qubits, however those gates are spelt.

use std::f64::consts::FRAC_1_SQRT_2;

use num_complex::Complex64;

use crate::matrix::Matrix;
use crate::simulate::matrix;
use crate::{Gate, GateSet};

/// By how many radians two axes may miss being parallel or perpendicular. It lets `1.571` pass for π/2.
pub(super) const TOLERANCE: f64 = 1e-3;

/// An axis of the Bloch sphere, as the state at either of its ends.
#[derive(Clone, Copy)]
pub(super) struct Axis(pub [Complex64; 2]);

const HALF: Complex64 = Complex64::new(FRAC_1_SQRT_2, 0.0);
const X: Axis = Axis([HALF, HALF]);
const Y: Axis = Axis([HALF, Complex64::new(0.0, FRAC_1_SQRT_2)]);
pub(super) const Z: Axis = Axis([Complex64::ONE, Complex64::ZERO]);

impl Default for Axis {
    fn default() -> Self {
        Z
    }
}

impl Axis {
    pub fn turn(&mut self, gate: &Matrix) {
        self.0 = [0, 1].map(|row| gate[row][0] * self.0[0] + gate[row][1] * self.0[1]);
    }

    /// Whether `other` is perpendicular to it or parallel. `None` if it is neither.
    pub fn is_across(self, other: Axis) -> Option<bool> {
        let cosine = (2.0 * self.overlap(other).norm_sqr() - 1.0).abs();
        let is_across = cosine < TOLERANCE;
        (is_across || cosine > 1.0 - TOLERANCE * TOLERANCE / 2.0).then_some(is_across)
    }

    /// The axis that is perpendicular to it and to `other`, which is: `other` after a quarter turn about it.
    fn cross(self, other: Axis) -> Axis {
        let part = self.overlap(other) * (Complex64::I - 1.0);
        Axis([0, 1].map(|row| other.0[row] + part * self.0[row]))
    }

    fn overlap(self, other: Axis) -> Complex64 {
        self.0[0].conj() * other.0[0] + self.0[1].conj() * other.0[1]
    }
}

/// The axes by which the two-qubit gate `name` couples its qubits, if each has just one.
pub(super) fn coupled_axes(name: &str) -> Option<[Axis; 2]> {
    match name {
        "cx" | "ecr" => Some([Z, X]),
        "cy" => Some([Z, Y]),
        "cz" | "cp" | "cu1" | "rzz" => Some([Z, Z]),
        "rxx" => Some([X, X]),
        "ryy" => Some([Y, Y]),
        _ => None,
    }
}

/// One two-qubit gate, or several in a row that come to one, as `rzz(pi/2) a,b` does once it is lowered
/// to `cx a,b; s b; cx a,b`.
#[derive(Clone, Copy)]
pub(super) struct Interaction {
    /// The positions of its first gate and its last.
    pub positions: [u32; 2],
    /// By port of the last, as in [`coupled_axes`].
    pub axes: Option<[Axis; 2]>,
}

impl Interaction {
    /// The one that begins with the first of the `rest`, which is at `position`.
    pub fn at(position: u32, rest: &[Gate], gates: &GateSet) -> Self {
        let from = |at: u32| &rest[(at - position) as usize..];
        let (mut last, mut axes) = (
            position,
            coupled_axes(gates.name(from(position)[0].op.kind)),
        );
        while let Some((step, joint)) = axes.and_then(|it| Self::extended(it, from(last), gates)) {
            (last, axes) = (last + step as u32, Some(joint));
        }
        let positions = [position, last];
        Self { positions, axes }
    }

    /// If one by the axes `earlier`, which ends with the first of `rest`, takes in the next two-qubit
    /// gate: where that is, and their joint axes.
    fn extended(
        mut earlier: [Axis; 2],
        rest: &[Gate],
        gates: &GateSet,
    ) -> Option<(usize, [Axis; 2])> {
        let is_local = |it: &Gate| it.op.kind.is_gate() && it.arity() == 1;
        let length = 1 + rest[1..].iter().position(|it| !is_local(it))?;
        let (first, last) = (&rest[0], &rest[length]);
        let axes_of = |gate: &Gate| {
            let name = (gate.op.kind.is_gate()).then(|| gates.name(gate.op.kind));
            coupled_axes(name.filter(|it| matches!(*it, "cx" | "cy" | "cz"))?)
        };
        let port = |wire: u32| first.wires.iter().position(|&it| it == wire);
        let ports = [port(last.wires[0])?, port(last.wires[1])?];
        let [a, b] = axes_of(first).and(axes_of(last))?;
        for gate in &rest[1..length] {
            if let Some(port) = port(gate.wires[0]) {
                earlier[port].turn(&matrix(gates, gate.op.kind, gate.op.angle.radians()));
            }
        }
        let [earlier_a, earlier_b] = ports.map(|port| earlier[port]);
        match (a.is_across(earlier_a)?, b.is_across(earlier_b)?) {
            (true, false) => Some((length, [a.cross(earlier_a), b])),
            (false, true) => Some((length, [a, b.cross(earlier_b)])),
            _ => None,
        }
    }
}
