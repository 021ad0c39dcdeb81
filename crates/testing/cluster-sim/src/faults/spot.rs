//! Rented workers. No file lists them, and each that is taken away is replaced under a new name.

use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use regraft_node::NodeName;
use regraft_runtime::random::{random, random_range, rng};
use regraft_simulator::World;

use super::{Fault, Nemesis};
use crate::shared::{Fate, any_time};

/// How long before a job's deadline the workers may go at the last moment.
const LAST_SECONDS: Duration = Duration::from_secs(3);

/// What is yet to happen to them.
#[derive(Default)]
pub(super) struct Market {
    /// When each replacement comes.
    arrivals: Vec<Duration>,
    /// When all go.
    exodus: Option<Duration>,
}

impl Nemesis {
    fn rented(&self, fate: Fate) -> Vec<NodeName> {
        let mut nodes = self.with_fate(fate);
        nodes.retain(|it| {
            let view = self.shared.nodes[it].borrow();
            !view.member.store && !view.has_notice && self.shared.cluster.member(it).is_none()
        });
        nodes
    }

    /// Orders the first ones. Some come late.
    pub fn rent_workers(&mut self) {
        let delay = |_| any_time(self.scenario.stormy / 2) * random_range(0..2);
        (self.market.arrivals).extend((0..self.scenario.rented_workers).map(delay));
    }

    /// Does what is due.
    pub(super) fn trade(&mut self, world: &mut World) -> Result<()> {
        let now = world.elapsed();
        if self.market.exodus.take_if(|it| *it <= now).is_some() {
            self.reclaim(world, Fault::Exodus)?;
        }
        for _ in 0..self.market.arrivals.extract_if(.., |it| *it <= now).count() {
            if let Some(node) = self.rented(Fate::Spare).first() {
                self.shared.count("workers rented", 1);
                self.add_node(world, node)?;
            }
        }
        Ok(())
    }

    pub(super) fn reclaim(&mut self, world: &mut World, fault: Fault) -> Result<()> {
        let (now, mut workers) = (world.elapsed(), self.rented(Fate::Member));
        if fault == Fault::LastExodus {
            let history = self.shared.history.borrow();
            let deadlines = history.jobs.values().filter_map(|it| it.deadline);
            let next = deadlines.filter(|&it| it > now).min();
            self.market.exodus = next.map(|it| it.saturating_sub(any_time(LAST_SECONDS)));
            return Ok(());
        }
        if fault == Fault::Reclaim {
            workers = Vec::from_iter(workers.choose(&mut rng()).cloned());
        }
        let (has_notice, arrival) = (random(), now + any_time(self.scenario.longest_fault));
        for node in workers {
            self.market.arrivals.push(arrival);
            if has_notice {
                self.shared.nodes[&node].borrow_mut().has_notice = true;
                continue;
            }
            if random() {
                // Its peers are told.
                world.kill(self.nodes[&node]);
            }
            self.shared.count("workers gone without notice", 1);
            self.shared.nodes[&node].borrow_mut().fate = Fate::Gone;
        }
        self.switch_off_the_gone(world)
    }
}
