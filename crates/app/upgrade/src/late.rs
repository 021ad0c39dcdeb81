//! Folders that come after the import: they have missed it, or have gone back to the earlier release since.

use std::collections::BTreeSet;

use regraft_control::{
    CatalogueSeat, ClusterEpoch, Command, Earlier, FoundGroup, JobKey, JobRegister, Profile,
    Settings, State,
};
use regraft_node::JobIds;
use regraft_store::{Seat, Wire, quorum};

use crate::catalogue::{Listing, Note};
use crate::first_state::{Folders, add_jobs};
use crate::folder::Holdings;

/// So many fit in one request to control.
const SPARES_AT_ONCE: usize = 10_000;

/// The commands that name these groups' `spares`.
pub(crate) fn tell_of_spares(
    spares: &[(regraft_store::GroupId, regraft_store::GroupId)],
) -> Vec<Command> {
    let parts = spares.chunks(SPARES_AT_ONCE);
    (parts.map(|it| Command::Earlier(Earlier::Spares(it.into())))).collect()
}

/// What a control with these `jobs` must hear of a `folder`, whose node has this `seat` of so many in the catalogue.
pub(crate) fn testimony(
    folder: &Holdings,
    seat: Option<(Seat, u8)>,
    jobs: &JobRegister,
) -> Option<Earlier> {
    let log = folder.catalogue.testimony(Seat(0));
    let notes =
        |notes: &[Vec<u8>]| Vec::from_iter(notes.iter().flat_map(|it| Note::from_bytes(it)));
    let is_held = |note: &Note| match note {
        Note::Listing(Listing { spec, .. }) => {
            (folder.logs.get(&spec.id)).is_some_and(|it| it.aside_ms.is_none())
        }
        _ => false,
    };
    let held = notes(&folder.copies).into_iter().filter(is_held);
    let ids = held.chain(notes(&folder.catalogue.notes));
    let ids = BTreeSet::from_iter(ids.map(|it| it.job().clone()));
    let fence = |id: &String| {
        let job = JobKey::imported(id);
        jobs.hidden().contains_key(&job).then(|| jobs.fence(job))
    };
    let kept = Vec::from_iter(ids.difference(&log.deleted).filter_map(fence));
    let starts = log.starts;
    let log = (seat.filter(|_| !starts.is_empty())).map(|(seat, seats)| CatalogueSeat {
        seat,
        seats,
        starts,
    });
    (log.is_some() || !kept.is_empty()).then_some(Earlier::Folder(kept, log))
}

/// See [`Import::adoptions`](regraft_node::Import::adoptions). `catalogue` names the node in each of its seats.
pub(crate) fn adoptions(
    (late, jobs): (&JobIds, &JobRegister),
    catalogue: &[&str],
    (folders, removed): (&Folders, &BTreeSet<String>),
    absent: impl Fn(&str) -> Profile,
) -> Result<Vec<Command>, String> {
    // One that has yet to join may have as much as a member that is down.
    let is_silent = |it: &&str| !folders.contains_key(it) && !removed.contains(*it);
    let silent = Vec::from_iter(catalogue.iter().copied().filter(is_silent));
    if silent.len() >= quorum(catalogue.len()) {
        return Err(format!(
            "only {} may have the last entries of {}. Start them, with empty data folders if theirs are lost, or `cluster remove` those that are gone for good",
            silent.join(", "),
            Vec::from_iter(late.iter().map(String::as_str))
                .join(", ")
                .escape_debug()
        ));
    }
    // A log that has nothing of these jobs is of the history that has never had them.
    let logs = (0..).map(Seat).zip(catalogue).filter_map(|(seat, node)| {
        let log = &folders.get(node)?.catalogue;
        (!log.notes.is_empty()).then(|| log.testimony(seat))
    });
    let settings = Settings {
        repair_after_ms: 0,
        allows_few_hosts: true,
    };
    let mut state = State::new(settings, ClusterEpoch(0));
    let spares = add_jobs(&mut state, &Vec::from_iter(logs), folders, absent)?;
    let mut commands = tell_of_spares(&spares);
    for id in late {
        let job = JobKey::imported(id);
        let Some(mut adoption) = state.adoption(job) else {
            continue;
        };
        if !state.jobs().contains_key(&job) && !jobs.knows(job) {
            commands.extend([
                Command::SetAside(job.into(), id.clone()),
                Command::Doubt(job.into()),
            ]);
        }
        // Their holders know later seats than the listings do, and have them adopted under those.
        let is_opened = |id| folders.values().any(|it| it.opened.contains(&id));
        adoption.groups.retain(|it| !is_opened(it.id));
        // A running node takes a seat of generation 0 for that of a new group, and would not catch up.
        let is_held = |it: &&mut FoundGroup| it.seats.iter().any(|it| it.is_serving);
        for group in adoption.groups.iter_mut().filter(is_held) {
            group.seats.iter_mut().for_each(|it| it.generation = 1);
        }
        commands.extend(adoption.commands());
    }
    Ok(commands)
}

#[cfg(test)]
mod tests;
