//! No result ends a circuit while a cheaper copy is stored, since a user may have fetched that.
//!
//! Earlier owners save copies, and so do clients that stand in for an owner. They may do so at any time, so the notes
//! are read after the last result is saved. A client that saves its copy later than that finds the result, and gives it.

use anyhow::Context;
use regraft_job::stored::{FileGroup, Notes, SavedResult, attachment};
use regraft_report::{CircuitReport, Part};

use crate::Rounds;
use crate::hosting::tenure::Tenure;

impl Tenure {
    /// The result that is to end its circuit: its `own`, which is saved in `files`, or the cheapest copy in its place.
    pub async fn or_cheaper_copy(
        &self,
        files: &FileGroup,
        own: SavedResult,
    ) -> anyhow::Result<SavedResult> {
        let (place, patience) = (self.fence.circuit.place, self.node.client.patience());
        let notes = self.insist(|| files.saved_notes(patience)).await;
        let mut notes = Notes::from_iter(notes.context("its result could not be saved")?);
        let copy = notes.circuits.remove(&place).and_then(|it| it.best);
        let Some(saved) = copy.filter(|it| it.cost < own.cost) else {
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
