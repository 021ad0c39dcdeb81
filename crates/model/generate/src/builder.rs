//! Collects gates, lowering them as a compiler would.

use std::sync::LazyLock;

use fastrand::Rng;
use regraft_circuit::{Angle, Circuit, Gate, Kind, Op, SlicedCircuit};
use regraft_qasm::{Basis, read_angle, read_qasm};

use crate::grid::Grid;
use crate::{Family, Recipe, Shape};

/// The angle π, in the units of [`Angle::from_turns`].
pub(crate) const PI: u64 = 1 << 63;

/// How often a non-repeating circuit has a stray gate after a `cx`.
const STRAY_GATE_SHARE: f64 = 0.25;

struct Gates {
    h: Kind,
    x: Kind,
    rz: Kind,
    cx: Kind,
    toffoli: Vec<Gate>,
    relative_toffoli: Vec<Gate>,
}

static GATES: LazyLock<Gates> = LazyLock::new(|| {
    let set = Basis::nam();
    let [h, x, rz, cx] =
        ["h", "x", "rz", "cx"].map(|name| set.kind(name).expect("it is in the set"));
    let [toffoli, relative_toffoli] = ["ccx", "rccx"].map(|name| {
        let source = format!("qreg q[3]; {name} q[0],q[1],q[2];");
        read_qasm(source.as_bytes(), &set)
            .expect("it is a standard gate")
            .circuit
            .gates
    });
    Gates {
        h,
        x,
        rz,
        cx,
        toffoli,
        relative_toffoli,
    }
});

pub(crate) struct Builder {
    pub rng: Rng,
    /// The gates before those of `circuit`, which holds at most `most_listed`.
    packed: Vec<SlicedCircuit>,
    circuit: Circuit,
    most_listed: usize,
    made_gates: usize,
    wanted_gates: usize,
    grid: Option<Grid>,
    is_irregular: bool,
    block: Vec<u32>,
    block_end: usize,
}

impl Builder {
    pub fn new(recipe: &Recipe, most_listed: usize) -> Builder {
        Builder {
            rng: Rng::with_seed(recipe.seed),
            circuit: Circuit {
                wires: recipe.qubits(),
                gates: Vec::with_capacity(recipe.gates.min(most_listed)),
            },
            packed: Vec::new(),
            most_listed,
            made_gates: 0,
            wanted_gates: recipe.gates,
            grid: (recipe.family == Family::Routed).then(|| Grid::new(recipe.qubits())),
            is_irregular: recipe.shape == Shape::NonRepeating,
            block: Vec::new(),
            block_end: 0,
        }
    }

    pub fn finish(self) -> SlicedCircuit {
        SlicedCircuit::joined(self.packed.into_iter().chain([self.circuit.into()]))
    }

    pub fn gates_left(&self) -> usize {
        self.wanted_gates - self.made_gates
    }

    pub fn is_routed(&self) -> bool {
        self.grid.is_some()
    }

    /// The logical qubit that is now on the wire `site`.
    pub fn qubit_at(&self, site: u32) -> u32 {
        self.grid.as_ref().map_or(site, |grid| grid.qubit_at(site))
    }

    pub fn begin_block(&mut self, qubits: &[u32], gates: usize) {
        self.block = qubits.to_vec();
        self.block_end = self.wanted_gates.min(self.made_gates + gates);
    }

    /// Whether the block should go on to another round.
    pub fn has_room(&self) -> bool {
        self.made_gates < self.block_end
    }

    /// `N` different qubits from a random run of at most `span` neighbours among `qubits`.
    pub fn pick<const N: usize>(&mut self, qubits: &[u32], span: usize) -> [u32; N] {
        let span = span.min(qubits.len());
        let mut run = qubits[self.rng.usize(..=qubits.len() - span)..][..span].to_vec();
        std::array::from_fn(|_| run.swap_remove(self.rng.usize(..run.len())))
    }

    /// A decimal with the digits of a double, of size below `scale`.
    pub fn random_angle(&mut self, scale: f64) -> Angle {
        let radians = (2.0 * self.rng.f64() - 1.0) * scale;
        read_angle(&radians.to_string()).expect("a finite float is an angle")
    }

    fn push(&mut self, gate: Gate) {
        if self.gates_left() > 0 {
            if self.circuit.gates.len() == self.most_listed {
                self.packed.push(SlicedCircuit::packed(&self.circuit));
                self.circuit.gates.clear();
            }
            self.circuit.gates.push(gate);
            self.made_gates += 1;
        }
    }

    fn place(&mut self, gate: Gate) {
        match &self.grid {
            Some(grid) => self.push(gate.map_wires(|qubit| grid.site_of(qubit))),
            None => self.push(gate),
        }
    }

    pub fn h(&mut self, qubit: u32) {
        self.place(Gate::one(Op::plain(GATES.h), qubit));
    }

    pub fn x(&mut self, qubit: u32) {
        self.place(Gate::one(Op::plain(GATES.x), qubit));
    }

    pub fn rz(&mut self, angle: Angle, qubit: u32) {
        self.place(Gate::one(Op::new(GATES.rz, angle), qubit));
    }

    /// A rotation by `turns` units of [`Angle::from_turns`].
    pub fn turn(&mut self, turns: u64, qubit: u32) {
        self.rz(Angle::from_turns(turns), qubit);
    }

    pub fn rx(&mut self, angle: Angle, qubit: u32) {
        self.h(qubit);
        self.rz(angle, qubit);
        self.h(qubit);
    }

    pub fn cx(&mut self, control: u32, target: u32) {
        self.routed_cx(control, target);
        if self.is_irregular && self.rng.f64() < STRAY_GATE_SHARE {
            let qubit = if self.rng.bool() { control } else { target };
            self.stray_gate(qubit);
        }
    }

    fn routed_cx(&mut self, control: u32, target: u32) {
        let cx = |control, target| Gate::two(Op::plain(GATES.cx), control, target);
        while let Some((a, b)) = self
            .grid
            .as_mut()
            .and_then(|grid| grid.step(control, target))
        {
            [cx(a, b), cx(b, a), cx(a, b)]
                .into_iter()
                .for_each(|gate| self.push(gate));
        }
        self.place(cx(control, target));
    }

    fn stray_gate(&mut self, qubit: u32) {
        let position = self
            .block
            .iter()
            .position(|&member| member == qubit)
            .unwrap_or(0);
        let other = self.block[(position + self.rng.usize(1..4)) % self.block.len()];
        let eighths = self.rng.u64(1..8);
        match self.rng.u8(..8) {
            0 => self.h(qubit),
            1 => self.x(qubit),
            2 => self.routed_cx(qubit, other),
            3 => self.routed_cx(other, qubit),
            _ => self.turn(eighths * (PI / 4), qubit),
        }
    }

    /// A controlled phase of `turns` units, which must be even.
    pub fn controlled_phase(&mut self, turns: i64, control: u32, target: u32) {
        let half = turns / 2;
        self.turn(half as u64, control);
        self.cx(control, target);
        self.turn(-half as u64, target);
        self.cx(control, target);
        self.turn(half as u64, target);
    }

    pub fn toffoli(&mut self, a: u32, b: u32, target: u32) {
        // The gate is its own inverse and symmetric in its controls, so it has four spellings.
        let (is_swapped, is_inverted) = if self.is_irregular {
            (self.rng.bool(), self.rng.bool())
        } else {
            (false, false)
        };
        let qubits = if is_swapped {
            [b, a, target]
        } else {
            [a, b, target]
        };
        match is_inverted {
            true => self.expand(GATES.toffoli.iter().rev(), -1, qubits),
            false => self.expand(GATES.toffoli.iter(), 1, qubits),
        }
    }

    /// A Toffoli gate up to relative phases, which compilers use in pairs around a computation.
    pub fn relative_toffoli(&mut self, a: u32, b: u32, target: u32) {
        self.expand(GATES.relative_toffoli.iter(), 1, [a, b, target]);
    }

    fn expand<'a>(&mut self, gates: impl Iterator<Item = &'a Gate>, sign: i64, qubits: [u32; 3]) {
        for gate in gates.map(|gate| gate.map_wires(|position| qubits[position as usize])) {
            match *gate.wires() {
                [control, target] => self.cx(control, target),
                _ => self.place(Gate::one(
                    Op::new(gate.op.kind, gate.op.angle.times(sign)),
                    gate.wires[0],
                )),
            }
        }
    }
}
