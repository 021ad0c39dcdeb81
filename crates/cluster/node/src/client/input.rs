//! Saving a group's input, with its library only where that may be missing, and reading what an input names of
//! another job.

use futures_util::future::{join_all, select_ok};
use futures_util::{StreamExt, TryStreamExt, stream};
use regraft_control::JobKey;
use regraft_runtime::collections::HashSet;
use regraft_store::{Batch, BlobId, Receipt, Record, Refusal, Request, Response};

use super::{BLOBS_UNDER_WAY, Client, store_response};
use crate::protocol::Call;
use crate::{Error, GroupSpec, NodeName};

/// An input up to this weight goes in one piece to one replica: the least work for the group.
const SMALL_INPUT_WEIGHT: usize = 64 << 10;

/// Each node with each blob of a library that it was seen to have, in the latest job to found a group.
///
/// A node removes a library with the last job that has it, and a root that comes without one waits for
/// seconds at each replica. So nothing is taken over from another job.
#[derive(Default)]
pub(super) struct LibraryHolders {
    job: Option<JobKey>,
    known: HashSet<(NodeName, BlobId)>,
}

impl LibraryHolders {
    pub fn turn_to(&mut self, job: JobKey) {
        if self.job.replace(job) != Some(job) {
            self.known.clear();
        }
    }
}

impl Client {
    /// The blob `id` of `group`, even if its job is deleted, for as long as that is kept. Only a node may ask.
    pub async fn kept_blob(&self, group: &GroupSpec, id: BlobId) -> Result<Vec<u8>, Error> {
        let ask = |node: NodeName| async move {
            match store_response(self.call(&node, Call::KeptBlob(group.id, id)).await?)? {
                Response::Blob(bytes) if BlobId::of(&bytes) == id => Ok(bytes.into_vec()),
                _ => Err(Error::wrong_answer()),
            }
        };
        if group.replicas.is_empty() {
            return Err(Error::Deleted);
        }
        let of_any = || select_ok(group.replicas.iter().map(|it| Box::pin(ask(it.clone()))));
        Ok(self.persist(of_any).await?.0)
    }

    /// Saves the batches that [`Input::pack`](regraft_store::Input::pack) made.
    pub async fn save_input(&self, group: &GroupSpec, batches: Vec<Batch>) -> Result<(), Error> {
        let records = batches.into_iter().flat_map(|batch| batch.records);
        let (library, mut records): (Vec<_>, Vec<_>) =
            records.partition(|record| matches!(record, Record::Library(_)));
        let Some(Record::Root(root)) = records.last() else {
            return Err(Error::Protocol("an input must end with its root".into()));
        };
        let group = &self.current(group);
        let ids = root.library_text.clone();
        let is_small = records.iter().map(Record::weight).sum::<usize>() <= SMALL_INPUT_WEIGHT;
        let last = records.split_off(if is_small { 0 } else { records.len() - 1 });
        let save = |batch| async move { self.save(group, batch).await.map(drop) };
        stream::iter(Batch::split(records))
            .map(Ok)
            .try_for_each_concurrent(BLOBS_UNDER_WAY, save)
            .await?;

        let lacks = |node: &NodeName| {
            let known = &self.shared.library_holders.lock().known;
            !ids.iter().all(|&id| known.contains(&(node.clone(), id)))
        };
        let last = |with_library: bool| Batch {
            records: [if with_library { &library[..] } else { &[] }, &last].concat(),
        };
        // A replica passes a root on only when it has decoded the circuit. Given it at once, all do
        // that at the same time.
        let offer = |node| self.ask(node, group.id, Request::Save(last(lacks(node))));
        let offers = async {
            join_all(group.replicas.iter().filter(|_| !is_small).map(offer)).await;
            std::future::pending().await
        };
        let saving = async {
            let first = last(is_small && group.replicas.iter().any(lacks));
            match self.save(group, first).await {
                Err(Error::Refused(Refusal::Missing(_))) => self.save(group, last(true)).await,
                outcome => outcome,
            }
        };
        let Receipt { holders, .. } = tokio::select! {
            outcome = saving => outcome?,
            never = offers => never,
        };
        for (_, node) in group.seats().filter(|(seat, _)| holders.contains(seat)) {
            (self.shared.library_holders.lock().known)
                .extend(ids.iter().map(|&id| (node.clone(), id)));
        }
        Ok(())
    }
}
