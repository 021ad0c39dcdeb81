//! A job is deleted, had back and purged, while one of its holders is away.

use regraft_client::remote;
use regraft_control::Fate;
use regraft_node::testing::purge_job;
use tokio::time::sleep;

use crate::script::{JOB, Script, run, seconds};

#[test]
fn a_job_comes_back_from_a_deletion_and_from_a_purge_that_one_holder_has_missed() {
    for seed in 0..3 {
        run(seed, 7, async |script: Script| {
            let (client, control) = (&script.client, script.client.control());
            script.submit(60.0).await?;
            let circuit = script.gained().await;
            remote::delete(client, JOB).await?;
            assert!(remote::undelete(client, JOB).await?);
            let first = script.fetch().await?.circuits.remove(0);
            assert!(!first.stale && Some(first.after.cost()) <= circuit.cost());

            let away = script.replicas(circuit.input.unwrap().files.group).await?[0];
            sleep(seconds(5.0)).await;
            script.part(&[away]);
            sleep(seconds(10.0)).await;
            remote::delete(client, JOB).await?;
            sleep(seconds(2.0)).await;
            purge_job(client, JOB).await;
            sleep(seconds(5.0)).await;
            assert!(remote::undelete(client, JOB).await.is_err());

            script.order(away, |world, id| world.kill(id)).await;
            script.part(&[]);
            while !matches!(control.fate(JOB).await?, Fate::Hidden(_)) {
                sleep(seconds(0.5)).await;
            }
            assert!(remote::undelete(client, JOB).await?);
            script.until(|it| it.cost().is_some()).await;
            let again = script.fetch_now("again").await?.circuits.remove(0);
            assert!(!again.stale && again.after.cost() == first.after.cost());
            while client.overview().await?.health.short_groups > 0 {
                sleep(seconds(0.5)).await;
            }
            Ok(())
        });
    }
}
