//! What control has accepted of a circuit, while control is out of reach: its ending, from the note beside its
//! result, or else the last best that its owner has reported.

use regraft_control::{CircuitId, Pick};
use regraft_job::stored::AcceptedRequest;
use regraft_node::Client;
use regraft_owner::Picks;

use super::picks_of;
use crate::remote::survey::{Survey, files_of};

/// A selection of the own group of the circuit at `place`, than which its final result is no worse. There is none
/// once it has been cut, since only control knows its regions.
pub(super) async fn binding_pick(client: &Client, job: &str, place: u32) -> Pick {
    let survey = Survey::of_nodes(client, job).await?;
    let notes = &survey.entries.iter().find(|it| it.place == place)?.notes;
    let Picks { rounds, picks } = match &notes.ending {
        Some(ending) => {
            let result = files_of(ending)?;
            let group = survey.groups.get(&result.group)?.as_ref().ok()?;
            picks_of(group, result).await.ok()?
        }
        None => {
            let request = AcceptedRequest(CircuitId {
                job: survey.key,
                place,
            });
            request.send(client, notes.owner.as_ref()?).await?.into()
        }
    };
    match picks[..] {
        [whole] if rounds <= 1 => whole,
        _ => None,
    }
}
