//! Disks from when the cluster was small come back after it has grown.

use anyhow::Result;
use regraft_consensus::Role;
use regraft_simulator::Image;

use crate::cluster::{Cluster, ms};
use crate::for_seeds;
use crate::program::{Record, peers};

const MACHINES: usize = 8;

/// A cluster that so many `founders` have begun, and in which the `voters` now vote. With the founders' early disks.
fn grown(seed: u64, founders: usize, voters: &[usize]) -> Result<(Cluster, Vec<Image>)> {
    let mut cluster = Cluster::running(seed, MACHINES, founders)?;
    let images = Vec::from_iter((0..founders).map(|it| cluster.image(it)));
    cluster.board.borrow_mut().founders.clear();
    cluster.board.borrow_mut().wanted = peers(voters.iter().copied());
    cluster.settle()?;
    Ok((cluster, images))
}

/// Has the next start of `machine` know of all others.
fn list_all(cluster: &Cluster, machine: usize) {
    let board = &mut cluster.board.borrow_mut();
    board.candidates.insert(machine, peers(0..MACHINES));
}

#[test]
fn the_only_founder_catches_up_from_those_who_came_later() {
    for_seeds(4, |seed| {
        let (mut cluster, images) = grown(seed, 1, &[0, 1, 2, 3, 4])?;
        list_all(&cluster, 0);
        let copies = (seed < 2).then_some(0);
        cluster.board.borrow_mut().copies.extend(copies);
        cluster.restart_on(0, &images[0])?;
        cluster.settle()
    });
}

#[test]
fn two_of_three_founders_hear_of_the_others_from_the_third_that_has_no_log() {
    for_seeds(4, |seed| {
        let (mut cluster, images) = grown(seed, 3, &[3, 4, 5, 6, 7])?;
        list_all(&cluster, 2);
        cluster.board.borrow_mut().copies.extend(0..2);
        cluster.cut_power(0..2)?;
        cluster.restart_on(2, &Image::default())?;
        (0..2).try_for_each(|it| cluster.restart_on(it, &images[it]))?;
        cluster.run_until("they have caught up", |it| {
            (0..2).all(|machine| it.has_passed_gate(machine))
        })?;
        assert_eq!(cluster.status(0).voters, peers(3..8));
        cluster.settle()
    });
}

#[test]
fn a_copy_waits_for_those_who_may_have_come_later_or_for_a_recovery() {
    for_seeds(2, |seed| {
        let (mut cluster, images) = grown(seed, 1, &[0, 1, 2, 3, 4])?;
        cluster.cut_power(0..MACHINES)?;
        list_all(&cluster, 0);
        cluster.board.borrow_mut().copies.insert(0);
        cluster.restart_on(0, &images[0])?;
        cluster.world.run_for(ms(60_000))?;
        let status = cluster.status(0);
        assert_eq!(status.role, Role::Waiting);
        assert_eq!(status.missing, peers(1..MACHINES));
        if seed == 0 {
            cluster.start(1..MACHINES);
        } else {
            cluster.board.borrow_mut().record = Record::default();
            cluster.board.borrow_mut().wanted = peers([0]);
            cluster.ask(0, async |node| node.recover(None).await)??;
        }
        cluster.settle()
    });
}

/// Its disk is that of a cluster of one. It has lost its vote since, so nobody calls it.
#[test]
#[should_panic(expected = "there are two clusters")]
fn known_issue_a_restored_founder_that_knows_of_no_other_node_goes_on_alone() {
    let run = || -> Result<bool> {
        let (mut cluster, images) = grown(0, 1, &[1, 2, 3, 4, 5])?;
        cluster.board.borrow_mut().copies.insert(0);
        cluster.restart_on(0, &images[0])?;
        let error = cluster.world.run_for(ms(20_000)).err();
        let signs = ["two states differ", "a confirmed command is missing"];
        Ok(error.is_some_and(|it| signs.iter().any(|sign| format!("{it:#}").contains(sign))))
    };
    assert!(!run().unwrap(), "there are two clusters");
}
