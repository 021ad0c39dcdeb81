//! The input of an imported circuit. No text was stored, but its lowered gates and its frame.
//!
//! The root of the circuit's own group has these as its frame, in order:
//!
//! 1. if the input was cheaper before it was lowered for the search, a mark and that form of it;
//! 2. the frame of the lowered input;
//! 3. if it was cut from the start, the region of each gate, as runs. That root then has no gates.

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use regraft_circuit::Circuit;
use regraft_circuit::codec::{DecodeError, Reader};
use regraft_control::Region;
use regraft_owner::{Baseline, Original};
use regraft_qasm::{Frame, Program};
use regraft_runtime::task::block_in_place;
use regraft_store::{Libraries, Root};

use crate::circuit::{ImportedCircuit, Way};
use crate::job_files::{JobInput, Source};

/// The mark. No frame has this format.
const UNLOWERED_FORMAT: u8 = 128;

struct StoredFrame<'a> {
    unlowered: Option<Program>,
    frame: Frame,
    runs: Reader<'a>,
}

impl<'a> StoredFrame<'a> {
    fn decode(stored: &'a [u8]) -> Result<Self, DecodeError> {
        let (mut rest, mut unlowered) = (Reader::new(stored), None);
        if stored.first() == Some(&UNLOWERED_FORMAT) {
            rest.byte()?;
            let (frame, circuit) = (Frame::decode(&mut rest)?, Circuit::decode(&mut rest)?);
            unlowered = Some(Program { circuit, frame });
        }
        Ok(Self {
            unlowered,
            frame: Frame::decode(&mut rest)?,
            runs: rest,
        })
    }
}

/// The input, from its `runs` and the `roots` of its first round.
fn rejoin(runs: &mut Reader, roots: &[Circuit]) -> anyhow::Result<Circuit> {
    let total: usize = roots.iter().map(|root| root.gates.len()).sum();
    let wires = roots.first().context("a round has no regions")?.wires;
    let fits = runs.varint()? == total as u64 && roots.iter().all(|root| root.wires == wires);
    ensure!(fits, "its regions are not of its input");
    let mut left: Vec<_> = roots.iter().map(|root| &root.gates[..]).collect();
    let mut gates = Circuit::room_for(total);
    while gates.len() < total {
        let (region, length) = (runs.u32()? as usize, runs.u32()? as usize);
        let run = left
            .get_mut(region)
            .and_then(|left| left.split_off(..length));
        gates.extend_from_slice(run.context("its regions are not of its input")?);
    }
    Ok(Circuit { wires, gates })
}

impl ImportedCircuit {
    /// The input from which `way` starts, checked against its `file` if that is given. Also tells whether it
    /// has syndrome extraction, which no earlier release kept.
    pub async fn original(
        &self,
        way: &Way,
        libraries: &Libraries,
        file: Option<Source>,
    ) -> anyhow::Result<(Original, bool)> {
        let home = &self.holder(self.lineage.home, None).await?;
        let root = self.client.root(home).await?;
        let blobs = |ids| self.client.blobs(home, ids);
        let first = try_join_all(Vec::from_iter(
            way.rounds[0].new.iter().map(|it| self.gates_of(it)),
        ));
        let (library, frame, coupling, first) = tokio::try_join!(
            blobs(&root.library_text),
            blobs(&root.frame),
            blobs(&root.coupling),
            first
        )?;
        block_in_place(|| {
            let StoredFrame {
                unlowered,
                frame,
                mut runs,
            } = StoredFrame::decode(&frame)?;
            let mut roots = first
                .into_iter()
                .map(|it| Root::decode_circuit(&it))
                .collect::<Result<Vec<_>, _>>()?;
            let circuit = match runs.is_empty() && roots.len() == 1 {
                true => roots.remove(0),
                false => rejoin(&mut runs, &roots)?,
            };
            drop(roots);
            let checker = libraries.checker(&library).map_err(anyhow::Error::msg)?;
            let mut input = JobInput {
                program: Program { circuit, frame },
                coupling: Root::decode_coupling(&coupling)?,
                written: None,
            };
            if let Some(file) = file {
                input = file.check(input, checker.library())?;
            }
            let syndromes = input
                .program
                .syndrome_extraction(checker.library().gate_set());
            let mut original =
                Original::new(input.program, checker, input.coupling.map(Into::into));
            if let Some((text, gates)) = input.written {
                original.baseline = Baseline::new(&original, (&text, &gates), true)?;
            } else if let Some(declared) =
                unlowered.filter(|it| original.directions().first_against(&it.circuit).is_none())
            {
                original.baseline =
                    Baseline::of_declared(&declared, original.checker.library().result_gates())?;
            }
            Ok((original, !syndromes.is_empty()))
        })
    }

    async fn gates_of(&self, region: &Region) -> Result<Vec<u8>, regraft_node::Error> {
        let group = self.client.locate(region.group).await?;
        let root = self.client.root(&group).await?;
        self.client.blobs(&group, &root.circuit).await
    }
}
