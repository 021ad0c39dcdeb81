//! Control is recovered from a log that lacks some of a running circuit's rounds. No worker searches.

use std::ffi::OsStr;

use anyhow::{Result, ensure};
use regraft_client::remote;
use regraft_control::{Circuit, CircuitId, Input, Split};
use regraft_owner::Recipe;
use regraft_simulator::Image;
use tokio::time::sleep;

use crate::pairs::{GATES, begin, cancel, circuit, end, expect_reported, in_round};
use crate::script::{JOB, Script, run, seconds};

/// Its first round lasts a minute, and its second two.
const TIME_S: f64 = 900.0;

/// Has control go on from the log of `laggard`, since all others have lost theirs.
async fn recover_from(script: &Script, laggard: usize) -> Result<()> {
    let outcomes = script.order_all(move |world, node, machine| {
        let mut image = world.disk_image(machine)?;
        if let Image::Folder(disk) = &mut image
            && let Some(Image::Folder(data)) = disk.get_mut(OsStr::new("data"))
            && node != laggard
        {
            data.remove(OsStr::new("control"));
        }
        world.roll_back_disk(machine, &image)
    });
    outcomes.await.into_iter().collect::<Result<()>>()?;
    script.part(&[]);
    sleep(seconds(10.0)).await;
    let client = script.client.with_patience(seconds(30.0));
    (client.recover_control(&format!("n{laggard}").parse().unwrap())).await?;
    Ok(())
}

/// The log ends when the job has so many `groups`: that of its files, and perhaps that of its region.
fn lose_first_round(groups: usize) {
    run(1, 5, async move |script| {
        let script = script.with_circuit(circuit(GATES));
        script.kill(script.nodes);
        let laggard = (script.leader().await? + 1) % script.nodes;
        let cut = async {
            let control = script.client.control();
            loop {
                if let Ok((key, job)) = control.job(JOB).await
                    && job.circuits[0].input.is_some()
                    && control.groups(key).await?.len() >= groups
                {
                    script.cut(&[laggard], &Vec::from_iter(0..script.nodes));
                    ensure!(job.circuits[0].rounds.is_empty(), "it is too late");
                    return Ok(());
                }
                sleep(seconds(0.001)).await;
            }
        };
        tokio::try_join!(script.submit_by(Recipe::default(), TIME_S), cut)?;
        let first = in_round(&script, 1).await;
        cancel(&script, first[0], &[0, 4]).await?;
        expect_reported(&script, 36, seconds(20.0)).await;
        recover_from(&script, laggard).await?;
        sleep(seconds(10.0)).await;
        assert_eq!(end(&script).await?, (36, false));
        Ok(())
    });
}

#[test]
fn the_diffs_of_a_round_count_though_a_recovery_has_lost_it() {
    lose_first_round(2);
}

#[test]
fn so_do_those_of_a_group_whose_placing_it_has_lost_too() {
    lose_first_round(1);
}

/// The log ends when the circuit is `known` so far, and control is recovered some seconds after it has had
/// these `pieces`.
fn lose_pieces(known: fn(&Circuit) -> bool, pieces: fn(&Split) -> bool) {
    run(1, 5, async move |script| {
        let laggard = (script.leader().await? + 1) % script.nodes;
        let cut = async {
            let control = script.client.control();
            while !(control.job(JOB).await).is_ok_and(|it| known(&it.1.circuits[0])) {
                sleep(seconds(0.001)).await;
            }
            script.cut(&[laggard], &Vec::from_iter(0..script.nodes));
            Ok(())
        };
        let recipe = Recipe {
            max_whole: Some(500),
            ..Recipe::default()
        };
        tokio::try_join!(script.submit_by(recipe, 120.0), cut)?;
        script.gained().await;
        let has_them = |it: &Circuit| it.split.as_ref().is_some_and(pieces);
        let places = script.until(has_them).await.pieces().to_vec();
        sleep(seconds(3.0)).await;
        script.kill(script.nodes);
        let (before, shown) = (inputs_of(&script, &places).await?, script.gained().await);
        ensure!(shown.ending.is_none(), "it is too late");
        recover_from(&script, laggard).await?;
        sleep(seconds(10.0)).await;
        remote::stop(&script.client, JOB).await?;
        let result = script.fetch().await?.circuits.remove(0);
        assert!(!result.stale && !result.incomplete, "{result:?}");
        assert!(result.after.two_qubit <= shown.cost().unwrap().two_qubit);
        assert_eq!(inputs_of(&script, &places).await?, before);
        Ok(())
    });
}

/// Those of the pieces at these `places` of the job.
async fn inputs_of(script: &Script, places: &[u32]) -> Result<Vec<Option<Input>>> {
    let control = script.client.control();
    let (job, mut inputs) = (control.job(JOB).await?.0, Vec::new());
    for &place in places {
        inputs.push((control.circuit(CircuitId { job, place }).await?.circuit).input);
    }
    Ok(inputs)
}

fn has_second_pieces(split: &Split) -> bool {
    split.places.len() > split.count as usize
}

#[test]
fn the_diffs_of_pieces_count_though_a_recovery_has_lost_them() {
    lose_pieces(|it| it.input.is_some(), |_| true);
}

#[test]
fn so_do_those_of_pieces_that_were_cut_from_their_results() {
    lose_pieces(|it| it.input.is_some(), has_second_pieces);
}

#[test]
fn so_they_do_if_it_has_lost_only_the_endings_of_the_first_ones() {
    lose_pieces(|it| it.best.is_some(), has_second_pieces);
}

#[test]
fn the_search_goes_on_in_a_later_round_that_a_recovery_has_lost() {
    run(1, 5, async |script| {
        let (script, first) = begin(script, 2, TIME_S).await?;
        let laggard = (script.leader().await? + 1) % script.nodes;
        sleep(seconds(1.0)).await;
        script.part(&[laggard]);
        cancel(&script, first[0], &[0]).await?;
        let second = in_round(&script, 2).await;
        cancel(&script, second[0], &[0, 2]).await?;
        expect_reported(&script, 34, seconds(20.0)).await;
        recover_from(&script, laggard).await?;
        expect_reported(&script, 34, seconds(30.0)).await;
        assert_eq!(in_round(&script, 2).await, second);
        cancel(&script, second[1], &[0]).await?;
        assert_eq!(end(&script).await?, (32, false));
        Ok(())
    });
}
