//! Finds the results that control has made final, and that no replica has any more.
//!
//! If all copies of a group go back to one moment, they agree, and so look whole.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use regraft_control::{Ending, Seating, Stored};
use regraft_job::stored::{FileGroup, Note};
use regraft_node::{Client, Error, GroupSpec};
use regraft_store::{GroupId, Refusal, Request};
use tokio::time::sleep;

use super::survey::Survey;

const GROUPS_AT_ONCE: usize = 32;
/// The groups that have not been read by then count as whole.
const PATIENCE: Duration = Duration::from_secs(5);

/// The name of one such circuit for each job that has any.
pub async fn lost_results(client: &Client, survey: &Survey) -> BTreeMap<String, String> {
    let mut results = BTreeMap::<GroupId, Vec<(&str, Stored)>>::new();
    for circuit in survey.jobs.iter().flatten().flat_map(|it| &it.circuits) {
        if let Some(Ending::Final(_, files) | Ending::Stale(_, files)) = circuit.ending {
            results
                .entry(files.group)
                .or_default()
                .push((&circuit.name, files));
        }
    }
    // A log that rests since its node's start shows no note, and is left so. It had all when it was retired.
    let is_open = |group: &&Seating| {
        let mut replicas = group
            .seats
            .iter()
            .filter_map(|it| survey.serving(group, it));
        !group.may_lack_saved
            && survey.caught_up(group) == group.seats.len()
            && replicas.any(|it| it.stats.notes > 0)
    };
    let check = async |(id, results)| {
        let group = survey.groups.get(&id).filter(is_open)?;
        Some((
            group.job_id.clone(),
            first_lost(client, group, results).await?,
        ))
    };
    let checks = stream::iter(results)
        .map(check)
        .buffer_unordered(GROUPS_AT_ONCE);
    let found: Vec<_> = checks.take_until(sleep(PATIENCE)).collect().await;
    found.into_iter().flatten().collect()
}

async fn first_lost(
    client: &Client,
    group: &Seating,
    mut results: Vec<(&str, Stored)>,
) -> Option<String> {
    let spec = GroupSpec::of(group)?;
    // A note is saved after the files that it names, so one call vouches for nearly all.
    for note in FileGroup::new(client, spec.clone()).notes().await.ok()? {
        if let Note::Result(_, result) = note {
            results.retain(|it| it.1 != result.files);
        }
    }
    for (name, files) in results {
        let ask = |node| client.ask(node, spec.id, Request::Blob(files.manifest));
        let answers = join_all(spec.replicas.iter().map(ask)).await;
        if answers
            .iter()
            .all(|it| matches!(it, Err(Error::Refused(Refusal::Unknown))))
        {
            return Some(name.into());
        }
    }
    None
}
