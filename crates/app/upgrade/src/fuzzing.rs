//! What must hold for any notes of a catalogue.

use regraft_circuit::Cost;
use regraft_control::{ClusterEpoch, Ending, FolderId, Profile, Settings, State};
use regraft_store::{BlobId, GroupId, Wire};

use crate::catalogue::{
    Announcement, Entry, FinalResult, Listing, Note, Part, Plan, Round, Spare, Spec, WrittenBest,
};
use crate::first_state::first_state;
use crate::folder::Holdings;
use crate::lineage::Lineage;

pub(crate) const JOB: &str = "night";

/// A job whose `a.qasm` is whole, final and has a spare, whose `b.qasm` has two rounds, and whose `c.qasm` was being sent.
pub fn sample_notes() -> Vec<Vec<u8>> {
    let names = [
        "a.qasm",
        "a.qasm/spare",
        "b.qasm",
        "b.qasm/1.0",
        "b.qasm/1.1",
        "b.qasm/2.0",
        "c.qasm",
    ];
    let entry = |place: usize| Entry {
        name: names[place].into(),
        spec: Spec {
            id: GroupId([place as u8 + 1; 16]),
            replicas: vec!["node".into()],
        },
        cost: Cost::new(3, 9),
        has_rewrites: false,
    };
    let part = |places: &[usize]| Part {
        job_circuits: 3,
        circuits: places.iter().copied().map(entry).collect(),
        ..Part::default()
    };
    let first = Round {
        home: entry(2),
        parent: None,
        number: 1,
        made_ms: 0,
        picks: vec![None],
        part: part(&[3, 4]),
        plan: Plan::default(),
        experience: Vec::new(),
    };
    let second = Round {
        parent: Some(BlobId::of(&first.to_bytes())),
        number: 2,
        picks: vec![None; 2],
        part: part(&[5]),
        ..first.clone()
    };
    let announcements = [
        Announcement::Inputs([0, 2, 6].map(|it| names[it].into()).into()),
        Announcement::Open(part(&[0])),
        Announcement::Round(first.into()),
        Announcement::Round(second.into()),
        Announcement::Spare(Spare {
            of: entry(0).spec.id,
            best: None,
            spec: entry(1).spec,
        }),
    ];
    let listing = |Entry { name, spec, .. }| {
        Note::Listing(Listing {
            job: JOB.into(),
            name,
            spec,
        })
    };
    let notes = announcements
        .into_iter()
        .map(|it| Note::Announcement(JOB.into(), it.to_bytes()));
    let best = WrittenBest {
        name: names[0].into(),
        round: None,
        selections: Vec::new(),
        cost: entry(0).cost,
    };
    let (home, fetched) = (entry(0).spec.id, Some(best.clone()));
    let records = [
        Announcement::Read(vec![(home, best.cost)]),
        Announcement::Carried(home, Cost::new(1, 1)),
        Announcement::Written(best.clone()),
        Announcement::Final(vec![FinalResult {
            home,
            best,
            fetched,
        }]),
    ];
    Vec::from_iter(
        notes
            .chain((0..names.len()).map(entry).map(listing))
            .chain(records.map(|it| Note::Announcement(JOB.into(), it.to_bytes())))
            .map(|it| it.to_bytes()),
    )
}

/// That of a lone node with these `notes`.
pub(crate) fn state_of(notes: Vec<Vec<u8>>) -> Option<State> {
    state_with(notes, Holdings::default()).ok()
}

/// The same if it has the `rest` too.
pub(crate) fn state_with(notes: Vec<Vec<u8>>, mut rest: Holdings) -> Result<State, String> {
    rest.catalogue.notes = notes;
    let state = State::new(
        Settings {
            repair_after_ms: 0,
            allows_few_hosts: true,
        },
        ClusterEpoch(0),
    );
    let profile = |name: &str| Profile {
        name: name.into(),
        address: String::new(),
        machine: name.into(),
        zone: None,
        folder: FolderId(0),
        memory_bytes: 0,
        stores: true,
        threads: 0,
    };
    first_state(state, &["node"], &[("node", rest)].into(), profile)
}

/// The first state does not depend on the order of the `notes`, control can open it again, and each of its
/// lineages can be followed. Tells whether it has any.
pub fn check_notes(notes: Vec<Vec<u8>>) -> bool {
    let state = state_of(notes.iter().rev().cloned().collect());
    assert!(state == state_of(notes));
    let Some(state) = state else { return false };
    assert!(State::from_bytes(&state.to_bytes()).is_ok_and(|it| it == state));
    let mut has_lineage = false;
    for circuit in state.jobs().values().flat_map(|it| &it.circuits) {
        if let Some(Ending::Imported(bytes)) = &circuit.ending {
            let lineage = Lineage::decode(bytes).expect("it was just encoded");
            assert!(
                lineage
                    .ranked(|_| None)
                    .iter()
                    .all(|cut| lineage.rounds_to(cut)[0].old.is_empty())
            );
            has_lineage = true;
        }
    }
    has_lineage
}
