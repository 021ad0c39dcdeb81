//! A state-vector simulator, for checking small circuits against each other.
//!
//! Gates have period 2π in their angles: `rz(a)` is diag(1, e^{ia}) and `rx(a)` is `h rz(a) h`.
//! A placeholder does nothing. A fence acts as an arbitrary fixed gate, so a circuit in which
//! something has crossed one compares as different.

pub use num_complex::Complex64;

pub use crate::matrix::Matrix;
use crate::real::scatter;
use crate::{Circuit, Gate, GateSet, Kind, matrix};

/// The most wires that can be simulated.
pub const MAX_WIRES: u32 = 26;

/// How far apart two unit vectors may be and still count as equal.
const TOLERANCE: f64 = 1e-9;

/// The matrix of the library gate `kind` at an angle.
///
/// # Panics
/// If `kind` is not in `gate_set`.
pub fn matrix(gate_set: &GateSet, kind: Kind, radians: f64) -> Matrix {
    gate_set.shape(kind).matrix(radians)
}

/// The amplitudes of some qubits. Wire `w` is bit `w` of an index.
#[derive(Debug, Clone, PartialEq)]
pub struct State {
    amplitudes: Vec<Complex64>,
}

impl State {
    /// A pseudo-random unit vector.
    ///
    /// # Panics
    /// If `wires` is over [`MAX_WIRES`].
    pub fn random(wires: u32, seed: u64) -> State {
        assert!(wires <= MAX_WIRES, "{wires} wires are too many to simulate");
        let part = |index: u64| scatter((scatter(index), seed)) as i64 as f64;
        let raw = (0..1 << wires).map(|index| Complex64::new(part(2 * index), part(2 * index + 1)));
        let mut amplitudes: Vec<_> = raw.collect();
        let norm = amplitudes
            .iter()
            .map(Complex64::norm_sqr)
            .sum::<f64>()
            .sqrt();
        amplitudes
            .iter_mut()
            .for_each(|amplitude| *amplitude /= norm);
        State { amplitudes }
    }

    /// The amplitudes, by index.
    pub fn amplitudes(&self) -> &[Complex64] {
        &self.amplitudes
    }

    /// Applies `matrix` to one or two `wires`.
    pub fn apply_matrix(&mut self, matrix: &Matrix, wires: &[u32]) {
        let (first, last) = (1 << wires[0], 1 << wires[wires.len() - 1]);
        match wires.len() {
            1 => self.mix(matrix, [0, first]),
            _ => self.mix(matrix, [0, last, first, first | last]),
        }
    }

    fn mix<const N: usize>(&mut self, matrix: &Matrix, offsets: [usize; N]) {
        let mask = offsets[N - 1];
        let mut base = 0;
        while base < self.amplitudes.len() {
            let old = offsets.map(|offset| self.amplitudes[base | offset]);
            for (row, offset) in matrix.iter().zip(offsets) {
                self.amplitudes[base | offset] = row.iter().zip(old).map(|(a, b)| a * b).sum();
            }
            base = ((base | mask) + 1) & !mask;
        }
    }

    /// Applies one gate.
    pub fn apply(&mut self, gate_set: &GateSet, gate: &Gate) {
        let matrix = match gate.op.kind {
            Kind::PLACEHOLDER => return,
            Kind::FENCE => matrix::fence(gate.op.angle.shadow().reverse_bits(), gate.arity()),
            kind => matrix(gate_set, kind, gate.op.angle.radians()),
        };
        self.apply_matrix(&matrix, gate.wires());
    }

    /// The state after all of `circuit`.
    pub fn after(mut self, gate_set: &GateSet, circuit: &Circuit) -> State {
        circuit
            .gates
            .iter()
            .for_each(|gate| self.apply(gate_set, gate));
        self
    }

    /// The angle φ for which `self` is e^{iφ} times `other`, if there is one.
    pub fn phase_over(&self, other: &State) -> Option<f64> {
        let pairs = || self.amplitudes.iter().zip(&other.amplitudes);
        let phase = pairs().map(|(a, b)| a * b.conj()).sum::<Complex64>().arg();
        let factor = Complex64::cis(phase);
        let distance = pairs()
            .map(|(a, b)| (a - b * factor).norm_sqr())
            .sum::<f64>()
            .sqrt();
        (self.amplitudes.len() == other.amplitudes.len() && distance < TOLERANCE).then_some(phase)
    }
}

/// The angle φ for which `a` is e^{iφ} times `b`, if there is one, judged on a random state.
///
/// # Panics
/// If a circuit has more than [`MAX_WIRES`] wires.
pub fn phase_between(gate_set: &GateSet, a: &Circuit, b: &Circuit) -> Option<f64> {
    let run = |circuit: &Circuit| State::random(circuit.wires, 0).after(gate_set, circuit);
    run(a).phase_over(&run(b))
}

/// Whether `a` and `b` do the same, up to a global phase. See [`phase_between`].
pub fn equal_up_to_phase(gate_set: &GateSet, a: &Circuit, b: &Circuit) -> bool {
    phase_between(gate_set, a, b).is_some()
}
