//! Ports for the tests of this crate and of those that use it.

use std::net::{Ipv4Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

/// An address on this machine that a node can listen on, again and again, and that the system
/// gives to nobody else until this process ends.
pub fn reserved_address() -> SocketAddr {
    let reserve = || {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        // It stays bound, and never listens.
        Box::leak(Box::new(std::net::TcpListener::from(socket))).local_addr()
    };
    reserve().expect("a port is free")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_is_taken_before_and_after_its_listener() {
        let address = reserved_address();
        let stranger = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        assert!(stranger.bind(&address.into()).is_err());
        drop(std::net::TcpListener::bind(address).unwrap());
        assert!(stranger.bind(&address.into()).is_err());
    }
}
