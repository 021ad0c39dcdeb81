//! Control on its real log, on simulated machines. `SEEDS=200` runs more seeds of each test.

#![allow(clippy::disallowed_methods, reason = "each world has a real thread")]

mod program;
mod reach;
#[allow(dead_code)]
#[path = "../../../consensus/tests/faults/tcp.rs"]
mod tcp;
mod time;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::LocalBoxFuture;
use rayon::prelude::*;
use regraft_control::*;
use regraft_controller::{Error, Link, Overview};
use regraft_runtime::random::random;
use regraft_simulator::{Cut, Hardware, Image, MachineId, World};

use crate::program::{Exits, REPAIR_AFTER_MS, address};

type Question = Box<dyn FnOnce(Arc<Link>) -> LocalBoxFuture<'static, ()>>;

/// Nodes in three zones, and one client that knows only the first.
struct Fleet {
    world: World,
    machines: Vec<MachineId>,
    client: MachineId,
    question: Rc<Cell<Option<Question>>>,
    exits: Exits,
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn machine_at(address: &str) -> usize {
    let address = regraft_controller::split_contact(address).1;
    address[1..address.len() - 2].parse().unwrap()
}

fn voters(overview: &Overview) -> BTreeSet<usize> {
    let followers = overview.followers.iter().map(|it| &it.peer.address);
    followers
        .chain([&overview.leader])
        .map(|it| machine_at(it))
        .collect()
}

fn submission(id: &str) -> Submission {
    Submission {
        id: id.into(),
        name: None,
        priority: 0,
        time_ms: 3_600_000,
        keep_ms: None,
        gates: 0,
    }
}

impl Fleet {
    fn new(seed: u64, nodes: usize) -> Result<Self> {
        let (mut world, question) = (
            World::new(seed, ms([2, 20][seed as usize % 2]))?,
            Rc::<Cell<Option<Question>>>::default(),
        );
        program::SLOW.take();
        let (exits, mut machines) = (Exits::default(), Vec::new());
        for me in 0..nodes {
            let exits = exits.clone();
            machines.push(
                world.add(&format!("n{me}"), Hardware::default(), move |folder| {
                    program::run(me, folder, exits.clone())
                })?,
            );
        }
        let asked = question.clone();
        let client = world.add("client", Hardware::default(), move |_| {
            let (asked, link) = (asked.clone(), program::link(vec![address(0)]));
            async move {
                loop {
                    match asked.take() {
                        Some(question) => question(link.clone()).await,
                        None => tokio::time::sleep(ms(10)).await,
                    }
                }
            }
        })?;
        let mut fleet = Self {
            world,
            machines,
            client,
            question,
            exits,
        };
        let count = regraft_consensus::voter_count(nodes);
        fleet.wait_for("all have joined", |it| {
            it.nodes.len() == nodes && voters(it).len() == count
        })?;
        fleet.world.run_for(ms(2_000))?;
        Ok(fleet)
    }

    fn ask<T: 'static>(
        &mut self,
        question: impl AsyncFnOnce(Arc<Link>) -> T + 'static,
    ) -> Result<T> {
        let (outcome, began) = (Rc::new(Cell::new(None)), self.world.elapsed());
        let place = outcome.clone();
        self.question.set(Some(Box::new(|link| {
            Box::pin(async move { place.set(Some(question(link).await)) })
        })));
        while Rc::strong_count(&outcome) > 1 && self.world.elapsed() < began + ms(30_000) {
            self.world.run_for(ms(10))?;
        }
        outcome.take().context("no leader answers")
    }

    fn overview(&mut self) -> Result<Overview> {
        Ok(self.ask(async |link| link.overview().await)??)
    }

    fn wait_for(&mut self, what: &str, holds: impl Fn(&Overview) -> bool) -> Result<Overview> {
        let deadline = self.world.elapsed() + ms(REPAIR_AFTER_MS + 20_000);
        loop {
            let overview = self.overview()?;
            if holds(&overview) {
                return Ok(overview);
            }
            ensure!(
                self.world.elapsed() < deadline,
                "stuck before {what}: {overview:?}, {:?}",
                self.exits
            );
            self.world.run_for(ms(500))?;
        }
    }

    /// Waits until just the `dead` are down, none of them votes, and every group is whole.
    fn heal(&mut self, dead: &BTreeSet<usize>) -> Result<Overview> {
        self.wait_for("all is repaired", |it| {
            let down = it.nodes.iter().filter(|(_, node)| !node.is_up());
            BTreeSet::from_iter(down.map(|(_, node)| machine_at(&node.profile.address))) == *dead
                && voters(it).is_disjoint(dead)
                && it.health.short_groups == 0
        })
    }

    /// A job with ten groups.
    fn submit(&mut self, id: &str) -> Result<JobKey> {
        let submission = submission(id);
        self.ask(async |link| {
            let Applied::Job(job) = link
                .propose(vec![Command::Submit(submission, vec!["a".into()])])
                .await?
                .remove(0)?
            else {
                anyhow::bail!("it is no job");
            };
            let groups = (0..10).map(|_| NewGroup {
                id: regraft_store::GroupId(random()),
                job,
                name: "a".into(),
                purpose: Purpose::Bare,
                bytes: 1 << 20,
            });
            link.place(groups.collect())
                .await?
                .into_iter()
                .try_for_each(|it| it.map(drop))?;
            Ok(job)
        })?
    }

    fn job(&mut self, id: &str) -> Result<Result<JobKey, Error>> {
        let id = id.to_owned();
        self.ask(async move |link| link.job(&id).await.map(|(key, _)| key))
    }

    fn restart_on(&mut self, machine: usize, image: &Image) -> Result<()> {
        self.world.replace_disk(self.machines[machine], image)?;
        self.world.start(self.machines[machine]);
        Ok(())
    }
}

fn for_seeds(nodes: usize, test: impl Fn(Fleet) -> Result<()> + Sync) {
    let seeds = std::env::var("SEEDS").map_or(2, |it| it.parse().unwrap());
    let run = |seed| {
        Fleet::new(seed, nodes)
            .and_then(&test)
            .with_context(|| format!("seed {seed}"))
    };
    (0..seeds).into_par_iter().try_for_each(run).unwrap();
}

#[test]
fn control_outlives_all_of_its_first_voters() {
    for_seeds(16, |mut fleet| {
        let (mut dead, mut jobs) = (BTreeSet::new(), Vec::new());
        for pair in Vec::from_iter(voters(&fleet.overview()?)).chunks(2) {
            pair.iter()
                .try_for_each(|&it| fleet.world.cut_power(fleet.machines[it]))?;
            dead.extend(pair);
            jobs.push(fleet.submit(&jobs.len().to_string())?);
            fleet.heal(&dead)?;
        }
        for (number, job) in jobs.into_iter().enumerate() {
            ensure!(fleet.job(&number.to_string())? == Ok(job));
        }
        ensure!(voters(&fleet.overview()?).len() == 7);
        Ok(())
    });
}

#[test]
fn control_outlives_the_zone_of_its_leader() {
    for_seeds(12, |mut fleet| {
        let job = fleet.submit("night")?;
        let zone = BTreeSet::from_iter((machine_at(&fleet.overview()?.leader) % 3..12).step_by(3));
        zone.iter()
            .try_for_each(|&it| fleet.world.cut_power(fleet.machines[it]))?;
        let healed = fleet.heal(&zone)?;
        ensure!(healed.health.lacking_zones.len() == 1 && fleet.job("night")? == Ok(job));
        Ok(())
    });
}

#[test]
fn a_client_reaches_a_new_leader_within_5_s_and_no_other_node_seems_down() {
    for_seeds(9, |mut fleet| {
        let mut away = BTreeSet::new();
        for fault in ["killed", "paused", "cut off"] {
            let leader = machine_at(&fleet.overview()?.leader);
            let (machine, began) = (fleet.machines[leader], fleet.world.elapsed());
            match fault {
                "killed" => fleet.world.kill(machine),
                "paused" => fleet.world.set_paused(machine, true),
                _ => (fleet.machines.iter().filter(|&&it| it != machine))
                    .for_each(|&it| fleet.world.set_cut(machine, it, Some(Cut::Silent))),
            }
            away.insert(leader);
            fleet.submit(fault)?;
            let took = fleet.world.elapsed() - began;
            ensure!(took <= ms(5_000), "{took:?} after the leader was {fault}");
            for _ in 0..20 {
                let is_right = |(_, node): &(_, Node)| {
                    node.is_up() || away.contains(&machine_at(&node.profile.address))
                };
                ensure!(
                    fleet.overview()?.nodes.iter().all(is_right),
                    "after the leader was {fault}"
                );
                fleet.world.run_for(ms(500))?;
            }
            fleet.heal(&away)?;
        }
        Ok(())
    });
}

#[test]
fn a_blackout_ends_by_itself_though_one_machine_of_eight_never_returns() {
    for_seeds(8, |mut fleet| {
        let (job, lost) = (
            fleet.submit("before")?,
            machine_at(&fleet.overview()?.leader),
        );
        fleet
            .machines
            .iter()
            .try_for_each(|&it| fleet.world.cut_power(it))?;
        (0..8)
            .filter(|&it| it != lost)
            .for_each(|it| fleet.world.start(fleet.machines[it]));
        ensure!(fleet.job("before")? == Ok(job));
        fleet.submit("after")?;
        fleet.heal(&[lost].into()).map(drop)
    });
}

#[test]
fn a_node_from_an_undone_history_is_refused_and_an_old_or_empty_one_is_not() {
    for_seeds(12, |mut fleet| {
        let images = |fleet: &Fleet| {
            fleet
                .machines
                .iter()
                .map(|&it| fleet.world.disk_image(it))
                .collect::<Result<Vec<_>>>()
        };
        let kept = fleet.submit("kept")?;
        let voters = voters(&fleet.overview()?);
        let (voter, other) = (
            *voters.last().unwrap(),
            (0..12).find(|it| !voters.contains(it)).unwrap(),
        );
        let backup = images(&fleet)?;
        let forgotten = fleet.submit("forgotten")?;
        fleet.ask(async move |link| link.propose(vec![Command::Delete(kept.into())]).await)??;
        fleet.world.run_for(ms(2_000))?;
        let undone = images(&fleet)?;

        (0..12).try_for_each(|it| fleet.restart_on(it, &backup[it]))?;
        ensure!(fleet.submit("new")? != forgotten);
        [voter, other]
            .into_iter()
            .try_for_each(|it| fleet.restart_on(it, &undone[it]))?;
        fleet.heal(&[voter, other].into())?;
        ensure!(fleet.exits.take() == [(voter, Error::Foreign), (other, Error::Foreign)].into());
        ensure!(fleet.job("kept")? == Ok(kept));

        fleet.restart_on(voter, &Image::default())?;
        fleet.restart_on(other, &backup[other])?;
        fleet.heal(&BTreeSet::new()).map(drop)
    });
}

#[test]
fn a_leader_whose_disk_stalls_does_not_stop_control() {
    for_seeds(5, |mut fleet| {
        let leader = machine_at(&fleet.overview()?.leader);
        fleet
            .world
            .change_hardware(fleet.machines[leader], |it| it.is_disk_stalled = true);
        for job in ["first", "second", "third"] {
            let began = fleet.world.elapsed();
            fleet.submit(job)?;
            ensure!(fleet.world.elapsed() - began <= ms(8_000));
            fleet.world.run_for(ms(10_000))?;
        }
        Ok(())
    });
}

#[test]
fn a_voter_whose_disk_stalls_is_replaced_though_its_heartbeats_go_on() {
    for_seeds(8, |mut fleet| {
        let stalled = machine_at(&fleet.overview()?.followers[0].peer.address);
        (fleet.world).change_hardware(fleet.machines[stalled], |it| it.is_disk_stalled = true);
        fleet.submit("night")?;
        let is_replaced = |it: &Overview| !voters(it).contains(&stalled) && it.are_voters_settled;
        let overview = fleet.wait_for("it is replaced", is_replaced)?;
        ensure!(overview.voters.len() == 7 && overview.nodes.iter().all(|it| it.1.is_up()));
        Ok(())
    });
}

#[test]
fn nodes_behind_slow_links_get_no_seat_until_those_are_mended() {
    for_seeds(8, |mut fleet| {
        let leader = machine_at(&fleet.overview()?.leader);
        let slow = Vec::from([leader, (leader + 1) % 8].map(|it| format!("n{it}")));
        let has_seat = |it: &Overview| {
            (it.nodes.iter())
                .any(|(id, node)| slow.contains(&node.profile.name) && it.seats.contains_key(id))
        };
        program::SLOW.set(slow.clone());
        fleet.submit("first")?;
        ensure!(!has_seat(&fleet.overview()?));
        program::SLOW.take();
        for job in ["second", "third"] {
            fleet.world.run_for(ms(20_000))?;
            fleet.submit(job)?;
        }
        ensure!(has_seat(&fleet.overview()?));
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a slow node has a seat")]
fn known_issue_a_large_cluster_places_its_first_groups_behind_slow_links() {
    let mut fleet = Fleet::new(0, 129).unwrap();
    let slow = Vec::from_iter((10..129).step_by(8).map(|it| format!("n{it}")));
    program::SLOW.set(slow.clone());
    fleet.submit("first").unwrap();
    let Overview { nodes, seats, .. } = fleet.overview().unwrap();
    for (_, node) in nodes.iter().filter(|(id, _)| seats.contains_key(id)) {
        assert!(!slow.contains(&node.profile.name), "a slow node has a seat");
    }
}

#[test]
fn a_blackout_counts_towards_deadlines_by_most_clocks_and_deletes_no_job() {
    for_seeds(5, |mut fleet| {
        let kept = Submission {
            keep_ms: Some(1_800_000),
            ..submission("kept")
        };
        fleet.ask(async |link| link.propose(vec![Command::Submit(kept, vec![])]).await)??;
        fleet.submit("night")?;
        // With three wrong clocks, the time stops at the running job's deadline.
        for (wrong_clocks, expected_s) in [(0, 60..80), (2, 120..160), (3, 3_600..3_620)] {
            (fleet.machines.iter()).try_for_each(|&it| fleet.world.cut_power(it))?;
            fleet.world.run_for(ms(60_000))?;
            for &machine in &fleet.machines[..wrong_clocks] {
                (fleet.world).change_hardware(machine, |it| it.clock_lead += ms(86_400_000));
            }
            fleet.machines.iter().for_each(|&it| fleet.world.start(it));
            let now_ms = fleet.ask(async |link| link.jobs().await.map(|_| link.now_ms()))??;
            ensure!(expected_s.contains(&(now_ms / 1_000)), "it is {now_ms} ms");
            fleet.world.run_for(ms(3_000))?;
            fleet.job("kept")??;
        }
        Ok(())
    });
}
