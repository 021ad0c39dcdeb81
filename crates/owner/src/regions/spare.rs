//! A *spare* group holds the way through a lost one. The proof of whatever a circuit gains after its
//! move leads through the lost group, which may never come back. So the spare is saved before the
//! round that moves the circuit, and a mover that dies leaves no gain that depends on the lost group.

use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use regraft_circuit::Circuit;
use regraft_diff::Rank;
use regraft_job::announcement::{Announcement, Spare};
use regraft_node::{Error, GroupSpec};
use regraft_runtime::task::spawn_blocking;
use regraft_store::{Batch, Follow, GroupId, Root, Wire};

use super::rescue::AT_ONCE;
use super::sources::Holding;
use super::{ROLL_CALL_GAP, Site, Timeouts, insist, is_out_of_reach};

/// What follows a circuit's name in those of its spares.
pub const SPARE_SUFFIX: &str = "/spare";

/// A spare that is being filled.
pub struct NewSpare<'a> {
    site: &'a Site,
    /// Its group.
    pub spec: GroupSpec,
    /// What the log calls the work.
    what: String,
}

impl<'a> NewSpare<'a> {
    /// For a group of the circuit `name`, with this root and frame, however many attempts that takes.
    pub async fn found(
        site: &'a Site,
        name: &str,
        input: (&Arc<Circuit>, &[u8]),
    ) -> Result<Self, Error> {
        let what = format!("save {name}{SPARE_SUFFIX}");
        let timeouts = Timeouts::default();
        insist(&what, || Self::try_found(site, &timeouts, name, input)).await
    }

    /// The same, in one attempt after these `timeouts`.
    pub(crate) async fn try_found(
        site: &'a Site,
        timeouts: &Timeouts,
        name: &str,
        input: (&Arc<Circuit>, &[u8]),
    ) -> Result<Self, Error> {
        let name = format!("{name}{SPARE_SUFFIX}");
        let spec = site.found_after(timeouts, &name, input).await?;
        let what = format!("save {name}");
        Ok(Self { site, spec, what })
    }

    /// Fails if the spare is itself out of reach for long. The move then needs another.
    pub async fn save(&self, batches: Vec<Batch>) -> Result<(), Error> {
        for batch in batches {
            self.site.client.save(&self.spec, batch).await?;
        }
        Ok(())
    }

    /// Says that it holds the way to `best` of the group `of`, and will get no more.
    pub async fn announce(self, of: GroupId, best: Option<Rank>) -> Result<(), Error> {
        self.announce_open(of, best).await?;
        // Its extractor has nothing to add.
        let _serves_all_the_same = self.site.client.begin_closing(&self.spec).await;
        Ok(())
    }

    /// The same for one that may get more.
    pub(crate) async fn announce_open(&self, of: GroupId, best: Option<Rank>) -> Result<(), Error> {
        let (Site { client, job, .. }, spec) = (self.site, self.spec.clone());
        let note = Announcement::Spare(Spare { of, best, spec });
        insist(&self.what, || client.announce(job, note.to_bytes().into())).await
    }
}

/// Says that the way through `group` of the circuit `name` could not be saved anywhere else.
pub fn warn_of_no_spare(name: &str, group: &GroupSpec) {
    let nodes = Vec::from_iter(group.replicas.iter().map(|node| node.as_str())).join(", ");
    tracing::warn!("cannot save a spare of {name}: `fetch` will need most of {nodes}");
}

impl Site {
    /// Whether `group` is within reach, and shows the way to `pick`.
    async fn is_safe_in(&self, group: &GroupSpec, pick: Option<Rank>) -> bool {
        let client = self.client.with_patience(ROLL_CALL_GAP);
        !is_out_of_reach(&client, group).await
            && Holding::of(&client, group, pick).await == Holding::Held
    }

    /// Whether a spare of `lost` is within reach, and shows the way to `pick`.
    pub async fn has_spare(&self, lost: GroupId, pick: Option<Rank>) -> bool {
        let (sources, mut calls) = (self.feed.sources(), Vec::new());
        for spare in sources.spares_of(lost) {
            calls.push(self.is_safe_in(&spare.spec, pick));
        }
        join_all(calls).await.contains(&true)
    }

    /// Saves a spare of each group that the circuit has left, unless that or a spare is within reach.
    /// The circuit's own group, `home`, is among those. Returns the groups, with their picks, of which
    /// no replica could tell the way.
    pub async fn spare_left_groups(&self, home: GroupId) -> Vec<(GroupSpec, Option<Rank>)> {
        let (rounds, sources) = (self.feed.course(home).rounds, &self.feed.sources());
        let name = rounds.current().map_or("", |round| &round.home.name);
        let client = &self.client.with_patience(ROLL_CALL_GAP);
        let save = |(group, pick): (GroupSpec, Option<Rank>)| async move {
            let has_spares = sources.spares_of(group.id).next().is_some();
            let is_safe = match has_spares {
                true => self.has_spare(group.id, pick).await || self.is_safe_in(&group, pick).await,
                false => !is_out_of_reach(client, &group).await,
            };
            let way = pick.map(|pick| pick.id);
            let is_saved = is_safe
                || (sources
                    .holder(client, &group, way.as_slice())
                    .await
                    .is_some()
                    && (self.copy_to_spare(name, &group, pick).await)
                        .inspect_err(|cause| tracing::debug!("cannot copy {name}: {cause:#}"))
                        .is_ok());
            (!is_saved).then_some((group, pick))
        };
        let left = stream::iter(rounds.left_groups()).map(save);
        let unsaved: Vec<_> = left.buffer_unordered(AT_ONCE).collect().await;
        unsaved.into_iter().flatten().collect()
    }

    /// Copies the way to `pick` from whichever replicas of `group`, or of an earlier spare, show it. The
    /// new spare checks it.
    pub async fn copy_to_spare(
        &self,
        name: &str,
        group: &GroupSpec,
        pick: Option<Rank>,
    ) -> anyhow::Result<()> {
        let (client, sources, way) = (&self.client, self.feed.sources(), pick.map(|it| it.id));
        let lost = &sources.of(client, group, way.as_slice()).await;
        let root = client.root(lost).await?;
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
        Ok(spare.announce(group.id, pick).await?)
    }
}
