//! Each holder of an imported job's groups keeps a copy of the job's circuits.
//!
//! Such a job has no group of files whose notes would tell of them. Only their endings say how its groups make up
//! its results, so a control that has lost them [adopts](super::adoption) them from a copy. They never change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use regraft_control::{Circuit, Ending, JobKey};
use regraft_runtime::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Host;
use super::data::DataFolder;

/// Between two rounds. It doubles while a copy is lacking, up to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(60));

/// Whether the `job` that has this `id` is an earlier release's.
pub(super) fn is_imported(job: JobKey, id: &str) -> bool {
    job.number == 0 && job == JobKey::imported(id)
}

impl Host {
    /// Its copy of the circuits of `job`, if it has one.
    pub(super) async fn copy_of(&self, job: JobKey) -> Option<Vec<Circuit>> {
        self.imported_jobs().get(&job)?;
        self.with_data(move |it| it.imported_circuits(job)).await?
    }

    /// Runs for as long as the node does.
    pub(super) async fn keep_imported(self) {
        let (mut copied, mut pause) = (BTreeSet::new(), PAUSES.0);
        // The jobs whose files the folder may have, once it has been looked at.
        let mut filed = None;
        self.0.has_new_tenures.notified().await;
        loop {
            let jobs = self.imported_jobs();
            let keys = Vec::from_iter(jobs.keys().copied());
            if filed.replace(keys.clone()).as_ref() != Some(&keys) {
                copied.retain(|it| jobs.contains_key(it));
                self.with_data(move |it| it.retain_imported(&keys)).await;
            }
            for (&job, id) in &jobs {
                if !copied.contains(&job) && self.copy(job, id).await.is_some() {
                    copied.insert(job);
                }
            }
            let news = self.0.has_new_tenures.notified();
            if copied.len() == jobs.len() {
                pause = PAUSES.0;
                news.await;
            } else {
                pause = PAUSES.1.min(2 * pause);
                sleep(PAUSES.0).await;
                let _either_will_do = timeout(pause, news).await;
            }
        }
    }

    /// Those of which it has a group, with their IDs.
    fn imported_jobs(&self) -> BTreeMap<JobKey, String> {
        let slots = self.0.slots.lock();
        let kept = slots.groups.values().filter(|it| !it.is_purged);
        let jobs = BTreeMap::from_iter(kept.map(|it| (it.tenure.job, &it.tenure.job_id)));
        let imported = jobs.into_iter().filter(|(job, id)| is_imported(*job, id));
        imported.map(|(job, id)| (job, id.clone())).collect()
    }

    /// Sees to it that the folder has a copy of `job`, which has this `id`.
    async fn copy(&self, job: JobKey, id: &str) -> Option<()> {
        let has_copy = self.with_data(move |it| it.imported_circuits(job).is_some());
        if has_copy.await? {
            return Some(());
        }
        let circuits = self.client().control().circuits(job).await.ok()?;
        let is_forgotten = |it: &Circuit| it.ending == Some(Ending::Forgotten);
        if circuits.is_empty() || circuits.iter().any(is_forgotten) {
            // 0.4.0 kept no copies.
            self.import_again(id.into()).await;
            return None;
        }
        let stored = self.with_data(move |it| it.store_imported(job, circuits));
        stored.await?.ok()
    }

    async fn with_data<T: Send + 'static>(
        &self,
        work: impl FnOnce(&DataFolder) -> T + Send + 'static,
    ) -> Option<T> {
        let host = self.clone();
        (spawn_blocking(move || host.0.data.as_ref().map(work)).await).ok()?
    }
}
