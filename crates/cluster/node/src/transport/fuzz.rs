//! The fuzz target for a connection's bytes. It lives here because the framing is private.

use std::collections::{BTreeMap, VecDeque};

use futures_util::FutureExt;
use regraft_store::{GroupId, Message, Request, Response, Wire};

use super::Traffic;
use super::frame::{CHUNK_BYTES, CONTROL_LANE, Frame, FrameReader, Kind, Lane};
use crate::protocol::{Answer, Call, Outcome, PeerMessage};

type Lanes = BTreeMap<Lane, VecDeque<(Kind, bytes::Bytes)>>;

fn by_lane(frames: impl IntoIterator<Item = Frame>) -> Lanes {
    let mut lanes = Lanes::new();
    for Frame { kind, lane, body } in frames {
        lanes.entry(lane).or_default().push_back((kind, body));
    }
    lanes
}

/// The whole messages in `bytes`, up to the first error.
fn read(bytes: &[u8]) -> Lanes {
    let traffic = Traffic::default();
    let mut reader = FrameReader::new(bytes, &traffic);
    by_lane(std::iter::from_fn(|| reader.read_chunk().now_or_never()?.ok()).flatten())
}

/// Writes the messages, with the lanes taking turns.
fn write(mut lanes: Lanes) -> Vec<u8> {
    let mut out = Vec::new();
    while !lanes.is_empty() {
        lanes.retain(|&lane, queue| {
            let (kind, body) = queue.pop_front().expect("no lane is empty");
            let mut frame = Frame { kind, lane, body };
            if frame.write_chunk(&mut out) {
                queue.push_front((kind, frame.body));
            }
            !queue.is_empty()
        });
    }
    out
}

/// Whether `body` is a `T`. If so, it must read back from its own bytes.
fn decodes<T: Wire>(body: &[u8]) -> bool {
    let Ok(bytes) = T::from_bytes(body).map(|value| value.to_bytes()) else {
        return false;
    };
    let again = T::from_bytes(&bytes).map(|value| value.to_bytes());
    assert_eq!(again, Ok(bytes));
    true
}

/// Two connections that carry the store's messages. The second has one of several chunks.
pub fn connection_seeds(request: Request, response: Response, message: Message) -> Vec<Vec<u8>> {
    let group = GroupId([0; 16]);
    let long = Call::Service(group, vec![7; CHUNK_BYTES].into());
    let messages = [
        (Kind::Hello, CONTROL_LANE, b"node".into()),
        (Kind::Ping, CONTROL_LANE, Vec::new()),
        (Kind::Call, 2, Call::Store(group, request).to_bytes()),
        (Kind::Call, 3, Call::Status.to_bytes()),
        (
            Kind::Reply,
            4,
            Outcome(Ok(Answer::Store(response))).to_bytes(),
        ),
        (
            Kind::Reply,
            5,
            Outcome(Err(crate::Error::wrong_answer())).to_bytes(),
        ),
        (
            Kind::Tell,
            6,
            PeerMessage {
                group,
                from: crate::NodeName::local(),
                to: regraft_store::Seat(0),
                message,
            }
            .to_bytes(),
        ),
        (Kind::Call, 1, long.to_bytes()),
    ];
    let connection = |messages: &[(Kind, Lane, Vec<u8>)]| {
        let frames = messages.iter().cloned().map(|(kind, lane, body)| Frame {
            kind,
            lane,
            body: body.into(),
        });
        write(by_lane(frames))
    };
    vec![
        connection(&messages[..messages.len() - 1]),
        connection(&messages),
    ]
}

/// Whatever messages are read, each lane's come through again when they are sent on. Returns
/// whether there were some, and all made sense.
pub fn connection(bytes: &[u8]) -> bool {
    let lanes = read(bytes);
    assert!(read(&write(lanes.clone())) == lanes);
    let makes_sense = |(kind, body): &(Kind, bytes::Bytes)| match kind {
        Kind::Call => decodes::<Call>(body),
        Kind::Reply => decodes::<Outcome>(body),
        Kind::Tell => decodes::<PeerMessage>(body),
        _ => true,
    };
    let senseless = lanes
        .values()
        .flatten()
        .filter(|message| !makes_sense(message));
    senseless.count() == 0 && !lanes.is_empty()
}
