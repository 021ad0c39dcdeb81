//! Nodes that store nothing, and come and go.

use regraft_control::*;
use regraft_store::Wire;

use crate::fleet::*;

fn worker(number: u64) -> Profile {
    Profile {
        stores: false,
        ..profile(number, 0)
    }
}

fn join(fleet: &mut Fleet, command: Command) -> NodeId {
    match fleet.run(command) {
        Ok(Applied::Node(node, _)) => node,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_state_and_a_takeover_are_the_same_after_any_number_of_workers() {
    let (mut fleet, mut sizes) = (Fleet::new(5, 0), Vec::new());
    for wave in 0..44 {
        let workers = (0..500).map(|it| Command::Join(worker(100_000 + 500 * wave + it), 0));
        for outcome in fleet.propose(workers.collect()) {
            let Ok(Applied::Node(node, _)) = outcome else {
                panic!("{outcome:?}")
            };
            fleet.silent.insert(node);
        }
        fleet.now_ms += 10_000;
        fleet.wait(11_000);
        assert_eq!(fleet.state.nodes().len(), 5);
        sizes.push(fleet.state.to_bytes().len());
    }
    assert!(sizes[43] < sizes[4] + 100, "{sizes:?}");
    fleet.planner = Planner::new(fleet.now_ms);
    fleet.silent.insert(NodeId(0));
    fleet.wait(4_500);
    assert!(!fleet.state.nodes()[&NodeId(0)].is_up());
}

#[test]
fn a_forgotten_worker_may_return_and_what_it_sent_before_counts_for_nothing() {
    let mut fleet = Fleet::new(5, 0);
    let old = join(&mut fleet, Command::Join(worker(5), 0));
    let job = fleet.submit(1);
    let circuit = fleet.upload(job, 0, MIB);
    (fleet.run(Command::Assign(fleet.fence(circuit), old))).unwrap();
    let fence = fleet.fence(circuit);
    fleet.silent.insert(old);
    fleet.wait(5_500);
    assert_eq!(fleet.state.node_named("n5"), None);

    let new = join(&mut fleet, Command::Return(worker(5), 0));
    let (nodes, owner) = (fleet.state.nodes().clone(), fleet.fence(circuit));
    fleet.propose(vec![
        Command::Finish(fence, Ending::Failed("it is late".into())),
        Command::Resign(fence),
        Command::Forget(old, 1),
        Command::Drain(old, 1),
        Command::Join(worker(5), 0),
        Command::Return(worker(5), 0),
    ]);
    assert!(new != old && fleet.state.has_running_circuit());
    assert_eq!((fleet.state.nodes(), fleet.fence(circuit)), (&nodes, owner));
    assert!(fleet.state.circuit(circuit).unwrap().owner.is_some());
}

#[test]
fn a_removed_worker_does_not_return_however_many_others_have_gone_since() {
    let mut fleet = Fleet::new(5, 0);
    let node = join(&mut fleet, Command::Join(worker(5), 0));
    fleet.propose(vec![Command::Drain(node, 1), Command::Remove(node)]);
    for number in 6..2_100 {
        let other = join(&mut fleet, Command::Join(worker(number), 0));
        fleet.run(Command::Forget(other, 1)).unwrap();
    }
    let refused = fleet.run(Command::Return(worker(5), 0));
    assert_eq!(refused, Err(Refusal::NoSuchNode));
}

#[test]
fn only_the_latest_start_of_a_node_without_logs_is_forgotten() {
    let mut fleet = Fleet::new(5, 0);
    fleet.night(&[MIB]);
    let holder = join(&mut fleet, Command::Join(worker(0), 1));
    join(&mut fleet, Command::Join(worker(5), 0));
    let restarted = join(&mut fleet, Command::Join(worker(5), 1));
    for (node, starts) in [(holder, 2), (NodeId(1), 1), (restarted, 1)] {
        let outcome = fleet.run(Command::Forget(node, starts));
        assert_eq!(outcome, Err(Refusal::Superseded));
    }
}

#[test]
fn those_who_stay_have_time_to_learn_the_pace_of_a_cluster_that_has_shrunk() {
    let workers = (5..3_000).map(worker);
    let mut fleet = Fleet::of((0..5).map(|it| profile(it, 0)).chain(workers), false);
    fleet.step();
    fleet.propose(Vec::from_iter(
        (5..3_000).map(|it| Command::Forget(NodeId(it), 1)),
    ));
    fleet.silent.extend((0..5).map(NodeId));
    assert_eq!(fleet.wait(Heartbeat::gap_ms(3_000)), []);
}
