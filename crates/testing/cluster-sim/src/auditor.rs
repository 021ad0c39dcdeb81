//! A client that keeps reading single replicas, the best of groups and the list of jobs.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use regraft_node::{Client, Error, GroupSpec, NodeName};
use regraft_runtime::random::{random_range, rng};
use regraft_simulator::elapsed;
use regraft_store::{GroupId, Listed, Merges, Request, Response};
use tokio::time::sleep;

use crate::shared::{Shared, any_time};

pub(crate) const NAME: &str = "auditor";
const PATIENCE: Duration = Duration::from_secs(1);
/// It has so many reads under way at most, each after a pause of up to so long.
const READERS: usize = 4;
const GAP: Duration = Duration::from_millis(300);

pub(crate) struct Auditor {
    pub shared: Rc<Shared>,
    pub client: Client,
}

impl Auditor {
    pub fn new(shared: Rc<Shared>) -> Result<Self> {
        let client = Client::connect(&shared.cluster)?.with_patience(PATIENCE);
        Ok(Self { shared, client })
    }

    /// Returns only when a promise is broken.
    pub async fn watch(&self) -> Result<()> {
        let reader = async |_| -> Result<()> {
            loop {
                sleep(any_time(GAP)).await;
                self.read_anything().await?;
            }
        };
        try_join_all((0..READERS).map(reader)).await.map(drop)
    }

    async fn read_anything(&self) -> Result<()> {
        let groups = self.shared.history.borrow().kept();
        let Some(group) = groups.choose(&mut rng()) else {
            return Ok(());
        };
        let node = group.replicas.choose(&mut rng()).context("no seats")?;
        match random_range(0..64) {
            0..4 => self.check_jobs().await.map(drop),
            4..16 => self.check_best(group).await.map(drop),
            16..32 => self.check_merges(node, group.id).await.map(drop),
            _ => {
                // A replica that has caught up has all that was saved before its node started.
                let started = self.shared.nodes[node].borrow().started;
                self.check_contents(node, group.id, started).await.map(drop)
            }
        }
    }

    /// Tells whether it has had a fresh answer, as all checks do.
    pub async fn check_jobs(&self) -> Result<bool> {
        let asked = elapsed();
        let Ok(jobs) = regraft_client::remote::jobs(&self.client).await else {
            return Ok(false);
        };
        let listed = Vec::from_iter(jobs.into_iter().map(|it| it.id));
        self.shared.history.borrow().check_jobs(&listed, asked)?;
        self.shared.count("lists of jobs", 1);
        Ok(true)
    }

    pub async fn check_best(&self, group: &GroupSpec) -> Result<bool> {
        let asked = elapsed();
        let read = self.client.read_best_ever(group, None).await;
        let Some(best) = read.ok().filter(|best| !best.stale) else {
            self.shared.count("reads of the best, stale or failed", 1);
            return Ok(false);
        };
        (self.shared.history.borrow_mut()).check(group.id, |it| it.check_best(best.rank, asked))?;
        self.shared.count("reads of the best, fresh", 1);
        Ok(true)
    }

    /// Returns the answer, if it is fresh.
    pub async fn check_merges(&self, node: &NodeName, group: GroupId) -> Result<Option<Merges>> {
        let Ok(Response::Merges(merges)) = self.client.ask(node, group, Request::Merges).await
        else {
            return Ok(None);
        };
        let outcome =
            (self.shared.history.borrow_mut()).check(group, |it| it.check_merges(&merges));
        outcome.with_context(|| node.clone())?;
        self.shared
            .count("merge results", merges.edges.len() as u64);
        Ok(Some(merges).filter(|merges| !merges.stale))
    }

    /// Unless it says that it is stale, the replica must have all that was saved `before` then.
    pub async fn check_contents(
        &self,
        node: &NodeName,
        group: GroupId,
        before: Duration,
    ) -> Result<bool> {
        let Ok((contents, is_stale)) = self.contents(node, group).await else {
            return Ok(false);
        };
        let (before, kind) = match is_stale {
            true => (Duration::ZERO, "listings, stale"),
            false => (before, "listings, fresh"),
        };
        let mut history = self.shared.history.borrow_mut();
        (history.check(group, |it| it.check_contents(&contents, before)))
            .with_context(|| node.clone())?;
        self.shared.count(kind, 1);
        Ok(!is_stale)
    }

    /// All that one start of a replica shows, and whether any page of that was stale.
    async fn contents(
        &self,
        node: &NodeName,
        group: GroupId,
    ) -> Result<(Vec<Listed>, bool), Error> {
        let (mut contents, mut is_stale, mut cursor) = (Vec::new(), false, None);
        loop {
            let response = self
                .client
                .ask(node, group, Request::Contents(cursor))
                .await?;
            let Response::Contents(page) = response else {
                return Err(Error::wrong_answer());
            };
            if (cursor.replace(page.next)).is_some_and(|last| last.start != page.next.start) {
                contents.clear();
            }
            contents.extend(page.items);
            is_stale |= page.stale;
            if !page.more {
                return Ok((contents, is_stale));
            }
        }
    }
}
