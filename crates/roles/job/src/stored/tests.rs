use std::io::{Cursor, Read};

use regraft_circuit::Cost;
use regraft_control::{ClusterEpoch, Ending, JobKey, Stored};
use regraft_node::{Host, NodeName};
use regraft_store::{BlobId, GroupId, Wire};

use super::format::PIECE_BYTES;
use super::*;

async fn group(host: &Host) -> FileGroup {
    let client = host.client();
    let spec =
        regraft_node::testing::found(&client, GroupId([1; 16]), regraft_control::Purpose::Files)
            .await;
    FileGroup::new(&client, spec)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_of_any_length_come_back_even_if_they_do_not_compress() {
    let host = Host::in_process();
    let group = group(&host).await;
    for length in [0, 1, PIECE_BYTES, 5 * PIECE_BYTES + 1] {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let mut writer = group.writer();
        let file = writer.add_from(Cursor::new(bytes.clone())).await.unwrap();
        assert_eq!(writer.add(&bytes).await.unwrap(), file);
        assert_eq!(blake3::hash(&bytes), file.hash);
        let files = writer.input(length as u32, &input(file));
        writer.save().await.unwrap();
        let notes = Notes::from_iter(group.notes().await.unwrap());
        assert_eq!(notes.circuits[&(length as u32)].input, Some(files));
        let manifest = group.input(files.manifest).await.unwrap();
        assert!(group.read(&manifest.text).await.unwrap() == bytes);
        assert!(group.result(files.manifest).await.is_err());
    }
    let unreadable = Cursor::new([0; 9]).chain(std::fs::File::open("/").unwrap());
    let error = group.writer().add_from(unreadable).await.unwrap_err();
    assert!(error.is::<std::io::Error>());
    host.shut_down();
}

fn input(text: File) -> InputManifest {
    let earlier = Attachment {
        elsewhere: Some(GroupId([4; 16])),
        file: text.clone(),
    };
    InputManifest {
        name: "a.qasm".into(),
        path: "in/a.qasm".into(),
        text,
        recipe: vec![7],
        attachments: [(attachment::EARLIER.into(), earlier)].into(),
    }
}

fn notes() -> Vec<Note> {
    let files = |byte| Stored {
        group: GroupId([1; 16]),
        manifest: BlobId([byte; 16]),
    };
    let result = |two_qubit, is_last| SavedResult {
        cost: Cost::new(two_qubit, 9),
        is_last,
        files: files(two_qubit as u8),
    };
    let owner = |epoch| OwnerAddress {
        epoch,
        node: NodeName::local(),
        address: "h:1".into(),
    };
    let (epoch, number) = (ClusterEpoch(5), 6);
    vec![
        Note::Serves(Serves {
            job: "job".into(),
            key: JobKey { epoch, number },
            circuits: 3,
            names: vec![(2, "a.qasm".into())],
        }),
        Note::Input(2, files(0)),
        Note::Owner(2, owner(3)),
        Note::Owner(2, owner(2)),
        Note::Result(2, result(5, false)),
        Note::Result(2, result(4, false)),
        Note::Result(2, result(4, true)),
        Note::Finish(2, Ending::Failed("late".into())),
        Note::Finish(2, Ending::Final(Cost::new(4, 9), files(4))),
        Note::Finish(2, Ending::Stale(Cost::new(5, 9), files(5))),
    ]
}

#[test]
fn notes_say_the_same_in_any_order() {
    let all = Notes::from_iter(notes());
    assert_eq!(all, Notes::from_iter(notes().into_iter().rev()));
    let circuit = all.circuits[&2].clone();
    let best = circuit.best.unwrap();
    assert_eq!((best.cost.two_qubit, best.is_last), (4, true));
    assert_eq!(circuit.ending, Some(Ending::Final(best.cost, best.files)));
    assert_eq!(circuit.owner.unwrap().epoch, 3);
}

/// The file has one of each format as it was first stored. Every later release must read them.
#[test]
fn what_was_stored_still_reads_the_same() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Blobs(Vec<Vec<u8>>);
    impl Wire for Blobs {}

    let file = |byte| File {
        bytes: 2,
        hash: [byte; 32],
        pieces: vec![BlobId([byte; 16])],
    };
    let result = ResultManifest {
        input: BlobId([5; 16]),
        circuit: file(1),
        proof: file(2),
        report: file(3),
        attachments: [(attachment::EARNINGS.into(), file(4).into())].into(),
    };
    let Blobs(blobs) = Blobs::from_bytes(include_bytes!("../../testdata/stored-1")).unwrap();
    assert_eq!(File::unpack(&blobs[0]).unwrap(), b"h q[0];");
    assert_eq!(InputManifest::decode(&blobs[1]), Ok(input(file(0))));
    assert_eq!(ResultManifest::decode(&blobs[2]), Ok(result));
    let stored = blobs[3..].iter().map(|it| Note::from_bytes(it).unwrap());
    assert_eq!(Vec::from_iter(stored), notes());
}
