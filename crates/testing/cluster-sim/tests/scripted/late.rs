//! Gain that a region saves while its round ends.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use regraft_control::Stage;
use regraft_diff::{GateId, Placed};
use regraft_store::{Batch, GroupId, Refusal, Request};
use tokio::time::{sleep, sleep_until};

use crate::losses::{lose, run_apart};
use crate::pairs::{begin, cancel, cancellation, end, expect_reported, in_round, save};
use crate::script::{JOB, Script, run, seconds};

/// An owner of a long job looks this seldom, and then reports.
const SOON: Duration = Duration::from_secs(8);

/// Runs `script` with so many seeds for which the first round takes its last diffs. With others they are refused.
fn run_in_time(seeds: usize, script: impl AsyncFn(Script) -> Result<()> + Copy + 'static) {
    thread_local!(static IS_REFUSED: Cell<bool> = const { Cell::new(false) });
    let is_in_time = |&seed: &u64| {
        run(seed, 5, async move |it| match script(it).await {
            Err(cause)
                if cause.downcast_ref() == Some(&regraft_node::Error::from(Refusal::Halted)) =>
            {
                IS_REFUSED.set(true);
                Ok(())
            }
            outcome => outcome,
        });
        !IS_REFUSED.take()
    };
    assert_eq!((1..60).filter(is_in_time).take(seeds).count(), seeds);
}

/// Pauses the owner once it has room for the next round, and is about to halt the first. Returns its node.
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

/// Saves `diffs` in their groups of the first round, at the last moment at which those take any. Returns the groups of
/// the second.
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
    run_in_time(4, async |script| {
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
        assert_eq!(start_of(&script, 2).await, 30);
        cancel(&script, second[0], &[8]).await?;
        expect_reported(&script, 28, SOON).await;
        assert_eq!(script.gained().await.rounds.len(), 2);
        assert_eq!(end(&script).await?, (28, false));
        Ok(())
    });
}

#[test]
fn a_successor_has_the_last_diffs_of_a_round_though_its_maker_could_not_check_them() {
    run_in_time(1, async |script| {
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
fn a_cut_waits_for_a_diff_whose_steward_is_silent() {
    run_in_time(1, async |script| {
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
        assert_eq!(start_of(&script, 2).await, 38);
        cancel(&script, second[1], &[0]).await?;
        expect_reported(&script, 36, 2 * SOON).await;
        assert_eq!(end(&script).await?, (36, false));
        Ok(())
    });
}

/// No region of a round that was cut from a pick of the second and third gate could take these `late` diffs, by
/// their regions and places.
fn expect_them_in_the_cut(late: &'static [(usize, u32)]) {
    run_in_time(1, async move |script| {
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
        let second = save_in_the_cut(&script, &diffs).await?;
        cancel(&script, second[0], &[0, 2]).await?;
        expect_reported(&script, 32, SOON).await;
        // Its successor must find the way too.
        script.set_paused(&[script.owner().await?], true);
        cancel(&script, second[1], &[0]).await?;
        expect_reported(&script, 30, 2 * SOON).await;
        assert_eq!(end(&script).await?, (30, false));
        Ok(())
    });
}

#[test]
fn a_late_diff_across_a_new_seam_counts_though_the_next_round_gains_more() {
    // The first region would keep 18 gates, and the new seam come after 26.
    expect_them_in_the_cut(&[(1, 7)]);
}

#[test]
fn late_diffs_that_evict_a_picked_one_count_though_the_next_round_gains_more() {
    expect_them_in_the_cut(&[(0, 0), (0, 2)]);
}

#[test]
fn a_round_is_searched_on_and_not_cut_until_its_holders_are_back() {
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

        let until_ms = script.until(|_| true).await.rounds[0].terms.until_ms;
        sleep_until(script.client.control().instant_of(until_ms + 40_000)).await;
        cancel(&script, first[0], &[0]).await?;
        expect_reported(&script, 38, SOON).await;
        assert_eq!(script.gained().await.rounds.len(), 1);
        script.part(&[]);
        script.set_paused(holders, false);
        assert_eq!(start_of(&script, 2).await, 36);
        assert_eq!(end(&script).await?, (36, false));
        Ok(())
    });
}

#[test]
fn a_diff_of_a_region_that_was_left_for_lack_of_any_replica_is_carried_on() {
    for has_successor in [false, true] {
        run_apart(12, async move |script| {
            let (script, first) = begin(script, 1, 200.0).await?;
            cancel(&script, first[0], &[0]).await?;
            let holders = script.replicas(first[0]).await?;
            let late = cancellation(&script, first[0], 4).await?;
            lose(&script, first[0]).await?;
            // Its owner does not hear of this one.
            let owner = script.owner().await?;
            script.set_paused(&[owner], true);
            script.set_paused(&holders, false);
            save(&script, first[0], &[late]).await?;
            script.set_paused(&holders, true);
            script.part(&holders);
            script.set_paused(&[owner], false);
            let second = in_round(&script, 2).await;
            assert_eq!(start_of(&script, 2).await, 38, "the diff is not late");
            cancel(&script, second[0], &[10, 12]).await?;
            expect_reported(&script, 34, SOON).await;
            sleep(seconds(10.0)).await;
            script.part(&[]);
            script.set_paused(&[owner], has_successor);
            script.set_paused(&holders, false);
            expect_reported(&script, 32, 4 * SOON).await;
            assert_eq!(end(&script).await?, (32, false));
            Ok(())
        });
    }
}
