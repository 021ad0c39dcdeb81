//! The two ways in which a layout moves qubits: taking swaps out, and putting a route's in.
//!
//! They rest on three equalities, with `ab` for `cx a,b`:
//!
//! ```text
//! ab ab = nothing        ab ba ab = swap        am mb am mb = ab
//! ```

use regraft_circuit::codec::DecodeError;
use regraft_circuit::{Angle, Gate, Kind, Op};
use regraft_qasm::{Audit, Basis, Frame, Program, Relocation, read_qasm_with_phase};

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
    /// How many of the last sites that register leaves out. They hold idle qubits, which the device lacks.
    pub left_out: u32,
    /// The site of each qubit, and then of each idle one that fills the device: every site once.
    pub initial: Vec<u32>,
    /// Each with the position of its gate in the circuit. Those never fall.
    pub moves: Vec<(u32, Move)>,
}

/// A moved file that grows at its end.
struct Track<'a> {
    file: Relocation<'a>,
    audit: Audit<'a>,
    gates: Vec<Gate>,
    /// For each site, the position of its last gate if that is a `cx`.
    last_cx: Vec<Option<usize>>,
    /// The library's, or else a gate that it lacks, which stands for one until it is lowered.
    cx: Op,
}

impl<'a> Track<'a> {
    fn new(old: &'a Frame, file: Relocation<'a>, sites: u32, gate_set: &Basis) -> Self {
        Self {
            audit: Audit::new(old, file.width()),
            file,
            gates: Vec::new(),
            last_cx: vec![None; sites as usize],
            cx: Op::plain((gate_set.kind("cx")).unwrap_or(Kind(gate_set.kinds().count() as u8))),
        }
    }

    fn is_cx(&self, gate: &Gate) -> bool {
        self.cx == gate.op
    }

    fn push_cx(&mut self, wires: [u32; 2]) {
        let op = self.cx.clone();
        (wires.iter()).for_each(|&it| self.last_cx[it as usize] = Some(self.gates.len()));
        self.gates.push(Gate { op, wires });
    }

    /// Appends `gate`, on the sites of its qubits.
    fn push(&mut self, gate: &Gate, site_of: &[u32]) -> Result<(), ProofError> {
        if self.is_cx(gate) {
            self.push_cx(gate.wires.map(|qubit| site_of[qubit as usize]));
            return Ok(());
        }
        let cover = |qubit: u32| self.last_cx[site_of[qubit as usize] as usize] = None;
        match self.file.statement(&gate.op) {
            Some(statement) if statement.holds_every_qubit() => self.last_cx.fill(None),
            Some(statement) => statement.qubits().for_each(cover),
            None if gate.op.kind.is_gate() => gate.wires().iter().copied().for_each(cover),
            None => {}
        }
        self.audit.note(gate, site_of)?;
        self.gates.extend(self.file.moved(gate, site_of)?);
        Ok(())
    }

    /// Lowers each `cx`, if the library only defines it. Returns φ, where `before = exp(i φ) * after`.
    fn lower(&mut self, gate_set: &Basis) -> Result<Angle, DecodeError> {
        const CX: &[u8] = b"OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1];";
        let mut total = Angle::ZERO;
        if !self.gates.iter().any(|it| self.is_cx(it)) {
            return Ok(total);
        }
        let (lowered, phase) = read_qasm_with_phase(CX, gate_set).map_err(|_| BAD_MOVE)?;
        let body = &lowered.circuit.gates;
        if body.iter().any(|it| self.is_cx(it)) {
            return Ok(total);
        } else if !body.iter().all(|it| it.op.kind.is_gate()) {
            return Err(BAD_MOVE);
        }
        for gate in std::mem::take(&mut self.gates) {
            if self.is_cx(&gate) {
                let place = |it: &Gate| it.map_wires(|wire| gate.wires[wire as usize]);
                self.gates.extend(body.iter().map(place));
                total = &total + &phase;
            } else {
                self.gates.push(gate);
            }
        }
        Ok(total)
    }

    /// The file, whose qubits end on `site_of`.
    fn finish(self, site_of: &[u32], gate_set: &Basis) -> Result<Program, ProofError> {
        let confirm = |moved: &Program| Ok(self.audit.confirm(moved)?);
        self.file.finish(self.gates, site_of, gate_set, confirm)
    }

    /// The `cx` that is last on both `wires`.
    fn last_on(&mut self, wires: [u32; 2]) -> Option<&mut Gate> {
        let [one, other] = wires.map(|it| self.last_cx[it as usize]);
        self.gates.get_mut(one.filter(|_| one == other)?)
    }
}

/// The same file with no two opposed `cx` in a row, and the wire on which each qubit now ends. One that
/// `is_for_a_map` need not keep its registers.
pub fn without_swaps(
    program: &Program,
    is_for_a_map: bool,
    gate_set: &Basis,
) -> Result<(Program, Vec<u32>), ProofError> {
    let (mut file, qubits) = (Relocation::new(&program.frame)?, program.frame.qubits());
    if is_for_a_map && file.needs_one_register() {
        file = file.onto_one_register(qubits);
    }
    let mut track = Track::new(&program.frame, file, qubits, gate_set);
    let mut wire_of = Vec::from_iter(0..qubits);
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
            track.push(gate, &wire_of)?;
        }
    }
    Ok((track.finish(&wire_of, gate_set)?, wire_of))
}

impl Routing {
    /// That which leaves each of so many `qubits` where it is.
    pub fn none(qubits: u32, is_on_a_map: bool) -> Self {
        Self {
            is_on_a_map,
            left_out: 0,
            initial: (0..qubits).collect(),
            moves: Vec::new(),
        }
    }

    /// For each site, the qubit that starts on it.
    pub fn starters(&self) -> Vec<usize> {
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

    /// The routed file, and φ, where `program = exp(i φ) * routed`.
    pub(super) fn apply(
        &self,
        program: &Program,
        gate_set: &Basis,
    ) -> Result<(Program, Angle), ProofError> {
        let (track, site_of, phase) = self.follow(program, gate_set)?;
        Ok((track.finish(&site_of, gate_set)?, phase))
    }

    /// The text of the routed file. It is not read back, so its fences may be calls that reading lowers.
    pub fn text_of(&self, program: &Program, gate_set: &Basis) -> Result<Vec<u8>, ProofError> {
        let (track, site_of, _) = self.follow(program, gate_set)?;
        Ok(track.file.text(track.gates, &site_of, gate_set)?)
    }

    /// The routed gates, the sites on which the qubits end, and the phase.
    fn follow<'a>(
        &self,
        program: &'a Program,
        gate_set: &Basis,
    ) -> Result<(Track<'a>, Vec<u32>, Angle), ProofError> {
        let (qubits, sites) = (program.frame.qubits(), self.initial.len() as u32);
        let (mut site_of, mut qubit_at) = (self.initial.clone(), self.starters());
        let fits = sites == qubits || self.is_on_a_map && sites > qubits;
        let fits = fits && self.left_out < sites.max(1);
        if !fits || !qubit_at.iter().map(|&qubit| site_of[qubit]).eq(0..sites) {
            return Err(DecodeError::Invalid("a layout without one site for each qubit").into());
        }
        let mut file = Relocation::new(&program.frame)?;
        if self.is_on_a_map {
            file = file.onto_one_register(sites - self.left_out);
        }
        let mut track = Track::new(&program.frame, file, sites, gate_set);
        let mut moves = self.moves.iter().peekable();
        for (gate, position) in program.circuit.gates.iter().zip(0..) {
            let mut next = || moves.next_if(|it| it.0 == position).map(|it| it.1);
            let mut pending = next();
            while let Some(Move::Swap([a, b])) = pending {
                (a != b && a.max(b) < sites).then_some(()).ok_or(BAD_MOVE)?;
                if let Some(last) = track.last_on([a, b]) {
                    let wires = last.wires;
                    last.wires.reverse();
                    track.push_cx(wires);
                } else {
                    ([[a, b], [b, a], [a, b]].iter()).for_each(|&it| track.push_cx(it));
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
                ([[a, m], [m, b], [a, m], [m, b]].iter()).for_each(|&it| track.push_cx(it));
            } else {
                track.push(gate, &site_of)?;
            }
        }
        moves.next().map_or(Ok(()), |_| Err(BAD_MOVE))?;
        let phase = track.lower(gate_set)?;
        Ok((track, site_of, phase))
    }
}
