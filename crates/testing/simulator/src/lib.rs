//! Simulated machines, with threads, disks and a network, which one seed replays.
//!
//! A [`World`] runs any program that is written against `regraft_runtime`, once on each machine, all on
//! the calling thread. It knows nothing of what they do.
//!
//! | Part | How it is simulated |
//! |---|---|
//! | Tasks, timers | One tokio runtime with a paused clock, in steps of 1 ms. Each process has its own set of tasks. |
//! | Connections | As packets in memory, which a link delays, holds or loses |
//! | Threads | As coroutines, which give way where they wait, sync or search |
//! | Files | In a real folder, beside a record of what has been synced |
//!
//! A replay is exact only in a build with `--cfg tokio_unstable`, which lets a world seed `select!`.

mod connection;
mod disk;
mod machine;
mod network;
mod process;
mod seams;
mod state;
mod threads;
mod world;

pub use disk::Image;
pub use machine::{Hardware, MachineId};
pub use process::machine_name;
pub use state::{elapsed, record, synced_copies};
pub use world::{Cut, World};
