//! `regraft optimize`.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use regraft_client::{Limit, Options, Salvage, Standing, remote};
use regraft_node::{Client, Cluster};
use regraft_report::Report;
use regraft_rules::RulesChoice;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::batch::{MAX_TIME, RecipeArgs, TermsArgs, parse_time};
use crate::arguments::parse_count;
use crate::signals::{EXIT_INTERRUPTED, interruption};
use crate::watcher::Watcher;
use crate::{allocator, display, exhaustion, outlet};

/// However short the time, loading the files that the options name gets this long.
const LEAST_LOADING_TIME: Duration = Duration::from_secs(2);
const NO_TIME_TO_LOAD: &str =
    "--time ran out before the rule library, the cluster file and the coupling map were loaded";

#[derive(clap::Args)]
pub struct Args {
    /// OpenQASM files, folders of them with their subfolders, or a .toml manifest that gives each its own options
    #[arg(required = true, value_name = "INPUT")]
    inputs: Vec<PathBuf>,
    /// The folder for results, proofs and reports
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When to be done, with reading, checking and writing included
    #[arg(long, default_value = "20m", value_parser = parse_time)]
    time: Duration,
    /// Instead of a time: tries for each circuit, such as 20M, with results that repeat byte for byte
    #[arg(long, value_name = "N", value_parser = parse_count, conflicts_with_all = ["time", "cluster", "regions", "min_gain"])]
    tries: Option<usize>,
    /// Run on the cluster that this file describes
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    terms: TermsArgs,
    /// The cores to use on this machine [default: all]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    #[command(flatten)]
    recipe: RecipeArgs,
    /// Start from the rewrites in this file, and leave the best ones there for the next run
    #[arg(long, value_name = "FILE")]
    rewrites: Option<PathBuf>,
    /// Replace what is in DIR, even a cheaper result or a file that regraft did not write, and do not go on from it
    #[arg(long)]
    force: bool,
    /// Print the report as JSON instead of a summary
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    allocator::unmap_when_freed();
    allocator::wait_when_refused(args.tries.is_none().then(|| Instant::now() + args.time));
    let salvage = Salvage::new(&args.inputs, &args.out, args.force);
    // SAFETY: no thread has been started yet.
    let (_watcher, journal) = unsafe { Watcher::start(salvage, &args.out, args.json) }.unzip();
    let standing = Standing::new(Instant::now()).listed_in(args.terms.job_list.clone());
    run_job(args, standing.recorded_in(journal).into()).inspect_err(|_| exhaustion::end_if_spent())
}

fn run_job(args: Args, standing: Arc<Standing>) -> anyhow::Result<ExitCode> {
    let gauge = regraft_node::memory_limit::Gauge::of_process();
    regraft_diff::spare::follow(move || gauge.spare_bytes());
    if args.tries.is_none() {
        outlet::end_by(Instant::now() + args.time);
    }
    // Even the threads may fail to start. On a cluster `latest` is a job.
    if let Some(from) = &args.recipe.from
        && (args.cluster.is_none() || from.as_os_str() != "latest")
    {
        regraft_client::link_folders(&args.out, from);
    }
    let threads = args.threads.map_or_else(
        || std::thread::available_parallelism().map_or(1, NonZero::get),
        usize::from,
    );
    super::start_pool_of(threads)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.clamp(2, 8))
        .enable_all()
        .build()?;
    start_blocking_thread(&runtime)?;
    let (out, json) = (args.out.clone(), args.json);
    let ended = runtime.block_on(see_through(args, threads, standing));
    // Extractors may still be waiting on its timers. The end of the process stops them.
    std::mem::forget(runtime);
    let (report, is_interrupted) = ended?;
    sum_up(report, is_interrupted, &out, json)
}

/// A runtime panics if it cannot start its first thread for blocking work. Once it has one, further
/// work waits for that instead.
fn start_blocking_thread(runtime: &tokio::runtime::Runtime) -> anyhow::Result<()> {
    let hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(|_| {}));
    let spawn = std::panic::AssertUnwindSafe(|| runtime.spawn_blocking(|| ()));
    let started = std::panic::catch_unwind(spawn);
    std::panic::set_hook(hook);
    Ok(runtime.block_on(started.ok().context("cannot start a thread")?)?)
}

/// Prints how a job or a fetch ended, and returns the exit code for that.
pub fn sum_up(
    report: anyhow::Result<Report>,
    is_interrupted: bool,
    out: &Path,
    json: bool,
) -> anyhow::Result<ExitCode> {
    let code = match report {
        Ok(report) => {
            let code = display::summary(&report, out, json)?;
            // A huge batch's takes a while to free.
            std::mem::forget(report);
            code
        }
        Err(error) if is_interrupted => {
            display::note(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
        Err(error) => return Err(error),
    };
    Ok(match is_interrupted {
        true => ExitCode::from(EXIT_INTERRUPTED),
        false => code,
    })
}

/// Returns the job's outcome, and whether a signal came.
async fn see_through(
    args: Args,
    threads: usize,
    standing: Arc<Standing>,
) -> anyhow::Result<(anyhow::Result<Report>, bool)> {
    let mut signals = tokio::spawn(interrupt_on_signal(standing.clone())?);
    let time = args.tries.is_none().then_some(args.time);
    let terms = args.terms.terms();
    let loading = async {
        // Only a file can stall or be huge. A built-in library is late just if the machine is busy.
        let (recipe, began) = (args.recipe.clone(), Instant::now());
        let builtin = spawn_blocking(move || recipe.builtin_rules()).await?;
        let left = time.unwrap_or(MAX_TIME).saturating_sub(began.elapsed());
        let rest = spawn_blocking(move || load(args, builtin, threads));
        let loaded = timeout(left.max(LEAST_LOADING_TIME), rest).await;
        loaded.ok().context(NO_TIME_TO_LOAD)??
    };
    let (options, cluster) = tokio::select! {
        loaded = loading => loaded?,
        _ = &mut signals => return Ok((Err(anyhow!("interrupted before the job began")), true)),
    };
    let client = cluster.as_ref().map(Client::connect).transpose()?;
    let progress = display::Progress::show(standing.clone(), time);
    let report = match client {
        Some(client) => remote::optimize(&client, (options, terms), standing).await,
        None => regraft_client::optimize(options, standing).await,
    };
    progress.finish();
    Ok((report, signals.is_finished()))
}

/// Reads the files that the options name.
fn load(
    args: Args,
    builtin: Option<RulesChoice>,
    threads: usize,
) -> anyhow::Result<(Options, Option<Cluster>)> {
    let cluster = args.cluster.as_deref().map(Cluster::load).transpose()?;
    let options = Options {
        inputs: args.inputs,
        out: args.out,
        limit: args
            .tries
            .map_or(Limit::Time(args.time), |tries| Limit::Tries(tries as u64)),
        threads,
        recipe: args.recipe.load(builtin)?,
        from: args.recipe.from,
        rewrites: args.rewrites,
        force: args.force,
    };
    Ok((options, cluster))
}

/// Ends once Ctrl-C, a hangup or a scheduler's request to terminate has been passed on to the job.
pub fn interrupt_on_signal(standing: Arc<Standing>) -> std::io::Result<impl Future<Output = ()>> {
    let interruption = interruption()?;
    Ok(async move {
        interruption.await;
        standing.interrupt();
    })
}
