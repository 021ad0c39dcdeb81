//! A worker: one thread that leases tiles, searches them and publishes what it finds.

mod board;
mod choice;
mod circuit;
pub(crate) mod cycle;
#[cfg(test)]
mod fixture;
mod holding;
mod orphans;
mod outbox;
mod pool;
mod relief;
mod run;
mod scheduler;
mod season;
mod shortlist;
mod starts;
mod thread;
mod wards;

use std::sync::Arc;

use anyhow::Context;
use regraft_node::Host;

#[cfg(test)]
pub(crate) use self::outbox::load;
pub(crate) use self::pool::WorkerPool;
use crate::stewards::Stewards;

/// Starts `threads` workers, which take part in every job that `host` hears of.
pub(crate) fn start(
    host: &Host,
    stewards: Arc<Stewards>,
    threads: usize,
) -> anyhow::Result<Arc<WorkerPool>> {
    let pool = WorkerPool::new(host, stewards, threads);
    for number in 0..threads {
        thread::spawn(&pool, format!("{}/{number}", host.name()), None)
            .with_context(|| format!("cannot start {threads} search threads"))?;
    }
    Ok(pool)
}
