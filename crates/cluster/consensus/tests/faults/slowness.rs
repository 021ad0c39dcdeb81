//! Slow links and disks cost time, and a leader that is gone costs little.

use std::time::Duration;

use anyhow::{Result, ensure};
use regraft_simulator::{Cut, Image};

use crate::cluster::{Cluster, ms};
use crate::for_seeds;
use crate::program::peers;

impl Cluster {
    fn add_ballast(&mut self, bytes: usize) -> Result<()> {
        let command = (0, Some(vec![0; bytes].into()));
        self.ask(self.leader().unwrap(), async move |node| {
            node.propose(&command).await
        })??;
        Ok(())
    }
}

fn print_spread(what: &str, mut times: Vec<Duration>) -> Duration {
    times.sort();
    let (median, longest) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{what}: median {median:?}, longest {longest:?}");
    longest
}

#[test]
fn a_large_command_is_confirmed_and_fetched_over_narrow_links() {
    for_seeds(2, |seed| {
        let mut cluster = Cluster::running(seed, 5, 5)?;
        let leader = cluster.leader().unwrap();
        let term = cluster.status(leader).term;
        cluster.narrow_links(true);
        cluster.add_ballast(900_000)?;
        cluster.restart_on((leader + 1) % 5, &Image::default())?;
        cluster.settle()?;
        ensure!(cluster.status(leader).term == term);
        Ok(())
    });
}

#[test]
fn the_leader_sees_each_part_of_a_snapshot_as_progress() {
    // Machine 3 is new, and fetches it at the gate. A voter that has been cut off is sent it.
    for is_new in [true, false] {
        for_seeds(1, |seed| {
            let mut cluster = Cluster::new(seed, 4, 3)?;
            cluster.board.borrow_mut().compact_after_bytes = 500;
            cluster.settle()?;
            let leader = cluster.leader().unwrap();
            let behind = if is_new { 3 } else { (leader + 1) % 3 };
            let [from, to] = [leader, behind].map(|it| cluster.machines[it]);
            cluster.world.set_cut(from, to, Some(Cut::Silent));
            cluster.world.run_for(ms(5_000))?;
            cluster.add_ballast(3_000_000)?;
            cluster.world.run_for(ms(3_000))?;
            cluster.narrow_links(true);
            cluster.world.set_cut(from, to, None);
            cluster.board.borrow_mut().wanted = peers(0..3 + usize::from(is_new));
            let (mut last, began) = (None, cluster.world.elapsed());
            while cluster.node(behind).unwrap().committed().is_none()
                || cluster.length(behind) < cluster.length(leader).map(|it| it - 20)
            {
                ensure!(cluster.world.elapsed() - began < ms(120_000));
                cluster.world.run_for(ms(10_000))?;
                let followers = cluster.ask(leader, async |node| node.followers())?;
                let now = followers.iter().find(|it| it.peer.id.0 == behind as u64);
                let now = now.map(|it| (it.acknowledged, it.copied));
                ensure!(std::mem::replace(&mut last, now) != now, "it stands still");
            }
            ensure!(cluster.world.elapsed() - began > ms(25_000));
            Ok(())
        });
    }
}

#[test]
fn a_leader_is_elected_though_each_sync_takes_seconds() {
    for longest_sync in [500, 1_000, 2_000, 4_000].map(ms) {
        let times = for_seeds(3, |seed| {
            let mut cluster = Cluster::running(seed, 5, 5)?;
            for &machine in &cluster.machines {
                (cluster.world).change_hardware(machine, |it| it.longest_sync = longest_sync);
            }
            cluster.cut_power([cluster.leader().unwrap()])?;
            let (goal, began) = (
                cluster.board.borrow().record.commands.len() + 3,
                cluster.world.elapsed(),
            );
            while cluster.confirmed() < goal && cluster.world.elapsed() - began < ms(120_000) {
                cluster.world.run_for(ms(100))?;
            }
            Ok(cluster.world.elapsed() - began)
        });
        let longest = print_spread(&format!("syncs of up to {longest_sync:?}"), times);
        assert!(longest < ms(5_000) + 10 * longest_sync);
    }
}

#[test]
fn a_leader_whose_process_is_gone_is_replaced_within_a_second_and_a_half() {
    for (voters, restarts) in [(3, false), (5, false), (5, true), (9, false)] {
        let times = for_seeds(4, |seed| {
            let mut cluster = Cluster::running(seed, voters, voters)?;
            let old = cluster.leader().unwrap();
            cluster.world.kill(cluster.machines[old]);
            cluster.start(restarts.then_some(old));
            cluster.run_until("a new leader", |it| it.leader().is_some())
        });
        assert!(print_spread(&format!("{voters} voters"), times) < ms(1_500));
    }
}

#[test]
fn a_minority_that_takes_the_leader_for_gone_causes_no_election() {
    for_seeds(2, |seed| {
        let mut cluster = Cluster::running(seed, 5, 5)?;
        let leader = cluster.leader().unwrap();
        let term = cluster.status(leader).term;
        for cut in [Some(Cut::Rejecting), None] {
            for follower in [1, 2].map(|it| cluster.machines[(leader + it) % 5]) {
                (cluster.world).set_cut(cluster.machines[leader], follower, cut);
            }
            cluster.world.run_for(ms(5_000))?;
        }
        cluster.settle()?;
        ensure!(cluster.status(leader).term == term);
        Ok(())
    });
}
