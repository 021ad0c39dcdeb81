//! Work on a circuit from within a task.

/// Work on fewer gates is over before another thread could have taken the task's place.
const LEAST_GATES: usize = 2_000;

/// Does `work` on a circuit of so many `gates`, without holding up other tasks for long.
pub(crate) fn work_on<T>(gates: usize, work: impl FnOnce() -> T) -> T {
    match gates < LEAST_GATES {
        true => work(),
        false => tokio::task::block_in_place(work),
    }
}

/// Likewise, and without waiting for it unless it is over at once.
pub(crate) fn in_background(gates: usize, work: impl FnOnce() + Send + 'static) {
    match gates < LEAST_GATES {
        true => work(),
        false => drop(tokio::task::spawn_blocking(work)),
    }
}
