//! The decoders as `crates/testing/fuzzing` runs them, with valid inputs to start from.

use regraft_store::File;

use crate::Peer;
use crate::message::{Answer, Call, Envelope, RaftRequest, Reply, Request};
use crate::protocol::*;
use crate::storage::*;

const NODE: NodeId = NodeId(1);

/// A record of each kind, in an order that a log takes.
pub(crate) fn sample_records() -> Vec<Record> {
    let epoch = |number| Epoch {
        term: Term { number, nonce: 7 },
        leader: NODE,
    };
    let id = |number, index| LogId {
        epoch: epoch(number),
        index,
    };
    let entry = |id, payload| Record::Entry(Entry { id, payload });
    let members = |address: &str| {
        Members::new([Peer {
            id: NODE,
            address: address.into(),
        }])
    };
    let mut snapshot = Snapshot::first(epoch(1), members("a"), b"state".to_vec());
    snapshot.head.id = 9;
    let start = Start::new(id(1, 0), 3, 4);
    vec![
        Record::Vote(Vote {
            epoch: epoch(2),
            is_elected: true,
        }),
        Record::Snapshot(snapshot.chunk(0)),
        Record::Start(NODE, Start { count: 5, ..start }),
        Record::Condition(Condition::Whole),
        entry(id(1, 1), Payload::Blank),
        Record::Truncate(1),
        entry(id(2, 1), Payload::Command("add".into())),
        entry(id(2, 2), Payload::Members(members("b").into())),
        Record::Commit(id(2, 1)),
        Record::Passed(start.origin),
    ]
}

/// The payloads of a log file's frames.
pub fn sample_payloads() -> Vec<Vec<u8>> {
    let records = sample_records();
    let batches = records.chunks(1).flat_map(files::batches);
    [files::header(NODE, 1)]
        .into_iter()
        .chain(batches)
        .collect()
}

/// Whether a file of these payloads holds a log. If so, that must stay the same when it is written anew.
pub fn check_log<'a>(payloads: impl Iterator<Item = &'a [u8]>) -> bool {
    let file: &mut dyn File = &mut Vec::new();
    payloads.for_each(|payload| file.append_frame(payload).expect("memory does not fail"));
    let Ok(files::Contents { log, .. }) = files::read(file, NODE) else {
        return false;
    };
    let mut again = Log::default();
    log.records()
        .into_iter()
        .for_each(|record| again.apply(record).expect("its own records fit"));
    assert_eq!(
        (again.records(), &again.history),
        (log.records(), &log.history)
    );
    assert!(log.report(0).is_valid());
    log.snapshot.is_some()
}

/// Requests and replies.
pub fn sample_messages() -> Vec<Vec<u8>> {
    let mut log = Log::default();
    sample_records()
        .into_iter()
        .for_each(|record| log.apply(record).expect("the samples fit"));
    let chunk = log
        .snapshot
        .as_ref()
        .expect("the samples have one")
        .chunk(0);
    let (from, entries) = (
        Peer {
            id: NODE,
            address: "a".into(),
        },
        log.page(1..3),
    );
    let raft = |call| {
        let introduction = Some((from.clone(), log.history.clone()));
        Request::Raft(
            RaftRequest {
                vote: log.vote,
                introduction,
                expected: log.starts.of(NODE),
                call,
            }
            .into(),
        )
    };
    let requests = [
        raft(Call::Append {
            previous: None,
            entries: entries.clone(),
            committed: log.committed(),
        }),
        raft(Call::Snapshot(chunk.clone())),
        Request::Enlist(log.vote.epoch, 4),
        Request::Probe {
            from,
            has_log: true,
            start: None,
        },
    ];
    let replies = [
        Reply::Report(log.report(0)),
        Reply::Entries(entries),
        Reply::Chunk(log.vote, chunk),
        Reply::Raft {
            start: Start::default(),
            answer: Answer::Appended(log.committed()),
            starts: log.starts,
        },
    ];
    let requests = requests.into_iter().map(|request| encode(&(NODE, request)));
    requests.chain(replies.iter().map(encode)).collect()
}

/// Whether `bytes` are a request or a reply. If so, that must read back the same, and the gate must bear it.
pub fn check_message(bytes: &[u8]) -> bool {
    let (request, reply) = (decode::<Envelope>(bytes).ok(), decode::<Reply>(bytes).ok());
    assert_eq!(
        request.as_ref().and_then(|it| decode(&encode(it)).ok()),
        request
    );
    assert_eq!(
        reply.as_ref().and_then(|it| decode(&encode(it)).ok()),
        reply
    );
    match reply.clone() {
        Some(Reply::Report(report)) if report.is_valid() => {
            let reports = [(NodeId(0), Log::default().report(0)), (NODE, report)].into();
            Gate::default().step(&Survey {
                me: NodeId(0),
                reports,
            });
        }
        Some(Reply::Chunk(_, chunk)) => _ = Log::default().apply(Record::Snapshot(chunk)),
        _ => {}
    }
    request.is_some() || reply.is_some()
}
