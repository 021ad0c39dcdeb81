//! Saves what the client has checked of a lost group in a spare one.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Context;
use regraft_diff::{Placed, Selection};
use regraft_store::{Batch, Record};
use tokio::task::block_in_place;

use crate::client::line::Region;
use crate::regions::{NewSpare, Site};

/// About how many diffs are in memory at once.
const DIFFS_AT_ONCE: usize = 1_024;

/// Copies `region`, whose root has this `frame`, as far as it has been checked by now.
pub(super) fn save_spare(
    site: Site,
    region: Arc<Region>,
    (name, frame): (&str, Vec<u8>),
) -> impl Future<Output = ()> + use<> {
    let (name, chain) = (name.to_owned(), region.follower.read().chain().to_vec());
    async move {
        if let Err(cause) = copy(&site, &region, (&name, &frame), &chain).await {
            tracing::warn!("cannot save a spare of {name}: {cause:#}");
        }
    }
}

async fn copy(
    site: &Site,
    region: &Region,
    (name, frame): (&str, &[u8]),
    chain: &[Selection],
) -> anyhow::Result<()> {
    let spare = NewSpare::found(site, name, (region.root.circuit(), frame)).await?;
    let added = Vec::from_iter(chain.iter().flat_map(|selection| &selection.added));
    let mut sent = HashSet::new();
    for ids in added.chunks(DIFFS_AT_ONCE) {
        let diffs: anyhow::Result<Vec<Placed>> = block_in_place(|| {
            let follower = region.follower.read();
            let ledger = follower.ledger();
            let placed = |&&id| Ok(ledger.placed(ledger.find(id)?.context("a diff is unknown")?)?);
            ids.iter().map(placed).collect()
        });
        let diffs = diffs?;
        spare
            .save(Batch::of_diffs(&diffs, |id| sent.contains(&id)))
            .await?;
        sent.extend(diffs.iter().map(|placed| placed.diff.rewrite));
    }
    spare
        .save(Batch::split(chain.iter().cloned().map(Record::from)))
        .await?;
    let best = chain.last().map(Selection::rank);
    Ok(spare.announce(region.spec().id, best).await?)
}
