//! The calling end of a connection, and the detection of silent peers.
//!
//! Silence is counted in our own ticks and not read off a clock, so a process that was itself
//! paused or starved does not blame its peers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_ok;
use regraft_runtime::collections::HashMap;
use regraft_runtime::net::TcpStream;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use regraft_runtime::time::Instant;
use tokio::io::AsyncRead;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{sleep, timeout_at};

use super::frame::{CONTROL_LANE, Frame, FrameReader, Kind, Lane};
use super::outbox::Outbox;
use super::pulse::Pulse;
use super::{MAX_MESSAGE_BYTES, Traffic};
use crate::Address;
use crate::cluster::Keys;

const TICK: Duration = Duration::from_millis(25);
/// Silent ticks after a ping, with a call waiting, after which it is worth asking another node too.
const QUIET_TICKS: u32 = 4;
/// Silent ticks between two pings that get no answer.
const PING_TICKS: u32 = 20;
/// Silent ticks after which calls fail. The connection stays, in case the peer wakes.
const DOWN_TICKS: u32 = 58;
/// Silent ticks after which the connection is given up for a new one.
const CLOSE_TICKS: u32 = 320;
const FIRST_RETRY: Duration = Duration::from_millis(25);
const LAST_RETRY: Duration = Duration::from_millis(500);
/// How much later a peer's second address is tried than its first.
const HEAD_START: Duration = Duration::from_millis(250);
/// How long an unused connection stays open.
const IDLE: Duration = Duration::from_secs(60);
/// How often a wait that is over its time looks whether its answer is still arriving.
const PROGRESS_GAP: Duration = Duration::from_millis(250);
/// Sets the lanes of one-way messages apart from those of calls.
const TELL_LANES: Lane = 1 << 63;

/// What a link believes of its peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    /// Heard from lately, or not tried yet.
    Up,
    /// Late with the answer to a ping.
    Quiet,
    /// Dead, paused or cut off. Calls fail at once until it is heard again.
    Down,
}

/// Why a call got no answer. Unless it was `Busy` or `TooLarge`, it may have been carried out.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("{0}")]
    Down(String),
    #[error("too many calls are under way")]
    Busy,
    #[error("the message is over the limit of {} MiB", MAX_MESSAGE_BYTES >> 20)]
    TooLarge,
}

type Answer = Result<Bytes, LinkError>;

/// How many of one caller's answers have begun to arrive, and are not whole yet.
#[derive(Clone, Default)]
pub(crate) struct Arrivals(Arc<AtomicUsize>);

impl Arrivals {
    pub fn any(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    /// Gives `work` so much `patience`, and more for as long as there are any.
    pub async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut patience) = (std::pin::pin!(work), patience);
        let mut was_answered = false;
        loop {
            if let Ok(outcome) = tokio::time::timeout(patience, &mut work).await {
                return Some(outcome);
            }
            // The last part may have come just now, and not have been passed on yet.
            if !std::mem::replace(&mut was_answered, self.any()) && !was_answered {
                return None;
            }
            patience = PROGRESS_GAP;
        }
    }
}

/// A call that waits for its answer.
struct Waiting {
    caller: oneshot::Sender<Answer>,
    arrivals: Arrivals,
    has_begun: bool,
}

impl Waiting {
    fn end(self) -> oneshot::Sender<Answer> {
        (self.arrivals.0).fetch_sub(self.has_begun.into(), Relaxed);
        self.caller
    }
}

/// Looks up where a peer may be, the likeliest first, anew for each attempt to connect.
pub(crate) type Locate = Box<dyn Fn() -> Vec<Address> + Send + Sync>;

/// Hears the name of another node that has answered at an address.
pub(crate) type Meet = Box<dyn Fn(&str, &Address) + Send + Sync>;

/// The way to one peer.
pub(crate) struct Link {
    /// The name that the peer must [serve](super::serve) under.
    peer: String,
    locate: Locate,
    pub meet: std::sync::OnceLock<Meet>,
    keys: Keys,
    traffic: Arc<Traffic>,
    runtime: Handle,
    /// Present while the link's task runs.
    session: Mutex<Option<Arc<Session>>>,
    health: watch::Sender<Health>,
    last_failure: Mutex<io::Error>,
    last_used: Mutex<Instant>,
    pulse: Mutex<Pulse>,
    /// Says that a ping is due sooner.
    wanted: Notify,
    moved: Notify,
    /// How often another node has answered. That passes the head start on to the next address.
    misdialled: AtomicUsize,
    is_closed: AtomicBool,
}

/// One attempt to connect, and the connection if it succeeds. Nothing is sent on two sessions.
struct Session {
    outbox: Outbox,
    /// The calls that wait for an answer; `None` once the session is over.
    calls: Mutex<Option<HashMap<Lane, Waiting>>>,
    next_lane: AtomicU64,
    heard: AtomicBool,
}

impl Link {
    /// A link to one of a cluster's `nodes`.
    pub fn new(
        peer: String,
        nodes: usize,
        locate: Locate,
        keys: Keys,
        traffic: Arc<Traffic>,
        runtime: Handle,
    ) -> Arc<Self> {
        Arc::new(Self {
            peer,
            locate,
            meet: Default::default(),
            keys,
            traffic,
            runtime,
            session: Mutex::new(None),
            health: watch::Sender::new(Health::Up),
            last_failure: Mutex::new(io::Error::other("")),
            last_used: Mutex::new(Instant::now()),
            pulse: Mutex::new(Pulse::new(nodes, Instant::now())),
            wanted: Notify::new(),
            moved: Notify::new(),
            misdialled: AtomicUsize::new(0),
            is_closed: AtomicBool::new(false),
        })
    }

    /// Sends `body` and waits for the answer, for as long as the peer shows signs of life.
    pub async fn call(self: &Arc<Self>, body: Bytes, arrivals: &Arrivals) -> Answer {
        if body.len() > MAX_MESSAGE_BYTES {
            return Err(LinkError::TooLarge);
        }
        let session = self.session();
        let answer = async {
            let mut call = session.open_call(arrivals)?;
            let began = self.expect(Pulse::called);
            session
                .outbox
                .push(Frame {
                    kind: Kind::Call,
                    lane: call.lane,
                    body,
                })
                .await;
            let answer = (&mut call.answer).await.ok();
            self.pulse.lock().answered(began.elapsed());
            answer
        };
        let answer = tokio::select! {
            biased;
            () = self.reaches(Health::Down) => None,
            answer = answer => answer,
        };
        answer.unwrap_or_else(|| Err(LinkError::Down(self.last_failure.lock().to_string())))
    }

    /// Sends `body` unless the peer is down or far behind. Messages of one `topic` keep their order.
    pub fn tell(self: &Arc<Self>, topic: u64, body: Bytes) {
        let session = self.session();
        self.expect(Pulse::told);
        if self.health() != Health::Down && body.len() <= MAX_MESSAGE_BYTES {
            session.outbox.offer(Frame {
                kind: Kind::Tell,
                lane: TELL_LANES | topic,
                body,
            });
        }
    }

    /// See [`Pulse::expect_holds`].
    pub fn expect_holds(&self) {
        self.pulse.lock().expect_holds();
    }

    /// Ends the connection, if there is one, since the peer has another address.
    pub fn redial(&self) {
        self.moved.notify_waiters();
    }

    /// Ends the connection, and makes no other.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        self.moved.notify_one();
    }

    /// What is known of the peer, without contacting it.
    pub fn health(&self) -> Health {
        *self.health.borrow()
    }

    /// Why the peer was last found to be down.
    pub fn failure(&self) -> io::ErrorKind {
        self.last_failure.lock().kind()
    }

    /// Waits until the peer's health is `level` or worse.
    pub async fn reaches(&self, level: Health) {
        let _ = self
            .health
            .subscribe()
            .wait_for(|health| *health >= level)
            .await;
    }

    /// Waits until the peer has been down and is no longer.
    pub async fn returns(&self) {
        self.reaches(Health::Down).await;
        let _ = self
            .health
            .subscribe()
            .wait_for(|health| *health != Health::Down)
            .await;
    }

    /// Notes something that the peer should respond to. Returns the time.
    fn expect(&self, note: fn(&mut Pulse, Instant) -> bool) -> Instant {
        let now = Instant::now();
        if note(&mut self.pulse.lock(), now) {
            self.wanted.notify_one();
        }
        now
    }

    fn session(self: &Arc<Self>) -> Arc<Session> {
        let mut slot = self.session.lock();
        *self.last_used.lock() = Instant::now();
        let start = || {
            let session = Session::new(&self.peer);
            self.runtime.spawn(self.clone().run(session.clone()));
            session
        };
        slot.get_or_insert_with(start).clone()
    }

    /// Connects, again and again, until nobody has used the link for a while.
    async fn run(self: Arc<Self>, mut session: Arc<Session>) {
        let mut pause = FIRST_RETRY;
        loop {
            let started = self.expect(Pulse::called);
            let outcome = tokio::select! {
                outcome = self.converse(&session) => outcome,
                outcome = self.watch(&session) => outcome,
                () = self.moved.notified() => Err(io::Error::other("its address has changed")),
            };
            let outcome = outcome.map_err(|cause| self.mark_down(cause));
            session.close();
            if outcome.is_ok() || self.retire_if_idle() {
                return;
            }
            pause = if started.elapsed() > LAST_RETRY {
                FIRST_RETRY
            } else {
                LAST_RETRY.min(pause * 2)
            };
            sleep(pause).await;
            session = Session::new(&self.peer);
            *self.session.lock() = Some(session.clone());
        }
    }

    fn retire_if_idle(self: &Arc<Self>) -> bool {
        let mut slot = self.session.lock();
        let idle = self.last_used.lock().elapsed() >= IDLE
            || Arc::strong_count(self) == 1
            || self.is_closed.load(Relaxed);
        if idle {
            *slot = None;
            self.set_health(Health::Up);
        }
        idle
    }

    async fn connect(&self) -> io::Result<(TcpStream, Address)> {
        let mut addresses = (self.locate)();
        let turn = self.misdialled.load(Relaxed).checked_rem(addresses.len());
        addresses.rotate_left(turn.ok_or_else(|| io::Error::other("its address is not known"))?);
        let attempt = |(address, place): (Address, u32)| {
            Box::pin(async move {
                if place > 0 {
                    sleep(HEAD_START * place).await;
                }
                let socket = TcpStream::connect((address.host.clone(), address.port)).await?;
                io::Result::Ok((socket, address))
            })
        };
        let attempts = Vec::from_iter(addresses.into_iter().zip(0..).map(attempt));
        Ok(select_ok(attempts).await?.0)
    }

    async fn converse(&self, session: &Session) -> io::Result<()> {
        let (socket, address) = self.connect().await?;
        // Beforehand, since the system of a process that hangs still accepts, and the handshake then never ends.
        self.misdialled.fetch_add(1, Relaxed);
        let stream = self.keys.connect(socket).await;
        self.misdialled.fetch_sub(stream.is_ok().into(), Relaxed);
        let (source, sink) = tokio::io::split(stream.map_err(naming_another_release)?);
        let _open = self.traffic.opened();
        tokio::select! {
            outcome = session.outbox.drain(sink, &self.traffic) => outcome,
            outcome = self.listen(session, source, &address) => outcome,
        }
    }

    async fn listen(
        &self,
        session: &Session,
        source: impl AsyncRead + Unpin,
        address: &Address,
    ) -> io::Result<()> {
        let mut reader = FrameReader::new(source, &self.traffic);
        loop {
            let frame = reader
                .read_chunk_noting(|lane| session.note_part(lane))
                .await?;
            if let Some(Frame {
                kind: Kind::Hello,
                body,
                ..
            }) = &frame
            {
                let name = String::from_utf8_lossy(body);
                self.meet.get().inspect(|meet| meet(&name, address));
                self.misdialled.fetch_add(1, Relaxed);
                return Err(io::Error::other(format!(
                    "the node at its address is named {name}"
                )));
            }
            session.heard.store(true, Relaxed);
            self.set_health(Health::Up);
            match frame {
                Some(Frame {
                    kind: Kind::Reply,
                    lane,
                    body,
                }) => session.answer(lane, Ok(body)),
                Some(Frame {
                    kind: Kind::Busy,
                    lane,
                    ..
                }) => session.answer(lane, Err(LinkError::Busy)),
                _ => {}
            }
            let mut pulse = self.pulse.lock();
            pulse.heard(Instant::now(), session.has_calls());
        }
    }

    /// Pings and judges the peer. Ends well when the link is idle, and badly on long silence.
    async fn watch(self: &Arc<Self>, session: &Session) -> io::Result<()> {
        loop {
            let (due, now) = (self.pulse.lock().due(), Instant::now());
            if due.is_some_and(|due| due <= now) {
                self.probe(session).await?;
                continue;
            }
            let woken = timeout_at(due.unwrap_or(now + IDLE / 4), self.wanted.notified()).await;
            if woken.is_err() && self.pulse.lock().due().is_none() && self.retire_if_idle() {
                return Ok(());
            }
        }
    }

    /// Pings the peer until it is heard, and thinks less of it the longer that takes.
    async fn probe(&self, session: &Session) -> io::Result<()> {
        let grace = self.pulse.lock().grace(Instant::now());
        let grace_ticks = grace.div_duration_f64(TICK) as u32;
        session.heard.store(false, Relaxed);
        for tick in 0..CLOSE_TICKS + grace_ticks {
            if tick % PING_TICKS == 0 {
                session
                    .outbox
                    .offer(Frame::signal(Kind::Ping, CONTROL_LANE));
            }
            sleep(TICK).await;
            if session.heard.load(Relaxed) {
                return Ok(());
            }
            let late = (tick + 1).saturating_sub(grace_ticks);
            if late >= DOWN_TICKS {
                self.mark_down(io::Error::other("it does not answer"));
            } else if late >= PING_TICKS || (late >= QUIET_TICKS && session.has_calls()) {
                self.set_health(self.health().max(Health::Quiet));
            }
        }
        Err(io::Error::other("it does not answer"))
    }

    fn mark_down(&self, cause: io::Error) {
        if self.health() != Health::Down {
            tracing::debug!(peer = %self.peer, %cause, "peer is down");
        }
        *self.last_failure.lock() = cause;
        self.set_health(Health::Down);
    }

    fn set_health(&self, new: Health) {
        self.health
            .send_if_modified(|health| std::mem::replace(health, new) != new);
    }
}

/// The same `error` of a handshake, in plain words if the peer has refused this version of the protocol.
fn naming_another_release(error: io::Error) -> io::Error {
    let refusal = rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol);
    match error.get_ref().and_then(|it| it.downcast_ref()) == Some(&refusal) {
        true => io::Error::other(crate::protocol::OTHER_RELEASE),
        false => error,
    }
}

/// A call's place among those that wait. Dropping it abandons the call.
struct OpenCall<'a> {
    session: &'a Session,
    lane: Lane,
    answer: oneshot::Receiver<Answer>,
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.session.take_call(self.lane);
    }
}

impl Session {
    fn new(peer: &str) -> Arc<Self> {
        let outbox = Outbox::new();
        let body = Bytes::copy_from_slice(peer.as_bytes());
        outbox.offer(Frame {
            kind: Kind::Hello,
            lane: CONTROL_LANE,
            body,
        });
        Arc::new(Self {
            outbox,
            calls: Mutex::new(Some(HashMap::default())),
            next_lane: AtomicU64::new(CONTROL_LANE + 1),
            heard: AtomicBool::new(false),
        })
    }

    fn open_call(&self, arrivals: &Arrivals) -> Option<OpenCall<'_>> {
        let lane = self.next_lane.fetch_add(1, Relaxed);
        let (caller, answer) = oneshot::channel();
        let waiting = Waiting {
            caller,
            arrivals: arrivals.clone(),
            has_begun: false,
        };
        self.calls.lock().as_mut()?.insert(lane, waiting);
        Some(OpenCall {
            session: self,
            lane,
            answer,
        })
    }

    fn take_call(&self, lane: Lane) -> Option<oneshot::Sender<Answer>> {
        self.calls.lock().as_mut()?.remove(&lane).map(Waiting::end)
    }

    /// Notes that a part of the answer in `lane` has come, which is a sign of life too.
    fn note_part(&self, lane: Lane) {
        self.heard.store(true, Relaxed);
        if let Some(call) = self.calls.lock().as_mut().and_then(|it| it.get_mut(&lane))
            && !std::mem::replace(&mut call.has_begun, true)
        {
            call.arrivals.0.fetch_add(1, Relaxed);
        }
    }

    fn answer(&self, lane: Lane, answer: Answer) {
        if let Some(caller) = self.take_call(lane) {
            let _ = caller.send(answer);
        }
    }

    fn has_calls(&self) -> bool {
        self.calls
            .lock()
            .as_ref()
            .is_some_and(|calls| !calls.is_empty())
    }

    fn close(&self) {
        let calls = self.calls.lock().take().unwrap_or_default();
        calls.into_values().for_each(|call| drop(call.end()));
        self.outbox.close();
    }
}
