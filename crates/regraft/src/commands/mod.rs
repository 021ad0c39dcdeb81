//! One module for each subcommand.

mod batch;
pub mod cluster;
pub mod compare;
pub mod explain;
pub mod fetch;
pub mod generate;
pub mod jobs;
pub mod node;
pub mod optimize;
pub mod rules;
pub mod status;
pub mod store;
pub mod submit;
pub mod verify;

/// Starts the threads that parallel work runs on. Left to its first use, a failure is a panic, then
/// and at every later use.
pub fn start_pool() -> anyhow::Result<()> {
    let asked = std::env::var("RAYON_NUM_THREADS").ok();
    let asked = asked.and_then(|it| it.parse().ok()).filter(|&it| it > 0);
    start_pool_of(asked.unwrap_or_else(regraft_runtime::cpu::cores))
}

/// The same with so many `threads`. Their stacks count against a limit on mapped memory, so a low one
/// allows fewer.
fn start_pool_of(threads: usize) -> anyhow::Result<()> {
    const MAPPED_BYTES_PER_THREAD: u64 = 32 << 20;
    let fitting = regraft_node::memory_limit::mapped_bytes()
        .map_or(threads, |it| (it / MAPPED_BYTES_PER_THREAD).max(1) as usize);
    let builder = rayon::ThreadPoolBuilder::new().num_threads(threads.min(fitting));
    anyhow::Context::context(builder.build_global(), "cannot start a thread")
}
