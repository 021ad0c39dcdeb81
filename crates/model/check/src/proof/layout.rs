//! A proof's block that places its input. The rest of the proof starts from the placed circuit.
//!
//! ```text
//! input ─proof─▶ first circuit ─swaps out─▶ · ─proof─▶ second circuit ─routing─▶ placed circuit
//! ```

use std::io;

use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_circuit::{Angle, Circuit, Gates, Kind};
use regraft_qasm::Program;
use serde::{Deserialize, Serialize};

use super::ProofError;
use super::allowance::{allowed_bytes, angle_bytes, decode_within};
use super::format::{Block, LAYOUT, MAX_COLUMN_BYTES, ProofFile, pack_loosely};
use super::lemmas::checker_for;
use super::swaps::{Move, Routing, without_swaps};
use super::verify::{check_order, listed, refuse_a_prelude, replay};
use crate::checker::Checker;

/// Columns: a proof and the circuit that it leads to, twice; the routing. If the first four are empty, the
/// input itself is routed.
pub(super) type LayoutBlock<'a> = Block<'a, 5>;

/// Each circuit, the sites and the moves may number so many, and [`ITEMS_A_BYTE`] more for each byte of the
/// block and each gate and wire of the input. A block that packs tighter than its limits allow is padded.
const FREE_ITEMS: usize = 1 << 20;
const ITEMS_A_BYTE: usize = 2;
/// A column may pass the usual limit by so many bytes for each of the block's.
const COLUMN_BYTES_A_BYTE: usize = 32;

/// Where a result has the qubits of its input. Both lists have each of the result's qubits once: first
/// for the input's qubits in their order, and then for idle ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Where each starts.
    pub initial: Vec<u32>,
    /// Where each ends.
    pub r#final: Vec<u32>,
    /// The two-qubit cost once the input is placed and routed, before the rest of the search.
    pub two_qubit: i64,
}

/// A circuit, and the proof that leads to it.
#[derive(Clone, Default)]
pub struct Proved {
    /// Empty if the circuit is the same graph, in another order.
    pub proof: Vec<u8>,
    /// With the fences of the circuit that the proof starts from.
    pub circuit: Circuit,
}

/// What a block of layout makes of an input.
pub struct Placed {
    /// `input = exp(i * phase) * program`, through the layout.
    pub program: Program,
    /// See `program`.
    pub phase: Angle,
    /// Where it has the input's qubits.
    pub layout: Layout,
    /// The steps that were replayed.
    pub steps: u64,
    /// The swaps and bridges that were added.
    pub moves: usize,
}

/// The block for these two circuits, and the `routing` of the second. `wire_of` is what
/// [`without_swaps`] gives for the first.
pub fn pack_layout(
    circuits: [Proved; 2],
    wire_of: &[u32],
    routing: &Routing,
) -> io::Result<Vec<u8>> {
    let (mut columns, mut items) = (Vec::new(), routing.moves.len());
    for Proved { proof, circuit } in circuits {
        let mut bytes = Vec::new();
        circuit.encode(&mut bytes);
        items = items.max(circuit.gates.len());
        columns.extend([proof, bytes]);
    }
    pack_routing(columns, items, wire_of, routing)
}

impl Routing {
    /// The block that routes the input itself, gate for gate.
    pub fn pack_alone(&self) -> io::Result<Vec<u8>> {
        pack_routing(vec![Vec::new(); 4], self.moves.len(), &[], self)
    }
}

/// The block with the `columns` of its circuits, and at most so many `items` in those or in its `routing`.
fn pack_routing(
    mut columns: Vec<Vec<u8>>,
    items: usize,
    wire_of: &[u32],
    routing: &Routing,
) -> io::Result<Vec<u8>> {
    let (mut bytes, mut last) = (Vec::new(), 0);
    let mut put = |number: u32| put_varint(&mut bytes, number.into());
    put(u32::from(routing.is_on_a_map) + routing.left_out);
    put(routing.initial.len() as u32);
    (routing.initial.iter().chain(&routing.ends(wire_of))).for_each(|&site| put(site));
    for &(position, next) in &routing.moves {
        put(position - std::mem::replace(&mut last, position));
        let sites = match next {
            Move::Swap(sites) => sites,
            Move::Bridge(site) => [site; 2],
        };
        sites.into_iter().for_each(&mut put);
    }
    columns.push(bytes);
    let longest = columns.iter().map(Vec::len).max().unwrap_or(0);
    let excess = longest.saturating_sub(MAX_COLUMN_BYTES as usize);
    let least_bytes = (items.saturating_sub(FREE_ITEMS).div_ceil(ITEMS_A_BYTE))
        .max(excess.div_ceil(COLUMN_BYTES_A_BYTE));
    pack_loosely(LAYOUT, routing.moves.len(), &columns, least_bytes)
}

/// A circuit of at `most` so many gates, whose angles may take `room` bytes.
pub(super) fn read_circuit(
    column: &[u8],
    most: usize,
    mut room: usize,
) -> Result<Circuit, ProofError> {
    let (mut reader, mut sizes) = (Reader::new(column), Reader::new(column));
    if sizes.u32().and_then(|_wires| sizes.u32())? as usize > most {
        return Err(ProofError::TooLarge);
    }
    let circuit = decode_within(&mut reader, &mut room)?;
    reader.finish()?;
    Ok(circuit)
}

/// Also returns the sites on which the qubits are said to end.
pub(super) fn read_routing(
    column: &[u8],
    moves: usize,
    most: usize,
) -> Result<(Routing, Vec<u32>), ProofError> {
    let (mut reader, mut position) = (Reader::new(column), 0_u32);
    let (register, sites) = (reader.u32()?, reader.u32()? as usize);
    if sites.max(moves) > most {
        return Err(ProofError::TooLarge);
    }
    let mut list = || (0..sites).map(|_| reader.u32()).collect::<Result<_, _>>();
    let (initial, ends) = (list()?, list()?);
    let moves = (0..moves).map(|_| {
        position = position.saturating_add(reader.u32()?);
        Ok(match [reader.u32()?, reader.u32()?] {
            [a, b] if a == b => (position, Move::Bridge(a)),
            sites => (position, Move::Swap(sites)),
        })
    });
    let moves = moves.collect::<Result<_, DecodeError>>()?;
    reader.finish()?;
    let routing = Routing {
        is_on_a_map: register > 0,
        left_out: register.saturating_sub(1),
        initial,
        moves,
    };
    Ok((routing, ends))
}

/// Checks a `block` that [`pack_layout`] has made for `input`.
pub fn place(checker: &Checker, input: &Program, block: &[u8]) -> Result<Placed, ProofError> {
    let mut reader = Reader::new(block.strip_prefix(&[LAYOUT]).ok_or(ProofError::NotAProof)?);
    let block = LayoutBlock::read(&mut reader, &[])?;
    reader.finish()?;
    block.place(checker, input)
}

/// The block of layout of a `proof`, as [`place`] takes it, if it has one.
pub fn layout_block(proof: &[u8]) -> Result<Option<Vec<u8>>, ProofError> {
    Ok(ProofFile::read(proof)?.layout.map(|block| {
        let mut bytes = Vec::new();
        block.copy(LAYOUT, &mut bytes);
        bytes
    }))
}

/// The circuit that the diffs of a `proof` start from, unless that is its `input`.
pub fn placed_by(
    checker: &Checker,
    input: &Program<impl Gates>,
    proof: &[u8],
) -> Result<Option<Placed>, ProofError> {
    let file = ProofFile::read(proof)?;
    let Some(block) = &file.layout else {
        return Ok(None);
    };
    let own = checker_for(checker.library(), &file)?;
    let input = &Program {
        circuit: listed(&input.circuit)?.into_owned(),
        frame: input.frame.clone(),
    };
    block
        .place(own.as_ref().unwrap_or(checker), input)
        .map(Some)
}

impl LayoutBlock<'_> {
    /// How many gates, sites or moves it may state, for an input of this `size`.
    pub(super) fn most_items(&self, size: usize) -> usize {
        FREE_ITEMS + ITEMS_A_BYTE * (self.packed_bytes() + size)
    }

    pub(super) fn columns(&self) -> Result<[Vec<u8>; 5], DecodeError> {
        self.unpack_within(MAX_COLUMN_BYTES + (COLUMN_BYTES_A_BYTE * self.packed_bytes()) as u64)
    }

    pub(super) fn place(&self, checker: &Checker, input: &Program) -> Result<Placed, ProofError> {
        // A file is placed as it reads with no bodies.
        if input.frame.has_bodies() {
            return Err(ProofError::OtherInput);
        }
        let size = input.circuit.gates.len() + input.circuit.wires as usize;
        let (most, gate_set) = (self.most_items(size), checker.library().gate_set());
        let [first_proof, first, second_proof, second, routing] = &self.columns()?;
        let (mut phase, mut steps) = (Angle::ZERO, 0);
        let mut follow = |from: &Program, proof: &[u8], column: &[u8]| {
            let room = angle_bytes(&from.circuit)
                + allowed_bytes(self.packed_bytes(), from.circuit.gates.len());
            let (circuit, frame) = (read_circuit(column, most, room)?, from.frame.clone());
            if !(circuit.gates.iter()).all(|it| it.op.kind == Kind::FENCE || gate_set.admits(it)) {
                return Err(DecodeError::Invalid("a gate that the library lacks").into());
            }
            if proof.is_empty() {
                crate::compare(&from.circuit, &circuit).map_err(|_| ProofError::OtherInput)?;
            } else {
                refuse_a_prelude(proof)?;
                let packed = (proof, proof.len().min(self.packed_bytes()));
                let verified = replay(checker, (&from.circuit, &circuit), packed, None)?;
                (phase, steps) = (&phase + &verified.phase, steps + verified.steps);
            }
            let to = Program { circuit, frame };
            check_order(from, &to).map(|()| to)
        };
        let (routing, ends) = read_routing(routing, self.count, most)?;
        let (second, wire_of) = if [first_proof, first, second_proof, second]
            .iter()
            .all(|it| it.is_empty())
        {
            (input.clone(), Vec::new())
        } else {
            let first = follow(input, first_proof, first)?;
            let (unrouted, wire_of) = without_swaps(&first, routing.is_on_a_map, gate_set)?;
            drop(first);
            (follow(&unrouted, second_proof, second)?, wire_of)
        };
        let (program, routing_phase) = routing.apply(&second, gate_set)?;
        if routing.ends(&wire_of) != ends {
            return Err(
                DecodeError::Invalid("a final layout that its swaps do not lead to").into(),
            );
        }
        let layout = Layout {
            r#final: ends,
            initial: routing.initial,
            two_qubit: super::spelling::spelt_cost(checker.library(), &program.circuit).two_qubit,
        };
        Ok(Placed {
            program,
            phase: &phase + &routing_phase,
            layout,
            steps,
            moves: self.count,
        })
    }
}
