//! Writes standard error, and a job's summary, on threads of their own, so that a reader which has
//! stopped reading holds up no work, no deadline and no signal.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

/// How much of the log may wait. Later lines are dropped, and counted. Notes have as much again.
const MOST_LOG_BYTES: usize = 4 << 20;
/// A pipe takes so much at once, so each piece shows that the reader is reading.
const PIECE_BYTES: usize = 4096;
/// How long a note is waited for, which keeps it in order with standard output.
const NOTE_PATIENCE: Duration = Duration::from_millis(100);
/// How long the reader of standard error may take nothing before the program ends without it.
const ERROR_PATIENCE: Duration = Duration::from_secs(2);
/// The same for either reader once the program is overdue, and the most that a slow one then gets.
const OVERDUE_PATIENCE: Duration = Duration::from_millis(500);
const MOST_OVERDUE: Duration = Duration::from_secs(3);
const GLANCE: Duration = Duration::from_millis(10);
/// A reader counts as stalled after so many looks, since it may have been paused with this process.
const LEAST_GLANCES: u32 = 5;

static ERRORS: Outlet = Outlet::new(Stream::Errors);
static OUTPUT: Outlet = Outlet::new(Stream::Output);
/// When the program should have ended.
static DUE: Mutex<Option<Instant>> = Mutex::new(None);

#[derive(Clone, Copy)]
enum Stream {
    Errors,
    Output,
}

enum Item {
    Text(Vec<u8>),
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
    /// Since when the reader has been offered something, and has taken nothing.
    offered: Option<Instant>,
    error: Option<io::Error>,
    has_thread: bool,
}

impl Stream {
    fn write(self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Errors => io::stderr().write_all(bytes),
            Self::Output => (io::stdout().write_all(bytes)).and_then(|()| io::stdout().flush()),
        }
    }

    /// Tells a reader that is behind from a writer that waits for a core.
    fn is_full(self) -> bool {
        let (errors, output) = (io::stderr(), io::stdout());
        let file = match self {
            Self::Errors => errors.as_fd(),
            Self::Output => output.as_fd(),
        };
        let mut files = [PollFd::new(file, PollFlags::POLLOUT)];
        poll(&mut files, PollTimeout::ZERO) == Ok(0)
    }
}

impl Outlet {
    const fn new(stream: Stream) -> Self {
        let queue = Queue {
            items: VecDeque::new(),
            bytes: 0,
            taken: 0,
            written: 0,
            dropped: 0,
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
        if queue.bytes >= most_bytes {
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
        let gap = (dropped > 0).then(|| Item::Text(gap().into()));
        for item in gap.into_iter().chain([item]) {
            (queue.bytes, queue.taken) = (queue.bytes + item.bytes(), queue.taken + 1);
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
            Item::Text(text) => text.chunks(PIECE_BYTES).try_for_each(|piece| {
                offer();
                self.stream.write(piece)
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

    /// Waits for all that has been sent. False if the reader takes nothing for `patience`, or is too slow
    /// for a program that is overdue.
    fn drain(&self, patience: Duration) -> bool {
        let (count, mut glances, mut overdue) = (self.lock().taken, 0, Duration::ZERO);
        while !self.has_written(count, GLANCE) {
            let due = *DUE.lock().expect("no holder panics");
            let is_overdue = due.is_some_and(|due| due <= Instant::now());
            let patience = if is_overdue {
                OVERDUE_PATIENCE
            } else {
                patience
            };
            let is_stalled = self
                .lock()
                .offered
                .is_some_and(|it| it.elapsed() >= patience);
            glances = if is_stalled && self.stream.is_full() {
                glances + 1
            } else {
                0
            };
            overdue += GLANCE * u32::from(is_overdue);
            if glances >= LEAST_GLANCES || overdue >= MOST_OVERDUE {
                return false;
            }
        }
        true
    }
}

impl Item {
    fn bytes(&self) -> usize {
        match self {
            Self::Text(text) => text.len(),
            Self::Drawing(_) => 0,
        }
    }
}

/// Standard error for the log, which writes each line at once.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        ERRORS.send(Item::Text(line.into()), MOST_LOG_BYTES);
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
    ERRORS.drain(ERROR_PATIENCE);
}

/// Prints on standard output. A reader that has stalled when the program is overdue counts as gone.
pub fn print(text: String) -> io::Result<()> {
    flush();
    OUTPUT.send(Item::Text(text.into()), usize::MAX);
    match OUTPUT.drain(Duration::MAX) {
        true => OUTPUT.lock().error.take().map_or(Ok(()), Err),
        false => Err(io::ErrorKind::BrokenPipe.into()),
    }
}

/// Says that the program should have ended by this `moment`, whatever its readers do.
pub fn end_by(moment: Instant) {
    let mut due = DUE.lock().expect("no holder panics");
    *due = Some(due.map_or(moment, |due| due.min(moment)));
}
