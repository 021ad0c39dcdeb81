//! A node's membership: it joins, and then learns from each heartbeat what it is to do.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use regraft_control::{Applied, Command, Heartbeat, NodeId, Profile, Refusal};
use regraft_runtime::task::spawn;
use regraft_store::{GroupId, Seat};
use tokio::time::sleep;

use crate::link::{Link, unexpected};
use crate::link_tests;
use crate::message::{Activity, Answer, Beat, Error, Orders, Position, Recency, Request};
use crate::pace::Pace;

/// Orders list all that a node owns or may search, so each is followed by this pause for each item.
const PAUSE_PER_ITEM: Duration = Duration::from_micros(30);

/// Numbers the reports of one start of a node, so that a late one undoes no newer one.
#[derive(Clone)]
pub struct Reporter {
    node: NodeId,
    start: u64,
    count: Arc<AtomicU64>,
}

impl Reporter {
    /// The node.
    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The command with which a node that stores nothing leaves.
    pub fn farewell(&self) -> Command {
        Command::Forget(self.node, self.start)
    }

    /// The command that says how a replica stands now.
    pub fn report(
        &self,
        group: GroupId,
        seat: Seat,
        generation: u32,
        is_caught_up: bool,
    ) -> Command {
        let order = (self.start, self.count.fetch_add(1, Relaxed));
        Command::Report {
            group,
            seat,
            generation,
            is_caught_up,
            order,
        }
    }

    /// The command that says that a replica waits for its peers in vain, with a log that they could copy.
    pub fn volunteer(&self, group: GroupId, seat: Seat, generation: u32) -> Command {
        let order = (self.start, self.count.fetch_add(1, Relaxed));
        Command::Volunteer {
            group,
            seat,
            generation,
            order,
        }
    }

    /// The same for one that has only restarted, and `is_stale` or else silent.
    pub fn wait(&self, group: GroupId, (seat, generation): (Seat, u32), is_stale: bool) -> Command {
        let order = (self.start, self.count.fetch_add(1, Relaxed));
        Command::Wait {
            group,
            seat,
            generation,
            order,
            is_stale,
        }
    }
}

/// See the module.
pub struct Member {
    link: Arc<Link>,
    heartbeat: Heartbeat,
    reporter: Reporter,
    earlier_joins: u64,
    position: Option<Position>,
    is_first: bool,
    pause: Duration,
}

impl Member {
    /// Joins, or joins again from a stored `position`. It waits for as long as there is no leader. A folder
    /// from another history is refused before anything is changed. So is a node that `was_member` earlier in
    /// this start, if it has been removed since.
    pub async fn join(
        link: Arc<Link>,
        profile: Profile,
        position: Option<Position>,
        was_member: bool,
    ) -> Result<Self, Error> {
        if let Some(position) = position {
            link.ask(&Request::Admit(position)).await?;
        }
        let (mut starts, mut earlier_joins) = (0, None);
        let (node, start) = loop {
            let join = match was_member {
                true => Command::Return(profile.clone(), starts),
                false => Command::Join(profile.clone(), starts),
            };
            match link.propose(vec![join]).await?.remove(0) {
                Ok(Applied::Node(node, start)) => break (node, start),
                Ok(_) => return Err(unexpected()),
                Err(Refusal::Restarted(count)) => {
                    (starts, earlier_joins) = (count, earlier_joins.or(Some(count)))
                }
                Err(refusal) => return Err(refusal.into()),
            }
        };
        Ok(Self {
            link,
            heartbeat: Heartbeat {
                node,
                folder: profile.folder,
                is_full: false,
            },
            reporter: Reporter {
                node,
                start,
                count: Arc::default(),
            },
            earlier_joins: earlier_joins.unwrap_or(0),
            position,
            is_first: true,
            pause: Duration::ZERO,
        })
    }

    /// The number that it has been given.
    pub fn id(&self) -> NodeId {
        self.heartbeat.node
    }

    /// How often a node of its name had joined before this one did, and how often since. A retry may count twice.
    pub fn joins(&self) -> Range<u64> {
        self.earlier_joins..self.reporter.start
    }

    /// For its replicas' reports.
    pub fn reporter(&self) -> Reporter {
        self.reporter.clone()
    }

    /// Has the next orders be whole and confirmed, as the first are.
    pub fn want_whole_orders(&mut self) {
        self.is_first = true;
    }

    /// Sends a heartbeat, and waits for a leader's answer, which comes with the next news or after a
    /// while. The first orders of a start are whole. After an error the node is no longer a member: it
    /// has been forgotten, removed or replaced, or its history undone.
    ///
    /// It may be dropped at any point, as to ask for [`Recency::Confirmed`] at once.
    pub async fn next_orders(
        &mut self,
        is_full: bool,
        activity: Activity,
        recency: Recency,
    ) -> Result<Orders, Error> {
        let pause = std::mem::take(&mut self.pause);
        if pause >= Duration::from_millis(1) {
            sleep(pause).await;
        }
        let request = Request::Beat(Beat {
            heartbeat: Heartbeat {
                is_full,
                ..self.heartbeat
            },
            activity,
            position: self.position,
            is_first: self.is_first,
            recency: if self.is_first {
                Recency::Confirmed
            } else {
                recency
            },
        });
        let Answer::Orders(orders) = self.link.ask(&request).await? else {
            return Err(unexpected());
        };
        if !orders.link_test.is_empty() {
            spawn(link_tests::test(
                self.link.clone(),
                self.id(),
                orders.link_test.clone(),
            ));
        }
        let postings = orders.postings.as_ref().map_or(0, |it| it.regions.len());
        self.pause = Pace(1)
            .hold()
            .min(PAUSE_PER_ITEM * (orders.assignment.circuits.len() + postings) as u32);
        (self.position, self.is_first) = (Some((orders.assignment.version, orders.stamp)), false);
        Ok(*orders)
    }
}
