//! More saves are offered than the storing nodes' cores can check and weigh.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use regraft_control::Purpose;
use regraft_diff::{GateId, Placed};
use regraft_node::GroupSpec;
use regraft_runtime::time::Instant;
use regraft_simulator::{Cut, Hardware};
use regraft_store::{Batch, Input};
use tokio::time::{sleep, sleep_until, timeout_at};

use crate::pairs::{cancellation, circuit};
use crate::script::{Script, run, seconds};

const GROUPS: usize = 30;
const GATES: usize = 2_000;
const DIFFS_A_BATCH: usize = 10;
/// With this, so many writers of a batch a second are not held up, and twice as many are.
const TIME_A_BYTE: Duration = Duration::from_micros(40);
const WRITERS_AT_CAPACITY: usize = 7;
const WRITING_S: f64 = 30.0;

/// A group of `cx` that cancel in pairs, and how many of those have been handed out.
struct Pairs {
    spec: GroupSpec,
    first: Placed,
    taken: Cell<u32>,
}

impl Pairs {
    async fn found(script: &Script, number: usize) -> Result<Self> {
        let input = Input {
            library: regraft_job::builtin::checker().library(),
            circuit: &circuit(GATES),
            frame: &[],
            coupling: None,
        };
        let ((id, batches), client) = (input.pack([number as u8; 16]), &script.client);
        let job = format!("bare{number}");
        let spec = (client.found_unowned((&job, "a"), id, Purpose::Bare, 1)).await?;
        client.save_input(&spec, batches).await?;
        let (first, taken) = (cancellation(script, id, 0).await?, Cell::new(0));
        Ok(Self { spec, first, taken })
    }

    fn batch(&self) -> Batch {
        let diff = self.first.diff.spent().next().unwrap().diff;
        let cancel = |_| {
            let at = self.taken.replace(self.taken.get() + 2);
            let consumed = [at, at + 1].map(|index| GateId { diff, index });
            Placed::new(
                self.first.rewrite.clone(),
                consumed.into_iter().collect(),
                Vec::new(),
            )
        };
        let diffs = Vec::from_iter((0..DIFFS_A_BATCH).map(cancel));
        Batch::of_diffs(&diffs, |_| false).remove(0)
    }

    async fn gain(&self, script: &Script) -> Result<i64> {
        let best = script.client.read_best(&self.spec, None).await?.rank;
        Ok(best.map_or(0, |it| GATES as i64 - it.cost.two_qubit))
    }
}

async fn takeovers_by(script: &Script, node: usize) -> Result<f64> {
    let status = script
        .client
        .status(&format!("n{node}").parse().unwrap())
        .await?;
    let readings = status.readings.iter().filter(|it| it.name == "takeovers");
    Ok(readings.map(|it| it.value).sum())
}

async fn takeovers(script: &Script) -> Result<f64> {
    let mut count = 0.0;
    for node in 0..script.nodes {
        count += takeovers_by(script, node).await?;
    }
    Ok(count)
}

/// Lets so many `writers` each offer a batch a second, and returns the gain that is saved in their time. All of that
/// must be weighed within half as long again, by the first stewards.
async fn saved_gain(script: Script, writers: usize, change: fn(&mut Hardware)) -> Result<i64> {
    let mut groups = Vec::new();
    for number in 0..GROUPS {
        groups.push(Pairs::found(&script, number).await?);
    }
    (script.order_all(move |world, _, it| world.change_hardware(it, change))).await;
    let (began, gain, turns) = (Instant::now(), Cell::new(0), Cell::new(0));
    let write = async |writer: usize| {
        let mut next = began + seconds(writer as f64 / writers as f64);
        loop {
            sleep_until(next).await;
            next = Instant::now() + seconds(1.0);
            let group = &groups[turns.replace(turns.get() + 1) % GROUPS];
            let batch = group.batch();
            while let Err(cause) = script.client.save(&group.spec, batch.clone()).await {
                anyhow::ensure!(!cause.is_permanent(), cause);
            }
            gain.set(gain.get() + 2 * DIFFS_A_BATCH as i64);
        }
    };
    let writing = try_join_all((0..writers).map(write));
    let _: Vec<()> =
        (timeout_at(began + seconds(WRITING_S), writing).await).unwrap_or(Ok(Vec::new()))?;
    let ended = Instant::now();
    while try_join_all(groups.iter().map(|it| it.gain(&script)))
        .await?
        .iter()
        .sum::<i64>()
        < gain.get()
    {
        assert!(
            ended.elapsed() < seconds(WRITING_S / 2.0),
            "saved gain is not weighed"
        );
        sleep(seconds(1.0)).await;
    }
    let (after, takeovers) = (ended.elapsed(), takeovers(&script).await?);
    println!(
        "{writers} writers: {} saved, weighed after {after:?}, {takeovers} takeovers",
        gain.get()
    );
    assert_eq!(takeovers, 0.0);
    Ok(gain.get())
}

thread_local! {
    static GAIN: Cell<i64> = const { Cell::new(0) };
}

fn gain_with(writers: usize, change: fn(&mut Hardware)) -> i64 {
    run(1, 5, async move |script| {
        GAIN.set(saved_gain(script, writers, change).await?);
        Ok(())
    });
    GAIN.get()
}

#[test]
fn many_times_the_capacity_keeps_nine_tenths_of_the_peak_and_all_stewards() {
    let gain = |times| {
        gain_with(times * WRITERS_AT_CAPACITY, |it| {
            it.time_a_byte = TIME_A_BYTE
        })
    };
    // Larger rounds are cheaper, so the gain may go on rising beyond the capacity.
    let mut peak = 0;
    for times in [1, 2, 4, 8, 16] {
        let gain = gain(times);
        peak = gain.max(peak);
        assert!(
            10 * gain >= 9 * peak,
            "{gain} at {times} times, after {peak}"
        );
    }
    let offered = 4.0 * WRITING_S * (2 * DIFFS_A_BATCH * WRITERS_AT_CAPACITY) as f64;
    assert!((peak as f64) < offered, "that is no overload");
}

#[test]
fn other_programs_on_all_nodes_slow_the_saves_and_move_no_steward() {
    let gain = gain_with(3 * WRITERS_AT_CAPACITY, |it| {
        (it.time_a_byte, it.busy_loops) = (TIME_A_BYTE / 4, 30)
    });
    assert!(
        gain as f64 >= WRITING_S * 2.0 * DIFFS_A_BATCH as f64,
        "{gain}"
    );
}

/// Saves a batch, and waits until it is weighed.
async fn improve(script: &Script, group: &Pairs) -> Result<()> {
    script.client.save(&group.spec, group.batch()).await?;
    while group.gain(script).await? < i64::from(group.taken.get()) {
        sleep(seconds(0.1)).await;
    }
    Ok(())
}

#[test]
fn a_steward_whose_node_alone_is_starved_is_replaced_once_within_5_s() {
    run(1, 5, async |script| {
        let group = Pairs::found(&script, 0).await?;
        let starve = |it: &mut Hardware| (it.time_a_byte, it.busy_loops) = (TIME_A_BYTE, 100);
        let steward = script.replicas(group.spec.id).await?[0];
        (script.order(steward, move |world, it| world.change_hardware(it, starve))).await;
        for _ in 0..5 {
            let began = Instant::now();
            improve(&script, &group).await?;
            assert!(began.elapsed() < seconds(5.0), "{:?}", began.elapsed());
        }
        assert_eq!(takeovers(&script).await?, 1.0);
        Ok(())
    });
}

#[test]
fn a_replica_that_is_slow_itself_deposes_no_sound_steward_and_leaves_a_failed_one_to_others() {
    let starve = |busy_loops| {
        move |it: &mut Hardware| (it.time_a_byte, it.busy_loops) = (TIME_A_BYTE, busy_loops)
    };
    for seed in 1..=3 {
        run(seed, 5, async move |script| {
            let group = Pairs::found(&script, 0).await?;
            let replicas = script.replicas(group.spec.id).await?;
            let (steward, next) = (replicas[0], replicas[1]);
            (script.order(next, move |world, it| {
                world.change_hardware(it, starve(100))
            }))
            .await;
            for _ in 0..5 {
                improve(&script, &group).await?;
                sleep(seconds(4.0)).await;
            }
            assert_eq!(takeovers(&script).await?, 0.0);

            // Each time a quick replica must come first, though it is later in line.
            match seed {
                1 => {
                    (script.order(steward, move |world, it| {
                        world.change_hardware(it, starve(100))
                    }))
                    .await
                }
                _ => script.set_paused(&[steward], true),
            }
            improve(&script, &group).await?;
            sleep(seconds(40.0)).await;
            script.set_paused(&[steward], false);
            sleep(seconds(10.0)).await;
            assert_eq!(takeovers_by(&script, next).await?, 0.0);
            assert_eq!(takeovers(&script).await?, 1.0);
            Ok(())
        });
    }
}

#[test]
fn stewards_whose_disks_are_all_slow_stay() {
    (1..=6).for_each(slow_down_all_disks);
}

fn slow_down_all_disks(seed: u64) {
    run(seed, 5, async |script| {
        let group = Pairs::found(&script, 0).await?;
        let slow = |it: &mut Hardware| it.longest_sync = seconds(1.0);
        (script.order_all(move |world, _, it| world.change_hardware(it, slow))).await;
        for _ in 0..10 {
            improve(&script, &group).await?;
        }
        assert_eq!(takeovers(&script).await?, 0.0);
        Ok(())
    });
}

#[test]
fn two_replicas_with_a_firewall_between_them_do_not_keep_deposing_each_other() {
    for cut in [Cut::Rejecting, Cut::Silent] {
        run(1, 5, async move |script| {
            let group = Pairs::found(&script, 0).await?;
            let replicas = script.replicas(group.spec.id).await?;
            let other = script.order(replicas[1], |_, it| it).await;
            (script.order(replicas[0], move |world, it| {
                world.set_cut(it, other, Some(cut))
            }))
            .await;
            for _ in 0..10 {
                improve(&script, &group).await?;
                sleep(seconds(4.0)).await;
            }
            let takeovers = takeovers(&script).await?;
            assert!(takeovers <= 1.0, "{takeovers} with {cut:?}");
            Ok(())
        });
    }
}

#[test]
fn a_slow_save_is_not_sent_to_a_second_replica_because_the_first_is_late_with_a_ping() {
    run(1, 5, async |script| {
        let group = Pairs::found(&script, 0).await?;
        let slow = |it: &mut Hardware| it.time_a_byte = 4 * TIME_A_BYTE;
        (script.order_all(move |world, _, it| world.change_hardware(it, slow))).await;
        let proposed = async || {
            sleep(seconds(5.0)).await;
            let mut most = 0;
            for node in &group.spec.replicas {
                let groups = script.client.status(node).await?.groups;
                most = groups
                    .iter()
                    .fold(most, |most, it| it.stats.proposed.max(most));
            }
            anyhow::Ok(most)
        };
        for _ in 0..8 {
            script.client.save(&group.spec, group.batch()).await?;
        }
        let (before, usual) = (proposed().await?, script.client.save_time());
        assert!(usual >= seconds(0.3), "{usual:?}");

        let nodes = Vec::from_iter(0..script.nodes);
        script.set_paused(&nodes, true);
        let resume = async {
            sleep(seconds(0.55)).await;
            script.set_paused(&nodes, false);
        };
        tokio::join!(script.client.save(&group.spec, group.batch()), resume).0?;
        assert_eq!(proposed().await? - before, DIFFS_A_BATCH as u64);
        Ok(())
    });
}
