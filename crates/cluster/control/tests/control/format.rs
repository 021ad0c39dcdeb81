//! A log and its snapshot as they were first stored. Every later release must read both, and agree.

use regraft_control::*;
use regraft_store::Wire;

#[test]
fn a_stored_log_leads_to_the_stored_snapshot() {
    let stored = State::from_bytes(include_bytes!("../../testdata/snapshot-1")).unwrap();
    let log: Vec<Proposal> = postcard::from_bytes(include_bytes!("../../testdata/log-1")).unwrap();
    let mut replayed = State::new(stored.settings(), ClusterEpoch(1));
    log.into_iter().for_each(|it| drop(replayed.apply(it)));
    assert_eq!(replayed, stored);
    assert!(
        stored
            .jobs()
            .values()
            .flat_map(|it| &it.circuits)
            .any(|it| it.rounds.len() > 1)
    );
}

/// An entry, and which of its commands were accepted.
type Recorded = (Proposal, Vec<bool>);

/// 0.4.0 has applied these random commands, faults and recoveries, and stored the state that each log led to.
#[test]
fn the_logs_of_0_4_0_replay_as_they_did_there() {
    let logs: Vec<(Vec<Recorded>, State)> =
        postcard::from_bytes(include_bytes!("../../testdata/logs-06930d9e")).unwrap();
    assert_eq!(logs.len(), 16);
    for (number, (log, stored)) in logs.into_iter().enumerate() {
        let mut replayed = State::new(stored.settings(), ClusterEpoch(1));
        for (proposal, accepted) in log {
            let outcomes = replayed.apply(proposal.clone());
            let now = Vec::from_iter(outcomes.iter().map(Result::is_ok));
            assert_eq!(now, accepted, "log {number}: {proposal:?}: {outcomes:?}");
        }
        assert!(replayed == stored, "log {number} leads to another state");
        assert!(State::from_bytes(&replayed.to_bytes()).unwrap() == stored);
    }
}
