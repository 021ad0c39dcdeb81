//! Does what a [`Coordinator`] asks for, on a node or in a client.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_job::Round;
use regraft_node::{Error, GroupSpec, NodeName};
use regraft_runtime::collections::HashSet;
use regraft_runtime::random::random;
use regraft_runtime::task::{JoinSet, block_in_place, spawn};
use regraft_runtime::time::Instant;
use tokio::time::sleep;

use super::coordinator::{Action, Coordinator, Report};
use super::gather::Berths;
use super::recut::next_sizes;
use super::site::{PROBE, Site, Unlisted};

/// The pause after a round that was refused doubles up to this, since each leaves some groups behind.
const LONGEST_REST: Duration = Duration::from_secs(30);

impl Site {
    /// Does `action`.
    pub async fn run(self, action: Action) -> Option<Report> {
        match action {
            Action::Gather(place, region) => Some(self.gather(place, &region).await),
            Action::Found(place, name, root) => {
                let founded = self.found_region(name, root, true).await;
                Some(founded.map_or(Report::Failed, |spec| Report::Founded(place, spec)))
            }
            Action::Announce(round) => self.propose(*round).await.err().map(|_| Report::Failed),
        }
    }

    /// One that is slow to answer may well be busy cutting.
    pub(super) async fn count_alive(&self, nodes: &[NodeName], home: &GroupSpec) -> usize {
        let client = self.client.with_patience(PROBE);
        let answers = join_all(nodes.iter().map(|node| client.group_status(node, home.id))).await;
        let is_dead = |answer: &&Result<_, _>| matches!(answer, Err(Error::Unreachable { .. }));
        nodes.len() - answers.iter().filter(is_dead).count()
    }
}

/// Coordinates the circuit whose own group is `home` until its last round, after the coordinators of
/// that group's first `seniors` nodes. Something else must keep the client's catalogue up to date.
pub async fn coordinate(site: Site, home: GroupSpec, seniors: usize) {
    let (feed, mut actions) = (&site.feed, JoinSet::new());
    let mut news = feed.watch(home.id);
    let (mut coordinator, mut room) = (Coordinator::new(site.library.clone()), None);
    let (mut founded, mut berths) = (Unlisted(&site.client, Vec::new()), Berths::default());
    let (mut next_try, mut rest) = (Instant::now(), PROBE);
    let mut carrying = HashSet::default();
    loop {
        let course = news.borrow_and_update().clone();
        if coordinator.hear(&course.rounds) {
            (actions, next_try, rest) = (JoinSet::new(), Instant::now(), PROBE);
            founded.abandon();
            let path = course.rounds.current_path();
            for (id, round) in path.into_iter().flatten() {
                if round.may_leave_gain() && carrying.insert(id) {
                    spawn(site.clone().carry_late_gain(Round::clone(&round), seniors));
                }
            }
        }
        let is_over =
            |round: &Arc<Round>| round.is_last() || feed.clock.now_ms() >= round.plan.end_ms();
        if course.has_ended || course.rounds.current().is_some_and(is_over) {
            return;
        }
        let alive = match coordinator.due_ms(0) {
            Some(due_ms) if due_ms <= feed.clock.now_ms() => {
                site.count_alive(&home.replicas[..seniors], &home).await
            }
            _ => seniors,
        };
        let now_ms = feed.clock.now_ms();
        let mut is_ready = coordinator.due_ms(0).is_none();
        if let Some(round) = course.rounds.current()
            && coordinator.due_ms(alive).is_some_and(|it| it <= now_ms)
            && next_try <= Instant::now()
        {
            let successors =
                |sizes: Vec<u64>| next_sizes(round, sizes.iter().sum::<u64>() as usize);
            // One that lacks the memory for the whole circuit leaves it to the next.
            match site.prepare_cut(&round.part.circuits, successors).await {
                Ok(secured) => {
                    (room, berths) = (Some(secured.0), secured.1);
                    is_ready = !news.has_changed().unwrap_or(false);
                }
                Err(cause) => {
                    tracing::debug!("cannot cut {} yet: {cause:#}", home.id);
                    // Circuits that have each got a part of the room must not meet again.
                    next_try = Instant::now() + PROBE.mul_f64(0.5 + random::<f64>());
                }
            }
        }
        let due = match is_ready {
            true => block_in_place(|| coordinator.poll(feed.clock.now_ms(), alive)),
            false => Vec::new(),
        };
        // What the cut has left in memory is measured.
        room.take_if(|_| !coordinator.is_gathering());
        for action in due {
            if let Action::Announce(_) = &action {
                founded.keep();
            }
            actions.spawn(match action {
                Action::Found(..) => berths.next(&site).run(action),
                _ => site.clone().run(action),
            });
        }
        if !coordinator.is_gathering() {
            berths = Berths::default();
        }
        if actions.is_empty() {
            founded.abandon();
        }
        let due_ms = coordinator.due_ms(0).unwrap_or(0);
        let wait = (due_ms
            .checked_sub(feed.clock.now_ms())
            .map(Duration::from_millis))
        .or(next_try.checked_duration_since(Instant::now()));
        tokio::select! {
            _ = news.changed() => {}
            // A reading may bring the clock forward.
            () = sleep(wait.unwrap_or(PROBE).min(PROBE)) => {}
            Some(done) = actions.join_next() => match done {
                Ok(report) => {
                    match &report {
                        Some(Report::Founded(_, spec)) => founded.1.push(spec.clone()),
                        Some(Report::Failed) => {
                            while let Some(done) = actions.try_join_next() {
                                if let Ok(Some(Report::Founded(_, spec))) = done {
                                    founded.1.push(spec);
                                }
                            }
                            actions = JoinSet::new();
                            next_try = Instant::now() + rest;
                            rest = LONGEST_REST.min(2 * rest);
                        }
                        _ => {}
                    }
                    report.into_iter().for_each(|it| coordinator.report(it));
                }
                Err(cause) => return tracing::error!(%cause, "a coordinator gives up"),
            }
        }
    }
}
