//! What a cut does to the regions that it ends.

use regraft_client::remote;
use regraft_control::{Purpose, Stage};
use regraft_owner::Recipe;
use regraft_owner::weighing::weighed_best;
use regraft_store::GroupId;
use tokio::time::{sleep, sleep_until};

use crate::script::{JOB, Script, run, seconds};

async fn submit(script: &Script, time_s: f64) -> anyhow::Result<()> {
    let recipe = Recipe {
        regions: Some(2),
        ..Recipe::default()
    };
    script.submit_by(recipe, time_s).await
}

#[test]
fn a_cut_that_finds_no_room_halts_nothing_and_is_made_once_there_is_some() {
    run(1, 5, async |script| {
        submit(&script, 120.0).await?;
        let (client, circuit) = (&script.client, script.gained().await);
        let mut ids = (1..).map(|it: u128| GroupId(it.to_le_bytes()));
        for bytes in (0..40).rev().map(|power| 1 << power) {
            let mut claim =
                || client.found_unowned(("others", "a"), ids.next().unwrap(), Purpose::Bare, bytes);
            while claim().await.is_ok() {}
        }
        let until = client
            .control()
            .instant_of(circuit.rounds[0].terms.until_ms);
        assert!(
            regraft_runtime::time::Instant::now() < until,
            "the cut came first"
        );
        sleep_until(until + seconds(15.0)).await;
        let threads = remote::job(client, JOB).await?.threads;
        assert_eq!((script.gained().await.rounds.len(), threads), (1, 1));
        for &region in &circuit.regions {
            for node in client.locate(region).await?.replicas {
                assert!(!client.group_status(&node, region).await?.stats.is_halting);
            }
        }

        remote::delete(client, "others").await?;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(!result.stale && result.rounds > 1, "{result:?}");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the next round lacks a diff that was confirmed")]
fn known_issue_a_diff_that_is_confirmed_during_a_cut_is_not_in_the_next_round() {
    // Whether the paused worker holds any gain depends on the seed.
    (1..=8).for_each(expect_late_diffs_in_the_next_round);
}

fn expect_late_diffs_in_the_next_round(seed: u64) {
    run(seed, 5, async |script| {
        submit(&script, 40.0).await?;
        let (client, searcher) = (&script.client, [script.nodes]);
        let first = script.gained().await.rounds.remove(0);
        let (job, owner) = (client.control().job(JOB).await?.0, script.owner().await?);
        // The worker is late with its last diffs, and then the owner with its round.
        sleep_until(client.control().instant_of(first.terms.until_ms - 300)).await;
        script.set_paused(&searcher, true);
        let is_cut = async || {
            let groups = client.control().groups(job).await.unwrap_or_default();
            groups.iter().any(|it| it.stage == Stage::Placed)
        };
        while !is_cut().await {}
        script.set_paused(&[owner], true);
        script.set_paused(&searcher, false);
        sleep(seconds(2.5)).await;
        script.set_paused(&[owner], false);

        let second = script
            .until(|it| it.rounds.len() > 1)
            .await
            .rounds
            .remove(1);
        for (group, pick) in second.old {
            let (group, patience) = (client.locate(group).await?, Some(seconds(10.0)));
            let best = weighed_best(client, &group, pick, patience).await?.rank;
            let [best, pick] = [best, pick].map(|it| it.map(|it| it.cost));
            assert_eq!(best, pick, "the next round lacks a diff that was confirmed");
        }
        Ok(())
    });
}
