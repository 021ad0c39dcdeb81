//! Reads what a piece has gained: its stored result, or else its best from its groups.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use regraft_control::{Circuit, Ending, Stored};
use regraft_files::Staged;
use regraft_job::stored::{FileGroup, Notes};
use regraft_node::Client;
use regraft_report::{Part, StopReason};
use regraft_runtime::task::block_in_place;

use crate::{
    Buffers, Capacity, CheckedCircuit, Following, JobLibraries, Recipe, Scratch, lower, read_whole,
};

/// A piece's circuit and its proof, and its part of the report.
pub type Outcome = ([Vec<u8>; 2], Part);

/// Reads the result that is stored as `files` in `group`.
pub(crate) async fn read_outcome(group: &FileGroup, files: Stored) -> anyhow::Result<Outcome> {
    let result = group.result(files.manifest).await?;
    let [circuit, proof, report] =
        [&result.circuit, &result.proof, &result.report].map(|it| group.read(it));
    let (circuit, proof, report) = tokio::try_join!(biased; circuit, proof, report)?;
    Ok(([circuit, proof], Part::from_json(&report)?))
}

/// What it takes to stand in for the owners of a circuit's pieces.
pub struct Salvage<'a> {
    /// Reaches their groups.
    pub client: &'a Client,
    /// That of the process.
    pub capacity: &'a Arc<Capacity>,
    /// For their ledgers.
    pub buffers: &'a Buffers,
    /// Those of the job.
    pub libraries: &'a JobLibraries,
    /// What they were searched by.
    pub recipe: Recipe,
    /// Where a piece is staged. No file gets that name.
    pub path: PathBuf,
}

impl Salvage<'_> {
    /// The result of the `piece` at `place` of its job, or else its checked best. `None` if it was never searched.
    pub async fn outcome(&self, place: u32, piece: &Circuit) -> anyhow::Result<Option<Outcome>> {
        if let Some(Ending::Final(_, files) | Ending::Stale(_, files)) = piece.ending {
            let group = FileGroup::locate(self.client, files.group).await?;
            return read_outcome(&group, files).await.map(Some);
        }
        let Some(input) = piece.input.filter(|_| piece.first_cost().is_some()) else {
            return Ok(None);
        };
        let group = FileGroup::locate(self.client, input.files.group).await?;
        let text = (group.read(&group.input(input.files.manifest).await?.text)).await?;
        let own = self.follow(piece, text).await;
        let cost = own.as_ref().ok().map(|it| it.1.circuit.after.cost());
        if cost.is_some_and(|cost| piece.best.as_ref().is_none_or(|it| cost <= it.cost)) {
            return own.map(Some);
        }
        // An owner saves a copy of its best once the way to that is lost.
        let notes = Notes::from_iter(group.notes().await?);
        let copy = notes.circuits.get(&place).and_then(|it| it.best);
        match copy.filter(|copy| cost.is_none_or(|it| copy.cost < it)) {
            Some(copy) => read_outcome(&group, copy.files).await.map(Some),
            None => own.map(Some),
        }
    }

    /// Checks the way to the best of a `piece` that has this `input`.
    async fn follow(&self, piece: &Circuit, input: Vec<u8>) -> anyhow::Result<Outcome> {
        let checked = block_in_place(|| {
            let original = lower(input, &self.recipe, self.libraries, read_whole)?;
            let paths = [self.path.clone(), self.path.with_extension("proof")];
            let target = Arc::new(Scratch(original.place_as(&self.recipe, None)?, paths));
            let checked = CheckedCircuit::new(piece.name.clone(), target, self.buffers);
            anyhow::Ok(Arc::new(checked))
        })?;
        let following = Following::new(self.client.clone(), self.capacity.clone(), checked.clone());
        following.replay(&piece.rounds, piece.best.as_ref()).await?;
        following.glance_at_all().await;
        if piece.best.is_none() {
            let _it_is_marked_incomplete = following.look_at_all().await;
        }
        following.end_at(&[]).await?;
        block_in_place(|| {
            checked.turn_to_cheapest()?;
            let pair = checked.stage_last()?;
            let mut circuit = checked.report(pair.figures, None, StopReason::Fetched, false);
            circuit.incomplete = true;
            let read = |file: &Staged| {
                anyhow::Ok(std::fs::read(file.part().context("it is not written")?)?)
            };
            let part = Part {
                workers: following.settle(&mut circuit),
                circuit,
                timeline: Vec::new(),
                warnings: Vec::new(),
            };
            Ok(([read(&pair.circuit)?, read(&pair.proof)?], part))
        })
    }
}
