//! Checking a log that no replica has open.

use std::io;
use std::ops::Range;

use super::Log;
use super::title::Titles;
use crate::frame::{Frame, invalid};
use crate::{ClusterTag, File, GroupId};

impl Log {
    /// Whether it is one run of good frames, as [`check_frames`] demands.
    pub fn is_unbroken(&self) -> bool {
        self.gaps.is_empty() && !self.has_stranded() && !self.is_partly_unreadable()
    }
}

/// Checks about `bytes` of the frames that must fill `span` of the log of `group`, and returns where to go on. It
/// replays nothing. `on_device` has it also [mend](File::mend) the device, if that differs from the cache.
pub fn check_frames(
    log: &mut dyn File,
    group: GroupId,
    span: Range<u64>,
    bytes: u64,
    on_device: bool,
) -> io::Result<u64> {
    let (mut at, mut run) = (span.start, Vec::new());
    while at < span.end.min(span.start + bytes) {
        let is_title = at == 0;
        let frame = Frame::read(log, &mut at)?.filter(|it| {
            !is_title || Titles::new(group, ClusterTag::default()).include(it.payload())
        });
        let frame = frame.filter(|_| at <= span.end);
        let frame = frame.ok_or_else(|| invalid("the log is not what it was"))?;
        if on_device {
            run.extend_from_slice(frame.bytes());
        }
    }
    if on_device {
        log.mend(span.start, &run)?;
    }
    Ok(at)
}
