//! `regraft fetch`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use regraft_client::Standing;

use super::cluster::Target;
use super::optimize::{interrupt_on_signal, sum_up};
use crate::allocator;

#[derive(clap::Args)]
pub struct Args {
    /// The job, as `optimize` and `status` print it
    job: String,
    #[command(flatten)]
    target: Target,
    /// The folder for results, proofs and reports
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Replace what is in DIR, even a cheaper result or a file that regraft did not write
    #[arg(long)]
    force: bool,
    /// Print the report as JSON instead of a summary
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    allocator::unmap_when_freed();
    allocator::spare_address_space();
    allocator::wait_when_refused();
    let standing = Arc::new(Standing::new(Instant::now()));
    args.target.run(async |client| {
        let signals = tokio::spawn(interrupt_on_signal(standing.clone())?);
        let report = (standing.fetch(&client, &args.job, (&args.out, args.force))).await;
        // Here, while signals are still heard.
        sum_up(report, signals.is_finished(), &args.out, args.json)
    })
}
