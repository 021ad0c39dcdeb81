//! Measures control on a night's groups: its time and bytes, and what a random loss of machines takes.
//!
//!     cargo run --release -p regraft-control --example night -- NODES CIRCUITS ZONES

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use regraft_control::{
    ClusterEpoch, Command, FolderId, Heartbeat, NewGroup, NodeId, Placer, Planner, Profile,
    Proposal, Purpose, Settings, State, Submission,
};
use regraft_store::{BlobId, GroupId, Wire};

const TRIALS: usize = 2_000;
const REPAIR_AFTER_MS: u64 = 60_000;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), work());
    println!("{what}: {:.2?}", began.elapsed());
    outcome
}

fn apply(state: &mut State, now_ms: u64, commands: Vec<Command>) {
    for outcome in state.apply(Proposal::V2 { now_ms, commands }) {
        outcome.expect("nothing else changes the state");
    }
}

/// Circuits of 1,000 to 700,000 gates, with 100,000 on average, at 240 bytes a gate.
fn night(nodes: u64, circuits: u32, zones: u64) -> State {
    let settings = Settings {
        repair_after_ms: REPAIR_AFTER_MS,
        allows_few_hosts: false,
    };
    let mut state = State::new(settings, ClusterEpoch(0));
    let join = |number: u64| {
        Command::Join(
            Profile {
                name: format!("node-{number}"),
                address: format!("machine-{number}:7411"),
                machine: format!("machine-{number}"),
                zone: number.checked_rem(zones).map(|it| it.to_string()),
                folder: FolderId(number),
                memory_bytes: 2_800 << 20,
                stores: true,
                threads: 1,
            },
            0,
        )
    };
    apply(&mut state, 0, (0..nodes).map(join).collect());
    let submission = Submission {
        id: "night".into(),
        name: None,
        priority: 0,
        time_ms: 1_200_000,
        keep_ms: None,
        gates: 0,
    };
    let names = (0..circuits)
        .map(|it| format!("circuit-{it}.qasm"))
        .collect();
    apply(&mut state, 0, vec![Command::Submit(submission, names)]);

    let job = *state.jobs().keys().next().expect("it was submitted");
    let mut rng = fastrand::Rng::with_seed(1);
    let mut sizes = Vec::from_iter((0..circuits).map(|_| (240e3 * 700f64.powf(rng.f64())) as u64));
    sizes.sort_unstable();
    let commands = timed("placing all groups", || {
        let mut placer = Placer::new(&state);
        let place = |(place, &bytes): (u32, _)| {
            let id = GroupId(BlobId::of(&place.to_le_bytes()).0);
            placer
                .place(NewGroup {
                    id,
                    job,
                    name: format!("circuit-{place}.qasm"),
                    purpose: Purpose::Bare,
                    bytes,
                })
                .expect("the night must fit the nodes")
        };
        (0..).zip(sizes.iter().rev()).map(place).collect()
    });
    timed("applying that", || apply(&mut state, 0, commands));
    state
}

fn show_spread(state: &State) {
    let (mut bytes, mut peers) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for group in state.groups().values() {
        for node in group.nodes() {
            *bytes.entry(node).or_default() += group.bytes;
            peers.entry(node).or_default().extend(group.nodes());
        }
    }
    let mean = bytes.values().sum::<u64>() as f64 / state.nodes().len() as f64;
    let fullest = bytes.into_values().max().unwrap_or(0) as f64 / mean;
    let most_peers = peers.values().map(|it| it.len() - 1).max().unwrap_or(0);
    let copysets = BTreeSet::from_iter(
        state
            .groups()
            .values()
            .map(|it| BTreeSet::from_iter(it.nodes())),
    )
    .len();
    println!(
        "{copysets} copysets; up to {most_peers} peers; the fullest node has {fullest:.2} of the mean"
    );
}

fn show_risk(state: &State, lost: usize) {
    let (mut rng, mut hits, mut groups) = (fastrand::Rng::with_seed(2), 0, 0);
    let mut is_dead = Vec::from_iter((0..state.nodes().len()).map(|it| it < lost));
    for _ in 0..TRIALS {
        rng.shuffle(&mut is_dead);
        let taken = state
            .groups()
            .values()
            .filter(|it| it.nodes().filter(|it| is_dead[it.0 as usize]).count() > 2)
            .count();
        hits += usize::from(taken > 0);
        groups += taken;
    }
    let (percent, mean) = (
        100.0 * hits as f64 / TRIALS as f64,
        groups as f64 / TRIALS as f64,
    );
    println!(
        "losing {lost} machines takes a majority {percent:.1}% of the time, of {mean:.2} groups on average"
    );
}

/// One second of the leader's work, with every third node silent or none.
fn second(state: &mut State, planner: &mut Planner, now_ms: u64, has_lost_a_third: bool) {
    for node in state
        .nodes()
        .keys()
        .copied()
        .filter(|it| !has_lost_a_third || it.0 % 3 > 0)
    {
        let NodeId(number) = node;
        let beat = Heartbeat {
            node,
            folder: FolderId(number),
            is_full: false,
        };
        let answer = planner
            .hear(state, beat, now_ms)
            .and_then(|()| state.assignment(node, Some(state.version())));
        std::hint::black_box(answer.expect("it is a member").to_bytes());
    }
    apply(state, now_ms, planner.plan(state, now_ms));
}

fn main() {
    let numbers: Result<Vec<u32>, _> = std::env::args().skip(1).map(|it| it.parse()).collect();
    let Ok(&[nodes, circuits, zones]) = numbers.as_deref() else {
        eprintln!("usage: night NODES CIRCUITS ZONES");
        std::process::exit(2);
    };
    let mut state = night(nodes.into(), circuits, zones.into());
    println!("{} bytes", timed("a snapshot", || state.to_bytes()).len());
    show_spread(&state);
    for percent in [1, 5, 10] {
        show_risk(&state, (nodes as usize * percent / 100).max(3));
    }
    let mut planner = Planner::new(0);
    for (what, seconds, has_lost_a_third) in [
        ("ten seconds from its election", 0..10, false),
        ("ten quiet seconds", 10..20, false),
        ("a minute without a third of the nodes", 20..79, true),
        ("ten seconds of their repair", 79..89, true),
    ] {
        timed(what, || {
            seconds.for_each(|it| second(&mut state, &mut planner, 1_000 * it, has_lost_a_third))
        });
    }
    println!("{:?}", state.health());
}
