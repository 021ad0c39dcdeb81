//! A best that was reported can be fetched, whatever has become of its owner and of the groups on its way.

use std::cell::Cell;

use anyhow::Result;
use regraft_circuit::Cost;
use regraft_client::remote;
use regraft_control::{Circuit, CircuitId, Command, Ending, Fence, Purpose, Seating};
use regraft_controller::split_contact;
use regraft_generate::Family;
use regraft_job::stored::{FileGroup, Notes};
use regraft_node::Client;
use regraft_owner::{CouplingChoice, LayoutChoice, Recipe};
use regraft_runtime::time::Instant;
use regraft_store::GroupId;
use tokio::time::sleep;

use crate::script::{JOB, Script, run, seconds, standing};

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

/// Says that the loss of a group would take more with it than a script is about.
pub const MISPLACED: &str = "the input or control would be lost too";

/// An idle cluster would put a job's input and its first region on the same five voters. So another job takes memory
/// on those, and more disk on the next five.
async fn crowd(script: Script) -> Result<Script> {
    for (id, purpose, bytes) in [(1, Purpose::Bare, 1 << 26), (2, Purpose::Files, 1 << 30)] {
        let id = GroupId([id; 16]);
        (script
            .client
            .found_unowned(("other", "a"), id, purpose, bytes))
        .await?;
    }
    Ok(script)
}

/// Runs `script` on so many `nodes`, with the first seed for which it can [`lose`] its group.
pub fn run_apart(nodes: usize, script: impl AsyncFn(Script) -> Result<()> + Copy + 'static) {
    thread_local!(static IS_MISPLACED: Cell<bool> = const { Cell::new(false) });
    let is_apart = |seed| {
        run(seed, nodes, async move |it| {
            match script(crowd(it).await?).await {
                Err(cause) if cause.to_string() == MISPLACED => {
                    IS_MISPLACED.set(true);
                    Ok(())
                }
                outcome => outcome,
            }
        });
        !IS_MISPLACED.take()
    };
    assert!((1..10).any(is_apart), "{MISPLACED}");
}

/// Ends all five replicas of `group` at once. Its owner and control live on.
pub async fn lose(script: &Script, group: GroupId) -> Result<()> {
    let files = script.gained().await.input.unwrap().files.group;
    let (dead, files) = (script.replicas(group).await?, script.replicas(files).await?);
    keep_owner_off(script, &dead).await?;
    let voters = voters(script).await?;
    let dead_voters = voters.iter().filter(|it| dead.contains(it)).count();
    let is_input_left = files.iter().any(|it| !dead.contains(it));
    anyhow::ensure!(is_input_left && 2 * dead_voters < voters.len(), MISPLACED);
    script.set_paused(&dead, true);
    Ok(())
}

async fn voters(script: &Script) -> Result<Vec<usize>> {
    let voters = script.client.overview().await?.voters;
    let names = voters.iter().map(|it| split_contact(&it.address).0);
    Ok(names.map(|it| it[1..].parse().unwrap()).collect())
}

pub async fn keep_owner_off(script: &Script, nodes: &[usize]) -> Result<()> {
    while let owner = script.owner().await?
        && nodes.contains(&owner)
    {
        replace_owner(script).await?;
        script.set_paused(&[owner], false);
        sleep(seconds(2.0)).await;
    }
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
    run_apart(12, async |script| {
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
    run_apart(12, async |script| {
        script.submit_by(in_regions(1), 36_000.0).await?;
        lose(&script, script.gained().await.regions[0]).await?;
        script.until(has_gained_in(2)).await;
        expect_it_without_the_owner(&script).await
    });
}

#[test]
fn a_cut_circuits_best_outlives_a_group_of_an_earlier_round_and_then_its_owner() {
    run_apart(18, async |script| {
        script.submit_by(in_regions(2), 200.0).await?;
        let circuit = script.until(has_gained_in(2)).await;
        lose(&script, circuit.rounds[0].new[0].group).await?;
        let files = FileGroup::locate(&script.client, circuit.input.unwrap().files.group).await?;
        let has_copy = |notes| Notes::from_iter(notes).circuits[&0].best.is_some();
        while !files.notes().await.is_ok_and(has_copy) {
            sleep(seconds(0.5)).await;
        }
        // The owner may hold the last copy of its files until those are repaired.
        let files = [circuit.input.unwrap().files.group];
        let is_whole = |it: &Seating| it.seats.iter().all(|seat| seat.is_serving);
        let locate = || script.client.control().locate(&files);
        while !locate()
            .await
            .is_ok_and(|it| it.iter().flatten().all(is_whole))
        {
            sleep(seconds(0.5)).await;
        }
        expect_it_without_the_owner(&script).await
    });
}

/// Fails a `circuit` as its owner would, by a `client` with a node's key.
async fn fail(client: &Client, circuit: CircuitId) -> Result<()> {
    let epoch = client.control().circuit(circuit).await?.circuit.epoch;
    let fail = Command::Finish(Fence { circuit, epoch }, Ending::Failed("bad luck".into()));
    client.control().propose(vec![fail]).await?.remove(0)?;
    Ok(())
}

/// Fails the circuit once it `is_ready`, and expects its reported best all the same, from `optimize` and `fetch`.
async fn fail_and_fetch(
    script: Script,
    recipe: Recipe,
    is_ready: fn(&Circuit) -> bool,
) -> Result<()> {
    let strike = async {
        let Circuit { best, .. } = script.until(|it| it.best.is_some() && is_ready(it)).await;
        let job = script.client.control().job(JOB).await?.0;
        fail(&script.nodes_client(), CircuitId { job, place: 0 }).await?;
        Ok(best.unwrap().cost)
    };
    let began = Instant::now();
    let (written, reported) =
        tokio::try_join!(script.optimize_by(standing(), recipe, 60.0), strike)?;
    assert!(began.elapsed() < seconds(60.0));
    for report in [written, script.fetch().await?] {
        assert!(report.failures.is_empty(), "{:?}", report.failures);
        let result = &report.circuits[0];
        assert!(result.after.cost() <= reported, "{result:?}");
        assert!(result.stale && result.fault.as_deref() == Some("bad luck"));
    }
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

#[test]
fn the_gain_of_pieces_that_have_failed_is_in_the_final_result() {
    for (has_later_pieces, loses_owner) in [(false, false), (false, true), (true, false)] {
        run(1, 5, async move |script| {
            script.submit_by(in_pieces(), 150.0).await?;
            let first_count = script.gained().await.split.unwrap().count as usize;
            let count = first_count + usize::from(has_later_pieces) * (first_count - 1);
            let whole = script.until(|it| it.pieces().len() == count).await;
            let (client, job) = (
                script.nodes_client(),
                script.client.control().job(JOB).await?.0,
            );
            let mut gain = Cost::ZERO;
            for &place in whole.pieces() {
                let id = CircuitId { job, place };
                let piece = async || anyhow::Ok(client.control().circuit(id).await?.circuit);
                while piece().await?.rounds.is_empty() {
                    sleep(seconds(0.1)).await;
                }
                sleep(seconds(3.0)).await;
                if piece().await?.ending.is_none() {
                    fail(&client, id).await?;
                }
                let piece = piece().await?;
                let first = piece.first_cost().unwrap();
                gain += first - piece.best.map_or(first, |it| it.cost);
                if loses_owner && place == whole.pieces()[0] {
                    replace_owner(&script).await?;
                }
            }
            let result = script.fetch().await?.circuits.remove(0);
            assert!(!result.stale && result.fault.is_none(), "{result:?}");
            assert!(result.after.cost() <= whole.first_cost().unwrap() - gain);
            assert!(result.incomplete, "its pieces were not weighed to the end");
            Ok(())
        });
    }
}

#[test]
fn a_search_is_counted_though_no_replica_answers_at_its_end() {
    run_apart(12, async |script| {
        script.submit_by(in_regions(1), 36_000.0).await?;
        lose(&script, script.gained().await.regions[0]).await?;
        remote::stop(&script.client, JOB).await?;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(result.search_seconds > Some(0.0), "{result:?}");
        assert!(result.diffs.saved >= result.diffs.chosen.max(1));
        Ok(())
    });
}

#[test]
fn an_owner_that_alone_has_the_gain_saves_it_when_a_recovery_deposes_it() {
    run_apart(12, async |script| {
        script.submit(600.0).await?;
        let region = script.gained().await.regions[0];
        lose(&script, region).await?;
        // Control has yet to call the five down, as if it had been lost with them.
        sleep(seconds(3.0)).await;
        let (reported, node) = (script.gained().await.cost().unwrap(), script.nodes_client());
        node.control().propose(vec![Command::Recover(1)]).await?;
        sleep(seconds(40.0)).await;
        let fetched = script.fetch_now("fetched").await?;
        assert!(fetched.circuits[0].after.cost() <= reported, "{fetched:?}");
        Ok(())
    });
}

/// Has control go on from the node that is `left` with the latest log.
async fn recover(script: &Script, left: &[usize]) -> Result<()> {
    let (client, mut latest) = (&script.client.with_patience(seconds(30.0)), Vec::new());
    for node in left.iter().map(|it| format!("n{it}").parse().unwrap()) {
        latest.push((client.status(&node).await?.control.committed, node));
    }
    client
        .recover_control(&latest.iter().max().unwrap().1)
        .await?;
    Ok(client.overview().await.map(drop)?)
}

/// What is lost together with a circuit's replicas and most of control's voters.
#[derive(Clone, Copy, PartialEq)]
enum Doomed {
    Nothing,
    Owner,
    Input,
}

/// Ends all those at once on so many `nodes`, recovers control, and expects the reported gain.
fn lose_replicas_and_control(nodes: usize, doomed: Doomed) {
    run_apart(nodes, async move |script| {
        script.submit_by(in_regions(1), 600.0).await?;
        let circuit = script.gained().await;
        let mut dead = script.replicas(circuit.regions[0]).await?;
        let files = script.replicas(circuit.input.unwrap().files.group).await?;
        keep_owner_off(&script, &dead).await?;
        sleep(seconds(3.0)).await;
        let (reported, owner) = (script.gained().await.cost(), script.owner().await?);
        match doomed {
            Doomed::Nothing => {}
            Doomed::Owner => dead.push(owner),
            Doomed::Input => dead.extend(&files),
        }
        let mut voters = voters(&script).await?;
        let majority = voters.len() / 2 + 1;
        voters.sort_by_key(|it| (!dead.contains(it), *it == owner, files.contains(it)));
        dead.extend(&voters[..majority]);
        let left = Vec::from_iter((0..nodes).filter(|it| !dead.contains(it)));
        let is_input_left = files.iter().any(|it| left.contains(it));
        anyhow::ensure!(
            is_input_left != (doomed == Doomed::Input)
                && left.contains(&owner) != (doomed == Doomed::Owner),
            MISPLACED
        );
        script.set_paused(&dead, true);
        sleep(seconds(10.0)).await;
        recover(&script, &left).await?;
        sleep(seconds(60.0)).await;
        let fetched = script.fetch_now("fetched").await?.circuits;
        assert!(
            (fetched.first()).is_some_and(|it| Some(it.after.cost()) <= reported),
            "the reported gain is lost"
        );
        Ok(())
    });
}

#[test]
fn a_circuits_gain_outlives_its_five_replicas_and_most_of_control() {
    lose_replicas_and_control(12, Doomed::Nothing);
}

#[test]
#[should_panic(expected = "the reported gain is lost")]
fn known_issue_five_replicas_that_are_lost_with_the_owner_take_a_circuits_gain() {
    lose_replicas_and_control(12, Doomed::Owner);
}

/// That takes six machines at once.
#[test]
#[should_panic(expected = "the reported gain is lost")]
fn known_issue_five_replicas_that_are_lost_with_the_input_take_a_circuits_gain() {
    lose_replicas_and_control(8, Doomed::Input);
}
