//! Holds the reads of a bare group to the best that any fresh read has shown.
//!
//! If all of a group's disks go back to one moment, its replicas agree, and so look whole. Only control can tell.

use regraft_control::Seating;
use regraft_node::Client;

use super::{Reading, in_time};

/// Whether `saved` is no worse than the mark of `group`, which is no worse than that from now on.
pub(super) async fn uphold(client: &Client, group: &Seating, saved: &Reading) -> bool {
    let Ok((_, job)) = in_time(client, client.control().job(&group.job_id)).await else {
        return false;
    };
    let mark = Reading {
        cost: job.attested.get(&group.group).copied().flatten(),
        ..Reading::default()
    };
    match saved.beats(&mark) {
        true => client.attest(group.group, saved.cost).await.is_ok(),
        false => !mark.beats(saved),
    }
}
