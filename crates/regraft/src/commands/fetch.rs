//! `regraft fetch`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use regraft_client::{JobFiles, Salvage, Standing, remote};

use super::cluster::Target;
use super::optimize::{interrupt_on_signal, sum_up};
use crate::arguments::read_coupling;
use crate::watcher::Watcher;
use crate::{allocator, exhaustion};

#[derive(clap::Args)]
pub struct Args {
    /// The job, as `submit`, `optimize` and `jobs` print it
    job: String,
    #[command(flatten)]
    target: Target,
    /// The folder for results, proofs and reports
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The job's input files, or folders of them, to check it against. A job of a release before 0.2.0
    /// needs them
    #[arg(long, value_name = "INPUT", num_args = 1..)]
    inputs: Vec<PathBuf>,
    /// With --inputs: what `optimize` was given. Such a job needs it if it kept a circuit on its pairs
    #[arg(long, value_name = "FILE|input|all|auto", requires = "inputs")]
    coupling: Option<PathBuf>,
    /// Replace what is in DIR, even a cheaper result or a file that regraft did not write
    #[arg(long)]
    force: bool,
    /// Print the report as JSON instead of a summary
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    allocator::unmap_when_freed();
    allocator::wait_when_refused(None);
    let salvage = Salvage::new(&[], &args.out, args.force);
    // SAFETY: no thread has been started yet.
    let (_watcher, journal) = unsafe { Watcher::start(salvage, &args.out, args.json) }.unzip();
    let standing = Standing::new(Instant::now()).recorded_in(journal);
    fetch(args, standing.into()).inspect_err(|_| exhaustion::end_if_spent())
}

fn fetch(args: Args, standing: Arc<Standing>) -> anyhow::Result<ExitCode> {
    super::start_pool()?;
    let files = JobFiles {
        inputs: args.inputs,
        coupling: args.coupling.as_deref().map(read_coupling).transpose()?,
    };
    args.target.run(async |client| {
        let signals = tokio::spawn(interrupt_on_signal(standing.clone())?);
        let report = remote::fetch(
            &client,
            &args.job,
            &files,
            (&args.out, args.force),
            standing,
        )
        .await;
        // Here, while signals are still heard.
        sum_up(report, signals.is_finished(), &args.out, args.json)
    })
}
