//! What an owner does about its own faults, and about those of its groups.

use std::path::PathBuf;

use regraft_client::remote::{self, CircuitState};
use regraft_control::{Circuit, CircuitId, Ending, Purpose};
use regraft_generate::Family;
use regraft_owner::{CouplingChoice, LayoutChoice, Recipe};
use regraft_report::StopReason;
use regraft_simulator::{World, elapsed};
use regraft_store::GroupId;
use tokio::time::{sleep, sleep_until, timeout};

use crate::absences::{ending, give_up};
use crate::losses::{lose, run_apart};
use crate::script::{JOB, run, seconds, standing};

#[test]
fn a_circuit_is_searched_on_though_all_five_replicas_of_a_group_die() {
    for regions in [1, 2] {
        run_apart(12, async move |script| {
            let strike = async {
                let circuit = script.gained().await;
                lose(&script, circuit.regions[0]).await?;
                script
                    .until(|it| it.best.as_ref().is_some_and(|it| it.rounds > 1))
                    .await;
                remote::stop(&script.client, JOB).await?;
                Ok(circuit.cost().unwrap())
            };
            let (report, reported) = tokio::try_join!(script.optimize(36_000.0, regions), strike)?;
            let result = &report.circuits[0];
            assert!(result.stale && result.after.cost() < reported);
            let first = script.gained().await.rounds[0].new[0].group;
            give_up(&script, &script.replicas(first).await?).await?;
            let last = ending(&script).await?;
            assert!(!last.stale && last.incomplete, "{last:?}");
            assert!(last.after.cost() <= result.after.cost());
            Ok(())
        });
    }
}

#[test]
fn workers_go_on_after_a_cut_that_fails_and_it_is_made_later() {
    run(1, 9, async |script| {
        let strike = async {
            let circuit = script.gained().await;
            let away = script.most_voters(&[script.owner().await?]);
            let terms = &circuit.rounds[0].terms;
            sleep_until(script.client.control().instant_of(terms.until_ms - 500)).await;
            script.set_paused(&away, true);
            // The old regions and then the new ones are waited for, up to 18 s in all.
            sleep(seconds(20.0)).await;
            script.set_paused(&away, false);
            sleep(seconds(6.0)).await;
            let threads = remote::job(&script.client, JOB).await?.threads;
            assert_eq!((script.gained().await.rounds.len(), threads), (1, 1));
            Ok(())
        };
        let (report, ()) = tokio::try_join!(script.optimize(70.0, 2), strike)?;
        assert_eq!(
            (report.circuits[0].stale, report.circuits[0].rounds),
            (false, 2)
        );
        Ok(())
    });
}

#[test]
fn the_timeline_has_the_gain_of_an_owner_that_was_replaced() {
    run(1, 5, async |script| {
        let began = elapsed();
        let strike = async {
            let has_gained = |it: &Circuit| {
                it.cost().map(|it| it.two_qubit) < it.first_cost().map(|it| it.two_qubit)
            };
            let reported = script.until(has_gained).await.cost().unwrap();
            sleep(seconds(5.0)).await;
            script.set_paused(&[script.owner().await?], true);
            Ok((reported.two_qubit, (elapsed() - began).as_secs_f64()))
        };
        let (report, (count, by_s)) = tokio::try_join!(script.optimize(30.0, 1), strike)?;
        let shows_it = report
            .timeline
            .iter()
            .any(|it| it.seconds <= by_s && it.two_qubit <= count);
        assert!(
            shows_it && !report.circuits[0].stale,
            "{count} by {by_s}: {:?}",
            report.timeline
        );
        Ok(())
    });
}

#[test]
fn a_successor_counts_the_gain_of_a_carried_layout_as_carried() {
    run(1, 5, async |script| {
        let script = script.with_family(Family::Routed);
        let recipe = || Recipe {
            layout: LayoutChoice::Free,
            coupling: CouplingChoice::All,
            ..Recipe::default()
        };
        script.submit_as("earlier", None, recipe(), 10.0).await?;
        sleep(seconds(11.0)).await;
        (script.submit_as(JOB, Some("earlier"), recipe(), 30.0)).await?;
        script.gained().await;
        script.set_paused(&[script.owner().await?], true);
        let result = script.fetch().await?.circuits.remove(0);
        let earlier = remote::job(&script.client, "earlier").await?;
        assert!(result.layout.unwrap().two_qubit < result.before.two_qubit);
        assert_eq!(result.carried, result.before.two_qubit - earlier.two_qubit);
        Ok(())
    });
}

#[test]
#[should_panic(expected = "it is searched cold")]
fn known_issue_a_circuit_in_pieces_carries_nothing() {
    run(1, 5, async |script| {
        let recipe = || Recipe {
            max_whole: Some(500),
            ..Recipe::default()
        };
        script.submit_as("earlier", None, recipe(), 30.0).await?;
        sleep(seconds(31.0)).await;
        let earlier = remote::job(&script.client, "earlier").await?;
        (script.submit_as(JOB, Some("earlier"), recipe(), 30.0)).await?;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(earlier.two_qubit < result.before.two_qubit, "{earlier:?}");
        assert!(result.carried > 0, "it is searched cold");
        Ok(())
    });
}

#[test]
#[cfg(debug_assertions)]
fn an_owners_panic_fails_its_circuit_and_no_node() {
    use regraft_store::planted::{Bug, plant};

    plant(Some(Bug::PanicInOwner));
    run(1, 5, async |script| {
        let report = script.optimize(10.0, 1).await?;
        assert!(
            report.failures[0].error.contains("a bug in its owner"),
            "{report:?}"
        );
        sleep(seconds(6.0)).await;
        let nodes = script.client.overview().await?.nodes;
        assert!(nodes.len() == 6 && nodes.iter().all(|it| it.1.is_up()));
        Ok(())
    });
    plant(None);
}

#[test]
fn a_submitted_job_whose_workers_die_after_its_first_gain_has_a_fault() {
    run(1, 5, async |script| {
        script.submit(60.0).await?;
        script.gained().await;
        script.set_paused(&[script.nodes], true);
        let result = script.fetch().await?.circuits.remove(0);
        let fault = result.fault.expect("nothing tells of the lost workers");
        assert!(
            fault.ends_with("has a search thread; control does not hear n5"),
            "{fault}"
        );
        let mut job = regraft_client::remote::job(&script.client, crate::script::JOB).await?;
        regraft_client::remote::add_faults(&script.client, &mut job).await;
        assert_eq!(job.details.unwrap()[0].fault, Some(fault));
        Ok(())
    });
}

#[test]
fn a_submitted_job_whose_workers_come_back_or_die_late_has_no_fault() {
    for (from_s, to_s) in [(10.0, 40.0), (40.0, 100.0)] {
        run(1, 5, async move |script| {
            script.submit(60.0).await?;
            let pause = async {
                sleep(seconds(from_s)).await;
                script.set_paused(&[script.nodes], true);
                sleep(seconds(to_s - from_s)).await;
                script.set_paused(&[script.nodes], false);
            };
            let result = tokio::join!(script.fetch(), pause).0?.circuits.remove(0);
            assert_eq!(result.fault, None);
            Ok(())
        });
    }
}

#[test]
fn a_successor_does_not_wait_for_a_search_that_has_ended() {
    for (min_gain, reason) in [
        (Some(1 << 40), StopReason::MinGain),
        (None, StopReason::Exhausted),
    ] {
        run(1, 9, async move |mut script| {
            if min_gain.is_none() {
                script = script.with_circuit(crate::pairs::circuit(40));
            }
            let recipe = Recipe {
                min_gain,
                ..Recipe::default()
            };
            script.set_paused(&[script.nodes], true);
            sleep(seconds(6.0)).await;
            script.submit_by(recipe, 3_600.0).await?;
            let circuit = script.until(|it| !it.regions.is_empty()).await;
            let (owner, client) = (script.owner().await?, &script.client);
            let (job, _) = client.control().job(JOB).await?;
            script.set_paused(&[script.nodes], false);
            let brief = || client.control().circuit(CircuitId { job, place: 0 });
            while !brief().await.is_ok_and(|it| it.early_end.is_some()) {}
            // With no worker, nothing else could end the search again.
            script.set_paused(&[owner, script.nodes], true);
            let ended = timeout(seconds(20.0), script.until(|it| it.ending.is_some())).await;
            assert!(ended.expect("the successor waits").epoch >= circuit.epoch + 2);
            let result = script.fetch().await?.circuits.remove(0);
            let found = (result.stopped, result.stale, result.incomplete);
            assert_eq!(found, (reason, false, false));
            assert!(min_gain.is_some() || result.after.two_qubit < result.before.two_qubit);
            Ok(())
        });
    }
}

/// Puts a file in the place of the folder in which `node` stages results, and returns its path.
pub fn block_staging(world: &World, node: usize) -> PathBuf {
    let path = (world.shared_folder()).join(format!("disks/n{node}/disk/data/staging"));
    let _only_an_owner_has_it = std::fs::remove_dir_all(&path);
    std::fs::write(&path, "").unwrap();
    path
}

#[test]
fn an_owner_that_cannot_create_its_result_gives_way_to_another() {
    run(1, 5, async |script| {
        script.submit(20.0).await?;
        let reported = script.gained().await.cost();
        let owner = script.owner().await?;
        (script.order(owner, move |world, _| block_staging(world, owner))).await;
        let result = ending(&script).await?;
        assert!(!result.stale && Some(result.after.cost()) <= reported);
        Ok(())
    });
}

#[test]
fn a_circuit_that_no_node_can_write_is_postponed_for_any_time_and_then_finished() {
    run(1, 5, async |script| {
        script.submit(20.0).await?;
        let (reported, worker) = (script.gained().await.cost(), script.nodes);
        (script.order(worker, move |world, _| block_staging(world, worker))).await;
        (script.order_all(|world, node, _| block_staging(world, node))).await;
        let expect_postponed = async || {
            sleep(seconds(40.0)).await;
            let job = remote::wait(&script.client, JOB, &standing()).await?;
            let circuit = job.details.unwrap().remove(0);
            assert_eq!(circuit.state, CircuitState::Postponed, "{circuit:?}");
            let cause = circuit.error.unwrap();
            assert!(cause.contains("its owner's disk has failed"), "{cause}");
            anyhow::Ok(())
        };
        expect_postponed().await?;

        // A blackout counts only up to the last deadline.
        (script.submit_as("long", None, Recipe::default(), 7_200.0)).await?;
        let blackout = |world: &mut World, node, machine| {
            world.cut_power(machine).unwrap();
            world.change_hardware(machine, |it| it.clock_lead = seconds(3_600.0));
            block_staging(world, node)
        };
        let paths = script.order_all(blackout).await;
        expect_postponed().await?;
        assert!(remote::job(&script.client, "long").await?.seconds_left < 3_600.0);
        paths.iter().try_for_each(std::fs::remove_file)?;
        let result = ending(&script).await?;
        assert!(!result.stale && Some(result.after.cost()) <= reported);
        Ok(())
    });
}

#[test]
fn a_circuit_whose_input_is_lost_fails_once_its_holders_are_given_up() {
    run(1, 12, async |script| {
        // An idle cluster would put the input on five of its nine voters.
        let (other, id) = (("other", "a"), GroupId([1; 16]));
        (script
            .client
            .found_unowned(other, id, Purpose::Files, 1 << 30))
        .await?;
        script.submit(20.0).await?;
        let files = script.gained().await.input.unwrap().files.group;
        let holders = script.replicas(files).await?;
        script.set_paused(&holders, true);
        sleep(seconds(40.0)).await;
        assert_eq!(script.gained().await.ending, None);
        give_up(&script, &holders).await?;
        let ending = script.until(|it| it.ending.is_some()).await.ending;
        assert!(
            matches!(&ending, Some(Ending::Failed(it)) if it.contains("is lost")),
            "{ending:?}"
        );
        Ok(())
    });
}
