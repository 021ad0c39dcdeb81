//! Every copy of some part of the way to a circuit's best is lost, which is beyond the promises.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::time::Duration;

use anyhow::Result;
use regraft_client::remote::{self, BestReader, Named};
use regraft_simulator::Image;
use regraft_store::GroupId;

use crate::pairs::{begin, cancel, end, expect_reported, in_round};
use crate::script::{JOB, Script, run, seconds};

/// For a restart of all nodes, a new owner, and its look at what is lost.
const PATIENCE: Duration = Duration::from_secs(25);
/// Its first round lasts a minute, and its second two.
const TIME_S: f64 = 900.0;

/// The folder of each of a node's groups, by its ID.
fn groups_of(disk: &mut Image) -> &mut BTreeMap<OsString, Image> {
    fn entries(it: &mut Image) -> &mut BTreeMap<OsString, Image> {
        match it {
            Image::Folder(entries) => entries,
            Image::File(_) => panic!("it is no folder"),
        }
    }
    let enter = |it, name| entries(it).get_mut(OsStr::new(name)).unwrap();
    entries(["data", "groups"].into_iter().fold(disk, enter))
}

async fn copy_disks(script: &Script) -> Vec<Image> {
    script
        .order_all(|world, _, id| world.disk_image(id).unwrap())
        .await
}

/// Restarts all nodes at once, with the folders of `groups` as they are in `copies`, or else without them.
async fn restart(script: &Script, groups: &[GroupId], mut copies: Vec<Image>) {
    let names = Vec::from_iter(groups.iter().map(|it| OsString::from(it.to_string())));
    let restore = script.order_all(move |world, node, id| {
        let mut disk = world.disk_image(id).unwrap();
        for name in &names {
            groups_of(&mut disk).remove(name).unwrap();
            let copy = copies
                .get_mut(node)
                .and_then(|it| groups_of(it).remove_entry(name));
            groups_of(&mut disk).extend(copy);
        }
        world.roll_back_disk(id, &disk).unwrap();
    });
    restore.await;
}

/// What `store best` shows in a new process, and whether it calls that stale.
async fn read(script: &Script) -> (Option<i64>, bool) {
    let mut reader = BestReader::new(&script.client, Named::Cut(JOB.into(), 0), seconds(5.0));
    let reading = reader.read().await.0;
    (reading.cost.map(|it| it.two_qubit), reading.is_stale)
}

/// What is lost, once the first round has left 34 gates and the second 26.
#[derive(Clone, Copy)]
enum Loss {
    /// The logs of these regions of the second round.
    Roots(&'static [usize]),
    /// The pick of the first region. It goes back to before its second diff.
    Pick,
    /// That pick, in whose place its group has a selection with three diffs.
    PickForABetterOne,
    /// The logs of the first round.
    Parent,
}

/// After `loss`, the best is exactly the one of so many `gates` in the round `parent`, and the search goes on from it.
fn expect_what_is_left(loss: Loss, parent: u32, gates: i64) {
    run(1, 5, async move |script| {
        let (script, first) = begin(script, 2, TIME_S).await?;
        cancel(&script, first[0], &[0]).await?;
        expect_reported(&script, 38, PATIENCE).await;
        let mut copies = copy_disks(&script).await;
        if let Loss::PickForABetterOne = loss {
            cancel(&script, first[0], &[8, 12]).await?;
            expect_reported(&script, 34, PATIENCE).await;
            let earlier = std::mem::replace(&mut copies, copy_disks(&script).await);
            restart(&script, &first[..1], earlier).await;
            expect_reported(&script, 38, PATIENCE).await;
        }
        cancel(&script, first[0], &[4]).await?;
        cancel(&script, first[1], &[0]).await?;
        let second = in_round(&script, 2).await;
        cancel(&script, second[0], &[0, 2, 4, 6]).await?;
        expect_reported(&script, 26, PATIENCE).await;
        assert_eq!(read(&script).await, (Some(26), false));

        match loss {
            Loss::Roots(places) => {
                let lost = Vec::from_iter(places.iter().map(|&it| second[it]));
                restart(&script, &lost, Vec::new()).await
            }
            Loss::Pick | Loss::PickForABetterOne => restart(&script, &first[..1], copies).await,
            Loss::Parent => restart(&script, &first, Vec::new()).await,
        }
        expect_reported(&script, gates, PATIENCE).await;
        assert_eq!(read(&script).await, (Some(gates), true));
        expect_fetched(&script, "early", gates).await?;
        let (third, circuit) = (in_round(&script, 3).await, script.until(|_| true).await);
        assert_eq!(circuit.rounds[2].parent, Some(parent));

        restart(&script, &[], Vec::new()).await;
        script
            .until(|it| it.epoch > circuit.epoch && it.owner.is_some())
            .await;
        assert_eq!(read(&script).await, (Some(gates), true));
        cancel(&script, third[0], &[0]).await?;
        expect_reported(&script, gates - 2, PATIENCE).await;
        assert_eq!(end(&script).await?, (gates - 2, true));
        assert_eq!(read(&script).await, (Some(gates - 2), true));
        Ok(())
    });
}

async fn expect_fetched(script: &Script, out: &str, gates: i64) -> Result<()> {
    let result = script.fetch_now(out).await?.circuits.remove(0);
    assert_eq!((result.after.two_qubit, result.stale), (gates, true));
    Ok(())
}

#[test]
fn a_round_whose_roots_are_lost_gives_way_to_the_best_of_the_one_before() {
    expect_what_is_left(Loss::Roots(&[0, 1]), 1, 34);
}

#[test]
fn a_round_that_has_lost_one_root_gives_way_to_the_best_of_the_one_before() {
    expect_what_is_left(Loss::Roots(&[1]), 1, 34);
}

#[test]
fn a_round_whose_pick_is_lost_gives_way_to_what_is_left_of_the_one_before() {
    expect_what_is_left(Loss::Pick, 1, 36);
}

#[test]
fn a_better_selection_does_not_hide_that_a_pick_is_lost() {
    expect_what_is_left(Loss::PickForABetterOne, 1, 32);
}

#[test]
fn a_round_whose_parent_is_lost_gives_way_to_the_input() {
    expect_what_is_left(Loss::Parent, 0, 40);
}

#[test]
fn a_job_that_is_stopped_as_its_round_is_lost_ends_stale_at_the_best_of_the_one_before() {
    run(1, 5, async |script| {
        let (script, first) = begin(script, 2, 120.0).await?;
        cancel(&script, first[0], &[0]).await?;
        let second = in_round(&script, 2).await;
        cancel(&script, second[0], &[0]).await?;
        expect_reported(&script, 36, PATIENCE).await;
        restart(&script, &second, Vec::new()).await;
        remote::stop(&script.client, JOB).await?;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(result.stale && result.fault.is_some(), "{result:?}");
        assert_eq!(
            (result.after.two_qubit, read(&script).await),
            (38, (Some(38), true))
        );
        Ok(())
    });
}

#[test]
fn a_search_that_makes_up_for_a_lost_round_is_final() {
    run(1, 5, async |script| {
        let (script, _) = begin(script, 2, 120.0).await?;
        let second = in_round(&script, 2).await;
        cancel(&script, second[0], &[0]).await?;
        expect_reported(&script, 38, PATIENCE).await;
        restart(&script, &second, Vec::new()).await;
        cancel(&script, in_round(&script, 3).await[0], &[0, 2]).await?;
        expect_reported(&script, 36, PATIENCE).await;
        assert_eq!(read(&script).await, (Some(36), false));
        assert_eq!(end(&script).await?, (36, false));
        Ok(())
    });
}
