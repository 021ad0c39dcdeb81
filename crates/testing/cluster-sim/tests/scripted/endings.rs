//! A final result has the gain of every saved diff.

use anyhow::Result;
use regraft_control::Circuit;
use regraft_diff::Placed;
use regraft_node::GroupSpec;
use regraft_report::CircuitReport;
use regraft_store::{Batch, Request, Response};
use tokio::time::{sleep, sleep_until};

use crate::absences::expect_postponed;
use crate::script::{JOB, Script, run, seconds};

/// Submits a job that no worker searches. Returns its circuit once that is open, its group, and diffs that gain in it.
async fn unsearched(script: &Script, time_s: f64) -> Result<(Circuit, GroupSpec, Vec<Placed>)> {
    script.set_paused(&[script.nodes], true);
    script.submit(time_s).await?;
    let circuit = script.until(|it| !it.regions.is_empty()).await;
    let group = script.client.locate(circuit.regions[0]).await?;
    let root = script.client.root(&group).await?;
    let gates = script.client.blobs(&group, &root.circuit).await?;
    let diffs = regraft_cluster_sim::diffs_for(regraft_store::Root::decode_circuit(&gates)?);
    Ok((circuit, group, diffs))
}

/// Pauses the first replicas, so many `before` it saves diffs in the last moment of the search, and so many others
/// `after`. The owner and most replicas of the files go on.
async fn save_at_the_end(
    script: &Script,
    time_s: f64,
    [before, after]: [usize; 2],
) -> Result<CircuitReport> {
    let (circuit, group, diffs) = unsearched(script, time_s).await?;
    let (client, nodes) = (&script.client, script.replicas(group.id).await?);
    let owner = script.owner().await?;
    let files = script.replicas(circuit.input.unwrap().files.group).await?;
    let mut silent = nodes.clone();
    silent[before..].sort_by_key(|&it| (it == owner, files.contains(&it)));
    silent.truncate(before + after);
    assert!(!silent.contains(&owner) && silent.iter().filter(|it| files.contains(it)).count() < 3);
    let (before, after) = silent.split_at(before);
    let end_ms = |it: Circuit| {
        it.timing
            .map_or(it.rounds[0].terms.end_ms, |it| it.1.end_ms)
    };
    sleep_until(client.control().instant_of(end_ms(circuit) - 1_000)).await;
    let end_ms = end_ms(script.until(|_| true).await);
    sleep_until(client.control().instant_of(end_ms - 150)).await;
    script.set_paused(before, true);
    sleep(seconds(0.02)).await;
    for batch in Batch::of_diffs(&diffs, |_| false) {
        let saved = client.ask(&group.replicas[4], group.id, Request::Save(batch));
        assert!(matches!(saved.await?, Response::Saved(_)));
    }
    script.set_paused(after, true);
    if silent.len() < 3 {
        script.until(|it| it.ending.is_some()).await;
        let (_, job) = client.control().job(JOB).await?;
        let took_ms = job.finished_ms.unwrap() - job.submitted_ms;
        assert!(took_ms as f64 <= 1e3 * time_s, "it took {took_ms} ms");
    } else {
        let due_ms = client.control().job(JOB).await?.1.deadline_ms();
        sleep_until(client.control().instant_of(due_ms)).await;
        assert!(script.fetch_now("on time").await?.circuits[0].stale);
        expect_postponed(script).await?;
    }
    script.set_paused(&nodes, false);
    script.until(|it| it.ending.is_some()).await;
    let result = script.fetch().await?.circuits.remove(0);
    assert!(!result.stale, "{result:?}");
    Ok(result)
}

fn has_gained(result: &CircuitReport) -> bool {
    result.after.two_qubit < result.before.two_qubit
}

#[test]
fn a_result_with_no_fault_is_complete() {
    run(1, 12, async |script| {
        let result = save_at_the_end(&script, 10.0, [0, 0]).await?;
        assert!(has_gained(&result) && !result.incomplete, "{result:?}");
        Ok(())
    });
}

#[test]
fn diffs_that_are_saved_while_their_steward_is_silent_at_the_end_are_in_the_result() {
    for time_s in [10.0, 60.0] {
        for silent in [1, 2] {
            run(1, 12, async move |script| {
                let result = save_at_the_end(&script, time_s, [silent, 0]).await?;
                assert!(has_gained(&result), "{time_s}, {silent:?}: {result:?}");
                assert!(!result.incomplete, "{silent:?}");
                Ok(())
            });
        }
    }
}

#[test]
fn a_result_waits_for_the_diffs_of_a_group_that_has_lost_its_majority() {
    run(1, 12, async |script| {
        let result = save_at_the_end(&script, 10.0, [0, 3]).await?;
        assert!(has_gained(&result) && !result.incomplete, "{result:?}");
        Ok(())
    });
}
