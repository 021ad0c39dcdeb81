//! Which node owns a circuit, and what is said of one that does not go on.

use regraft_control::*;

use crate::fleet::{Fleet, MIB, STEP_MS, profile, submission};

/// So many storing nodes with these `threads`, and so many `workers` with twice their memory.
pub fn spot_fleet(storing: u64, threads: u32, workers: u64) -> Fleet {
    let node = |number| match number < storing {
        true => Profile {
            threads,
            ..profile(number, 0)
        },
        false => Profile {
            stores: false,
            memory_bytes: 5_600 * MIB,
            ..profile(number, 0)
        },
    };
    Fleet::of((0..storing + workers).map(node), false)
}

/// Lets `span_ms` pass, in which each live node `says` what hinders it. Returns how often an owner was assigned.
pub fn pass(fleet: &mut Fleet, span_ms: u64, says: impl Fn(&Fleet, NodeId) -> Hindrances) -> usize {
    let step = |_| {
        for node in fleet.live() {
            let hindrances = says(fleet, node);
            fleet.planner.progress.hear(node, hindrances, fleet.now_ms);
        }
        fleet.step()
    };
    let plans = (0..span_ms / STEP_MS).flat_map(step);
    plans.filter(|it| matches!(it, Command::Assign(..))).count()
}

pub fn nothing(_: &Fleet, _: NodeId) -> Hindrances {
    Hindrances::default()
}

fn disk_if(is_stalled: bool) -> Hindrances {
    Hindrances {
        stall: is_stalled.then_some(Stall::Disk),
        ..Hindrances::default()
    }
}

pub fn owned(fleet: &mut Fleet, bytes: u64) -> CircuitId {
    let job = fleet.submit(1);
    let id = fleet.upload(job, 0, bytes);
    assert_eq!(pass(fleet, 1_000, nothing), 1);
    id
}

pub fn owner(fleet: &Fleet, id: CircuitId) -> NodeId {
    fleet.state.circuit(id).unwrap().owner.unwrap()
}

pub fn summary(fleet: &Fleet, id: CircuitId) -> JobSummary {
    let mut summary = fleet.state.summary(id.job, 0).unwrap();
    (fleet.planner.progress).explain(&fleet.state, &mut summary, fleet.now_ms);
    summary
}

#[test]
fn a_stalled_owner_gives_way_only_to_a_node_that_has_not_stalled() {
    let mut fleet = Fleet::new(6, 0);
    let id = owned(&mut fleet, MIB);
    assert_eq!(pass(&mut fleet, 60_000, |_, _| disk_if(true)), 0);
    let holdup = summary(&fleet, id).holdups.remove(&0);
    assert!(matches!(holdup, Some(Holdup::Stalled(_, Stall::Disk))));

    let sound = (fleet.live().into_iter()).rfind(|&it| it != owner(&fleet, id));
    let moves = pass(&mut fleet, STEP_MS, |_, it| disk_if(Some(it) != sound));
    assert_eq!((moves, Some(owner(&fleet, id))), (1, sound));
    assert!(summary(&fleet, id).holdups.is_empty());
}

#[test]
fn an_owner_that_hangs_up_is_replaced_within_a_second_unless_it_calls_again() {
    // Whether it has called since the heartbeat that ends, and whether it calls after that.
    for (has_called, calls) in [(false, false), (false, true), (true, false)] {
        let mut fleet = Fleet::new(6, 0);
        let id = owned(&mut fleet, MIB);
        let (first, now_ms) = (owner(&fleet, id), fleet.now_ms);
        let came_ms = if has_called { now_ms - 900 } else { now_ms };
        fleet.planner.hear_hang_up(first, came_ms, now_ms);
        fleet.silent.extend((!calls).then_some(first));
        let is_replaced = !has_called && !calls;
        assert_eq!(pass(&mut fleet, 1_000, nothing), usize::from(is_replaced));
        assert_eq!(owner(&fleet, id) != first, is_replaced);
    }
}

#[test]
fn a_circuit_that_stalls_each_of_its_owners_stays_ever_longer() {
    let mut fleet = Fleet::new(6, 0);
    let id = owned(&mut fleet, MIB);
    let moves = pass(&mut fleet, 600_000, |fleet, it| {
        disk_if(it == owner(fleet, id))
    });
    assert!((5..=10).contains(&moves), "{moves}");
}

#[test]
fn an_owner_that_misses_its_replicas_is_replaced_only_if_those_are_there() {
    for are_dead in [false, true] {
        let mut fleet = Fleet::new(12, 0);
        let id = owned(&mut fleet, MIB);
        let (first, input) = (owner(&fleet, id), fleet.state.circuit(id).unwrap().input);
        let mut holders = fleet.nodes_of(input.unwrap().files.group);
        holders.retain(|&it| it != first);
        if are_dead {
            fleet.silent.extend(&holders);
            // A new leader takes long to call them down.
            fleet.planner = Planner::new(fleet.now_ms);
        }
        let misses = |count: usize| {
            let holders = &holders[..count];
            move |fleet: &Fleet, node| Hindrances {
                stall: None,
                unreached: (holders.iter().filter(|_| node == first))
                    .map(|it| fleet.state.nodes()[it].profile.name.clone())
                    .collect(),
            }
        };
        assert_eq!(pass(&mut fleet, STEP_MS, misses(2)), 0);
        assert_eq!(pass(&mut fleet, 20_000, misses(3)), usize::from(!are_dead));
    }
}

#[test]
fn a_circuit_that_fits_no_node_that_is_left_is_postponed_at_its_deadline_and_goes_on_later() {
    let mut fleet = spot_fleet(5, 0, 1);
    let id = owned(&mut fleet, 4_000 * MIB);
    let (fence, worker) = (fleet.fence(id), owner(&fleet, id));
    let region = fleet.place(id.job, Some(0), MIB).unwrap();
    let round = crate::fleet::round(&[], &[region]);
    fleet.run(Command::CommitRound(fence, round)).unwrap();
    fleet.silent.insert(worker);
    pass(&mut fleet, 600_000, nothing);
    let held = summary(&fleet, id);
    assert_eq!(held.holdups[&0], Holdup::TooLarge(4_000 * MIB));
    assert!(!held.is_postponed);

    fleet.run(Command::Stop(id.job)).unwrap();
    pass(&mut fleet, STEP_MS, nothing);
    assert!(summary(&fleet, id).is_postponed);

    let large = Profile {
        memory_bytes: 5_600 * MIB,
        ..profile(9, 0)
    };
    fleet.run(Command::Join(large, 0)).unwrap();
    assert_eq!(pass(&mut fleet, 1_000, nothing), 1);
    assert!(!summary(&fleet, id).is_postponed);
}

#[test]
fn storing_nodes_own_as_much_as_their_memory_and_their_cores_allow() {
    // The threads and cores of nine storing nodes, the gates of 90 circuits, and how many of those they then own.
    for (threads, cores, gates, expected) in [
        (8, 8, 9_000_000, 90..=90),
        (0, 8, 9_000_000, 90..=90),
        (0, 1, 9_000_000, 17..=27),
        (8, 8, 16_000_000, 40..=60),
        (8, 8, 24_000_000, 0..=0),
    ] {
        let mut fleet = spot_fleet(9, threads, 400);
        for node in fleet.live() {
            let load = Load { cores, lag_ms: 0 };
            fleet.planner.progress.hear_load(node, load);
        }
        let terms = Submission {
            gates,
            ..submission("night")
        };
        let job = fleet.submit_as(terms, 90);
        let ids = Vec::from_iter((0..90).map(|it| fleet.upload(job, it, gates / 90 * 250)));
        assert_eq!(pass(&mut fleet, STEP_MS, nothing), 90);
        let stores = |&&id: &&CircuitId| fleet.state.nodes()[&owner(&fleet, id)].profile.stores;
        let count = ids.iter().filter(stores).count();
        assert!(expected.contains(&count), "{threads}, {gates}: {count}");
    }
}
