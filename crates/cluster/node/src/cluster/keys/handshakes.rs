//! Who gets through a handshake with the right key.

use tokio::net::{TcpListener, TcpStream};

use super::*;

fn node_keys(clock: fn() -> SystemTime) -> Keys {
    let dir = tempfile::tempdir().unwrap();
    generate(&dir.path().join("keys")).unwrap();
    Keys::load_with(&dir.path().join("keys"), Role::Node, KeyClock(clock)).unwrap()
}

/// Whether the caller and the node are each content.
async fn shake(caller: &Keys, node: &Keys) -> [bool; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap());
    let (near, (far, _)) = (near.await.unwrap(), listener.accept().await.unwrap());
    let (called, accepted) = tokio::join!(caller.connect(near), node.accept(far));
    [called.is_ok(), accepted.is_ok()]
}

#[tokio::test]
async fn a_machine_whose_clock_has_fallen_back_to_1970_calls_and_is_called() {
    let keys = node_keys(|| SystemTime::UNIX_EPOCH);
    assert_eq!(shake(&keys, &keys).await, [true; 2]);
}

#[tokio::test]
async fn an_earlier_release_is_refused_as_a_caller_and_as_a_node() {
    let keys = node_keys(SystemTime::now);
    assert_eq!(shake(&keys, &keys).await, [true; 2]);
    for version in 1..=10 {
        let protocol = format!("regraft/{version}").into_bytes();
        let mut caller = ClientConfig::clone(keys.connector.config());
        let mut node = ServerConfig::clone(keys.acceptor.config());
        caller.alpn_protocols = vec![protocol.clone()];
        node.alpn_protocols = vec![protocol, b"http/1.1".to_vec()];
        let earlier = Keys {
            connector: Arc::new(caller).into(),
            acceptor: Arc::new(node).into(),
            ..keys.clone()
        };
        assert_eq!(shake(&earlier, &keys).await, [false; 2]);
        assert_eq!(shake(&keys, &earlier).await, [false; 2]);
    }
}

#[tokio::test]
async fn a_handshake_uses_the_quick_curves() {
    let (keys, (near, far)) = (node_keys(SystemTime::now), tokio::io::duplex(1 << 16));
    let (called, _accepted) = tokio::join!(keys.connect(near), keys.accept(far));
    let group = called.unwrap().get_ref().1.negotiated_key_exchange_group();
    assert_eq!(group.unwrap().name(), NamedGroup::X25519);
    let scheme = [rustls::SignatureScheme::ECDSA_NISTP256_SHA256];
    let resolver = &keys.connector.config().client_auth_cert_resolver;
    assert!(
        resolver
            .resolve(&[], &scheme)
            .unwrap()
            .key
            .choose_scheme(&scheme)
            .is_some()
    );
}
