use regraft_control::{Ending, Kind, Proposal};
use regraft_store::GroupId;

use super::*;
use crate::catalogue::Spec;
use crate::fuzzing::{JOB, sample_notes, state_of};

#[test]
fn a_large_job_comes_in_parts_and_no_circuit_is_listed_before_its_groups() {
    let region = |number: u128| Listing {
        job: JOB.into(),
        name: format!("{}.qasm/9.{number}", ["a", "b"][number as usize % 2]),
        spec: Spec {
            id: GroupId((number << 64).to_le_bytes()),
            replicas: vec!["node".into()],
        },
    };
    let regions = (1..30_000).map(|it| region(it).to_note());
    let whole = state_of(sample_notes().into_iter().chain(regions).collect()).unwrap();
    let job = JobKey::imported(JOB);
    let parts = whole.adoption(job).unwrap().commands();
    assert!(parts.len() > 4);

    let mut state = State::new(whole.settings(), ClusterEpoch(1));
    for part in parts {
        let (now_ms, commands) = (0, vec![part]);
        let proposal = Proposal::V2 { now_ms, commands };
        assert!(proposal.to_bytes().len() < 1 << 20);
        assert!(state.apply(proposal)[0].is_ok());
        let circuits = &state.jobs()[&job].circuits;
        assert_eq!(circuits.len(), 3);
        for (place, circuit) in (0..).zip(circuits) {
            let mut groups = whole
                .groups()
                .iter()
                .filter(|it| it.1.kind == Kind::Region(place));
            let has_all = groups.all(|it| state.groups().contains_key(it.0));
            assert_eq!(
                circuit.ending != Some(Ending::Forgotten),
                has_all,
                "{place}"
            );
        }
    }
    let endings =
        |it: &State| Vec::from_iter(it.jobs()[&job].circuits.iter().map(|it| it.ending.clone()));
    assert_eq!(endings(&state), endings(&whole));
}

#[test]
fn it_waits_for_nodes_of_the_catalogue_that_have_never_joined() {
    let mut folder = Holdings::default();
    folder.catalogue.notes = sample_notes();
    let folders = Folders::from([("a", folder)]);
    let jobs = state_of(Vec::new()).unwrap().job_register();
    let absent = |name: &str| Profile {
        name: name.into(),
        address: String::new(),
        machine: name.into(),
        zone: None,
        folder: regraft_control::FolderId::UNKNOWN,
        memory_bytes: 0,
        stores: true,
        threads: 0,
    };
    let without = |removed: &[&str]| {
        let removed = removed.iter().map(ToString::to_string).collect();
        let (late, catalogue) = ([JOB.into()].into(), ["a", "b", "c", "d", "e"]);
        adoptions((&late, &jobs), &catalogue, (&folders, &removed), absent)
    };
    assert!(without(&["b"]).unwrap_err().starts_with("only c, d, e "));
    assert!(!without(&["b", "c"]).unwrap().is_empty());
}
