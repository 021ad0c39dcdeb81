//! `optimize` ends by its time with the gain that is in reach, and the final result is no worse than that.

use regraft_control::{CircuitId, Command};
use regraft_report::StopReason;
use regraft_runtime::time::Instant;
use tokio::time::sleep_until;

use crate::script::{JOB, run, seconds};

const TIME_S: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Owner,
    Control,
    /// Most replicas of the files, and of the region.
    Files,
    Region,
    Client,
}

/// Cuts the `victim` off when so many seconds are left.
fn lose(victim: Victim, left_s: f64) {
    run(
        left_s.to_bits(),
        if victim == Victim::Control { 9 } else { 7 },
        async move |script| {
            let end = Instant::now() + seconds(TIME_S);
            let strike = async {
                let circuit = script.gained().await;
                let region = script.replicas(circuit.regions[0]).await?;
                let side = match victim {
                    Victim::Owner => vec![script.owner().await?],
                    Victim::Control => script.most_voters(&region[..1]),
                    Victim::Files => {
                        script.replicas(circuit.input.unwrap().files.group).await?[..3].to_vec()
                    }
                    Victim::Region => region[..3].to_vec(),
                    Victim::Client => vec![script.nodes + 1],
                };
                sleep_until(end - seconds(left_s)).await;
                let reported = script.gained().await.cost().unwrap();
                script.part(&side);
                Ok(reported)
            };
            let (report, reported) = tokio::try_join!(script.optimize(TIME_S, 1), strike)?;
            let (written, late) = (&report.circuits[0], Instant::now().duration_since(end));
            assert!(late.is_zero(), "{left_s}: it is {late:?} late");
            if victim == Victim::Client {
                assert!(
                    written.stale
                        && written
                            .fault
                            .as_ref()
                            .unwrap()
                            .contains("regraft fetch job")
                );
            } else {
                assert!(
                    written.fault.is_none() && written.after.cost() <= reported,
                    "{left_s}: {written:?}"
                );
            }
            script.part(&[]);
            let fetched = &script.fetch().await?.circuits[0];
            assert!(
                !fetched.stale && !written.kept && fetched.after.cost() <= written.after.cost(),
                "{left_s}: {:?}",
                [written, fetched].map(|it| (it.after.cost(), it.stale))
            );
            Ok(())
        },
    );
}

fn lose_early_and_late(victim: Victim) {
    [4.5, 1.5]
        .into_iter()
        .for_each(|left_s| lose(victim, left_s));
}

#[test]
fn a_job_is_on_time_though_control_is_slow_to_accept_it() {
    run(1, 5, async |script| {
        let (began, away) = (Instant::now(), [0, 1, 2]);
        script.set_paused(&away, true);
        let resume = async {
            sleep_until(began + seconds(5.0)).await;
            script.set_paused(&away, false);
        };
        tokio::join!(script.submit(20.0), resume).0?;
        let circuit = script.until(|it| it.ending.is_some()).await;
        assert!(began.elapsed() < seconds(20.0), "{:?}", began.elapsed());
        assert!(circuit.cost().unwrap() < circuit.first_cost().unwrap());
        Ok(())
    });
}

#[test]
fn a_short_job_on_far_machines_is_final_and_on_time() {
    for (round_trip_s, time_s) in [(0.03, 8.0), (0.1, 12.0), (0.2, 20.0), (0.3, 30.0)] {
        run(1, 6, async move |script| {
            (script.order(0, move |world, _| world.set_distance(seconds(round_trip_s)))).await;
            let (script, began) = (script.reconnected()?, Instant::now());
            let written = script.optimize(time_s, 1).await?.circuits.remove(0);
            let took_s = began.elapsed().as_secs_f64();
            assert!(took_s <= time_s, "{round_trip_s}: {took_s}");
            assert!(
                !written.stale && written.after.cost() < written.before.cost(),
                "{round_trip_s}: {written:?}"
            );
            Ok(())
        });
    }
}

#[test]
fn far_machines_are_not_blamed_for_a_job_that_is_too_short_for_them() {
    for seed in 1..=3 {
        run(seed, 6, async |script| {
            (script.order(0, |world, _| world.set_distance(seconds(0.2)))).await;
            sleep_until(Instant::now() + seconds(2.0)).await;
            let (script, began) = (script.reconnected()?, Instant::now());
            let written = script.optimize(TIME_S, 1).await?.circuits.remove(0);
            assert!(began.elapsed() <= seconds(TIME_S), "{:?}", began.elapsed());
            assert_eq!(written.fault, None);
            Ok(())
        });
    }
}

#[test]
fn the_owner_is_lost_in_the_last_seconds() {
    lose_early_and_late(Victim::Owner);
}

#[test]
fn control_is_lost_in_the_last_seconds() {
    lose_early_and_late(Victim::Control);
}

#[test]
fn the_files_lose_their_majority_in_the_last_seconds() {
    lose_early_and_late(Victim::Files);
}

#[test]
fn the_region_loses_its_majority_in_the_last_seconds() {
    lose_early_and_late(Victim::Region);
}

#[test]
fn the_client_is_cut_off_in_its_last_seconds() {
    lose_early_and_late(Victim::Client);
}

#[test]
fn a_client_that_gets_no_processor_in_its_last_seconds_still_writes_the_gain_of_a_late_owner() {
    run(1, 7, async |script| {
        let end = Instant::now() + seconds(TIME_S);
        let strike = async {
            let circuit = script.gained().await;
            let files = script.replicas(circuit.input.unwrap().files.group).await?;
            sleep_until(end - seconds(4.5)).await;
            script.part(&files[..3]);
            sleep_until(end - seconds(1.0)).await;
            script.starve(seconds(1.2));
            Ok(circuit.cost().unwrap())
        };
        let (report, reported) = tokio::try_join!(script.optimize(TIME_S, 1), strike)?;
        let (written, late) = (&report.circuits[0], Instant::now().duration_since(end));
        assert_eq!(written.fault, None);
        assert!(written.stale && written.after.cost() <= reported);
        assert!(late < seconds(0.7), "{late:?}");
        Ok(())
    });
}

#[test]
fn a_circuit_that_hears_late_of_its_deadline_is_not_called_interrupted() {
    run(1, 5, async |script| {
        script.submit(60.0).await?;
        script.gained().await;
        let control = script.client.control();
        let (job, place) = (control.job(JOB).await?.0, 0);
        let due = Command::Due(CircuitId { job, place }, control.now_ms());
        control.propose(vec![due]).await?;
        assert_eq!(
            script.fetch().await?.circuits[0].stopped,
            StopReason::Deadline
        );
        Ok(())
    });
}

#[test]
fn a_punctual_client_does_not_wait_past_its_time_for_gain_that_is_out_of_reach() {
    run(1, 9, async |script| {
        let end = Instant::now() + seconds(TIME_S);
        let strike = async {
            let circuit = script.until(|it| !it.regions.is_empty()).await;
            let (owner, mut side) = (
                script.owner().await?,
                script.replicas(circuit.regions[0]).await?,
            );
            side.retain(|&it| it != owner);
            // The one replica that will answer has none of the gain.
            script.part(&[side.pop().unwrap()]);
            script.gained().await;
            sleep_until(end - seconds(1.5)).await;
            side.push(owner);
            script.part(&side);
            Ok(())
        };
        let (report, ()) = tokio::try_join!(script.optimize(TIME_S, 1), strike)?;
        let (written, late) = (&report.circuits[0], Instant::now().duration_since(end));
        assert!(late.is_zero(), "it is {late:?} late");
        assert!(written.stale && written.fault.is_some(), "{written:?}");
        Ok(())
    });
}

#[test]
fn a_region_that_cannot_save_from_before_the_middle_is_a_fault_and_is_final_once_it_can() {
    run(1, 12, async |script| {
        let strike = async {
            let circuit = script.until(|it| !it.regions.is_empty()).await;
            let files = script.replicas(circuit.input.unwrap().files.group).await?;
            let (mut silent, owner) = (
                script.replicas(circuit.regions[0]).await?,
                script.owner().await?,
            );
            silent.retain(|&it| it != owner);
            silent.sort_by_key(|it| files.contains(it));
            script.gained().await;
            script.set_paused(&silent[..3], true);
            Ok(())
        };
        let (report, ()) = tokio::try_join!(script.optimize(TIME_S, 1), strike)?;
        let written = &report.circuits[0];
        let fault = written.fault.clone().unwrap_or_default();
        assert!(written.stale && written.after.cost() < written.before.cost());
        assert!(fault.contains("too few replicas can save"), "{fault}");
        script.set_paused(&Vec::from_iter(0..script.nodes), false);
        let last = crate::absences::ending(&script).await?;
        assert!(!last.stale && !last.incomplete, "{last:?}");
        assert!(last.after.cost() <= written.after.cost());
        Ok(())
    });
}

/// Pauses three of five nodes so many seconds into a job of 20.
fn lose_most_nodes(at_s: f64, is_fault: bool) {
    run(1, 5, async move |script| {
        let began = Instant::now();
        let strike = async {
            let reported = script.gained().await.cost().unwrap();
            assert!(began.elapsed() < seconds(at_s));
            sleep_until(began + seconds(at_s)).await;
            script.set_paused(&[0, 1, 2], true);
            Ok(reported)
        };
        let (report, reported) = tokio::try_join!(script.optimize(20.0, 2), strike)?;
        let written = &report.circuits[0];
        assert!(began.elapsed() <= seconds(20.0), "{:?}", began.elapsed());
        assert!(written.stale);
        assert!(
            written.after.cost() <= reported,
            "the reported best is not written"
        );
        assert_eq!(written.fault.is_some(), is_fault, "{at_s}: {written:?}");
        Ok(())
    });
}

#[test]
fn the_loss_of_most_nodes_is_a_fault_only_before_the_middle_and_costs_no_reported_gain() {
    for (at_s, is_fault) in [(4.0, true), (8.0, true), (9.5, false)] {
        lose_most_nodes(at_s, is_fault);
    }
}

#[test]
fn a_cut_circuit_has_its_gain_though_most_nodes_fall_silent_in_the_last_seconds() {
    for at_s in [15.0, 16.0, 17.0] {
        lose_most_nodes(at_s, false);
    }
}

#[test]
fn a_cluster_that_fails_twice_as_a_job_begins_is_blamed_and_not_the_time() {
    thread_local!(static HAS_FAILED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    // One of these moments lies between the two requests with which a job begins.
    let fails = |turn: u32| {
        run(1, 5, async move |script| {
            (script.order(0, |world, _| world.set_distance(seconds(0.2)))).await;
            let (client, began) = ([script.nodes + 1], Instant::now());
            script.part(&client);
            let strike = async {
                sleep_until(began + seconds(9.0)).await;
                script.part(&[]);
                sleep_until(began + seconds(9.0 + 0.1 * f64::from(turn))).await;
                script.part(&client);
            };
            if let (Err(error), ()) = tokio::join!(script.optimize(17.0, 1), strike) {
                let said = format!("{error:#}");
                assert!(said.contains("cannot reach the cluster"), "{said}");
                HAS_FAILED.set(began.elapsed() >= seconds(17.0));
            }
            Ok(())
        });
        HAS_FAILED.take()
    };
    assert!((1..40).any(fails));
}
