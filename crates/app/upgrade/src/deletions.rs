//! Which of the imported jobs are hidden.

use std::collections::{BTreeMap, BTreeSet};

use regraft_store::{GroupId, Wire};

use crate::catalogue::{Job, Note};
use crate::first_state::Folders;
use crate::folder::{Log, deletion_mark};
use crate::testimony::{Testimony, deleted_jobs};

/// How a deleted job is imported.
pub(crate) enum Deleted {
    /// As hidden. If most of its logs were set aside, the latest was so many milliseconds ago.
    Hidden(Option<u64>),
    /// No node that answers has anything of it.
    Purged,
}

fn logs_of<'a>(job: &'a Job, folders: &'a Folders) -> impl Iterator<Item = &'a Log> {
    let specs = job.groups.iter().map(|it| &it.spec);
    specs.flat_map(|spec| {
        let holders = spec
            .replicas
            .iter()
            .filter_map(|it| folders.get(it.as_str()));
        holders.filter_map(|it| it.logs.get(&spec.id))
    })
}

/// Those of `jobs` that are deleted, by the catalogue's `disks` and by what else the `folders` hold.
pub(crate) fn deleted(
    jobs: &BTreeMap<String, Job>,
    disks: &[Testimony],
    folders: &Folders,
) -> BTreeMap<String, Deleted> {
    let notes = folders.values().flat_map(|it| &it.catalogue.notes);
    let listed = BTreeSet::from_iter(notes.filter_map(|it| match Note::from_bytes(it) {
        Ok(Note::Listing(listing)) => Some(listing.job),
        _ => None,
    }));
    // The catalogue's disks are lost, and its tombstone with them.
    let is_all_aside = |(id, job): &(&String, &Job)| {
        let mut logs = logs_of(job, folders).peekable();
        !listed.contains(*id) && logs.peek().is_some() && logs.all(|it| it.aside_ms.is_some())
    };
    let mut ids = deleted_jobs(disks);
    ids.extend(jobs.iter().filter(is_all_aside).map(|it| it.0.clone()));
    ids.retain(|id| !folders.values().any(|it| it.wanted.contains(id)));
    let describe = |id: String| {
        let logs = Vec::from_iter(
            jobs.get(&id)
                .into_iter()
                .flat_map(|it| logs_of(it, folders)),
        );
        let ages = Vec::from_iter(logs.iter().filter_map(|it| it.aside_ms));
        let age_ms = (ages.iter().min().copied()).filter(|_| 2 * ages.len() > logs.len());
        match logs.is_empty() {
            true => (id, Deleted::Purged),
            false => (id, Deleted::Hidden(age_ms)),
        }
    };
    ids.into_iter().map(describe).collect()
}

/// Whether a deletion may have cost `node` something that it had saved of a `group` of `job`, which `is_deleted` now or not.
pub(crate) fn has_missed(
    folders: &Folders,
    (node, group): (&str, GroupId),
    (job, is_deleted): (&Job, bool),
) -> bool {
    folders
        .get(node)
        .is_some_and(|it| match (it.logs.get(&group), &it.marks) {
            (Some(log), _) => log.has_missed,
            (None, Some(marks)) => is_deleted || marks.contains(&deletion_mark(group)),
            (None, None) => is_deleted || job.was_undeleted,
        })
}
