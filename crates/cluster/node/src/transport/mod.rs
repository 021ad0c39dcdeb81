//! Calls and one-way messages between processes, multiplexed over mutual TLS.
//!
//! A [`Link`] is the calling end: it connects when first used, reconnects by itself, and knows
//! within a second and a half that its peer has gone silent. [`serve`] is the answering end.
//! Neither knows what the bytes mean.

mod frame;
pub mod fuzz;
mod link;
mod outbox;
mod pulse;
mod server;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;

pub(crate) use link::{Arrivals, Health, Link, LinkError};
pub(crate) use server::{Caller, Handler, accept_all, serve};

/// The largest call, reply or one-way message.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// A chunk takes less than this on a link of 25 kB/s.
const DOWNLOAD_GAP: Duration = Duration::from_secs(3);

/// Running totals over all of a process's connections.
#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub open_connections: AtomicU64,
    /// When a long part of an answer last arrived.
    last_download: Mutex<Option<Instant>>,
}

impl Traffic {
    /// Whether long answers are arriving, on any connection.
    pub fn is_downloading(&self) -> bool {
        (self.last_download.lock()).is_some_and(|last| last.elapsed() < DOWNLOAD_GAP)
    }

    /// Counts a connection as open until the result is dropped.
    fn opened(&self) -> impl Drop {
        struct Open<'a>(&'a AtomicU64);
        impl Drop for Open<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::Relaxed);
            }
        }
        self.open_connections.fetch_add(1, Ordering::Relaxed);
        Open(&self.open_connections)
    }
}
