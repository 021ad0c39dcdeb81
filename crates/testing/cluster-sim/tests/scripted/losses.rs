//! A best that was reported can be fetched, whatever has become of its owner and of the groups on its way.

use anyhow::Result;
use regraft_client::remote;
use regraft_control::{Circuit, CircuitId, Command, Ending, Fence, Seating};
use regraft_generate::Family;
use regraft_job::stored::{FileGroup, Notes};
use regraft_owner::{CouplingChoice, LayoutChoice, Recipe};
use regraft_store::GroupId;
use tokio::time::sleep;

use crate::script::{JOB, Script, run, seconds};

fn in_regions(regions: u32) -> Recipe {
    Recipe {
        regions: Some(regions),
        ..Recipe::default()
    }
}

fn in_pieces() -> Recipe {
    Recipe {
        max_whole: Some(500),
        ..Recipe::default()
    }
}

fn has_gained_in(round: u32) -> impl Fn(&Circuit) -> bool {
    move |it| it.best.as_ref().is_some_and(|it| it.rounds >= round)
}

/// Ends all five replicas of `group`, before repair can copy it. Its owner and control live on.
async fn lose(script: &Script, group: GroupId) -> Result<()> {
    let files = script.gained().await.input.unwrap().files.group;
    let (dead, files) = (script.replicas(group).await?, script.replicas(files).await?);
    anyhow::ensure!(
        files.iter().any(|it| !dead.contains(it)),
        "its input would be lost too"
    );
    while let owner = script.owner().await?
        && dead.contains(&owner)
    {
        replace_owner(script).await?;
        script.set_paused(&[owner], false);
        sleep(seconds(2.0)).await;
    }
    // Control must replace some as voters first.
    script.set_paused(&dead[..2], true);
    sleep(seconds(12.0)).await;
    assert_eq!(script.replicas(group).await?, dead);
    script.set_paused(&dead, true);
    Ok(())
}

async fn replace_owner(script: &Script) -> Result<()> {
    let epoch = script.gained().await.epoch;
    script.set_paused(&[script.owner().await?], true);
    (script.until(|it| it.epoch > epoch && it.owner.is_some())).await;
    Ok(())
}

/// Has the owner replaced, and expects the best that it has reported, at once and at the end.
async fn expect_it_without_the_owner(script: &Script) -> Result<()> {
    // The owner may hold the last copy of its files until those are repaired.
    let files = [script.gained().await.input.unwrap().files.group];
    let is_whole = |it: &Seating| it.seats.iter().all(|seat| seat.is_serving);
    let locate = || script.client.control().locate(&files);
    while !locate()
        .await
        .is_ok_and(|it| it.iter().flatten().all(is_whole))
    {
        sleep(seconds(0.5)).await;
    }
    let reported = script.gained().await.cost().unwrap();
    replace_owner(script).await?;
    let early = script.fetch_now("early").await?;
    remote::stop(&script.client, JOB).await?;
    for report in [early, script.fetch().await?] {
        assert!(report.failures.is_empty(), "{:?}", report.failures);
        let result = &report.circuits[0];
        assert!(
            result.stale && result.after.cost() <= reported,
            "{result:?}"
        );
    }
    Ok(())
}

#[test]
fn a_job_that_ends_just_after_all_replicas_of_its_group_have_died_has_its_reported_best() {
    run(3, 16, async |script| {
        script.submit_by(in_regions(1), 36_000.0).await?;
        let circuit = script.gained().await;
        lose(&script, circuit.regions[0]).await?;
        remote::stop(&script.client, JOB).await?;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(result.after.cost() <= circuit.cost().unwrap(), "{result:?}");
        Ok(())
    });
}

#[test]
fn what_a_circuit_gains_after_all_replicas_of_its_group_have_died_outlives_its_owner() {
    run(3, 16, async |script| {
        script.submit_by(in_regions(1), 36_000.0).await?;
        lose(&script, script.gained().await.regions[0]).await?;
        script.until(has_gained_in(2)).await;
        expect_it_without_the_owner(&script).await
    });
}

#[test]
fn a_cut_circuits_best_outlives_a_group_of_an_earlier_round_and_then_its_owner() {
    run(3, 16, async |script| {
        script.submit_by(in_regions(2), 200.0).await?;
        let circuit = script.until(has_gained_in(2)).await;
        lose(&script, circuit.rounds[0].new[0].group).await?;
        let files = FileGroup::locate(&script.client, circuit.input.unwrap().files.group).await?;
        let has_copy = |notes| Notes::from_iter(notes).circuits[&0].best.is_some();
        while !files.notes().await.is_ok_and(has_copy) {
            sleep(seconds(0.5)).await;
        }
        expect_it_without_the_owner(&script).await
    });
}

/// Fails the circuit once it `is_ready`, as its owner would, and expects its reported best all the same.
async fn fail_and_fetch(
    script: Script,
    recipe: Recipe,
    is_ready: fn(&Circuit) -> bool,
) -> Result<()> {
    script.submit_by(recipe, 60.0).await?;
    let Circuit { epoch, best, .. } = script.until(|it| it.best.is_some() && is_ready(it)).await;
    let job = script.client.control().job(JOB).await?.0;
    let circuit = CircuitId { job, place: 0 };
    let fail = Command::Finish(Fence { circuit, epoch }, Ending::Failed("bad luck".into()));
    let client = script.nodes_client();
    client.control().propose(vec![fail]).await?.remove(0)?;
    let report = script.fetch().await?;
    assert!(report.failures.is_empty(), "{:?}", report.failures);
    let result = &report.circuits[0];
    assert!(result.after.cost() <= best.unwrap().cost, "{result:?}");
    assert!(result.stale && result.fault.as_deref() == Some("bad luck"));
    Ok(())
}

#[test]
fn the_reported_best_of_a_circuit_that_has_failed_is_fetched() {
    run(1, 5, async |script| {
        fail_and_fetch(script, in_regions(2), |it| has_gained_in(2)(it)).await
    });
}

#[test]
fn the_reported_best_of_a_placed_circuit_that_has_failed_is_fetched_in_its_layout() {
    run(1, 5, async |script| {
        let recipe = Recipe {
            layout: LayoutChoice::Free,
            coupling: CouplingChoice::Input,
            ..Recipe::default()
        };
        let has_gained = |it: &Circuit| it.cost() < it.first_cost();
        fail_and_fetch(script.with_family(Family::Routed), recipe, has_gained).await
    });
}

#[test]
fn the_reported_best_of_a_circuit_in_pieces_that_has_failed_is_fetched() {
    run(1, 5, async |script| {
        fail_and_fetch(script, in_pieces(), |_| true).await
    });
}

#[test]
fn a_circuit_in_pieces_has_its_reported_best_to_fetch_before_and_after_its_seams_move() {
    run(1, 5, async |script| {
        script.submit_by(in_pieces(), 150.0).await?;
        for (out, later_pieces) in [("first", 0), ("second", 1), ("third", 4)] {
            let is_ready = |it: &Circuit| {
                let count = it
                    .split
                    .as_ref()
                    .map_or(usize::MAX / 2, |it| it.count as usize);
                it.best.is_some() && it.pieces().len() >= count + later_pieces
            };
            let reported = script.until(is_ready).await.cost().unwrap();
            let report = script.fetch_now(out).await?;
            assert!(report.failures.is_empty(), "{:?}", report.failures);
            let result = &report.circuits[0];
            assert!(result.stale && result.fault.is_none(), "{result:?}");
            assert!(result.after.cost() <= reported, "{out}: {result:?}");
        }
        Ok(())
    });
}
