//! Machines that outlast a blackout do not make it count towards `--keep`.

use anyhow::{Result, ensure};
use regraft_control::{Command, Submission};

use crate::{Fleet, for_seeds, ms, submission, voters};

/// Submits a job that is kept for a minute, and perhaps one that runs.
fn submit(fleet: &mut Fleet, has_deadline: bool) -> Result<()> {
    let kept = Submission {
        keep_ms: Some(60_000),
        ..submission("kept")
    };
    fleet.ask(async |link| link.propose(vec![Command::Submit(kept, vec![])]).await)??;
    if has_deadline {
        fleet.submit("night")?;
    }
    Ok(())
}

/// After two minutes of outage, which count towards any deadline, the job has the rest of its minute.
fn check_outage(fleet: &mut Fleet, has_deadline: bool) -> Result<()> {
    fleet.overview()?;
    fleet.world.run_for(ms(15_000))?;
    let now_ms = fleet.ask(async |link| link.jobs().await.map(|_| link.now_ms()))??;
    let real_ms = fleet.world.elapsed().as_millis() as u64;
    ensure!(
        !has_deadline || real_ms.abs_diff(now_ms) < 5_000,
        "{now_ms} of {real_ms}"
    );
    fleet.job("kept")??;
    fleet.world.run_for(ms(50_000))?;
    ensure!(fleet.job("kept")?.is_err(), "it is kept for ever");
    Ok(())
}

/// All voters lose power, but for so many, of which the leader is the first.
fn outlast(mut fleet: Fleet, survivors: usize, has_deadline: bool) -> Result<()> {
    submit(&mut fleet, has_deadline)?;
    let overview = fleet.overview()?;
    let mut dying = Vec::from_iter(voters(&overview));
    dying.sort_by_key(|&it| it != crate::machine_at(&overview.leader));
    let dying = Vec::from_iter(dying[survivors..].iter().map(|&it| fleet.machines[it]));
    dying.iter().try_for_each(|&it| fleet.world.cut_power(it))?;
    fleet.world.run_for(ms(120_000))?;
    dying.iter().for_each(|&it| fleet.world.start(it));
    check_outage(&mut fleet, has_deadline)
}

#[test]
fn a_node_with_no_vote_does_not_make_a_blackout_count() {
    // With no deadline nothing is skipped, so that node has counted further than the voters.
    for_seeds(10, |fleet| outlast(fleet, 0, false));
}

#[test]
fn a_minority_of_the_voters_does_not_make_a_blackout_count() {
    for_seeds(5, |fleet| outlast(fleet, 2, true));
}

#[test]
fn a_pause_of_all_nodes_is_a_blackout() {
    for_seeds(5, |mut fleet| {
        submit(&mut fleet, true)?;
        for is_paused in [true, false] {
            (fleet.machines.iter()).for_each(|&it| fleet.world.set_paused(it, is_paused));
            fleet.world.run_for(ms(120_000 * u64::from(is_paused)))?;
        }
        check_outage(&mut fleet, true)
    });
}
