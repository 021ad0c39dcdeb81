//! Work on a circuit from within a task.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use regraft_runtime::task::{JoinSet, block_in_place, spawn_blocking};

/// Work on fewer gates is over before another thread could have taken the task's place.
const LEAST_GATES: usize = 2_000;

/// Set while a client is near its limit on memory. The stacks of further threads would take the room
/// that it has kept for its results.
pub static SPARES_THREADS: AtomicBool = AtomicBool::new(false);

fn is_done_in_place(gates: usize) -> bool {
    gates < LEAST_GATES || SPARES_THREADS.load(Relaxed)
}

/// Does `work` on a circuit of so many `gates`, without holding up other tasks for long.
pub fn work_on<T>(gates: usize, work: impl FnOnce() -> T) -> T {
    match is_done_in_place(gates) {
        true => work(),
        false => block_in_place(work),
    }
}

/// Likewise, and without waiting for it unless it is over at once.
pub fn in_background(gates: usize, work: impl FnOnce() + Send + 'static) {
    match is_done_in_place(gates) {
        true => work(),
        false => drop(spawn_blocking(work)),
    }
}

/// Runs each of `all` in a task of its own, so that one that computes holds up no other. Returns their
/// outputs in order.
pub(crate) async fn side_by_side<T: Send + 'static>(
    all: Vec<impl Future<Output = T> + Send + 'static>,
) -> Vec<T> {
    let numbered = all.into_iter().enumerate();
    let tasks = JoinSet::from_iter(
        numbered.map(|(place, it)| futures_util::FutureExt::map(it, move |it| (place, it))),
    );
    let mut outputs = tasks.join_all().await;
    outputs.sort_by_key(|&(place, _)| place);
    outputs.into_iter().map(|(_, output)| output).collect()
}
