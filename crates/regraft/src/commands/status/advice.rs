//! What `regraft status` tells its user that is amiss, and what to do where the cluster cannot mend it.

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_consensus::Peer;
use regraft_control::{Health, Kind, Node, Seated, Seating, Stage, zone_with_most_voters};
use regraft_controller::{Overview, split_contact};
use regraft_node::GroupStatus;
use regraft_store::{MAX_REPLICAS, SAVED_COPIES};
use serde::Serialize;

use super::Report;
use super::survey::{Sighting, Survey};
use crate::commands::cluster::recover::choice::choose;

/// One thing to know or do.
#[derive(Serialize)]
#[serde(transparent)]
pub struct Advice {
    pub text: String,
    /// Whether `--wait` waits for it.
    #[serde(skip)]
    pub is_pressing: bool,
}

pub fn pressing(text: String) -> Advice {
    Advice {
        text,
        is_pressing: true,
    }
}

pub fn remark(text: String) -> Advice {
    Advice {
        text,
        is_pressing: false,
    }
}

fn groups(count: usize) -> String {
    format!("{count} group{}", if count == 1 { "" } else { "s" })
}

pub fn advice(survey: &Survey, report: &Report) -> Vec<Advice> {
    let mut all = Vec::from_iter(on_control(survey, report));
    all.extend(on_refused(survey, report));
    all.extend(on_unheard(survey));
    all.extend(losses(survey).map(pressing));
    all.extend(survey.unknown_jobs.iter().map(|job| {
        pressing(format!(
            "control has no record of job {} yet: its holders are having it listed again",
            job.escape_debug()
        ))
    }));
    all.extend(super::holdups::advice(survey));
    all.extend(super::overload::advice(survey));
    all.extend(steps(survey));
    all.extend(on_shortness(survey, report));
    all.extend(on_spares(survey));
    all.extend(report.lacking_zones.iter().map(|zone| {
        remark(format!(
            "zone {} is lacking: none of its storing nodes is up",
            zone.escape_debug()
        ))
    }));
    if let Some(overview) = &survey.overview {
        all.extend(on_deletions(&overview.health));
        let exposed = Some(overview.health.groups_in_one_zone).filter(|&it| it > 0);
        all.extend(exposed.map(|it| {
            remark(format!(
                "the loss of one zone would take most replicas of {}",
                groups(it)
            ))
        }));
        all.extend(on_voters_zones(overview));
        all.extend(on_storing_machines(survey));
        let live = Vec::from_iter(survey.nodes.iter().filter(|it| it.samples.is_ok()));
        let listed = live
            .iter()
            .filter_map(|it| survey.cluster.member(&it.name))
            .take(SAVED_COPIES)
            .count();
        all.extend((listed < SAVED_COPIES.min(live.len())).then(|| {
            remark(format!("the cluster file lists {listed} running nodes; add some with `cluster init`, so that new nodes and clients find the cluster"))
        }));
    }
    all
}

fn on_storing_machines(survey: &Survey) -> Option<Advice> {
    let machines = BTreeSet::from_iter(survey.storing().map(|it| &it.0.profile.machine)).len();
    (machines < SAVED_COPIES && !survey.cluster.allows_few_hosts()).then(|| {
        pressing(format!(
            "a job needs {SAVED_COPIES} storing machines, and the cluster has {machines}: add some, or let more of them store"
        ))
    })
}

fn on_voters_zones(overview: &Overview) -> Option<Advice> {
    let nodes = || overview.nodes.iter().map(|it| &it.1);
    let votes = |node: &&Node| {
        (overview.voters.iter()).any(|it| split_contact(&it.address).0 == node.profile.name)
    };
    let zone = zone_with_most_voters(nodes(), &Vec::from_iter(nodes().filter(votes)));
    zone.filter(|_| overview.are_voters_settled).map(|zone| {
        remark(format!(
            "the loss of zone {} would stop control: the other zones have too few storing machines to outvote it",
            zone.escape_debug()
        ))
    })
}

fn on_control(survey: &Survey, report: &Report) -> Option<Advice> {
    let missing = voters_to_start(survey, report).join(", ");
    let answers = survey.nodes.iter();
    let answers =
        answers.filter_map(|it| Some((&it.name, &it.samples.as_ref().ok()?.after.control)));
    let answers = Vec::from_iter(answers);
    let voters_up = |it: &Overview| {
        let is_up = |voter: &&Peer| survey.samples(split_contact(&voter.address).0).is_some();
        it.voters.iter().filter(is_up).count()
    };
    // The overview is read first, so it cannot speak for a node that has joined since.
    let is_new = |it: &Sighting| {
        it.member.is_none()
            && !it.is_forgotten
            && it.samples.as_ref().is_ok_and(|it| it.after.joined)
    };
    let is_settled = |it: &Overview| it.are_voters_settled && !survey.nodes.iter().any(is_new);
    Some(pressing(match &survey.overview {
        Some(overview) if voters_up(overview) < SAVED_COPIES.min(overview.voters.len()) => format!(
            "fewer than {SAVED_COPIES} of control's voters run, so no job can begin, finish or be deleted: start or add a node"
        ),
        Some(overview) if is_settled(overview) => return None,
        Some(_) => "control is changing its voters".into(),
        None if report.nodes.iter().all(|it| it.load.is_none()) => return None,
        None if survey.nodes.iter().flat_map(|it| &it.samples).any(|it| it.after.disk_fault.is_some()) => {
            "control has no leader, and some nodes cannot write: mend their disks or make room first".into()
        }
        None if let Err(hazard) = choose(&answers) => format!("control has no majority: {hazard}"),
        None if report.control.voters.is_empty() => {
            "no node that answers has control's log. Start the others with their data. If they are new or lost \
             for good, and will never start, run `cluster recover`".into()
        }
        None if missing.is_empty() && !report.control.missing_voters.is_empty() => format!(
            "control has no majority without {}, so no job can begin or finish, and nothing is repaired",
            report.control.missing_voters.join(", ")
        ),
        None if missing.is_empty() && let Some(cause) = answers.iter().find_map(|it| cause_of_wait(it.1)) => {
            format!("control has no leader: {cause}")
        }
        None if missing.is_empty() => "control has no leader, though its voters answer: mend the links between them".into(),
        None => format!(
            "control has no majority, so no job can begin or finish, and nothing is repaired. Start {missing} with \
             their data, or if that is lost for good run `cluster recover`. With --dry-run it says what it would drop"
        ),
    }))
}

/// Why a voter waits for some nodes, if it says.
fn cause_of_wait(status: &regraft_node::ControlStatus) -> Option<&String> {
    (status.obstacle.as_ref()).filter(|_| !status.log.missing.is_empty())
}

/// The missing voters, but for those that would be refused again.
fn voters_to_start<'a>(survey: &Survey, report: &'a Report) -> Vec<&'a str> {
    let (missing, refused) = (report.control.missing_voters.iter(), survey.refused());
    (missing.map(String::as_str))
        .filter(|it| !refused.contains(it))
        .collect()
}

fn on_refused(survey: &Survey, report: &Report) -> Option<Advice> {
    let names = Vec::from_iter(survey.refused()).join(", ");
    // With no leader, the command would give up every other missing voter too.
    let may_readmit = survey.overview.is_some() || voters_to_start(survey, report).is_empty();
    let readmission = match may_readmit {
        true => {
            "To take its jobs in, run `cluster recover --readmit`, move `control` out of the folder, and \
             start the node. To go on without them"
        }
        false => "To go on without it",
    };
    (!names.is_empty()).then(|| {
        remark(format!(
            "the data folder of {names} was refused, since it is from another history. Keep it: it may be the \
             only copy of some jobs. {readmission}, move the folder away, and give the node a copy that \
             matches the others, or an empty folder"
        ))
    })
}

/// Names the nodes that answer this client, and that control counts as down. They may hold no replica that would tell.
fn on_unheard(survey: &Survey) -> Option<Advice> {
    let is_unheard = |it: &&Sighting| {
        let is_down = (it.member.iter()).any(|it| !it.is_up() && !it.is_removed);
        it.samples.is_ok() && (is_down || it.is_forgotten)
    };
    let names = Vec::from_iter(
        survey
            .nodes
            .iter()
            .filter(is_unheard)
            .map(|it| it.name.as_str()),
    );
    (!names.is_empty()).then(|| {
        pressing(format!(
            "mend the links between control and {}: it counts as down what this client can reach",
            names.join(", ")
        ))
    })
}

fn on_spares(survey: &Survey) -> Option<Advice> {
    let jobs = BTreeSet::from_iter(survey.left_to_spares.iter().map(|it| it.job_id.as_str()));
    (!jobs.is_empty()).then(|| {
        remark(format!(
            "only spares are left of {}, so reads of these jobs are stale. The spares are repaired. If the groups' \
             own nodes still have their data, start them: {}",
            groups(survey.left_to_spares.len()),
            Vec::from_iter(jobs).join(", ").escape_debug()
        ))
    })
}

/// The deletions that no user has asked for, and what full disks have done to the others.
fn on_deletions(health: &Health) -> impl Iterator<Item = Advice> {
    let set_aside = Some(&health.set_aside).filter(|it| !it.is_empty()).map(|ids| {
        format!(
            "after an upgrade, a restore, a recovery or a node's long absence, these jobs are hidden, and no user \
             is known to have deleted them. They stay until you run `cluster undelete` for any that you miss, and \
             `cluster delete` for the rest: {}",
            ids.join(", ").escape_debug()
        )
    });
    let mut purges = BTreeMap::<_, Vec<_>>::new();
    for purge in &health.early_purges {
        purges
            .entry(&purge.node)
            .or_default()
            .push(purge.id.as_str());
    }
    let purges = purges.into_iter().map(|(node, ids)| {
        format!(
            "{node} ran short of room, so these deleted jobs were purged early: {}",
            ids.join(", ").escape_debug()
        )
    });
    let mut dropped = BTreeMap::<_, Vec<_>>::new();
    for (node, id) in &health.dropped_copies {
        dropped.entry(node).or_default().push(id.as_str());
    }
    let dropped = dropped.into_iter().map(|(node, ids)| {
        format!(
            "{node} lacks the room for these deleted jobs, so they have a copy less until it has more: {}",
            ids.join(", ").escape_debug()
        )
    });
    (set_aside.into_iter().chain(purges).chain(dropped)).map(remark)
}

fn on_shortness(survey: &Survey, report: &Report) -> Option<Advice> {
    let short = groups(report.short_groups.filter(|&it| it > 0)?);
    let machines = BTreeSet::from_iter(
        survey
            .storing()
            .filter(|it| it.1)
            .map(|it| &it.0.profile.machine),
    );
    let outlook = match report.repairs {
        0 if survey.overview.is_none() => "repair waits for control".into(),
        0 if machines.len() < MAX_REPLICAS && survey.storing().any(|it| !it.1) => {
            format!(
                "only {} storing machines are up, so start or add some",
                machines.len()
            )
        }
        0 => "copies begin after --repair-after, on nodes that have room".into(),
        count => format!("{count} are being copied"),
    };
    Some(pressing(format!(
        "replicas are lacking in {short}: {outlook}"
    )))
}

/// Whether it was founded for inputs that never came, as when their sender died. It is retired with its job all the same.
fn is_unused(survey: &Survey, group: &regraft_control::Seating) -> bool {
    let is_for_inputs = ["files ", "piece "]
        .iter()
        .any(|it| group.name.starts_with(it));
    let has_none = |jobs: &Vec<regraft_control::Job>| {
        let mut inputs = jobs
            .iter()
            .flat_map(|it| &it.circuits)
            .filter_map(|it| it.input);
        inputs.all(|it| it.files.group != group.group)
    };
    group.kind == Kind::Files && is_for_inputs && survey.jobs.as_ref().is_some_and(has_none)
}

/// Whether all replicas of `group` have caught up, and are dearer than its `mark`, and those of its spares too.
fn has_gone_back(survey: &Survey, group: &Seating, mark: Cost) -> bool {
    let is_dearer = |group: &Seating| {
        let mut replicas = (group.seats.iter()).filter_map(|it| survey.serving(group, it));
        survey.caught_up(group) == group.seats.len()
            && replicas.all(|it| it.cost().is_some_and(|cost| cost > mark))
    };
    let spares = survey.overview.iter().flat_map(|it| &it.health.spares);
    let spares = spares.filter(|it| it.0 == group.group);
    is_dearer(group) && (spares.filter_map(|it| survey.groups.get(&it.1))).all(is_dearer)
}

/// One line for each job that has lost a part, or may have.
fn losses(survey: &Survey) -> impl Iterator<Item = String> {
    let (mut losses, mut doubts) = (BTreeMap::new(), BTreeMap::new());
    for (job, circuit) in &survey.lost_results {
        losses.insert(
            job,
            format!("no replica has the result of {}", circuit.escape_debug()),
        );
    }
    for job in survey.jobs.iter().flatten() {
        let mut circuits = job.circuits.iter();
        if let Some(it) =
            circuits.find(|it| matches!(it.ending, Some(regraft_control::Ending::Stale(..))))
        {
            let loss = format!(
                "the result of {} is only what survives of its search",
                it.name.escape_debug()
            );
            losses.entry(&job.submission.id).or_insert(loss);
        }
    }
    let marks = survey.jobs.iter().flatten().flat_map(|it| &it.attested);
    let marks = BTreeMap::from_iter(marks.map(|(&group, &cost)| (group, cost)));
    for group in survey.groups.values() {
        let is_empty = |it: &GroupStatus| match group.kind {
            Kind::Files => it.version == 0 && group.stage != Stage::Placed,
            Kind::Region(_) => {
                it.input_cost.is_none() && !matches!(group.stage, Stage::Placed | Stage::Unlisted)
            }
            Kind::Bare => it.input_cost.is_none() && marks.contains_key(&group.group),
        };
        // Five new disks never catch up.
        let is_blank = |seat: &regraft_control::Seated| {
            let replica = survey
                .samples(&seat.name)
                .and_then(|it| it.after.group(group.group));
            let is_new = seat.generation > 0 && !seat.is_serving;
            replica.is_some_and(|it| {
                is_empty(it)
                    && (it.ready || is_new && it.stats.disk_bytes > 0 && it.stats.held_records == 0)
            })
        };
        if group.may_lack_saved {
            doubts.insert(&group.job_id, group.group);
        } else if !group.seats.is_empty()
            && group.seats.iter().all(is_blank)
            && !is_unused(survey, group)
        {
            losses.insert(
                &group.job_id,
                format!("no replica has anything of group {}", group.group),
            );
        } else if (marks.get(&group.group).copied().flatten())
            .is_some_and(|mark| has_gone_back(survey, group, mark))
        {
            losses.insert(
                &group.job_id,
                format!(
                    "no replica of group {} has a best that was read",
                    group.group
                ),
            );
        }
    }
    doubts.retain(|job, _| !losses.contains_key(job));
    let doubts = doubts.into_iter().map(|(job, group)| {
        let job = job.escape_debug();
        format!("group {group} of job {job} goes on without nodes that may hold more of it")
    });
    let losses = losses.into_iter().map(|(job, loss)| {
        let job = job.escape_debug();
        format!("the cluster has lost part of job {job}: {loss}")
    });
    let remedy = remedy_for_losses(survey);
    (losses.chain(doubts)).map(move |it| format!("{it}. {remedy}"))
}

/// A deletion also takes what is on folders that return later, so it comes last.
fn remedy_for_losses(survey: &Survey) -> String {
    let refused = survey.refused();
    let is_away = |it: &&Sighting| {
        it.samples.is_err() && it.member.as_ref().is_none_or(|it| it.profile.stores)
    };
    let away = survey.nodes.iter().filter(is_away);
    let away = Vec::from_iter(away.map(|it| it.name.as_str()));
    if !refused.is_empty() {
        let names = Vec::from_iter(refused).join(", ");
        format!("Keep the job: the refused folder of {names} may have the rest")
    } else if !away.is_empty() {
        format!(
            "Keep the job: {} may have the rest. Start them with their data, or `cluster remove` those that \
             are gone for good",
            away.join(", ")
        )
    } else {
        "Keep the job while a backup, or a data folder that was refused or moved away, may have the rest: \
         restore that, or readmit it with `cluster recover --readmit`. If there is none, `fetch` writes what \
         is left, and this line goes with the job"
            .into()
    }
}

/// Something to do for a group, the most pressing kind first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step<'a> {
    /// Of a node that shares its machine in a group on too few.
    Move(&'a str),
    /// For a group with too few replicas to be on enough machines.
    AllowFewHosts,
    Start(&'a str),
    /// Of a node whose replica answers and cannot save, though enough others answer.
    MendLinks(&'a str),
    /// For a group with such a replica, if some of its nodes lag. That is cause enough, and hides any other.
    Relieve,
}

fn machines<'a>(seats: impl IntoIterator<Item = &'a Seated>) -> usize {
    BTreeSet::from_iter(seats.into_iter().map(|it| &it.machine)).len()
}

/// One line for each step without which some groups cannot save, or cannot tell that what they show is the latest.
fn steps(survey: &Survey) -> impl Iterator<Item = Advice> {
    // How many groups suffer until each is taken, and whether any of them cannot save.
    let mut harms = BTreeMap::<Step, (usize, bool)>::new();
    let refused = survey.refused();
    for group in survey.groups.values() {
        let (seats, serving) = (&group.seats, |seat| survey.serving(group, seat));
        let ready = Vec::from_iter(seats.iter().filter(|it| serving(it).is_some()));
        let is_stuck = ready.len() < SAVED_COPIES.min(seats.len())
            || machines(ready.iter().copied()) < SAVED_COPIES.min(machines(seats));
        let is_stale = seats.iter().filter_map(serving).any(|it| it.stale);
        let absent = seats
            .iter()
            .filter(|it| (is_stuck || is_stale) && survey.samples(&it.name).is_none())
            .filter(|it| !refused.contains(it.name.as_str()));
        let cut_off = seats
            .iter()
            .filter(|it| serving(it).is_some_and(|it| it.cannot_save));
        let is_overloaded =
            (seats.iter()).any(|it| super::overload::is_overloaded(survey, &it.name));
        let cut_off = unblocking(cut_off.map(|it| it.name.as_str()), is_overloaded);
        let mut repairs = spreading(survey, group);
        if repairs.is_empty() && !is_stuck {
            repairs = cut_off;
        }
        let is_harmed = is_stuck || !repairs.is_empty();
        for step in absent.map(|it| Step::Start(&it.name)).chain(repairs) {
            let harm = harms.entry(step).or_default();
            *harm = (harm.0 + 1, harm.1 || is_harmed);
        }
    }
    harms
        .into_iter()
        .map(|(step, (count, is_stuck))| line(step, &groups(count), is_stuck))
}

/// The steps for a group whose replicas on the `stuck` nodes answer, and cannot save.
fn unblocking<'a>(stuck: impl Iterator<Item = &'a str>, is_overloaded: bool) -> Vec<Step<'a>> {
    match is_overloaded {
        true => stuck.take(1).map(|_| Step::Relieve).collect(),
        false => stuck.map(Step::MendLinks).collect(),
    }
}

/// The steps that let `group` save, if it is on too few machines for that.
fn spreading<'a>(survey: &Survey, group: &'a Seating) -> Vec<Step<'a>> {
    let lacking = SAVED_COPIES.saturating_sub(machines(&group.seats));
    if lacking == 0 || survey.cluster.allows_few_hosts() {
        return Vec::new();
    }
    if group.seats.len() < SAVED_COPIES {
        return vec![Step::AllowFewHosts];
    }
    // By name, so that groups on the same nodes ask for the same moves.
    let (mut seats, mut machines) = (Vec::from_iter(&group.seats), BTreeSet::new());
    seats.sort_by_key(|it| &it.name);
    seats.retain(|it| !machines.insert(&it.machine));
    seats
        .into_iter()
        .take(lacking)
        .map(|it| Step::Move(&it.name))
        .collect()
}

fn line(step: Step, victims: &str, is_stuck: bool) -> Advice {
    let too_few = format!("saves wait in {victims}, on fewer than {SAVED_COPIES} machines");
    match step {
        Step::Move(name) => pressing(format!("move {name} to a machine of its own: {too_few}")),
        Step::AllowFewHosts => pressing(format!(
            "add machines, or run `cluster init` with --allow-few-hosts: {too_few}"
        )),
        Step::MendLinks(name) => pressing(format!(
            "mend the links between {name} and its peers: saves wait in {victims}"
        )),
        Step::Relieve => pressing(format!(
            "relieve the overloaded nodes: saves wait in {victims}"
        )),
        Step::Start(name) if is_stuck => pressing(format!(
            "start or replace {name}: without it saves wait in {victims}"
        )),
        Step::Start(name) => remark(format!(
            "start or replace {name}: without it reads are stale in {victims}"
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saves_that_wait_on_overloaded_nodes_are_not_blamed_on_the_links() {
        let texts = |stuck: &[&'static str], is_overloaded| {
            let steps = unblocking(stuck.iter().copied(), is_overloaded).into_iter();
            Vec::from_iter(steps.map(|it| line(it, "1 group", true).text))
        };
        let relieve = "relieve the overloaded nodes: saves wait in 1 group";
        assert_eq!(texts(&["a", "b"], true), [relieve]);
        assert!(texts(&[], true).is_empty());
        assert!(texts(&["a"], false)[0].starts_with("mend the links between a and"));
    }
}
