//! `regraft cluster init`.

mod edits;
mod machines;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use regraft_node::{Client, Cluster, NodeName, storing_machines};
use regraft_store::{MAX_REPLICAS, SAVED_COPIES};

use super::{Target, leaving};
use crate::display::note;
use crate::outlet::Stdout;

/// Writes the cluster of the file `hosts` into `dir`.
pub fn init(
    hosts: &Path,
    dir: &Path,
    allow_few_hosts: bool,
    repair_after: Option<Duration>,
) -> anyhow::Result<()> {
    let name = || hosts.display().to_string();
    let text = std::fs::read_to_string(hosts).with_context(name)?;
    let mut members = machines::parse(&text).with_context(name)?;
    let listed_machines = storing_machines(&members);
    let old = Cluster::in_folder(dir)?;
    if let Some(old) = &old {
        edits::keep(dir, old, &mut members)?;
    }
    let machines = storing_machines(&members);
    ensure!(
        allow_few_hosts || machines >= SAVED_COPIES || listed_machines < SAVED_COPIES,
        "{} gives storing nodes on {listed_machines} machines, but {} keeps settings that leave \
         {machines}, and a save needs {SAVED_COPIES}. Edit that file for the nodes noted above, \
         and run this again",
        name(),
        Cluster::file_in(dir).display()
    );
    ensure!(
        allow_few_hosts || machines >= SAVED_COPIES,
        "{}: the storing nodes are on {machines} machine(s), and a save needs {SAVED_COPIES} so that \
         it survives the loss of any two. Add machines, or give --allow-few-hosts to accept that \
         losing {machines} disk(s) loses saved work",
        name()
    );
    let cluster = Cluster::plan(dir, members, allow_few_hosts)?.repairing_after(repair_after);
    if let Some(old) = &old {
        let names = old.members().iter().map(|it| &it.name);
        let dropped = Vec::from_iter(names.filter(|it| cluster.member(it).is_none()));
        if !dropped.is_empty() {
            Target::of(old.path()).run(async |client| remove_if_empty(&client, &dropped).await)?;
        }
    }
    cluster.write()?;
    edits::record(dir, &text)?;
    warn_if_few_replicas(&cluster);
    let storing = cluster.members().iter().filter(|member| member.store);
    writeln!(
        Stdout,
        "wrote {}: {} nodes, of which {} store\n\
         copy it and the folder `keys` to each machine, and start `regraft node` there",
        cluster.path().display(),
        cluster.members().len(),
        storing.count()
    )?;
    Ok(())
}

/// Takes the `dropped` nodes out of the running cluster. It fails, and changes nothing, if one may hold a job.
async fn remove_if_empty(client: &Client, dropped: &[&NodeName]) -> anyhow::Result<()> {
    let overview = match leaving::overview(client).await {
        Err(_) if is_unfounded(client).await => return Ok(()),
        overview => overview.with_context(|| {
            format!(
                "cannot tell whether {} holds kept jobs, so it cannot be removed",
                dropped[0]
            )
        })?,
    };
    let members = Vec::from_iter(
        dropped
            .iter()
            .filter_map(|it| Some((it, leaving::member(&overview, it)?.0))),
    );
    for (name, id) in &members {
        ensure!(
            !overview.seats.contains_key(id),
            "{name} cannot be removed, since it holds part of these jobs: {}. Run `cluster remove {name}` \
             first, or give its replacement name={name}",
            tokio::time::timeout(client.patience(), jobs_on(client, name)).await??
        );
    }
    for (name, _) in members {
        leaving::remove(client, name).await?;
    }
    Ok(())
}

/// Whether nodes run, and none of them has joined a cluster or holds anything.
async fn is_unfounded(client: &Client) -> bool {
    let nodes = client.possible_nodes().await;
    let statuses = join_all(nodes.keys().map(|it| client.status(it))).await;
    let mut answers = statuses.iter().flatten().peekable();
    answers.peek().is_some()
        && answers.all(|it| !it.joined && it.control.committed.is_none() && it.groups.is_empty())
}

async fn jobs_on(client: &Client, node: &NodeName) -> anyhow::Result<String> {
    let mut ids = BTreeSet::new();
    for job in client.control().jobs().await? {
        let groups = client.control().groups(job.key).await?;
        if groups
            .iter()
            .flat_map(|it| &it.seats)
            .any(|it| it.name == node.as_str())
        {
            ids.insert(job.submission.id.escape_debug().to_string());
        }
    }
    Ok(Vec::from_iter(ids).join(", "))
}

/// Says so if the cluster would not go on saving without two of its machines.
pub fn warn_if_few_replicas(cluster: &Cluster) {
    let machines = storing_machines(cluster.members());
    match machines.checked_sub(SAVED_COPIES) {
        None => note(format_args!(
            "note: the cluster stores on {machines} machine(s): it stops saving when one is down, \
             and losing {machines} disk(s) loses saved work"
        )),
        Some(spare) if machines < MAX_REPLICAS => note(format_args!(
            "note: the cluster stores on {machines} machines, and goes on saving with {spare} down; \
             on {MAX_REPLICAS} it would with 2 down"
        )),
        Some(_) => {}
    }
}
