//! The blobs and notes of a group of files.

use regraft_job::learned::Earnings;
use regraft_job::stored::{
    File, InputManifest, Note, Notes, ReportRequest, ResultManifest, ResultRequest,
};
use regraft_owner::earlier::{EarlierProof, EarlierProofs, Fingerprint};
use regraft_store::{MAX_BLOB_BYTES, Wire};

use crate::script::{messages, script};

pub fn stored_seeds() -> Vec<Vec<u8>> {
    let mut blobs: Vec<Vec<u8>> =
        postcard::from_bytes(include_bytes!("../../../roles/job/testdata/stored-1"))
            .expect("a valid seed");
    let proof = EarlierProof {
        role: regraft_owner::earlier::Role::Current,
        has_diffs: true,
        stem: "a.qasm".into(),
        fingerprint: Fingerprint::decode(&[&[0; 34][..], &[1, 1, 7, 7]].concat())
            .expect("a valid seed"),
        proof: ResultManifest::decode(&blobs[2])
            .expect("a valid seed")
            .proof
            .into(),
    };
    let (source, proofs) = ("latest".into(), vec![proof]);
    blobs.extend([EarlierProofs { source, proofs }.encode(), vec![1; 36]]);
    vec![script(blobs)]
}

/// Manifests read back the same, no piece outgrows a blob, and the order of notes does not matter.
pub fn stored(bytes: &[u8]) -> bool {
    let mut notes = Vec::new();
    for blob in messages(bytes).take(32) {
        assert!(File::unpack(blob).unwrap_or_default().len() <= MAX_BLOB_BYTES);
        if let Ok(manifest) = InputManifest::decode(blob) {
            assert_eq!(InputManifest::decode(&manifest.encode()), Ok(manifest));
        }
        if let Ok(manifest) = ResultManifest::decode(blob) {
            assert_eq!(ResultManifest::decode(&manifest.encode()), Ok(manifest));
        }
        if let Ok(proofs) = EarlierProofs::decode(blob) {
            assert_eq!(EarlierProofs::decode(&proofs.clone().encode()), Ok(proofs));
        }
        if let Ok(mut earnings) = Earnings::decode(blob) {
            earnings
                .add_within_bounds(Earnings::decode(&earnings.encode()).expect("it reads back"));
        }
        ReportRequest::in_call(blob);
        ResultRequest::in_call(blob);
        notes.extend(Note::from_bytes(blob));
    }
    let all = Notes::from_iter(notes.iter().cloned());
    assert_eq!(all, Notes::from_iter(notes.into_iter().rev()));
    all.job.is_some()
}
