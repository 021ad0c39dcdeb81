//! The least transport: TCP, with one call at a time on each connection.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use regraft_consensus::{Consensus, Peer, StateMachine, Transport};
use regraft_runtime::net::{TcpListener, TcpStream};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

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
                None => TcpStream::connect((host.into(), port.parse().unwrap())).await?,
            };
            send(&mut stream, &request).await?;
            let reply = receive(&mut stream).await?;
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
            while let Ok(request) = receive(&mut stream).await {
                let reply = answer(request).await;
                _ = send(&mut stream, &reply).await;
            }
        });
    }
}

async fn send(stream: &mut TcpStream, bytes: &[u8]) -> io::Result<()> {
    stream
        .write_all(&[&(bytes.len() as u32).to_be_bytes(), bytes].concat())
        .await
}

async fn receive(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; stream.read_u32().await? as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}
