//! A machine, which outlasts the processes that run on it.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::LocalBoxFuture;

use crate::disk::Disk;

/// Names a machine of a [`World`](crate::World).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId(pub(crate) usize);

/// What a machine is like. It may change at any time.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// How many cores it says that it has. Each search runs as if it had one to itself, and other work shares them.
    pub cores: usize,
    /// The speed of a search. A real core makes about 2,000, so this sets what a run costs.
    pub tries_per_ms: u64,
    /// What a core takes for each byte of any work but search. By default that takes no time.
    pub time_a_byte: Duration,
    /// So many threads of other programs share the cores with that work.
    pub busy_loops: usize,
    /// A sync takes any time up to this.
    pub longest_sync: Duration,
    /// While this is set, no sync ends.
    pub is_disk_stalled: bool,
    /// While this is set, each sync fails and saves nothing.
    pub is_disk_failing: bool,
    /// The memory that its process is measured to use.
    pub resident_bytes: u64,
    /// The memory that it has.
    pub limit_bytes: u64,
    /// How far ahead its time of day is.
    pub clock_lead: Duration,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            cores: 1,
            tries_per_ms: 10,
            time_a_byte: Duration::ZERO,
            busy_loops: 0,
            longest_sync: Duration::from_millis(5),
            is_disk_stalled: false,
            is_disk_failing: false,
            resident_bytes: 100 << 20,
            limit_bytes: 4 << 30,
            clock_lead: Duration::ZERO,
        }
    }
}

pub(crate) struct Machine {
    pub id: MachineId,
    pub name: String,
    pub hardware: Cell<Hardware>,
    pub disk: RefCell<Disk>,
    /// The folder that stands for its memory.
    pub memory: PathBuf,
    pub program: Box<dyn Fn(PathBuf) -> LocalBoxFuture<'static, anyhow::Result<()>>>,
    pub is_paused: Cell<bool>,
    /// Without it, nothing answers the packets that are sent to it.
    pub has_power: Cell<bool>,
    /// How its program has ended, until the world has dealt with that.
    pub exit: RefCell<Option<anyhow::Result<()>>>,
}
