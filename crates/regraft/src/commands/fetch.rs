//! `regraft fetch`.

use std::path::PathBuf;
use std::process::ExitCode;

use super::cluster::Target;
use crate::display;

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
    let report = args
        .target
        .run(async |client| regraft_job::fetch(&client, &args.job, &args.out, args.force).await)?;
    display::summary(&report, &args.out, args.json)
}
