//! The `regraft` program.

// `println!` and `eprintln!` panic on a closed pipe or a full disk. Use `writeln!` or `display::note`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod arguments;
mod commands;
mod display;
mod exhaustion;
mod images;
mod outlet;
mod signals;
mod watcher;
mod whole;
mod wording;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tracing_subscriber::EnvFilter;

use commands::start_pool;
use display::note;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// The exit code for bad usage or input, and for anything else that stops a command.
const EXIT_ERROR: u8 = 2;
/// What a shell reports for a program whose reader has gone, as in `regraft ... | head`.
const EXIT_BROKEN_PIPE: u8 = 141;

/// Cuts the two-qubit gates of quantum circuits, with a checkable proof for every result.
#[derive(Parser)]
#[command(name = "regraft", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Optimise circuits, here or on a cluster
    Optimize(commands::optimize::Args),
    /// Check that a proof leads from an input to an output
    Verify(commands::verify::Args),
    /// Print the steps of one diff of a proof
    Explain(commands::explain::Args),
    /// List what got better or worse between two output folders. Exits with 1 if any circuit is worse or missing
    Compare(commands::compare::Args),
    /// Hand circuits to a cluster, print the job's ID and exit
    Submit(commands::submit::Args),
    /// List a cluster's jobs, or the circuits of one
    Jobs(commands::jobs::ListArgs),
    /// Wait until a job has finished. Exits with 1 if any input has no final result
    Wait(commands::jobs::JobArgs),
    /// Finish a job now, and keep its results
    Stop(commands::jobs::JobArgs),
    /// Check and write a job's results, or its best so far
    Fetch(commands::fetch::Args),
    /// Set up, start or stop a cluster
    Cluster(commands::cluster::Args),
    /// Run one node of a cluster
    Node(commands::node::Args),
    /// Show a cluster's nodes, circuits, costs and rates
    Status(commands::status::Args),
    /// Save and read diffs directly
    Store(commands::store::Args),
    /// Generate, import or check a rule library
    Rules(commands::rules::Args),
    /// Write seeded synthetic circuits
    Generate(commands::generate::Args),
    /// Print a completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    allocator::heed_address_limit();
    images::set_builtin();
    let cli = Cli::parse();
    let shown = match cli.command {
        Command::Node(_) => "warn,openraft=off,events=info",
        _ => "warn,openraft=off",
    };
    let filter = EnvFilter::try_from_env("REGRAFT_LOG").unwrap_or_else(|_| EnvFilter::new(shown));
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| outlet::Log)
        .with_ansi(io::stderr().is_terminal());
    match matches!(cli.command, Command::Node(_)) || std::env::var_os("REGRAFT_LOG").is_some() {
        true => log.init(),
        false => log.event_format(wording::ForPeople).init(),
    }
    std::panic::set_hook(Box::new(report_panic));
    let outcome = match cli.command {
        Command::Optimize(args) => commands::optimize::run(args),
        Command::Verify(args) => commands::verify::run(args),
        Command::Explain(args) => start_pool().and_then(|()| commands::explain::run(args)),
        Command::Compare(args) => commands::compare::run(args),
        Command::Submit(args) => start_pool().and_then(|()| commands::submit::run(args)),
        Command::Jobs(args) => commands::jobs::list(args),
        Command::Wait(args) => commands::jobs::wait(args),
        Command::Stop(args) => commands::jobs::stop(args),
        Command::Fetch(args) => commands::fetch::run(args),
        Command::Cluster(args) => commands::cluster::run(args),
        Command::Node(args) => {
            allocator::hoard_nothing();
            start_pool().and_then(|()| commands::node::run(args))
        }
        Command::Status(args) => commands::status::run(args),
        Command::Store(args) => commands::store::run(args),
        Command::Rules(args) => commands::rules::run(args),
        Command::Generate(args) => start_pool().and_then(|()| commands::generate::run(args)),
        Command::Completions { shell } => completions(shell),
    };
    let code = outcome.unwrap_or_else(|error| {
        if is_closed_output(&error) {
            return ExitCode::from(EXIT_BROKEN_PIPE);
        }
        note(format_args!("error: {error:#}"));
        ExitCode::from(EXIT_ERROR)
    });
    outlet::flush();
    code
}

/// The usual report would wait for the reader of standard error.
fn report_panic(panic: &std::panic::PanicHookInfo<'_>) {
    let (thread, trace) = (std::thread::current(), Backtrace::capture());
    note(format_args!(
        "thread '{}' {panic}",
        thread.name().unwrap_or("<unnamed>")
    ));
    if trace.status() == BacktraceStatus::Captured {
        note(format_args!("{trace}"));
    }
    outlet::flush();
}

fn completions(shell: clap_complete::Shell) -> anyhow::Result<ExitCode> {
    // The generator panics if a write fails.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "regraft", &mut script);
    outlet::Stdout.write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}

/// Errors of files and sockets come with a context, so a bare one is from standard output.
fn is_closed_output(error: &anyhow::Error) -> bool {
    let outermost = error.chain().next().and_then(|cause| cause.downcast_ref());
    outermost.is_some_and(|cause: &io::Error| cause.kind() == io::ErrorKind::BrokenPipe)
}
