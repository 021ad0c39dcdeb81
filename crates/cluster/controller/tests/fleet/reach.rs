//! Control goes on if its leader is hard to reach, slow to reach, or cannot sync.

use super::*;

impl Fleet {
    fn leader(&mut self) -> Result<usize> {
        Ok(machine_at(&self.overview()?.leader))
    }
}

#[test]
fn a_client_and_a_node_that_reach_only_followers_are_served_through_those() {
    for cut in [Cut::Silent, Cut::Rejecting] {
        for_seeds(8, |mut fleet| {
            let (leader, voters) = (fleet.leader()?, voters(&fleet.overview()?));
            let other = (0..8).find(|it| !voters.contains(it)).unwrap();
            for blind in [fleet.client, fleet.machines[other]] {
                (fleet.world).set_cut(blind, fleet.machines[leader], Some(cut));
            }
            let job = fleet.submit("night")?;
            fleet.world.run_for(ms(10_000))?;
            fleet.heal(&BTreeSet::new())?;
            ensure!(fleet.job("night")? == Ok(job) && fleet.leader()? == leader);
            Ok(())
        });
    }
}

#[test]
fn a_job_begins_within_two_seconds_of_the_death_of_the_leaders_process() {
    for_seeds(5, |mut fleet| {
        let leader = fleet.leader()?;
        fleet.world.kill(fleet.machines[leader]);
        let began = fleet.world.elapsed();
        fleet.submit("night")?;
        let took = fleet.world.elapsed() - began;
        ensure!(took <= ms(2_000), "{took:?}");
        Ok(())
    });
}

#[test]
fn a_large_job_is_submitted_over_slow_links() {
    for_seeds(5, |mut fleet| {
        let leader = fleet.leader()?;
        program::SLOW.set(vec![format!("n{leader}")]);
        let names = Vec::from_iter((0..4_000).map(|it| format!("{it:0100}")));
        let submit = Command::Submit(submission("night"), names);
        let outcomes = fleet.ask(async |link| link.propose(vec![submit]).await)??;
        ensure!(outcomes[0].is_ok() && fleet.leader()? == leader);
        Ok(())
    });
}

#[test]
fn a_leader_whose_disk_stalls_hands_over_and_loses_its_vote_if_there_is_a_spare() {
    for nodes in [5, 8] {
        for_seeds(nodes, |mut fleet| {
            let old = fleet.leader()?;
            (fleet.world).change_hardware(fleet.machines[old], |it| it.is_disk_stalled = true);
            fleet.submit("first")?;
            fleet.wait_for("it is deposed", |it| {
                machine_at(&it.leader) != old && voters(it).contains(&old) == (nodes == 5)
            })?;
            fleet.submit("second").map(drop)
        });
    }
}
