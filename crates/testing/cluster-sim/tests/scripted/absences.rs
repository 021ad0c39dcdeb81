//! Holders that are away are not lost: a circuit waits for them, and ends once they are back or given up.

use std::time::Duration;

use anyhow::{Context, Result};
use regraft_client::remote::{self, CircuitState};
use regraft_control::{CircuitId, Command, Input, Submission};
use regraft_job::stored::{FileGroup, InputManifest};
use regraft_owner::Recipe;
use regraft_report::CircuitReport;
use regraft_simulator::{Cut, Image, World};
use regraft_store::GroupId;
use tokio::time::{sleep, sleep_until};

use crate::pairs::{begin, cancel, cancellation, expect_reported, in_round};
use crate::script::{JOB, Script, run, run_repairing_after, seconds, standing};

const NODES: usize = 9;
const PATIENCE: Duration = Duration::from_secs(20);
/// No repair begins in a script's time, so an ended region gets no successor.
const NO_REPAIR: Duration = Duration::from_secs(600);
/// After this, all five replicas have what three have confirmed.
const SPREADING: Duration = Duration::from_millis(300);

/// The replicas of `group`: three that are to go, and two that stay. The owner is among the three if it has a seat.
async fn sides(script: &Script, group: GroupId) -> Result<(Vec<usize>, Vec<usize>)> {
    let (mut three, owner) = (script.replicas(group).await?, script.owner().await?);
    let leader = script.leader().await?;
    three.sort_by_key(|&it| (it != owner, it == leader));
    let two = three.split_off(3);
    Ok((three, two))
}

/// Drops what the client sends to these `nodes`. A silent cut would deliver its saves when it heals.
async fn shun(script: &Script, nodes: &[usize]) {
    let client = script.order(script.nodes + 1, |_, id| id).await;
    for &node in nodes {
        let cut = move |world: &mut World, id| world.set_cut(client, id, Some(Cut::Rejecting));
        script.order(node, cut).await;
    }
}

/// Has two diffs saved and reported while two replicas are cut off, and then cuts off the others and the owner.
/// Returns those.
async fn report_and_part(script: &Script, group: GroupId, gates: i64) -> Result<Vec<usize>> {
    let (mut far, two) = sides(script, group).await?;
    let owner = script.owner().await?;
    sleep(SPREADING).await;
    script.part(&two);
    shun(script, &two).await;
    cancel(script, group, &[0, 2]).await?;
    expect_reported(script, gates, PATIENCE).await;
    far.extend((!far.contains(&owner)).then_some(owner));
    script.part(&far);
    Ok(far)
}

/// Has three replicas confirm a diff `at` some place while no other node hears them, and leaves them cut off.
async fn confirm_apart(script: &Script, group: GroupId, at: u32) -> Result<Vec<usize>> {
    let (mut three, owner) = (script.replicas(group).await?, script.owner().await?);
    three.sort_by_key(|&it| it == owner);
    let two = three.split_off(3);
    let diff = cancellation(script, group, at).await?;
    let spec = script.client.locate(group).await?;
    sleep(SPREADING).await;
    let others = Vec::from_iter((0..=script.nodes).filter(|it| !three.contains(it)));
    script.cut(&three, &others);
    shun(script, &two).await;
    for batch in regraft_store::Batch::of_diffs(&[diff], |_| false) {
        script.client.save(&spec, batch).await?;
    }
    script.part(&three);
    Ok(three)
}

/// Waits until the job is postponed, while its count never rises. Returns what `fetch` gives then.
pub async fn expect_postponed(script: &Script) -> Result<CircuitReport> {
    let mut least = i64::MAX;
    let circuit = loop {
        if let Ok(job) = remote::job(&script.client, JOB).await {
            let circuit = job.details.unwrap().remove(0);
            assert!(job.two_qubit <= least, "its best is taken back");
            assert_eq!(job.circuits.finished, 0, "it has ended: {circuit:?}");
            least = job.two_qubit;
            if circuit.state == CircuitState::Postponed && circuit.owner.is_none() {
                break circuit;
            }
        }
        sleep(seconds(0.5)).await;
    };
    let cause = circuit.error.unwrap();
    assert!(cause.contains("are away"), "{cause}");
    let leader = format!("n{}", script.leader().await?).parse().unwrap();
    assert_eq!(script.client.status(&leader).await?.control.wanted_cores, 0);
    let result = script.fetch_now("meanwhile").await?.circuits.pop();
    let result = result.context("it has no result meanwhile")?;
    assert!(result.stale);
    Ok(result)
}

/// What the job ends with, once it is postponed no longer.
pub async fn ending(script: &Script) -> Result<CircuitReport> {
    script.until(|it| it.ending.is_some()).await;
    script
        .fetch()
        .await?
        .circuits
        .pop()
        .context("it has failed")
}

async fn expect_final(script: &Script, gates: i64) -> Result<()> {
    let result = ending(script).await?;
    let found = (result.after.two_qubit, result.stale, result.incomplete);
    assert_eq!(found, (gates, false, false), "{result:?}");
    Ok(())
}

/// Proposes a `command` for each of these `nodes`, until control has taken it.
async fn tell(
    script: &Script,
    nodes: &[usize],
    command: fn(regraft_control::NodeId, u64) -> Command,
) -> Result<()> {
    for (id, node) in script.client.overview().await?.nodes {
        if nodes.iter().any(|it| node.profile.name == format!("n{it}")) {
            let propose = || {
                script
                    .client
                    .control()
                    .propose(vec![command(id, node.starts)])
            };
            while !propose().await.is_ok_and(|it| it[0].is_ok()) {
                sleep(seconds(1.0)).await;
            }
        }
    }
    Ok(())
}

/// Does to these `nodes` what `cluster recover` does to those that are silent.
pub async fn give_up(script: &Script, nodes: &[usize]) -> Result<()> {
    tell(script, nodes, Command::GiveUp).await
}

/// Does what `cluster remove` does to dead `nodes` whose seats no other can take.
pub async fn remove_seated(script: &Script, nodes: &[usize]) -> Result<()> {
    tell(script, nodes, Command::Drain).await?;
    remove(script, nodes).await
}

async fn remove(script: &Script, nodes: &[usize]) -> Result<()> {
    tell(script, nodes, |id, _| Command::Remove(id)).await
}

#[test]
fn two_partitions_in_turn_take_no_best_back() {
    run(1, NODES, async |script| {
        let (script, groups) = begin(script, 1, 50.0).await?;
        report_and_part(&script, groups[0], 36).await?;
        expect_postponed(&script).await?;
        script.part(&[]);
        expect_final(&script, 36).await
    });
}

#[test]
fn the_search_goes_on_while_a_best_is_on_absent_holders() {
    run(1, NODES, async |script| {
        let (script, groups) = begin(script, 1, 90.0).await?;
        report_and_part(&script, groups[0], 36).await?;
        sleep(seconds(35.0)).await;
        cancel(&script, groups[0], &[10, 12, 14]).await?;
        expect_reported(&script, 34, PATIENCE).await;
        assert_eq!(expect_postponed(&script).await?.after.two_qubit, 34);
        script.part(&[]);
        expect_final(&script, 30).await
    });
}

#[test]
fn holders_that_are_back_before_the_deadline_leave_the_result_on_time() {
    run(1, NODES, async |script| {
        let began = regraft_runtime::time::Instant::now();
        let (script, groups) = begin(script, 1, 70.0).await?;
        report_and_part(&script, groups[0], 36).await?;
        sleep(seconds(35.0)).await;
        script.part(&[]);
        let job = remote::wait(&script.client, JOB, &standing()).await?;
        assert!(job.circuits.postponed == 0 && began.elapsed() < seconds(78.0));
        expect_final(&script, 36).await
    });
}

#[test]
fn a_result_waits_for_diffs_that_only_absent_holders_have() {
    // Control has gone on without them, has only seen them go, or has yet to.
    for before_s in [30.0, 8.0, 0.8] {
        run(1, NODES, async move |script| {
            let (script, groups) = begin(script, 1, 45.0).await?;
            let due_ms = script.until(|_| true).await.rounds[0].terms.end_ms;
            cancel(&script, groups[0], &[0]).await?;
            let left_s = (due_ms - script.client.control().now_ms()) as f64 / 1e3;
            sleep(seconds(left_s - before_s)).await;
            confirm_apart(&script, groups[0], 4).await?;
            assert_eq!(expect_postponed(&script).await?.after.two_qubit, 38);
            script.part(&[]);
            expect_final(&script, 36).await
        });
    }
}

#[test]
fn a_result_waits_for_the_absent_holders_of_a_round_that_was_due_to_end() {
    run(1, NODES, async |script| {
        let (script, first) = begin(script, 2, 120.0).await?;
        cancel(&script, first[0], &[0]).await?;
        confirm_apart(&script, first[0], 4).await?;
        let until_ms = script.until(|_| true).await.rounds[0].terms.until_ms;
        sleep_until(script.client.control().instant_of(until_ms + 20_000)).await;
        cancel(&script, first[1], &[4]).await?;
        assert_eq!(expect_postponed(&script).await?.after.two_qubit, 36);
        script.part(&[]);
        expect_final(&script, 34).await
    });
}

/// Does [`confirm_apart`] so late in the first round that `group` gets no successor. Returns when the search ends.
async fn confirm_as_the_round_ends(script: &Script, group: GroupId) -> Result<u64> {
    let terms = script.until(|_| true).await.rounds.remove(0).terms;
    sleep_until(script.client.control().instant_of(terms.until_ms - 1_500)).await;
    confirm_apart(script, group, 4).await?;
    Ok(terms.end_ms)
}

#[test]
fn a_result_weighs_an_overdue_round_whose_holders_are_back_as_the_search_ends() {
    for before_ms in [1_500, 700, 100] {
        run_repairing_after(NO_REPAIR, (1, NODES), async move |script| {
            let (script, first) = begin(script, 2, 45.0).await?;
            let end_ms = confirm_as_the_round_ends(&script, first[0]).await?;
            sleep_until(script.client.control().instant_of(end_ms - before_ms)).await;
            script.part(&[]);
            expect_final(&script, 38).await
        });
    }
}

#[test]
fn a_successor_weighs_an_overdue_round_whose_holders_are_back() {
    run_repairing_after(NO_REPAIR, (1, NODES), async |script| {
        let (script, first) = begin(script, 2, 140.0).await?;
        confirm_as_the_round_ends(&script, first[0]).await?;
        sleep(seconds(40.0)).await;
        script.part(&[script.owner().await?]);
        sleep(seconds(12.0)).await;
        script.part(&[]);
        expect_final(&script, 38).await
    });
}

/// A minority of the voters with all that the owner needs to save a last result: most replicas of `group` and of its files.
async fn owners_side(script: &Script, group: GroupId) -> Result<Vec<usize>> {
    let files = script.until(|_| true).await.input.unwrap().files.group;
    let (files, region) = (script.replicas(files).await?, script.replicas(group).await?);
    let (owner, voters) = (
        script.owner().await?,
        script.client.overview().await?.voters,
    );
    let voters = (voters.iter()).map(|it| regraft_controller::split_contact(&it.address).0);
    let voters = Vec::from_iter(voters.map(|it| it[1..].parse().unwrap()));
    let fits = |side: &Vec<usize>| {
        let among = |all: &[usize]| all.iter().filter(|it| side.contains(it)).count();
        side.contains(&owner) && among(&region) == 3 && among(&files) == 3 && among(&voters) < 5
    };
    let side = |bits: u32| Vec::from_iter((0..script.nodes).filter(|it| bits >> it & 1 == 1));
    let sides = (0..1 << script.nodes).map(side).filter(fits);
    sides.min_by_key(Vec::len).context("no side fits")
}

#[test]
fn the_last_result_of_an_owner_that_is_cut_off_does_not_end_its_circuit() {
    run(1, 13, async |script| {
        let (script, groups) = begin(script, 1, 60.0).await?;
        let side = owners_side(&script, groups[0]).await?;
        let rest = Vec::from_iter((0..=script.nodes).filter(|it| !side.contains(it)));
        let spec = script.client.locate(groups[0]).await?;
        let diffs = [
            cancellation(&script, groups[0], 0).await?,
            cancellation(&script, groups[0], 2).await?,
        ];
        sleep(SPREADING).await;
        script.cut(&side, &rest);
        shun(&script, &rest).await;
        for batch in regraft_store::Batch::of_diffs(&diffs, |_| false) {
            script.client.save(&spec, batch).await?;
        }
        script.part(&side);
        sleep(seconds(35.0)).await;
        cancel(&script, groups[0], &[10]).await?;
        assert_eq!(expect_postponed(&script).await?.after.two_qubit, 38);
        sleep(seconds(10.0)).await;
        script.part(&[]);
        expect_final(&script, 34).await
    });
}

#[test]
fn a_round_whose_pick_is_on_absent_holders_is_not_given_up() {
    run(1, NODES, async |script| {
        let (script, first) = begin(script, 2, 120.0).await?;
        let (mut far, two) = sides(&script, first[0]).await?;
        script.cut(&two, &far);
        cancel(&script, first[0], &[0, 2]).await?;
        expect_reported(&script, 36, PATIENCE).await;
        let second = in_round(&script, 2).await;
        cancel(&script, second[1], &[4]).await?;
        expect_reported(&script, 34, PATIENCE).await;
        far.push(script.owner().await?);
        script.part(&far);
        expect_postponed(&script).await?;
        script.part(&[]);
        expect_final(&script, 34).await
    });
}

#[test]
fn a_circuit_whose_holders_are_removed_is_incomplete_if_it_reaches_its_best() {
    run(1, NODES, async |script| {
        let (script, groups) = begin(script, 1, 45.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        let three = confirm_apart(&script, groups[0], 4).await?;
        expect_postponed(&script).await?;
        remove(&script, &three).await?;
        let result = ending(&script).await?;
        let found = (result.after.two_qubit, result.stale, result.incomplete);
        assert_eq!(found, (38, false, true));
        Ok(())
    });
}

#[test]
fn a_holder_that_is_removed_is_no_loss_if_the_others_come_back() {
    run(1, NODES, async |script| {
        let (script, groups) = begin(script, 1, 45.0).await?;
        let three = confirm_apart(&script, groups[0], 4).await?;
        expect_postponed(&script).await?;
        remove(&script, &three[..1]).await?;
        script.part(&three[..1]);
        expect_final(&script, 38).await
    });
}

#[test]
fn a_circuit_whose_best_is_given_up_with_its_holders_ends_stale() {
    run(1, NODES, async |script| {
        let (script, groups) = begin(script, 1, 50.0).await?;
        let far = report_and_part(&script, groups[0], 36).await?;
        expect_postponed(&script).await?;
        give_up(&script, &far).await?;
        let result = ending(&script).await?;
        assert!(result.stale && result.after.two_qubit == 40, "{result:?}");
        assert!(result.fault.unwrap().contains(&format!("n{}", far[0])));
        Ok(())
    });
}

#[test]
fn the_next_job_starts_from_the_stale_best_of_a_postponed_one() {
    run(1, NODES, async |script| {
        let (script, groups) = begin(script, 1, 45.0).await?;
        cancel(&script, groups[0], &[0, 2]).await?;
        expect_reported(&script, 36, PATIENCE).await;
        confirm_apart(&script, groups[0], 8).await?;
        expect_postponed(&script).await?;
        (script.submit_as("next", Some("latest"), Recipe::default(), 10.0)).await?;
        let next = remote::wait(&script.client, "next", &standing()).await?;
        assert_eq!(next.two_qubit, 36);
        Ok(())
    });
}

#[test]
fn a_circuit_in_pieces_waits_without_an_owner_for_the_holders_of_a_piece() {
    run(1, NODES, async |script| {
        let recipe = Recipe {
            max_whole: Some(500),
            ..Recipe::default()
        };
        script.submit_by(recipe, 60.0).await?;
        let (whole, control) = (script.gained().await, script.client.control());
        let (job, place) = (control.job(JOB).await?.0, *whole.pieces().last().unwrap());
        let piece = control.circuit(CircuitId { job, place }).await?;
        let group = piece.circuit.regions[0];
        script.part(&sides(&script, group).await?.0);
        let meanwhile = expect_postponed(&script).await?;
        script.part(&[]);
        let result = ending(&script).await?;
        assert!(!result.stale && !result.incomplete, "{result:?}");
        assert!(result.after.cost() <= meanwhile.after.cost());
        Ok(())
    });
}

#[test]
fn a_circuit_whose_holders_come_back_with_empty_disks_is_incomplete() {
    run(1, NODES, async |script| {
        let (script, groups) = begin(script, 1, 45.0).await?;
        let three = confirm_apart(&script, groups[0], 4).await?;
        expect_postponed(&script).await?;
        for node in three {
            script
                .order(node, |world, id| {
                    world
                        .replace_disk(id, &Image::Folder(Default::default()))
                        .unwrap()
                })
                .await;
        }
        script.part(&[]);
        let result = ending(&script).await?;
        let found = (result.after.two_qubit, result.stale, result.incomplete);
        assert_eq!(found, (40, false, true));
        Ok(())
    });
}

#[test]
fn a_circuit_whose_input_only_absent_holders_have_is_postponed() {
    run(1, NODES, async |script| {
        let (client, name) = (&script.client, || "a.qasm".to_owned());
        let submission = Submission {
            id: JOB.into(),
            name: None,
            priority: 0,
            time_ms: 40_000,
            keep_ms: None,
            gates: 2,
        };
        let submit = Command::Submit(submission, vec![name()]);
        client.control().propose(vec![submit]).await?.remove(0)?;
        let job = client.control().job(JOB).await?.0;
        let group = FileGroup::found(client, job, "files 0".into(), 1_000).await?;
        let (mut three, leader) = (script.replicas(group.id()).await?, script.leader().await?);
        three.sort_by_key(|&it| it == leader);
        let two = Vec::from_iter(three.drain(..2));
        sleep(SPREADING).await;
        script.part(&two);
        shun(&script, &two).await;
        let mut writer = group.writer();
        let text = b"OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1];";
        let manifest = InputManifest {
            name: name(),
            path: name(),
            text: writer.add(text).await?,
            recipe: Recipe::default().to_bytes(),
            attachments: Default::default(),
        };
        let (files, owner_bytes) = (writer.input(0, &manifest), 1 << 20);
        writer.save().await?;
        script.part(&three);
        let upload = Command::Upload(CircuitId { job, place: 0 }, Input { files, owner_bytes });
        while client
            .control()
            .propose(vec![upload.clone()])
            .await
            .is_err()
        {}
        sleep(seconds(10.0)).await;
        let job = remote::wait(&script.client, JOB, &standing()).await?;
        let circuit = &job.details.unwrap()[0];
        assert_eq!(circuit.state, CircuitState::Postponed, "{circuit:?}");
        script.part(&[]);
        assert!(!ending(&script).await?.stale);
        Ok(())
    });
}

/// Four of five replicas that have restarted never vouch for a read, and control has no node to repair them with.
#[test]
fn a_group_that_goes_on_stale_ends_its_circuit_once_the_fifth_is_back() {
    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 30.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        let end_ms = script.gained().await.rounds[0].terms.end_ms;
        sleep_until(script.client.control().instant_of(end_ms - 500)).await;
        script.set_paused(&[4], true);
        for node in 0..4 {
            script.order(node, |world, id| world.kill(id)).await;
        }
        assert_eq!(expect_postponed(&script).await?.after.two_qubit, 38);
        script.set_paused(&[4], false);
        expect_final(&script, 38).await
    });
}

/// The third cannot catch up from two peers.
#[test]
fn a_restart_beside_two_dead_nodes_of_five_hangs_no_job() {
    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 20.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        sleep(seconds(2.0)).await;
        let owner = script.owner().await?;
        let others = Vec::from_iter((0..5).filter(|&it| it != owner));
        others[..2].iter().for_each(|&it| script.kill(it));
        sleep(seconds(3.0)).await;
        script.order(others[2], |world, id| world.kill(id)).await;
        sleep(seconds(90.0)).await;
        let circuits = remote::job(&script.client, JOB).await?.circuits;
        let is_over = circuits.finished + circuits.postponed > 0;
        assert!(is_over, "it has neither ended nor been postponed");
        Ok(())
    });
}
