//! The program's allocator: mimalloc, except for blocks of middling size.
//!
//! For each class of such blocks mimalloc gives every thread a page of 0.5 or 4 MiB, and huge pages
//! make most of that resident. A batch has two threads for each circuit, so this came to gigabytes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::RangeInclusive;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

use mimalloc::MiMalloc;
#[cfg(target_os = "linux")]
use nix::sys::prctl;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use regraft_node::memory_limit;

/// The sizes that the system's allocator serves.
const MIDDLING: RangeInclusive<usize> = (10 << 10) + 1..=512 << 10;
/// Under a lower limit on mapped memory it serves all larger sizes too, since mimalloc unmaps nothing,
const TIGHT_LIMIT: u64 = 16 << 30;
/// and mimalloc maps only so many KiB at a time, in place of a GiB.
const TIGHT_ARENA_KIB: i32 = 32 << 10;
/// `mi_option_arena_reserve`, which the bindings do not name.
const ARENA_RESERVE: libmimalloc_sys::mi_option_t = 23;

/// What keeps a node's threads from hoarding: `mi_option_generic_collect`, `page_reclaim_on_free` and `page_full_retain`.
const NO_HOARDING: [(libmimalloc_sys::mi_option_t, i32); 3] = [(34, 200), (35, -1), (36, 0)];
/// Under a lower limit on mapped memory, a node has the system's allocator serve every size.
const SMALL_NODE_BYTES: u64 = 1_536 << 20;
/// Whether it does.
static IS_SMALL_NODE: AtomicBool = AtomicBool::new(false);

/// How many heaps the system's allocator may have under a limit,
#[cfg(target_env = "gnu")]
const TIGHT_HEAPS: i32 = 4;
/// and the least block that a node then maps by itself.
#[cfg(target_env = "gnu")]
const TIGHT_MAPPED_BYTES: i32 = 256 << 10;

/// A refused block is asked for again in so many rounds of so many tries, with a pause before each.
const REFUSED_ROUNDS: u32 = 10;
const REFUSED_TRIES: u32 = 40;
const REFUSED_PAUSE: Duration = Duration::from_millis(50);
/// A process that computes for less in a round is only waiting.
const IDLE_MS: i64 = 100;

/// The largest block that is waited for.
static AWAITED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// From then on it is waited for only while other threads work.
static DEADLINE: OnceLock<Instant> = OnceLock::new();

/// See the module.
pub struct Allocator;

/// Whether the system's allocator serves blocks of this size. That is settled at the first block of
/// any size, which comes before `main`.
#[inline]
fn is_systems(size: usize) -> bool {
    static LARGEST: LazyLock<usize> = LazyLock::new(|| {
        if memory_limit::mapped_bytes().is_none_or(|bytes| bytes >= TIGHT_LIMIT) {
            return *MIDDLING.end();
        }
        // SAFETY: it only sets a parameter, and any other thread that allocates waits for it.
        unsafe { libmimalloc_sys::mi_option_set(ARENA_RESERVE, TIGHT_ARENA_KIB.into()) };
        usize::MAX
    });
    (*MIDDLING.start()..=*LARGEST).contains(&size)
}

/// Whether it serves a new block of this `size`.
#[inline]
fn is_for_system(size: usize) -> bool {
    is_systems(size) || IS_SMALL_NODE.load(Relaxed)
}

/// Whether it has served this `block`, which may be from before [`hoard_nothing`].
#[inline]
fn is_from_system(block: *mut u8, size: usize) -> bool {
    // SAFETY: it only looks the address up.
    let is_mimallocs = || unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) };
    is_systems(size) || IS_SMALL_NODE.load(Relaxed) && !is_mimallocs()
}

/// Suits a node, whose many threads free each other's blocks. Each would keep the most pages that it has ever needed for
/// as long as the node is busy, and even its fewest come to 100 MiB in all. See `journal/finished-circuits.md`. Call it
/// before any thread starts.
pub fn hoard_nothing() {
    for (option, value) in NO_HOARDING {
        // SAFETY: it only sets a parameter, and no other thread is allocating.
        unsafe { libmimalloc_sys::mi_option_set(option, value.into()) };
    }
    let is_small = memory_limit::mapped_bytes().is_some_and(|it| it < SMALL_NODE_BYTES);
    IS_SMALL_NODE.fetch_or(is_small && cfg!(target_env = "gnu"), Relaxed);
}

/// How many heaps the system's allocator may have, if the address space is limited. Each but the first
/// reserves 64 MiB of it, which nothing else can then use.
#[cfg(target_env = "gnu")]
fn heaps_in_address_space() -> Option<i32> {
    use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};

    const SPACE_PER_HEAP: u64 = 1 << 30;
    let (limit, _) = getrlimit(Resource::RLIMIT_AS).ok()?;
    (limit != RLIM_INFINITY).then(|| (limit / SPACE_PER_HEAP).clamp(1, TIGHT_HEAPS as u64) as i32)
}

/// Under a limit on address space, keeps the system's allocator from making a heap for each thread.
/// Call it before any thread starts.
pub fn heed_address_limit() {
    #[cfg(target_env = "gnu")]
    if let Some(heaps) = heaps_in_address_space() {
        // SAFETY: it only sets a parameter, and no other thread is allocating.
        unsafe { nix::libc::mallopt(nix::libc::M_ARENA_MAX, heaps) };
    }
}

/// Under a low limit on mapped memory, has the system's allocator unmap what is freed. Its heaps would
/// keep the most that each has ever held, though a node goes by what is resident. Call it before any
/// thread starts.
pub fn unmap_when_freed() {
    #[cfg(target_env = "gnu")]
    if is_systems(usize::MAX) {
        use nix::libc::{M_ARENA_MAX, M_MMAP_THRESHOLD, mallopt};

        // SAFETY: they only set parameters, and no other thread is allocating.
        unsafe {
            mallopt(M_ARENA_MAX, heaps_in_address_space().unwrap_or(TIGHT_HEAPS));
            mallopt(M_MMAP_THRESHOLD, TIGHT_MAPPED_BYTES);
        }
    }
}

/// From now on a block that the system refuses is waited for, while the job ends and frees memory.
/// A search can take more at one stroke than any margin foresees. If it is in vain, the program says so
/// and exits, soon after its `deadline` at the latest.
pub fn wait_when_refused(deadline: Option<Instant>) {
    if let Some(deadline) = deadline {
        DEADLINE.get_or_init(|| deadline);
    }
    crate::exhaustion::exit_in_place_of_aborting();
    let limit = memory_limit::mapped_bytes().unwrap_or(0);
    AWAITED_BYTES.store(usize::try_from(limit / 2).unwrap_or(usize::MAX), Relaxed);
}

/// How long all threads have computed. It allocates nothing.
fn computed_ms() -> i64 {
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |it| it.user_time().num_milliseconds())
}

/// Does `allocate` for a block of this `size`, and again for a while if [that is wanted](wait_when_refused).
#[inline]
fn patiently(size: usize, allocate: impl Fn() -> *mut u8) -> *mut u8 {
    #[cold]
    fn again(size: usize, allocate: &dyn Fn() -> *mut u8) -> *mut u8 {
        crate::exhaustion::note_refusal();
        if size > AWAITED_BYTES.load(Relaxed) {
            return null_mut();
        }
        let _refusal = memory_limit::Refusal::begin();
        for _ in 0..REFUSED_ROUNDS {
            let before_ms = computed_ms();
            let mut tries = (0..REFUSED_TRIES).map(|_| {
                std::thread::sleep(REFUSED_PAUSE);
                allocate()
            });
            if let Some(block) = tries.find(|block| !block.is_null()) {
                return block;
            }
            let is_late = DEADLINE.get().is_some_and(|&it| it <= Instant::now());
            if is_late && computed_ms() - before_ms < IDLE_MS {
                break;
            }
        }
        null_mut()
    }
    let block = allocate();
    if block.is_null() {
        again(size, &allocate)
    } else {
        block
    }
}

/// Frees the calling thread's pages whose blocks other threads have freed.
pub fn collect() {
    // SAFETY: it touches no block that is in use, and may run beside other threads.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

/// Gives freed memory back to the system. Both allocators otherwise do so only as they are used,
/// which an idle process does not.
pub fn give_back() {
    collect();
    // SAFETY: it touches no block that is in use, and may run beside other threads.
    #[cfg(target_env = "gnu")]
    unsafe {
        nix::libc::malloc_trim(0)
    };
}

/// While it lives, the process gets no new huge page. In the background Linux otherwise makes one
/// around any page that is in use, and so takes again most of what was [given back](give_back).
pub struct NoHugePages(());

impl NoHugePages {
    /// `None` if it gets none anyway.
    pub fn begin() -> Option<Self> {
        #[cfg(target_os = "linux")]
        if prctl::get_thp_disable() == Ok(false) && prctl::set_thp_disable(true).is_ok() {
            return Some(Self(()));
        }
        None
    }
}

impl Drop for NoHugePages {
    fn drop(&mut self) {
        #[cfg(target_os = "linux")]
        let _only_slower = prctl::set_thp_disable(false);
    }
}

/// Calls a method of the system's allocator, or else of mimalloc.
macro_rules! either {
    ($is_systems:expr, $($call:tt)*) => {
        if $is_systems { System.$($call)* } else { MiMalloc.$($call)* }
    };
}

// SAFETY: a block's size decides its allocator, and callers give that size back with the block. Where
// it does not, mimalloc knows its own. So each call goes unchanged, with the caller's promises, to the allocator that owns the block.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        patiently(layout.size(), || unsafe {
            either!(is_for_system(layout.size()), alloc(layout))
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        patiently(layout.size(), || unsafe {
            either!(is_for_system(layout.size()), alloc_zeroed(layout))
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { either!(is_from_system(block, layout.size()), dealloc(block, layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let is_systems = is_from_system(block, layout.size());
        if is_systems == is_for_system(size) {
            return patiently(size, || unsafe {
                either!(is_systems, realloc(block, layout, size))
            });
        }
        // SAFETY: the caller promises that `size` makes a valid layout, and the blocks are distinct.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_from_before_a_node_is_found_small_go_back_to_mimalloc() {
        let (mut grown, freed) = (vec![1_u8; 100], vec![2_u8; 100]);
        let is_systems = |it: &Vec<u8>| is_from_system(it.as_ptr().cast_mut(), it.capacity());
        IS_SMALL_NODE.store(true, Relaxed);
        assert!(!is_systems(&grown) && is_systems(&freed.clone()));
        drop(freed);
        grown.resize(1_000, 1);
        assert!(is_systems(&grown) && grown == [1; 1_000]);
    }

    #[test]
    fn a_block_keeps_its_bytes_as_it_moves_between_the_allocators() {
        let (low, high) = (*MIDDLING.start(), *MIDDLING.end());
        let pattern = |length| (0..length).map(|at: usize| (at % 251) as u8);
        let mut bytes = Vec::new();
        for size in [
            1,
            low - 1,
            low,
            high,
            high + 1,
            high,
            low,
            low - 1,
            4 * high,
            1,
        ] {
            bytes.truncate(size);
            bytes.shrink_to(size);
            bytes.reserve_exact(size - bytes.len());
            bytes.extend(pattern(size).skip(bytes.len()));
            assert!(bytes.iter().copied().eq(pattern(size)));
        }
    }
}
