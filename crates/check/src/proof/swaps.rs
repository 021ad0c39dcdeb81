//! The two ways in which a layout moves qubits: taking swaps out, and putting a route's in.
//!
//! They rest on three equalities, with `ab` for `cx a,b`:
//!
//! ```text
//! ab ab = nothing        ab ba ab = swap        am mb am mb = ab
//! ```

use regraft_circuit::codec::DecodeError;
use regraft_circuit::{Gate, GateSet, Op};
use regraft_qasm::{Basis, Program, Relocation};

use super::ProofError;

const BAD_MOVE: DecodeError = DecodeError::Invalid("a swap or a bridge that cannot be made");

/// What a route does besides the circuit's gates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// Exchanges the qubits on two sites, before its gate.
    Swap([u32; 2]),
    /// Does its gate, a `cx`, as four across this site.
    Bridge(u32),
}

/// Where a circuit's qubits start, and how they move.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routing {
    /// Whether the sites become one register. If not, they are the circuit's own qubits.
    pub is_on_a_map: bool,
    /// The site of each qubit, and then of each idle one that fills the device: every site once.
    pub initial: Vec<u32>,
    /// Each with the position of its gate in the circuit. Those never fall.
    pub moves: Vec<(u32, Move)>,
}

/// A circuit that grows at its end.
struct Track {
    gates: Vec<Gate>,
    /// For each qubit, the position of its last gate if that is a `cx`.
    last_cx: Vec<Option<usize>>,
    cx: Option<Op>,
}

impl Track {
    fn new(qubits: u32, gate_set: &GateSet) -> Self {
        Self {
            gates: Vec::new(),
            last_cx: vec![None; qubits as usize],
            cx: gate_set.kind("cx").map(Op::plain),
        }
    }

    fn is_cx(&self, gate: &Gate) -> bool {
        self.cx.as_ref() == Some(&gate.op)
    }

    fn push_cx(&mut self, wires: [u32; 2]) -> Result<(), DecodeError> {
        let op = self.cx.clone().ok_or(BAD_MOVE)?;
        (wires.iter()).for_each(|&it| self.last_cx[it as usize] = Some(self.gates.len()));
        self.gates.push(Gate { op, wires });
        Ok(())
    }

    /// Appends `gate`, on the sites of its qubits.
    fn push(
        &mut self,
        gate: &Gate,
        site_of: &[u32],
        file: &mut Relocation,
    ) -> Result<(), ProofError> {
        if self.is_cx(gate) {
            return Ok(self.push_cx(gate.wires.map(|qubit| site_of[qubit as usize]))?);
        }
        let cover = |&qubit: &u32| self.last_cx[site_of[qubit as usize] as usize] = None;
        match file.statement(&gate.op) {
            Some(statement) => Vec::from_iter(statement.qubits()).iter().for_each(cover),
            None if gate.op.kind.is_gate() => gate.wires().iter().for_each(cover),
            None => {}
        }
        if (file.statement(&gate.op)).is_some_and(|it| it.holds_every_qubit()) {
            self.last_cx.fill(None);
        }
        self.gates.extend(file.moved(gate, site_of)?);
        Ok(())
    }

    /// The `cx` that is last on both `wires`.
    fn last_on(&mut self, wires: [u32; 2]) -> Option<&mut Gate> {
        let [one, other] = wires.map(|it| self.last_cx[it as usize]);
        self.gates.get_mut(one.filter(|_| one == other)?)
    }
}

/// The same file with no two opposed `cx` in a row, and the wire on which each qubit now ends.
pub fn without_swaps(
    program: &Program,
    gate_set: &Basis,
) -> Result<(Program, Vec<u32>), ProofError> {
    let mut file = Relocation::new(&program.frame)?;
    let mut track = Track::new(program.frame.qubits(), gate_set);
    let mut wire_of = Vec::from_iter(0..program.frame.qubits());
    for gate in &program.circuit.gates {
        if track.is_cx(gate)
            && let wires = gate.wires.map(|qubit| wire_of[qubit as usize])
            && let Some(last) = track.last_on(wires)
        {
            if last.wires == wires {
                *last = Gate::placeholder(wires[0]);
                (wires.iter()).for_each(|&it| track.last_cx[it as usize] = None);
            } else {
                last.wires = wires;
                wire_of.swap(gate.wires[0] as usize, gate.wires[1] as usize);
            }
        } else {
            track.push(gate, &wire_of, &mut file)?;
        }
    }
    Ok((file.finish(track.gates, &wire_of, gate_set)?, wire_of))
}

impl Routing {
    /// That which leaves each of so many `qubits` where it is.
    pub fn none(qubits: u32, is_on_a_map: bool) -> Self {
        Self {
            is_on_a_map,
            initial: (0..qubits).collect(),
            moves: Vec::new(),
        }
    }

    /// For each site, the qubit that starts on it.
    fn starters(&self) -> Vec<usize> {
        let mut qubit_at = Vec::from_iter(0..self.initial.len());
        qubit_at.sort_unstable_by_key(|&qubit| self.initial[qubit]);
        qubit_at
    }

    /// The site on which each qubit ends, if before routing it ended on `wire_of`. All must be in range.
    pub(super) fn ends(&self, wire_of: &[u32]) -> Vec<u32> {
        let (mut qubit_at, mut site_of) = (self.starters(), self.initial.clone());
        for &(_, next) in &self.moves {
            if let Move::Swap([a, b]) = next {
                qubit_at.swap(a as usize, b as usize);
            }
        }
        (qubit_at.into_iter().zip(0..)).for_each(|(qubit, site)| site_of[qubit] = site);
        let end = |qubit: usize| site_of[wire_of.get(qubit).map_or(qubit, |&it| it as usize)];
        (0..site_of.len()).map(end).collect()
    }

    /// The routed file.
    pub(super) fn apply(&self, program: &Program, gate_set: &Basis) -> Result<Program, ProofError> {
        let (qubits, sites) = (program.frame.qubits(), self.initial.len() as u32);
        let (mut site_of, mut qubit_at) = (self.initial.clone(), self.starters());
        let fits = sites == qubits || self.is_on_a_map && sites > qubits;
        if !fits || !qubit_at.iter().map(|&qubit| site_of[qubit]).eq(0..sites) {
            return Err(DecodeError::Invalid("a layout without one site for each qubit").into());
        }
        let mut file = Relocation::new(&program.frame)?;
        if self.is_on_a_map {
            file = file.onto_one_register(sites);
        }
        let (mut track, mut moves) = (Track::new(sites, gate_set), self.moves.iter().peekable());
        for (gate, position) in program.circuit.gates.iter().zip(0..) {
            let mut next = || moves.next_if(|it| it.0 == position).map(|it| it.1);
            let mut pending = next();
            while let Some(Move::Swap([a, b])) = pending {
                (a != b && a.max(b) < sites).then_some(()).ok_or(BAD_MOVE)?;
                if let Some(last) = track.last_on([a, b]) {
                    let wires = last.wires;
                    last.wires.reverse();
                    track.push_cx(wires)?;
                } else {
                    ([[a, b], [b, a], [a, b]].iter()).try_for_each(|&it| track.push_cx(it))?;
                }
                qubit_at.swap(a as usize, b as usize);
                site_of.swap(qubit_at[a as usize], qubit_at[b as usize]);
                pending = next();
            }
            if let Some(Move::Bridge(m)) = pending {
                (track.is_cx(gate) && m < sites)
                    .then_some(())
                    .ok_or(BAD_MOVE)?;
                let [a, b] = gate.wires.map(|qubit| site_of[qubit as usize]);
                (m != a && m != b).then_some(()).ok_or(BAD_MOVE)?;
                ([[a, m], [m, b], [a, m], [m, b]].iter()).try_for_each(|&it| track.push_cx(it))?;
            } else {
                track.push(gate, &site_of, &mut file)?;
            }
        }
        moves.next().map_or(Ok(()), |_| Err(BAD_MOVE))?;
        Ok(file.finish(track.gates, &site_of, gate_set)?)
    }
}
