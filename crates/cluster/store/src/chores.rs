//! Slow calls to the file system that no replica should wait for, on one thread of the process.

use std::fs::File;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock};
use std::thread;

const MAX_CHORES: usize = 256;

pub(crate) enum Chore {
    /// Sends a file's dirty pages to the disk.
    WriteBack(Arc<File>),
    /// Closes a file. For a large nameless one that frees every page.
    Close(Arc<File>),
}

impl Chore {
    fn carry_out(self) {
        match self {
            // These files have checksums and can be made again, so their reader deals with a failure.
            Self::WriteBack(file) => _ = file.sync_data(),
            Self::Close(file) => drop(file),
        }
    }
}

/// Queues `chore`. It only saves time, so it is dropped if there is no thread or no room.
pub(crate) fn hand_over(chore: Chore) {
    static QUEUE: LazyLock<SyncSender<Chore>> = LazyLock::new(|| {
        let (queue, chores) = sync_channel(MAX_CHORES);
        let work = move || chores.into_iter().for_each(Chore::carry_out);
        let _ = thread::Builder::new().name("chores".into()).spawn(work);
        queue
    });
    let _ = QUEUE.try_send(chore);
}
