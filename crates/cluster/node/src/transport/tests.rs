use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::frame::{CHUNK_BYTES, Frame, FrameReader, Kind};
use super::outbox::Outbox;
use super::*;
use crate::cluster::{Cluster, Keys, Role, parse_hosts};

/// Echoes calls, and passes on what it is told.
#[derive(Clone)]
struct Echo(mpsc::Sender<Bytes>);

impl Handler for Echo {
    async fn answer(&self, body: Bytes, _: Caller) -> Bytes {
        body
    }

    fn hear(&self, body: Bytes) {
        self.0.try_send(body).unwrap();
    }

    async fn serve_http(&self, _: impl AsyncRead + AsyncWrite + Send) -> io::Result<()> {
        Ok(())
    }
}

struct Fixture {
    dir: tempfile::TempDir,
    cluster: Cluster,
    listener: std::net::TcpListener,
}

impl Fixture {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::init(dir.path(), parse_hosts("a").unwrap()).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        Self {
            dir,
            cluster,
            listener,
        }
    }

    fn keys(&self, role: Role) -> Keys {
        self.cluster.keys(role).unwrap()
    }

    fn serve(&self) -> (JoinHandle<std::convert::Infallible>, mpsc::Receiver<Bytes>) {
        let listener =
            regraft_runtime::net::TcpListener::from_std(self.listener.try_clone().unwrap())
                .unwrap();
        let (sender, heard) = mpsc::channel(100);
        let name = "a".parse().unwrap();
        (
            tokio::spawn(serve(
                listener,
                name,
                self.keys(Role::Node),
                Arc::default(),
                Echo(sender),
            )),
            heard,
        )
    }

    fn link(&self, name: &str, keys: Keys) -> Arc<Link> {
        let port = self.listener.local_addr().unwrap().port();
        let locate = Box::new(move || vec![format!("127.0.0.1:{port}").parse().unwrap()]);
        Link::new(
            name.parse().unwrap(),
            1,
            locate,
            keys,
            Arc::default(),
            regraft_runtime::task::Handle::current(),
        )
    }
}

async fn until_answered(link: &Arc<Link>) {
    let retry = async {
        while link
            .call("again".into(), &Arrivals::default())
            .await
            .is_err()
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), retry)
        .await
        .expect("the link recovers");
}

#[tokio::test]
async fn concurrent_calls_of_any_size_get_their_own_answers() {
    let fixture = Fixture::new();
    let _server = fixture.serve();
    let link = fixture.link("a", fixture.keys(Role::Client));
    let sizes = [
        20 << 20,
        0,
        1,
        CHUNK_BYTES,
        CHUNK_BYTES + 1,
        2 * CHUNK_BYTES,
        70 << 20,
    ];
    futures_util::future::join_all(sizes.map(async |size| {
        let body: Bytes = (0..size).map(|i| (i % 251 + size) as u8).collect();
        assert!(
            link.call(body.clone(), &Arrivals::default()).await.unwrap() == body,
            "{size} bytes"
        );
    }))
    .await;
}

#[tokio::test]
async fn an_answer_is_arriving_only_for_its_own_caller_and_only_until_it_is_whole() {
    let fixture = Fixture::new();
    let _server = fixture.serve();
    let link = fixture.link("a", fixture.keys(Role::Client));
    let (own, other) = (Arrivals::default(), Arrivals::default());
    let arriving = async || {
        while !own.any() {
            tokio::task::yield_now().await;
        }
    };
    for is_abandoned in [false, true] {
        let mut call = Box::pin(link.call(vec![0; 70 << 20].into(), &own));
        tokio::select! {
            _ = &mut call => panic!("it was never seen to arrive"),
            () = arriving() => {}
        }
        link.call("short".into(), &other).await.unwrap();
        assert!(!other.any());
        match is_abandoned {
            true => drop(call),
            false => drop(call.await.unwrap()),
        }
        assert!(!own.any());
    }
}

#[tokio::test]
async fn patience_does_not_end_while_an_answer_is_arriving() {
    let fixture = Fixture::new();
    let _server = fixture.serve();
    let link = fixture.link("a", fixture.keys(Role::Client));
    let own = Arrivals::default();
    let mut call = Box::pin(link.call(vec![0; 70 << 20].into(), &own));
    while !own.any() {
        assert!(futures_util::poll!(&mut call).is_pending());
        tokio::task::yield_now().await;
    }
    assert!(own.within(Duration::ZERO, call).await.unwrap().is_ok());
    let silence = std::future::pending::<()>();
    assert_eq!(own.within(Duration::ZERO, silence).await, None);
}

#[tokio::test]
async fn a_peer_is_not_down_while_a_chunk_of_its_answer_trickles_in() {
    call_through_a_narrow_link(false).await;
}

#[tokio::test]
async fn a_peer_is_not_down_while_a_chunk_of_the_call_trickles_out() {
    call_through_a_narrow_link(true).await;
}

async fn call_through_a_narrow_link(is_call_slow: bool) {
    let fixture = Fixture::new();
    let _server = fixture.serve();
    let relay = Fixture::new();
    let listener = TcpListener::from_std(relay.listener.try_clone().unwrap()).unwrap();
    let server = fixture.listener.local_addr().unwrap();
    tokio::spawn(async move {
        let (calls, near) = listener.accept().await?.0.into_split();
        let (answers, far) = tokio::net::TcpStream::connect(server).await?.into_split();
        let ((mut from, mut to), mut quick) = match is_call_slow {
            true => ((calls, far), (answers, near)),
            false => ((answers, near), (calls, far)),
        };
        tokio::spawn(async move { tokio::io::copy(&mut quick.0, &mut quick.1).await });
        // A chunk takes 2.4 s, and each of its records a quarter of that.
        let mut piece = [0; 4 << 10];
        while let count @ 1.. = from.read(&mut piece).await? {
            to.write_all(&piece[..count]).await?;
            tokio::time::sleep(Duration::from_millis(150) * count as u32 / 4_096).await;
        }
        io::Result::Ok(())
    });
    let link = relay.link("a", fixture.keys(Role::Client));
    let (body, arrivals) = (vec![0; CHUNK_BYTES + 1], Arrivals::default());
    assert_eq!(
        link.call(body.clone().into(), &arrivals).await.unwrap(),
        body
    );
}

#[tokio::test]
async fn only_a_long_answer_counts_as_a_download() {
    let cases = [
        (Kind::Reply, 100),
        (Kind::Tell, 1 << 20),
        (Kind::Reply, 1 << 20),
    ];
    for (number, (kind, size)) in cases.into_iter().enumerate() {
        let (traffic, mut bytes) = (Traffic::default(), Vec::new());
        let mut frame = Frame::signal(kind, 1);
        frame.body = vec![0; size].into();
        frame.write_chunk(&mut bytes);
        let mut reader = FrameReader::new(&bytes[..], &traffic);
        reader.read_chunk().await.unwrap();
        assert_eq!(traffic.is_downloading(), number == 2);
    }
}

#[tokio::test]
async fn a_small_message_passes_a_large_one_but_not_in_its_own_lane() {
    let outbox = Outbox::new();
    for (lane, size) in [(1, 20 << 20), (1, 1), (2, 2)] {
        outbox
            .push(Frame {
                kind: Kind::Tell,
                lane,
                body: vec![0; size].into(),
            })
            .await;
    }
    let traffic = Traffic::default();
    let (sink, source) = tokio::io::duplex(4096);
    let read = async {
        let (mut reader, mut sizes) = (FrameReader::new(source, &traffic), Vec::new());
        while sizes.len() < 3 {
            sizes.extend(
                reader
                    .read_chunk()
                    .await
                    .unwrap()
                    .map(|frame| frame.body.len()),
            );
        }
        sizes
    };
    tokio::select! {
        sizes = read => assert_eq!(sizes, [2, 20 << 20, 1]),
        outcome = outbox.drain(sink, &traffic) => panic!("{outcome:?}"),
    }
}

#[tokio::test]
async fn bad_chunks_are_refused_before_anything_is_allocated() {
    let traffic = Traffic::default();
    for (kind, more, length) in [(99, 0, 0u32), (3, 0, u32::MAX), (3, 1, 0)] {
        let bytes = [&[kind, more][..], &[0; 8], &length.to_be_bytes()].concat();
        let error = FrameReader::new(&bytes[..], &traffic)
            .read_chunk()
            .await
            .err()
            .unwrap();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn a_silent_peer_is_marked_down_and_welcomed_back() {
    let fixture = Fixture::new();
    let link = fixture.link("a", fixture.keys(Role::Client));
    assert!(matches!(
        link.call("anyone?".into(), &Arrivals::default()).await,
        Err(LinkError::Down(_))
    ));
    assert_eq!(link.health(), Health::Down);

    let (server, _heard) = fixture.serve();
    until_answered(&link).await;
    server.abort();
    link.reaches(Health::Down).await;

    let _restarted = fixture.serve();
    until_answered(&link).await;
}

#[tokio::test]
async fn a_caller_with_another_clusters_key_gets_nothing() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    let _server = fixture.serve();
    // It trusts the node, so that only the node's own check stands in the way.
    let authority = |fixture: &Fixture| fixture.dir.path().join("keys/ca.pem");
    std::fs::copy(authority(&fixture), authority(&other)).unwrap();
    let link = fixture.link("a", other.keys(Role::Client));
    assert!(matches!(
        link.call("hello".into(), &Arrivals::default()).await,
        Err(LinkError::Down(_))
    ));
}

#[tokio::test]
async fn only_the_nodes_key_may_send_one_way_messages() {
    let fixture = Fixture::new();
    let (_server, mut heard) = fixture.serve();
    let client = fixture.link("a", fixture.keys(Role::Client));
    client.tell(0, "from a client".into());
    client.reaches(Health::Down).await;
    let node = fixture.link("a", fixture.keys(Role::Node));
    node.tell(0, "from a node".into());
    assert_eq!(heard.recv().await.unwrap(), "from a node");
}

#[tokio::test]
async fn a_node_does_not_answer_for_another_name() {
    let fixture = Fixture::new();
    let _server = fixture.serve();
    let error = fixture
        .link("b", fixture.keys(Role::Client))
        .call("hello".into(), &Arrivals::default())
        .await
        .unwrap_err();
    assert_eq!(error.to_string(), "the node at its address is named a");
}
