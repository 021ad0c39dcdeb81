//! The files of a piece. They are not OpenQASM, since fences and held gates must come back as they went.
//!
//! Its input has its gates, and any pairs and bound on depth that it must keep to. Its result is its gates, unspelt. Both have only the
//! wires that it uses, in their order. No part of a proof names a wire, so its proof holds on the whole circuit's wires too.

use std::sync::Arc;

use anyhow::{bail, ensure};
use regraft_circuit::codec::Reader;
use regraft_circuit::{Circuit, Coupling, Gates};
use regraft_diff::{DepthBound, DiffId, root_id};
use regraft_qasm::{Frame, Program};
use regraft_rules::RulesChoice;
use regraft_runtime::time::Instant;

use crate::{JobLibraries, Lowered, MaxDepth, Original, Recipe};

const FORMAT: u8 = 1;

/// What it takes to put a piece's result in its place.
pub struct Piece {
    /// The whole circuit's number for each of its wires.
    wires: Vec<u32>,
    /// How many gates it has.
    pub gates: usize,
    /// What its proof must call its input.
    pub(super) root: DiffId,
}

/// The wires that the gates of `region` use, rising.
pub(super) fn wires_of(region: &impl Gates) -> Vec<u32> {
    let mut is_used = vec![false; region.width() as usize];
    region.each_gate(|gate| {
        gate.wires()
            .iter()
            .for_each(|&it| is_used[it as usize] = true)
    });
    (0..region.width())
        .filter(|&it| is_used[it as usize])
        .collect()
}

impl Piece {
    /// That for a `region` of `whole` that has this share of its `depth`, and its input.
    pub(super) fn of(
        region: &impl Gates,
        depth: Option<&DepthBound>,
        whole: &Original,
    ) -> (Self, Vec<u8>) {
        let mut circuit = region.whole().into_owned();
        let (wires, mut numbers) = (wires_of(&circuit), vec![None; circuit.wires as usize]);
        (wires.iter().zip(0..)).for_each(|(&wire, own)| numbers[wire as usize] = Some(own));
        let number = |wire| *numbers.get(wire as usize)?;
        for gate in &mut circuit.gates {
            *gate = gate.map_wires(|wire| number(wire).expect("it is used"));
        }
        circuit.wires = wires.len() as u32;
        let mut input = vec![
            FORMAT,
            whole.coupling.is_some().into(),
            depth.is_some().into(),
        ];
        circuit.encode(&mut input);
        (whole.coupling.iter()).for_each(|it| it.renumbered(number).encode(&mut input));
        if let Some(depth) = depth {
            let wires = depth
                .wires
                .iter()
                .filter_map(|(&wire, &it)| Some((number(wire)?, it)));
            DepthBound {
                wires: wires.collect(),
                ..DepthBound::new(depth.limit.into())
            }
            .encode(&mut input);
        }
        let root = root_id(&circuit, whole.checker.library().id());
        let gates = circuit.gates.len();
        (Self { wires, gates, root }, input)
    }

    /// The gates of its `result`, on all of so many wires.
    pub(super) fn widened(&self, result: &[u8], width: u32) -> anyhow::Result<Circuit> {
        let mut circuit = regraft_store::Root::decode_circuit(result)?;
        ensure!(
            circuit.wires as usize == self.wires.len(),
            "a piece has come back on other wires"
        );
        for gate in &mut circuit.gates {
            *gate = gate.map_wires(|wire| self.wires[wire as usize]);
        }
        circuit.wires = width;
        Ok(circuit)
    }
}

/// Reads the `input` of a piece.
pub(crate) fn lower_piece(
    input: &[u8],
    recipe: &Recipe,
    libraries: &JobLibraries,
) -> anyhow::Result<Lowered> {
    let (RulesChoice::Named(library), [FORMAT, has_pairs, has_depth, bytes @ ..]) =
        (&recipe.rules, input)
    else {
        bail!("it is stored in a format that this release does not know");
    };
    let (library, began, mut reader) = (libraries.get(library), Instant::now(), Reader::new(bytes));
    let circuit = Circuit::decode(&mut reader)?;
    let coupling = (*has_pairs > 0).then(|| Coupling::decode(&mut reader).map(Arc::new));
    let frame = Frame::plain(circuit.wires);
    let mut input = Original::new(
        Program { circuit, frame },
        library.checker.clone(),
        coupling.transpose()?,
    );
    input.depth = (*has_depth > 0)
        .then(|| DepthBound::decode(&mut reader))
        .transpose()?;
    input.is_piece = true;
    reader.finish()?;
    Ok(Lowered {
        input,
        library,
        took: began.elapsed(),
        earlier: None,
        text_with_kept_calls: None,
        text_with_bodies: None,
        time_to_carry: None,
        is_in_a_devices_gates: false,
        is_routed: true,
        max_depth: MaxDepth::Unbounded,
    })
}
