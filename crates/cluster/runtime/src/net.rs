//! TCP connections.

use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpSocket;

use crate::simulator::{self, Listener, Stream};

/// Room for every node of a large cluster to connect at once.
const LISTEN_BACKLOG: u32 = 4096;
/// The most that waits in the kernel to be sent. The rest stays in the sender's own queues, where small
/// messages can pass it.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 256 << 10;

/// The addresses of `host`, if any are known. It blocks.
pub fn resolve(host: &str) -> Vec<IpAddr> {
    if simulator::current().is_some() {
        return Vec::new();
    }
    let found = (host, 0).to_socket_addrs();
    found.into_iter().flatten().map(|it| it.ip()).collect()
}

/// A connection that sends small writes at once.
pub struct TcpStream(Socket);

enum Socket {
    Real(tokio::net::TcpStream),
    Simulated(Box<dyn Stream>),
    /// It could not be moved.
    Lost(tokio::io::Empty),
}

impl TcpStream {
    /// Connects to a host, by its name or address, and a port.
    pub async fn connect((host, port): (String, u16)) -> io::Result<Self> {
        match simulator::current() {
            Some(simulator) => Ok(Self(Socket::Simulated(
                simulator.connect(host, port).await?,
            ))),
            None => Self::tuned(tokio::net::TcpStream::connect((host, port)).await?),
        }
    }

    fn tuned(socket: tokio::net::TcpStream) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        socket.set_nodelay(true)?;
        Ok(Self(Socket::Real(socket)))
    }

    /// Has the caller's runtime watch it from now on, in place of the one that has opened it.
    pub fn move_here(&mut self) -> io::Result<()> {
        self.0 = match std::mem::replace(&mut self.0, Socket::Lost(tokio::io::empty())) {
            Socket::Real(it) => Socket::Real(tokio::net::TcpStream::from_std(it.into_std()?)?),
            other => other,
        };
        Ok(())
    }

    fn stream(&mut self) -> Pin<&mut dyn Stream> {
        Pin::new(match &mut self.0 {
            Socket::Real(it) => it,
            Socket::Simulated(it) => &mut **it,
            Socket::Lost(it) => it,
        })
    }
}

impl AsyncRead for TcpStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream().poll_read(context, buffer)
    }
}

#[deny(clippy::missing_trait_methods)]
impl AsyncWrite for TcpStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        match &self.0 {
            Socket::Real(it) => it.is_write_vectored(),
            Socket::Simulated(it) => it.is_write_vectored(),
            Socket::Lost(it) => it.is_write_vectored(),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(context)
    }
}

/// An open port.
pub struct TcpListener(Port);

enum Port {
    Real(tokio::net::TcpListener),
    Simulated(Box<dyn Listener>),
}

impl TcpListener {
    /// Opens a port, even if it was in use a moment ago. Must be called within a runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        if let Some(simulator) = simulator::current() {
            return Ok(Self(Port::Simulated(simulator.bind(address.port())?)));
        }
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self(Port::Real(socket.listen(LISTEN_BACKLOG)?)))
    }

    /// Takes over a real port that does not block. Must be called within a runtime.
    pub fn from_std(listener: std::net::TcpListener) -> io::Result<Self> {
        tokio::net::TcpListener::from_std(listener).map(|it| Self(Port::Real(it)))
    }

    /// The next connection, and where it is from.
    pub async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        match &self.0 {
            Port::Real(listener) => loop {
                let (socket, caller) = listener.accept().await?;
                // Some systems refuse options on a connection that its caller has already reset.
                if let Ok(stream) = TcpStream::tuned(socket) {
                    return Ok((stream, caller));
                }
            },
            Port::Simulated(listener) => {
                let (stream, caller) = listener.accept().await?;
                Ok((TcpStream(Socket::Simulated(stream)), caller))
            }
        }
    }
}
