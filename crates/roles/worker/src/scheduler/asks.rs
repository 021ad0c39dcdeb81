//! One worker's requests for a tile that have no answer yet.
//!
//! A steward may be stuck though its node answers pings, so a worker that has waited long asks for
//! another circuit as well. The first request stays open: its answer may be a large first pass on a
//! slow link, which would otherwise never reach anyone.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{FutureExt, select_all};
use regraft_job::protocol::Grant;
use regraft_runtime::task::JoinHandle;
use regraft_runtime::time::Instant;

use super::{LEASE_TIMEOUT, Leased};
use crate::circuit::CircuitHandle;

/// How long an answer may wait behind others on a slow link, before its first part arrives.
const QUEUEING: Duration = Duration::from_secs(7);

struct Open {
    circuit: Arc<CircuitHandle>,
    answer: JoinHandle<Option<Leased>>,
    began: Instant,
    /// Whether the worker has taken another tile since.
    is_late: bool,
}

/// See the module.
#[derive(Default)]
pub(crate) struct Asks(Vec<Open>);

impl Asks {
    pub(super) fn add(&mut self, circuit: Arc<CircuitHandle>, answer: JoinHandle<Option<Leased>>) {
        self.0.push(Open {
            circuit,
            answer,
            began: Instant::now(),
            is_late: false,
        });
    }

    /// Begins the search for a next tile, and returns a first pass that has come since the last.
    pub(super) fn renew(&mut self) -> Option<Leased> {
        self.0.iter_mut().for_each(|ask| ask.is_late = true);
        self.next().now_or_never().flatten()
    }

    /// Whether a request of this search for a tile is open.
    pub(super) fn are_waited_for(&self) -> bool {
        self.0.iter().any(|ask| !ask.is_late)
    }

    /// Whether an answer that is waited for may be on its way, so that more would only slow it.
    /// `is_downloading` tells whether the node is receiving long answers for anyone.
    pub(super) fn may_be_on_the_way(&self, is_downloading: bool) -> bool {
        let waited_for = self.0.iter().filter(|ask| !ask.is_late);
        let first = waited_for.map(|ask| ask.began).min();
        first.is_some_and(|began| {
            (is_downloading && began.elapsed() < QUEUEING)
                || self.0.iter().any(|ask| ask.circuit.is_answering())
        })
    }

    /// Those of `circuits` that have no open request: first without, and then with, those whose
    /// stewards share a node with one that has.
    pub(super) fn others(&self, circuits: &[Arc<CircuitHandle>]) -> [Vec<Arc<CircuitHandle>>; 2] {
        let waited_for = self.0.iter().filter(|ask| !ask.is_late);
        let nodes = Vec::from_iter(waited_for.map(|ask| ask.circuit.link.node()));
        let others = Vec::from_iter(circuits.iter().filter(|it| !self.has(it)).cloned());
        let mut elsewhere = others.clone();
        elsewhere.retain(|it| nodes.is_empty() || !nodes.contains(&it.link.node()));
        [elsewhere, others]
    }

    pub(super) fn has(&self, circuit: &Arc<CircuitHandle>) -> bool {
        self.0.iter().any(|ask| Arc::ptr_eq(&ask.circuit, circuit))
    }

    /// The next grant, or nothing for a refusal. It never returns if no request is open.
    pub(super) async fn next(&mut self) -> Option<Leased> {
        while !self.0.is_empty() {
            let (answer, at, _) = select_all(self.0.iter_mut().map(|ask| &mut ask.answer)).await;
            let (ask, leased) = (self.0.swap_remove(at), answer.ok().flatten());
            if !ask.is_late {
                return leased.filter(|leased| !matches!(leased.grant, Grant::Wait));
            }
            // Any other grant is about a tile that the worker has left, or is as good as the next.
            if let Some(Grant::New { terms, .. }) = leased.as_ref().map(|leased| &leased.grant)
                && terms.is_fresh
                && ask.circuit.is_open()
                && ask.began.elapsed() < LEASE_TIMEOUT
            {
                return leased;
            }
        }
        std::future::pending().await
    }
}
