//! A *spare* group holds the way through a lost one. The proof of whatever a circuit gains after its
//! move leads through the lost group, which may never come back. So the spare is saved before the
//! round that moves the circuit, and a mover that dies leaves no gain that depends on the lost group.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use regraft_circuit::Circuit;
use regraft_diff::Rank;
use regraft_node::{Error, GroupSpec};
use regraft_store::{Batch, Follow, GroupId, Root, Wire, better};
use tokio::task::spawn_blocking;

use super::rescue::AT_ONCE;
use super::{Site, insist};
use crate::announcement::{Announcement, Spare};

/// A spare that is being filled.
pub(crate) struct NewSpare<'a> {
    site: &'a Site,
    spec: GroupSpec,
    /// What the log calls the work.
    what: String,
}

impl<'a> NewSpare<'a> {
    /// For a group of the circuit `name`, with this `root` and `frame`.
    pub async fn found(
        site: &'a Site,
        name: &str,
        (root, frame): (&Arc<Circuit>, &[u8]),
    ) -> Result<Self, Error> {
        let name = format!("{name}/spare");
        let what = format!("save {name}");
        let spec = insist(&what, || site.found(&name, root, frame)).await?;
        Ok(Self { site, spec, what })
    }

    /// Fails if the spare is itself out of reach for long. The move then needs another.
    pub async fn save(&self, batches: Vec<Batch>) -> Result<(), Error> {
        for batch in batches {
            self.site.client.save(&self.spec, batch).await?;
        }
        Ok(())
    }

    /// Says that it holds the way to `best` of the group `of`.
    pub async fn announce(self, of: GroupId, best: Option<Rank>) -> Result<(), Error> {
        let (Site { client, job, .. }, spec) = (self.site, self.spec.clone());
        let note = Announcement::Spare(Spare { of, best, spec });
        insist(&self.what, || client.announce(job, note.to_bytes().into())).await?;
        // Its extractor has nothing to add.
        let _serves_all_the_same = client.begin_closing(&self.spec).await;
        Ok(())
    }
}

impl Site {
    /// Whether an earlier attempt at a move has saved the way to `pick` of `lost`.
    pub(super) fn has_spare(&self, lost: GroupId, pick: Option<Rank>) -> bool {
        (self.feed.spares().iter()).any(|spare| (spare.of, spare.best) == (lost, pick))
    }

    /// Saves a spare of each group that the circuit has left and that is out of reach, as far as its
    /// other replicas can tell the way. The circuit's own group, `home`, is among those.
    pub async fn spare_left_groups(&self, home: GroupId) {
        let rounds = self.feed.course(home).rounds;
        let name = rounds.current().map_or("", |round| &round.home.name);
        let save = |(group, pick): (GroupSpec, _)| async move {
            if !self.has_spare(group.id, pick)
                && let Some(shown) = self.stranded_best(&group).await
                && better(shown, pick) == shown
                && let Err(cause) = self.copy_to_spare(name, &group, pick).await
            {
                tracing::warn!("cannot save a spare of {name}: {cause:#}");
            }
        };
        let left = stream::iter(rounds.left_groups());
        left.for_each_concurrent(AT_ONCE, save).await;
    }

    /// Copies the way to `pick` from whichever replicas of `lost` answer. The spare checks it.
    pub async fn copy_to_spare(
        &self,
        name: &str,
        lost: &GroupSpec,
        pick: Option<Rank>,
    ) -> anyhow::Result<()> {
        let (client, root) = (&self.client, self.client.root(lost).await?);
        let blobs = |ids| client.blobs(lost, ids);
        let (circuit, frame) = tokio::try_join!(blobs(&root.circuit), blobs(&root.frame))?;
        let circuit = Arc::new(spawn_blocking(move || Root::decode_circuit(&circuit)).await??);
        let spare = NewSpare::found(self, name, (&circuit, &frame)).await?;
        drop(circuit);
        let mut next = pick.map(|pick| Follow {
            from: None,
            to: pick.id,
            skip: 0,
        });
        while let Some(follow) = next {
            let page = client.follow(lost, follow).await?;
            spare.save(vec![page.batch]).await?;
            next = page.next;
        }
        Ok(spare.announce(lost.id, pick).await?)
    }
}
