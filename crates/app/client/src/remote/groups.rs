//! Divides files among groups, founds each when it is first needed, and bounds what is on its way.

use std::ops::Range;
use std::sync::Arc;

use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

/// A night then has some 70 groups, which spread its results over as many disks as a large cluster has.
const GROUP_BYTES: u64 = 8 << 20;
/// Each group costs five logs and an entry in control. But a group's files are lost together.
const GROUP_FILES: usize = 64;
/// A transfer counts as one unit for each so many bytes, up to the few MiB that it has in memory.
const UNIT_BYTES: u64 = 128 << 10;
const MOST_UNITS: u64 = 32;

/// Cuts a list of files of these `sizes` into the runs that share a group.
pub(super) fn runs(sizes: impl IntoIterator<Item = u64>) -> Vec<Range<usize>> {
    let (mut runs, mut bytes) = (Vec::<Range<usize>>::new(), 0);
    for (place, size) in sizes.into_iter().enumerate() {
        bytes += size;
        match runs.last_mut() {
            Some(run) if bytes <= GROUP_BYTES && run.len() < GROUP_FILES => run.end += 1,
            _ => {
                runs.push(place..place + 1);
                bytes = size;
            }
        }
    }
    runs
}

/// The one of `runs` that has `place`.
pub(super) fn run_of(runs: &[Range<usize>], place: usize) -> usize {
    runs.partition_point(|run| run.end <= place)
}

/// The order in which to send files of these `sizes`, which fall. The large ones lead, since they take longest
/// to set up and need the most room. But a quarter of the bytes are small ones, which keep workers busy meanwhile.
pub(super) fn sending_order(sizes: &[u64]) -> Vec<usize> {
    let (mut left, mut lead_bytes) = (0..sizes.len(), 0);
    Vec::from_iter(std::iter::from_fn(|| {
        let (place, weight) = match lead_bytes > 0 {
            true => (left.next_back()?, -3),
            false => (left.next()?, 1),
        };
        lead_bytes += weight * i128::from(sizes[place].max(UNIT_BYTES));
        Some(place)
    }))
}

/// Values that are made once for each key, by whoever asks first.
pub(super) struct Memo<K, V>(Mutex<HashMap<K, Arc<OnceCell<V>>>>);

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + std::hash::Hash, V: Clone> Memo<K, V> {
    /// After an error, the next who asks tries again.
    pub async fn get<E>(&self, key: K, make: impl Future<Output = Result<V, E>>) -> Result<V, E> {
        let cell = self.0.lock().entry(key).or_default().clone();
        cell.get_or_try_init(|| make).await.cloned()
    }
}

/// Turns for four large files at once, or for many small ones, in the order of asking.
pub(super) struct Transfers(Semaphore);

impl Default for Transfers {
    fn default() -> Self {
        Self::times(1)
    }
}

impl Transfers {
    /// How many units there are.
    pub const MOST: usize = 128;

    /// With so many times the units.
    pub fn times(factor: usize) -> Self {
        Self(Semaphore::new(factor * Self::MOST))
    }

    pub async fn turn(&self, bytes: u64) -> SemaphorePermit<'_> {
        let units = bytes.div_ceil(UNIT_BYTES).clamp(1, MOST_UNITS);
        (self.0.acquire_many(units as u32).await).expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_files_are_sent_between_the_large_ones() {
        let order = sending_order(&[6, 3, 2, 1, 1, 1].map(|it| it << 20));
        assert_eq!(order, [0, 5, 4, 1, 3, 2]);
    }

    #[test]
    fn large_files_have_groups_of_their_own_and_tiny_ones_share_few() {
        let runs = runs(
            [40 << 20, 9 << 20, 5 << 20, 3 << 20]
                .into_iter()
                .chain([100; 10_000]),
        );
        assert_eq!(runs[..4], [0..1, 1..2, 2..4, 4..68]);
        assert_eq!(
            (runs.len(), run_of(&runs, 3), run_of(&runs, 10_003)),
            (160, 2, 159)
        );
    }
}
