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
    let started = rayon::ThreadPoolBuilder::new().build_global();
    anyhow::Context::context(started, "cannot start a thread")
}
