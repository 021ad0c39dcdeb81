//! Finds the faults that last from the middle of a job's search to its end. A circuit's owner cannot tell of
//! those: it may be dead, or unable to save a word.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use regraft_control::Seated;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask, WORKERS_READING};
use regraft_node::{Client, Error, NodeName};
use regraft_runtime::sync::Mutex;
use regraft_store::{GroupId, SAVED_COPIES, quorum};

/// Long enough for a node that hangs to be found down.
const PATIENCE: Duration = Duration::from_secs(5);

/// What the client has found of one node.
#[derive(Clone, Default)]
struct Witness {
    /// Why the client cannot reach it, if it cannot. One that is only slow has no such error.
    absence: Option<String>,
    /// What it said when it last answered, or `None` if it never has.
    has_threads: Option<bool>,
    /// Why its disk takes nothing more.
    disk_fault: Option<String>,
    /// The nodes that it cannot reach itself.
    unreached: Vec<String>,
}

impl Witness {
    fn may_search(&self) -> bool {
        self.absence.is_none() && self.has_threads != Some(false)
    }
}

/// All nodes at one moment, by their names.
#[derive(Clone, Default)]
struct Survey {
    nodes: BTreeMap<String, Witness>,
    /// Whether a group may save on fewer machines than [`SAVED_COPIES`], if it has no more.
    allows_few_hosts: bool,
}

/// Every survey from the middle of the search on, up to the first that found nothing wrong.
#[derive(Default)]
pub(super) struct Inquest(Mutex<Vec<Survey>>);

impl Inquest {
    /// Asks every node, and tells whether all is well.
    pub async fn survey(&self, client: &Client) -> bool {
        let (client, last) = (
            &client.with_patience(PATIENCE),
            self.0.lock().last().cloned().unwrap_or_default(),
        );
        let hear = async |name: NodeName| {
            let earlier = last.nodes.get(name.as_str()).and_then(|it| it.has_threads);
            (name.to_string(), hear(client, &name, earlier).await)
        };
        let nodes = join_all(client.possible_nodes().await.into_keys().map(hear)).await;
        let survey = Survey {
            nodes: nodes.into_iter().collect(),
            allows_few_hosts: client.cluster().is_none_or(|it| it.allows_few_hosts()),
        };
        let is_sound = |it: &Witness| {
            it.absence.is_none() && it.disk_fault.is_none() && it.unreached.is_empty()
        };
        let is_well =
            survey.nodes.values().all(is_sound) && survey.nodes.values().any(Witness::may_search);
        self.0.lock().push(survey);
        is_well
    }

    /// What has kept one of the `groups` that have these seats from saving.
    pub fn loss(&self, groups: &[Vec<Seated>]) -> Option<String> {
        (groups.iter()).find_map(|seats| self.lasting(|it| it.lost_saving(seats, true)))
    }

    /// The same, but by dead and parted nodes alone. A disk that takes no new group may still save in an old one.
    pub fn separation(&self, groups: &[Vec<Seated>]) -> Option<String> {
        let lost = |seats| self.lasting(|it| it.lost_saving(seats, false));
        groups.iter().map(Vec::as_slice).find_map(lost)
    }

    /// What has kept every worker from those `groups`.
    pub fn lack_of_workers(&self, groups: &[Vec<Seated>]) -> Option<String> {
        self.lasting(|it| it.lack_of_workers(groups))
    }

    /// The `fault` of the latest survey, if each has one.
    fn lasting(&self, fault: impl Fn(&Survey) -> Option<String>) -> Option<String> {
        Option::<Vec<_>>::from_iter(self.0.lock().iter().map(fault))?.pop()
    }
}

/// A node that is only slow or busy `had_threads` or not when it last answered.
async fn hear(client: &Client, name: &NodeName, had_threads: Option<bool>) -> Witness {
    let (status, unreached) = tokio::join!(
        client.status(name),
        ask_node(client, name, GroupId::CATALOGUE, &Ask::Unreached)
    );
    let mut witness = Witness {
        has_threads: had_threads,
        ..Witness::default()
    };
    if let Ok(Answer::Unreached(nodes)) = unreached {
        witness.unreached = nodes.iter().map(NodeName::to_string).collect();
    }
    match status {
        Ok(status) => {
            let mut readings = status.readings.iter();
            witness.has_threads =
                Some(readings.any(|it| it.name == WORKERS_READING && it.value > 0.0));
            witness.disk_fault =
                (status.disk_fault).map(|it| format!("the disk of {name} takes nothing: {it}"));
        }
        Err(error @ Error::Unreachable { .. }) => witness.absence = Some(error.to_string()),
        Err(_) => {}
    }
    witness
}

fn machines<'a>(seats: impl Iterator<Item = &'a Seated>) -> usize {
    BTreeSet::from_iter(seats.map(|it| &it.machine)).len()
}

impl Survey {
    fn answers(&self, seat: &Seated) -> bool {
        (self.nodes.get(&seat.name)).is_none_or(|it| it.absence.is_none())
    }

    /// Why too few of `seats` are left to save, though most of them may answer.
    fn lost_saving(&self, seats: &[Seated], counts_disks: bool) -> Option<String> {
        let spare = seats.len().saturating_sub(SAVED_COPIES);
        let cause = |seat: &Seated| {
            let node = self.nodes.get(&seat.name)?;
            let peers = seats.iter().filter(|it| node.unreached.contains(&it.name));
            let peers = Vec::from_iter(peers.filter(|it| self.answers(it)).map(|it| &*it.name));
            let dead = seats.iter().filter(|it| !self.answers(it)).count();
            let cut_off = (!peers.is_empty() && peers.len() + dead > spare)
                .then(|| format!("{} cannot reach {}", seat.name, peers.join(", ")));
            let disk_fault = node.disk_fault.clone().filter(|_| counts_disks);
            node.absence.clone().or(disk_fault).or(cut_off)
        };
        let mut causes = Vec::from_iter(seats.iter().filter_map(cause));
        let (all, left) = (
            machines(seats.iter()),
            machines(seats.iter().filter(|it| cause(it).is_none())),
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

    fn lack_of_workers(&self, groups: &[Vec<Seated>]) -> Option<String> {
        let searchers = || self.nodes.iter().filter(|it| it.1.may_search());
        let Some((name, first)) = searchers().next() else {
            return Some("no node that answers has a search thread".into());
        };
        let barrier = |node| groups.iter().find_map(|seats| self.barrier(node, seats));
        let unreached = barrier(first).filter(|_| searchers().all(|it| barrier(it.1).is_some()))?;
        Some(format!(
            "every node that searches is cut off from the store: {name} cannot reach {unreached}"
        ))
    }

    /// The running replicas that `node` cannot reach, if it needs them: for a majority of the `seats`, or because
    /// the first is a steward that stays in office.
    fn barrier(&self, node: &Witness, seats: &[Seated]) -> Option<String> {
        let running = || {
            seats
                .iter()
                .map(|it| (it, self.answers(it)))
                .filter(|it| it.1)
        };
        let is_cut = |name: &String| node.unreached.contains(name);
        let cut = Vec::from_iter(running().map(|it| &it.0.name).filter(|it| is_cut(it)));
        let lacks_majority = running().count() - cut.len() < quorum(seats.len());
        let lacks_steward = running().next().is_some_and(|it| is_cut(&it.0.name));
        (!cut.is_empty() && (lacks_majority || lacks_steward))
            .then(|| Vec::from_iter(cut.iter().map(|it| it.as_str())).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten nodes, of which 8 and 9 search, and have these `unreached`.
    fn survey(dead: &[usize], unreached: [&[usize]; 2]) -> Survey {
        let witness = |node: usize| Witness {
            absence: (dead.contains(&node)).then(|| format!("cannot reach n{node}")),
            has_threads: Some(node >= 8),
            disk_fault: None,
            unreached: (node.checked_sub(8).iter())
                .flat_map(|&at| unreached[at])
                .map(|it| format!("n{it}"))
                .collect(),
        };
        Survey {
            nodes: (0..10).map(|it| (format!("n{it}"), witness(it))).collect(),
            allows_few_hosts: false,
        }
    }

    /// The first nodes, each on the machine that one letter names.
    fn seats(machines: &str) -> Vec<Seated> {
        let seat = |(node, machine): (usize, char)| Seated {
            name: format!("n{node}"),
            address: String::new(),
            machine: machine.into(),
            generation: 0,
            is_serving: true,
        };
        machines.chars().enumerate().map(seat).collect()
    }

    #[test]
    fn replicas_that_are_left_on_too_few_machines_cannot_save() {
        let can_save = |machines: &str, dead: &[usize], allows_few_hosts| {
            let survey = Survey {
                allows_few_hosts,
                ..survey(dead, [&[], &[]])
            };
            survey.lost_saving(&seats(machines), true).is_none()
        };
        assert!(can_save("aabbc", &[0, 2], false) && !can_save("aabbc", &[4], false));
        assert!(can_save("aabbb", &[0], true) && !can_save("aabbb", &[], false));
        assert!(!can_save("aabbb", &[0, 1], true));
    }

    #[test]
    fn workers_that_are_all_cut_off_are_a_fault_and_a_dead_minority_is_none() {
        let fault = |dead, unreached| survey(dead, unreached).lack_of_workers(&[seats("abcde")]);
        let ends = |fault: Option<String>, end| fault.is_some_and(|it| it.ends_with(end));
        let most = &[2, 3, 4];
        assert!(ends(
            fault(&[], [most, &[1, 2, 3]]),
            "n8 cannot reach n2, n3, n4"
        ));
        assert!(ends(fault(&[8, 4], [&[], most]), "n9 cannot reach n2, n3"));
        assert!(ends(fault(&[], [&[0], &[0]]), "n8 cannot reach n0"));
        assert_eq!(fault(&[], [most, &[4]]), None);
        assert_eq!(fault(&[0, 5], [&[0, 5], &[0, 5]]), None);
    }

    #[test]
    fn only_a_fault_that_every_survey_shows_has_lasted() {
        let loss = |surveys: &[&[usize]]| {
            let surveys = Vec::from_iter(surveys.iter().map(|dead| survey(dead, [&[], &[]])));
            Inquest(surveys.into()).loss(&[seats("abcde")])
        };
        assert!(loss(&[&[0, 1, 2], &[2, 3, 4]]).is_some_and(|it| it.ends_with("reach n4")));
        assert_eq!(loss(&[&[0, 1], &[0, 1, 2]]), None);
        assert_eq!(loss(&[&[0, 1, 2], &[0]]), None);
        assert_eq!(loss(&[]), None);
    }
}
