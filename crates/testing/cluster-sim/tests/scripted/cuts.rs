//! What a cut does to the regions that it ends.

use regraft_client::remote;
use regraft_control::{Purpose, Stage};
use regraft_node::{Client, replica_bytes};
use regraft_owner::Recipe;
use regraft_runtime::time::Instant;
use regraft_store::GroupId;
use tokio::time::{sleep, sleep_until};

use crate::pairs;
use crate::script::{JOB, Script, run, seconds};

async fn submit(script: &Script, time_s: f64) -> anyhow::Result<()> {
    let recipe = Recipe {
        regions: Some(2),
        ..Recipe::default()
    };
    script.submit_by(recipe, time_s).await
}

/// Gives it to the job `others`.
async fn take_all_room(client: &Client) {
    let mut ids = (1..).map(|it: u128| GroupId(it.to_le_bytes()));
    for bytes in (0..40).rev().map(|power| 1 << power) {
        let mut claim =
            || client.found_unowned(("others", "a"), ids.next().unwrap(), Purpose::Bare, bytes);
        while claim().await.is_ok() {}
    }
}

async fn expect_no_halt(client: &Client, regions: &[GroupId]) -> anyhow::Result<()> {
    for &region in regions {
        for node in client.locate(region).await?.replicas {
            assert!(!client.group_status(&node, region).await?.stats.is_halting);
        }
    }
    Ok(())
}

#[test]
fn a_cut_that_finds_no_room_halts_nothing_and_is_made_once_there_is_some() {
    run(1, 5, async |script| {
        submit(&script, 120.0).await?;
        let (client, circuit) = (&script.client, script.gained().await);
        take_all_room(client).await;
        let until = client
            .control()
            .instant_of(circuit.rounds[0].terms.until_ms);
        assert!(Instant::now() < until, "the cut came first");
        sleep_until(until + seconds(15.0)).await;
        let threads = remote::job(client, JOB).await?.threads;
        assert_eq!((script.gained().await.rounds.len(), threads), (1, 1));
        expect_no_halt(client, &circuit.regions).await?;

        remote::delete(client, "others").await?;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(!result.stale && result.rounds > 1, "{result:?}");
        Ok(())
    });
}

#[test]
fn a_cut_with_room_for_only_one_of_its_regions_gives_that_back_and_halts_nothing() {
    run(1, 5, async |script| {
        let (script, first) = pairs::begin(script, 2, 120.0).await?;
        let (client, job) = (&script.client, script.client.control().job(JOB).await?.0);
        // The next regions have 28 and 12 gates.
        let room = replica_bytes(&pairs::circuit(28));
        let claim =
            |job, id| client.found_unowned((job, "a"), GroupId([id; 16]), Purpose::Bare, room);
        claim("placeholder", 255).await?;
        take_all_room(client).await;
        remote::delete(client, "placeholder").await?;

        let placed = async || {
            let groups = client.control().groups(job).await.unwrap();
            groups.iter().filter(|it| it.stage == Stage::Placed).count()
        };
        while placed().await == 0 {
            sleep(seconds(0.1)).await;
        }
        assert!(
            claim("others", 254)
                .await
                .is_err_and(|it| it.lacks_memory())
        );
        let began = Instant::now();
        while claim("others", 254).await.is_err() {
            assert!(
                began.elapsed() < seconds(10.0),
                "the room is not given back"
            );
            assert!(placed().await <= 1);
            sleep(seconds(0.1)).await;
        }
        assert_eq!(
            (placed().await, script.until(|_| true).await.rounds.len()),
            (0, 1)
        );
        expect_no_halt(client, &first).await?;

        remote::delete(client, "others").await?;
        script.until(|it| it.rounds.len() > 1).await;
        Ok(())
    });
}
