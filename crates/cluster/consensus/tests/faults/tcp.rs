//! The least transport: TCP, with one call at a time on each connection. A callee that works on a call says so,
//! and a call fails on silence.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use regraft_consensus::{Consensus, Peer, StateMachine, Transport};
use regraft_runtime::net::{TcpListener, TcpStream};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

/// As in the real transport.
const SILENCE: Duration = Duration::from_millis(1_500);
/// So much of a message must pass in that time.
const PART_BYTES: usize = 1 << 20;
/// In place of a length, a sign of life.
const AT_WORK: u32 = u32::MAX;

/// The idle connections, by their `HOST:PORT`.
#[derive(Default)]
pub struct Tcp(Mutex<BTreeMap<String, Vec<TcpStream>>>);

impl Transport for Tcp {
    fn call<'a>(&'a self, to: &'a Peer, request: Vec<u8>) -> BoxFuture<'a, io::Result<Vec<u8>>> {
        Box::pin(async move {
            // It takes all, so that if this one is dead, none of the others is tried.
            let mut idle = self.0.lock().remove(&to.address).unwrap_or_default();
            let (host, port) = to.address.split_once(':').unwrap();
            let mut stream = match idle.pop() {
                Some(stream) => stream,
                None => {
                    let connect = TcpStream::connect((host.into(), port.parse().unwrap()));
                    timeout(SILENCE, connect).await??
                }
            };
            send(&mut stream, &request).await?;
            let mut length = AT_WORK;
            while length == AT_WORK {
                length = timeout(SILENCE, stream.read_u32()).await??;
            }
            let reply = receive(&mut stream, length).await?;
            idle.push(stream);
            self.0
                .lock()
                .entry(to.address.clone())
                .or_default()
                .extend(idle);
            Ok(reply)
        })
    }
}

pub async fn serve<M: StateMachine>(
    node: Arc<Consensus<M>>,
    address: SocketAddr,
) -> io::Result<()> {
    let answer = move |request: Vec<u8>| {
        let node = node.clone();
        async move { node.answer(&request).await }
    };
    serve_with(answer, address).await
}

pub async fn serve_with<F: Future<Output = Vec<u8>> + Send>(
    answer: impl Fn(Vec<u8>) -> F + Clone + Send + 'static,
    address: SocketAddr,
) -> io::Result<()> {
    let listener = TcpListener::bind(address)?;
    loop {
        let (mut stream, answer) = (listener.accept().await?.0, answer.clone());
        spawn(async move {
            while let Ok(length) = stream.read_u32().await
                && let Ok(request) = receive(&mut stream, length).await
            {
                let mut work = std::pin::pin!(answer(request));
                let reply = loop {
                    match timeout(SILENCE / 5, &mut work).await {
                        Ok(reply) => break reply,
                        Err(_) => _ = stream.write_all(&AT_WORK.to_be_bytes()).await,
                    }
                };
                _ = send(&mut stream, &reply).await;
            }
        });
    }
}

async fn send(stream: &mut TcpStream, bytes: &[u8]) -> io::Result<()> {
    let message = [&(bytes.len() as u32).to_be_bytes(), bytes].concat();
    for part in message.chunks(PART_BYTES) {
        timeout(SILENCE, stream.write_all(part)).await??;
    }
    Ok(())
}

async fn receive(stream: &mut TcpStream, length: u32) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    for part in bytes.chunks_mut(PART_BYTES) {
        timeout(SILENCE, stream.read_exact(part)).await??;
    }
    Ok(bytes)
}
