//! What a node asks of its machine: the time, tasks, threads, connections, syncs and random numbers.
//!
//! Each item does what its namesake in `std`, `tokio`, `parking_lot` or `rand` does. But on a thread
//! that has a [`Simulator`](simulator::Simulator), that answers instead. So the program that is shipped
//! also runs, unchanged, as one node of a simulated cluster which a seed replays.
//!
//! ```text
//! host, stewards, workers ──▶ this crate ──┬─▶ the operating system
//!                                          └─▶ a simulator, if the thread has one
//! ```
//!
//! A crate whose code runs in a node links its `clippy.toml` to this crate's `seams.toml`, which makes
//! it an error to go round this one. Tokio's timers and channels need no seam, and nor does any call to the file
//! system but those in [`fs`].

pub mod collections;
pub mod cpu;
pub mod fs;
pub mod lag;
pub mod memory;
pub mod net;
pub mod random;
pub mod simulator;
pub mod sync;
pub mod task;
pub mod thread;
pub mod time;
