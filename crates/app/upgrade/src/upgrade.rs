//! The import as a node runs it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::anyhow;
use regraft_control::{Circuit, Command, Earlier, Ending, FolderId, JobRegister, Profile, State};
use regraft_node::{Cluster, Import, JobIds, NodeName};
use regraft_runtime::sync::Mutex;
use regraft_store::{ClusterTag, GroupId, Seat, Wire};

use crate::catalogue::{Job, Listing, unknown_entry};
use crate::first_state::{Folders, first_state};
use crate::folder::{Holdings, OldFolder};
use crate::late::{adoptions, tell_of_spares, testimony};
use crate::lineage::Lineage;

/// See the module. It does nothing in a folder that no earlier release has used.
pub struct Upgrade {
    cluster: Cluster,
    folder: OldFolder,
    /// The old groups that the folder had when the node first heard from control. The catalogue's log
    /// is moved only while this is locked.
    groups: Mutex<Option<Vec<(PathBuf, Listing)>>>,
}

/// For this release's first start. The founder checks all entries too, but a node that waits would not tell its operator.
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
            groups: Mutex::default(),
        })
    }

    /// The node in each of its seats.
    fn catalogue(&self) -> Vec<&str> {
        let replicas = self.cluster.catalogue_replicas();
        replicas.iter().map(NodeName::as_str).collect()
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
            folder: FolderId::UNKNOWN,
            memory_bytes: 0,
            stores: true,
            threads: 0,
        }
    }
}

/// The holdings of these `nodes`.
fn decode<'a>(
    nodes: impl Iterator<Item = (&'a String, &'a Vec<u8>)>,
) -> Result<Folders<'a>, String> {
    let decode = |(name, bytes): (&'a String, &Vec<u8>)| match Holdings::from_bytes(bytes) {
        Ok(holdings) => Ok((name.as_str(), holdings)),
        Err(cause) => Err(format!("{name}: {cause}")),
    };
    nodes.map(decode).collect()
}

impl Import for Upgrade {
    fn holdings(&self, late: Option<&JobIds>) -> io::Result<Vec<u8>> {
        let _stays = self.groups.lock();
        let holdings = match late {
            Some(late) => self.folder.late_holdings(late)?,
            None => self.folder.holdings()?,
        };
        Ok(holdings.to_bytes())
    }

    fn first_state(&self, state: State, nodes: &[(Profile, Vec<u8>)]) -> Result<State, String> {
        let folders = decode(nodes.iter().map(|it| (&it.0.name, &it.1)))?;
        first_state(state, &self.catalogue(), &folders, |name| self.absent(name))
    }

    fn adoptions(
        &self,
        late: &JobIds,
        jobs: &JobRegister,
        holdings: &BTreeMap<String, Vec<u8>>,
        removed: &BTreeSet<String>,
    ) -> Result<Vec<Command>, String> {
        let folders = decode(holdings.iter())?;
        let absent = |name: &str| self.absent(name);
        adoptions((late, jobs), &self.catalogue(), (&folders, removed), absent)
    }

    fn spares_in(&self, circuits: &[Circuit]) -> Vec<Command> {
        let lineages = circuits.iter().filter_map(|it| match &it.ending {
            Some(Ending::Imported(bytes)) => Lineage::decode(bytes).ok(),
            _ => None,
        });
        let spares = lineages.flat_map(|it| it.spares);
        tell_of_spares(&Vec::from_iter(spares.map(|it| (it.of, it.group))))
    }

    fn has_entries_of(&self, job: &str) -> bool {
        let _stays = self.groups.lock();
        (self.folder.late_holdings(&[job.into()].into()))
            .is_ok_and(|it| it.notes().next().is_some())
    }

    fn groups(&self) -> Vec<(GroupId, String)> {
        let groups = self.folder.groups().unwrap_or_default().into_iter();
        groups.map(|(_, it)| (it.spec.id, it.job)).collect()
    }

    fn testimony(&self, jobs: &JobRegister) -> Option<Earlier> {
        let catalogue = self.catalogue();
        let seat = catalogue.iter().position(|it| *it == self.folder.node);
        let seat = seat.map(|it| (Seat(it as u8), catalogue.len() as u8));
        testimony(&self.folder.holdings().ok()?, seat, jobs)
    }

    fn bring_back(&self) -> io::Result<()> {
        self.folder.bring_back()
    }

    fn tidy(&self, jobs: &JobRegister) {
        let mut groups = self.groups.lock();
        let groups = groups.get_or_insert_with(|| {
            self.folder.retire_catalogue();
            self.folder.groups().unwrap_or_default()
        });
        self.folder.remove_purged(groups, jobs);
    }
}
