use regraft_control::{JobKey, RETENTION_MS};
use regraft_store::{GroupId, Wire};

use super::*;
use crate::catalogue::{Announcement, Entry, Note, Part, Spare, Spec};
use crate::folder::{Log, deletion_mark};
use crate::fuzzing::{JOB, sample_notes, state_of, state_with};

/// Each circuit of the sample, if the notes at the places that are `lost` are.
fn without(lost: &[usize]) -> Vec<String> {
    let kept = sample_notes()
        .into_iter()
        .enumerate()
        .filter(|it| !lost.contains(&it.0));
    let state = state_of(kept.map(|it| it.1).collect()).unwrap();
    let describe = |Circuit { name, ending, .. }: &Circuit| {
        let Some(Ending::Imported(bytes)) = ending else {
            return format!("{name} failed");
        };
        let it = Lineage::decode(bytes).unwrap();
        let doubt = if it.is_complete { "" } else { ", stale" };
        format!(
            "{name} {} cuts, {} strays{doubt}",
            it.cuts.len(),
            it.strays.len()
        )
    };
    state.jobs()[&JobKey::imported(JOB)]
        .circuits
        .iter()
        .map(describe)
        .collect()
}

#[test]
fn an_input_that_was_never_announced_fails_and_its_empty_group_is_no_loss() {
    assert_eq!(
        without(&[]),
        [
            "a.qasm 1 cuts, 0 strays",
            "b.qasm 2 cuts, 0 strays",
            "c.qasm failed"
        ]
    );
    let state = state_of(sample_notes()).unwrap();
    let unused = state
        .groups()
        .values()
        .filter(|it| it.stage != Stage::Retired);
    assert_eq!(Vec::from_iter(unused.map(|it| it.kind)), [Kind::Region(2)]);
}

#[test]
fn lost_entries_leave_a_sign() {
    assert_eq!(without(&[3])[1], "b.qasm 1 cuts, 1 strays");
    assert_eq!(without(&[2])[1], "b.qasm 0 cuts, 3 strays, stale");
    let bare = without(&[0, 1, 2, 3, 4, 12, 13, 14, 15]);
    assert_eq!(bare[0], "(unknown) failed");
    assert!(bare.len() == 4 && bare[1..].iter().all(|it| it.ends_with("stale")));
}

const HOME: GroupId = GroupId([1; 16]);

fn announced(announcement: Announcement) -> Vec<u8> {
    Note::Announcement(JOB.into(), announcement.to_bytes()).to_bytes()
}

/// A folder with the log of the sample's first circuit.
fn holding(aside_ms: Option<u64>, has_missed: bool) -> Holdings {
    let log = Log {
        bytes: 1,
        aside_ms,
        has_missed,
    };
    Holdings {
        logs: [(HOME, log)].into(),
        ..Holdings::default()
    }
}

fn deleted_sample() -> Vec<Vec<u8>> {
    [sample_notes(), vec![Note::Tombstone(JOB.into()).to_bytes()]].concat()
}

fn first_lineage(more: impl IntoIterator<Item = Vec<u8>>) -> Lineage {
    let state = state_of(sample_notes().into_iter().chain(more).collect()).unwrap();
    match &state.jobs()[&JobKey::imported(JOB)].circuits[0].ending {
        Some(Ending::Imported(bytes)) => Lineage::decode(bytes).unwrap(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_a_tombstone_makes_a_job_deleted_whenever_it_comes() {
    let mut notes = deleted_sample();
    for _ in 0..notes.len() {
        notes.rotate_left(1);
        let state = state_of(notes.clone()).unwrap();
        assert!(state.jobs().is_empty() && state.groups().is_empty());
        let is_purged = |job| state.job_register().is_purged(JobKey::imported(job));
        assert_eq!([JOB, "unheard of"].map(is_purged), [true, false]);
    }
}

#[test]
fn a_job_that_was_set_aside_has_the_rest_of_its_week_and_any_other_a_whole_one() {
    for aside_ms in [Some(1_000), None] {
        let state = state_with(deleted_sample(), holding(aside_ms, false)).unwrap();
        assert!(state.jobs().is_empty() && state.groups().contains_key(&HOME));
        let deletion = state.job_register().hidden()[&JobKey::imported(JOB)];
        assert_eq!(deletion.purge_ms, RETENTION_MS - aside_ms.unwrap_or(0));
        assert_eq!(deletion.is_requested, aside_ms.is_some());
    }
}

#[test]
fn a_job_in_the_file_undelete_is_back_however_old_its_deletion_is() {
    let mut rest = holding(Some(2 * RETENTION_MS), false);
    rest.wanted.insert(JOB.into());
    assert_eq!(state_with(deleted_sample(), rest).unwrap().jobs().len(), 1);
}

#[test]
fn a_group_that_a_deletion_has_kept_behind_may_lack_what_it_saved() {
    let purged = Holdings {
        marks: Some([deletion_mark(HOME)].into()),
        ..Holdings::default()
    };
    for (rest, may_lack) in [
        (holding(None, false), false),
        (holding(None, true), true),
        (purged, true),
    ] {
        let state = state_with(sample_notes(), rest).unwrap();
        assert_eq!(state.seating(HOME).unwrap().may_lack_saved, may_lack);
    }
}

#[test]
fn lost_marks_do_not_show_that_an_undeleted_job_was_never_purged() {
    let undeletion = Note::Undeletion(JOB.into(), 1).to_bytes();
    for (marks, may_lack) in [(Some(BTreeSet::new()), false), (None, true)] {
        let rest = Holdings {
            marks,
            ..Holdings::default()
        };
        let notes = [sample_notes(), vec![undeletion.clone()]].concat();
        let state = state_with(notes, rest).unwrap();
        assert_eq!(state.seating(HOME).unwrap().may_lack_saved, may_lack);
    }
}

#[test]
fn an_unknown_entry_stops_the_import_unless_its_job_is_deleted() {
    let unknown = Note::Announcement(JOB.into(), vec![99]).to_bytes();
    let import = |notes: Vec<_>, note: &Vec<u8>| {
        state_with([notes, vec![note.clone()]].concat(), holding(None, false))
    };
    assert!(
        import(sample_notes(), &unknown)
            .unwrap_err()
            .contains("of job night")
    );
    assert!(import(deleted_sample(), &unknown).is_ok());
    assert!(import(deleted_sample(), &vec![99]).is_err());
    for known in [
        Note::Beginning(JOB.into(), Vec::new()),
        Note::Creation(JOB.into(), true),
        Note::Undeletion(JOB.into(), 1),
    ] {
        assert!(import(sample_notes(), &known.to_bytes()).is_ok());
    }
}

#[test]
fn a_result_is_held_to_the_least_cost_that_any_client_or_reader_has_noted() {
    for kind in [
        Announcement::Reached,
        Announcement::Read,
        Announcement::Unsaved,
    ] {
        let cheaper = Cost::new(1, 9);
        let record = first_lineage([announced(kind(vec![(HOME, cheaper)]))]).record;
        assert_eq!((record.least, record.carried), (Some(cheaper), 1));
        assert!(record.final_best.is_some() && record.fetched.is_some());
    }
}

#[test]
fn a_spare_of_a_spare_stands_for_the_first_group() {
    let spare = Spare {
        of: GroupId([2; 16]),
        best: None,
        spec: Spec {
            id: GroupId([9; 16]),
            replicas: vec!["node".into()],
        },
    };
    let spares = first_lineage([announced(Announcement::Spare(spare))]).spares;
    assert_eq!(Vec::from_iter(spares.iter().map(|it| it.of)), [HOME; 2]);
}

#[test]
fn a_circuit_that_was_sent_twice_is_in_the_group_that_its_result_is_of() {
    for id in [GroupId([0; 16]), GroupId([255; 16])] {
        let entry = Entry {
            name: "a.qasm".into(),
            spec: Spec {
                id,
                replicas: vec!["node".into()],
            },
            cost: Cost::new(3, 9),
            has_rewrites: false,
        };
        let listing = Listing {
            job: JOB.into(),
            name: entry.name.clone(),
            spec: entry.spec.clone(),
        };
        let part = Part {
            job_circuits: 3,
            circuits: vec![entry],
            ..Part::default()
        };
        assert_eq!(first_lineage([listing.to_note()]).home, HOME);
        assert_eq!(
            first_lineage([listing.to_note(), announced(Announcement::Open(part))]).home,
            HOME
        );
    }
}
