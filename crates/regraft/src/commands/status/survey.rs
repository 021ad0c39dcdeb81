//! What control and the nodes say at about one moment.
//!
//! Control takes seconds to call a node down. So whatever the nodes can show for themselves is taken from them.
//! They answer only for what control has said before their last samples, and still says after them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use regraft_control::{Job, JobSummary, Kind, Node, Refusal, Seated, Seating, Stage};
use regraft_controller::{Link, Overview};
use regraft_node::{Client, Cluster, Error, GroupStatus, NodeName};
use regraft_store::GroupId;
use tokio::time::timeout;

use super::results::lost_results;
use super::samples::Samples;

/// Longer than an election.
const LEADER_PATIENCE: Duration = Duration::from_millis(3_500);
const JOBS_AT_ONCE: usize = 32;

/// One node.
pub struct Sighting {
    pub name: NodeName,
    pub address: String,
    /// What control holds of it.
    pub member: Option<Node>,
    /// Whether it is a listed worker that control takes to have gone. It is kept only if it answers.
    pub is_forgotten: bool,
    pub samples: Result<Samples, Error>,
}

impl Sighting {
    async fn finish(mut self, client: &Client) -> Self {
        if let Ok(begun) = self.samples {
            self.samples = begun.finish(client, &self.name).await;
        }
        self
    }
}

/// See the module.
pub struct Survey {
    pub cluster: Arc<Cluster>,
    /// `None` if no leader has answered.
    pub overview: Option<Overview>,
    /// Those of the cluster file in its order, and then the others.
    pub nodes: Vec<Sighting>,
    places: BTreeMap<String, usize>,
    /// `None` if control has not told them all. The `groups` are then those that the nodes hold.
    pub jobs: Option<Vec<Job>>,
    /// Those of them in which some circuit does not go on.
    pub held_jobs: Vec<JobSummary>,
    pub groups: BTreeMap<GroupId, Seating>,
    /// The jobs of which nodes hold a part, and control knows nothing.
    pub unknown_jobs: BTreeSet<String>,
    /// The imported groups of which no replica has anything, and a spare has. They are not among `groups`.
    pub left_to_spares: Vec<Seating>,
    /// See [`lost_results`].
    pub lost_results: BTreeMap<String, String>,
}

impl Survey {
    pub async fn take(client: &Client, is_thorough: bool) -> anyhow::Result<Self> {
        let cluster = client.cluster().context("there is no cluster")?;
        let grace = Duration::from_millis(regraft_job::link::cluster_grace_ms(client));
        let overview = timeout(
            (LEADER_PATIENCE + grace).min(client.patience()),
            client.overview(),
        )
        .await;
        let overview = overview.ok().and_then(Result::ok);
        let departed = overview.iter().flat_map(|it| &it.departed);
        let departed = BTreeSet::from_iter(departed.map(String::as_str));
        let sight = async |(name, address, member): (NodeName, _, Option<_>)| {
            let is_forgotten = member.is_none() && departed.contains(name.as_str());
            Sighting {
                samples: Samples::begin(client, &name, is_thorough && !is_forgotten).await,
                name,
                address,
                member,
                is_forgotten,
            }
        };
        let sampling = join_all(
            roll(client, &cluster, overview.as_ref(), &departed)
                .await
                .into_iter()
                .map(sight),
        );
        let reading = async {
            if let Some(overview) = &overview {
                cluster.remember(overview);
                if let Ok(Some((jobs, groups))) =
                    timeout(client.patience(), read_jobs(client.control())).await
                {
                    return (Some(jobs), groups);
                }
            }
            (None, client.census(None).await)
        };
        let (nodes, (mut jobs, mut groups)) = tokio::join!(sampling, reading);
        let mut nodes = join_all(nodes.into_iter().map(|it| it.finish(client))).await;
        nodes.retain(|it| !it.is_forgotten || it.samples.is_ok());
        let mut held_jobs = Vec::new();
        if let Some(jobs) = &mut jobs
            && let Ok(Ok(kept)) = timeout(client.patience(), client.control().jobs()).await
        {
            drop_deleted(&kept, (jobs, &mut groups), &mut nodes);
            held_jobs.extend(kept.into_iter().filter(|it| !it.holdups.is_empty()));
        }
        let mut survey = Self {
            cluster,
            overview,
            places: nodes
                .iter()
                .map(|it| it.name.to_string())
                .zip(0..)
                .collect(),
            nodes,
            jobs,
            held_jobs,
            groups: groups.into_iter().map(|it| (it.group, it)).collect(),
            unknown_jobs: BTreeSet::new(),
            left_to_spares: Vec::new(),
            lost_results: BTreeMap::new(),
        };
        survey.find_unknown_jobs(client).await;
        survey.leave_to_spares();
        survey.lost_results = lost_results(client, &survey).await;
        Ok(survey)
    }

    fn leave_to_spares(&mut self) {
        let has_input = |group: &Seating| {
            let mut replicas = group.seats.iter().filter_map(|it| self.serving(group, it));
            replicas.any(|it| it.input_cost.is_some())
        };
        let is_gone = |group: &Seating| {
            let has_told =
                |it: &Seated| self.samples(&it.name).is_none() || self.serving(group, it).is_some();
            group.seats.iter().all(has_told) && !has_input(group)
        };
        let spares = self.overview.iter().flat_map(|it| &it.health.spares);
        let left = spares.filter(|(group, spare)| {
            self.groups.get(group).is_some_and(is_gone)
                && self.groups.get(spare).is_some_and(has_input)
        });
        let left = Vec::from_iter(left.map(|it| it.0));
        self.left_to_spares = Vec::from_iter(left.iter().filter_map(|it| self.groups.remove(it)));
        // An adoption doubts such a group for good. Any other that is doubted has advice of its own.
        for samples in self.nodes.iter_mut().flat_map(|it| &mut it.samples) {
            samples.after.doubtful.take_if(|it| left.contains(it));
        }
    }

    async fn find_unknown_jobs(&mut self, client: &Client) {
        let holds_more = |it: &Samples| {
            let mut held = it
                .before
                .groups
                .iter()
                .map(|it| &it.id)
                .chain(it.before.stopped.keys());
            it.before.has_strays || held.any(|id| !self.groups.contains_key(id))
        };
        let Some(jobs) = self
            .jobs
            .as_ref()
            .filter(|_| self.nodes.iter().flat_map(|it| &it.samples).any(holds_more))
        else {
            return;
        };
        let mut held = client.census(None).await;
        let mut ids = BTreeSet::from_iter(held.iter().map(|it| it.job_id.clone()));
        jobs.iter().for_each(|it| _ = ids.remove(&it.submission.id));
        for id in ids {
            let answer = timeout(client.patience(), client.control().job(&id)).await;
            if answer.is_ok_and(|it| it.err() == Some(Refusal::NoSuchJob.into())) {
                self.unknown_jobs.insert(id);
            }
        }
        held.retain(|it| self.unknown_jobs.contains(&it.job_id));
        self.groups
            .extend(held.into_iter().map(|it| (it.group, it)));
    }

    /// Those of the node `name`, if it has answered.
    pub fn samples(&self, name: &str) -> Option<&Samples> {
        self.nodes[*self.places.get(name)?].samples.as_ref().ok()
    }

    /// The nodes that do not answer, and whose folders were refused at their last start.
    pub fn refused(&self) -> BTreeSet<&str> {
        let answers = self.nodes.iter().flat_map(|it| &it.samples);
        let refused = answers.flat_map(|it| &it.after.control.refused);
        (refused.map(NodeName::as_str))
            .filter(|it| self.samples(it).is_none())
            .collect()
    }

    /// The replica in one `seat` of `group`, if that answers clients.
    pub fn serving(&self, group: &Seating, seat: &Seated) -> Option<&GroupStatus> {
        self.samples(&seat.name)?
            .after
            .group(group.group)
            .filter(|it| it.ready)
    }

    /// How many replicas of `group` have caught up. One that was cut off cannot tell what it has missed, so once the
    /// group has stopped growing, each must also have as much as any other had a moment ago.
    pub fn caught_up(&self, group: &Seating) -> usize {
        let size = |it: &GroupStatus| match group.kind {
            Kind::Files => it.version,
            _ => it.stats.saved,
        };
        let earlier = |seat: &Seated| self.samples(&seat.name)?.before.group(group.group);
        let serving = (group.seats.iter()).filter_map(|seat| self.serving(group, seat));
        let latest = serving.clone().map(size).max();
        let most = (group.seats.iter().filter_map(earlier).map(size).max())
            .filter(|&it| group.stage == Stage::Retired || Some(it) >= latest);
        (serving.filter(|it| it.is_caught_up() && most <= Some(size(it)))).count()
    }

    pub fn short_groups(&self) -> usize {
        let short = self
            .groups
            .values()
            .filter(|it| self.caught_up(it) < it.seats.len());
        short.count().max(
            self.overview
                .as_ref()
                .map_or(0, |it| it.health.short_groups),
        )
    }

    pub fn repairs(&self) -> usize {
        let copying = |group: &Seating| {
            let answering = group.seats.iter().filter_map(|it| self.samples(&it.name));
            answering.count() - self.caught_up(group)
        };
        self.groups.values().map(copying).sum()
    }

    /// The members that may have seats, each with whether it has answered.
    pub fn storing(&self) -> impl Iterator<Item = (&Node, bool)> {
        let members = self
            .nodes
            .iter()
            .filter_map(|it| Some((it.member.as_ref()?, it.samples.is_ok())));
        members.filter(|(it, _)| it.profile.stores && !it.is_draining)
    }

    pub fn lacking_zones(&self) -> BTreeSet<String> {
        let zones = |answers| {
            let nodes = self.storing().filter(move |it| it.1 == answers);
            BTreeSet::from_iter(nodes.filter_map(|it| it.0.profile.zone.clone()))
        };
        &zones(false) - &zones(true)
    }
}

/// The nodes to ask: the members, and those that are listed and may yet join.
async fn roll(
    client: &Client,
    cluster: &Cluster,
    overview: Option<&Overview>,
    departed: &BTreeSet<&str>,
) -> Vec<(NodeName, String, Option<Node>)> {
    let mut others = BTreeMap::new();
    match overview {
        Some(overview) => others.extend(overview.nodes.iter().filter_map(|(_, it)| {
            Some((
                it.profile.name.parse().ok()?,
                (it.profile.address.clone(), Some(it.clone())),
            ))
        })),
        None => {
            let possible = client.possible_nodes().await.into_iter();
            others.extend(possible.map(|(name, address)| (name, (address.to_string(), None))));
        }
    }
    let mut all = Vec::from_iter(cluster.members().iter().filter_map(|listed| {
        let unseen = (!listed.store || !departed.contains(listed.name.as_str()))
            .then(|| (listed.address().to_string(), None));
        Some((listed.name.clone(), others.remove(&listed.name).or(unseen)?))
    }));
    all.extend(others);
    all.into_iter()
        .map(|(name, (address, member))| (name, address, member))
        .collect()
}

/// Leaves out the `jobs` that are no longer `kept`, and their `groups`.
fn drop_deleted(
    kept: &[JobSummary],
    (jobs, groups): (&mut Vec<Job>, &mut Vec<Seating>),
    nodes: &mut [Sighting],
) {
    let kept = BTreeSet::from_iter(kept.iter().map(|it| &it.submission.id));
    jobs.retain(|it| kept.contains(&it.submission.id));
    let deleted = groups.extract_if(.., |it| !kept.contains(&it.job_id));
    let deleted = BTreeSet::from_iter(deleted.map(|it| it.group));
    for samples in nodes.iter_mut().flat_map(|it| &mut it.samples) {
        samples.after.groups.retain(|it| !deleted.contains(&it.id));
    }
}

/// Every job and its groups. One that is deleted meanwhile is left out.
async fn read_jobs(control: &Link) -> Option<(Vec<Job>, Vec<Seating>)> {
    let read = async |id: String| {
        let (key, job) = control.job(&id).await.ok()?;
        Some((job, control.groups(key).await.ok()?))
    };
    let ids = control
        .jobs()
        .await
        .ok()?
        .into_iter()
        .map(|it| it.submission.id);
    let all: Vec<_> = stream::iter(ids.map(read))
        .buffer_unordered(JOBS_AT_ONCE)
        .collect()
        .await;
    let (jobs, groups): (_, Vec<_>) = all.into_iter().flatten().unzip();
    Some((jobs, groups.concat()))
}
