//! Replicas whose logs are whole go on, whatever becomes of their generations.

use std::ffi::OsStr;

use anyhow::{Result, ensure};
use regraft_control::{Command, Purpose, Seating};
use regraft_runtime::time::Instant;
use regraft_simulator::Image;
use regraft_store::{GroupId, Input};
use tokio::time::sleep;

use crate::pairs::{cancel, circuit};
use crate::script::{Script, run, seconds};

/// A bare group with one diff.
async fn create(script: &Script, salt: u8) -> Result<GroupId> {
    let input = Input {
        library: regraft_job::builtin::checker().library(),
        circuit: &circuit(8),
        frame: &[],
        coupling: None,
    };
    let (client, (id, batches)) = (&script.client, input.pack([salt; 16]));
    let name = salt.to_string();
    let group = (client.found_unowned(("bare", &name), id, Purpose::Bare, 1)).await?;
    client.save_input(&group, batches).await?;
    client.attest(id, None).await?;
    cancel(script, id, &[0]).await?;
    Ok(id)
}

/// Such a group, of which the leader holds no seat.
async fn create_apart(script: &Script) -> Result<(GroupId, Vec<usize>)> {
    let leader = script.leader().await?;
    for salt in 0.. {
        let id = create(script, salt).await?;
        let holders = script.replicas(id).await?;
        if !holders.contains(&leader) {
            return Ok((id, holders));
        }
    }
    unreachable!()
}

/// Restarts all nodes without these files of their data folders.
async fn lose(script: &Script, names: &'static [&str]) -> Result<()> {
    let outcomes = script.order_all(move |world, _, machine| {
        let mut image = world.disk_image(machine)?;
        if let Image::Folder(disk) = &mut image
            && let Some(Image::Folder(data)) = disk.get_mut(OsStr::new("data"))
        {
            data.retain(|name, _| names.iter().all(|it| name != it));
        }
        world.roll_back_disk(machine, &image)
    });
    outcomes.await.into_iter().collect()
}

/// Waits until every replica has caught up with so many `diffs`, and control doubts none.
async fn await_whole(script: &Script, id: GroupId, diffs: u64) -> Result<Seating> {
    let (client, began) = (&script.client, Instant::now());
    loop {
        sleep(seconds(1.0)).await;
        ensure!(began.elapsed() < seconds(60.0), "it does not catch up");
        let seats = client.control().seats(&[id]).await.unwrap_or_default();
        let Some(seating) = seats.into_iter().flatten().next() else {
            continue;
        };
        let mut is_whole = !seating.may_lack_saved;
        for seat in &seating.seats {
            let status = client.status(&seat.name.parse().unwrap()).await.ok();
            let status = status.and_then(|it| it.group(id).copied());
            is_whole &= seat.is_serving
                && status.is_some_and(|it| it.is_caught_up() && it.stats.saved == diffs);
        }
        if is_whole {
            return Ok(seating);
        }
    }
}

async fn recover(script: &Script) -> Result<()> {
    let control = script.client.control();
    control
        .propose(vec![Command::Recover(1)])
        .await?
        .remove(0)?;
    Ok(())
}

#[test]
fn five_folders_that_replace_themselves_catch_up_with_all_that_they_had() {
    run(1, 5, async |script| {
        let id = create(&script, 0).await?;
        lose(&script, &["member", "folder"]).await?;
        let seating = await_whole(&script, id, 1).await?;
        ensure!(seating.seats.iter().all(|it| it.generation > 0));
        cancel(&script, id, &[2]).await
    });
}

#[test]
fn a_folder_that_has_lost_its_file_member_is_no_replacement() {
    run(1, 5, async |script| {
        let id = create(&script, 0).await?;
        lose(&script, &["member"]).await?;
        let seating = await_whole(&script, id, 1).await?;
        ensure!(seating.seats.iter().all(|it| it.generation == 0));
        Ok(())
    });
}

#[test]
fn three_holders_go_on_saving_though_one_hears_of_a_recovery_from_its_peers() {
    run(1, 9, async |script| {
        let (id, holders) = create_apart(&script).await?;
        holders[3..].iter().for_each(|&it| script.kill(it));
        let others = Vec::from_iter((0..script.nodes).filter(|it| !holders.contains(it)));
        script.cut(&holders[..1], &others);
        sleep(seconds(0.1)).await;
        recover(&script).await?;
        sleep(seconds(1.0)).await;
        script.part(&[]);
        cancel(&script, id, &[2]).await
    });
}

#[test]
fn three_stale_holders_go_on_saving_after_a_recovery_and_stay_stale() {
    run(1, 9, async |script| {
        let (id, holders) = create_apart(&script).await?;
        script.kill(holders[4]);
        for &node in &holders[..4] {
            script.order(node, |world, it| world.kill(it)).await;
        }
        cancel(&script, id, &[2]).await?;
        sleep(seconds(1.0)).await;
        script.kill(holders[3]);
        recover(&script).await?;
        sleep(seconds(1.0)).await;
        cancel(&script, id, &[4]).await?;
        let name = format!("n{}", holders[0]).parse().unwrap();
        let status = script.client.status(&name).await?;
        let is_stale = |it: &regraft_node::GroupStatus| it.stale && it.stats.generations.0[0] > 1;
        ensure!(status.group(id).is_some_and(is_stale), "{status:?}");
        Ok(())
    });
}

/// Two or one of five machines die, and are removed.
#[test]
fn the_holders_that_are_left_catch_up_after_a_restart_without_those_that_were_removed() {
    for left in [3, 4] {
        run(1, 5, async move |script| {
            let (id, client) = (create(&script, 0).await?, &script.client);
            for node in left..5 {
                script.kill(node);
                sleep(seconds(15.0)).await;
                let members = client.overview().await?.nodes;
                let mut members = members.iter();
                let (node, dead) =
                    (members.find(|it| it.1.profile.name == format!("n{node}"))).unwrap();
                let removal = vec![Command::Drain(*node, dead.starts), Command::Remove(*node)];
                let outcomes = client.control().propose(removal).await?;
                ensure!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
            }
            sleep(seconds(10.0)).await;
            for node in 0..left {
                script.order(node, |world, it| world.kill(it)).await;
            }
            sleep(seconds(50.0)).await;
            cancel(&script, id, &[2]).await?;
            let best = script.best(&client.locate(id).await?).await?;
            ensure!((best.cost.map(|it| it.two_qubit), best.is_stale) == (Some(4), false));
            Ok(())
        });
    }
}
