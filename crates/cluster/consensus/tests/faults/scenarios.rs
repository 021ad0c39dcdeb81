//! One story for each promise, on a few seeds each.

use anyhow::Result;
use regraft_consensus::{Error, MAX_COMMAND_BYTES, NodeId, Role, Stamp};
use regraft_simulator::{Cut, Image};

use crate::cluster::{Cluster, ms};
use crate::for_seeds;
use crate::program::{List, Record, peers};

impl Cluster {
    fn stamp(&mut self) -> Result<Stamp> {
        Ok(self.ask(self.leader().unwrap(), async |node| {
            node.read(|view| view.stamp).await
        })??)
    }

    fn recognises(&mut self, stamp: Stamp) -> Result<bool> {
        Ok(self.ask(self.leader().unwrap(), async move |node| {
            node.recognises(stamp).await
        })??)
    }

    fn expect_refusal(&mut self, machine: usize, image: &Image) -> Result<()> {
        self.restart_on(machine, image)?;
        self.run_until("a refusal", |it| {
            assert_eq!(it.length(machine), None);
            it.status(machine).role == Role::Foreign
        })?;
        self.world.run_for(ms(3000))?;
        assert_eq!(
            (self.status(machine).role, &self.image(machine)),
            (Role::Foreign, image)
        );
        self.progress().map(drop)
    }
}

#[test]
fn a_leader_that_is_killed_paused_or_cut_off_is_replaced_within_five_seconds() {
    for fault in ["killed", "unplugged", "paused", "mute", "deaf"] {
        let mut times = for_seeds(2, |seed| {
            let mut cluster = Cluster::running(seed, 7, 7)?;
            let old = cluster.leader().unwrap();
            let (id, world) = (cluster.machines[old], &mut cluster.world);
            match fault {
                "killed" => world.kill(id),
                "unplugged" => world.cut_power(id)?,
                "paused" => world.set_paused(id, true),
                "deaf" => cluster.board.borrow().deaf.set(old).unwrap(),
                _ => {
                    for &other in &cluster.machines {
                        world.set_cut(id, other, Some(Cut::OneWay(id)));
                    }
                }
            }
            cluster.run_until("a new leader", |it| {
                it.leader().is_some_and(|new| new != old)
            })
        });
        times.sort();
        println!(
            "{fault}: median {:?}, longest {:?}",
            times[times.len() / 2],
            times.last()
        );
        assert!(times.iter().all(|&time| time < ms(5000)), "{fault}");
    }
}

#[test]
fn stalls_a_restart_and_a_follower_that_is_cut_off_cause_no_election() {
    for_seeds(2, |seed| {
        let mut cluster = Cluster::running(seed, 5, 5)?;
        let leader = cluster.leader().unwrap();
        let (term, follower) = (cluster.status(leader).term, (leader + 1) % 5);
        for (cut, time) in [(Some(Cut::Silent), 8000), (None, 500)] {
            for &other in &cluster.machines {
                cluster
                    .world
                    .set_cut(cluster.machines[follower], other, cut);
            }
            cluster.world.run_for(ms(time))?;
        }
        for (is_paused, time) in [(true, 1800), (false, 1000)] {
            cluster
                .world
                .set_paused(cluster.machines[leader], is_paused);
            cluster.world.run_for(ms(time))?;
        }
        cluster.restart_on(follower, &Image::default())?;
        cluster.settle()?;
        assert_eq!(cluster.status(leader).term, term);
        Ok(())
    });
}

#[test]
fn a_blackout_ends_by_itself_though_machines_never_return() {
    for (machines, voters, gone) in [(8, 7, 1), (6, 6, 1), (9, 9, 2), (5, 5, 0), (1, 1, 0)] {
        let times = for_seeds(2, |seed| {
            let mut cluster = Cluster::running(seed, machines, voters)?;
            let backup = cluster.image(voters - 1);
            cluster.progress()?;
            cluster.cut_power(0..machines)?;
            if voters > 1 {
                cluster.restart_on(voters - 1, &backup)?;
                cluster.restart_on(voters - 2, &Image::default())?;
            }
            cluster.start(gone..machines);
            cluster.board.borrow_mut().wanted = peers(gone..machines);
            let time = cluster.run_until("a leader", |it| it.leader().is_some())?;
            cluster.settle().map(|_| time)
        });
        println!(
            "{voters} voters, {gone} gone: a leader within {:?}",
            times.iter().max()
        );
    }
}

/// How many voters there are, how many die, and how many of the others then restart.
const BARE_MAJORITIES: [(usize, usize, usize); 7] = [
    (3, 1, 1),
    (5, 2, 1),
    (5, 1, 4),
    (6, 2, 4),
    (7, 3, 1),
    (7, 3, 2),
    (9, 3, 2),
];

#[test]
fn a_bare_majority_goes_on_through_restarts_of_its_processes() {
    for (voters, dead, restarted) in BARE_MAJORITIES {
        for_seeds(2, |seed| {
            let mut cluster = Cluster::running(seed, voters, voters)?;
            cluster.cut_power(voters - dead..voters)?;
            // The later ones are killed at the gate.
            for time in [0, 5, 10, 20, 40, 1100] {
                cluster.world.run_for(ms(time))?;
                (0..restarted).for_each(|it| cluster.world.kill(cluster.machines[it]));
                cluster.start(0..restarted);
            }
            cluster.progress()
        });
    }
}

#[test]
fn a_bare_majority_waits_if_its_disks_may_be_old() {
    for (voters, dead, restarted) in BARE_MAJORITIES {
        for_seeds(2, |seed| {
            let mut cluster = Cluster::running(seed, voters, voters)?;
            let backups = Vec::from_iter((0..restarted.min(2)).map(|it| cluster.image(it)));
            cluster.settle()?;
            cluster.cut_power(voters - dead..voters)?;
            for (machine, backup) in backups.iter().enumerate() {
                let id = cluster.machines[machine];
                match seed % 2 {
                    0 => cluster.world.roll_back_disk(id, backup)?,
                    _ => cluster.world.cut_power(id)?,
                }
            }
            cluster.start(0..restarted);
            cluster.world.run_for(ms(8000))?;
            assert_eq!(cluster.status(0).role, Role::Waiting);
            cluster.start(0..voters);
            cluster.settle()
        });
    }
}

#[test]
fn without_a_majority_the_last_state_is_read_and_recovery_begins_a_new_history() {
    for_seeds(3, |seed| {
        let mut cluster = Cluster::running(seed, 5, 5)?;
        let recover = |it: &mut Cluster| it.ask(4, async |node| node.recover(None).await);
        assert_eq!(recover(&mut cluster)?, Err(Error::HasMajority));
        let (shared, backup, early) = (cluster.stamp()?, cluster.image(1), cluster.confirmed());
        cluster.world.run_for(ms(1000))?;
        cluster.cut_power(3..5)?;
        cluster.world.run_for(ms(5000))?;
        let abandoned = cluster.stamp()?;
        cluster.cut_power(0..3)?;
        cluster.start(3..5);
        cluster.world.run_for(ms(5000))?;
        assert_eq!(
            (cluster.status(4).role, cluster.status(4).missing),
            (Role::Waiting, peers(0..3))
        );
        assert!(cluster.length(4) >= Some(early));

        let record = &mut cluster.board.borrow().record.clone();
        record.commands.truncate(early);
        record.confirmed = early;
        cluster.board.borrow_mut().record = record.clone();
        cluster.board.borrow_mut().wanted = peers(3..5);
        assert_eq!(recover(&mut cluster)?, Ok(peers(3..5)));
        cluster.settle()?;
        assert!(cluster.recognises(shared)? && !cluster.recognises(abandoned)?);
        cluster.expect_refusal(0, &cluster.image(0))?;

        cluster.restart_on(0, &Image::default())?;
        cluster.restart_on(1, &backup)?;
        cluster.board.borrow_mut().wanted = peers([0, 1, 3, 4]);
        cluster.settle()
    });
}

/// Nothing that reaches them differs from the death of the other two, after which they must go on.
#[test]
#[should_panic(expected = "there are two clusters")]
fn known_issue_a_majority_that_a_recovery_gave_up_goes_on_if_it_is_cut_off() {
    let run = || -> Result<bool> {
        let mut cluster = Cluster::running(0, 5, 5)?;
        (0..3).for_each(|it| cluster.world.kill(cluster.machines[it]));
        cluster.run_until("it knows", |it| it.status(4).missing.len() == 3)?;
        cluster.board.borrow_mut().wanted = Vec::new();
        cluster.board.borrow_mut().record = Record::default();
        cluster.ask(4, async |node| node.recover(None).await)??;
        cluster.progress()?;
        for (lost, kept) in (0..3).flat_map(|it| [(it, 3), (it, 4)]) {
            let [lost, kept] = [lost, kept].map(|it| cluster.machines[it]);
            cluster.world.set_cut(lost, kept, Some(Cut::Silent));
        }
        cluster.start(0..3);
        let error = cluster.world.run_for(ms(20_000)).err();
        let signs = ["two states differ", "a confirmed command is missing"];
        Ok(error.is_some_and(|it| signs.iter().any(|sign| format!("{it:#}").contains(sign))))
    };
    assert!(!run().unwrap(), "there are two clusters");
}

#[test]
fn the_last_voter_that_still_runs_recovers_alone() {
    for_seeds(3, |seed| {
        let (mut cluster, last) = (Cluster::running(seed, 3, 3)?, seed as usize % 3);
        let kept = cluster.length(last);
        cluster.cut_power((0..3).filter(|&it| it != last))?;
        cluster.run_until("it knows", |it| it.status(last).missing.len() == 2)?;
        cluster.board.borrow_mut().record = Record::default();
        cluster.board.borrow_mut().wanted = peers([last]);
        cluster.ask(last, async |node| node.recover(None).await)??;
        assert!(cluster.length(last) >= kept);
        cluster.settle()
    });
}

#[test]
fn after_a_whole_restore_a_folder_of_the_abandoned_history_is_refused() {
    // Its terms end up below the restored history's, level with them, or above.
    for_seeds(4, |seed| {
        let mut cluster = Cluster::running(seed, 5, 5)?;
        let (shared, record) = (cluster.stamp()?, cluster.board.borrow().record.clone());
        let backups = Vec::from_iter((0..5).map(|it| cluster.image(it)));
        for _ in 0..seed % 4 {
            cluster.cut_power(0..5)?;
            cluster.start(0..5);
            cluster.settle()?;
        }
        cluster.settle()?;
        let (abandoned, folder) = (cluster.stamp()?, cluster.image(2));

        cluster.board.borrow_mut().record = record;
        (0..5).try_for_each(|it| cluster.restart_on(it, &backups[it]))?;
        cluster.settle()?;
        assert!(cluster.recognises(shared)? && !cluster.recognises(abandoned)?);
        cluster.expect_refusal(2, &folder)?;
        cluster.restart_on(2, &backups[2])?;
        cluster.settle()
    });
}

#[test]
fn so_is_one_that_has_run_apart_while_the_others_stood_still() {
    for_seeds(6, |seed| {
        let mut cluster = Cluster::running(seed, 7, 7)?;
        cluster.cut_power(0..7)?;
        let record = cluster.board.borrow().record.clone();
        let own = Vec::from_iter((0..7).map(|it| cluster.image(it)));
        cluster.start(0..7);
        cluster.settle()?;
        cluster.cut_power(0..7)?;
        let folder = cluster.image(6);

        cluster.board.borrow_mut().record = record;
        cluster.board.borrow_mut().foreign.insert(6);
        cluster.start([6]);
        (0..6).try_for_each(|it| cluster.restart_on(it, &own[it]))?;
        cluster.progress()?;
        cluster.run_until("a refusal", |it| it.status(6).role == Role::Foreign)?;
        assert!(cluster.image(6) == folder);
        Ok(())
    });
}

#[test]
fn restored_voters_wait_for_the_copy_that_was_made_last_or_for_a_recovery() {
    for_seeds(4, |seed| {
        let mut cluster = Cluster::running(seed, 7, 7)?;
        let early = Vec::from_iter((0..6).map(|it| cluster.image(it)));
        cluster.settle()?;
        cluster.cut_power(0..7)?;

        cluster.board.borrow_mut().record = Record::default();
        cluster.board.borrow_mut().copies.extend(0..7);
        (0..6).try_for_each(|it| cluster.restart_on(it, &early[it]))?;
        cluster.world.run_for(ms(60_000))?;
        assert_eq!(cluster.status(0).missing, peers([6]));
        if seed == 0 {
            cluster.board.borrow_mut().wanted = peers(0..6);
            cluster.ask(0, async |node| node.recover(None).await)??;
            return cluster.progress();
        }
        cluster.start([6]);
        cluster.settle()
    });
}

#[test]
fn a_copy_without_a_log_fetches_none_unasked() {
    for_seeds(2, |seed| {
        let mut cluster = Cluster::running(seed, 4, 3)?;
        cluster.cut_power([3])?;
        cluster.board.borrow_mut().copies.insert(3);
        cluster.start([3]);
        cluster.world.run_for(ms(5_000))?;
        assert_eq!(cluster.node(3).unwrap().committed(), None);
        Ok(())
    });
}

#[test]
fn a_founding_outlives_two_of_five_voters_once_one_has_its_first_entry() {
    for_seeds(4, |seed| {
        let mut cluster = Cluster::new(seed, 5, 5)?;
        while cluster.node(0).is_none_or(|it| it.committed().is_none()) {
            cluster.world.run_for(ms(1))?;
        }
        cluster.cut_power(3..5)?;
        cluster.progress()
    });
}

#[test]
fn empty_disks_found_no_second_cluster() {
    for_seeds(2, |seed| {
        let mut cluster = Cluster::running(seed, 3, 3)?;
        let found = |it: &mut Cluster, machine| {
            it.ask(machine, async |node| {
                node.found(&peers(0..3), &List::default()).await
            })
        };
        cluster.cut_power([2])?;
        (0..2).try_for_each(|it| cluster.restart_on(it, &Image::default()))?;
        cluster.world.run_for(ms(5000))?;
        assert_eq!(
            found(&mut cluster, 0)?,
            Err(Error::Unheard(peers([2]).remove(0)))
        );
        assert_eq!(found(&mut cluster, 1)?, Err(Error::NotFirstFounder));
        assert_eq!(cluster.status(0).role, Role::Empty);

        // The two may have confirmed a command that the third lacks, so that is for an operator.
        cluster.start([2]);
        cluster.world.run_for(ms(5000))?;
        assert_eq!(
            found(&mut cluster, 0)?,
            Err(Error::Founded(peers([2]).remove(0)))
        );
        assert!((0..3).all(|it| cluster.status(it).role == Role::Waiting));
        Ok(())
    });
}

#[test]
fn the_lead_is_handed_over_and_all_voters_are_replaced() {
    for_seeds(3, |seed| {
        let mut cluster = Cluster::running(seed, 7, 3)?;
        let old = cluster.leader().unwrap();
        let (new, absent) = ((old + 1) % 3, (old + 2) % 3);
        let refusal = cluster.ask(old, async |node| node.hand_over(NodeId(6)).await)?;
        assert_eq!(refusal, Err(Error::NotAnotherVoter));
        cluster.ask(old, async move |node| {
            node.hand_over(NodeId(new as u64)).await
        })??;
        assert!(cluster.run_until("it leads", |it| it.leader() == Some(new))? < ms(1000));
        cluster.settle()?;
        let refusal = cluster.ask(old, async |node| node.propose(&(0, None)).await)?;
        assert_eq!(refusal, Err(Error::NotLeader(peers([new]).pop())));

        cluster.world.set_paused(cluster.machines[absent], true);
        cluster.board.borrow_mut().wanted = peers(3..6);
        cluster.settle()?;
        cluster.world.set_paused(cluster.machines[absent], false);
        cluster.run_until("all retire", |it| {
            (0..3).all(|old| it.status(old).role == Role::Retired)
        })?;
        cluster.cut_power(0..3)?;
        cluster.settle()?;
        let followers = cluster.ask(cluster.leader().unwrap(), async |node| node.followers())?;
        assert!(
            followers.len() == 2 && followers.iter().all(|it| it.silent_for.unwrap() < ms(500))
        );
        assert_eq!(cluster.status(6).role, Role::Empty);
        Ok(())
    });
}

#[test]
fn a_large_snapshot_is_sent_by_the_leader_and_fetched_at_the_gate() {
    for_seeds(1, |seed| {
        let mut cluster = Cluster::new(seed, 3, 3)?;
        cluster.board.borrow_mut().compact_after_bytes = 500;
        cluster.settle()?;
        let leader = cluster.leader().unwrap();
        let (behind, wiped) = ((leader + 1) % 3, (leader + 2) % 3);
        let add = |it: &mut Cluster, bytes: Vec<u8>| {
            it.ask(leader, async |node| {
                node.propose(&(0, Some(bytes.into()))).await
            })
        };
        assert!(matches!(
            add(&mut cluster, vec![0; MAX_COMMAND_BYTES])?,
            Err(Error::TooLarge(_))
        ));

        // The last snapshot has at least half of these 48 MB.
        let ballast = Vec::from_iter((0..16).map(|part| vec![part; 3_000_000]));
        cluster.world.set_paused(cluster.machines[behind], true);
        for part in &ballast {
            add(&mut cluster, part.clone())??;
        }
        cluster.world.run_for(ms(5000))?;
        cluster.world.set_paused(cluster.machines[behind], false);
        cluster.settle()?;
        cluster.restart_on(wiped, &Image::default())?;
        cluster.settle()?;
        for machine in [behind, wiped] {
            assert!(
                cluster
                    .node(machine)
                    .unwrap()
                    .local()
                    .borrow()
                    .as_ref()
                    .unwrap()
                    .state
                    .1
                    == ballast
            );
        }
        Ok(())
    });
}

#[test]
fn a_failed_sync_stops_its_node_until_it_is_started_again() {
    for_seeds(2, |seed| {
        let mut cluster = Cluster::running(seed, 3, 3)?;
        let failing = (cluster.leader().unwrap() + seed as usize) % 3;
        for is_failing in [true, false] {
            cluster
                .world
                .change_hardware(cluster.machines[failing], |it| {
                    it.is_disk_failing = is_failing
                });
            cluster.progress()?;
            let refusal = cluster.ask(failing, async |node| node.read(|_| ()).await)?;
            assert_eq!(refusal, Err(Error::Stopped("the disk has failed".into())));
        }
        cluster.world.kill(cluster.machines[failing]);
        cluster.start([failing]);
        cluster.settle()?;
        cluster.ask(failing, async |node| node.stop().await)?;
        let image = cluster.image(failing);
        cluster.progress()?;
        assert_eq!(cluster.image(failing), image);
        Ok(())
    });
}
