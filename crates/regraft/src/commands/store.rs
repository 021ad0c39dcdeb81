//! `regraft store`: one circuit's replicas, without a job around them. All output is JSON lines.

mod export;
mod lines;
mod read;
mod save;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use regraft_client::bytes_of;
use regraft_client::remote::Named;
use regraft_diff::root_id;
use regraft_node::{Client, Error, GroupSpec, NodeName, replica_bytes};
use regraft_qasm::{Program, read_input};
use regraft_rules::Library;
use regraft_store::{GroupId, Input};
use serde_json::{Value, json};

use super::cluster::Target;
use crate::arguments::read_program;
use crate::outlet::Stdout;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Save a circuit as a new group, which no worker searches
    Create {
        /// An OpenQASM file
        input: PathBuf,
        #[command(flatten)]
        rules: Rules,
        #[command(flatten)]
        target: Target,
    },
    /// Print a circuit's gates with their IDs; needs no cluster
    Gates {
        /// An OpenQASM file
        input: PathBuf,
        #[command(flatten)]
        rules: Rules,
    },
    /// Print the IDs of the diffs and selections on standard input; needs no cluster
    Id(Rules),
    /// Save the diffs and selections on standard input, and print each acknowledgement
    Save {
        #[command(flatten)]
        group: Group,
        /// Send each line once, to this replica only
        #[arg(long, value_name = "NAME")]
        node: Option<NodeName>,
        #[command(flatten)]
        rules: Rules,
    },
    /// List the saved diffs that one replica shows, each after its parents
    Contents(OneReplica),
    /// Print one replica's merge results
    Merges(OneReplica),
    /// Print the digest of what one replica shows
    Digest(OneReplica),
    /// Read the best selection from a majority
    Best {
        #[command(flatten)]
        group: Group,
        /// Read again at this interval until interrupted
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        every: Option<std::time::Duration>,
    },
    /// Write the best selection's circuit and proof, for `verify`
    Export {
        #[command(flatten)]
        group: Group,
        #[command(flatten)]
        files: export::Files,
        #[command(flatten)]
        rules: Rules,
    },
}

#[derive(clap::Args)]
struct Rules {
    /// The group's rule library [default: the built-in one]
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
}

impl Rules {
    fn load(&self) -> anyhow::Result<std::sync::Arc<Library>> {
        Ok(Library::resolve(self.rules.as_deref())?)
    }
}

#[derive(clap::Args)]
struct Group {
    /// A group's ID, or ID@NODE,NODE,... as `store create` prints it, which needs no control
    group: String,
    #[command(flatten)]
    target: Target,
}

impl Group {
    fn run<T>(
        &self,
        work: impl AsyncFnOnce(Client, Named) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.target.run(async |client| {
            let named = self.named(&client).await?;
            work(client, named).await
        })
    }

    async fn spec(&self, client: &Client) -> anyhow::Result<GroupSpec> {
        match self.named(client).await? {
            Named::Group(spec) => Ok(spec),
            Named::Cut(..) => bail!(
                "{} is a circuit that is cut into regions: give one of those",
                self.group
            ),
        }
    }

    async fn named(&self, client: &Client) -> anyhow::Result<Named> {
        (self.resolve(client).await).with_context(|| format!("group {:?}", self.group))
    }

    async fn resolve(&self, client: &Client) -> anyhow::Result<Named> {
        if let Some((id, names)) = self.group.split_once('@') {
            let replicas = names
                .split(',')
                .map(str::parse)
                .collect::<Result<_, String>>();
            let spec = GroupSpec {
                id: id.parse()?,
                replicas: replicas.map_err(anyhow::Error::msg)?,
            };
            ensure!(
                spec.is_valid(),
                "a group has one to five replicas, on different nodes"
            );
            return Ok(Named::Group(spec));
        }
        Ok(Named::find(client, self.group.parse()?).await?)
    }
}

#[derive(clap::Args)]
struct OneReplica {
    #[command(flatten)]
    group: Group,
    /// The replica's node
    #[arg(long, value_name = "NAME")]
    node: NodeName,
}

impl OneReplica {
    fn run(
        &self,
        read: impl AsyncFnOnce(&Client, &NodeName, GroupId) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Self { group, node } = self;
        group.target.run(async |client| {
            client.reach(node).await;
            read(&client, node, group.spec(&client).await?.id).await
        })
    }
}

/// Exits with 1 if the cluster refused a request or could not be reached, or if an export is a step back.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut code = ExitCode::SUCCESS;
    let outcome = match args.action {
        Action::Create {
            input,
            rules,
            target,
        } => create(&input, &*rules.load()?, &target),
        Action::Gates { input, rules } => gates(&input, &*rules.load()?),
        Action::Id(rules) => return save::name(&*rules.load()?),
        Action::Save { group, node, rules } => {
            let library = rules.load()?;
            return group.target.run(async |client| {
                if let Some(node) = &node {
                    client.reach(node).await;
                }
                save::save(&client, &group, node.as_ref(), library).await
            });
        }
        Action::Contents(one) => one.run(read::contents),
        Action::Merges(one) => one.run(read::merges),
        Action::Digest(one) => one.run(read::digest),
        Action::Best { group, every } => {
            group.run(async |client, named| read::best(&client, named, every).await)
        }
        Action::Export {
            group,
            files,
            rules,
        } => {
            let export = async |client, named| {
                code = export::export(&client, named, &files, rules.rules.as_deref()).await?;
                Ok(())
            };
            group.run(export)
        }
    };
    match outcome.map_err(anyhow::Error::downcast::<Error>) {
        Ok(()) => Ok(code),
        Err(Ok(error)) => print(&failure(&error)).map(|()| ExitCode::FAILURE),
        Err(Err(other)) => Err(other),
    }
}

fn create(path: &Path, library: &Library, target: &Target) -> anyhow::Result<()> {
    super::start_pool()?;
    let read = read_input(&bytes_of(path)?, library.gate_set());
    let Program { circuit, frame } = read.with_context(|| path.display().to_string())?;
    let mut frame_bytes = Vec::new();
    frame.encode(&mut frame_bytes);
    let input = Input {
        library,
        circuit: &circuit,
        frame: &frame_bytes,
        coupling: None,
    };
    let (id, batches) = input.pack(rand::random());
    let job = format!("store-{}", &id.to_string()[..24]);
    let spec = target.run(async |client| {
        let (name, bytes) = (
            path.file_stem().unwrap_or_default().to_string_lossy(),
            replica_bytes(&circuit),
        );
        let spec = client.found_bare((&job, &name), id, bytes).await?;
        client.save_input(&spec, batches).await?;
        client.attest(id, None).await?;
        Ok(spec)
    })?;
    let names: Vec<_> = spec.replicas.iter().map(NodeName::as_str).collect();
    print(&json!({
        "group": format!("{id}@{}", names.join(",")),
        "job": job,
        "replicas": names,
        "root": root_id(&circuit, library.id()).to_string(),
        "cost": library.gate_set().cost_of(&circuit),
    }))
}

fn gates(path: &Path, library: &Library) -> anyhow::Result<()> {
    super::start_pool()?;
    let circuit = read_program(path, library)?.0.circuit;
    let (root, kinds) = (root_id(&circuit, library.id()), library.gate_set());
    let listed = circuit
        .gates
        .iter()
        .enumerate()
        .filter(|(_, gate)| gate.op.kind.is_gate());
    for (index, gate) in listed {
        let angle = kinds
            .has_angle(gate.op.kind)
            .then(|| gate.op.angle.to_string());
        print(
            &json!({"id": format!("{root}:{index}"), "gate": kinds.name(gate.op.kind), "wires": gate.wires(), "angle": angle}),
        )?;
    }
    Ok(())
}

/// The line that says why the cluster did not carry out a request.
fn failure(error: &Error) -> Value {
    use regraft_node::Error::{
        Absent, Control, Deleted, Hidden, Protocol, Refused, Stopped, TimedOut, Unreachable,
    };
    use regraft_store::Refusal;

    let status = match error {
        Refused(Refusal::Invalid(_)) | Protocol(_) => "invalid",
        Refused(Refusal::Missing(_)) => "missing",
        Refused(Refusal::Busy) => "busy",
        Control(_) if error.lacks_memory() => "busy",
        Refused(Refusal::Unknown | Refusal::NoQuorum)
        | Control(_)
        | Unreachable { .. }
        | Stopped { .. }
        | Absent { .. }
        | Hidden
        | TimedOut => "unknown",
        Refused(Refusal::Halted) => "ended",
        Deleted => "deleted",
    };
    json!({"status": status, "error": error.to_string()})
}

fn print(line: &Value) -> anyhow::Result<()> {
    Ok(Stdout.write_all(format!("{line}\n").as_bytes())?)
}
