//! How much memory this process has: its machine's or its control group's, and its resource limits.

use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The lesser of its limits on address space and on data, which also count what is mapped and never
/// touched. It allocates nothing.
pub fn mapped_bytes() -> Option<u64> {
    let limits = [Resource::RLIMIT_AS, Resource::RLIMIT_DATA].map(getrlimit);
    let limits = limits.into_iter().flatten().map(|(soft, _)| soft);
    limits.filter(|&soft| soft != RLIM_INFINITY).min()
}

/// Its share, as one of so many `sharers`, of the machine's memory and swap, or of its control group's
/// limit. It shares a control group only if that has others in it.
pub fn resident_bytes(sharers: u64) -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    let machine = Some(system.total_memory() + system.total_swap()).filter(|&bytes| bytes > 0)?;
    let group = group_bytes(&mut system, sharers);
    Some((machine / sharers).min(group.unwrap_or(u64::MAX)))
}

fn group_bytes(system: &mut System, sharers: u64) -> Option<u64> {
    let pid = sysinfo::get_current_pid().ok()?;
    let kind = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, kind);
    let process = system.process(pid)?;
    let limits = (process.cgroup_limits()).filter(|it| it.total_memory < system.total_memory())?;
    let is_alone = limits.rss <= 2 * process.memory();
    Some(limits.total_memory / if is_alone { 1 } else { sharers })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_has_no_more_than_its_machine_and_no_less_than_it_uses() {
        let (all, used) = (resident_bytes(1).unwrap(), crate::NodeStatus::of_process());
        assert!((used.memory_bytes..1 << 50).contains(&all), "{all}");
        assert!((all / 5..=all).contains(&resident_bytes(5).unwrap()));
    }
}
