//! Targets that read the store's messages, and hand them to a replica.

use std::sync::{Arc, LazyLock};

pub use regraft_node::fuzz::connection;
use regraft_store::{
    Batch, Config, Follow, GroupId, Input, Libraries, Limits, MemoryDisk, Message, Output, Record,
    Replica, Request, Response, Seat, StartId, Stop, Token, Wire,
};

use crate::sample::SAMPLE;
use crate::script::{messages, script};

const SEATS: u8 = 3;

static LIBRARIES: LazyLock<Arc<Libraries>> = LazyLock::new(Arc::default);

/// The sample's group, and the batches that give it its root.
pub static GROUP: LazyLock<(GroupId, Vec<Batch>)> = LazyLock::new(|| {
    let (library, circuit) = (SAMPLE.checker.library(), SAMPLE.ledger.root());
    let input = Input {
        library,
        circuit,
        frame: &SAMPLE.frame,
        coupling: None,
    };
    // With the library in the log, no run depends on what an earlier one left in `LIBRARIES`.
    let (group, mut batches) = input.pack([0; 16]);
    for record in batches.iter_mut().flat_map(|batch| &mut batch.records) {
        if let Record::Library(blob) = record {
            *record = Record::Blob(blob.to_vec());
        }
    }
    (group, batches)
});

fn decoded<T: Wire>(script: &[u8]) -> impl Iterator<Item = T> {
    messages(script).filter_map(|bytes| T::from_bytes(bytes).ok())
}

pub fn root_requests() -> impl Iterator<Item = Request> {
    GROUP.1.iter().cloned().map(Request::Save)
}

/// Saves the sample's records, and reads in every way.
pub fn requests() -> Vec<Request> {
    let diffs = Batch::of_diffs(&SAMPLE.diffs, |_| false);
    let records = [
        Record::Selection(SAMPLE.selection.clone().into()),
        Record::Note(vec![1, 2]),
        Record::Library([3, 4].into()),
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
        Request::SavedNotes(None),
    ];
    diffs
        .into_iter()
        .chain(records)
        .map(Request::Save)
        .chain(reads)
        .collect()
}

/// A lone replica's answers to `requests`.
pub fn answers(
    replica: &mut Replica,
    requests: impl IntoIterator<Item = Request>,
) -> Result<Vec<Response>, Stop> {
    let mut responses = Vec::new();
    for (request, number) in requests.into_iter().zip(0..) {
        replica.request(Token(number), request);
        replica.tick(500 * number);
        replica.sync()?;
        for output in replica.take_outputs() {
            if let Output::Reply(_, response) = output {
                responses.push(response);
            }
        }
    }
    Ok(responses)
}

/// The answers of a lone replica that holds the root. No request may stop it.
fn serve(requests: impl IntoIterator<Item = Request>) -> Vec<Response> {
    let mut replica = Replica::in_memory(GROUP.0, LIBRARIES.clone());
    let mut responses =
        answers(&mut replica, root_requests().chain(requests)).expect("no request stops a replica");
    let mut sketch = replica.sketch().expect("the best can be read");
    let sketch = sketch.as_mut().expect("the root is saved");
    (replica.name_gates(sketch, usize::MAX)).expect("its gates have IDs");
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

pub fn config(seat: u8, seats: u8, start: StartId) -> Config {
    Config {
        group: GROUP.0,
        seat: Seat(seat),
        machines: regraft_store::Machines::apart(seats.into()),
        cluster: regraft_store::ClusterTag::default(),
        secret: [1; 16],
        generations: Default::default(),
        are_seats_confirmed: true,
        is_disk_new: true,
        is_counted: false,
        holds_files: false,
        start,
        libraries: LIBRARIES.clone(),
        limits: Limits::default(),
    }
}

fn founded(seat: u8) -> Replica {
    let config = config(seat, SEATS, StartId(seat.into()));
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

pub fn connection_seeds() -> Vec<Vec<u8>> {
    let message = decoded(&peer_seeds()[0]).last().expect("a peer is heard");
    let (request, response) = (requests().remove(0), serve(requests()).remove(0));
    regraft_node::fuzz::connection_seeds(request, response, message)
}
