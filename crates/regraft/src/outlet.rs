//! Writes standard error, and a job's summary, on threads of their own, so that a reader which has
//! stopped reading holds up no work, no deadline and no signal.

mod stream;

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

pub use stream::Stdout;
use stream::{PIECE_BYTES, Stream};

/// How much of the log may wait. Later lines are dropped, and counted. Notes have as much again.
const MOST_LOG_BYTES: usize = 4 << 20;
/// How long a note is waited for, which keeps it in order with standard output.
const NOTE_PATIENCE: Duration = Duration::from_millis(100);
/// How long the reader of standard error may take nothing before the program ends without it.
const ERROR_PATIENCE: Duration = Duration::from_secs(2);
/// The same for standard output, once the program is overdue.
const OUTPUT_PATIENCE: Duration = Duration::from_secs(10);
/// The same for a reader that has never read by then, and for any that a signal hurries.
const SHORT_PATIENCE: Duration = Duration::from_millis(500);
/// The same for a terminal, which shows reads only once they have made room for a piece.
const TERMINAL_PATIENCE: Duration = Duration::from_secs(2);
/// How long the log may wait for a slow reader once the program is overdue.
const MOST_LATE_LOG: Duration = Duration::from_millis(500);
/// The most that a slow reader gets once a signal hurries it.
const MOST_HURRIED: Duration = Duration::from_secs(3);
const GLANCE: Duration = Duration::from_millis(10);
/// A reader counts as stalled after so many looks, since it may have been paused with this process.
const LEAST_GLANCES: u32 = 5;

static ERRORS: Outlet = Outlet::new(Stream::Errors);
static OUTPUT: Outlet = Outlet::new(Stream::Output);
/// When the program should have ended.
static DUE: Mutex<Option<Instant>> = Mutex::new(None);
/// How many signals have asked the program to stop.
static SIGNALS: AtomicU64 = AtomicU64::new(0);

enum Item {
    Text(Vec<u8>),
    /// A line of the log, which may be dropped.
    Line(Vec<u8>),
    /// Writes on the stream by itself.
    Drawing(Box<dyn FnOnce() + Send>),
}

struct Outlet {
    stream: Stream,
    queue: Mutex<Queue>,
    changed: Condvar,
}

struct Queue {
    items: VecDeque<Item>,
    bytes: usize,
    /// How many items have come, and how many have been written.
    taken: u64,
    written: u64,
    dropped: u64,
    /// How many had come with the last that was no line of the log.
    needed: u64,
    /// Whether the log has been given up.
    sheds: bool,
    /// How many bytes of text the stream has taken.
    passed: usize,
    /// Since when the reader has been offered something, and has taken nothing.
    offered: Option<Instant>,
    error: Option<io::Error>,
    has_thread: bool,
}

impl Outlet {
    const fn new(stream: Stream) -> Self {
        let queue = Queue {
            items: VecDeque::new(),
            bytes: 0,
            taken: 0,
            written: 0,
            dropped: 0,
            needed: 0,
            sheds: false,
            passed: 0,
            offered: None,
            error: None,
            has_thread: false,
        };
        Self {
            stream,
            queue: Mutex::new(queue),
            changed: Condvar::new(),
        }
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }

    fn is_idle(&self) -> bool {
        let queue = self.lock();
        queue.written == queue.taken
    }

    /// Drops `item` if `most_bytes` are waiting. Writes it here if no thread can be had.
    fn send(&'static self, item: Item, most_bytes: usize) {
        let mut queue = self.lock();
        if queue.bytes >= most_bytes || queue.sheds && item.is_line() {
            return queue.dropped += 1;
        }
        if !queue.has_thread {
            queue.has_thread = std::thread::Builder::new().spawn(|| self.serve()).is_ok();
        }
        if !queue.has_thread {
            drop(queue);
            return self.write(item);
        }
        let dropped = std::mem::take(&mut queue.dropped);
        let gap = || format!("warning: {dropped} lines were dropped, since none were being read\n");
        let gap = (dropped > 0).then(|| match item.is_line() {
            true => Item::Line(gap().into()),
            false => Item::Text(gap().into()),
        });
        for item in gap.into_iter().chain([item]) {
            (queue.bytes, queue.taken) = (queue.bytes + item.bytes(), queue.taken + 1);
            if !item.is_line() {
                queue.needed = queue.taken;
            }
            queue.items.push_back(item);
        }
        self.changed.notify_all();
    }

    fn serve(&self) {
        loop {
            let queue = self
                .changed
                .wait_while(self.lock(), |it| it.items.is_empty());
            let item = queue.expect("no holder panics").items.pop_front();
            let item = item.expect("it was waited for");
            let bytes = item.bytes();
            self.write(item);
            let mut queue = self.lock();
            (queue.bytes, queue.written) = (queue.bytes - bytes, queue.written + 1);
            self.changed.notify_all();
        }
    }

    fn write(&self, item: Item) {
        let offer = || self.lock().offered = Some(Instant::now());
        let outcome = match item {
            Item::Line(_) if self.lock().sheds => Ok(()),
            Item::Text(text) | Item::Line(text) => text
                .chunks(self.stream.piece_bytes())
                .try_for_each(|piece| {
                    offer();
                    (self.stream.write(piece)).map(|()| self.lock().passed += piece.len())
                }),
            Item::Drawing(draw) => {
                offer();
                draw();
                Ok(())
            }
        };
        let mut queue = self.lock();
        (queue.offered, queue.error) = (None, outcome.err());
    }

    /// Whether the first `count` items are written within this time.
    fn has_written(&self, count: u64, within: Duration) -> bool {
        let waited =
            (self.changed).wait_timeout_while(self.lock(), within, |it| it.written < count);
        waited.expect("no holder panics").0.written >= count
    }

    /// Waits for all that has been sent, but for a log that is late. False if the reader has stalled, or is too slow once there have been
    /// more than so many `signals`.
    fn drain(&self, signals: u64) -> bool {
        let (taken, mut glances) = (self.lock().taken, 0);
        let count = || {
            let queue = self.lock();
            if queue.sheds {
                queue.needed.min(taken)
            } else {
                taken
            }
        };
        let (mut hurried, mut late) = (Duration::ZERO, Duration::ZERO);
        let (mut unread, mut has_read) = (self.stream.unread(), false);
        let is_terminal = self.stream.with_file(|file| file.is_terminal());
        let mut passed_when_full = None;
        while !self.has_written(count(), GLANCE) {
            let (passed, is_full) = (self.lock().passed, self.stream.is_full());
            let before = std::mem::replace(&mut unread, self.stream.unread());
            passed_when_full = passed_when_full.or(is_full.then_some(passed));
            has_read |= match is_terminal {
                // It may not count its unread bytes. The piece that filled it shows no read.
                true => passed_when_full.is_some_and(|then| passed > then + PIECE_BYTES),
                false => unread < before.max(passed),
            };
            let is_hurried = SIGNALS.load(Relaxed) > signals;
            let due = *DUE.lock().expect("no holder panics");
            let is_overdue = due.is_some_and(|due| due <= Instant::now());
            let patience = match self.stream {
                _ if is_hurried => SHORT_PATIENCE,
                _ if is_overdue && !has_read && is_terminal && passed > 0 => TERMINAL_PATIENCE,
                _ if is_overdue && !has_read => SHORT_PATIENCE,
                Stream::Errors => ERROR_PATIENCE,
                Stream::Output if is_overdue => OUTPUT_PATIENCE,
                Stream::Output => Duration::MAX,
            };
            let is_stalled = self.lock().offered.as_mut().is_some_and(|since| {
                if unread < before {
                    *since = Instant::now();
                }
                since.elapsed() >= patience
            });
            glances = if is_stalled && is_full {
                glances + 1
            } else {
                0
            };
            late += GLANCE * u32::from(is_overdue && is_full);
            self.lock().sheds |= late >= MOST_LATE_LOG;
            hurried += GLANCE * u32::from(is_hurried);
            if glances >= LEAST_GLANCES || hurried >= MOST_HURRIED {
                return false;
            }
        }
        true
    }
}

impl Item {
    fn bytes(&self) -> usize {
        match self {
            Self::Text(text) | Self::Line(text) => text.len(),
            Self::Drawing(_) => 0,
        }
    }

    fn is_line(&self) -> bool {
        matches!(self, Self::Line(_))
    }
}

/// Standard error for the log, which writes each line at once.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        ERRORS.send(Item::Line(line.into()), MOST_LOG_BYTES);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Prints a line on standard error. Unlike `eprintln!`, it neither panics nor blocks.
pub fn note(text: std::fmt::Arguments<'_>) {
    let was_idle = ERRORS.is_idle();
    ERRORS.send(Item::Text(format!("{text}\n").into()), 2 * MOST_LOG_BYTES);
    if was_idle {
        let count = ERRORS.lock().taken;
        ERRORS.has_written(count, NOTE_PATIENCE);
    }
}

/// Runs `drawing`, which writes on standard error, in its turn.
pub fn draw(drawing: impl FnOnce() + Send + 'static) {
    ERRORS.send(Item::Drawing(Box::new(drawing)), usize::MAX);
}

/// Whether all that was meant for standard error has been written.
pub fn is_idle() -> bool {
    ERRORS.is_idle()
}

/// Waits for standard error, for as long as it is being read.
pub fn flush() {
    ERRORS.drain(0);
}

/// Prints on standard output. A reader that has stalled when the program is overdue counts as gone.
/// A slow one is hurried only by a signal that comes meanwhile, since an earlier one was meant for the job.
pub fn print(text: String) -> io::Result<()> {
    let signals = SIGNALS.load(Relaxed);
    flush();
    OUTPUT.send(Item::Text(text.into()), usize::MAX);
    match OUTPUT.drain(signals) {
        true => OUTPUT.lock().error.take().map_or(Ok(()), Err),
        false => Err(io::ErrorKind::BrokenPipe.into()),
    }
}

/// Says that the program should have ended by this `moment`, unless its output is still being read.
pub fn end_by(moment: Instant) {
    let mut due = DUE.lock().expect("no holder panics");
    *due = Some(due.map_or(moment, |due| due.min(moment)));
}

/// Says that a signal has asked the program to stop.
pub fn hurry() {
    SIGNALS.fetch_add(1, Relaxed);
    end_by(Instant::now());
}
