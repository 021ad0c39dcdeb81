//! The input of an imported circuit. No text was stored, but its lowered gates and its [frame](crate::stored_frame).
//! The root of a circuit that was cut from the start has no gates.

use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use regraft_circuit::codec::Reader;
use regraft_circuit::{Circuit, Held};
use regraft_control::Region;
use regraft_owner::{Baseline, Original, Placement, Syndromes};
use regraft_qasm::Program;
use regraft_runtime::task::block_in_place;
use regraft_store::{Libraries, Root};

use crate::circuit::{ImportedCircuit, Way};
use crate::job_files::Source;
use crate::stored_frame::{StoredFrame, decode_placement};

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
    /// The input from which `way` starts, checked against its `file` if that is given.
    pub async fn original(
        &self,
        way: &Way,
        libraries: &Libraries,
        file: Option<Source>,
    ) -> anyhow::Result<Original> {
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
                placement,
                baseline,
                unlowered,
                frame,
                regions: mut runs,
            } = StoredFrame::decode(&frame)?;
            let mut roots = first
                .into_iter()
                .map(|it| Root::decode_circuit(&it))
                .collect::<Result<Vec<_>, _>>()?;
            let mut circuit = match runs.is_empty() && roots.len() == 1 {
                true => roots.remove(0),
                false => rejoin(&mut runs, &roots)?,
            };
            drop(roots);
            let checker = libraries.checker(&library).map_err(anyhow::Error::msg)?;
            let held = Held::release(&mut circuit, checker.library().gate_set());
            let coupling = Root::decode_coupling(&coupling)?.map(Arc::new);
            let mut original = Original::new(Program { circuit, frame }, checker.clone(), coupling);
            let gates = checker.library().result_gates();
            (original.held, original.baseline) = (held, baseline.without_bodies(gates)?);
            original.is_layout_free = placement.is_some();
            if let Some(bytes) = placement.filter(|it| !it.is_empty()) {
                let (mut input, block) = decode_placement(bytes, checker.clone())?;
                input.baseline = std::mem::take(&mut input.baseline).without_bodies(gates)?;
                if let Some(file) = file {
                    return file.check_placed(original, input, block);
                }
                original.placement = Some(Placement::leading_to(&original, input, block)?.0);
            } else if let Some(file) = file {
                return file.check(original);
            } else if let Some(declared) = unlowered
                && (original.directions().first_against(&declared.circuit)).is_none()
            {
                original.baseline =
                    Baseline::of_declared(&declared, gates)?.without_bodies(gates)?;
            }
            Ok(original)
        })
    }

    /// What the user must be told of the circuit `name`, whose `original` has been checked against its file or not.
    pub fn warnings(&self, name: &str, original: &Original, has_file: bool) -> Vec<String> {
        let (gates, mut warnings) = (original.checker.library().gate_set(), Vec::new());
        if original.held.is_empty()
            && original.frame.effects().statements() > 0
            && !original
                .given()
                .program()
                .syndrome_extraction(gates)
                .is_empty()
        {
            warnings.push(Syndromes::warning(name));
        }
        // Every later release has noted the results of a job that has ended.
        let record = &self.lineage.record;
        let may_be_of_0_2_0 =
            record.least.is_none() && record.final_best.is_none() && !original.is_layout_free;
        let has_no_directions = (original.coupling.iter()).any(|it| it.directions().is_empty());
        if may_be_of_0_2_0 && has_no_directions && !has_file {
            warnings.push(format!(
                "{name}: its job may not have stored which pairs of qubits are one-way; if any is, fetch it with --inputs"
            ));
        }
        warnings
    }

    async fn gates_of(&self, region: &Region) -> Result<Vec<u8>, regraft_node::Error> {
        let group = self.client.locate(region.group).await?;
        let root = self.client.root(&group).await?;
        self.client.blobs(&group, &root.circuit).await
    }
}
