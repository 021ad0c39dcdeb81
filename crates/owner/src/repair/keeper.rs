//! Finds the groups of a node that need a spare, or have one that may be behind.

use std::cmp::Reverse;
use std::time::Duration;

use rand::seq::SliceRandom;
use regraft_job::announcement::Announcement;
use regraft_node::{Catalogue, Cluster, GroupHandle, GroupSpec, Host, NodeName};
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::random::rng;
use regraft_runtime::task::JoinSet;
use regraft_runtime::time::Instant;
use regraft_store::{GroupId, SAVED_COPIES, Wire};
use tokio::time::sleep_until;

use super::attendance::Attendance;
use super::care::{Care, Situation};
use crate::regions::SPARE_SUFFIX;

/// The pause between two roll calls. It grows with the cluster, and with the node's replicas.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_NODE: Duration = Duration::from_millis(20);
const PAUSE_PER_REPLICA: Duration = Duration::from_micros(100);
/// A replica counts as gone after so long. A restart or a short partition is over sooner.
const GONE: Duration = Duration::from_secs(20);
/// A spare's own replicas wait so much longer, since its group's may be about to copy the same.
const GROUPS_TURN: Duration = Duration::from_secs(5);
/// A node copies so many groups at once.
const COPIES_AT_ONCE: usize = 4;

/// The groups that have spares, as far as the catalogue has been read.
#[derive(Default)]
struct Copies {
    /// How many announcements of each job.
    read: HashMap<String, usize>,
    /// Each such group and its spares, by the group.
    of: HashMap<GroupId, Vec<GroupSpec>>,
    /// The group that each spare stands for.
    originals: HashMap<GroupId, GroupId>,
}

impl Copies {
    fn read(&mut self, catalogue: &Catalogue) {
        for (id, job) in catalogue.jobs() {
            let read = self.read.get(id).copied().unwrap_or(0);
            for note in job.announcements.iter().skip(read) {
                if let Ok(Announcement::Spare(spare)) = Announcement::from_bytes(note) {
                    let listed = job.circuits.iter().map(|it| &it.spec);
                    let original = || listed.filter(|it| it.id == spare.of).cloned().collect();
                    self.originals.insert(spare.spec.id, spare.of);
                    (self.of.entry(spare.of).or_insert_with(original)).push(spare.spec);
                }
            }
            if read != job.announcements.len() {
                self.read.insert(id.clone(), job.announcements.len());
            }
        }
    }

    /// The group whose records `group` holds, and all other groups that do. A spare that was never
    /// announced has none.
    fn of(&self, group: &GroupHandle) -> Option<(GroupId, impl Iterator<Item = &GroupSpec>)> {
        let id = group.id();
        let original = match group.listing().name.ends_with(SPARE_SUFFIX) {
            true => *self.originals.get(&id)?,
            false => id,
        };
        let all = self.of.get(&original).into_iter().flatten();
        Some((original, all.filter(move |it| it.id != id)))
    }
}

struct Keeper {
    host: Host,
    attendance: Attendance,
    copies: Copies,
    /// A group has `None` while it is being seen to.
    cares: HashMap<GroupId, Option<Care>>,
}

/// Keeps the spares of the groups of `host`, until that stops.
pub async fn keep_spares(host: Host) {
    let keeper = Keeper {
        host: host.clone(),
        attendance: Attendance::default(),
        copies: Copies::default(),
        cares: HashMap::default(),
    };
    tokio::select! {
        () = keeper.run() => {}
        _ = host.stopped() => {}
    }
}

impl Keeper {
    async fn run(mut self) {
        let (client, mut tasks) = (self.host.client(), JoinSet::new());
        while let Some(cluster) = client.cluster() {
            let (nodes, groups) = (cluster.members().len(), self.host.replicas());
            let pause =
                PAUSE + PAUSE_PER_NODE * nodes as u32 + PAUSE_PER_REPLICA * groups.len() as u32;
            self.attendance
                .call(&client, &self.peers(&groups), pause)
                .await;
            self.copies.read(&client.catalogue().borrow());
            // What is left of the list at the next roll call is dropped, so no copy begins for a node
            // that is back.
            let (mut due, next) = (self.due(groups, &cluster), Instant::now() + pause);
            loop {
                while tasks.len() < COPIES_AT_ONCE
                    && let Some((group, situation)) = due.pop()
                {
                    let care = self.cares.insert(group.id(), None).flatten();
                    let (client, mut care) = (client.clone(), care.unwrap_or_default());
                    tasks.spawn(async move {
                        care.take(&client, &group, situation).await;
                        (group.id(), care)
                    });
                }
                tokio::select! {
                    biased;
                    () = sleep_until(next) => break,
                    Some(done) = tasks.join_next() => {
                        self.cares.extend(done.map(|(group, care)| (group, Some(care))));
                    }
                }
            }
        }
    }

    /// The nodes of `groups` and of their copies.
    fn peers(&self, groups: &[GroupHandle]) -> HashSet<NodeName> {
        let mut peers = HashSet::default();
        for group in groups {
            let copies = self.copies.of(group).into_iter().flat_map(|(_, all)| all);
            peers.extend(copies.chain([group.spec()]).flat_map(|it| &it.replicas));
        }
        peers.into_iter().cloned().collect()
    }

    /// Those of `groups` that are to be seen to now. The weakest is last.
    fn due(
        &mut self,
        groups: Vec<GroupHandle>,
        cluster: &Cluster,
    ) -> Vec<(GroupHandle, Situation)> {
        let storing = cluster.members().iter().filter(|it| it.store);
        let running = storing.filter(|it| !self.attendance.is_away(&it.name, GONE));
        let machines = HashSet::from_iter(running.map(|it| it.machine())).len();
        let (mut before, mut due) = (std::mem::take(&mut self.cares), Vec::new());
        self.cares
            .extend(before.extract_if(|_, care| care.is_none()));
        for group in groups {
            if !self.cares.contains_key(&group.id())
                && let Some(situation) = self.situation(&group, machines)
            {
                let care = before.remove(&group.id()).flatten().unwrap_or_default();
                let is_due = care.is_due(&situation);
                self.cares.insert(group.id(), Some(care));
                due.extend(is_due.then_some((group, situation)));
            }
        }
        due.shuffle(&mut rng());
        due.sort_by_key(|(_, it)| Reverse(it.left.max(it.copies.first().map_or(0, |it| it.1))));
        due
    }

    /// That of `group`, if it needs a spare or has one. So many storing `machines` may be running.
    fn situation(&self, group: &GroupHandle, machines: usize) -> Option<Situation> {
        let ((original, copies), spec) = (self.copies.of(group)?, group.spec());
        let is_spare = original != spec.id;
        let patience = GONE + GROUPS_TURN * u32::from(is_spare);
        let present = self.attendance.present(spec, patience);
        // With no more replicas than a save needs, the next death stops a group.
        let wanted = (SAVED_COPIES + 1).min(spec.replicas.len()).min(machines);
        let copies = Vec::from_iter(copies);
        let has_work = present.len() < wanted || (!is_spare && !copies.is_empty());
        let status = has_work
            .then(|| group.status())
            .filter(|it| it.is_serving() || it.stats.awaits_peers)?;
        let (mut gone, mut usable) = (Vec::new(), Vec::new());
        for copy in copies.into_iter().chain([spec]) {
            let left = self.attendance.present(copy, GONE);
            gone.extend(
                copy.replicas
                    .iter()
                    .filter(|it| !left.contains(it))
                    .cloned(),
            );
            if copy.id != spec.id && left.len() >= SAVED_COPIES {
                usable.push((copy.clone(), left.len()));
            }
        }
        usable.sort_by_key(|(copy, left)| (Reverse(*left), copy.id));
        let answering = self.attendance.present(spec, Duration::ZERO);
        Some(Situation {
            original,
            version: status.version,
            left: present.len(),
            wanted,
            seniors: answering.iter().position(|it| *it == self.host.name())? as u32,
            copies: usable,
            gone,
        })
    }
}
