//! A node that is nearly idle gives back its freed memory. A busy one would soon need it again.

use std::time::Duration;

use regraft_runtime::cpu::process_seconds;
use regraft_service::Serving;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::allocator::{NoHugePages, collect, give_back};

/// A node is idle once it has used less than `IDLE_CORES` for so long.
const GAP: Duration = Duration::from_secs(10);
const IDLE_CORES: f64 = 0.1;
/// An idle node looks for work so many times in a gap, so that a job has huge pages from its start.
const LOOKS: u32 = 100;

/// Runs until the node stops.
pub async fn give_back_memory(serving: Serving, others: [Handle; 2]) {
    let (mut is_idle, mut no_huge_pages) = (false, None);
    let mut note = |is_idle: bool| {
        no_huge_pages = (no_huge_pages.take().filter(|_| is_idle))
            .or_else(|| is_idle.then(NoHugePages::begin).flatten());
    };
    loop {
        let (before, looks) = (process_seconds(), if is_idle { LOOKS } else { 1 });
        for _ in 0..looks {
            let before = process_seconds();
            sleep(GAP / looks).await;
            note(has_idled(before, GAP / looks));
        }
        is_idle = has_idled(before, GAP);
        note(is_idle);
        if is_idle {
            collect_on_all_threads(&serving, &others).await;
            give_back();
        }
    }
}

/// Whether the process has done little in the `time` since it had used so many seconds `before`.
fn has_idled(before: f64, time: Duration) -> bool {
    process_seconds() - before < IDLE_CORES * time.as_secs_f64()
}

/// A thread's freed blocks keep their pages until that very thread looks.
async fn collect_on_all_threads(serving: &Serving, others: &[Handle]) {
    const HOLD: Duration = Duration::from_millis(3);

    serving.on_each_thread(collect);
    rayon::spawn_broadcast(|_| collect());
    for runtime in others.iter().chain([&Handle::current()]) {
        for _ in 0..runtime.metrics().num_workers() {
            // Each holds its thread for a moment, so that the next must take another.
            runtime.spawn(async {
                collect();
                std::thread::sleep(HOLD);
            });
        }
    }
    sleep(4 * HOLD).await;
}
