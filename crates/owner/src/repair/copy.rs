//! Copies the saved records of one of this node's replicas into a spare.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use regraft_diff::{DiffId, Placed, Selection};
use regraft_node::{Client, GroupHandle, GroupSpec, GroupStatus};
use regraft_runtime::collections::HashSet;
use regraft_runtime::task::spawn_blocking;
use regraft_store::{
    BATCH_WEIGHT, Batch, Closure, Extent, GroupId, Origin, Record, Replica, StartId, Stop, better,
};

use crate::regions::{JobFeed, NewSpare, Site, Timeouts};

/// Whether a replica of a `spare` shows all that it `needs` to.
pub(super) fn is_level(spare: &GroupStatus, needs: &Extent) -> bool {
    let has = spare.stats;
    spare.is_serving()
        && has.saved >= needs.diffs
        && better(spare.best, needs.best) == spare.best
        && (has.is_closing || (!needs.is_closing && has.selections >= needs.selections))
}

/// That of the replica of `group`, which has this `status`. One that is ready need not wake for it.
pub(super) async fn extent(group: &GroupHandle, status: &GroupStatus) -> anyhow::Result<Extent> {
    if !status.ready {
        return read(group, |replica| Ok(replica.extent())).await;
    }
    Ok(Extent {
        diffs: status.stats.saved,
        selections: status.stats.selections,
        best: status.best,
        is_closing: status.stats.is_closing,
    })
}

/// How many gates the input of `group` has, likewise.
pub(super) async fn input_gates(group: &GroupHandle) -> anyhow::Result<u64> {
    Ok(match group.status().input_cost {
        Some(cost) => cost.gates as u64,
        None => input(group).await?.0.circuit.gates.len() as u64,
    })
}

async fn input(group: &GroupHandle) -> anyhow::Result<(Origin, Vec<u8>)> {
    (read(group, Replica::held_input).await?).context("it has no input")
}

/// Reads the replica of `group`, off the async threads.
async fn read<T: Send + 'static>(
    group: &GroupHandle,
    read: impl FnOnce(&Replica) -> Result<T, Stop> + Send + 'static,
) -> anyhow::Result<T> {
    let group = group.clone();
    Ok(spawn_blocking(move || group.with(|replica| read(replica))).await??)
}

/// Saves the input of `group` in a new spare of the group `of`, and announces that. Whoever holds the
/// group can then fill it, if this node dies.
pub(super) async fn found_spare(
    client: &Client,
    group: &GroupHandle,
    of: GroupId,
    timeouts: &Timeouts,
) -> anyhow::Result<GroupSpec> {
    let (origin, frame) = input(group).await?;
    let listing = group.listing();
    let site = Site {
        client: client.clone(),
        job: listing.job.as_str().into(),
        feed: JobFeed::new(client, &listing.job),
        library: origin.library,
        coupling: origin.coupling,
        local: None,
        shortage: Arc::default(),
    };
    let circuit = listing.name.split('/').next().unwrap_or_default();
    let spare = NewSpare::try_found(&site, timeouts, circuit, (&origin.circuit, &frame)).await?;
    spare.announce_open(of, None).await?;
    Ok(spare.spec)
}

/// How many of a replica's saved diffs and selections one spare holds.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// The spare, and the [numbering](Replica::numbering) of the replica.
    of: Option<(GroupId, StartId)>,
    diffs: u32,
    selections: u32,
}

/// One pass over what a replica had saved when it began.
struct Pass<'a> {
    client: &'a Client,
    group: &'a GroupHandle,
    spare: &'a GroupSpec,
    numbering: StartId,
    extent: Extent,
}

impl Progress {
    /// Copies what `group` has saved by now into `spare`, and closes that if the group is closed.
    pub async fn copy(
        &mut self,
        client: &Client,
        group: &GroupHandle,
        spare: &GroupSpec,
    ) -> anyhow::Result<()> {
        let survey = |it: &Replica| Ok((it.numbering(), it.extent()));
        let (numbering, extent) = read(group, survey).await?;
        if self.of != Some((spare.id, numbering)) {
            *self = Self::default();
            self.of = Some((spare.id, numbering));
        }
        let pass = Pass {
            client,
            group,
            spare,
            numbering,
            extent,
        };
        pass.copy_diffs(&mut self.diffs).await?;
        pass.copy_selections(&mut self.selections).await?;
        if extent.is_closing {
            pass.close().await?;
        }
        Ok(())
    }
}

impl Pass<'_> {
    /// The first of the items with these `numbers`, up to about a batch by `weight`.
    async fn page<T: Send + 'static>(
        &self,
        numbers: Range<u32>,
        item: fn(&Replica, u32) -> Result<Option<T>, Stop>,
        weight: fn(&T) -> usize,
    ) -> anyhow::Result<Vec<T>> {
        let numbering = self.numbering;
        let page = read(self.group, move |replica| {
            let (mut page, mut total) = (Vec::new(), 0);
            for number in numbers.filter(|_| replica.numbering() == numbering) {
                match item(replica, number)?.filter(|_| total < BATCH_WEIGHT) {
                    Some(item) => {
                        total += weight(&item);
                        page.push(item);
                    }
                    None => break,
                }
            }
            Ok(page)
        });
        Some(page.await?)
            .filter(|page| !page.is_empty())
            .context("its replica has slept meanwhile")
    }

    async fn copy_diffs(&self, copied: &mut u32) -> anyhow::Result<()> {
        let (saved, mut sent) = (self.extent.diffs as u32, HashSet::default());
        while *copied < saved {
            let weight = |it: &Placed| it.rewrite.memory_bytes();
            let diffs = self
                .page(*copied..saved, Replica::held_diff, weight)
                .await?;
            for batch in Batch::of_diffs(&diffs, |id| sent.contains(&id)) {
                self.client.save(self.spare, batch).await?;
            }
            sent.extend(diffs.iter().map(|it| it.diff.rewrite));
            *copied += diffs.len() as u32;
        }
        Ok(())
    }

    /// It leaves out those that came too late for a closed group, and would beat its best.
    async fn copy_selections(&self, copied: &mut u32) -> anyhow::Result<()> {
        let (saved, mut late) = (self.extent.selections as u32, HashSet::default());
        let (mut next, best) = (*copied, self.extent.best);
        while next < saved {
            let weight = |it: &Selection| size_of::<DiffId>() * (it.added.len() + it.removed.len());
            let mut page = self
                .page(next..saved, Replica::held_selection, weight)
                .await?;
            next += page.len() as u32;
            page.retain(|it| {
                let is_late = better(best, Some(it.rank())) != best
                    || it.parent.is_some_and(|parent| late.contains(&parent));
                !(is_late && late.insert(it.id()))
            });
            for batch in Batch::split(page.into_iter().map(Record::from)) {
                self.client.save(self.spare, batch).await?;
            }
            if late.is_empty() {
                *copied = next;
            }
        }
        Ok(())
    }

    /// Makes the group's best final in the spare.
    async fn close(&self) -> anyhow::Result<()> {
        let (best, is_confirmed) = (self.extent.best, self.group.status().ready);
        if is_confirmed {
            let read = (self.client.read_best_in_full(self.group.spec(), best)).await?;
            let may_rise = read.has_majority() && !read.best().stale && !read.is_final();
            ensure!(
                read.best().rank == best && !may_rise,
                "it is still being closed"
            );
        }
        let closure = Record::from(Closure { best, is_confirmed });
        self.client.save(self.spare, closure.into()).await?;
        Ok(())
    }
}
