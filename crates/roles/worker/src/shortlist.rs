//! The circuits of a huge batch that a worker compares.

use std::borrow::Cow;
use std::sync::Arc;

use regraft_runtime::random::random_range;

use crate::circuit::CircuitHandle;

/// Of more than twice this many circuits, a worker compares this many of the largest and as many others.
const SHORTLIST: usize = 256;

/// Orders `circuits` as [`shortlist`] needs them.
pub(crate) fn put_largest_first(circuits: &mut [Arc<CircuitHandle>]) {
    if circuits.len() > 2 * SHORTLIST {
        circuits.select_nth_unstable_by(SHORTLIST, |a, b| b.size().total_cmp(&a.size()));
    }
}

/// The circuits to choose among: few enough that a lease costs the same in a batch of any size.
pub(crate) fn shortlist<'a>(
    circuits: &'a [Arc<CircuitHandle>],
    current: Option<&Arc<CircuitHandle>>,
) -> Cow<'a, [Arc<CircuitHandle>]> {
    if circuits.len() <= 2 * SHORTLIST {
        return circuits.into();
    }
    let (largest, others) = circuits.split_at(SHORTLIST);
    let stretch = others.iter().cycle().skip(random_range(0..others.len()));
    let is_new = |it: &&Arc<CircuitHandle>| current.is_none_or(|held| !Arc::ptr_eq(it, held));
    let new = largest.iter().chain(stretch.take(SHORTLIST)).filter(is_new);
    new.chain(current).cloned().collect()
}
