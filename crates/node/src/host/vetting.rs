//! Before the catalogue's replica opens, its tombstones are checked against its peers' disks.
//!
//! Once it speaks, its peers copy all that it holds, and a tombstone deletes its job everywhere. So those that
//! are [unfounded](Testimony::unfounded) leave the log first. The check waits for no more peers than
//! catching up does, and a node answers it while it waits itself.
//!
//! A node may also have hung while the others were restored. So a running one checks again before a
//! peer that has restarted copies from it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_store::protocol::Stream;
use regraft_store::{CatalogueLog, GroupId, Limits, Refusal, Replica, SAVED_COPIES, Stop, Wire};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::data::DataFolder;
use super::running::Opening;
use super::{GroupHandle, Host};
use crate::catalogue::Entry;
use crate::protocol::{Answer, Call};
use crate::testimony::{Provenance, Testimony};
use crate::{Error, GroupStatus, NodeName};

/// The pause before a peer that gave no testimony is asked again.
const ASKING_GAP: Duration = Duration::from_millis(50);

type Notes = Vec<Vec<u8>>;

impl Host {
    /// Returns once the log of the catalogue, which is `group`, may be opened.
    pub(super) async fn vet_catalogue(&self, group: &GroupHandle) -> io::Result<()> {
        let provenance = on_disk(group, |data| Ok(data.catalogue_provenance())).await?;
        let wanted = on_disk(group, DataFolder::jobs_to_undelete).await?;
        if !wanted.is_empty() {
            tracing::warn!(jobs = ?wanted, "undoing deletions, as the data folder asks");
            let mut log = on_disk(group, DataFolder::read_catalogue).await?;
            if !log.notes.is_empty() {
                let earlier = undeletions(&log.notes);
                for job in wanted.iter().cloned() {
                    let number = earlier.get(&job).map_or(1, |it| it.saturating_add(1));
                    log.notes.push(Entry::Undeletion { job, number }.to_bytes());
                }
                self.drop_tombstones(group, log, &wanted, provenance)
                    .await?;
            }
            on_disk(group, DataFolder::end_undeleting).await?;
        }
        let read = |data: &DataFolder| {
            let log = data.read_catalogue()?;
            Ok((data.is_catalogue_damaged(&log), log))
        };
        let (is_damaged, mut log) = on_disk(group, read).await?;
        let own = Testimony {
            seat: group.seat(),
            provenance,
            is_damaged,
            starts: log.starts.iter().copied().collect(),
            deleted: tombstones(&log.notes),
            undeleted: undeletions(&log.notes),
        };
        *self.0.testimony.lock() = Some(own.clone());
        if own.deleted.is_empty() {
            return Ok(());
        }
        let disks = self.hear_peers(&own).await;
        let jobs = own.unfounded(&disks);
        if jobs.is_empty() {
            return Ok(());
        }
        tracing::warn!(
            ?jobs,
            "the data folder has deletions that its peers do not bear out, so they are dropped"
        );
        // Peers that copied the other history's starts would no longer contradict its other folders.
        (log.starts).retain(|start| !disks.iter().any(|it| it.is_whole() && it.has_missed(start)));
        self.drop_tombstones(group, log, &jobs, Provenance::Copy)
            .await
    }

    /// Whether `peer` may copy the catalogue, which is `group`. A start that is saved is older than each
    /// tombstone here, or a majority has held that tombstone since the start.
    pub(super) fn is_vetted_for(&self, group: &GroupHandle, peer: Stream) -> bool {
        !group.watch().borrow().ready
            || group.holdings().saved.lists(peer)
            || self.0.vetted_peers.lock().get(&peer) == Some(&true)
    }

    /// Waits until `peer` may copy the catalogue, unless another call does, and tells whether it may. If it
    /// never may, the node stops, and its next start drops the tombstones that the cluster has undone.
    pub(super) async fn vet_for(&self, group: &GroupHandle, peer: Stream) -> bool {
        if self.0.vetted_peers.lock().insert(peer, false) == Some(false) {
            return false;
        }
        let Ok(jobs) = self.undone_deletions(group, peer).await else {
            self.0.vetted_peers.lock().remove(&peer);
            return false;
        };
        let may_copy = jobs.is_empty() || self.is_vetted_for(group, peer);
        if !may_copy {
            self.stop(format!(
                "it has missed a restore that brought back {jobs:?}; start it again"
            ));
        }
        self.0.vetted_peers.lock().insert(peer, may_copy);
        may_copy
    }

    /// If `peer` lacks a saved tombstone, this waits for as many disks as `peer` needs itself. One that is
    /// not saved may merely be on its way.
    async fn undone_deletions(
        &self,
        group: &GroupHandle,
        peer: Stream,
    ) -> Result<BTreeSet<String>, Error> {
        let notes = notes_of(group, |it| it.notes(0)).await?;
        let saved = tombstones(&notes);
        let copier = &group.spec().replicas[peer.seat.index()];
        if saved.is_empty() || saved.is_subset(&self.testimony_of(copier.clone()).await.deleted) {
            return Ok(BTreeSet::new());
        }
        tracing::warn!(%copier, "a peer lacks deletions, so the other disks are heard first");
        let own = Testimony {
            deleted: saved,
            undeleted: undeletions(&notes),
            ..self.testimony().await?
        };
        let disks = self.hear_peers(&own).await;
        let mut jobs = own.unfounded(&disks);
        // Fewer may all be foreign, however original they look.
        let lacking = |job: &String| disks.iter().filter(|it| !it.deleted.contains(job)).count();
        let is_undone_by_all =
            |job: &String| lacking(job) == disks.len() - 1 && own.is_undone(job, &disks);
        jobs.retain(|job| lacking(job) >= SAVED_COPIES || is_undone_by_all(job));
        Ok(jobs)
    }

    /// Writes `log` anew without the tombstones of `jobs`. It then has this `provenance`.
    async fn drop_tombstones(
        &self,
        group: &GroupHandle,
        mut log: CatalogueLog,
        jobs: &BTreeSet<String>,
        provenance: Provenance,
    ) -> io::Result<()> {
        (log.notes).retain(|note| deleted_by(note).is_none_or(|job| !jobs.contains(&job)));
        let (seat, start) = (group.seat(), self.start_for(Opening::Again(Duration::ZERO)));
        let stream = Stream { seat, start };
        on_disk(group, move |data| {
            data.replace_catalogue(&log.rewritten(stream)?, provenance)
        })
        .await
    }

    /// Hears all peers, or all but one if they have the `own` tombstones or that one stays away.
    async fn hear_peers(&self, own: &Testimony) -> Vec<Testimony> {
        let patience = Duration::from_millis(Limits::default().absence_ms);
        let (mut disks, mut asked) = (vec![own.clone()], 0);
        let mut answers = FuturesUnordered::new();
        let mut has_waited = false;
        loop {
            // The cluster file may add seats meanwhile.
            let nodes = self.client().catalogue_spec().replicas;
            let added = nodes.iter().skip(asked).filter(|it| *it != self.name());
            answers.extend(added.map(|node| self.testimony_of(node.clone())));
            asked = asked.max(nodes.len());
            if are_enough(disks.len(), asked) {
                let agree = disks.iter().all(|it| it.deleted.is_superset(&own.deleted));
                if agree || answers.is_empty() || has_waited {
                    return disks;
                }
            }
            let answer = timeout(patience, answers.next()).await;
            has_waited = answer.is_err();
            disks.extend(answer.ok().flatten());
        }
    }

    async fn testimony_of(&self, node: NodeName) -> Testimony {
        loop {
            match self.client().call(&node, Call::Testimony).await {
                Ok(Answer::Testimony(testimony)) => return testimony,
                _ => sleep(ASKING_GAP).await,
            }
        }
    }

    /// Until the replica is ready, it is of the disk as it was found. So all that start together
    /// judge by the same facts.
    pub(super) async fn testimony(&self) -> Result<Testimony, Error> {
        let group = self.group(GroupId::CATALOGUE)?;
        let found = self.0.testimony.lock().clone();
        if !group.status().ready {
            let mut found = found.ok_or(Refusal::Unknown)?;
            // Peers may have heard of this start already.
            let (seat, start) = (group.seat(), group.start());
            found.starts.insert(Stream { seat, start });
            return Ok(found);
        }
        let (provenance, is_damaged) = match found {
            Some(it) if it.provenance != Provenance::Original => (Provenance::Stale, it.is_damaged),
            found => (Provenance::Original, found.is_some_and(|it| it.is_damaged)),
        };
        let held = |it: &mut Replica| Ok([it.notes(0)?, it.unsaved_notes()?].concat());
        let notes = notes_of(&group, held).await?;
        Ok(Testimony {
            seat: group.seat(),
            provenance,
            is_damaged,
            starts: group.holdings().held.heads().map(|it| it.stream).collect(),
            deleted: tombstones(&notes),
            undeleted: undeletions(&notes),
        })
    }

    /// Notes that the catalogue's replica is ready, and so part of the running cluster.
    pub(super) fn end_vetting(&self, group: &GroupHandle, status: &GroupStatus) {
        if let Some(data) = &self.0.data
            && let Err(cause) = data.note_catalogue_ready(status.stale, status.stats.damaged_bytes)
        {
            tracing::debug!(%cause, "cannot note which file the catalogue's log is");
        }
        let found = self.0.testimony.lock().take_if(|_| !status.stale);
        if let Some(found) = found {
            let is_missed = |it: Stream| it.start != group.start() && found.has_missed(&it);
            let is_old = group.holdings().held.heads().any(|it| is_missed(it.stream));
            self.note_lineage(found.provenance == Provenance::Original && !is_old);
        }
    }
}

/// Whether so many `disks` of a catalogue with so many `seats` can judge a tombstone.
fn are_enough(disks: usize, seats: usize) -> bool {
    disks + usize::from(seats > SAVED_COPIES) >= seats
}

/// The notes that are `read` from the catalogue's replica.
async fn notes_of(
    group: &GroupHandle,
    read: fn(&mut Replica) -> Result<Notes, Stop>,
) -> Result<Notes, Error> {
    let reader = group.clone();
    let notes = on_disk(group, move |_| Ok(reader.with(read)));
    notes.await.map_err(|_| Refusal::Unknown)?
}

fn deleted_by(note: &[u8]) -> Option<String> {
    match Entry::from_bytes(note) {
        Ok(Entry::Tombstone { job }) => Some(job),
        _ => None,
    }
}

fn tombstones(notes: &Notes) -> BTreeSet<String> {
    notes.iter().filter_map(|it| deleted_by(it)).collect()
}

/// See [`Testimony::undeleted`].
fn undeletions(notes: &Notes) -> BTreeMap<String, u32> {
    let (mut counts, mut deleted) = (BTreeMap::new(), BTreeSet::new());
    for note in notes {
        match Entry::from_bytes(note) {
            Ok(Entry::Tombstone { job }) => _ = deleted.insert(job),
            Ok(Entry::Undeletion { job, number }) if !deleted.contains(&job) => {
                let count = counts.entry(job).or_insert(number);
                *count = number.max(*count);
            }
            _ => {}
        }
    }
    counts
}

/// Does `work` on a replica's thread, timed as a call to the disk of `group`.
async fn on_disk<T: Send + 'static>(
    group: &GroupHandle,
    work: impl FnOnce(&DataFolder) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (group, (done, outcome)) = (group.clone(), oneshot::channel());
    let host = group.host().clone();
    host.pool().run(move || {
        let data = (group.host().0.data.as_ref()).expect("only a log on disk is vetted");
        let work = || data.hold_on().and_then(|()| work(data));
        let _may_have_stopped = done.send(group.stopwatch().time(work));
    });
    outcome
        .await
        .unwrap_or(Err(io::ErrorKind::Interrupted.into()))
}
