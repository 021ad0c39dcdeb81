//! A cut circuit's rounds are copied beside its input, so that its gain can be fetched if control is away or has lost them.

use std::sync::Arc;

use regraft_control::{CircuitId, Round};
use regraft_job::stored::Note;
use tokio::time::sleep;

use super::Work;

impl Work {
    /// Runs for as long as the circuit `id` is searched. It holds up no round.
    pub(super) async fn keep_rounds(self: Arc<Self>, id: CircuitId) {
        let mut noted = 0;
        loop {
            let (rounds, regions) = {
                let line = self.following.checked.line();
                (line.rounds, line.regions.len())
            };
            if rounds > noted && (rounds > 1 || regions > 1) {
                let _tried_again = self.note_rounds(id, &mut noted).await;
            }
            sleep(self.report_gap()).await;
        }
    }

    async fn note_rounds(&self, id: CircuitId, noted: &mut u32) -> anyhow::Result<()> {
        let brief = self.following.client.control().circuit(id).await?;
        for round in brief.circuit.rounds.into_iter().skip(*noted as usize) {
            let terms = Default::default();
            let note = Note::Round(id.place, *noted + 1, Round { terms, ..round });
            self.dossier.files.save_note(&note).await?;
            *noted += 1;
        }
        Ok(())
    }
}
