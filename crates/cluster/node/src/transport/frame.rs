//! Messages on the wire. Each is cut into chunks, and chunks of different lanes interleave.
//!
//! A chunk is: its kind (1 byte), whether more follows (1 byte), its lane (8 bytes), its length
//! (4 bytes), and that many bytes. Numbers are big-endian.

use std::io;
use std::sync::atomic::Ordering;

use bytes::{Buf, BufMut, Bytes};
use regraft_runtime::collections::HashMap;
use regraft_runtime::time::Instant;
use tokio::io::{AsyncRead, AsyncReadExt, BufReader};

use super::outbox::LARGE_QUEUE_BYTES;
use super::{MAX_MESSAGE_BYTES, Traffic};

pub(super) const CHUNK_BYTES: usize = 64 << 10;
/// An answer of this size is no longer a matter of one round trip on a slow link.
const DOWNLOAD_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// The first message: the name of the node that the caller means to reach.
    Hello,
    Ping,
    Pong,
    Call,
    /// The answer to the call in the same lane.
    Reply,
    /// The call in the same lane was turned away unread.
    Busy,
    /// A one-way message.
    Tell,
}

const KINDS: [Kind; 7] = [
    Kind::Hello,
    Kind::Ping,
    Kind::Pong,
    Kind::Call,
    Kind::Reply,
    Kind::Busy,
    Kind::Tell,
];

/// Messages of one lane arrive in order; lanes take turns.
pub(super) type Lane = u64;
/// The lane of greetings, pings and pongs.
pub(super) const CONTROL_LANE: Lane = 0;

pub(super) struct Frame {
    pub kind: Kind,
    pub lane: Lane,
    pub body: Bytes,
}

impl Frame {
    /// A message that is all in its kind.
    pub fn signal(kind: Kind, lane: Lane) -> Self {
        Self {
            kind,
            lane,
            body: Bytes::new(),
        }
    }

    /// Moves the next chunk into `out`, and tells whether more is left.
    pub fn write_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        let chunk = self.body.split_to(self.body.len().min(CHUNK_BYTES));
        let more = !self.body.is_empty();
        out.put_u8(self.kind as u8);
        out.put_u8(more.into());
        out.put_u64(self.lane);
        out.put_u32(chunk.len() as u32);
        out.put_slice(&chunk);
        more
    }
}

/// Puts chunks back together. It holds no more than a well-behaved sender can have under way.
pub(super) struct FrameReader<'a, R> {
    source: BufReader<R>,
    traffic: &'a Traffic,
    partial: HashMap<Lane, Vec<u8>>,
    partial_bytes: usize,
}

impl<'a, R: AsyncRead + Unpin> FrameReader<'a, R> {
    pub fn new(source: R, traffic: &'a Traffic) -> Self {
        Self {
            source: BufReader::new(source),
            traffic,
            partial: HashMap::default(),
            partial_bytes: 0,
        }
    }

    /// Reads one chunk, and returns the message if that completes one.
    pub async fn read_chunk(&mut self) -> io::Result<Option<Frame>> {
        self.read_chunk_noting(|_| ()).await
    }

    /// The same, and gives `progress` the lane for each piece that does not end its message. On a
    /// slow link that many share, one chunk takes longer than a peer may be silent.
    pub async fn read_chunk_noting(
        &mut self,
        progress: impl Fn(Lane),
    ) -> io::Result<Option<Frame>> {
        let invalid = |cause| io::Error::new(io::ErrorKind::InvalidData, cause);
        let mut header = [0; HEADER_BYTES];
        self.source.read_exact(&mut header).await?;
        let mut fields = &header[..];
        let kind = *KINDS
            .get(fields.get_u8() as usize)
            .ok_or_else(|| invalid("unknown kind of message"))?;
        let (more, lane, length) = (
            fields.get_u8() != 0,
            fields.get_u64(),
            fields.get_u32() as usize,
        );
        if length > CHUNK_BYTES || (more && length < CHUNK_BYTES) {
            return Err(invalid("a chunk has the wrong length"));
        }
        if self.partial_bytes > MAX_MESSAGE_BYTES.max(LARGE_QUEUE_BYTES) {
            return Err(invalid("a message is too large"));
        }
        if kind == Kind::Reply && length >= DOWNLOAD_BYTES {
            *self.traffic.last_download.lock() = Some(Instant::now());
        }
        let mut body = self.partial.remove(&lane).unwrap_or_default();
        let start = body.len();
        self.partial_bytes -= start;
        body.resize(start + length, 0);
        let mut rest = &mut body[start..];
        while !rest.is_empty() {
            if self.source.read_buf(&mut rest).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if more || !rest.is_empty() {
                progress(lane);
            }
        }
        self.traffic
            .received_bytes
            .fetch_add((HEADER_BYTES + length) as u64, Ordering::Relaxed);
        if more {
            self.partial_bytes += body.len();
            self.partial.insert(lane, body);
            return Ok(None);
        }
        Ok(Some(Frame {
            kind,
            lane,
            body: body.into(),
        }))
    }
}
