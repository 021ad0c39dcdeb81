//! Runs many seeds of the cluster's simulation on all cores, or replays one.

use std::fmt;
use std::process::ExitCode;

use clap::Parser;
use regraft_cluster_sim::{Scenario, Tally, simulate, simulate_many};
use regraft_runtime::sync::Mutex;
use tracing::{Event, Subscriber};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Mimalloc's option. The next seed needs all that the last has freed, so none is given back.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// Simulates whole clusters under faults, and checks the promises.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// Run only this seed, and print its faults and its nodes' logs.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["first", "seeds"])]
    replay: Option<u64>,
    /// Which lines a replay prints, such as `info,regraft_worker=trace`. It changes nothing in the run.
    #[arg(
        long,
        value_name = "FILTER",
        default_value = "info",
        requires = "replay"
    )]
    log: String,
    /// Print the hash of each seed's trace.
    #[arg(long)]
    hashes: bool,
}

/// Begins each line with the world's time and the machine.
struct Lines;

impl<S: Subscriber + for<'a> LookupSpan<'a>, N: for<'a> FormatFields<'a> + 'static>
    FormatEvent<S, N> for Lines
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut line: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let seconds = regraft_simulator::elapsed().as_secs_f64();
        let machine = regraft_simulator::machine_name().unwrap_or_default();
        write!(
            line,
            "{seconds:8.3} {machine:8} {:5} ",
            event.metadata().level()
        )?;
        context.format_fields(line.by_ref(), event)?;
        writeln!(line)
    }
}

fn main() -> anyhow::Result<ExitCode> {
    // SAFETY: no other thread has started.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) };
    let mut args = Args::parse();
    if let Some(seed) = args.replay {
        (args.first, args.seeds, args.hashes) = (seed, 1, true);
        let filter = EnvFilter::try_new(format!("turmoil=off,{}", args.log))?;
        let log = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_ansi(false);
        log.event_format(Lines).init();
    }
    let total = Mutex::new(Tally::new());
    simulate_many(args.first..args.first.saturating_add(args.seeds), |seed| {
        let count = |event, times| *total.lock().entry(event).or_default() += times;
        let verdict = simulate(&Scenario::of(seed)).and_then(|outcome| {
            if args.hashes {
                println!("seed {seed} has the trace {:016x}", outcome.trace_hash);
            }
            outcome
                .tally
                .into_iter()
                .for_each(|(event, times)| count(event, times));
            outcome.verdict
        });
        match verdict.inspect_err(|error| eprintln!("{error:#}")) {
            Ok(()) => count("seeds passed".into(), 1),
            Err(_) => count("seeds failed".into(), 1),
        }
    });
    let total = total.into_inner();
    for (event, times) in &total {
        println!("{times:>12}  {event}");
    }
    Ok(ExitCode::from(u8::from(total.contains_key("seeds failed"))))
}
