//! Finds the two-qubit gates of syndrome extraction. Their order decides how faults spread, so an equal
//! circuit with other gates may correct fewer errors.
//!
//! A *stretch* of a qubit runs from its start, a reset or a measurement to its next measurement. One that
//! has only Clifford gates is held on either of two signs:
//!
//! - The qubit is reset somewhere, or has a gate after a measurement.
//! - The stretch measures a parity of two qubits or more, as `a` does here, with or without flags like `f`.
//!
//! ```text
//! d0 ──●──────────────────
//! d1 ──│─────●────────────
//! a  ──X──X──X──X──────M
//! f  ─H───●─────●───H──M
//! ```
//!
//! See `journal/syndrome-extraction.md`.

use num_complex::Complex64;
use rustc_hash::FxHashMap;

use crate::simulate::matrix;
use crate::{DenseWires, Effects, GateSet, Held, NonClifford, Program};

/// How far from 1 the cosine between an axis and its image may be. It lets `1.571` pass for π/2.
const TOLERANCE: f64 = 1e-7;

/// An axis of the Bloch sphere, without its sign.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Axis {
    X,
    Y,
    Z,
}
use Axis::{X, Y, Z};

type Unitary = [[Complex64; 2]; 2];
const IDENTITY: Unitary = [
    [Complex64::ONE, Complex64::ZERO],
    [Complex64::ZERO, Complex64::ONE],
];

/// Where `unitary` takes X, Y and Z, if it is a Clifford gate.
fn images([[a, b], [c, d]]: Unitary) -> Option<[Axis; 3]> {
    let axis_of = |up: Complex64, down: Complex64| {
        let (across, norm) = (2.0 * up.conj() * down, up.norm_sqr() + down.norm_sqr());
        let parts = [
            (X, across.re),
            (Y, across.im),
            (Z, up.norm_sqr() - down.norm_sqr()),
        ];
        let is_whole = |(_, part): &(Axis, f64)| part.abs() > (1.0 - TOLERANCE) * norm;
        parts.into_iter().find(is_whole).map(|(axis, _)| axis)
    };
    let i = Complex64::I;
    Some([
        axis_of(a + b, c + d)?,
        axis_of(a + i * b, c + i * d)?,
        axis_of(a, c)?,
    ])
}

/// The axes by which the two-qubit gate `name` couples its qubits, if each has just one.
fn coupled_axes(name: &str) -> Option<[Axis; 2]> {
    match name {
        "cx" | "ecr" => Some([Z, X]),
        "cy" => Some([Z, Y]),
        "cz" | "cp" | "cu1" | "rzz" => Some([Z, Z]),
        "rxx" => Some([X, X]),
        "ryy" => Some([Y, Y]),
        _ => None,
    }
}

/// A stretch that has had only Clifford gates, up to its last two-qubit gate.
#[derive(Clone)]
struct Stretch {
    /// The position and the other qubit of each two-qubit gate.
    meetings: Vec<(u32, u32)>,
    /// The one-qubit gates since. Only their product counts: compilers spell `x` as `u3(pi,0.3,0.3+pi)`.
    run: Unitary,
    /// The axis that all the meetings have coupled, unless they differ or the qubit began on it.
    probe: Option<Axis>,
}

impl Stretch {
    const NEW: Stretch = Stretch {
        meetings: Vec::new(),
        run: IDENTITY,
        probe: None,
    };

    fn meet(mut self, meeting: (u32, u32), axis: Option<Axis>) -> Option<Self> {
        let images = images(std::mem::replace(&mut self.run, IDENTITY))?;
        self.probe = match self.meetings.is_empty() {
            true => axis.filter(|&it| it != images[Z as usize]),
            false => axis.filter(|&it| Some(it) == self.probe.map(|it| images[it as usize])),
        };
        self.meetings.push(meeting);
        Some(self)
    }
}

#[derive(Clone)]
struct Qubit {
    /// `None` after a gate that is no Clifford gate.
    stretch: Option<Stretch>,
    /// The meetings of the Clifford stretches that have ended in a measurement.
    measured: Vec<(u32, u32)>,
    /// Whether the last of those read out a product of Pauli operators on the qubits that it met.
    is_probe: bool,
    is_measured: bool,
    is_reset_or_reused: bool,
}

impl Qubit {
    const NEW: Qubit = Qubit {
        stretch: Some(Stretch::NEW),
        measured: Vec::new(),
        is_probe: false,
        is_measured: false,
        is_reset_or_reused: false,
    };

    fn measure(&mut self) {
        self.is_measured = true;
        if let Some(mut stretch) = self.stretch.replace(Stretch::NEW)
            && let Some(images) = images(stretch.run)
            && !stretch.meetings.is_empty()
        {
            self.is_probe = stretch.probe.is_some_and(|it| images[it as usize] != Z);
            self.measured.append(&mut stretch.meetings);
        }
    }

    /// Whether it is a probe that meets two or more of `all` qubits once, and only flags more often.
    /// The output of a table look-up is a probe too, but meets its controls again and again.
    fn measures_a_parity(&self, all: &[Qubit]) -> bool {
        let mut counts = FxHashMap::<u32, usize>::default();
        for &(_, other) in self.measured.iter().filter(|_| self.is_probe) {
            *counts.entry(other).or_default() += 1;
        }
        counts.values().filter(|&&count| count == 1).count() >= 2
            && (counts.iter()).all(|(&other, &count)| count == 1 || all[other as usize].is_probe)
    }
}

/// What happens to each wire of `program` that has a gate.
fn follow(program: &Program, gates: &GateSet, effects: &Effects) -> Vec<Qubit> {
    let circuit = DenseWires::of(&program.circuit).narrow(&program.circuit);
    let mut qubits = vec![Qubit::NEW; circuit.wires as usize];
    let (mut rest, mut rungs) = (circuit.gates.iter().zip(0..), Vec::new());
    while let Some((gate, at)) = rest.next() {
        let (op, wires) = (&gate.op, gate.wires());
        if let Some(effect) = effects.at(op) {
            // A wide fence's ladder goes back up as it came down.
            rest.by_ref().take(rungs.len()).for_each(drop);
            for wire in rungs.drain(..).chain(wires.iter().copied()) {
                let qubit = &mut qubits[wire as usize];
                if effect.measures {
                    qubit.measure();
                }
                if effect.resets {
                    (qubit.stretch, qubit.is_reset_or_reused) = (Some(Stretch::NEW), true);
                }
            }
            continue;
        } else if !op.kind.is_gate() {
            rungs.push(wires[0]);
            continue;
        }
        for (port, &wire) in wires.iter().enumerate() {
            let qubit = &mut qubits[wire as usize];
            qubit.is_reset_or_reused |= qubit.is_measured;
            let Some(stretch) = &mut qubit.stretch else {
                continue;
            };
            if gate.arity() == 1 {
                let (next, run) = (matrix(gates, op.kind, op.angle.radians()), stretch.run);
                let row =
                    |i: usize| [0, 1].map(|j| next[i][0] * run[0][j] + next[i][1] * run[1][j]);
                stretch.run = [0, 1].map(row);
            } else {
                let is_clifford = NonClifford::of_op(op, gates) == NonClifford::default();
                let axis = coupled_axes(gates.name(op.kind)).map(|it| it[port]);
                let stretch = qubit.stretch.take().filter(|_| is_clifford);
                qubit.stretch = stretch.and_then(|it| it.meet((at, wires[1 - port]), axis));
            }
        }
    }
    qubits
}

impl Held {
    /// The two-qubit gates that extract syndromes in `program`, which has been read into `gates`.
    pub fn syndrome_extraction(program: &Program, gates: &GateSet) -> Held {
        let effects = Effects::of(&program.frame);
        if !effects.has_measurements() {
            return Held::default();
        }
        let qubits = follow(program, gates, &effects);
        let ancillas =
            (qubits.iter()).filter(|it| it.is_reset_or_reused || it.measures_a_parity(&qubits));
        let mut positions = Vec::from_iter(ancillas.flat_map(|it| &it.measured).map(|&(at, _)| at));
        positions.sort_unstable();
        positions.dedup();
        Held(positions)
    }
}
