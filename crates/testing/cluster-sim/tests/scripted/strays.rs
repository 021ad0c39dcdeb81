//! Logs that an old disk brings back after control has abandoned their group.

use anyhow::{Result, ensure};
use regraft_circuit::Circuit;
use regraft_control::{CircuitId, Command, Fence, NewGroup, Purpose};
use regraft_store::Input;
use tokio::time::sleep;

use crate::pairs;
use crate::script::{JOB, Script, run, seconds};

/// So many `holders` go back to before the group's end. The first may have lost its disk since its own snapshot.
async fn bring_back(script: Script, holders: usize, is_first_replaced: bool) -> Result<()> {
    script.submit(200.0).await?;
    let (epoch, owner) = (script.gained().await.epoch, script.nodes_client());
    let job = script.client.control().job(JOB).await?.0;
    let circuit = CircuitId { job, place: 0 };
    let input = Input {
        library: regraft_job::builtin::checker().library(),
        circuit: &Circuit::new(2),
        frame: &[],
        coupling: None,
    };
    let (fence, (id, batches)) = (Fence { circuit, epoch }, input.pack([0; 16]));
    let group = NewGroup {
        id,
        job,
        name: "unused".into(),
        purpose: Purpose::Region(fence),
        bytes: 1,
    };
    let group = owner.found(group).await?;
    owner.save_input(&group, batches).await?;
    let names = group.replicas;
    let (nodes, mut snapshots) = (script.replicas(id).await?, Vec::new());
    for &node in &nodes[..holders] {
        sleep(seconds(6.0)).await;
        snapshots.push(script.order(node, |world, it| world.disk_image(it)).await?);
        if is_first_replaced && node == nodes[0] {
            (script.order(node, |world, it| {
                world.replace_disk(it, &Default::default())
            }))
            .await?;
        }
    }
    let abandon = vec![Command::Abandon(fence, id)];
    owner.control().propose(abandon).await?.remove(0)?;
    sleep(seconds(3.0)).await;
    for (&node, old) in nodes.iter().zip(snapshots) {
        (script.order(node, move |world, it| world.roll_back_disk(it, &old))).await?;
    }
    sleep(seconds(20.0)).await;
    for name in &names {
        let status = script.client.status(name).await?;
        ensure!(status.is_ready(), "{name} is not ready: {status:?}");
    }
    ensure!(script.client.status(&names[0]).await?.has_strays);
    Ok(())
}

#[test]
fn a_stray_log_whose_seat_has_moved_leaves_its_node_ready() {
    run(1, 5, async |script| bring_back(script, 2, true).await);
}

#[test]
fn four_stray_logs_that_find_each_other_leave_their_nodes_ready() {
    run(1, 9, async |script| bring_back(script, 4, false).await);
}

/// After a restore, or in another history, control may abandon a group in which workers have saved.
#[test]
fn an_abandoned_log_goes_only_if_it_holds_no_diff_or_its_job_is_purged() {
    run(1, 5, async |script| {
        script.submit(200.0).await?;
        let (epoch, owner) = (script.gained().await.epoch, script.nodes_client());
        let job = script.client.control().job(JOB).await?.0;
        let (circuit, mut groups) = (CircuitId { job, place: 0 }, Vec::new());
        let fence = Fence { circuit, epoch };
        for has_diff in [false, true] {
            let input = Input {
                library: regraft_job::builtin::checker().library(),
                circuit: &pairs::circuit(2),
                frame: &[],
                coupling: None,
            };
            let (id, batches) = input.pack([u8::from(has_diff); 16]);
            let group = NewGroup {
                id,
                job,
                name: "unlisted".into(),
                purpose: Purpose::Region(fence),
                bytes: 1,
            };
            let group = owner.found(group).await?;
            owner.save_input(&group, batches).await?;
            if has_diff {
                pairs::save(&script, id, &[pairs::cancellation(&script, id, 0).await?]).await?;
            }
            sleep(seconds(2.0)).await;
            let abandon = vec![Command::Abandon(fence, id)];
            owner.control().propose(abandon).await?.remove(0)?;
            groups.push(group);
        }
        let logs = async || -> Result<Vec<usize>> {
            sleep(seconds(10.0)).await;
            let mut counts = vec![0; groups.len()];
            for (count, group) in counts.iter_mut().zip(&groups) {
                for name in &group.replicas {
                    let status = script.client.status(name).await?;
                    ensure!(status.is_ready(), "{name} is not ready: {status:?}");
                    *count += usize::from(status.group(group.id).is_some());
                }
            }
            Ok(counts)
        };
        assert_eq!(logs().await?, [0, 5]);
        let control = owner.control();
        control.propose(vec![Command::Delete(job.into())]).await?;
        sleep(seconds(2.0)).await;
        regraft_node::testing::purge_job(&script.client, JOB).await;
        assert_eq!(logs().await?, [0, 0]);
        Ok(())
    });
}
