use regraft_control::JobKey;

use super::*;
use crate::fuzzing::{JOB, sample_notes, state_of};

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
    let bare = without(&[0, 1, 2, 3, 4]);
    assert_eq!(bare[0], "(unknown) failed");
    assert!(bare.len() == 4 && bare[1..].iter().all(|it| it.ends_with("stale")));
}

#[test]
fn only_a_tombstone_makes_a_job_deleted() {
    let tombstone = Note::Tombstone(JOB.into()).to_bytes();
    let state = state_of([sample_notes(), vec![tombstone]].concat()).unwrap();
    assert!(state.jobs().is_empty());
    let is_deleted = |job| state.job_register().is_deleted(JobKey::imported(job));
    assert_eq!([JOB, "unheard of"].map(is_deleted), [true, false]);
}
