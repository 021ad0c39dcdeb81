//! Ports and connections, as a program sees them.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use regraft_runtime::simulator::{BoxFuture, Listener, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::network::{Backlog, EndId, Network, Packet, wake};
use crate::process::Process;
use crate::{MachineId, state};

/// A write waits while so many earlier ones are unread.
const MAX_OUTSTANDING: usize = 1 << 12;
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

fn network<T>(work: impl FnOnce(&mut Network) -> T) -> T {
    state::with(|state| work(&mut state.network))
}

fn wait<T>(waker: &mut Option<Waker>, context: &Context<'_>) -> Poll<T> {
    let current = context.waker();
    (waker.get_or_insert_with(|| current.clone())).clone_from(current);
    Poll::Pending
}

pub(crate) struct Port((MachineId, u16));

impl Port {
    pub fn bind(port: u16) -> io::Result<Self> {
        let address = (Process::current().machine.id, port);
        if network(|it| it.ports.contains_key(&address)) {
            return Err(ErrorKind::AddrInUse.into());
        }
        network(|it| it.ports.insert(address, Backlog::default()));
        Ok(Self(address))
    }
}

impl Listener for Port {
    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, SocketAddr)>> {
        Box::pin(poll_fn(|context| {
            network(|network| {
                let backlog = network.ports.get_mut(&self.0).expect("it is open");
                let Some(end) = backlog.ends.pop_front() else {
                    return wait(&mut backlog.acceptor, context);
                };
                let caller = FIRST_ADDRESS.to_bits() + network.ends[end ^ 1].machine.0 as u32;
                let caller = SocketAddr::from((Ipv4Addr::from_bits(caller), end as u16));
                Poll::Ready(Ok((Box::new(Connection(end)) as _, caller)))
            })
        }))
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        network(|network| {
            let backlog = network.ports.remove(&self.0).expect("it is open");
            backlog.ends.into_iter().for_each(|end| network.close(end));
        });
    }
}

pub(crate) struct Connection(EndId);

impl Connection {
    pub async fn open(host: String, port: u16) -> io::Result<Box<dyn Stream>> {
        let caller = Process::current().machine.id;
        let callee = state::with(|it| Some(it.machines.iter().find(|it| it.name == host)?.id));
        let callee = callee.ok_or(ErrorKind::ConnectionRefused)?;
        let connection = Self(network(|it| it.connect(caller, (callee, port))));
        let answer = poll_fn(|context| {
            network(|network| {
                let end = &mut network.ends[connection.0];
                match end.error {
                    Some(error) => Poll::Ready(Err(error)),
                    None if end.is_open => Poll::Ready(Ok(())),
                    None => wait(&mut end.reader, context),
                }
            })
        });
        answer.await?;
        Ok(Box::new(connection))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        network(|it| it.close(self.0));
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        network(|network| {
            let end = &mut network.ends[self.0];
            let Some(bytes) = end.unread.front_mut() else {
                return match end.error {
                    _ if end.is_at_end => Poll::Ready(Ok(())),
                    Some(error) => Poll::Ready(Err(error.into())),
                    None => wait(&mut end.reader, context),
                };
            };
            let count = bytes.len().min(buffer.remaining());
            buffer.put_slice(bytes.drain(..count).as_slice());
            if bytes.is_empty() {
                end.unread.pop_front();
                let peer = &mut network.ends[self.0 ^ 1];
                peer.outstanding -= 1;
                wake(&mut peer.writer);
            }
            Poll::Ready(Ok(()))
        })
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        network(|network| {
            let end = &mut network.ends[self.0];
            if !end.is_open {
                return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
            }
            if end.outstanding == MAX_OUTSTANDING {
                return wait(&mut end.writer, context);
            }
            if !bytes.is_empty() {
                end.outstanding += 1;
                network.send(self.0, Packet::Data(bytes.into()));
            }
            Poll::Ready(Ok(bytes.len()))
        })
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        network(|it| it.send(self.0, Packet::Close));
        Poll::Ready(Ok(()))
    }
}
