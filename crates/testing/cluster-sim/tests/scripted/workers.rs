//! A node that only searches goes, and perhaps comes back.

use anyhow::Result;
use regraft_client::remote;
use regraft_control::{CircuitId, Command, Fence, NodeId};
use regraft_simulator::elapsed;
use tokio::time::{sleep, timeout};

use crate::script::{JOB, Script, run, seconds};

async fn worker(script: &Script) -> Result<Option<NodeId>> {
    let nodes = script.client.overview().await?.nodes;
    Ok(nodes.iter().find(|it| !it.1.profile.stores).map(|it| it.0))
}

/// Makes the worker the owner of the circuit.
async fn hand_to_worker(script: &Script) -> Result<NodeId> {
    let (epoch, node) = (script.gained().await.epoch, worker(script).await?.unwrap());
    let (job, _) = script.client.control().job(JOB).await?;
    let circuit = CircuitId { job, place: 0 };
    let assign = vec![Command::Assign(Fence { circuit, epoch }, node)];
    (script.nodes_client().control().propose(assign).await?).remove(0)?;
    Ok(node)
}

#[test]
fn a_worker_that_was_frozen_or_cut_off_is_forgotten_and_then_searches_again() {
    for is_frozen in [true, false] {
        run(1, 5, async move |script| {
            script.submit(100.0).await?;
            let first = hand_to_worker(&script).await?;
            match is_frozen {
                true => script.set_paused(&[script.nodes], true),
                false => script.part(&[script.nodes]),
            }
            sleep(seconds(6.0)).await;
            assert_eq!(worker(&script).await?, None);
            script.set_paused(&[script.nodes], false);
            script.part(&[]);
            sleep(seconds(10.0)).await;
            assert!(worker(&script).await?.is_some_and(|it| it != first));
            assert_eq!(remote::job(&script.client, JOB).await?.threads, 1);
            remote::stop(&script.client, JOB).await?;
            assert!(!script.fetch().await?.circuits[0].stale);
            Ok(())
        });
    }
}

#[test]
fn a_worker_with_notice_hands_its_circuit_on_before_its_silence_could_tell() {
    run(1, 5, async |script| {
        script.submit(100.0).await?;
        let node = hand_to_worker(&script).await?;
        sleep(seconds(2.0)).await;
        let began = elapsed();
        script.give_notice().await;
        (script.until(|it| it.owner.is_some_and(|it| it != node))).await;
        assert_eq!(worker(&script).await?, None);
        assert!(elapsed() < began + seconds(2.0));
        Ok(())
    });
}

#[test]
fn a_worker_with_notice_finishes_a_circuit_that_is_nearly_due() {
    run(1, 5, async |script| {
        script.submit(20.0).await?;
        let due = elapsed() + seconds(20.0);
        hand_to_worker(&script).await?;
        sleep(due - elapsed() - seconds(5.0)).await;
        let epoch = script.gained().await.epoch;
        script.give_notice().await;
        let circuit = script.gained().await;
        assert!(circuit.ending.is_some() && circuit.epoch <= epoch + 1);
        assert!(elapsed() < due + seconds(0.5));
        Ok(())
    });
}

#[test]
fn a_worker_with_notice_saves_its_gain_if_it_can_and_leaves_in_time_anyhow() {
    for is_healed in [true, false] {
        run(1, 5, async move |script| {
            script.submit(200.0).await?;
            script.gained().await;
            script.part(&[script.nodes]);
            sleep(seconds(30.0)).await;
            let (began, saved) = (elapsed(), script.gained().await.cost().unwrap());
            let heal = async {
                sleep(seconds(2.0)).await;
                is_healed.then(|| script.part(&[]));
            };
            tokio::join!(script.give_notice(), heal);
            assert!(elapsed() < began + seconds(20.0));
            remote::stop(&script.client, JOB).await?;
            let result = script.fetch().await?.circuits.remove(0);
            assert_eq!(result.after.cost() < saved, is_healed);
            Ok(())
        });
    }
}

#[test]
fn a_worker_that_reaches_all_replicas_but_the_steward_searches() {
    run(1, 5, async |script| {
        script.part(&[script.nodes]);
        script.submit(600.0).await?;
        let region = script.until(|it| !it.regions.is_empty()).await.regions[0];
        let steward = script.replicas(region).await?[0];
        script.part(&[]);
        script.cut(&[script.nodes], &[steward]);
        let gained = timeout(seconds(60.0), script.gained()).await;
        script.part(&[]);
        script.gained().await;
        assert!(gained.is_ok(), "nobody searches it");
        Ok(())
    });
}
