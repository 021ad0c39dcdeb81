//! The faults that have cut the searches of a finished job short. They are in its results, and control has none.

use futures_util::{StreamExt, stream};
use regraft_node::Client;
use regraft_report::Part;
use tokio::time::{sleep, timeout};

use super::status::{CircuitState, CircuitStatus, JobStatus};
use super::survey::{Entry, Survey, files_of};

const AT_ONCE: usize = 64;

async fn fault_of(survey: &Survey, entry: &Entry) -> Option<(usize, String)> {
    let files = files_of(entry.ending()?)?;
    let group = survey.groups.get(&files.group)?.as_ref().ok()?;
    let result = group.result(files.manifest).await.ok()?;
    let part = Part::from_json(&group.read(&result.report).await.ok()?).ok()?;
    Some((entry.place as usize, part.circuit.fault?))
}

/// Gives each circuit of `job` its fault, if its result can be read within the patience of `client`.
pub async fn add_faults(client: &Client, job: &mut JobStatus) {
    let has_result =
        |it: &CircuitStatus| matches!(it.state, CircuitState::Final | CircuitState::Stale);
    if !job.details.iter().flatten().any(has_result) {
        return;
    }
    let Ok(Ok(survey)) = timeout(client.patience(), Survey::take(client, &job.id)).await else {
        return;
    };
    let reads = stream::iter(&survey.entries).map(|it| fault_of(&survey, it));
    let reads = reads
        .buffer_unordered(AT_ONCE)
        .take_until(sleep(client.patience()));
    for (place, fault) in reads.collect::<Vec<_>>().await.into_iter().flatten() {
        if let Some(circuit) = job.details.as_mut().and_then(|it| it.get_mut(place)) {
            circuit.fault = Some(fault);
        }
    }
}
