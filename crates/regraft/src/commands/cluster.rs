//! `regraft cluster`.

mod init;
pub mod leaving;
mod local;
pub mod recover;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use regraft_node::{Client, Cluster, NodeName};

use crate::outlet::Stdout;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start node processes on this machine, or restart the ones that are down
    Up {
        /// How many nodes
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
        nodes: u16,
        /// The folder for the cluster file, the keys and each node's data
        #[arg(long)]
        dir: PathBuf,
        /// Search threads for each node, 0 for none [default: an equal share of the cores]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=1024))]
        threads: Option<u16>,
        /// Put node i in zone i mod N
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
        zones: Option<u16>,
        #[command(flatten)]
        repair: Repair,
    },
    /// Stop the nodes that `cluster up` started, and keep their data
    Down {
        /// The folder that was given to `cluster up`
        #[arg(long)]
        dir: PathBuf,
    },
    /// Write the cluster file and keys for real machines, or add and remove machines
    Init {
        /// One machine a line: HOST[:PORT] [name=NAME] [machine=NAME] [zone=NAME] [store=no] [search=no] [threads=N]
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// The folder for the cluster file and the keys
        #[arg(long)]
        dir: PathBuf,
        /// Accept fewer than three storing machines, although losing those loses what was saved
        #[arg(long)]
        allow_few_hosts: bool,
        #[command(flatten)]
        repair: Repair,
    },
    /// Have a node hand all that it holds to others, and wait until it can be stopped
    Drain {
        /// The node's name, as `status` shows it
        name: NodeName,
        #[command(flatten)]
        target: Target,
    },
    /// Drain a node, running or dead, and take it out of the cluster
    Remove {
        /// The node's name, as `status` shows it
        name: NodeName,
        #[command(flatten)]
        target: Target,
    },
    /// Have control go on after most of its voters are lost for good. They must not be running
    Recover {
        /// If control has a leader, let it admit data folders that it has refused as another history's
        #[arg(long)]
        readmit: bool,
        /// Say what it would drop, and change nothing
        #[arg(long, conflicts_with = "readmit")]
        dry_run: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Delete a job. It can be had back for seven days, unless a disk runs short of room
    Delete {
        /// The job's ID, as `jobs` shows it
        job: String,
        #[command(flatten)]
        target: Target,
    },
    /// Bring back a job that was deleted in the last seven days
    Undelete {
        /// The job's ID
        job: String,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
struct Repair {
    /// How long a node is down before its replicas are copied to others [default: 1m, or as last given]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    repair_after: Option<Duration>,
}

/// The options of a command that is a client of a cluster.
#[derive(clap::Args)]
pub struct Target {
    /// The cluster file, with the folder `keys` beside it
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// How long to keep trying each request
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl Target {
    /// For a command that asks the cluster in a folder, and has no options for that.
    fn of(cluster: &Path) -> Self {
        Self {
            cluster: cluster.to_owned(),
            timeout: Duration::from_secs(5),
        }
    }

    /// Runs `work` with a client of the cluster.
    pub fn run<T>(&self, work: impl AsyncFnOnce(Client) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let cluster = Cluster::load(&self.cluster)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()?;
        let outcome = runtime
            .block_on(async { work(Client::connect(&cluster)?.with_patience(self.timeout)).await });
        runtime.shutdown_background();
        outcome
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.action {
        Action::Up {
            nodes,
            dir,
            threads,
            zones,
            repair,
        } => local::up(
            &dir,
            &local::Plan {
                nodes: nodes.into(),
                threads: threads.map(usize::from),
                zones: zones.map(usize::from),
                repair_after: repair.repair_after,
            },
        )?,
        Action::Down { dir } => local::down(&dir)?,
        Action::Init {
            hosts,
            dir,
            allow_few_hosts,
            repair,
        } => init::init(&hosts, &dir, allow_few_hosts, repair.repair_after)?,
        Action::Drain { name, target } => {
            target.run(async |client| leaving::drain(&client, &name).await)?;
            writeln!(Stdout, "{name} is drained, and can be stopped")?;
        }
        Action::Remove { name, target } => {
            target.run(async |client| leaving::remove(&client, &name).await)?;
            writeln!(Stdout, "removed {name}")?;
        }
        Action::Recover {
            readmit,
            dry_run,
            target,
        } => {
            let outcome =
                target.run(async |client| recover::recover(&client, readmit, dry_run).await)?;
            writeln!(Stdout, "{outcome}")?;
        }
        Action::Delete { job, target } => target.run(async |client| delete(&client, &job).await)?,
        Action::Undelete { job, target } => {
            match target
                .run(async |client| regraft_client::remote::undelete(&client, &job).await)?
            {
                true => writeln!(Stdout, "undeleted job {job}")?,
                false => writeln!(Stdout, "job {job} is not deleted")?,
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn delete(client: &Client, job: &str) -> anyhow::Result<()> {
    regraft_client::remote::delete(client, job).await?;
    writeln!(Stdout, "deleted job {job}")?;
    Ok(())
}
