//! A node's part in the import of an earlier release's jobs.
//!
//! Most enter with the cluster's first state. But a folder may come later, with jobs that the import has not seen. Its
//! node then asks all others what they have of those, and has control adopt them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use regraft_control::{Circuit, Command, Earlier, JobKey, JobRegister, Profile, Refusal, State};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_store::GroupId;
use tokio::sync::watch;
use tokio::time::sleep;

use super::calls::failure;
use super::{Ask, Told};
use crate::{Error, Host};

const BRINGING: &str = "it is importing an earlier release's jobs";
const HOLDINGS_PATIENCE: Duration = Duration::from_secs(20);
const RETRY_GAP: Duration = Duration::from_secs(1);
const GROUPS_AT_ONCE: usize = 1_000;

type Trouble = Box<dyn std::error::Error + Send + Sync>;

/// The IDs of some jobs.
pub type JobIds = BTreeSet<String>;

/// Brings an earlier release's jobs into the cluster. Its methods may block.
pub trait Import: Send + Sync + 'static {
    /// What the founder must know of this node's data folder, or else an importer of these `late` jobs.
    fn holdings(&self, late: Option<&JobIds>) -> io::Result<Vec<u8>>;

    /// Adds to `state`, which the `nodes` have joined, what their holdings say. An error has the founding
    /// wait, and says what for.
    fn first_state(&self, state: State, nodes: &[(Profile, Vec<u8>)]) -> Result<State, String>;

    /// What brings the `late` jobs into a control that has these `jobs`, in order. It goes by the `holdings` of all
    /// members that have answered, and does not wait for `removed` nodes. An error says what to wait for.
    fn adoptions(
        &self,
        late: &JobIds,
        jobs: &JobRegister,
        holdings: &BTreeMap<String, Vec<u8>>,
        removed: &BTreeSet<String>,
    ) -> Result<Vec<Command>, String>;

    /// What tells a control that has lost these imported `circuits` of their groups' spares.
    fn spares_in(&self, circuits: &[Circuit]) -> Vec<Command>;

    /// Whether the data folder still has something that the earlier release noted of the `job` with this ID.
    fn has_entries_of(&self, job: &str) -> bool;

    /// The groups in the data folder that this release has not opened, each with the ID of its job.
    fn groups(&self) -> Vec<(GroupId, String)>;

    /// What a control with these `jobs` must hear of the folder before that follows it.
    fn testimony(&self, jobs: &JobRegister) -> Option<Earlier>;

    /// Puts the groups that were set aside where control's orders will look for them.
    fn bring_back(&self) -> io::Result<()>;

    /// Removes what the data folder no longer needs, now that control has these `jobs`.
    fn tidy(&self, jobs: &JobRegister);
}

#[derive(Default)]
pub(super) struct Importing {
    pub import: Option<Arc<dyn Import>>,
    /// Those of the latest orders.
    jobs: watch::Sender<Option<JobRegister>>,
    /// Why control may yet lack a job of the folder.
    obstacle: Mutex<Option<String>>,
}

impl Importing {
    pub fn new(import: Option<Arc<dyn Import>>) -> Self {
        Self {
            obstacle: Mutex::new(import.as_ref().map(|_| BRINGING.into())),
            import,
            ..Self::default()
        }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.lock().clone()
    }

    pub fn note(&self, jobs: &JobRegister) {
        if self.import.is_some() {
            self.jobs.send_replace(Some(jobs.clone()));
        }
    }
}

impl Host {
    /// See [`Import::spares_in`].
    pub(in crate::host) fn spares_in(&self, circuits: &[Circuit]) -> Vec<Command> {
        let import = self.0.membership.importing.import.as_ref();
        import.map_or_else(Vec::new, |it| it.spares_in(circuits))
    }

    /// Does some `work` that may block, if the node has an import.
    pub(super) async fn with_import<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Import) -> T + Send + 'static,
    ) -> Option<T> {
        let import = self.0.membership.importing.import.clone()?;
        spawn_blocking(move || work(&*import)).await.ok()
    }

    pub(super) async fn earlier_holdings(&self, late: Option<JobIds>) -> Result<Bytes, Error> {
        // Its seats would be void once it joins.
        if late.is_some() && !self.has_joined() {
            return Err(Error::TimedOut);
        }
        let holdings = self.with_import(move |it| it.holdings(late.as_ref()));
        (holdings.await.unwrap_or(Ok(Vec::new())).map(Into::into)).map_err(failure)
    }

    /// Whether the folder may have something that only an earlier release has used.
    pub(super) fn may_be_earlier(&self) -> bool {
        let has_import = self.0.membership.importing.import.is_some();
        self.0.data.iter().any(|it| it.is_earlier())
            || has_import && (self.position().is_none() || self.awaits_import())
    }

    /// Makes the folder this release's before its first orders, which have these `jobs`, are followed. It returns only
    /// once control has heard of it, and no group that an earlier release has set aside can be taken for lost.
    pub(super) async fn take_folder_over(&self, jobs: Option<JobRegister>) {
        if let Some(jobs) = jobs
            && let Some(Some(earlier)) = self.with_import(move |it| it.testimony(&jobs)).await
        {
            let (client, commands) = (self.client(), vec![Command::Earlier(earlier)]);
            while let Err(cause) = client.control().propose(commands.clone()).await {
                tracing::warn!(%cause, "cannot tell control of an earlier release's folder");
                sleep(RETRY_GAP).await;
            }
        }
        let host = self.clone();
        let take_over = move || {
            host.raise_format()?;
            let import = host.0.membership.importing.import.as_ref();
            import.map_or(Ok(()), |it| it.bring_back())
        };
        if let Err(cause) = (spawn_blocking(take_over).await).unwrap_or_else(|it| Err(it.into())) {
            self.stop(format!(
                "cannot take its data folder over from an earlier release: {cause}"
            ));
            std::future::pending().await
        }
    }

    /// Has control adopt the jobs of the folder that it lacks, and keeps the folder tidy.
    pub(super) async fn import_late(self) -> Option<()> {
        let importing = &self.0.membership.importing;
        let mut registers = importing.jobs.subscribe();
        let mut groups = self.with_import(|it| it.groups()).await?;
        importing.obstacle.lock().take_if(|_| groups.is_empty());
        registers.wait_for(Option::is_some).await.ok()?;
        loop {
            let jobs = Arc::new(registers.borrow_and_update().clone()?);
            let current = jobs.clone();
            self.with_import(move |it| it.tidy(&current)).await?;
            groups.retain(|(group, job)| {
                !jobs.is_purged(JobKey::imported(job))
                    && !self.0.slots.lock().groups.contains_key(group)
            });
            if let Err(cause) = self.adopt_earlier(&groups, jobs).await {
                *importing.obstacle.lock() = Some(format!("{BRINGING}: {cause}"));
                sleep(RETRY_GAP).await;
            } else {
                (groups, *importing.obstacle.lock()) = (Vec::new(), None);
                registers.changed().await.ok()?;
            }
        }
    }

    /// Has control adopt the jobs of those `groups` that it has not seated.
    async fn adopt_earlier(
        &self,
        groups: &[(GroupId, String)],
        jobs: Arc<JobRegister>,
    ) -> Result<(), Trouble> {
        let (client, mut late) = (self.client(), JobIds::new());
        for groups in groups.chunks(GROUPS_AT_ONCE) {
            let ids = Vec::from_iter(groups.iter().map(|it| it.0));
            let seatings = client.control().seats(&ids).await?.into_iter();
            let unseated = seatings.zip(groups).filter(|it| it.0.is_none());
            late.extend(unseated.map(|(_, it)| it.1.clone()));
        }
        if late.is_empty() {
            return Ok(());
        }
        self.adopt_late(late, jobs).await
    }

    /// Has control fill in the imported `job`, which it has adopted without its circuits, if old files tell of those.
    pub(in crate::host) async fn import_again(&self, job: String) -> Option<()> {
        let jobs = self.0.membership.importing.jobs.borrow().clone()?;
        let late = JobIds::from([job.clone()]);
        let has_entries = self.with_import(move |it| it.has_entries_of(&job)).await?;
        has_entries.then_some(())?;
        let failed = |cause: &_| tracing::warn!(%cause, "cannot import a job again");
        let adopted = self.adopt_late(late, jobs.into()).await;
        adopted.inspect_err(failed).ok()
    }

    /// Has control adopt what the old files of all members say of the `late` jobs.
    async fn adopt_late(&self, late: JobIds, jobs: Arc<JobRegister>) -> Result<(), Trouble> {
        let client = self.client();
        let asker = client.with_patience(HOLDINGS_PATIENCE);
        let ask = async |name: String| {
            let ask = Ask::Holdings(Some(late.clone()));
            let answer = match name.parse() {
                Ok(node) => asker.ask_member(&node, ask).await.ok(),
                Err(_) => None,
            };
            match answer {
                Some(Told::Bytes(holdings)) => Some((name, holdings.into())),
                _ => None,
            }
        };
        let overview = client.overview().await?;
        let (mut removed, mut calls) = (BTreeSet::from_iter(overview.departed), Vec::new());
        for (_, node) in overview.nodes {
            if node.is_removed {
                removed.insert(node.profile.name);
            } else {
                removed.remove(&node.profile.name);
                calls.push(ask(node.profile.name));
            }
        }
        let holdings = BTreeMap::from_iter(join_all(calls).await.into_iter().flatten());
        let ids = late.clone();
        let commands = self.with_import(move |it| it.adoptions(&ids, &jobs, &holdings, &removed));
        for command in commands.await.ok_or("it has stopped")?? {
            match client.control().propose(vec![command]).await?.remove(0) {
                Ok(_) | Err(Refusal::Superseded | Refusal::Deleted) => {}
                Err(refusal) => return Err(refusal.into()),
            }
        }
        tracing::warn!(jobs = ?late, "an earlier release's folder has come after the import, and brings jobs");
        Ok(())
    }
}
