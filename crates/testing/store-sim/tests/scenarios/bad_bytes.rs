//! Mutated encodings of real traffic: nothing panics, and nothing invalid gets in.

use fastrand::Rng;
use regraft_circuit::Cost;
use regraft_diff::Selection;
use regraft_store::{
    Batch, Digest, Disk, Follow, Limits, Message, Output, Record, Request, Response, Token, Wire,
};
use regraft_store_sim::simulation::{Workload, config, open};

use crate::Group;
use crate::damage::frames;
use crate::saving::{batch, select};

/// Set `REGRAFT_FUZZ_ROUNDS` for a longer search.
fn rounds() -> u64 {
    std::env::var("REGRAFT_FUZZ_ROUNDS").map_or(60, |rounds| rounds.parse().unwrap())
}

fn mutate(bytes: &[u8], random: &mut Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.u8(1..3) {
        let at = random.usize(..bytes.len());
        match random.u8(..8) {
            0 => bytes.truncate(at + 1),
            1 => drop(bytes.splice(
                at..=at,
                [0xff; 9].into_iter().take(random.usize(..10)).chain([1]),
            )),
            2 => bytes[at] = random.u8(..),
            3 => bytes[at] = random.u8(..6),
            _ => bytes[at] ^= 1 << random.u8(..8),
        }
    }
    bytes
}

/// A group of `size`, and requests of every kind for it.
fn scene(size: usize, random: &mut Rng) -> (Group, Vec<Request>) {
    let workload = Workload::new(40, random);
    let group = Group::running(
        (workload.group, workload.input.clone()),
        size,
        Limits::default(),
    );
    let diffs = workload.search(&mut workload.root.clone(), 6, random);
    let gates = workload.library.gate_set();
    let gain = diffs.iter().map(|placed| placed.rewrite.gain(gates)).sum();
    let (added, cost) = (
        diffs.iter().map(|placed| placed.id).collect(),
        gates.cost_of(&workload.root.circuit) - gain,
    );
    let selection = Selection::adding(None, added, cost);
    let follow = Request::Follow(Follow {
        from: None,
        to: selection.id(),
        skip: 0,
    });
    let batches = Batch::of_diffs(&diffs, |_| false)
        .into_iter()
        .chain([Record::from(selection).into()]);
    let mut requests: Vec<Request> = batches.chain(workload.input).map(Request::Save).collect();
    requests.extend([
        follow,
        Request::Contents(None),
        Request::Merges,
        Request::Best,
        Request::Root,
    ]);
    (group, requests)
}

#[test]
fn mutated_requests_are_answered_and_leave_a_log_that_every_replica_accepts() {
    let mut decoded = 0;
    for seed in 0..rounds() {
        let mut random = Rng::with_seed(seed);
        let (mut group, requests) = scene(2, &mut random);
        let mut tokens = Vec::new();
        for request in requests {
            let bytes = request.to_bytes();
            let mutants: Vec<_> = (0..200).map(|_| mutate(&bytes, &mut random)).collect();
            for mutant in mutants
                .iter()
                .filter_map(|mutant| Request::from_bytes(mutant).ok())
            {
                tokens.push(group.send(random.usize(..2), mutant));
            }
            let reply = group.ask(0, request).unwrap().to_bytes();
            (0..200).for_each(|_| drop(Response::from_bytes(&mutate(&reply, &mut random))));
        }
        group.wait(5_000);
        decoded += tokens.len() as u64;
        assert!(tokens.into_iter().all(|token| group.reply(token).is_some()));
        group.start(1);
        assert!(group.agreed().selections > 0);
    }
    assert!(
        decoded > 100 * rounds(),
        "too few mutants got past the decoder to test anything"
    );
}

#[test]
fn mutated_messages_of_one_peer_do_not_stop_the_replica() {
    let mut noticed = 0;
    for seed in 0..10 * rounds() {
        let mut random = Rng::with_seed(seed);
        let (mut group, requests) = scene(2, &mut random);
        group.replica(0).request(Token(0), requests[0].clone());
        group.replica(0).sync().unwrap();
        for output in group.replica(0).take_outputs() {
            let Output::Send(_, message) = output else {
                continue;
            };
            let mutants = (0..5).map(|_| mutate(&message.to_bytes(), &mut random));
            let mutants = mutants.filter_map(|mutant| Message::from_bytes(&mutant).ok());
            mutants.for_each(|mutant| group.replica(1).receive(mutant));
        }
        group.replica(1).tick(10_000);
        group.replica(1).sync().unwrap();
        noticed += group.replica(1).stats().faulty_peers;
    }
    assert!(noticed > 0, "no invalid entry was noticed");
}

/// Puts `new` in the place of `old` in a log, and makes the checksum of that frame fit.
fn forge(log: &mut [u8], old: &[u8], new: &[u8]) {
    let place = log.windows(old.len()).position(|it| it == old).unwrap();
    log[place..][..old.len()].copy_from_slice(new);
    fit_checksum(log, place);
}

/// Makes the checksum fit of the frame that holds the byte at `place`.
fn fit_checksum(log: &mut [u8], place: usize) {
    let end_of = |frame: usize| {
        frame + 8 + u32::from_le_bytes(*log[frame..].first_chunk().unwrap()) as usize
    };
    let mut starts = std::iter::successors(Some(0), |&frame| Some(end_of(frame)));
    let frame = starts.find(|&frame| end_of(frame) > place).unwrap();
    let covered = [
        &(frame as u64).to_le_bytes(),
        &log[frame + 8..end_of(frame)],
    ]
    .concat();
    log[frame + 4..frame + 8].copy_from_slice(&crc32fast::hash(&covered).to_le_bytes());
}

#[test]
fn a_start_refuses_a_false_cost_in_a_log_with_forged_checksums() {
    let mut random = Rng::with_seed(1);
    let workload = Workload::new(200, &mut random);
    let input = (workload.group, workload.input.clone());
    let mut group = Group::running(input, 1, Limits::default());
    let diffs = workload.search(&mut workload.root.clone(), 10, &mut random);
    let honest = select(&workload, None, &diffs);
    let forged = Selection::adding(None, honest.added.clone(), honest.cost - Cost::new(1, 1));
    let [honest_batch, forged_batch] =
        [&honest, &forged].map(|it| Batch::from(Record::from(it.clone())));
    group.save(0, batch(&diffs)).unwrap();
    assert!(group.save(0, forged_batch.clone()).is_err());
    group.save(0, honest_batch.clone()).unwrap();
    group.cut_power(0);
    group.disks[0].edit("log", |log| {
        forge(log, &honest_batch.encode(), &forged_batch.encode());
    });
    group.start(0);
    group.wait(1_000);
    assert!(
        group.replica(0).best() != Some(forged.rank()),
        "a start has accepted a selection whose cost is false"
    );
    assert_eq!(group.agreed().diffs, diffs.len() as u64);
}

/// A lone replica that has been stopped with 2,000 diffs, most of them in its index.
fn indexed(writer: u32) -> Group {
    let load = crate::load();
    let limits = Limits {
        cache_bytes: 8 << 10,
        ..Limits::default()
    };
    let mut group = Group::running(load.pack([0; 16]), 1, limits);
    let mut writer = load.writer(writer);
    (0..100).for_each(|_| drop(group.save(0, writer.batch(20)).unwrap()));
    group.replicas[0] = None;
    group
}

fn index_of(group: &Group) -> Vec<u8> {
    let mut index = Vec::new();
    group.disks[0].edit("index", |bytes| index = bytes.to_vec());
    assert!(!index.is_empty());
    index
}

/// What the replica shows when it is started on that disk, with `index` in place of its own.
fn shown_with(group: &Group, index: &[u8]) -> (Digest, String) {
    let mut copy = Group::new(group.id, 1, group.limits.clone());
    let mut image = group.disks[0].image();
    image.insert("index".into(), index.to_vec());
    for (name, bytes) in image {
        copy.disks[0].open(&name).unwrap().append(&bytes).unwrap();
    }
    // The log knows the first start ID already.
    let config = config(group.id, 0, 1, 99, &group.limits);
    copy.replicas[0] = Some(open(config, &copy.disks[0]).unwrap());
    copy.wait(100);
    (copy.agreed(), format!("{:?}", copy.ask(0, Request::Merges)))
}

#[test]
fn a_start_takes_nothing_from_an_index_with_forged_checksums() {
    let (group, mut random) = (indexed(0), Rng::with_seed(0));
    let index = index_of(&group);
    let honest = shown_with(&group, &[]);
    assert!(shown_with(&group, &index) == honest);
    let is_checkpoint = |frame: &[u8]| frame.windows(13).any(|it| it == b"regraft index");
    let frames = frames(&index);
    let checkpoint = frames.iter().rfind(|&at| is_checkpoint(&index[at.clone()]));
    // The sum of the diffs' IDs comes a few bytes before the end of a checkpoint.
    let sum = checkpoint.unwrap().end - 16;
    let others = frames.iter().take(40).flat_map(|at| {
        let (first_key, count) = (at.start + 8, at.end - 1);
        [first_key, count, random.usize(first_key..at.end)]
    });
    for place in [sum].into_iter().chain(others) {
        let mut forged = index.clone();
        forged[place] ^= 0x11;
        fit_checksum(&mut forged, place);
        assert!(shown_with(&group, &forged) == honest, "at {place}");
    }
}

#[test]
fn a_start_takes_nothing_false_from_an_index_that_is_partly_or_wholly_another_logs() {
    let (group, other) = (indexed(0), indexed(1));
    let [own, foreign] = [&group, &other].map(index_of);
    let honest = shown_with(&group, &[]);
    assert!(honest.0 != shown_with(&other, &[]).0);
    assert!(shown_with(&group, &foreign) == honest);
    for end in frames(&own).iter().take(10).map(|at| at.end) {
        assert!(shown_with(&group, &own[..end]) == honest);
        assert!(shown_with(&group, &[&foreign[..end], &own[end..]].concat()) == honest);
    }
}

#[test]
fn an_index_is_taken_only_with_the_secret_that_sealed_it() {
    let group = indexed(0);
    let resumed = |change: u8| {
        let mut config = config(group.id, 0, 1, 99 + u64::from(change), &group.limits);
        config.secret[0] ^= change;
        open(config, &group.disks[0]).unwrap().stats().resumed
    };
    assert!(resumed(0) > 1_000);
    assert_eq!(resumed(1), 0);
}
