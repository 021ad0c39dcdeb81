//! From the nodes' old folders to control's first state. It is a pure function.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_control::{
    Circuit, Command, Condition, Earlier, Ending, ImportedGroup, Kind, NodeId, Profile, Proposal,
    Stage, State, Submission,
};
use regraft_store::{GroupId, Seat, quorum};

use crate::catalogue::{Job, Listing, is_bare, result_name, unknown_entry};
use crate::deletions::{Deleted, deleted, has_missed};
use crate::folder::Holdings;
use crate::lineage::Lineage;
use crate::testimony::{Testimony, are_enough};

/// Stands among a job's circuits for those whose names are lost.
const UNKNOWN_NAME: &str = "(unknown)";

/// What the nodes that answer have, by their names.
pub(crate) type Folders<'a> = BTreeMap<&'a str, Holdings>;

/// Adds the jobs in `folders` to `state`, which their nodes have joined. `catalogue` names the node in each of
/// its seats, and `absent` gives the profile of one that does not answer. An error says what to wait for.
pub(crate) fn first_state(
    mut state: State,
    catalogue: &[&str],
    folders: &Folders,
    absent: impl Fn(&str) -> Profile,
) -> Result<State, String> {
    let is_empty = folders.values().all(Holdings::is_empty);
    // Empty folders say nothing of those that are away, but an operator who recovers control has given those up.
    let is_given_up = is_empty && state.version().recoveries > 0;
    if catalogue.is_empty() && is_empty || is_given_up || is_past(catalogue, folders) {
        return Ok(state);
    }
    let heard = (0..)
        .map(Seat)
        .zip(catalogue)
        .filter_map(|(seat, node)| Some((seat, folders.get(node)?)));
    let disks = Vec::from_iter(heard.map(|(seat, it)| it.catalogue.testimony(seat)));
    if !are_enough(&disks, catalogue.len()) {
        let silent = Vec::from_iter(
            catalogue
                .iter()
                .copied()
                .filter(|it| !folders.contains_key(it)),
        );
        return Err(format!(
            "too few whole copies of the earlier release's catalogue are in reach; start {}, with empty data \
             folders if theirs are lost",
            silent.join(", ")
        ));
    }
    if is_empty {
        return Ok(state);
    }
    let spares = add_jobs(&mut state, &disks, folders, absent)?;
    let starts = Earlier::Imported(disks.into_iter().flat_map(|it| it.starts).collect());
    state.apply(Proposal::V2 {
        now_ms: 0,
        commands: [starts, Earlier::Spares(spares)]
            .map(Command::Earlier)
            .into(),
    });
    Ok(state)
}

/// Whether the import has taken place, under a control that is lost. What is left of the old files is then out of
/// date, and the groups' present holders have the jobs adopted.
fn is_past(catalogue: &[&str], folders: &Folders) -> bool {
    let heard = catalogue.iter().filter_map(|it| folders.get(it));
    let awaiting = heard.filter(|it| !it.catalogue.starts.is_empty());
    folders.values().any(|it| !it.opened.is_empty()) && awaiting.count() < quorum(catalogue.len())
}

/// Adds the jobs in `folders` to `state`, with the deletions that the catalogue's `disks` bear out. It returns their
/// [spares](Earlier::Spares).
pub(crate) fn add_jobs(
    state: &mut State,
    disks: &[Testimony],
    folders: &Folders,
    absent: impl Fn(&str) -> Profile,
) -> Result<Vec<(GroupId, GroupId)>, String> {
    let mut jobs = Job::all_of(&folders.values().flat_map(Holdings::notes).collect())?;
    let deleted = deleted(&jobs, disks, folders);
    if let Some((id, _)) = jobs
        .iter()
        .find(|it| it.1.is_unreadable && !deleted.contains_key(it.0))
    {
        return Err(unknown_entry(Some(id)));
    }
    // `store create` may have stopped before it listed its group.
    jobs.retain(|id, job| {
        !matches!(deleted.get(id), Some(Deleted::Purged))
            && (job.is_announced || !job.groups.is_empty())
    });

    let holders = jobs
        .values()
        .flat_map(|it| &it.groups)
        .flat_map(|it| &it.spec.replicas);
    let members = admit(state, holders.map(String::as_str).collect(), absent)?;
    for (now_ms, (id, job)) in (0..).zip(&jobs) {
        // IDs begin with a date, so this keeps the jobs' order.
        state.apply(Proposal::V2 {
            now_ms,
            commands: Vec::new(),
        });
        let (circuits, saved) = (circuits(id, job), job.saved_groups());
        let group = |Listing { name, spec, .. }: &Listing| {
            let log = |node: &String| folders.get(node.as_str())?.logs.get(&spec.id);
            let has_missed = |node: &&String| {
                has_missed(folders, (node, spec.id), (job, deleted.contains_key(id)))
            };
            // So many can catch up only with each other.
            let is_partial =
                spec.replicas.iter().filter(has_missed).count() >= quorum(spec.replicas.len());
            let seat = |node: &String| {
                let is_whole = log(node).is_some() && (is_partial || !has_missed(&node));
                (
                    members[node.as_str()],
                    is_whole || !folders.contains_key(node.as_str()),
                )
            };
            let circuit = result_name(name.split('/').next().unwrap_or_default());
            let place = circuits
                .binary_search_by(|it| it.name.cmp(&circuit))
                .ok()
                .filter(|_| !is_bare(id));
            ImportedGroup {
                id: spec.id,
                name: name.clone(),
                kind: place.map_or(Kind::Bare, |it| Kind::Region(it as u32)),
                // One that was never announced may be empty, and that is no loss.
                stage: if saved.contains(&spec.id) {
                    Stage::Retired
                } else {
                    Stage::Placed
                },
                bytes: spec
                    .replicas
                    .iter()
                    .filter_map(log)
                    .map(|it| it.bytes)
                    .max()
                    .unwrap_or(0),
                is_partial,
                attested: (is_bare(id) && job.is_created != Some(false) && !name.contains('/'))
                    .then(|| job.least.get(&spec.id).copied()),
                seats: spec.replicas.iter().map(seat).collect(),
            }
        };
        let submission = Submission {
            id: id.clone(),
            name: None,
            priority: 0,
            time_ms: 0,
            keep_ms: None,
            gates: job.gates,
        };
        let groups = job.groups.iter().map(group).collect();
        state.import_job(submission, circuits, groups);
    }
    for (id, deleted) in deleted {
        match deleted {
            Deleted::Hidden(age_ms) => state.import_deletion(&id, age_ms),
            Deleted::Purged => state.import_purge(&id),
        }
    }
    let spares = jobs.values().flat_map(Job::stand_ins);
    Ok(spares.map(|(of, it)| (of, it.spec.id)).collect())
}

/// The numbers of `nodes`. Those that are no members yet join, as down.
fn admit<'a>(
    state: &mut State,
    nodes: BTreeSet<&'a str>,
    absent: impl Fn(&str) -> Profile,
) -> Result<BTreeMap<&'a str, NodeId>, String> {
    let apply = |state: &mut State, command| {
        state.apply(Proposal::V2 {
            now_ms: 0,
            commands: vec![command],
        })
    };
    let number = |node| {
        if let Some(id) = state.node_named(node) {
            return Ok((node, id));
        }
        apply(state, Command::Join(absent(node), 0));
        let id = state
            .node_named(node)
            .ok_or_else(|| format!("{node} cannot be made a member"))?;
        apply(state, Command::Mark(id, Condition::Down { since_ms: 0 }));
        Ok((node, id))
    };
    nodes.into_iter().map(number).collect()
}

fn ended(ending: Ending) -> Circuit {
    let mut circuit = Circuit::default();
    circuit.ending = Some(ending);
    circuit
}

/// Those of the job `id`, in the order of their names.
fn circuits(id: &str, job: &Job) -> Vec<Circuit> {
    let unsent = |name: &String| {
        let reason = "it was never sent: its client could not read it, or stopped first";
        (name.clone(), ended(Ending::Failed(reason.into())))
    };
    let mut circuits = BTreeMap::from_iter(job.inputs.iter().map(unsent));
    let listed = BTreeSet::from_iter(job.groups.iter().map(|it| it.spec.id));
    // An input's group may be partial until it is announced, and gets no search.
    let unannounced = job
        .groups
        .iter()
        .filter(|it| !it.name.contains('/') && !job.inputs.contains(&it.name));
    let unannounced = unannounced.map(|it| (&it.name, (it.spec.id, Cost::ZERO)));
    let announced = job
        .homes
        .iter()
        .map(|(name, it)| (name, (it.spec.id, it.cost)));
    for (name, home) in unannounced.chain(announced) {
        let mut lineage = Lineage::new(job, name, home);
        lineage.is_complete &= !job.is_unreadable;
        lineage.is_complete &= is_bare(id) || job.homes.contains_key(name);
        let mut circuit = ended(Ending::Imported(lineage.clone().encode()));
        // For `status`, which shows the latest regions whether or not they are the best.
        if let Some(last) = lineage
            .cuts
            .last()
            .filter(|_| !is_bare(id) && lineage.groups().is_subset(&listed))
        {
            (circuit.rounds, circuit.regions) = (lineage.rounds_to(last), last.groups().collect());
        }
        circuits.insert(result_name(name), circuit);
    }
    // A job's first announcement was saved before any of its groups.
    if !(job.is_announced || is_bare(id)) || circuits.len() < job.circuits as usize {
        let reason = format!(
            "the cluster had lost part of job {id} before its upgrade, so it may have had more circuits"
        );
        circuits.insert(UNKNOWN_NAME.into(), ended(Ending::Failed(reason)));
    }
    circuits
        .iter_mut()
        .for_each(|(name, circuit)| circuit.name.clone_from(name));
    circuits.into_values().collect()
}
