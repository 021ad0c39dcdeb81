//! Finds the fault that kept a circuit from being searched, if it was not mere lack of time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use regraft_job::link::ask_node;
use regraft_job::pace::first_turns;
use regraft_job::protocol::{Answer, Ask, Tally, WORKERS_READING};
use regraft_node::{Client, Error, GroupSpec, Member, NodeName};
use regraft_report::{CircuitReport, StopReason};
use regraft_store::{GroupId, SAVED_COPIES, quorum};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::outcome::Finished;
use regraft_owner::Line;
/// A group that could not save at so many roll calls in a row is at fault.
const STUCK_CALLS: u32 = 2;
const THREAD_PROBE_GAP: Duration = Duration::from_millis(250);
/// A node tells of its disk only once it has read the catalogue, which it may never do.
const DISK_PATIENCE: Duration = Duration::from_secs(1);
/// Long enough for a node that hangs to be found down.
const WATCH_PATIENCE: Duration = Duration::from_secs(5);
const LOST_FIRST_PASS: &str =
    "the worker that had its first pass was lost, or got no processor time";

/// A cluster that is not overloaded searches every circuit of a job that has so long: at least, and
/// for its start besides the first turns.
const AMPLE_TIME: Duration = Duration::from_secs(2);
const AMPLE_START: Duration = Duration::from_secs(1);

/// Whether lack of `time` cannot be why one of so many `circuits`, of so many `gates` in all, has no search.
pub(crate) fn is_ample(time: Duration, circuits: usize, gates: u64) -> bool {
    time >= AMPLE_TIME.max(AMPLE_START + first_turns(circuits, gates))
}

/// The fault of a circuit that had ample time and no other, if it `is_sent` to the cluster or not.
/// It may have spent that time in waiting out a `shortage`.
pub(crate) fn overload(is_sent: bool, shortage: Option<&Error>) -> String {
    if let Some(shortage) = shortage {
        return format!("no worker reported on it, after it had waited to be saved: {shortage}");
    }
    let (what, who) = match is_sent {
        true => ("no worker reported on it", "the nodes are"),
        false => ("it was never sent", "this machine or the cluster is"),
    };
    format!("{what}, though the job had the time: {who} too busy or too slow")
}

/// The fault of a circuit whose search has ended on `line`, if a group of that could not save by then.
pub(super) fn stuck_group(line: &Line) -> Option<String> {
    let region = (line.regions.iter()).find(|it| it.stuck_calls.load(Relaxed) >= STUCK_CALLS)?;
    let nodes = Vec::from_iter(region.spec().replicas.iter().map(NodeName::as_str));
    Some(format!(
        "too few replicas can save, though most of {} answer",
        nodes.join(", ")
    ))
}

/// The fault of a circuit that had ample time, if diffs were found and its stale result has none.
pub(super) fn lost_gain(finished: &Finished) -> Option<String> {
    if finished.report.diffs.saved > 0 {
        return Some("none of its saved diffs was chosen and checked in time".into());
    }
    let has_found = finished.workers.iter().any(|worker| worker.diffs > 0);
    has_found.then(|| "none of the diffs that were found could be saved".into())
}

/// What the client has found of one node.
struct Witness {
    name: NodeName,
    machine: String,
    /// Why the client cannot reach it, if it cannot. One that is only slow has no such error.
    absence: Option<Error>,
    may_search: bool,
    stores: bool,
    /// Why its disk takes no new group.
    disk_fault: Option<Error>,
    /// The nodes that it cannot reach itself.
    unreached: Vec<NodeName>,
}

/// All nodes at one moment.
struct Survey {
    nodes: Vec<Witness>,
    /// Whether a group may save on fewer machines than [`SAVED_COPIES`], if it has no more.
    allows_few_hosts: bool,
}

/// Asks the nodes what is wrong, a few times for a whole job.
#[derive(Default)]
pub(crate) struct Inquest {
    /// From the middle of the job, since its end may leave no time for answers.
    early: Mutex<Vec<Survey>>,
    late: OnceCell<Survey>,
    /// From the middle of the search on, up to the first that found nothing wrong.
    second_half: Mutex<Vec<Survey>>,
    /// Whether each node had a search thread when it last answered.
    searches: Mutex<BTreeMap<NodeName, bool>>,
    /// The first refusal of a thread. There may be room again by the end of the job.
    refusal: OnceLock<String>,
}

impl Inquest {
    /// Why a thread could not start, now or at an earlier call. The runtime queues work for which it
    /// cannot start one, and tells nobody.
    pub fn refused_thread(&self) -> Option<String> {
        if self.refusal.get().is_none()
            && let Err(cause) = std::thread::Builder::new().spawn(|| ())
        {
            (self.refusal).get_or_init(|| format!("cannot start a thread: {cause}"));
        }
        self.refusal.get().cloned()
    }

    /// Tries to start a thread now and then, until one is refused.
    pub async fn watch_threads(&self) {
        while self.refused_thread().is_none() {
            tokio::time::sleep(THREAD_PROBE_GAP).await;
        }
    }

    /// Asks while there is time. Call it while some circuit has had no search.
    pub async fn prepare(&self, client: &Client) {
        let survey = self.survey(client).await;
        self.early.lock().push(survey);
    }

    /// Asks again and again with this `gap`, until all is well. Call it in the middle of the search.
    pub async fn watch(&self, client: &Client, gap: Duration) {
        loop {
            let survey = self.survey(&client.with_patience(WATCH_PATIENCE)).await;
            let is_well = (survey.nodes.iter()).all(|it| {
                it.absence.is_none() && it.disk_fault.is_none() && it.unreached.is_empty()
            }) && survey.nodes.iter().any(|it| it.may_search);
            self.second_half.lock().push(survey);
            if is_well {
                return;
            }
            tokio::time::sleep(gap).await;
        }
    }

    /// What has kept one of these `groups` from saving, ever since the middle of the search.
    pub fn lasting_loss(&self, groups: &[GroupSpec]) -> Option<String> {
        groups.iter().find_map(|GroupSpec { replicas, .. }| {
            self.lasting(|it| {
                it.lost_majority(replicas)
                    .or_else(|| it.lost_saving(replicas))
            })
        })
    }

    /// What has kept every worker from these `groups`, likewise.
    pub fn lasting_lack_of_workers(&self, client: &Client, groups: &[GroupSpec]) -> Option<String> {
        let (cluster, groups) = (
            client.cluster()?,
            Vec::from_iter(groups.iter().map(|it| &it.replicas[..])),
        );
        self.lasting(|it| it.lack_of_workers(&groups, cluster.catalogue_replicas()))
    }

    /// The `fault` of the latest survey, if each since the middle of the search has one.
    fn lasting(&self, fault: impl Fn(&Survey) -> Option<String>) -> Option<String> {
        (self
            .second_half
            .lock()
            .iter()
            .map(fault)
            .collect::<Option<Vec<_>>>())?
        .pop()
    }

    /// Why nobody searched a circuit. It has no `groups` if it was never saved, and `symptom` is the
    /// last error that the client met on its behalf.
    pub async fn cause(
        &self,
        client: &Client,
        patience: Duration,
        (groups, tallies): (&[GroupSpec], &[Tally]),
        symptom: Option<String>,
    ) -> Option<String> {
        if let Some(fault) = tallies.iter().find_map(|tally| tally.fault.clone()) {
            return Some(fault);
        }
        if let Some(refusal) = self.refusal.get() {
            return Some(refusal.clone());
        }
        let Some(cluster) = client.cluster() else {
            return symptom;
        };
        let hasty = client.with_patience(patience);
        let late = self.late.get_or_init(|| self.survey(&hasty)).await;
        let groups = Vec::from_iter(groups.iter().map(|group| &group.replicas[..]));
        let early = self.early.lock();
        let surveys = || [late].into_iter().chain(early.iter().rev());
        let fault =
            surveys().find_map(|survey| survey.fault(&groups, cluster.catalogue_replicas()));
        let is_lost = tallies.iter().any(|tally| tally.has_lost_first_pass);
        let all = || groups.iter().copied().chain([cluster.catalogue_replicas()]);
        let unsaving = || surveys().find_map(|survey| all().find_map(|it| survey.lost_saving(it)));
        (fault.or_else(unsaving).or(symptom)).or_else(|| is_lost.then(|| LOST_FIRST_PASS.into()))
    }

    async fn survey(&self, client: &Client) -> Survey {
        let cluster = client.cluster();
        let members = cluster.iter().flat_map(|cluster| cluster.members());
        Survey {
            nodes: join_all(members.map(|member| self.hear(client, member))).await,
            allows_few_hosts: cluster.is_none_or(|it| it.allows_few_hosts()),
        }
    }

    /// A node that is only slow or busy searches if it did when it last answered. The cluster file speaks
    /// only for one that never has, since `node --threads` overrides it.
    async fn hear(&self, client: &Client, member: &Member) -> Witness {
        let name = &member.name;
        let (status, unreached, disk_fault) = tokio::join!(
            client.status(name),
            ask_node(client, name, GroupId::CATALOGUE, &Ask::Unreached),
            timeout(DISK_PATIENCE, client.disk_fault(name))
        );
        let mut searches = self.searches.lock();
        let searches = searches.entry(name.clone()).or_insert(member.search);
        if let Ok(status) = &status {
            *searches = (status.readings.iter())
                .any(|reading| reading.name == WORKERS_READING && reading.value > 0.0);
        }
        let absence = (status.err()).filter(|error| matches!(error, Error::Unreachable { .. }));
        Witness {
            name: name.clone(),
            machine: member.machine(),
            stores: member.store,
            disk_fault: disk_fault.ok().flatten(),
            may_search: *searches && absence.is_none(),
            absence,
            unreached: match unreached {
                Ok(Answer::Unreached(nodes)) => nodes,
                _ => Vec::new(),
            },
        }
    }
}

/// In a job that had no time for some circuits, one whose first pass was lost is no worse off than
/// those: no worker was free to begin it again.
pub(crate) fn excuse_lost_first_passes(mut reports: Vec<&mut CircuitReport>) {
    if reports.iter().any(|report| report.had_no_time()) {
        for report in &mut reports {
            if report.fault.take_if(|it| it == LOST_FIRST_PASS).is_some() {
                report.stopped = StopReason::Deadline;
            }
        }
    }
}

fn machines<'a>(nodes: impl Iterator<Item = &'a Witness>) -> usize {
    BTreeSet::from_iter(nodes.map(|it| &it.machine)).len()
}

fn is_majority_lost(replicas: &[NodeName], lost: usize) -> bool {
    replicas.len() - lost < quorum(replicas.len())
}

impl Survey {
    /// What keeps workers from a circuit whose groups have these replicas.
    fn fault(&self, groups: &[&[NodeName]], catalogue: &[NodeName]) -> Option<String> {
        let mut all = groups.iter().copied().chain([catalogue]);
        if let Some(causes) = all.find_map(|replicas| self.lost_majority(replicas)) {
            return Some(causes);
        }
        if let Some(causes) = self.lack_of_disks(catalogue).filter(|_| groups.is_empty()) {
            return Some(causes);
        }
        self.lack_of_workers(groups, catalogue)
    }

    fn lack_of_workers(&self, groups: &[&[NodeName]], catalogue: &[NodeName]) -> Option<String> {
        let searchers = || self.nodes.iter().filter(|node| node.may_search);
        let Some(first) = searchers().next() else {
            return Some("no node that answers has a search thread".into());
        };
        let barrier = |node| self.barrier(node, groups, catalogue);
        let unreached = barrier(first).filter(|_| searchers().all(|it| barrier(it).is_some()))?;
        Some(format!(
            "every node that searches is cut off from the store: {} cannot reach {}",
            first.name,
            unreached.join(", ")
        ))
    }

    fn absence(&self, node: &NodeName) -> Option<&Error> {
        self.nodes
            .iter()
            .find(|it| it.name == *node)?
            .absence
            .as_ref()
    }

    fn lost_majority(&self, replicas: &[NodeName]) -> Option<String> {
        let absences = replicas.iter().filter_map(|node| self.absence(node));
        let causes = Vec::from_iter(absences.map(Error::to_string));
        is_majority_lost(replicas, causes.len()).then(|| causes.join("; "))
    }

    /// Why too few of `replicas` are left to save, though most of them may answer.
    fn lost_saving(&self, replicas: &[NodeName]) -> Option<String> {
        let spare = replicas.len().saturating_sub(SAVED_COPIES);
        let cause = |node: &Witness| {
            let unreached = replicas.iter().filter(|it| node.unreached.contains(it));
            let unreached = Vec::from_iter(unreached.map(NodeName::as_str));
            let cut_off = (unreached.len() > spare)
                .then(|| format!("{} cannot reach {}", node.name, unreached.join(", ")));
            let error = node.absence.as_ref().or(node.disk_fault.as_ref());
            error.map(Error::to_string).or(cut_off)
        };
        let nodes = || self.nodes.iter().filter(|it| replicas.contains(&it.name));
        let mut causes = Vec::from_iter(nodes().filter_map(cause));
        let (all, left) = (
            machines(nodes()),
            machines(nodes().filter(|it| cause(it).is_none())),
        );
        if all < SAVED_COPIES && !self.allows_few_hosts {
            causes.push(format!(
                "they are on only {all} of the {SAVED_COPIES} machines that a save needs"
            ));
        } else if causes.len() <= spare && left >= SAVED_COPIES.min(all) {
            return None;
        }
        Some(format!("too few replicas can save: {}", causes.join("; ")))
    }

    /// What is wrong with the disks, if too few are left for a group as large as the `catalogue`.
    fn lack_of_disks(&self, catalogue: &[NodeName]) -> Option<String> {
        let present = || {
            self.nodes
                .iter()
                .filter(|it| it.stores && it.absence.is_none())
        };
        let faults = || present().filter_map(|node| node.disk_fault.as_ref());
        let causes = Vec::from_iter(faults().take(catalogue.len()).map(Error::to_string));
        let left = present().count() - faults().count();
        (!causes.is_empty() && left < quorum(catalogue.len())).then(|| causes.join("; "))
    }

    /// The replicas that `node` cannot reach, if it needs them: most of a group's or the catalogue's,
    /// or a first steward that is running, and so stays in office.
    fn barrier<'a>(
        &self,
        node: &Witness,
        groups: &[&'a [NodeName]],
        catalogue: &'a [NodeName],
    ) -> Option<Vec<&'a str>> {
        let is_unreached = |replica: &&NodeName| node.unreached.contains(replica);
        let unreached = |replicas: &'a [NodeName], needed: Option<&NodeName>| {
            let names = Vec::from_iter(replicas.iter().filter(is_unreached).map(NodeName::as_str));
            (is_majority_lost(replicas, names.len()) || needed.filter(is_unreached).is_some())
                .then_some(names)
        };
        let mut barriers = groups.iter().map(|&replicas| {
            let steward = replicas.iter().find(|it| self.absence(it).is_none());
            unreached(replicas, steward)
        });
        (barriers.find_map(|barrier| barrier)).or_else(|| unreached(catalogue, None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten nodes, of which 8 and 9 search, and have these `unreached`.
    fn survey(dead: &[usize], unreached: [&[usize]; 2]) -> (Survey, Vec<NodeName>) {
        let hosts = String::from_iter((0..10).map(|node| format!("h{node} name=n{node}\n")));
        let members = regraft_node::parse_hosts(&hosts).unwrap();
        let names = Vec::from_iter(members.into_iter().map(|member| member.name));
        let witness = |node: usize| Witness {
            name: names[node].clone(),
            machine: node.to_string(),
            absence: dead.contains(&node).then(|| Error::Unreachable {
                node: names[node].clone(),
                cause: "it does not answer".into(),
            }),
            stores: node < 8,
            disk_fault: None,
            may_search: node >= 8 && !dead.contains(&node),
            unreached: (node
                .checked_sub(8)
                .map_or(&[][..], |at| unreached[at])
                .iter())
            .map(|&other| names[other].clone())
            .collect(),
        };
        let (nodes, allows_few_hosts) = ((0..10).map(witness).collect(), false);
        (
            Survey {
                nodes,
                allows_few_hosts,
            },
            names,
        )
    }

    /// The fault that is found for a group on nodes 0 to 4, with the catalogue on 5 to 7.
    fn fault(dead: &[usize], unreached: [&[usize]; 2]) -> Option<String> {
        let (survey, names) = survey(dead, unreached);
        survey.fault(&[&names[..5]], &names[5..8])
    }

    #[test]
    fn replicas_that_are_left_on_too_few_machines_cannot_save() {
        let can_save = |machines: &str, dead: &[usize], allows_few_hosts| {
            let (mut survey, names) = survey(dead, [&[], &[]]);
            survey.allows_few_hosts = allows_few_hosts;
            for (node, machine) in survey.nodes.iter_mut().zip(machines.chars()) {
                node.machine = machine.into();
            }
            survey.lost_saving(&names[..5]).is_none()
        };
        assert!(can_save("aabbc", &[0, 2], false) && !can_save("aabbc", &[4], false));
        assert!(can_save("aabbb", &[0], true) && !can_save("aabbb", &[], false));
        assert!(!can_save("aabbb", &[0, 1], true));
    }

    #[test]
    fn only_a_job_with_time_for_all_of_its_circuits_has_ample_time() {
        let is_ample =
            |seconds, circuits, gates| is_ample(Duration::from_secs(seconds), circuits, gates);
        assert!(is_ample(5, 1, 10) && is_ample(600, 300, 3_000_000));
        assert!(!is_ample(1, 1, 10) && !is_ample(15, 700, 21_000) && !is_ample(20, 1, 2_000_000));
    }

    #[test]
    fn workers_that_are_all_cut_off_are_a_fault_and_a_dead_minority_is_none() {
        let ends = |fault: Option<String>, end| fault.is_some_and(|it| it.ends_with(end));
        let (group, catalogue) = (&[2, 3, 4], &[5, 7]);
        assert!(ends(fault(&[], [group, catalogue]), "reach n2, n3, n4"));
        assert!(ends(
            fault(&[8], [&[], catalogue]),
            "n9 cannot reach n5, n7"
        ));
        assert!(ends(fault(&[], [&[0], &[0]]), "n8 cannot reach n0"));
        assert_eq!(fault(&[], [group, &[4]]), None);
        assert_eq!(fault(&[0, 5], [&[0, 5], &[0, 5]]), None);
    }
}
