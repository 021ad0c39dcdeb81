//! Targets that read the store's messages, and hand them to a replica.

use std::sync::{Arc, LazyLock};

use regraft_circuit::codec::{Reader, put_bytes};
use regraft_store::{
    Batch, Config, Follow, GroupId, Input, Libraries, Limits, MemoryDisk, Message, Output, Record,
    Replica, Request, Response, Seat, StartId, Token, Wire,
};

use crate::sample::SAMPLE;

const SEATS: u8 = 3;

static LIBRARIES: LazyLock<Arc<Libraries>> = LazyLock::new(Arc::default);

/// The sample's group, and the batches that give it its root.
static GROUP: LazyLock<(GroupId, Vec<Batch>)> = LazyLock::new(|| {
    let (library, circuit) = (SAMPLE.checker.library(), SAMPLE.ledger.root());
    Input {
        library,
        circuit,
        frame: &[],
        coupling: None,
    }
    .pack([0; 16])
});

/// Inputs here are lists of messages, each after its length.
fn script(messages: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    messages
        .into_iter()
        .for_each(|message| put_bytes(&mut bytes, &message));
    bytes
}

fn decoded<T: Wire>(script: &[u8]) -> impl Iterator<Item = T> {
    let mut reader = Reader::new(script);
    std::iter::from_fn(move || reader.bytes().ok()).filter_map(|bytes| T::from_bytes(bytes).ok())
}

fn root_requests() -> impl Iterator<Item = Request> {
    GROUP.1.iter().cloned().map(Request::Save)
}

/// Saves the sample's records, and reads in every way.
fn requests() -> Vec<Request> {
    let diffs = Batch::of_diffs(&SAMPLE.diffs, |_| false);
    let records = [
        Record::Selection(SAMPLE.selection.clone().into()),
        Record::Note(vec![1, 2]),
    ]
    .map(Batch::from);
    let follow = Request::Follow(Follow {
        from: None,
        to: SAMPLE.selection.id(),
        skip: 0,
    });
    let reads = [
        Request::Best,
        Request::Root,
        Request::Notes(None),
        follow,
        Request::Contents(None),
        Request::Merges,
        Request::Digest,
    ];
    diffs
        .into_iter()
        .chain(records)
        .map(Request::Save)
        .chain(reads)
        .collect()
}

/// The answers of a lone replica that holds the root. No request may stop it.
fn serve(requests: impl IntoIterator<Item = Request>) -> Vec<Response> {
    let (mut replica, mut responses) = (Replica::in_memory(GROUP.0, LIBRARIES.clone()), Vec::new());
    for (request, number) in root_requests().chain(requests).zip(0..) {
        replica.request(Token(number), request);
        replica.tick(500 * number);
        replica.sync().expect("no request stops a replica");
        responses.extend(
            replica
                .take_outputs()
                .into_iter()
                .filter_map(|output| match output {
                    Output::Reply(_, response) => Some(response),
                    Output::Send(..) => None,
                }),
        );
    }
    replica.snapshot().expect("the best can be read");
    responses.split_off(GROUP.1.len())
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    vec![script(requests().iter().map(Wire::to_bytes))]
}

pub fn request(bytes: &[u8]) -> bool {
    serve(decoded(bytes))
        .iter()
        .any(|response| matches!(response, Response::Saved(_)))
}

pub fn response_seeds() -> Vec<Vec<u8>> {
    serve(requests()).iter().map(Wire::to_bytes).collect()
}

pub fn response(bytes: &[u8]) -> bool {
    let Ok(response) = Response::from_bytes(bytes) else {
        return false;
    };
    let bytes = response.to_bytes();
    assert_eq!(
        Response::from_bytes(&bytes)
            .expect("a response reads back")
            .to_bytes(),
        bytes
    );
    true
}

fn founded(seat: u8) -> Replica {
    let config = Config {
        group: GROUP.0,
        seat: Seat(seat),
        size: SEATS.into(),
        start: StartId(seat.into()),
        libraries: LIBRARIES.clone(),
        limits: Limits::default(),
    };
    let mut replica = Replica::open(config, Box::new(MemoryDisk)).expect("an empty disk opens");
    replica.request(
        Token(0),
        Request::Found((0..SEATS.into()).map(StartId).collect()),
    );
    replica
}

/// What the last replica of a group hears while the first takes the sample's records.
pub fn peer_seeds() -> Vec<Vec<u8>> {
    let (mut replicas, mut heard) = (Vec::from_iter((0..SEATS).map(founded)), Vec::new());
    for (request, number) in root_requests().chain(requests()).zip(1..) {
        replicas[0].request(Token(number), request);
        for seat in (0..replicas.len()).cycle().take(3 * replicas.len()) {
            replicas[seat].sync().expect("memory does not fail");
            for output in replicas[seat].take_outputs() {
                if let Output::Send(to, message) = output {
                    heard.extend((to.0 == SEATS - 1).then(|| message.to_bytes()));
                    replicas[usize::from(to.0)].receive(message);
                }
            }
        }
    }
    vec![script(heard)]
}

/// A peer's wrong message may stop a replica, which then says why. It may not make it panic.
pub fn peer(bytes: &[u8]) -> bool {
    let mut replica = founded(SEATS - 1);
    for (message, number) in decoded::<Message>(bytes).zip(0..) {
        replica.receive(message);
        replica.tick(100 * number);
        if replica.sync().is_err() {
            return false;
        }
        replica.take_outputs();
    }
    replica.best().is_some()
}
