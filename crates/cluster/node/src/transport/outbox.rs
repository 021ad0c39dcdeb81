//! A connection's bounded, fair queue of outgoing messages.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::Traffic;
use super::frame::{CHUNK_BYTES, Frame, Lane};

/// Room for messages of more than one chunk. A message larger than this waits to go alone.
pub(super) const LARGE_QUEUE_BYTES: usize = 64 << 20;
/// Room for the others, kept apart so that large messages cannot take it all.
const SMALL_QUEUE_BYTES: usize = 8 << 20;
/// What a queued message costs beside its body.
const OVERHEAD_BYTES: usize = 128;

pub(super) struct Outbox {
    lanes: Mutex<Lanes>,
    filled: Notify,
    small_room: Arc<Semaphore>,
    large_room: Arc<Semaphore>,
}

#[derive(Default)]
struct Lanes {
    waiting: HashMap<Lane, VecDeque<(Frame, OwnedSemaphorePermit)>>,
    turns: VecDeque<Lane>,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            lanes: Mutex::default(),
            filled: Notify::new(),
            small_room: Arc::new(Semaphore::new(SMALL_QUEUE_BYTES)),
            large_room: Arc::new(Semaphore::new(LARGE_QUEUE_BYTES)),
        }
    }

    /// Queues a message once there is room. Drops it if the outbox is closed.
    pub async fn push(&self, frame: Frame) {
        let (room, bytes) = self.room_for(&frame);
        if let Ok(permit) = room.acquire_many_owned(bytes).await {
            self.enqueue(frame, permit);
        }
    }

    /// Queues a message if there is room now, and drops it otherwise.
    pub fn offer(&self, frame: Frame) {
        let (room, bytes) = self.room_for(&frame);
        if let Ok(permit) = room.try_acquire_many_owned(bytes) {
            self.enqueue(frame, permit);
        }
    }

    /// Wakes everyone who waits for room, and refuses what comes later.
    pub fn close(&self) {
        self.small_room.close();
        self.large_room.close();
    }

    /// Writes messages to `sink` as they come, until that fails.
    pub async fn drain(
        &self,
        mut sink: impl AsyncWrite + Unpin,
        traffic: &Traffic,
    ) -> io::Result<()> {
        let mut buffer = Vec::new();
        loop {
            self.lanes.lock().fill(&mut buffer);
            if buffer.is_empty() {
                sink.flush().await?;
                buffer.shrink_to(4096);
                self.filled.notified().await;
            } else {
                sink.write_all(&buffer).await?;
                traffic
                    .sent_bytes
                    .fetch_add(buffer.len() as u64, Ordering::Relaxed);
                buffer.clear();
            }
        }
    }

    fn room_for(&self, frame: &Frame) -> (Arc<Semaphore>, u32) {
        let room = if frame.body.len() > CHUNK_BYTES {
            &self.large_room
        } else {
            &self.small_room
        };
        (
            room.clone(),
            (frame.body.len() + OVERHEAD_BYTES).min(LARGE_QUEUE_BYTES) as u32,
        )
    }

    fn enqueue(&self, frame: Frame, permit: OwnedSemaphorePermit) {
        let mut lanes = self.lanes.lock();
        let Lanes { waiting, turns } = &mut *lanes;
        let queue = waiting.entry(frame.lane).or_default();
        if queue.is_empty() {
            turns.push_back(frame.lane);
        }
        queue.push_back((frame, permit));
        self.filled.notify_one();
    }
}

impl Lanes {
    /// Takes one chunk from each lane in turn, until `buffer` is worth a write.
    fn fill(&mut self, buffer: &mut Vec<u8>) {
        while buffer.len() < CHUNK_BYTES
            && let Some(lane) = self.turns.pop_front()
        {
            let queue = self.waiting.entry(lane).or_default();
            queue.pop_front_if(|(frame, _)| !frame.write_chunk(buffer));
            if queue.is_empty() {
                self.waiting.remove(&lane);
            } else {
                self.turns.push_back(lane);
            }
        }
    }
}
