//! Control's snapshots, proposals and calls.

use regraft_control::{Command, NewGroup, Placer, Planner, Proposal, State};
use regraft_controller::{Answer, Reply, Request};
pub use regraft_node::testing::sample_seats_files;
pub use regraft_node::{
    check_member_file as member_file, check_seats_file as seats_file, sample_member_files,
};
use regraft_store::{GroupId, Wire};

const SNAPSHOT: &[u8] = include_bytes!("../../../cluster/control/testdata/snapshot-1");

fn stored() -> State {
    State::from_bytes(SNAPSHOT).expect("a valid seed")
}

/// Does with `state` all that a leader does. It must read back the same before and after.
fn lead(mut state: State) {
    let mut planner = Planner::new(state.now_ms());
    for _ in 0..6 {
        assert_eq!(State::from_bytes(&state.to_bytes()).as_ref(), Ok(&state));
        assert!(state.health().short_groups <= state.groups().len());
        for (&id, node) in state.nodes() {
            assert_eq!(state.assignment(id, None).is_err(), node.is_removed);
        }
        let now_ms = state.now_ms().saturating_add(1_000);
        let commands = planner.plan(&state, now_ms);
        state.apply(Proposal::V2 { now_ms, commands });
    }
}

pub fn snapshot_seeds() -> Vec<Vec<u8>> {
    vec![SNAPSHOT.into()]
}

pub fn snapshot(bytes: &[u8]) -> bool {
    State::from_bytes(bytes).map(lead).is_ok()
}

pub fn proposal_seeds() -> Vec<Vec<u8>> {
    let state = stored();
    let log: Vec<Proposal> =
        postcard::from_bytes(include_bytes!("../../../cluster/control/testdata/log-1"))
            .expect("a valid seed");
    let job = *state.jobs().keys().next().expect("it has jobs");
    let group = NewGroup {
        id: GroupId([1; 16]),
        job,
        name: String::new(),
        purpose: regraft_control::Purpose::Bare,
        bytes: 1,
    };
    let commands: Vec<Command> = Vec::from_iter(Placer::new(&state).place(group));
    log.iter()
        .chain([&Proposal::V2 {
            now_ms: 0,
            commands,
        }])
        .map(Wire::to_bytes)
        .collect()
}

pub fn proposal(bytes: &[u8]) -> bool {
    let apply = |proposal| {
        let mut state = stored();
        state.apply(proposal);
        lead(state);
    };
    Proposal::from_bytes(bytes).map(apply).is_ok()
}

pub fn call_seeds() -> Vec<Vec<u8>> {
    let state = stored();
    let (&key, job) = state.jobs().first_key_value().expect("it has jobs");
    let submit = Command::Submit(job.submission.clone(), vec!["a.qasm".into()]);
    let reply = Reply {
        machines: 3,
        now_ms: Some(1),
        answer: Ok(Answer::Job(key, job.clone().into())),
        addresses: vec!["a:1".into()],
    };
    vec![Request::Propose(vec![submit]).to_bytes(), reply.to_bytes()]
}

pub fn control_call(bytes: &[u8]) -> bool {
    fn reads_back<T: Wire>(bytes: &[u8]) -> bool {
        let again = |bytes: &[u8]| T::from_bytes(bytes).map(|it| it.to_bytes());
        again(bytes)
            .map(|once| assert_eq!(again(&once), Ok(once)))
            .is_ok()
    }
    reads_back::<Request>(bytes) | reads_back::<Reply>(bytes)
}
