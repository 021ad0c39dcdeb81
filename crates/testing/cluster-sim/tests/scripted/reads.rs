//! What `store best` may show, and call fresh.

use anyhow::Result;
use regraft_circuit::Circuit;
use regraft_client::remote::{self, BestReader, Named, Reading};
use regraft_control::{CircuitId, Fence, NewGroup, Purpose};
use regraft_owner::Recipe;
use regraft_store::Input;
use tokio::time::sleep;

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
        assert!(saved.cost < after, "the result has all that was saved");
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
