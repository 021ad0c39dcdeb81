//! What control has accepted of a circuit, while control is out of reach: its ending, from the note beside its
//! result, or else the last best that its owner has reported.

use regraft_control::{Circuit, CircuitId};
use regraft_job::stored::AcceptedRequest;
use regraft_node::Client;
use regraft_owner::{Picks, Rounds};
use regraft_store::Wire;

use super::{Reading, picks_of};
use crate::remote::survey::{Survey, files_of};

/// A graph of the circuit at `place`, than which its final result is no worse.
pub(super) async fn binding_best(client: &Client, job: &str, place: u32) -> Option<Reading> {
    let survey = Survey::of_nodes(client, job).await?;
    let notes = &survey.entries.iter().find(|it| it.place == place)?.notes;
    let (picks, rounds): (Picks, _) = match &notes.ending {
        Some(ending) => {
            let result = files_of(ending)?;
            let group = survey.groups.get(&result.group)?.as_ref().ok()?;
            let manifest = group.result(result.manifest).await.ok()?;
            let rounds = group.attached(manifest.attachments.get(Rounds::ATTACHMENT)?);
            let rounds = Rounds::from_bytes(&rounds.await.ok()?).ok()?;
            (picks_of(group, result).await.ok()?, rounds.0)
        }
        None => {
            let request = AcceptedRequest(CircuitId {
                job: survey.key,
                place,
            });
            let (best, rounds) = request.send(client, notes.owner.as_ref()?).await?;
            (best.into(), rounds)
        }
    };
    let mut circuit = Circuit::default();
    circuit.rounds = rounds;
    (circuit.rounds.len() >= picks.rounds as usize).then(|| Reading::of(&circuit, picks))
}
