//! Gain that a region saves beyond the pick that the next round is cut from.

use std::time::Duration;

use anyhow::Result;
use regraft_control::Stage;
use regraft_diff::{GateId, Placed};
use regraft_store::{Batch, GroupId, Request};
use tokio::time::{sleep, sleep_until};

use crate::pairs::{begin, cancel, cancellation, end, expect_reported, in_round, save};
use crate::script::{JOB, Script, run, seconds};

/// An owner of a long job looks this seldom, and then reports.
const SOON: Duration = Duration::from_secs(8);

/// Pauses the owner once it has cut the next round, which it has yet to commit. Returns its node.
async fn pause_in_the_cut(script: &Script) -> Result<usize> {
    let (control, owner) = (script.client.control(), script.owner().await?);
    let (job, circuit) = (control.job(JOB).await?.0, script.until(|_| true).await);
    sleep_until(control.instant_of(circuit.rounds[0].terms.until_ms)).await;
    let is_cut = async || {
        let groups = control.groups(job).await.unwrap_or_default();
        groups.iter().any(|it| it.stage == Stage::Placed)
    };
    while !is_cut().await {}
    script.set_paused(&[owner], true);
    Ok(owner)
}

/// Saves `diffs` in their groups of the first round, while the second is being cut. Returns the groups of that.
async fn save_in_the_cut(script: &Script, diffs: &[(GroupId, Placed)]) -> Result<Vec<GroupId>> {
    let mut batches = Vec::new();
    for (group, diff) in diffs {
        let batch = Batch::of_diffs([diff], |_| false).remove(0);
        batches.push((script.client.locate(*group).await?, batch));
    }
    let owner = pause_in_the_cut(script).await?;
    for (group, batch) in batches {
        script.client.save(&group, batch).await?;
    }
    script.set_paused(&[owner], false);
    Ok(in_round(script, 2).await)
}

/// What the roots of the round with this `number` cost.
async fn start_of(script: &Script, number: usize) -> i64 {
    let circuit = script.until(|it| it.rounds.len() >= number).await;
    circuit.rounds[number - 1]
        .new
        .iter()
        .map(|it| it.cost.two_qubit)
        .sum()
}

/// The diff that cancels the gates on either side of those that `inner` has.
fn around(inner: &Placed) -> Placed {
    let (first, last) = (inner.diff.consumed[0], inner.diff.consumed[1]);
    let consumed = [first.index - 1, last.index + 1].map(|index| GateId { index, ..first });
    Placed::new(
        inner.rewrite.clone(),
        consumed.into(),
        inner.made().collect(),
    )
}

#[test]
fn the_next_round_gets_the_diffs_that_were_confirmed_during_its_cut() {
    for seed in 1..=4 {
        run(seed, 5, async |script| {
            let (script, first) = begin(script, 2, 120.0).await?;
            let picked = cancellation(&script, first[0], 1).await?;
            save(&script, first[0], std::slice::from_ref(&picked)).await?;
            expect_reported(&script, 38, SOON).await;
            // Children of a picked diff and of a late one, and diffs that come to either side of the new seam.
            let late = cancellation(&script, first[1], 15).await?;
            let diffs = [
                (first[0], around(&picked)),
                (first[1], cancellation(&script, first[1], 0).await?),
                (first[1], late.clone()),
                (first[1], around(&late)),
            ];
            let second = save_in_the_cut(&script, &diffs).await?;
            assert_eq!(start_of(&script, 2).await, 38, "no diff is late");
            cancel(&script, second[0], &[8]).await?;
            expect_reported(&script, 28, SOON).await;
            assert_eq!(script.gained().await.rounds.len(), 2);
            assert_eq!(end(&script).await?, (28, false));
            Ok(())
        });
    }
}

#[test]
fn a_successor_carries_on_the_late_diffs_that_the_maker_of_its_round_has_not() {
    run(1, 5, async |script| {
        let (script, first) = begin(script, 2, 120.0).await?;
        let (owner, late) = (
            script.owner().await?,
            cancellation(&script, first[0], 0).await?,
        );
        script.fill_memory(owner);
        let second = save_in_the_cut(&script, &[(first[0], late)]).await?;
        cancel(&script, second[1], &[0]).await?;
        script.set_paused(&[owner], true);
        expect_reported(&script, 36, 2 * SOON).await;
        assert_eq!(end(&script).await?, (36, false));
        Ok(())
    });
}

#[test]
fn a_diff_that_is_not_weighed_in_time_for_a_cut_is_carried_on() {
    run(1, 5, async |script| {
        let (script, first) = begin(script, 2, 120.0).await?;
        let (group, replicas) = (
            script.client.locate(first[0]).await?,
            script.replicas(first[0]).await?,
        );
        let late = cancellation(&script, first[0], 0).await?;
        let owner = pause_in_the_cut(&script).await?;
        // The steward is silent from before the diff until the end.
        script.set_paused(&replicas[..1], true);
        script
            .client
            .save(&group, Batch::of_diffs([&late], |_| false).remove(0))
            .await?;
        script.set_paused(&[owner], false);
        let second = in_round(&script, 2).await;
        assert_eq!(start_of(&script, 2).await, 40, "the diff is not late");
        cancel(&script, second[1], &[0]).await?;
        expect_reported(&script, 36, 2 * SOON).await;
        assert_eq!(end(&script).await?, (36, false));
        Ok(())
    });
}

/// The second round cannot take these `late` diffs, by their regions and places, once its pick has cancelled the
/// second and third gate. They leave so many `gates`.
fn expect_a_round_from_the_first(late: &'static [(usize, u32)], gates: i64) {
    run(1, 5, async move |script| {
        let (script, first) = begin(script, 2, 120.0).await?;
        cancel(&script, first[0], &[1]).await?;
        expect_reported(&script, 38, SOON).await;
        let mut diffs = Vec::new();
        for &(region, at) in late {
            diffs.push((
                first[region],
                cancellation(&script, first[region], at).await?,
            ));
        }
        save_in_the_cut(&script, &diffs).await?;
        let third = in_round(&script, 3).await;
        assert_eq!(script.gained().await.rounds[2].parent, Some(1));
        assert_eq!(start_of(&script, 3).await, gates);
        cancel(&script, third[0], &[0]).await?;
        expect_reported(&script, gates - 2, SOON).await;
        // Its successor must find the way too.
        script.set_paused(&[script.owner().await?], true);
        cancel(&script, third[1], &[0]).await?;
        expect_reported(&script, gates - 4, 2 * SOON).await;
        assert_eq!(end(&script).await?, (gates - 4, false));
        Ok(())
    });
}

/// The first region keeps 18 gates, and the new seam comes after 26.
const ACROSS_THE_SEAM: (usize, u32) = (1, 7);

#[test]
fn the_search_goes_back_for_a_late_diff_that_lies_across_a_new_seam() {
    expect_a_round_from_the_first(&[ACROSS_THE_SEAM], 36);
}

#[test]
fn the_search_goes_back_for_late_diffs_that_evict_a_picked_one() {
    expect_a_round_from_the_first(&[(0, 0), (0, 2)], 36);
}

#[test]
#[should_panic(expected = "are reported, not 32")]
fn known_issue_a_late_diff_across_a_new_seam_is_left_out_once_the_next_round_gains_more() {
    run(1, 5, async |script| {
        let (script, first) = begin(script, 2, 120.0).await?;
        cancel(&script, first[0], &[1]).await?;
        let (group, at) = (first[ACROSS_THE_SEAM.0], ACROSS_THE_SEAM.1);
        let late = cancellation(&script, group, at).await?;
        let second = save_in_the_cut(&script, &[(group, late)]).await?;
        cancel(&script, second[0], &[0, 2]).await?;
        expect_reported(&script, 32, 3 * SOON).await;
        Ok(())
    });
}

#[test]
fn a_diff_whose_holders_are_back_only_after_later_rounds_is_carried_on() {
    for rounds in [2, 3] {
        run(1, 9, async move |script| {
            let (script, first) = begin(script, 2, 240.0).await?;
            let (owner, mut replicas) = (script.owner().await?, script.replicas(first[0]).await?);
            replicas.sort_by_key(|&it| it == owner);
            let (holders, others) = replicas.split_at(3);
            let late = cancellation(&script, first[0], 4).await?;
            let (group, batch) = (
                script.client.locate(first[0]).await?,
                Batch::of_diffs([&late], |_| false).remove(0),
            );
            script.part(&[others, &[owner]].concat());
            // A try at a replica that is cut off would arrive once the client reaches that again.
            let (holder, save) = (
                format!("n{}", holders[0]).parse().unwrap(),
                Request::Save(batch),
            );
            script.client.ask(&holder, group.id, save).await?;
            script.set_paused(holders, true);
            // Nothing that they have sent must arrive after all.
            script.part(holders);

            let mut gates = 40;
            for number in 2..=rounds {
                let regions = in_round(&script, number).await;
                assert_eq!(
                    start_of(&script, number).await,
                    gates,
                    "the diff is not late"
                );
                cancel(&script, regions[0], &[0]).await?;
                gates -= 2;
                expect_reported(&script, gates, SOON).await;
            }
            // Its group has gone to rest by then.
            sleep(seconds(10.0)).await;
            script.part(&[]);
            script.set_paused(holders, false);
            expect_reported(&script, gates - 2, 3 * SOON).await;
            assert_eq!(script.gained().await.rounds.len(), rounds);
            assert_eq!(end(&script).await?, (gates - 2, false));
            Ok(())
        });
    }
}
