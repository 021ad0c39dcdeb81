//! `regraft optimize`.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use regraft_client::{LayoutChoice, Limit, Options, Place, Salvage, Standing, Syndromes};
use regraft_node::Cluster;
use regraft_report::Report;
use regraft_rules::RulesChoice;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::arguments::{layout_parser, parse_count, read_coupling};
use crate::signals::{EXIT_INTERRUPTED, interruption};
use crate::watcher::Watcher;
use crate::{allocator, display, exhaustion, images, outlet};

/// However short the time, loading the files that the options name gets this long.
const LEAST_LOADING_TIME: Duration = Duration::from_secs(2);
const NO_TIME_TO_LOAD: &str =
    "--time ran out before the rule library, the cluster file and the coupling map were loaded";
const MAX_TIME: Duration = Duration::from_secs(30 * 24 * 3_600);

#[derive(clap::Args)]
pub struct Args {
    /// OpenQASM files, or folders of them
    #[arg(required = true, value_name = "INPUT")]
    inputs: Vec<PathBuf>,
    /// The folder for results, proofs and reports
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When to be done, with reading, checking and writing included
    #[arg(long, default_value = "20m", value_parser = parse_time)]
    time: Duration,
    /// Instead of a time: tries for each circuit, such as 20M, with results that repeat byte for byte
    #[arg(long, value_name = "N", value_parser = parse_count, conflicts_with_all = ["time", "cluster"])]
    tries: Option<usize>,
    /// A rule library: a file, or the name of a built-in one. With `auto`, a circuit in a device's gates
    /// comes back in them, and none comes back worse than it was written
    #[arg(long, value_name = "FILE|NAME|auto", default_value = "auto")]
    rules: PathBuf,
    /// Run on the cluster that this file describes
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Append the job's ID to this file before the job begins, for a later `fetch` or `cluster delete`
    #[arg(long, value_name = "FILE", requires = "cluster")]
    job_list: Option<PathBuf>,
    /// The cores to use on this machine [default: all]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Seeds the search
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// The qubit pairs that gates may act on: those in a file, those that each `input` uses, or `all`.
    /// With `auto`, an input that may be routed stays on its own pairs
    #[arg(long, value_name = "FILE|input|all|auto", default_value = "auto")]
    coupling: PathBuf,
    /// Whether each qubit starts and ends where it did. With `free` a circuit is placed and routed on
    /// the map, and may end in a permutation; the report has its layout
    #[arg(long, value_name = "keep|free", default_value = "keep", value_parser = layout_parser())]
    layout: LayoutChoice,
    /// Whether syndrome extraction keeps its two-qubit gates in their order. With `free` they are
    /// optimised like any others, and a code may lose its distance
    #[arg(long, value_name = "keep|free", default_value = "keep", value_parser = syndromes_parser())]
    syndromes: Syndromes,
    /// Go on from the results in this earlier output folder, as far as they hold for the new inputs.
    /// Circuits are matched by content
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    /// Start from the rewrites in this file, and leave the best ones there for the next run
    #[arg(long, value_name = "FILE")]
    rewrites: Option<PathBuf>,
    /// Cut each circuit into this many regions; 1 leaves it whole [default: where that pays]
    #[arg(long, value_name = "N", conflicts_with = "tries", value_parser = clap::value_parser!(u32).range(1..=1024))]
    regions: Option<u32>,
    /// Replace what is in DIR, even a cheaper result or a file that regraft did not write, and do not go on from it
    #[arg(long)]
    force: bool,
    /// Print the report as JSON instead of a summary
    #[arg(long)]
    json: bool,
}

fn syndromes_parser() -> impl TypedValueParser<Value = Syndromes> {
    PossibleValuesParser::new(["keep", "free"]).map(|word| match &*word {
        "free" => Syndromes::Free,
        _ => Syndromes::Keep,
    })
}

fn parse_time(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text)
        .map_err(|error| format!("{error}; write a time such as 30s or 20m"))?;
    (time <= MAX_TIME)
        .then_some(time)
        .ok_or_else(|| "the limit is 30 days".into())
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    allocator::unmap_when_freed();
    allocator::wait_when_refused(args.tries.is_none().then(|| Instant::now() + args.time));
    let standing = Standing::new(Instant::now()).listed_in(args.job_list.clone());
    let salvage = Salvage::new(&args.inputs, &args.out, args.force);
    // SAFETY: no thread has been started yet.
    let (_watcher, journal) = unsafe { Watcher::start(salvage, &args.out, args.json) }.unzip();
    run_job(args, standing.journaled_in(journal).into()).inspect_err(|_| exhaustion::end_if_spent())
}

fn run_job(args: Args, standing: Arc<Standing>) -> anyhow::Result<ExitCode> {
    let gauge = regraft_node::memory_limit::Gauge::of_process();
    regraft_diff::spare::follow(move || gauge.spare_bytes());
    if args.tries.is_none() {
        outlet::end_by(Instant::now() + args.time);
    }
    let threads = args.threads.map_or_else(
        || std::thread::available_parallelism().map_or(1, NonZero::get),
        usize::from,
    );
    rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .build_global()?;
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
    let loading = async {
        // Only a file can stall or be huge. A built-in library is late just if the machine is busy.
        let (rules, began) = (args.rules.clone(), Instant::now());
        let builtin = spawn_blocking(move || RulesChoice::builtin_with_lemmas(&rules)).await?;
        let left = time.unwrap_or(MAX_TIME).saturating_sub(began.elapsed());
        let rest = spawn_blocking(move || load(args, builtin, threads));
        let loaded = timeout(left.max(LEAST_LOADING_TIME), rest).await;
        loaded.ok().context(NO_TIME_TO_LOAD)??
    };
    let options = tokio::select! {
        loaded = loading => loaded?,
        _ = &mut signals => return Ok((Err(anyhow!("interrupted before the job began")), true)),
    };
    let progress = display::Progress::show(standing.clone(), time);
    let report = regraft_client::optimize(options, standing).await;
    progress.finish();
    Ok((report, signals.is_finished()))
}

/// Reads the files that the options name.
fn load(args: Args, builtin: Option<RulesChoice>, threads: usize) -> anyhow::Result<Options> {
    if let Some(from) = &args.from {
        regraft_client::link_folders(&args.out, from);
    }
    let rules = match builtin {
        Some(rules) => rules,
        None => RulesChoice::Named(images::load(&args.rules)?),
    };
    let options = Options {
        inputs: args.inputs,
        out: args.out,
        rules,
        place: match &args.cluster {
            Some(path) => Place::Cluster(Box::new(Cluster::load(path)?)),
            None => Place::Here,
        },
        limit: args
            .tries
            .map_or(Limit::Time(args.time), |tries| Limit::Tries(tries as u64)),
        threads,
        seed: args.seed,
        coupling: read_coupling(&args.coupling)?,
        layout: args.layout,
        syndromes: args.syndromes,
        from: args.from,
        rewrites: args.rewrites,
        force: args.force,
        regions: args.regions,
    };
    if let RulesChoice::Named(library) = &options.rules
        && let stages_off = library.stages_off()
        && !stages_off.is_empty()
    {
        let stages = super::rules::list_stages_off(&stages_off);
        display::note(format_args!(
            "warning: the library cannot support the whole search\n{}",
            stages.trim_end()
        ));
    }
    Ok(options)
}

/// Ends once Ctrl-C, a hangup or a scheduler's request to terminate has been passed on to the job.
pub fn interrupt_on_signal(standing: Arc<Standing>) -> std::io::Result<impl Future<Output = ()>> {
    let interruption = interruption()?;
    Ok(async move {
        interruption.await;
        standing.interrupt();
    })
}
