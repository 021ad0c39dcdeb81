//! The answering end: accepts holders of the cluster's keys, and nobody else.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit};
use regraft_runtime::net::{TcpListener, TcpStream};
use regraft_runtime::simulator::unless_simulated;
use regraft_runtime::task::{Handle, JoinSet, spawn};
use regraft_runtime::time::Instant;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;

use super::Traffic;
use super::frame::{CONTROL_LANE, Frame, FrameReader, Kind};
use super::outbox::Outbox;
use crate::cluster::{CONTROL_PROTOCOL, Keys, PROTOCOL, Role};

const MAX_CONNECTIONS: usize = 16_384;
/// The most connections of one port that have shown no key. They also get at most a quarter of the open files.
const MAX_STRANGERS: u64 = 4096;
const MAX_CALLS_PER_CONNECTION: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a caller keeps an unused connection, so that only lost callers are timed out.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(150);
/// Each piece of a chunk that takes longer is answered, lest the caller take this node for down.
const SLOW_CHUNK: Duration = Duration::from_millis(100);

/// Whoever is at the other end of a connection.
#[derive(Clone)]
pub(crate) struct Caller {
    /// Whose key it holds.
    pub role: Role,
    connection: tokio::sync::watch::Receiver<()>,
}

impl Caller {
    pub async fn hangs_up(mut self) {
        let _closed = self.connection.changed().await;
    }
}

/// What a server does with the bytes that reach it.
pub(crate) trait Handler: Clone + Send + Sync + 'static {
    /// The runtime that serves all connections but control's, if that is not the one that accepts them.
    fn data_runtime(&self) -> Option<&Handle> {
        None
    }
    /// Answers a call.
    fn answer(&self, body: Bytes, caller: Caller) -> impl Future<Output = Bytes> + Send;
    /// Takes a one-way message, which only a holder of the nodes' key can send. Must not block.
    fn hear(&self, body: Bytes);
    /// Serves a caller that holds a key but speaks HTTP.
    fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> impl Future<Output = io::Result<()>> + Send;
}

struct Server<H> {
    name: String,
    keys: Keys,
    traffic: Arc<Traffic>,
    handler: H,
}

/// Serves `listener` as the node `name`. Dropping the future closes every connection.
pub(crate) async fn serve(
    listener: TcpListener,
    name: String,
    keys: Keys,
    traffic: Arc<Traffic>,
    handler: impl Handler,
) -> Infallible {
    let server = Arc::new(Server {
        name,
        keys,
        traffic,
        handler,
    });
    let converse = |socket, stranger| server.clone().converse(socket, stranger);
    accept_all(listener, converse).await
}

/// Held by a connection until it has shown a key.
pub(crate) type Stranger = Arc<OwnedSemaphorePermit>;

/// Runs `converse` as a task for each connection, up to a bound. The oldest [`Stranger`] makes way for a
/// new one, so idle ones keep nobody out.
pub(crate) async fn accept_all<F>(
    listener: TcpListener,
    converse: impl Fn(TcpStream, Stranger) -> F,
) -> Infallible
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let limits = unless_simulated(|| getrlimit(RLIMIT_NOFILE).ok());
    let files = limits.map_or(u64::MAX, |(soft, _)| soft);
    let room = Arc::new(Semaphore::new((files / 4).clamp(1, MAX_STRANGERS) as usize));
    let mut strangers = VecDeque::<(Weak<_>, AbortHandle)>::new();
    let mut connections = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((socket, caller)) if connections.len() < MAX_CONNECTIONS => {
                strangers.retain(|(stranger, _)| stranger.strong_count() > 0);
                if room.available_permits() == 0
                    && let Some((_, oldest)) = strangers.pop_front()
                {
                    oldest.abort();
                }
                let permit = room.clone().acquire_owned().await;
                let stranger = Arc::new(permit.expect("it is never closed"));
                let watch = Arc::downgrade(&stranger);
                let conversation = converse(socket, stranger);
                let task = connections.spawn(async move {
                    if let Err(cause) = conversation.await {
                        tracing::debug!(%caller, %cause, "connection ended");
                    }
                });
                strangers.push_back((watch, task));
            }
            Ok((_, caller)) => tracing::warn!(%caller, "too many connections"),
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Frees the replies that wait for room when a connection ends.
struct CloseOnDrop(Arc<Outbox>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

struct AbortOnDrop(JoinHandle<io::Result<()>>);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl<H: Handler> Server<H> {
    async fn converse(self: Arc<Self>, socket: TcpStream, stranger: Stranger) -> io::Result<()> {
        let (mut stream, role) = timeout(HANDSHAKE_TIMEOUT, self.keys.accept(socket)).await??;
        drop(stranger);
        let is_controls = stream.get_ref().1.alpn_protocol() == Some(CONTROL_PROTOCOL);
        let Some(runtime) = self.handler.data_runtime().filter(|_| !is_controls) else {
            return self.attend(stream, role).await;
        };
        let server = self.clone();
        let mut task = AbortOnDrop(runtime.spawn(async move {
            stream.get_mut().0.move_here()?;
            server.attend(stream, role).await
        }));
        (&mut task.0).await?
    }

    async fn attend(&self, stream: TlsStream<TcpStream>, role: Role) -> io::Result<()> {
        let _open = self.traffic.opened();
        if !matches!(
            stream.get_ref().1.alpn_protocol(),
            Some(PROTOCOL | CONTROL_PROTOCOL)
        ) {
            return self.handler.serve_http(stream).await;
        }
        let (source, sink) = tokio::io::split(stream);
        let outbox = CloseOnDrop(Arc::new(Outbox::new()));
        tokio::select! {
            outcome = outbox.0.drain(sink, &self.traffic) => outcome,
            outcome = self.listen(source, role, &outbox.0) => outcome,
        }
    }

    async fn listen(
        &self,
        source: impl AsyncRead + Unpin,
        role: Role,
        outbox: &Arc<Outbox>,
    ) -> io::Result<()> {
        let mut reader = FrameReader::new(source, &self.traffic);
        let calls = Arc::new(Semaphore::new(MAX_CALLS_PER_CONNECTION));
        let own_name = self.name.as_bytes();
        let (_open, connection) = tokio::sync::watch::channel(());
        let (caller, mut greeted) = (Caller { role, connection }, false);
        loop {
            // On a narrow link the caller's ping is far behind its bulk, which is a sign of life too.
            let pong = || {
                if greeted {
                    outbox.offer(Frame::signal(Kind::Pong, CONTROL_LANE));
                }
            };
            let began = Instant::now();
            let chunk = reader.read_chunk_noting(|_| {
                if began.elapsed() >= SLOW_CHUNK {
                    pong();
                }
            });
            let Some(frame) = timeout(SILENCE_TIMEOUT, chunk).await?? else {
                pong();
                continue;
            };
            match frame.kind {
                Kind::Hello if frame.body != own_name => {
                    let body = Bytes::copy_from_slice(own_name);
                    outbox.offer(Frame { body, ..frame });
                }
                Kind::Hello | Kind::Ping => {
                    greeted |= frame.kind == Kind::Hello;
                    outbox.offer(Frame::signal(Kind::Pong, CONTROL_LANE));
                }
                _ if !greeted => {}
                Kind::Tell if role == Role::Node => self.handler.hear(frame.body),
                Kind::Call => match calls.clone().try_acquire_owned() {
                    Ok(permit) => self.start_call(frame, caller.clone(), outbox.clone(), permit),
                    Err(_) => outbox.offer(Frame::signal(Kind::Busy, frame.lane)),
                },
                kind => return Err(io::Error::other(format!("unexpected {kind:?} message"))),
            }
        }
    }

    fn start_call(
        &self,
        call: Frame,
        caller: Caller,
        outbox: Arc<Outbox>,
        permit: OwnedSemaphorePermit,
    ) {
        let handler = self.handler.clone();
        spawn(async move {
            let body = handler.answer(call.body, caller).await;
            outbox
                .push(Frame {
                    kind: Kind::Reply,
                    lane: call.lane,
                    body,
                })
                .await;
            drop(permit);
        });
    }
}
