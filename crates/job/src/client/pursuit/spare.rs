//! Saves what the client has checked of a lost group in a spare one. The proof of whatever the
//! circuit gains after its move leads through the lost group, which may never come back.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Context;
use regraft_diff::{Placed, Selection};
use regraft_store::{Batch, Record, Wire};
use tokio::task::block_in_place;

use crate::announcement::{Announcement, Spare};
use crate::client::line::Region;
use crate::regions::{Site, insist};

/// About how many diffs are in memory at once.
const DIFFS_AT_ONCE: usize = 1_024;

/// Copies `region`, whose root has this `frame`, as far as it has been checked by now.
pub(super) fn save_spare(
    site: Site,
    region: Arc<Region>,
    (name, frame): (&str, Vec<u8>),
) -> impl Future<Output = ()> + use<> {
    let (name, chain) = (
        format!("{name}/spare"),
        region.follower.read().chain().to_vec(),
    );
    async move {
        if let Err(cause) = copy(&site, &region, (&name, &frame), &chain).await {
            tracing::warn!("cannot save {name}: {cause:#}");
        }
    }
}

async fn copy(
    site: &Site,
    region: &Region,
    (name, frame): (&str, &[u8]),
    chain: &[Selection],
) -> anyhow::Result<()> {
    let (client, what) = (&site.client, format!("save {name}"));
    let spec = insist(&what, || site.found(name, region.root.circuit(), frame)).await?;
    let save = async |batches: Vec<Batch>| {
        for batch in batches {
            insist(&what, || client.save(&spec, batch.clone())).await?;
        }
        anyhow::Ok(())
    };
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
        save(Batch::of_diffs(&diffs, |id| sent.contains(&id))).await?;
        sent.extend(diffs.iter().map(|placed| placed.diff.rewrite));
    }
    save(Batch::split(chain.iter().cloned().map(Record::from))).await?;
    let note = Announcement::Spare(Spare {
        of: region.spec().id,
        best: chain.last().map(Selection::rank),
        spec: spec.clone(),
    });
    insist(&what, || client.announce(&site.job, note.to_bytes().into())).await?;
    // Its extractor has nothing to add.
    Ok(client.begin_closing(&spec).await?)
}
