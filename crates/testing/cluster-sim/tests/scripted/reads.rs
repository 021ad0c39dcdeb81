//! What `store best` may show, and call fresh.

use anyhow::Result;
use regraft_circuit::Circuit;
use regraft_client::remote::{self, BestReader, Named, Reading};
use regraft_control::{CircuitId, Fence, NewGroup, Purpose};
use regraft_owner::Recipe;
use regraft_store::Input;
use tokio::time::sleep;

use crate::pairs;
use crate::script::{JOB, Script, run, seconds};

#[test]
fn three_former_holders_that_are_cut_off_give_a_stale_best() {
    run(1, 9, async |script| {
        let client = &script.client;
        let input = Input {
            library: regraft_job::builtin::checker().library(),
            circuit: &Circuit::new(2),
            frame: &[],
            coupling: None,
        };
        let (id, batches) = input.pack([0; 16]);
        let group = client
            .found_unowned(("bare", "a"), id, Purpose::Bare, 1)
            .await?;
        client.save_input(&group, batches).await?;
        assert!(!script.best(&group).await?.is_stale);

        let former = &script.replicas(id).await?[..3];
        script.part(former);
        while client.locate(id).await? == group {
            sleep(seconds(1.0)).await;
        }
        script.part(&[former, &[script.nodes + 1]].concat());
        assert!(script.best(&group).await?.is_stale);
        Ok(())
    });
}

/// What a new reader shows of the job's circuit.
async fn read(script: &Script) -> Reading {
    let named = Named::Cut(JOB.into(), 0);
    let named = match &script.until(|it| !it.rounds.is_empty()).await.rounds[0].new[..] {
        [whole] => Named::find(&script.client, whole.group).await.unwrap(),
        _ => named,
    };
    let mut reader = BestReader::new(&script.client, named, seconds(1.0));
    reader.read().await.0
}

/// Starts a job whose regions save gain that its owner cannot check. Nothing is searched afterwards.
async fn gain_unseen_by_the_owner(script: &Script, regions: u32) -> Result<()> {
    let (searcher, regions) = ([script.nodes], Some(regions));
    let recipe = Recipe {
        regions,
        ..Recipe::default()
    };
    script.set_paused(&searcher, true);
    sleep(seconds(6.0)).await;
    script.submit_by(recipe, 70.0).await?;
    script.until(|it| !it.rounds.is_empty()).await;
    script.fill_memory(script.owner().await?);
    script.set_paused(&searcher, false);
    sleep(seconds(8.0)).await;
    script.set_paused(&searcher, true);
    Ok(())
}

#[test]
fn a_round_that_is_cut_without_some_saved_gain_takes_back_none_that_was_shown() {
    run(1, 9, async |script| {
        gain_unseen_by_the_owner(&script, 2).await?;
        let earlier = read(&script).await;
        script
            .until(|it| it.rounds.len() > 1 || it.ending.is_some())
            .await;
        sleep(seconds(3.0)).await;
        let later = read(&script).await;
        let costs = [&earlier, &later].map(|it| it.cost.unwrap());
        assert!(costs[1] <= costs[0], "{costs:?}");
        assert!(earlier.is_stale && !later.is_stale);
        Ok(())
    });
}

#[test]
fn a_final_result_that_lacks_some_saved_gain_has_all_that_was_shown() {
    run(1, 9, async |script| {
        gain_unseen_by_the_owner(&script, 1).await?;
        let shown = read(&script).await;
        remote::stop(&script.client, JOB).await?;
        let result = script.fetch().await?.circuits.remove(0);
        let [before, after] = [result.before, result.after].map(|it| it.cost());
        let costs = [shown, read(&script).await].map(|it| it.cost.unwrap_or(before));
        assert!(
            after <= costs[0] && after == costs[1],
            "{after:?} {costs:?}"
        );
        assert!(!result.stale);
        Ok(())
    });
}

#[test]
fn a_new_best_is_read_within_5_s_of_a_stewards_silence() {
    for seed in 1..=8 {
        run(seed, 5, async |script| {
            let (script, first) = pairs::begin(script, 1, 600.0).await?;
            let (group, replicas) = (
                script.client.locate(first[0]).await?,
                script.replicas(first[0]).await?,
            );
            let diff = pairs::cancellation(&script, first[0], 0).await?;
            script.set_paused(&replicas[..1], true);
            let began = regraft_runtime::time::Instant::now();
            (script.client.save(
                &group,
                regraft_store::Batch::of_diffs([&diff], |_| false).remove(0),
            ))
            .await?;
            while script.best(&group).await?.cost.is_none() {}
            assert!(began.elapsed() < seconds(5.0), "{:?}", began.elapsed());
            Ok(())
        });
    }
}

#[test]
fn a_read_is_fresh_at_once_though_the_owner_of_a_long_job_seldom_looks() {
    run(1, 5, async |script| {
        script.set_paused(&[script.nodes], true);
        sleep(seconds(6.0)).await;
        script.submit(3_600.0).await?;
        sleep(seconds(30.0)).await;
        script.set_paused(&[script.nodes], false);
        let region = script.until(|it| !it.rounds.is_empty()).await.regions[0];
        let (group, mut seen) = (script.client.locate(region).await?, None);
        while seen.is_none() {
            sleep(seconds(0.1)).await;
            seen = script.client.read_best(&group, None).await?.rank;
        }
        let shown = read(&script).await;
        assert!(!shown.is_stale && shown.cost.unwrap() <= seen.unwrap().cost);
        Ok(())
    });
}

#[test]
fn a_read_without_control_does_not_beat_the_final_result() {
    run(1, 9, async |script| {
        gain_unseen_by_the_owner(&script, 1).await?;
        let region = script.until(|it| !it.rounds.is_empty()).await.regions[0];
        let (group, spared) = (
            script.client.locate(region).await?,
            [script.replicas(region).await?, vec![script.owner().await?]].concat(),
        );
        let saved = script.client.read_best(&group, None).await?.rank.unwrap();
        let away = script.most_voters(&spared);
        let without_control = async || {
            script.set_paused(&away, true);
            let shown = script.best(&group).await;
            script.set_paused(&away, false);
            shown
        };
        let running = without_control().await?;
        remote::stop(&script.client, JOB).await?;
        let result = script.fetch().await?.circuits.remove(0);
        let [before, after] = [result.before, result.after].map(|it| it.cost());
        assert!(after <= saved.cost && !result.stale, "{result:?}");
        for shown in [running, without_control().await?] {
            assert!(shown.is_stale && after <= shown.cost.unwrap_or(before));
        }
        Ok(())
    });
}

#[test]
fn a_read_without_control_shows_what_control_has_accepted() {
    run(1, 9, async |script| {
        script.submit(200.0).await?;
        let circuit = script.gained().await;
        let (region, owner) = (circuit.regions[0], script.owner().await?);
        let group = script.client.locate(region).await?;
        sleep(seconds(1.0)).await;
        let spared = [script.replicas(region).await?, vec![owner]].concat();
        script.set_paused(&script.most_voters(&spared), true);
        let shown = script.best(&group).await?;
        assert!(shown.is_stale && shown.cost.unwrap() <= circuit.cost().unwrap());
        Ok(())
    });
}

#[test]
fn a_group_that_no_round_has_opened_is_not_taken_for_its_circuit() {
    run(1, 5, async |script| {
        script.submit(200.0).await?;
        let (circuit, owner) = (script.gained().await, script.nodes_client());
        let job = script.client.control().job(JOB).await?.0;
        let input = Input {
            library: regraft_job::builtin::checker().library(),
            circuit: &Circuit::new(2),
            frame: &[],
            coupling: None,
        };
        // As an attempt that was given up, and is saved late.
        let (id, batches) = input.pack([0; 16]);
        let fence = Fence {
            circuit: CircuitId { job, place: 0 },
            epoch: circuit.epoch,
        };
        let attempt = NewGroup {
            id,
            job,
            name: circuit.name.clone(),
            purpose: Purpose::Region(fence),
            bytes: 1,
        };
        let attempt = owner.found(attempt).await?;
        owner.save_input(&attempt, batches).await?;
        let shown = script.best(&attempt).await?;
        assert!(shown.cost.unwrap() <= circuit.cost().unwrap());
        Ok(())
    });
}

#[test]
fn a_create_that_never_ends_gives_back_its_room_and_a_slow_one_has_it_again() {
    run(1, 5, async |script| {
        let client = &script.client;
        let input = Input {
            library: regraft_job::builtin::checker().library(),
            circuit: &Circuit::new(2),
            frame: &[],
            coupling: None,
        };
        let nodes = client.overview().await?.nodes;
        let most = nodes.iter().map(|it| it.1.profile.memory_bytes).max();
        let bytes = most.unwrap() / 3 * 2;
        let ((slow, batches), other) = (input.pack([0; 16]), input.pack([1; 16]).0);
        let group = client.found_bare(("slow", "a"), slow, bytes).await?;
        let found_other = |job| client.found_bare((job, "a"), other, bytes);
        assert!(found_other("early").await.unwrap_err().lacks_memory());

        sleep(seconds(65.0)).await;
        found_other("late").await.expect("there is room again");
        regraft_client::remote::delete(client, "late").await?;

        client.save_input(&group, batches).await?;
        client.attest(slow, None).await?;
        sleep(seconds(65.0)).await;
        assert!(!script.best(&group).await?.is_stale);
        let last = client.found_bare(("last", "a"), input.pack([2; 16]).0, bytes);
        assert!(last.await.unwrap_err().lacks_memory());
        Ok(())
    });
}

#[test]
fn a_cut_circuit_has_its_best_without_control() {
    for has_ended in [false, true] {
        run(1, 9, async move |script| {
            let recipe = Recipe {
                regions: Some(2),
                ..Recipe::default()
            };
            script.submit_by(recipe, 120.0).await?;
            script
                .until(|it| it.best.as_ref().is_some_and(|it| it.rounds > 1))
                .await;
            let mut spared = Vec::new();
            if has_ended {
                remote::stop(&script.client, JOB).await?;
                assert!(!script.fetch().await?.circuits[0].stale);
            } else {
                script.set_paused(&[script.nodes], true);
                sleep(seconds(6.0)).await;
            }
            let circuit = script.until(|_| true).await;
            spared.extend(&script.replicas(circuit.input.unwrap().files.group).await?[..3]);
            if !has_ended {
                spared.push(script.owner().await?);
            }
            let shown = read(&script).await;
            script.set_paused(&script.most_voters(&spared), true);
            sleep(seconds(6.0)).await;
            let named = Named::Cut(JOB.into(), 0);
            let (best, _) = (BestReader::new(&script.client, named, seconds(1.0)).read()).await;
            assert!(
                best.is_stale && best.cost.is_some(),
                "it shows no selection"
            );
            assert_eq!(best.cost, shown.cost);
            assert_eq!(best.round.unwrap().regions, shown.round.unwrap().regions);
            Ok(())
        });
    }
}
