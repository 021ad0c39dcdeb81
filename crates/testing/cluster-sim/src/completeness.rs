//! A final result has weighed every diff that was confirmed, and so has each cut on the way to it.
//!
//! The run has its own record of those diffs, from the receipts that workers have had. It extracts from them afresh, with
//! no steward and no owner, and that must not be the cheaper.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use regraft_control::{Circuit, Ending};
use regraft_diff::{Diff, Placed, root_id};
use regraft_extract::Extractor;
use regraft_job::builtin::checker;
use regraft_node::Error;
use regraft_store::{GroupId, Root};

use crate::auditor::Auditor;

/// The two-qubit gates that the confirmed diffs of `group` leave.
async fn extract(auditor: &Auditor, group: GroupId) -> Result<i64> {
    let (client, library) = (&auditor.client, checker().library());
    let confirmed = auditor
        .shared
        .history
        .borrow()
        .confirmed
        .get(&group)
        .cloned();
    let spec = client.locate(group).await?;
    let blobs = client.root(&spec).await?.circuit;
    let root = Root::decode_circuit(&client.blobs(&spec, &blobs).await?)?;
    let (mut rewrites, mut left) = (BTreeMap::new(), Vec::new());
    for diff in confirmed.into_iter().flatten() {
        if let std::collections::btree_map::Entry::Vacant(entry) = rewrites.entry(diff.rewrite) {
            entry.insert(client.rewrite(&spec, diff.rewrite).await?);
        }
        let Diff {
            rewrite,
            consumed,
            placeholders,
        } = diff;
        left.push(Placed::new(
            rewrites[&rewrite].clone(),
            consumed,
            placeholders,
        ));
    }
    auditor
        .shared
        .count("confirmed diffs weighed afresh", left.len() as u64);
    let id = root_id(&root, library.id());
    let mut extractor = Extractor::of_root(library.clone(), &root, id, 0);
    // A child's receipt may come before its parent's.
    loop {
        let has_parents = |it: &mut Placed| {
            (it.diff.spent()).all(|gate| gate.diff == id || extractor.knows(gate.diff))
        };
        let ready = Vec::from_iter(left.extract_if(.., has_parents));
        if ready.is_empty() {
            return Ok(extractor.cost().two_qubit);
        }
        extractor.offer_from(ready, &mut |_| None);
    }
}

async fn check_circuit(auditor: &Auditor, circuit: &Circuit, has_lost_holders: bool) -> Result<()> {
    let Some(Ending::Final(cost, _)) = circuit.ending else {
        return Ok(());
    };
    let cuts = circuit.rounds.iter().skip(1);
    // What a round leaves behind with absent holders is carried on, in diffs that count for the next.
    let cuts = cuts.filter(|it| !has_lost_holders || !it.note.is_empty());
    let cuts = cuts.map(|it| {
        let groups = Vec::from_iter(it.old.iter().map(|it| it.0));
        (groups, it.new.iter().map(|it| it.cost.two_qubit).sum())
    });
    let last = (!circuit.regions.is_empty()).then(|| (circuit.regions.clone(), cost.two_qubit));
    for (groups, taken) in Vec::from_iter(cuts.chain(last)) {
        let mut least = 0;
        for &group in &groups {
            least += extract(auditor, group).await?;
        }
        ensure!(
            taken <= least,
            "{} is final, and has {taken} two-qubit gates of {groups:?}, whose confirmed diffs leave {least}",
            circuit.name
        );
    }
    Ok(())
}

/// Checks each final result that is not marked. The inner error may pass.
pub(crate) async fn check(auditor: &Auditor) -> Result<Result<(), Error>> {
    let mut circuits = Vec::new();
    for job in auditor.shared.history.borrow().jobs.values() {
        let all = job
            .decided
            .iter()
            .filter(|_| !job.is_deleting && !job.is_incomplete);
        circuits.extend(all.map(|it| (it.clone(), job.has_lost_a_majority)));
    }
    for (circuit, has_lost_holders) in circuits {
        if let Err(cause) = check_circuit(auditor, &circuit, has_lost_holders).await {
            return cause.downcast().map(Err);
        }
    }
    Ok(Ok(()))
}
