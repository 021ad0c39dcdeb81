//! The import as a node runs it.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::anyhow;
use regraft_control::{FolderId, JobKey, JobRegister, Profile, State};
use regraft_node::{Cluster, Import, NodeName};
use regraft_runtime::sync::Mutex;
use regraft_store::{ClusterTag, Seat, Wire};

use crate::catalogue::{Job, Listing, unknown_entry};
use crate::first_state::{Folders, first_state};
use crate::folder::{Holdings, OldFolder};

/// See the module. It does nothing in a folder that no earlier release has used.
pub struct Upgrade {
    cluster: Cluster,
    folder: OldFolder,
    /// The old groups that the folder had when the node first heard from control.
    groups: OnceLock<Vec<(PathBuf, Listing)>>,
    /// The IDs of those whose jobs control has never had.
    unknown_jobs: Mutex<BTreeSet<String>>,
}

/// For this release's first start. The founder checks all folders' entries, but by then they say that they are this release's.
fn check_entries(folder: &OldFolder) -> Result<(), String> {
    if folder.path.join("member").exists() {
        return Ok(());
    }
    let (catalogue, copies) = (folder.catalogue(), folder.job_entries().unwrap_or_default());
    let deleted = catalogue.testimony(Seat(0)).deleted;
    let jobs = Job::all_of(&catalogue.notes.iter().chain(&copies).collect())?;
    let unreadable = jobs
        .iter()
        .find(|it| it.1.is_unreadable && !deleted.contains(it.0));
    unreadable.map_or(Ok(()), |it| Err(unknown_entry(Some(it.0))))
}

impl Upgrade {
    /// For the `node` of `cluster` whose folder is `data`. It writes nothing, and fails if the folder has an entry
    /// that the import does not know.
    pub fn new(cluster: &Cluster, node: &NodeName, data: &Path) -> anyhow::Result<Self> {
        let folder = OldFolder {
            path: data.into(),
            node: node.to_string(),
            cluster: ClusterTag::of(cluster.id()),
        };
        check_entries(&folder).map_err(|cause| anyhow!("{}: {cause}", data.display()))?;
        Ok(Self {
            folder,
            cluster: cluster.clone(),
            groups: OnceLock::new(),
            unknown_jobs: Mutex::default(),
        })
    }

    /// All that is known of a node that does not answer. It says the rest if it comes back.
    fn absent(&self, name: &str) -> Profile {
        let member = self
            .cluster
            .members()
            .iter()
            .find(|it| it.name.as_str() == name);
        Profile {
            name: name.into(),
            address: member
                .map(|it| it.address().to_string())
                .unwrap_or_default(),
            machine: member.map_or_else(|| name.into(), |it| it.machine()),
            zone: None,
            folder: FolderId(0),
            memory_bytes: 0,
            stores: true,
            threads: 0,
        }
    }
}

impl Import for Upgrade {
    fn holdings(&self) -> io::Result<Vec<u8>> {
        Ok(self.folder.holdings()?.to_bytes())
    }

    fn first_state(&self, state: State, nodes: &[(Profile, Vec<u8>)]) -> Result<State, String> {
        let mut folders = Folders::new();
        for (Profile { name, .. }, bytes) in nodes {
            folders.insert(
                name,
                Holdings::from_bytes(bytes).map_err(|cause| format!("{name}: {cause}"))?,
            );
        }
        let catalogue = Vec::from_iter(
            self.cluster
                .catalogue_replicas()
                .iter()
                .map(NodeName::as_str),
        );
        first_state(state, &catalogue, &folders, |name| self.absent(name))
    }

    fn jobs(&self) -> Vec<String> {
        let groups = self.folder.groups().unwrap_or_default();
        groups.into_iter().map(|it| it.1.job).collect()
    }

    fn unknown_jobs(&self) -> Vec<String> {
        self.unknown_jobs.lock().iter().cloned().collect()
    }

    fn bring_back(&self) -> io::Result<()> {
        self.folder.bring_back()
    }

    fn tidy(&self, jobs: &JobRegister) {
        let groups = self.groups.get_or_init(|| {
            self.folder.retire_catalogue();
            self.folder.groups().unwrap_or_default()
        });
        self.folder.remove_purged(groups, jobs);
        let ids = groups.iter().map(|it| &it.1.job);
        *self.unknown_jobs.lock() = ids
            .filter(|id| !jobs.knows(JobKey::imported(id)))
            .cloned()
            .collect();
    }
}
