//! How much memory this process has: its machine's or its control group's, and its resource limits.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};
use regraft_runtime::simulator::unless_simulated;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// A process is short of memory when less than one part in this many of its limit is left.
const LAST_PART: u64 = 5;

/// From how many bytes on a process with this `limit` is short of memory.
pub(crate) fn brim(limit: u64) -> u64 {
    limit - limit / LAST_PART
}

/// The lesser of its limits on address space and on data, which also count what is mapped and never
/// touched. It allocates nothing.
pub fn mapped_bytes() -> Option<u64> {
    own_limits().into_iter().flatten().min()
}

/// Its limits on address space and on data.
fn own_limits() -> [Option<u64>; 2] {
    let soft = |resource| Some(getrlimit(resource).ok()?.0).filter(|&it| it != RLIM_INFINITY);
    [Resource::RLIMIT_AS, Resource::RLIMIT_DATA].map(|it| unless_simulated(|| soft(it)))
}

/// Its share, as one of so many `sharers`, of the machine's memory, or of its control group's limit.
/// It shares a control group only if that has others in it. Swap does not count, since what is
/// swapped out is not resident.
pub fn resident_bytes(sharers: u64) -> Option<u64> {
    let mut system = unless_simulated(|| System::new().ok())?;
    system.refresh_memory();
    let machine = Some(system.total_memory()).filter(|&bytes| bytes > 0)?;
    let group = group_bytes(&mut system, sharers);
    Some((machine / sharers).min(group.unwrap_or(u64::MAX)))
}

/// What the machine could still give to any process.
pub(crate) fn available_bytes() -> Option<u64> {
    let mut system = unless_simulated(|| System::new().ok())?;
    system.refresh_memory();
    (system.total_memory() > 0).then(|| system.available_memory())
}

fn group_bytes(system: &mut System, sharers: u64) -> Option<u64> {
    let pid = sysinfo::get_current_pid().ok()?;
    let kind = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, kind);
    let process = system.process(pid)?;
    let limits = process.cgroup_limits();
    let high = throttled_bytes(|path| std::fs::read_to_string(path).ok());
    let least = (limits.iter().map(|it| it.total_memory).chain(high)).min();
    let limit = least.filter(|&bytes| bytes < system.total_memory())?;
    let is_alone = limits.is_some_and(|it| it.rss <= 2 * process.memory());
    Some(limit / if is_alone { 1 } else { sharers })
}

/// The least `memory.high` of its control group and those above it, which is systemd's `MemoryHigh=`.
/// Past it the kernel all but stops a process. `sysinfo` reads only `memory.max`.
fn throttled_bytes(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let groups = read(Path::new("/proc/self/cgroup"))?;
    let group = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::"))?);
    let mounts = read(Path::new("/proc/self/mountinfo"))?;
    let least_under = |mount: &str| {
        let mut fields = mount.split(' ').skip(3);
        // A container's mount may begin at its own group.
        let (root, point) = (fields.next()?, Path::new(fields.next()?));
        let levels = group.strip_prefix(root).ok()?.ancestors();
        let limits = levels.filter_map(|level| read(&point.join(level).join("memory.high")));
        limits.filter_map(|text| text.trim().parse().ok()).min()
    };
    let mounts = mounts.lines().filter(|line| line.contains(" - cgroup2 "));
    mounts.filter_map(least_under).min()
}

/// What this process uses of one of its limits.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// As that limit counts it.
    pub used_bytes: u64,
    /// The limit.
    pub limit_bytes: u64,
}

/// How many [`Refusal`]s there are.
static REFUSALS: AtomicUsize = AtomicUsize::new(0);

/// While there is one, a [`Gauge`] shows nothing left.
pub struct Refusal(());

impl Refusal {
    /// Notes that a thread waits for a block which the system has refused. It allocates nothing.
    pub fn begin() -> Self {
        REFUSALS.fetch_add(1, Relaxed);
        Self(())
    }

    /// Whether there is one.
    pub fn is_pending() -> bool {
        REFUSALS.load(Relaxed) > 0
    }
}

impl Drop for Refusal {
    fn drop(&mut self) {
        REFUSALS.fetch_sub(1, Relaxed);
    }
}

/// Measures this process against each of its limits, by what that limit counts.
pub struct Gauge {
    resident_bytes: Option<u64>,
}

impl Gauge {
    /// For a process that shares its machine with no other.
    pub fn of_process() -> Self {
        Self {
            resident_bytes: resident_bytes(1),
        }
    }

    /// On address space, on data and on what is resident. `prlimit` can change the first two at any time.
    fn limits(&self) -> [Option<u64>; 3] {
        let [space, data] = own_limits();
        [space, data, self.resident_bytes]
    }

    /// The lowest limit.
    pub fn limit_bytes(&self) -> Option<u64> {
        self.limits().into_iter().flatten().min()
    }

    /// What the process may still take before only the last part of some limit is left.
    pub fn spare_bytes(&self) -> u64 {
        let spare = |it: Usage| brim(it.limit_bytes).saturating_sub(it.used_bytes);
        self.read().map_or(u64::MAX, spare)
    }

    /// The limit of which least is left. Only Linux tells how much data is mapped.
    pub fn read(&self) -> Option<Usage> {
        if Refusal::is_pending() {
            return mapped_bytes().map(|limit_bytes| Usage {
                used_bytes: limit_bytes,
                limit_bytes,
            });
        }
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let field = |name| {
            let kib = status.split_once(name)?.1.split_whitespace().next()?;
            Some(kib.parse::<u64>().ok()? << 10)
        };
        let used = [
            field("VmSize:"),
            field("VmData:"),
            field("VmRSS:").or_else(regraft_runtime::memory::resident_bytes),
        ];
        let usages = used
            .into_iter()
            .zip(self.limits())
            .filter_map(|(used, limit)| {
                Some(Usage {
                    used_bytes: used?,
                    limit_bytes: limit?,
                })
            });
        usages.min_by_key(|it| it.limit_bytes.saturating_sub(it.used_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_memory_high_above_a_process_counts() {
        let high = |root: &str, limits: &[(&str, &str)]| {
            let mounts = format!(
                "21 1 8:1 / / rw - ext4 /dev/sda1 rw\n30 21 0:26 {root} /cg rw shared:4 - cgroup2 cgroup2 rw\n"
            );
            let own = [
                ("/proc/self/cgroup", "1:cpu:/other\n0::/slice/node\n"),
                ("/proc/self/mountinfo", &*mounts),
            ];
            throttled_bytes(|path| {
                let mut files = own.iter().chain(limits);
                Some(files.find(|(name, _)| Path::new(name) == path)?.1.into())
            })
        };
        let [top, slice, node] =
            ["/cg", "/cg/slice", "/cg/slice/node"].map(|it| format!("{it}/memory.high"));
        assert_eq!(high("/", &[(&slice, "max\n"), (&node, "max\n")]), None);
        assert_eq!(high("/", &[(&slice, "900\n"), (&node, "max\n")]), Some(900));
        assert_eq!(high("/", &[(&slice, "900\n"), (&node, "80\n")]), Some(80));
        assert_eq!(
            high("/slice/node", &[(&top, "70\n"), (&slice, "1\n")]),
            Some(70)
        );
    }

    #[test]
    fn a_process_has_no_more_than_its_machine_and_no_less_than_it_uses() {
        let (all, used) = (resident_bytes(1).unwrap(), crate::NodeStatus::of_process());
        let mut machine = System::new().unwrap();
        machine.refresh_memory();
        assert!(
            (used.memory_bytes..=machine.total_memory()).contains(&all),
            "{all}"
        );
        assert!((all / 5..=all).contains(&resident_bytes(5).unwrap()));
    }
}
