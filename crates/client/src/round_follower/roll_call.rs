//! Finds the groups of a circuit that need a [spare](super::spare), and that no move will give one.
//!
//! Those are the groups that the circuit has left, and any group in the job's last moments.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_node::{Client, GroupSpec};
use regraft_owner::regions::{ROLL_CALL_GAP, Site, is_out_of_reach};
use regraft_store::{GroupId, quorum};
use tokio::time::sleep;

use super::spare::{LeftGroups, Spares};
use crate::subject::Subject;
use crate::track::ROLL_CALLS;

/// Each group that is called adds this to the time between two roll calls.
const GAP_PER_GROUP: Duration = Duration::from_millis(10);
/// The time between two looks at the links in the last moments.
const LOOK_GAP: Duration = Duration::from_millis(100);

/// Whether the links to most replicas of `group` are down, and those to most of the catalogue's are
/// not. It sends nothing, and takes no node that is only busy for absent.
fn is_cut_off(client: &Client, group: &GroupSpec) -> bool {
    let lacks_majority = |group: &GroupSpec| {
        let size = group.replicas.len();
        size - client.absent(group).len() < quorum(size)
    };
    let catalogue = |cluster: Arc<regraft_node::Cluster>| GroupSpec {
        id: GroupId::CATALOGUE,
        replicas: cluster.catalogue_replicas().to_vec(),
    };
    lacks_majority(group) && (client.cluster()).is_some_and(|it| !lacks_majority(&catalogue(it)))
}

/// Saves spares until it is dropped. From the `last_moments` on it waits for no group to come back.
pub(super) async fn keep_spares(left: LeftGroups, last_moments: impl Future<Output = ()>) {
    let at_last = async {
        last_moments.await;
        tokio::join!(
            spare_left_at_once(&left),
            spare_searched_at_once(&left.site, &left.subject, left.home)
        )
    };
    tokio::join!(spare_left_in_time(&left), at_last);
}

async fn spare_left_in_time(left: &LeftGroups) {
    let (client, mut missed) = (&left.site.client, HashMap::new());
    loop {
        sleep(ROLL_CALL_GAP + GAP_PER_GROUP * missed.len() as u32).await;
        let groups = left.groups();
        let calls = Vec::from_iter(groups.iter().map(|it| is_out_of_reach(client, it)));
        for (group, is_away) in groups.iter().zip(join_all(calls).await) {
            let calls = missed.entry(group.id).or_insert(0);
            *calls = if is_away { *calls + 1 } else { 0 };
        }
        if missed.values().any(|&calls| calls >= ROLL_CALLS) {
            left.save().await;
            missed.values_mut().for_each(|calls| *calls = 0);
        }
    }
}

async fn spare_left_at_once(left: &LeftGroups) {
    let mut seen = HashSet::new();
    loop {
        let groups = left.groups().into_iter();
        let lost = groups.filter(|it| is_cut_off(&left.site.client, it));
        match lost.filter(|it| seen.insert(it.id)).count() {
            0 => sleep(LOOK_GAP).await,
            _ => left.save().await,
        }
    }
}

async fn spare_searched_at_once(site: &Site, subject: &Subject, home: GroupId) {
    let (mut spares, mut seen) = (Spares::default(), HashSet::new());
    loop {
        for region in &subject.line().regions {
            let (group, best) = (region.spec(), region.best());
            if is_cut_off(&site.client, group)
                && seen.insert((group.id, best.map(|it| it.id)))
                && !site.has_spare(group.id, best).await
            {
                spares.begin((site, subject), home, region);
            }
        }
        sleep(LOOK_GAP).await;
    }
}
