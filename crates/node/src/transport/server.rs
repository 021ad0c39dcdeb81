//! The answering end: accepts holders of the cluster's keys, and nobody else.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use regraft_runtime::net::{TcpListener, TcpStream};
use regraft_runtime::task::{JoinSet, spawn};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::Traffic;
use super::frame::{CONTROL_LANE, Frame, FrameReader, Kind};
use super::outbox::Outbox;
use crate::cluster::{Keys, PROTOCOL, Role};

const MAX_CONNECTIONS: usize = 16_384;
const MAX_CALLS_PER_CONNECTION: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a caller keeps an unused connection, so that only lost callers are timed out.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(150);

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
    accept_all(listener, |socket| server.clone().converse(socket)).await
}

/// Runs `converse` as a task for each connection, up to a bound.
pub(crate) async fn accept_all<F>(
    listener: TcpListener,
    converse: impl Fn(TcpStream) -> F,
) -> Infallible
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((socket, caller)) if connections.len() < MAX_CONNECTIONS => {
                let conversation = converse(socket);
                connections.spawn(async move {
                    if let Err(cause) = conversation.await {
                        tracing::debug!(%caller, %cause, "connection ended");
                    }
                });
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

impl<H: Handler> Server<H> {
    async fn converse(self: Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let (stream, role) = timeout(HANDSHAKE_TIMEOUT, self.keys.accept(socket)).await??;
        let _open = self.traffic.opened();
        if stream.get_ref().1.alpn_protocol() != Some(PROTOCOL) {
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
            let Some(frame) = timeout(SILENCE_TIMEOUT, reader.read_chunk()).await?? else {
                // On a narrow link the caller's ping is far behind its bulk, which is a sign of life too.
                if greeted {
                    outbox.offer(Frame::signal(Kind::Pong, CONTROL_LANE));
                }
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
