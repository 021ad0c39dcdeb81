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
