//! Holds the reads of a bare group or of a region to the best that any fresh read or export has shown, and those of a region
//! to what its owner has reported too.
//!
//! If all of a group's disks go back to one moment, its replicas agree, and so look whole. Only control can tell.

use regraft_circuit::Cost;
use regraft_control::{CircuitId, Ending, Kind, Seating};
use regraft_node::Client;
use regraft_owner::Picks;

use super::{Reading, final_picks, in_time};

/// Why `saved` may be worse than the mark of `group`. If it is not, the mark is no worse than that from now on.
pub(in crate::remote) async fn shortfall(
    client: &Client,
    group: &Seating,
    saved: &Reading,
) -> Option<String> {
    let Ok((_, job)) = in_time(client, client.control().job(&group.job_id)).await else {
        return Some("control does not answer, and only it knows what reads have shown".into());
    };
    let mark = Reading {
        cost: job.attested.get(&group.group).copied().flatten(),
        ..Reading::default()
    };
    if saved.beats(&mark) {
        let cause = client.attest(group.group, saved.cost).await.err()?;
        return Some(format!("control has not recorded this one: {cause}"));
    }
    let Cost { two_qubit, gates } = mark.cost.filter(|_| mark.beats(saved))?;
    Some(format!(
        "a read has shown {two_qubit} two-qubit gates among {gates}"
    ))
}

/// Whether there is no [`shortfall`].
pub(super) async fn uphold(client: &Client, group: &Seating, saved: &Reading) -> bool {
    shortfall(client, group, saved).await.is_none()
}

/// Whether `saved` is no worse than any selection of `region` that a cut, a report or a final result rests on.
pub(super) async fn has_picks(client: &Client, region: &Seating, saved: &Reading) -> bool {
    let Kind::Region(place) = region.kind else {
        return true;
    };
    let job = region.job;
    let Ok(brief) = in_time(client, client.control().circuit(CircuitId { job, place })).await
    else {
        return false;
    };
    let circuit = brief.circuit;
    let mut graphs = Vec::from_iter(circuit.best.clone().map(Picks::from));
    if let Some(Ending::Final(_, files)) = circuit.ending {
        let Ok(picks) = final_picks(client, files).await else {
            return false;
        };
        graphs.push(picks);
    }
    let rounds = graphs
        .into_iter()
        .filter_map(|it| Reading::of(&circuit, it).round);
    let reported = rounds.flat_map(|it| it.regions).map(|it| (it.0, it.1));
    let cut = circuit.rounds.iter().flat_map(|it| it.old.iter().copied());
    let mut own = reported.chain(cut).filter(|it| it.0 == region.group);
    !own.any(|(_, pick)| Reading::of_group(pick).beats(saved))
}
