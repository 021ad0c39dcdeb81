//! No clock makes a result final, and the deadline needs neither that nor an owner.

use anyhow::{Result, ensure};
use regraft_client::{Options, remote};
use regraft_job::stored::{FileGroup, Notes};
use regraft_owner::Limit;
use regraft_runtime::time::Instant;
use regraft_simulator::{Cut, World};
use tokio::time::{sleep, sleep_until};

use crate::absences::{ending, expect_postponed, remove_seated};
use crate::losses::{MISPLACED, keep_owner_off, run_apart};
use crate::owners::block_staging;
use crate::pairs::{begin, cancel, expect_reported};
use crate::script::{JOB, Script, run, seconds, standing};

async fn deadline(script: &Script) -> Result<Instant> {
    let control = script.client.control();
    Ok(control.instant_of(control.job(JOB).await?.1.deadline_ms()))
}

/// The two-qubit gates of the cheapest result that is stored.
async fn stored_gates(script: &Script) -> Result<Option<i64>> {
    let files = script.until(|_| true).await.input.unwrap().files.group;
    let files = FileGroup::locate(&script.client, files).await?;
    let notes = Notes::from_iter(files.saved_notes(seconds(5.0)).await?);
    Ok(notes.circuits[&0].best.map(|it| it.cost.two_qubit))
}

/// Freezes the owner for good when so many seconds are left, while diffs keep coming.
fn freeze_the_owner(left_s: f64) {
    run(left_s.to_bits(), 5, async move |script| {
        let (script, groups) = begin(script, 1, 40.0).await?;
        let (due, owner) = (deadline(&script).await?, script.owner().await?);
        let gain = async {
            for (at, left_s) in [(0, 35.0), (2, 14.0), (4, 9.0), (6, 4.0)] {
                sleep_until(due - seconds(left_s)).await;
                cancel(&script, groups[0], &[at]).await?;
            }
            anyhow::Ok(())
        };
        let freeze = async {
            sleep_until(due - seconds(left_s)).await;
            script.set_paused(&[owner], true);
        };
        tokio::join!(gain, freeze).0?;
        sleep_until(due).await;
        let (stored, shown) = tokio::join!(stored_gates(&script), script.fetch_now("due"));
        let took = due.elapsed();
        let shown = shown?.circuits.remove(0);
        assert!(stored?.is_some_and(|it| it <= 38), "{left_s}: no copy");
        assert!(
            shown.fault.is_none() && shown.after.two_qubit <= 38,
            "{left_s}: {shown:?}"
        );
        assert!(took < seconds(6.0), "{left_s}: `fetch` took {took:?}");
        let last = ending(&script).await?;
        let found = (last.after.two_qubit, last.stale, last.incomplete);
        assert_eq!(found, (32, false, false), "{left_s}");
        Ok(())
    });
}

#[test]
fn an_owner_that_freezes_in_the_last_15_s_delays_only_finality() {
    let early = [15.0, 12.0, 9.0, 7.0, 5.0, 4.0];
    let late = (1..=14).map(|it| 0.25 * f64::from(it));
    early.into_iter().chain(late).for_each(freeze_the_owner);
}

#[test]
fn each_best_that_is_reported_in_the_last_15_s_is_stored() {
    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 60.0).await?;
        let due = deadline(&script).await?;
        cancel(&script, groups[0], &[0]).await?;
        sleep_until(due - seconds(20.0)).await;
        assert_eq!(stored_gates(&script).await?, None);
        sleep_until(due - seconds(15.0)).await;
        assert_eq!(stored_gates(&script).await?, Some(38));
        for (at, gates) in [(2, 36), (4, 34)] {
            cancel(&script, groups[0], &[at]).await?;
            expect_reported(&script, gates, seconds(6.0)).await;
            assert_eq!(stored_gates(&script).await?, Some(gates));
        }
        Ok(())
    });
}

#[test]
fn a_partition_that_is_too_short_for_control_to_see_costs_no_diff() {
    for (before_s, length_s) in [(0.1, 2.0), (0.1, 3.5), (1.0, 3.5)] {
        run(1, 9, async move |script| {
            let (script, groups) = begin(script, 1, 20.0).await?;
            let end_ms = script.until(|_| true).await.rounds[0].terms.end_ms;
            let (owner, end) = (
                script.owner().await?,
                script.client.control().instant_of(end_ms),
            );
            sleep_until(end - seconds(before_s + 0.1)).await;
            script.cut(&[owner], &script.replicas(groups[0]).await?);
            cancel(&script, groups[0], &[0]).await?;
            sleep(seconds(length_s)).await;
            script.part(&[]);
            let last = ending(&script).await?;
            let found = (last.after.two_qubit, last.stale, last.incomplete);
            assert_eq!(found, (38, false, false), "{before_s}, {length_s}");
            Ok(())
        });
    }
}

#[test]
#[cfg(debug_assertions)]
fn a_result_is_not_final_for_as_long_as_no_steward_weighs_its_diffs() {
    use regraft_store::planted::{Bug, plant};

    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 10.0).await?;
        plant(Some(Bug::DropSelections));
        cancel(&script, groups[0], &[0]).await?;
        sleep_until(deadline(&script).await?).await;
        assert!(script.fetch_now("due").await?.circuits[0].stale);
        let job = remote::wait(&script.client, JOB, &standing()).await?;
        let cause = job.details.unwrap().remove(0).error.unwrap();
        assert!(cause.contains("do not weigh them"), "{cause}");
        plant(None);
        script.order_all(|world, _, id| world.kill(id)).await;
        let last = ending(&script).await?;
        let found = (last.after.two_qubit, last.stale, last.incomplete);
        assert_eq!(found, (38, false, false));
        Ok(())
    });
}

#[test]
fn a_stored_copy_that_is_false_does_not_become_the_final_result() {
    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 100.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        expect_reported(&script, 38, seconds(10.0)).await;
        script.fetch_now("true").await?;
        let input = script.until(|_| true).await.input.unwrap().files;
        let files = FileGroup::locate(&script.client, input.group).await?;
        let copy = Notes::from_iter(files.notes().await?).circuits[&0].best;
        let mut forged = files.result(copy.unwrap().files.manifest).await?;
        let text = String::from_utf8(files.read(&forged.circuit).await?)?;
        let kept = Vec::from_iter(text.lines().filter(|it| !it.starts_with("cx")));
        let mut writer = files.writer();
        forged.circuit = writer.add(kept.join("\n").as_bytes()).await?;
        writer.result(0, &forged, regraft_circuit::Cost::ZERO, false);
        writer.save().await?;
        assert_eq!(crate::pairs::end(&script).await?, (38, false));
        Ok(())
    });
}

/// Cuts each of `two` nodes off from all others.
async fn keep_the_halt_from(script: &Script, two: &[usize]) {
    // A silent cut would deliver the halt when it heals.
    let mut machines = Vec::new();
    for node in 0..=script.nodes {
        machines.push(script.order(node, |_, id| id).await);
    }
    for (&near, &far) in two
        .iter()
        .flat_map(|a| machines.iter().map(move |b| (a, b)))
    {
        if machines[near] != far {
            let cut = move |world: &mut World, id| world.set_cut(id, far, Some(Cut::Rejecting));
            script.order(near, cut).await;
        }
    }
}

/// Two replicas miss the halt. They begin a successor while the owner, who has gathered the region, waits for its files.
#[test]
fn a_result_has_the_diffs_of_a_successor_that_began_after_its_region_was_gathered() {
    run_apart(19, async |script| {
        let (script, groups) = begin(script, 1, 60.0).await?;
        let files = script.until(|_| true).await.input.unwrap().files.group;
        let (files, due) = (script.replicas(files).await?, deadline(&script).await?);
        let mut three = script.replicas(groups[0]).await?;
        ensure!(three.iter().all(|it| !files.contains(it)), MISPLACED);
        cancel(&script, groups[0], &[0]).await?;
        keep_owner_off(&script, &[&files[..], &three].concat()).await?;
        let (two, owner) = (three.split_off(3), script.owner().await?);
        let diff = crate::pairs::cancellation(&script, groups[0], 2).await?;
        sleep_until(due - seconds(15.0)).await;
        script.set_paused(&files, true);
        sleep(seconds(10.0)).await;
        keep_the_halt_from(&script, &two).await;
        sleep_until(due + seconds(2.0)).await;
        script.part(&three);
        sleep(seconds(40.0)).await;
        crate::pairs::save(&script, groups[0], &[diff]).await?;
        ensure!(script.owner().await? == owner, MISPLACED);
        script.set_paused(&files, false);
        sleep(seconds(30.0)).await;
        script.part(&[]);
        let last = ending(&script).await?;
        let found = (last.after.two_qubit, last.stale, last.incomplete);
        assert_eq!(found, (36, false, false));
        Ok(())
    });
}

#[test]
fn a_region_that_has_ended_confirms_no_diff_in_a_successor_that_missed_its_halt() {
    run(1, 9, async |script| {
        let (script, groups) = begin(script, 1, 20.0).await?;
        let (owner, leader) = (script.owner().await?, script.leader().await?);
        let mut three = script.replicas(groups[0]).await?;
        three.sort_by_key(|&it| (it != owner, it != leader));
        let two = three.split_off(3);
        let diff = crate::pairs::cancellation(&script, groups[0], 0).await?;
        sleep(seconds(1.0)).await;
        keep_the_halt_from(&script, &two).await;
        script.until(|it| it.ending.is_some()).await;
        script.part(&three);
        sleep(seconds(60.0)).await;
        let refusal = crate::pairs::save(&script, groups[0], &[diff]).await.err();
        let refusal = refusal.map(|it| it.to_string()).unwrap_or_default();
        assert!(refusal.contains("search has ended"), "{refusal:?}");
        Ok(())
    });
}

#[test]
fn pieces_that_every_node_gives_back_until_the_deadline_are_a_fault() {
    run(1, 5, async |script| {
        let worker = script.nodes;
        let mut paths = script
            .order_all(|world, node, _| block_staging(world, node))
            .await;
        paths.push((script.order(worker, move |world, _| block_staging(world, worker))).await);
        let recipe = regraft_owner::Recipe {
            max_whole: Some(500),
            ..Default::default()
        };
        script.submit_by(recipe, 20.0).await?;
        sleep(seconds(22.0)).await;
        paths.iter().try_for_each(std::fs::remove_file)?;
        let result = ending(&script).await?;
        assert!(result.fault.is_some(), "{result:?}");
        Ok(())
    });
}

#[test]
fn without_control_even_a_forced_run_replaces_no_cheaper_result() {
    run(1, 5, async |script| {
        let first = script.optimize(10.0, 1).await?.circuits.remove(0);
        let options = Options {
            inputs: vec![script.path("a.qasm")],
            out: script.path("out"),
            recipe: Default::default(),
            limit: Limit::Time(seconds(15.0)),
            threads: 2,
            from: None,
            rewrites: None,
            force: true,
        };
        script.set_paused(&[script.nodes], true);
        let strike = async {
            sleep(seconds(3.0)).await;
            script.set_paused(&[0, 1, 2], true);
        };
        let forced = remote::optimize(&script.client, (options, Default::default()), standing());
        let second = tokio::join!(forced, strike).0?.circuits.remove(0);
        assert!(
            second.kept && second.after.cost() == first.after.cost(),
            "{second:?}"
        );
        Ok(())
    });
}

/// One of five replicas is away when so many seconds are left, and so many others restart beside it. The circuit waits
/// until that one `is_back`, or else is removed.
fn restart_beside_an_absent_holder((left_s, restarted): (f64, usize), is_back: bool) {
    run(1, 5, async move |script| {
        let (script, groups) = begin(script, 1, 40.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        expect_reported(&script, 38, seconds(10.0)).await;
        let (due, owner) = (deadline(&script).await?, script.owner().await?);
        let others = Vec::from_iter((0..5).filter(|&it| it != owner));
        sleep_until(due - seconds(left_s)).await;
        script.part(&others[..1]);
        sleep(seconds(2.0)).await;
        for &node in &others[1..=restarted] {
            script.order(node, |world, id| world.kill(id)).await;
        }
        assert_eq!(expect_postponed(&script).await?.after.two_qubit, 38);
        assert!(due.elapsed() < seconds(20.0), "{:?}", due.elapsed());
        match is_back {
            true => script.part(&[]),
            false => remove_seated(&script, &others[..1]).await?,
        }
        let last = ending(&script).await?;
        let found = (last.after.two_qubit, last.stale, last.incomplete);
        assert_eq!(found, (38, false, false));
        Ok(())
    });
}

#[test]
fn stale_replicas_wait_for_the_holder_that_may_alone_have_a_diff() {
    for fault in [(30.0, 2), (9.0, 2), (9.0, 3)] {
        restart_beside_an_absent_holder(fault, true);
    }
}

#[test]
fn they_wait_no_longer_once_it_is_removed() {
    for fault in [(30.0, 2), (30.0, 3)] {
        restart_beside_an_absent_holder(fault, false);
    }
}
