//! `regraft status`.

mod readiness;
mod table;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures_util::future::{OptionFuture, join_all};
use regraft_circuit::Cost;
use regraft_job::announcement::{Announcement, homes};
use regraft_job::{Rounds, is_region};
use regraft_node::{
    Catalogue, Client, Cluster, Error, GroupSpec, GroupStatus, Listing, Member, NodeName,
    NodeStatus,
};
use regraft_owner::regions::{Audit, SPARE_SUFFIX, Sources, UNSEARCHED_JOB, provable_rounds};
use regraft_store::GroupId;
use serde::Serialize;

use self::readiness::State;
use super::advice::{Advice, advice};
use super::cluster::Target;
use crate::display::note;
use crate::outlet::Stdout;

/// The time between the two samples from which rates are worked out.
const SAMPLE_GAP: Duration = Duration::from_secs(1);
/// The time given to `--wait` ran out.
const EXIT_NOT_READY: u8 = 1;
const CATALOGUE_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// First wait, at most this long, until every node is ready and can save; exit with 1 if not, or if a job has lost data
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
}

#[derive(Serialize)]
struct Overview {
    /// Why the list of circuits may be incomplete.
    catalogue_error: Option<String>,
    /// Which machines to start or replace, which jobs have lost something, and why.
    advice: Vec<Advice>,
    nodes: Vec<NodeRow>,
    circuits: Vec<CircuitRow>,
    /// Nodes that hold kept data, but are not in the cluster file.
    missing_nodes: BTreeSet<NodeName>,
}

impl Overview {
    /// What keeps the cluster from saving, or from having every copy of what it has saved.
    fn shortcomings(&self) -> Vec<String> {
        let unready = self.nodes.iter().filter(|node| node.state != State::Ready);
        let nodes = unready.map(|node| {
            let cause = node.error.as_deref().unwrap_or_default();
            format!("{} is {} after the wait: {cause}", node.name, node.state)
        });
        let missing = (self.missing_nodes.iter())
            .map(|name| format!("{name} holds kept jobs, but is not in the cluster file"));
        let catalogue = (self.catalogue_error.iter())
            .map(|error| format!("cannot read the catalogue in full: {error}"));
        let pressing = (self.advice.iter().filter(|it| it.is_pressing)).map(|it| it.text.clone());
        nodes
            .chain(missing)
            .chain(catalogue)
            .chain(pressing)
            .collect()
    }
}

#[derive(Serialize)]
struct NodeRow {
    name: NodeName,
    address: String,
    state: State,
    /// Why it is not ready.
    error: Option<String>,
    /// The kept jobs of which it holds a part.
    jobs: BTreeSet<String>,
    #[serde(flatten)]
    load: Option<Load>,
}

#[derive(Serialize)]
struct Load {
    uptime_seconds: f64,
    cores_busy: f64,
    memory_bytes: u64,
    peak_memory_bytes: u64,
    disk_bytes: u64,
    replicas: usize,
    /// The cause for each group whose replica has stopped.
    stopped_replicas: BTreeMap<String, String>,
    connections: u64,
    sent_bytes_per_second: f64,
    received_bytes_per_second: f64,
    /// The service's readings, summed over groups, and the rate of each counter.
    readings: BTreeMap<String, f64>,
}

#[derive(Clone, Serialize)]
struct CircuitRow {
    job: String,
    name: String,
    #[serde(flatten)]
    own: GroupRow,
    input_cost: Option<Cost>,
    best_cost: Option<Cost>,
    two_qubit_removed_per_second: f64,
    diffs_saved: u64,
    diffs_saved_per_second: f64,
    /// How many times it has been cut or moved, and the regions that are being searched if so.
    round: u32,
    regions: Vec<CircuitRow>,
    /// Every group that holds a part of it: its own, those of all of its rounds, and its spares.
    groups: Vec<GroupRow>,
}

impl CircuitRow {
    /// Its own group and the cost of its best, if every replica that may know better has answered.
    fn certain_best(&self) -> Option<(String, Cost)> {
        let is_whole = |group: &GroupRow| group.ready_replicas == group.replicas.len();
        let best = self
            .best_cost
            .filter(|_| self.groups.iter().all(is_whole))?;
        Some((self.own.group.clone(), best))
    }
}

#[derive(Clone, Serialize)]
struct GroupRow {
    group: String,
    replicas: Vec<NodeName>,
    ready_replicas: usize,
    /// The group that it holds a copy of, if it is a spare.
    #[serde(skip_serializing_if = "Option::is_none")]
    spare_of: Option<String>,
}

/// Two samples of one node.
struct Samples {
    before: NodeStatus,
    after: NodeStatus,
    /// See [`Client::misplaced`].
    misplaced: Vec<Member>,
}

impl Samples {
    /// Takes the first sample, which stands for both until [`Samples::finish`], and lets the gap pass.
    async fn begin(client: &Client, node: &NodeName, tries_links: bool) -> Result<Self, Error> {
        let before = client.status(node).await?;
        let gap = tokio::time::sleep(SAMPLE_GAP);
        let trial = OptionFuture::from(tries_links.then(|| client.try_links(node)));
        let (misplaced, tried, ()) = tokio::join!(client.misplaced(node, &before), trial, gap);
        tried.transpose()?;
        Ok(Self {
            misplaced: misplaced?,
            after: before.clone(),
            before,
        })
    }

    async fn finish(
        self,
        client: &Client,
        cluster: &Cluster,
        node: &NodeName,
    ) -> Result<Self, Error> {
        let after = readiness::discount_outdated(client.status(node).await?, cluster);
        Ok(Self { after, ..self })
    }

    /// How fast a figure grew; zero if a sample lacks it or the node restarted between the two.
    fn rate(&self, figure: impl Fn(&NodeStatus) -> Option<f64>) -> f64 {
        let seconds = self.after.uptime_seconds - self.before.uptime_seconds;
        match (figure(&self.before), figure(&self.after)) {
            (Some(before), Some(after)) if seconds > 0.0 && after > before => {
                (after - before) / seconds
            }
            _ => 0.0,
        }
    }

    fn load(&self) -> Load {
        let now = &self.after;
        let mut readings = BTreeMap::new();
        for reading in &now.readings {
            let total = |status: &NodeStatus| {
                status
                    .readings
                    .iter()
                    .filter(|other| other.name == reading.name)
                    .map(|other| other.value)
                    .sum()
            };
            readings
                .entry(reading.name.clone())
                .or_insert_with(|| total(now));
            if reading.is_counter {
                let rate = || self.rate(|status| Some(total(status)));
                readings
                    .entry(format!("{}_per_second", reading.name))
                    .or_insert_with(rate);
            }
        }
        Load {
            uptime_seconds: now.uptime_seconds,
            cores_busy: self.rate(|status| Some(status.cpu_seconds)),
            memory_bytes: now.memory_bytes,
            peak_memory_bytes: now.peak_memory_bytes,
            disk_bytes: now.groups.iter().map(|group| group.stats.disk_bytes).sum(),
            replicas: now
                .groups
                .iter()
                .filter(|group| group.id != GroupId::CATALOGUE)
                .count(),
            stopped_replicas: (now.stopped.iter())
                .map(|(group, cause)| (group.to_string(), cause.clone()))
                .collect(),
            connections: now.connections,
            sent_bytes_per_second: self.rate(|status| Some(status.sent_bytes as f64)),
            received_bytes_per_second: self.rate(|status| Some(status.received_bytes as f64)),
            readings,
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let overview = args
        .target
        .run(async |client| survey_when_ready(&client, args.wait).await)?;
    let text = if args.json {
        serde_json::to_string_pretty(&overview)?
    } else {
        table::render(&overview)
    };
    writeln!(Stdout, "{text}")?;
    if let Some(first) = overview
        .nodes
        .first()
        .filter(|_| overview.nodes.iter().all(|node| node.load.is_none()))
    {
        bail!(
            "no node answered: {}",
            first.error.as_deref().unwrap_or_default()
        );
    }
    let shortcomings = overview.shortcomings();
    if args.wait.is_none() || shortcomings.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    for shortcoming in shortcomings {
        note(format_args!("error: {shortcoming}"));
    }
    Ok(ExitCode::from(EXIT_NOT_READY))
}

/// The first survey that finds all nodes ready at once, or else the last of the `wait`.
async fn survey_when_ready(client: &Client, wait: Option<Duration>) -> anyhow::Result<Overview> {
    let began = Instant::now();
    loop {
        let overview = survey(client, wait.is_some()).await?;
        if wait.is_none_or(|wait| began.elapsed() >= wait) || overview.shortcomings().is_empty() {
            return Ok(overview);
        }
        tokio::time::sleep(SAMPLE_GAP / 4).await;
    }
}

/// The nodes answer only for what the catalogue said before their last samples, and still says after them.
async fn survey(client: &Client, tries_links: bool) -> anyhow::Result<Overview> {
    let cluster = client.cluster().context("there is no cluster")?;
    let members = cluster.members();
    let sampling = join_all(
        members
            .iter()
            .map(|member| Samples::begin(client, &member.name, tries_links)),
    );
    let reader = client.with_patience(CATALOGUE_PATIENCE);
    let (begun, mut audit) = tokio::join!(sampling, audit(&reader));
    let mut listings = Vec::from_iter(client.catalogue().borrow().circuits().cloned());
    let finish = async |(member, begun): (&Member, Result<Samples, Error>)| {
        begun?.finish(client, &cluster, &member.name).await
    };
    let mut samples = join_all(members.iter().zip(begun).map(finish)).await;
    if audit.is_ok() {
        audit = reader.read_catalogue().await.and(audit);
    }
    drop_deleted(&client.catalogue().borrow(), &mut listings, &mut samples);
    // Of a node that is down, nobody can tell which address is right.
    let running = members.iter().zip(&samples).filter(|(_, it)| it.is_ok());
    let running = BTreeSet::from_iter(running.map(|(member, _)| &member.name));
    for samples in samples.iter_mut().flatten() {
        samples.misplaced.retain(|it| running.contains(&it.name));
    }
    let answered = members
        .iter()
        .zip(&samples)
        .filter_map(|(member, samples)| Some((&member.name, samples.as_ref().ok()?)));
    let by_name: HashMap<_, _> = answered.collect();
    let statuses = |group: &GroupSpec| {
        let replica = |name| by_name.get(name)?.after.group(group.id).copied();
        group.replicas.iter().filter_map(replica).collect()
    };
    let provable = provable_rounds(&reader, statuses).await;
    let mut circuits = circuit_rows(&client.catalogue().borrow(), &provable, &by_name);
    circuits.sort_by(|a, b| (&a.job, &a.name).cmp(&(&b.job, &b.name)));
    let mut held = holdings(&listings);
    let row = |(member, samples): (&Member, _)| {
        let held = held.remove(&member.name).unwrap_or_default();
        node_row(&cluster, member, &held, samples)
    };
    let nodes = members.iter().zip(&samples).map(row).collect();
    let own = GroupSpec {
        id: GroupId::CATALOGUE,
        replicas: cluster.catalogue_replicas().to_vec(),
    };
    let groups = Vec::from_iter(listings.iter().map(|listing| &listing.spec).chain([&own]));
    let latest = by_name
        .iter()
        .map(|(&name, samples)| (name, &samples.after));
    let misled = members.iter().filter_map(|it| {
        let cause = readiness::misdirection(by_name.get(&it.name)?.misplaced.first()?);
        Some(format!(
            "copy this cluster file to {}, or mend its link: {cause}",
            it.name
        ))
    });
    let certain: HashMap<_, _> = circuits
        .iter()
        .filter_map(CircuitRow::certain_best)
        .collect();
    let best = |home: GroupId| certain.get(&home.to_string()).copied();
    let losses = (audit
        .iter()
        .flat_map(|it| it.losses(&listings, statuses, best)))
    .map(|(job, loss)| {
        let loss = loss.describe(job);
        format!(
            "{}; restore it, or fetch what is left and delete the job",
            loss.escape_debug()
        )
    });
    let pressing = misled.chain(losses).map(|text| Advice {
        text,
        is_pressing: true,
    });
    Ok(Overview {
        advice: pressing
            .chain(advice(&cluster, &groups, &latest.collect()))
            .collect(),
        catalogue_error: audit.err().map(|error| error.to_string()),
        nodes,
        circuits,
        missing_nodes: held.into_keys().cloned().collect(),
    })
}

/// Leaves out the groups of the jobs that `catalogue` has as deleted.
fn drop_deleted(
    catalogue: &Catalogue,
    listings: &mut Vec<Listing>,
    samples: &mut [Result<Samples, Error>],
) {
    let is_deleted =
        |it: &mut Listing| catalogue.jobs().get(&it.job).is_some_and(|job| job.deleted);
    let deleted = BTreeSet::from_iter(listings.extract_if(.., is_deleted).map(|it| it.spec.id));
    for samples in samples.iter_mut().flatten() {
        samples.after.groups.retain(|it| !deleted.contains(&it.id));
    }
}

/// Reads the catalogue, and compares it with what the nodes hold.
async fn audit(client: &Client) -> Result<Audit, Error> {
    let census = client.census(None).await;
    client.read_catalogue().await?;
    Ok(Audit::of(client.catalogue().borrow().jobs(), &census))
}

/// The groups of each node that has any.
pub fn holdings(listings: &[Listing]) -> HashMap<&NodeName, Vec<&Listing>> {
    let mut held: HashMap<_, Vec<_>> = HashMap::new();
    for listing in listings {
        for node in &listing.spec.replicas {
            held.entry(node).or_default().push(listing);
        }
    }
    held
}

fn node_row(
    cluster: &Cluster,
    member: &Member,
    held: &[&Listing],
    samples: &Result<Samples, Error>,
) -> NodeRow {
    let seats = cluster.catalogue_replicas();
    let catalogue = seats.contains(&member.name).then_some(GroupId::CATALOGUE);
    let groups = held.iter().map(|listing| listing.spec.id).chain(catalogue);
    let (state, error) = match samples {
        Ok(Samples { misplaced, .. }) if !misplaced.is_empty() => (
            State::Recovering,
            Some(readiness::misdirection(&misplaced[0])),
        ),
        Ok(samples) => readiness::judge(&samples.after, groups, seats.len()),
        Err(error) => (State::Down, Some(error.to_string())),
    };
    NodeRow {
        name: member.name.clone(),
        address: format!("{}:{}", member.host, member.port),
        state,
        error,
        jobs: held.iter().map(|listing| listing.job.clone()).collect(),
        load: samples.as_ref().ok().map(Samples::load),
    }
}

/// One row for each circuit, which sums up its regions if it has any.
fn circuit_rows(
    catalogue: &Catalogue,
    provable: &HashMap<GroupId, Rounds>,
    nodes: &HashMap<&NodeName, &Samples>,
) -> Vec<CircuitRow> {
    let sources = Sources::of_all(catalogue);
    let row = |listing: &Listing| (listing.spec.id, circuit_row(listing, &sources, nodes));
    let circuits = (catalogue.jobs().values().filter(|it| !it.deleted)).flat_map(homes);
    let regions = catalogue.circuits().filter(|it| is_region(it));
    let regions: HashMap<_, _> = regions.map(row).collect();
    let mut spares = HashMap::<_, Vec<GroupRow>>::new();
    for it in catalogue.circuits() {
        if let Some(name) = it.name.strip_suffix(SPARE_SUFFIX) {
            let of = spares.entry((it.job.clone(), name.to_owned())).or_default();
            of.push(regions[&it.spec.id].own.clone());
        }
    }
    let cut = Rounds::of_all(catalogue);
    let sum_up = |(id, mut row): (GroupId, CircuitRow)| {
        // The own group of a circuit that is sent in regions has no gates.
        if row.input_cost == Some(Cost::new(0, 0)) && !is_sent_whole(catalogue, &row.job, id) {
            (row.input_cost, row.best_cost) = (None, None);
        }
        if let Some(rounds) = cut.get(&id)
            && let Some(current) = rounds.current()
        {
            let best =
                (provable.get(&id)).and_then(|it| it.best(|spec| regions.get(&spec.id)?.best_cost));
            let at_home = (row.best_cost).filter(|_| row.diffs_saved > 0 || best.is_none());
            row.best_cost = best.map(|(_, cost)| cost).into_iter().chain(at_home).min();
            (row.input_cost, row.round) = (Some(current.input_cost()), current.number());
            let all = rounds.iter().flat_map(|round| round.regions());
            for id in all.map(|(spec, _)| spec.id).collect::<BTreeSet<_>>() {
                let Some(region) = regions.get(&id) else {
                    continue;
                };
                row.groups.extend(region.groups.iter().cloned());
                row.diffs_saved += region.diffs_saved;
                row.diffs_saved_per_second += region.diffs_saved_per_second;
                row.two_qubit_removed_per_second += region.two_qubit_removed_per_second;
            }
            let searched = current
                .regions()
                .filter_map(|(spec, _)| regions.get(&spec.id));
            row.regions = searched.cloned().collect();
        }
        (row.groups).extend(
            spares
                .remove(&(row.job.clone(), row.name.clone()))
                .unwrap_or_default(),
        );
        row
    };
    circuits.map(row).map(sum_up).collect()
}

/// Whether `group` is known to hold all of a circuit of `job`.
fn is_sent_whole(catalogue: &Catalogue, job: &str, group: GroupId) -> bool {
    let opens_it = |note| match note {
        Announcement::Open(part) => part.circuits.iter().any(|it| it.spec.id == group),
        _ => false,
    };
    job.starts_with(UNSEARCHED_JOB) || Announcement::of(&catalogue.jobs()[job]).any(opens_it)
}

/// A group as its ready replica with the most saved diffs sees it, or else such a replica of a spare. Its best is
/// that of any of them.
fn circuit_row(
    listing: &Listing,
    sources: &Sources,
    nodes: &HashMap<&NodeName, &Samples>,
) -> CircuitRow {
    let replica = |status: &NodeStatus, id| status.group(id).filter(|group| group.ready).copied();
    let ready_of = |group: &GroupSpec| {
        let holders = group.replicas.iter().filter_map(|name| nodes.get(name));
        Vec::from_iter(holders.filter_map(|it| Some((replica(&it.after, group.id)?, it))))
    };
    let ready = ready_of(&listing.spec);
    let spares = sources.spares_of(listing.spec.id);
    let spared = Vec::from_iter(spares.flat_map(|it| ready_of(&it.spec)));
    let serving = || (ready.iter().chain(&spared)).filter(|(group, _)| group.is_serving());
    let foremost = serving().max_by_key(|(group, _)| {
        (
            group.id == listing.spec.id,
            group.stats.saved,
            group.stats.selections,
        )
    });
    let rate = |figure: fn(GroupStatus) -> Option<f64>| {
        foremost.map_or(0.0, |(group, samples)| {
            samples.rate(|status| figure(replica(status, group.id)?))
        })
    };
    let own = GroupRow {
        group: listing.spec.id.to_string(),
        replicas: listing.spec.replicas.clone(),
        ready_replicas: ready.iter().filter(|(it, _)| it.is_caught_up()).count(),
        spare_of: sources
            .original_of(listing.spec.id)
            .map(|it| it.to_string()),
    };
    CircuitRow {
        job: listing.job.clone(),
        name: listing.name.clone(),
        groups: vec![own.clone()],
        own,
        input_cost: foremost.and_then(|(group, _)| group.input_cost),
        best_cost: serving().filter_map(|(group, _)| group.cost()).min(),
        two_qubit_removed_per_second: rate(|group| Some(-group.cost()?.two_qubit as f64)),
        diffs_saved: foremost.map_or(0, |(group, _)| group.stats.saved),
        diffs_saved_per_second: rate(|group| Some(group.stats.saved as f64)),
        round: 0,
        regions: Vec::new(),
    }
}
