//! An owner that makes no progress is replaced, and a job that nobody can finish ends all the same.

use std::convert::Infallible;

use anyhow::Result;
use regraft_client::remote::{self, CircuitState, JobState};
use regraft_control::{Circuit, CircuitId, Command, Ending, Fence, Stall};
use regraft_owner::Recipe;
use regraft_report::StopReason;
use regraft_runtime::random::{random, random_range};
use regraft_runtime::time::Instant;
use regraft_simulator::{Hardware, elapsed};
use tokio::time::{sleep, sleep_until, timeout};

use crate::script::{JOB, Script, run, seconds, standing};

const TIME_S: f64 = 30.0;

async fn change(script: &Script, node: usize, change: fn(&mut Hardware)) {
    (script.order(node, move |world, it| world.change_hardware(it, change))).await
}

/// Lets `node` run for a fiftieth of the time.
async fn starve(script: &Script, node: usize) -> Infallible {
    loop {
        script.set_paused(&[node], true);
        sleep(seconds(0.49)).await;
        script.set_paused(&[node], false);
        sleep(seconds(0.01)).await;
    }
}

async fn stall_of(script: &Script, node: usize) -> Result<Option<Stall>> {
    let name = format!("n{node}").parse().unwrap();
    let status = script.client.status(&name).await?;
    assert!(status.hindrances.stall.is_none() || !status.is_ready());
    Ok(status.hindrances.stall)
}

/// Submits a job, and returns its circuit once that has gained and its owner does not lead control. The leader's own
/// faults have their tests.
async fn under_way(script: &Script) -> Result<Circuit> {
    script.submit(TIME_S).await?;
    let mut before = script.gained().await;
    if script.owner().await? == script.leader().await? {
        let (job, place, epoch) = (script.client.control().job(JOB).await?.0, 0, before.epoch);
        let circuit = CircuitId { job, place };
        let resign = Command::Resign(Fence { circuit, epoch });
        script
            .nodes_client()
            .control()
            .propose(vec![resign])
            .await?;
        before = (script.until(|it| it.epoch > epoch && it.owner.is_some())).await;
    }
    Ok(before)
}

/// Does `harm` to the owner for good. Another must take over within 15 s, and finish on time.
async fn outlast(script: &Script, harm: impl AsyncFn(usize) -> Result<()>) -> Result<usize> {
    let began = Instant::now();
    let before = under_way(script).await?;
    let owner = script.owner().await?;
    let watch = async {
        let taken_over = script.until(|it| it.owner != before.owner);
        let taken_over = timeout(seconds(15.0), taken_over).await;
        assert!(taken_over.is_ok(), "the owner stays");
        let ending = script.until(|it| it.ending.is_some()).await.ending;
        assert!(began.elapsed() < seconds(TIME_S), "{:?}", began.elapsed());
        assert!(matches!(ending, Some(Ending::Final(..))), "{ending:?}");
    };
    let harm = async {
        harm(owner).await?;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        failure = harm => failure,
        () = watch => Ok(owner),
    }
}

#[test]
fn an_owner_whose_disk_stalls_or_crawls_is_replaced() {
    let harms: [fn(&mut Hardware); 2] = [
        |it| it.is_disk_stalled = true,
        |it| it.longest_sync = seconds(20.0),
    ];
    for harm in harms {
        run(1, 6, async move |script| {
            let harm = async |owner| {
                change(&script, owner, harm).await;
                Ok(())
            };
            let owner = outlast(&script, harm).await?;
            assert_eq!(stall_of(&script, owner).await?, Some(Stall::Disk));
            change(&script, owner, |it| *it = Hardware::default()).await;
            sleep(seconds(22.0)).await;
            assert_eq!(stall_of(&script, owner).await?, None);
            Ok(())
        });
    }
}

#[test]
fn a_job_is_on_time_though_its_owner_is_killed_in_its_last_three_seconds() {
    for seed in 1..=6 {
        run(seed, 6, async move |script| {
            let end = Instant::now() + seconds(TIME_S);
            under_way(&script).await?;
            sleep_until(end - seconds(2.5)).await;
            let (reported, owner) = (script.gained().await, script.owner().await?);
            assert!(reported.ending.is_none(), "it has ended before the kill");
            script.kill(owner);
            let ending = script.until(|it| it.ending.is_some()).await.ending;
            let late = Instant::now().duration_since(end);
            assert!(late.is_zero(), "seed {seed}: it is {late:?} late");
            let is_kept =
                matches!(ending, Some(Ending::Final(it, _)) if Some(it) <= reported.cost());
            assert!(is_kept, "seed {seed}: {ending:?}");
            Ok(())
        });
    }
}

#[test]
fn a_leader_that_needs_its_own_crawling_disk_for_a_majority_hands_over() {
    for seed in 1..=3 {
        run(seed, 9, async |script| {
            script.submit(2.0 * TIME_S).await?;
            script.gained().await;
            let leader = script.leader().await?;
            let others = Vec::from_iter((0..script.nodes).filter(|&it| it != leader));
            script.cut(&[leader], &others[..4]);
            change(&script, leader, |it| it.longest_sync = seconds(4.0)).await;
            let began = Instant::now();
            while script.leader().await? == leader {
                assert!(began.elapsed() < seconds(15.0), "the leader stays");
                sleep(seconds(0.5)).await;
            }
            eprintln!("it has handed over after {:?}", began.elapsed());
            Ok(())
        });
    }
}

#[test]
fn an_owner_that_runs_a_fiftieth_of_the_time_is_replaced() {
    run(1, 6, async |script| {
        let harm = async |owner| match starve(&script, owner).await {};
        outlast(&script, harm).await.map(drop)
    });
}

#[test]
fn an_owner_that_reaches_control_but_not_its_files_or_its_region_is_replaced() {
    for is_region in [false, true] {
        run(1, 9, async move |script| {
            let cut = async |owner| {
                let circuit = script.gained().await;
                let group = match is_region {
                    true => circuit.regions[0],
                    false => circuit.input.unwrap().files.group,
                };
                let (mut holders, leader) = (script.replicas(group).await?, script.leader().await?);
                holders.retain(|&it| it != leader && it != owner);
                script.cut(&[owner], &holders[..3]);
                Ok(())
            };
            outlast(&script, cut).await.map(drop)
        });
    }
}

#[test]
fn a_search_that_no_longer_pays_ends_though_its_owner_cannot_reach_its_steward() {
    // On some seeds those are one node.
    for seed in 1..=4 {
        run(seed, 9, async |script| {
            let recipe = Recipe {
                min_gain: Some(1 << 40),
                ..Recipe::default()
            };
            script.set_paused(&[script.nodes], true);
            script.submit_by(recipe, 200.0).await?;
            let circuit = script.until(|it| !it.regions.is_empty()).await;
            let steward = script.replicas(circuit.regions[0]).await?[0];
            script.cut(&[script.owner().await?], &[steward]);
            script.set_paused(&[script.nodes], false);
            let ended = timeout(seconds(60.0), script.until(|it| it.ending.is_some()));
            assert!(ended.await.is_ok(), "the search goes on");
            let result = script.fetch().await?.circuits.remove(0);
            assert_eq!((result.stopped, result.stale), (StopReason::MinGain, false));
            Ok(())
        });
    }
}

#[test]
fn a_job_whose_files_cannot_save_ends_with_that_cause_and_is_finished_when_they_can() {
    run(1, 9, async |script| {
        script.submit(5.0).await?;
        let circuit = script.gained().await;
        let (mut away, owner) = (
            script.replicas(circuit.input.unwrap().files.group).await?,
            script.owner().await?,
        );
        away.retain(|&it| it != owner);
        script.set_paused(&away[..4], true);
        let mut job = remote::wait(&script.client, JOB, &standing()).await?;
        let faults = timeout(seconds(0.5), remote::add_faults(&script.client, &mut job));
        assert!(
            faults.await.is_ok(),
            "it waits for files that hold no result"
        );
        assert_eq!((job.state, job.circuits.postponed), (JobState::Finished, 1));
        let details = job.details.unwrap().remove(0);
        let cause = details.error.unwrap();
        assert_eq!(details.state, CircuitState::Postponed);
        assert!(cause.contains(&format!("n{}", away[0])), "{cause}");

        script.set_paused(&away, false);
        script.until(|it| it.ending.is_some()).await;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(!result.stale && Some(result.after.cost()) <= circuit.cost());
        Ok(())
    });
}

/// Gives `node` a fault that never ends.
async fn afflict(script: &Script, node: usize) -> Infallible {
    let kind = random_range(0..5);
    eprintln!("n{node} has fault {kind} from {:?} on", elapsed());
    match kind {
        0 => change(script, node, |it| it.is_disk_stalled = true).await,
        1 => change(script, node, |it| it.longest_sync = seconds(8.0)).await,
        2 => script.cut(
            &[node],
            &Vec::from_iter((0..script.nodes).filter(|_| random())),
        ),
        3 => script.set_paused(&[node], true),
        _ => return starve(script, node).await,
    }
    std::future::pending().await
}

/// Set `SEEDS=0..200` for more than a few.
#[test]
fn a_job_is_final_on_time_though_its_owner_and_another_node_ail_for_good() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    regraft_cluster_sim::simulate_many(first.parse().unwrap()..end.parse().unwrap(), |seed| {
        run(seed, 9, async move |script| {
            let began = Instant::now();
            let recipe = Recipe {
                regions: Some(random_range(1..=2)),
                ..Recipe::default()
            };
            script.submit_by(recipe, TIME_S).await?;
            script.until(|it| it.owner.is_some()).await;
            let strike = async |node| {
                sleep(seconds(random_range(0.0..TIME_S - 16.0))).await;
                afflict(&script, node).await
            };
            let (owner, other) = (script.owner().await?, random_range(0..script.nodes));
            let ended = timeout(
                seconds(3.0 * TIME_S),
                script.until(|it| it.ending.is_some()),
            );
            let ending = tokio::select! {
                biased;
                ended = ended => ended.ok().and_then(|it| it.ending),
                never = strike(owner) => match never {},
                never = strike(other) => match never {},
            };
            let took = began.elapsed();
            assert!(
                matches!(ending, Some(Ending::Final(..))) && took < seconds(TIME_S + 1.0),
                "seed {seed}: {ending:?} after {took:?}"
            );
            Ok(())
        })
    });
}
