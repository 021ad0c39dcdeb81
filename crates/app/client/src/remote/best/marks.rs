//! Holds the reads of a bare group or of a region to the best that any fresh read has shown, and those of a region
//! to what its owner has reported too.
//!
//! If all of a group's disks go back to one moment, its replicas agree, and so look whole. Only control can tell.

use regraft_circuit::Cost;
use regraft_control::{CircuitId, Ending, Kind, Seating};
use regraft_node::Client;
use regraft_owner::Picks;

use super::{Reading, final_picks, in_time};

/// The mark of `group`, unless control is silent.
async fn mark_of(client: &Client, group: &Seating) -> Option<Reading> {
    let (_, job) = (in_time(client, client.control().job(&group.job_id)).await).ok()?;
    Some(Reading {
        cost: job.attested.get(&group.group).copied().flatten(),
        ..Reading::default()
    })
}

/// The mark of `group`, if control tells of one that `saved` falls short of.
pub(in crate::remote) async fn missed_mark(
    client: &Client,
    group: &Seating,
    saved: &Reading,
) -> Option<Cost> {
    let mark = mark_of(client, group).await?;
    mark.cost.filter(|_| mark.beats(saved))
}

/// Whether `saved` is no worse than the mark of `group`, which is no worse than that from now on.
pub(super) async fn uphold(client: &Client, group: &Seating, saved: &Reading) -> bool {
    let Some(mark) = mark_of(client, group).await else {
        return false;
    };
    match saved.beats(&mark) {
        true => client.attest(group.group, saved.cost).await.is_ok(),
        false => !mark.beats(saved),
    }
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
