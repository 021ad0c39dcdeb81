//! How much memory a node has: its machine's or its control group's, within its resource limits.

use nix::sys::resource::{Resource, getrlimit};
use regraft_store::MAX_REPLICAS;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::{Cluster, Member};

/// Resource limits also count what is mapped and not used, such as the threads' stacks.
const MAPPED_BYTES: u64 = 256 << 20;

/// How much of the node `own` may be resident.
pub(in crate::host) fn ceiling_bytes(cluster: &Cluster, own: &Member) -> u64 {
    // Nodes on one host share its memory, but no circuit is on more than its replicas.
    let neighbours = cluster.members().iter().filter(|it| it.host == own.host);
    let sharers = neighbours.count().clamp(1, MAX_REPLICAS) as u64;
    let resident = resident_bytes(sharers).unwrap_or(u64::MAX);
    let limits = [Resource::RLIMIT_AS, Resource::RLIMIT_DATA].map(getrlimit);
    let mapped = limits.into_iter().flatten().map(|(soft, _)| soft).min();
    let usable = |mapped: u64| mapped.saturating_sub(MAPPED_BYTES).max(mapped / 2);
    resident.min(mapped.map_or(u64::MAX, usable))
}

/// The share of one of so many `sharers` in the memory of the machine, or of the control group.
fn resident_bytes(sharers: u64) -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    let machine = Some(system.total_memory() / sharers).filter(|&bytes| bytes > 0);
    machine
        .into_iter()
        .chain(group_bytes(&mut system, sharers))
        .min()
}

/// The limit of this process's control group, or its share of that if the group has others too.
fn group_bytes(system: &mut System, sharers: u64) -> Option<u64> {
    let pid = sysinfo::get_current_pid().ok()?;
    let kind = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, kind);
    let process = system.process(pid)?;
    let limits = process.cgroup_limits()?;
    let is_alone = limits.rss <= 2 * process.memory();
    Some(limits.total_memory / if is_alone { 1 } else { sharers })
}
