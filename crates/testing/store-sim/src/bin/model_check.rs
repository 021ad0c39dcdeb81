//! Explores every state of the model within the given bounds.

use std::fmt::Debug;
use std::hash::Hash;
use std::time::{Duration, Instant};

use clap::Parser;
use regraft_store_sim::model::{Bounds, Reseating, Straggler, Volunteering};
use stateright::{Checker, HasDiscoveries, Model, UniformChooser};

/// Checks saving, catch-up and reading the best, exhaustively.
#[derive(Parser)]
struct Args {
    /// How often a single replica restarts, with or without its disk.
    #[arg(long, default_value_t = 2)]
    restarts: u8,
    /// Let all five restart at once.
    #[arg(long)]
    blackout: bool,
    /// How many acknowledgements arrive late.
    #[arg(long, default_value_t = 1)]
    late: u8,
    /// Leave out most states.
    #[arg(long)]
    quick: bool,
    /// Let replicas go on without one peer.
    #[arg(long)]
    impatient: bool,
    /// Leave out the read of the best.
    #[arg(long)]
    no_read: bool,
    /// How often a seat moves to another node, while its former holder runs on.
    #[arg(long, conflicts_with_all = ["blackout", "late", "no_read"])]
    moves: Option<u8>,
    /// Let a recovery raise every generation.
    #[arg(long, requires = "moves")]
    recovery: bool,
    /// Take random walks for so many seconds, for bounds that are too large to explore.
    #[arg(long)]
    sample: Option<u64>,
    /// Instead: a blackout after the save, with replicas going on stale in any order.
    #[arg(long, exclusive = true)]
    straggler: bool,
    /// Instead: five holders that pass for new disks, and go on from one that volunteers.
    #[arg(long, exclusive = true)]
    volunteers: bool,
}

fn main() -> std::io::Result<()> {
    let args = Args::parse();
    if args.straggler {
        return check(Straggler::default(), None);
    }
    if args.volunteers {
        return check(
            Volunteering {
                restarts: true,
                mistake: None,
            },
            None,
        );
    }
    if let Some(moves) = args.moves {
        let mut bounds = Reseating::default();
        (bounds.moves, bounds.restarts) = (moves, args.restarts);
        (bounds.quick, bounds.impatient) = (args.quick, args.impatient);
        bounds.recovers = args.recovery;
        return check(bounds, args.sample);
    }
    let mut bounds = Bounds::default();
    (bounds.restarts, bounds.blackout, bounds.late_statuses) =
        (args.restarts, args.blackout, args.late);
    (bounds.quick, bounds.impatient) = (args.quick, args.impatient);
    bounds.no_read = args.no_read;
    check(bounds, args.sample)
}

fn check<M>(model: M, sample_s: Option<u64>) -> std::io::Result<()>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let began = Instant::now();
    let threads = std::thread::available_parallelism()?.get();
    let checker = model
        .checker()
        .threads(threads)
        .finish_when(HasDiscoveries::AnyFailures);
    if let Some(seconds) = sample_s {
        let checker = checker.timeout(Duration::from_secs(seconds));
        let checker = checker.spawn_simulation(0, UniformChooser).join();
        println!("{} steps", checker.state_count());
        checker.assert_properties();
        return Ok(());
    }
    let checker = checker.spawn_dfs().join();
    println!(
        "{} states in {:.0} s",
        checker.unique_state_count(),
        began.elapsed().as_secs_f64()
    );
    checker.assert_properties();
    Ok(())
}
