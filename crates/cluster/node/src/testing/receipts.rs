//! Lets a simulation keep its own record of the diffs that any client on its thread is told are saved.

use std::cell::RefCell;

use regraft_diff::Diff;
use regraft_store::{Batch, GroupId};

thread_local! {
    static CONFIRMED: RefCell<Option<Vec<(GroupId, Diff)>>> = const { RefCell::new(None) };
}

/// Those since the last call on this thread. None are kept before the first.
pub fn take_confirmed_diffs() -> Vec<(GroupId, Diff)> {
    CONFIRMED.replace(Some(Vec::new())).unwrap_or_default()
}

/// Returns what to call once `batch` is confirmed in `group`.
pub(crate) fn witness(group: GroupId, batch: &Batch) -> impl FnOnce() + use<> {
    let diffs = batch.records.iter().filter_map(|it| it.as_diff());
    let diffs = CONFIRMED.with_borrow(|all| {
        (all.as_ref()).map(|_| Vec::from_iter(diffs.map(|it| (group, it.clone()))))
    });
    move || {
        if let Some(diffs) = diffs {
            CONFIRMED.with_borrow_mut(|all| all.get_or_insert_default().extend(diffs));
        }
    }
}
