//! No result ends a circuit while a cheaper copy is stored, since a user may have fetched that.
//!
//! Earlier owners save copies, and so do clients that stand in for an owner. They may do so at any time, so the notes
//! are read after the last result is saved. A client that saves its copy later than that finds the result, and gives it.
//! A client is not trusted, so a copy counts only once its proof is checked.

use anyhow::{Context, ensure};
use regraft_circuit::Cost;
use regraft_job::stored::{Note, SavedResult, attachment};
use regraft_report::{CircuitReport, Part};

use crate::blocking::work_on;
use crate::hosting::intake::Dossier;
use crate::hosting::tenure::{NodeFault, Tenure};
use crate::hosting::troubles::is_trouble;
use crate::{Original, Rounds};

impl Tenure {
    /// The cheapest result in `notes` that costs less than `limit`, and is a true one of `original`.
    pub async fn checked_copy(
        &self,
        (dossier, original): (&Dossier, &Original),
        notes: Vec<Note>,
        limit: Cost,
    ) -> anyhow::Result<Option<SavedResult>> {
        let mut copies = Vec::from_iter(notes.into_iter().filter_map(|note| match note {
            Note::Result(place, it) if place == self.fence.circuit.place => Some(it),
            _ => None,
        }));
        copies.retain(|it| it.cost < limit);
        copies.sort_by_key(|it| (it.cost, !it.is_last, it.files.manifest));
        for copy in copies {
            // No client stands in for the owner of a piece.
            let check = || self.check_copy((dossier, original), copy);
            if original.is_piece || self.insist(check).await? {
                return Ok(Some(copy));
            }
        }
        Ok(None)
    }

    /// Tells whether `copy` is a result of `original` at the cost that it claims.
    async fn check_copy(
        &self,
        (dossier, original): (&Dossier, &Original),
        copy: SavedResult,
    ) -> anyhow::Result<bool> {
        let (files, folder) = (&dossier.files, &self.node.folder);
        std::fs::create_dir_all(folder).context(NodeFault::Disk)?;
        let check = async {
            let result = files.result(copy.files.manifest).await?;
            ensure!(
                result.input == dossier.manifest_id,
                "it is of another input"
            );
            let claimed = Part::from_json(&files.read(&result.report).await?)?.circuit;
            let input = files.spool(&dossier.manifest.text, folder).await?;
            let pair = [
                files.spool(&result.circuit, folder).await?,
                files.spool(&result.proof, folder).await?,
            ];
            let _core = self.node.capacity.core().await;
            let examine = || original.examine((original.checker.library(), input), pair, &claimed);
            let cost = work_on(original.size, examine)?.after.cost();
            ensure!(cost <= copy.cost, "it costs more than it claims");
            Ok(())
        };
        match check.await {
            Err(cause) if !is_trouble(&cause) => {
                let name = &dossier.manifest.name;
                tracing::warn!("{name}: a stored copy is passed over: {cause:#}");
                Ok(false)
            }
            checked => checked.map(|()| true),
        }
    }

    /// The result that is to end its circuit: its `own`, which is saved, or the cheapest copy in its place.
    pub async fn or_cheaper_copy(
        &self,
        (dossier, original): (&Dossier, &Original),
        own: SavedResult,
    ) -> anyhow::Result<SavedResult> {
        let (files, place) = (&dossier.files, self.fence.circuit.place);
        let notes = self
            .insist(|| files.saved_notes(self.node.client.patience()))
            .await;
        let notes = notes.context("its result could not be saved")?;
        let Some(saved) = self
            .checked_copy((dossier, original), notes, own.cost)
            .await?
        else {
            return Ok(own);
        };
        if !own.is_last || saved.is_last {
            return Ok(SavedResult {
                is_last: own.is_last,
                ..saved
            });
        }
        let promote = || async {
            let (own, mut copy) = (
                files.result(own.files.manifest).await?,
                files.result(saved.files.manifest).await?,
            );
            let ended = Part::from_json(&files.read(&own.report).await?)?;
            let copied = Part::from_json(&files.read(&copy.report).await?)?.circuit;
            let mut writer = files.writer();
            copy.report = writer.add(&with_result(ended, copied).to_json()).await?;
            let of_search = [attachment::EARNINGS, Rounds::ATTACHMENT];
            let of_search = (own.attachments.into_iter()).filter(|it| of_search.contains(&&*it.0));
            copy.attachments.extend(of_search);
            let (cost, is_last) = (saved.cost, true);
            let files = writer.result(place, &copy, cost, is_last);
            writer.save().await.map(|()| SavedResult {
                cost,
                is_last,
                files,
            })
        };
        let promoted = self.insist(promote).await;
        promoted.context("its result could not be saved")
    }
}

/// The report of a search that has `ended`, with the figures of the result that was `copied`.
fn with_result(mut ended: Part, copied: CircuitReport) -> Part {
    if let Some(last) = ended.timeline.last_mut() {
        last.two_qubit = copied.after.two_qubit;
    }
    let CircuitReport {
        stopped,
        incomplete,
        fault,
        ..
    } = ended.circuit;
    let circuit = CircuitReport {
        stale: false,
        stopped,
        incomplete,
        fault,
        ..copied
    };
    Part { circuit, ..ended }
}
