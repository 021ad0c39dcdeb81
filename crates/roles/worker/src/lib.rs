//! A worker: one thread that leases tiles, searches them and publishes what it finds.

#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod board;
mod choice;
mod circuit;
#[cfg(test)]
mod crowd;
mod cycle;
mod extra_worker;
#[cfg(test)]
mod fixture;
mod holding;
mod job;
mod outbox;
mod pool;
mod priorities;
mod reserve;
mod run;
mod scheduler;
mod search_counts;
mod search_period;
mod shortlist;
mod thread;
mod wards;

use std::sync::Arc;

use anyhow::Context;
use regraft_node::Host;

use regraft_steward::Stewards;

pub use self::pool::WorkerPool;

/// Starts `threads` workers, which take part in the jobs that they [hear](WorkerPool::hear) of.
pub fn start(
    host: &Host,
    stewards: Arc<Stewards>,
    threads: usize,
) -> anyhow::Result<Arc<WorkerPool>> {
    let pool = WorkerPool::new(host, stewards, threads);
    pool.start();
    for number in 0..threads {
        thread::spawn(&pool, format!("{}/{number}", host.name()), None)
            .with_context(|| format!("cannot start {threads} search threads"))?;
    }
    Ok(pool)
}
