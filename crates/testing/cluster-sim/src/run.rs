//! One run, from its machines to its verdict.

use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::FutureExt;
use regraft_node::testing::{take_confirmed_diffs, write_quick_keys};
use regraft_node::{Cluster, DEFAULT_PORT, Member};
use regraft_runtime::random::random_range;
use regraft_simulator::{Hardware, World};

use crate::admission::Admission;
use crate::faults::Nemesis;
use crate::searching::Isolations;
use crate::shared::Shared;
use crate::{Scenario, Tally, auditor, operator, settling, user, writer};

/// Once faults have ended, all jobs must end and the cluster must settle within this.
const SETTLING: Duration = Duration::from_secs(90);

/// Faults go on for up to so much longer, if they have put off the founding. Else they would strike no job.
const FOUNDING: Duration = Duration::from_secs(20);

/// So many more storing machines may join.
const SPARE_MACHINES: usize = 2;
/// A rented worker is replaced so often at most.
const NAMES_A_WORKER: usize = 8;

/// How a run has gone.
pub struct Outcome {
    /// The first promise that was broken, or what has failed to settle.
    pub verdict: Result<()>,
    /// The same for two runs just if they went the same way.
    pub trace_hash: u64,
    /// What has happened.
    pub tally: Tally,
}

/// Runs `scenario` on the calling thread.
pub fn simulate(scenario: &Scenario) -> Result<Outcome> {
    let _admission = Admission::wait();
    let mut world = World::new(scenario.seed, scenario.longest_latency)?;
    write_quick_keys(world.shared_folder())?;
    let members = members(scenario);
    let listed = members[..scenario.storing_nodes + scenario.searching_nodes].to_vec();
    let cluster = Cluster::plan(world.shared_folder(), listed, false)?
        .repairing_after(Some(scenario.repair_after));
    cluster.write()?;
    let shared = Rc::new(Shared::new(cluster, members));
    let verdict = run(&mut world, &shared, scenario);
    for group in shared.history.borrow().groups.values() {
        shared.count("diffs saved", group.saved_diffs());
        shared.count("groups with a successor", group.has_successor.into());
        shared.count("seats moved", group.moves);
    }
    for job in shared.history.borrow().jobs.values() {
        for circuit in &job.decided {
            let first = circuit.split.as_ref().map_or(0, |it| it.count as usize);
            shared.count("pieces", circuit.pieces().len() as u64);
            shared.count(
                "pieces around a seam",
                circuit.pieces().len().saturating_sub(first) as u64,
            );
            shared.count("rounds", circuit.rounds.len() as u64);
            shared.count(
                "circuits of several rounds",
                (circuit.rounds.len() > 1).into(),
            );
            shared.count("owners replaced", circuit.epoch.saturating_sub(3).into());
        }
    }
    shared.count(
        "records found on disks",
        shared.history.borrow().copies.records(),
    );
    shared.count("seconds simulated", world.elapsed().as_secs());
    Ok(Outcome {
        verdict: verdict
            .with_context(|| format!("seed {}, at {:?}", scenario.seed, world.elapsed())),
        trace_hash: world.trace_hash(),
        tally: shared.tally.take(),
    })
}

/// Does `run` for each of `seeds`, on all cores.
///
/// The threads are not rayon's. One of those would begin another seed while its own waits for a parallel loop.
#[expect(clippy::disallowed_methods, reason = "each world needs a real thread")]
pub fn simulate_many(seeds: Range<u64>, run: impl Fn(u64) + Sync) {
    let next = AtomicU64::new(seeds.start);
    let take = || Some(next.fetch_add(1, Relaxed)).filter(|seed| seeds.contains(seed));
    std::thread::scope(|scope| {
        for _ in 0..regraft_runtime::cpu::cores() {
            scope.spawn(|| std::iter::from_fn(take).for_each(&run));
        }
    });
}

fn members(scenario: &Scenario) -> Vec<Member> {
    let owned = scenario.storing_nodes + scenario.searching_nodes + SPARE_MACHINES;
    let member = |number| {
        let store = (scenario.searching_nodes..owned).contains(&number);
        let host = format!("node{number}");
        let threads = random_range(usize::from(number < 3 || number >= owned)..=2);
        Member {
            name: host.parse().expect("it is a plain name"),
            host,
            port: DEFAULT_PORT,
            machine: None,
            zone: scenario.has_zones.then(|| format!("zone{}", number % 3)),
            store,
            search: threads > 0,
            threads: Some(threads).filter(|&threads| threads > 0),
        }
    };
    Vec::from_iter((0..owned + NAMES_A_WORKER * scenario.rented_workers).map(member))
}

fn run(world: &mut World, shared: &Rc<Shared>, scenario: &Scenario) -> Result<()> {
    tracing::info!(?scenario);
    let _of_an_earlier_run = take_confirmed_diffs();
    let (mut nemesis, mut isolations) = (
        Nemesis::new(shared.clone(), scenario.clone()),
        Isolations::default(),
    );
    for member in shared.cluster.members() {
        nemesis.add_node(world, &member.name)?;
    }
    nemesis.rent_workers();
    let step = |world: &mut World| {
        world.step()?;
        for (group, diff) in take_confirmed_diffs() {
            let confirmed = &mut shared.history.borrow_mut().confirmed;
            confirmed.entry(group).or_default().push(diff);
        }
        shared
            .control(|state| shared.history.borrow_mut().observe(state))
            .unwrap_or(Ok(()))
    };
    add_clients(world, shared, scenario, &mut nemesis)?;
    let mut calm = scenario.stormy;
    while world.elapsed() < calm {
        if world.elapsed() < FOUNDING && shared.history.borrow().groups.is_empty() {
            calm = world.elapsed() + scenario.stormy;
        }
        step(world)?;
        nemesis.step(world)?;
        for (node, &machine) in &nemesis.nodes {
            isolations.check(shared, node, nemesis.isolates(world, machine))?;
        }
    }
    nemesis.relent(world)?;
    while !shared.waits.borrow().is_empty() {
        if world.elapsed() > calm + SETTLING {
            bail!(
                "it has not settled: {:#?}; {:?}",
                shared.waits.borrow(),
                shared.unrest()
            );
        }
        step(world)?;
        nemesis.switch_off_the_gone(world)?;
    }
    Ok(())
}

fn add_clients(
    world: &mut World,
    shared: &Rc<Shared>,
    scenario: &Scenario,
    nemesis: &mut Nemesis,
) -> Result<()> {
    for name in [user::NAME, writer::NAME, auditor::NAME, operator::NAME] {
        let (shared, scenario) = (shared.clone(), scenario.clone());
        if name != operator::NAME {
            shared.wait(name, "its work");
        }
        let program = move |disk| {
            let (shared, scenario) = (shared.clone(), scenario.clone());
            match name {
                user::NAME => user::run(shared, scenario, disk).boxed_local(),
                writer::NAME => writer::run(shared, scenario).boxed_local(),
                auditor::NAME => settling::audit(shared).boxed_local(),
                _ => operator::run(shared).boxed_local(),
            }
        };
        nemesis
            .machines
            .push(world.add(name, Hardware::default(), program)?);
    }
    Ok(())
}
