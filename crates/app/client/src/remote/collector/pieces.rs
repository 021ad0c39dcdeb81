//! The best so far of a circuit that is searched in pieces.
//!
//! Its owner has nothing to give until all of them have finished, and may be dead. So the client cuts the input as
//! the owner has, puts in each piece's result or checked best, and checks the whole like any stored result.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use regraft_control::{Circuit, CircuitId, JobKey, Split};
use regraft_files::{Staged, create_folder};
use regraft_job::stored::{CircuitNotes, InputManifest};
use regraft_node::Client;
use regraft_owner::huge::{Row, Salvage};
use regraft_owner::{attachments_of, lower};
use regraft_runtime::task::block_in_place;

use super::recording::{Draft, Record};
use super::{Collector, Downloaded, Wanted};
use crate::remote::control::answer;

/// Who knows the way to each piece's best.
#[derive(Clone, Copy)]
pub(in crate::remote) enum Pieces<'a> {
    /// Control, which has this job.
    Decided(JobKey),
    /// These notes, by their places.
    Noted(&'a BTreeMap<u32, CircuitNotes>),
}

impl Pieces<'_> {
    async fn at(self, client: &Client, place: u32) -> anyhow::Result<Circuit> {
        Ok(match self {
            Self::Decided(job) => {
                let asked = client.control().circuit(CircuitId { job, place });
                answer(client, asked).await?.circuit
            }
            Self::Noted(notes) => (notes.get(&place).context("it has no notes")?).to_circuit(),
        })
    }
}

impl Collector {
    /// Joins what the `pieces` of a circuit have so far. It is `wanted` for the stored `input`.
    pub(in crate::remote) async fn join_pieces(
        &self,
        (pieces, split): (Pieces<'_>, &Split),
        wanted: &Wanted,
        input: InputManifest,
    ) -> anyhow::Result<Draft<'_>> {
        let (slot, [path, proof_path]) = (self.slot().await, self.paths(&wanted.name)?);
        let recipe = self.recipe(&wanted.group, &input).await?;
        let turn = self.turns.take(Some(recipe.max_whole() as u64)).await;
        let text = (wanted.group.spool(&input.text, self.resources.out.path())).await?;
        let (original, mut row) = block_in_place(|| {
            let lowered = lower(text, &recipe, &self.libraries, |text, gates| {
                recipe.read(text, gates)
            })?;
            let original = Arc::new(lowered.keep_in_place(&recipe)?.input);
            let row = Row::new(original.clone(), split.count as usize, recipe.seed)?;
            anyhow::Ok((original, row))
        })?;
        create_folder(path.parent().expect("it is in the output folder"))?;
        let mut proof = Staged::new(&proof_path);
        let lack = self
            .take_pieces((pieces, split), &mut row, (&mut proof, &path))
            .await?;
        let (written, mut part) = block_in_place(|| row.write(&wanted.name, &path))?;
        if written.is_whole_proof {
            proof = Staged::new(&proof_path);
        }
        proof.append(|out| Ok(out.write_all(&written.proof)?))?;
        let attachments = block_in_place(|| attachments_of(&original, &written.figures))?;
        drop((original, turn));

        part.circuit.fault = lack.map(|it| format!("a piece's best is out of reach: {it:#}"));
        part.circuit.stale = true;
        let cost = written.figures.after.cost();
        let record = Record::new(input.text.hash, &part, cost, attachments);
        let files = Downloaded {
            gain: Default::default(),
            part,
            input,
            recipe,
            size: None,
            proof_bytes: written.figures.proof.bytes,
            staged: Some((written.circuit, proof)),
            earnings: None,
            layout: None,
            metered: self.meter.begin(),
            _slot: slot,
        };
        Ok(Draft { files, record })
    }

    /// Repeats what the owner does to its `row`, and adds the way to `proof`. Returns why a piece is left as it
    /// was, if one is. Pieces are staged for `path`, and never named.
    async fn take_pieces(
        &self,
        (pieces, split): (Pieces<'_>, &Split),
        row: &mut Row,
        (proof, path): (&mut Staged, &Path),
    ) -> anyhow::Result<Option<anyhow::Error>> {
        let (count, mut lack) = (split.count as usize, None);
        let (firsts, seconds) = split.places.split_at(count.min(split.places.len()));
        let salvage = Salvage {
            client: &self.client,
            capacity: &self.resources.capacity,
            buffers: &self.resources.buffers,
            libraries: &self.libraries,
            recipe: row.recipe(),
            path: path.into(),
        };
        let mut take = async |row: &mut Row, place: usize, piece_place: u32| {
            let (piece, _) = block_in_place(|| row.piece(place));
            let outcome = async {
                let circuit = pieces.at(&self.client, piece_place).await?;
                salvage.outcome(piece_place, &circuit).await
            };
            match outcome.await {
                Ok(Some(([result, proof], part))) => {
                    block_in_place(|| row.replace((place, &piece), [&result, &proof], part))?
                }
                Ok(None) => {}
                Err(cause) => lack = Some(cause),
            }
            proof.append(|out| Ok(out.write_all(&row.take_proof())?))?;
            anyhow::Ok(lack.is_none())
        };
        // A later piece is cut from two results, so it is of no use without them.
        let mut moved = 0;
        for (place, &first) in firsts.iter().enumerate() {
            if take(row, place, first).await? && (1..=seconds.len()).contains(&place) {
                block_in_place(|| row.move_seam(place - 1))?;
                moved = place;
            }
        }
        for (place, &second) in seconds[..moved].iter().enumerate() {
            take(row, place, second).await?;
        }
        Ok(lack)
    }
}
