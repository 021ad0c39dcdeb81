//! What a circuit starts from, if anything is carried. It is in the result whether or not the store gets it.

use std::collections::HashSet;
use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;

use regraft_carry::Carried;
use regraft_circuit::{Circuit, Cost};
use regraft_diff::{Rank, Selection};
use regraft_job::CheckedPage;
use regraft_owner::Line;
use regraft_owner::blocking::work_on;
use regraft_store::{Batch, Followed, Record};
use tokio::task::{JoinSet, yield_now};

use crate::resources::Resources;
use crate::subject::Subject;

/// Checked diffs on an input.
pub(crate) struct Start {
    /// The records that save them, in their order.
    pub batches: Vec<Batch>,
    /// The last selection in those, and its graph.
    pub pick: Option<Rank>,
    pub result: Arc<Circuit>,
    pub gain: Cost,
    /// See [`Carried::is_complete`].
    pub is_complete: bool,
    /// The proof that they are from.
    source: PathBuf,
}

impl Start {
    pub fn new(carried: Carried, source: PathBuf) -> Self {
        let (mut batches, mut sent, mut rest) = (Vec::new(), HashSet::new(), &carried.diffs[..]);
        for selection in &carried.selections {
            let diffs;
            (diffs, rest) = rest.split_at(selection.added.len());
            batches.extend(Batch::of_diffs(diffs, |id| sent.contains(&id)));
            batches.push(Record::from(selection.clone()).into());
            sent.extend(diffs.iter().map(|it| it.diff.rewrite));
        }
        Self {
            batches,
            pick: carried.selections.last().map(Selection::rank),
            result: Arc::new(carried.result),
            gain: carried.gain,
            is_complete: carried.is_complete,
            source,
        }
    }

    /// Says that the search of the circuit `name` does without it, since the store has refused it for this `cause`.
    pub fn give_up(self, name: &str, cause: impl Display) {
        let source = self.source.display();
        tracing::warn!(
            "nothing is carried from {source}: the search of {name} starts cold: {cause}"
        );
    }
}

/// The client's own copy of a [`Start`], which grows beside the saving of that.
pub(crate) struct StartLine {
    pub line: Arc<Line>,
    /// What it costs once it is whole.
    pub cost: Cost,
    checking: JoinSet<()>,
}

impl StartLine {
    /// Begins to check `start` as if a replica had sent it. With `keeps_steps` it can be saved again, in a spare.
    pub fn begin(
        start: &Start,
        subject: Arc<Subject>,
        resources: Arc<Resources>,
        keeps_steps: bool,
    ) -> Self {
        let whole = || Line::whole(None, subject.original(), &resources.buffers);
        let line = Arc::new(work_on(subject.size(), whole));
        let (region, batches) = (line.regions[0].clone(), start.batches.clone());
        let (cost, mut checking) = (subject.input_cost - start.gain, JoinSet::new());
        let kept = subject.retained.start.clone().try_lock_owned();
        let mut kept = kept.expect("a circuit has one start");
        checking.spawn(async move {
            *kept = Arc::downgrade(&region);
            for batch in batches {
                let core = resources.core().await;
                let take = || {
                    resources.headroom.admit_diffs()?;
                    let page = Followed { batch, next: None };
                    let page = CheckedPage::new(&subject.original().checker, page, || true)?;
                    subject.take(&region, page.keeping_steps(keeps_steps))
                };
                if let Err(cause) = work_on(subject.size(), take) {
                    return tracing::warn!(
                        "cannot check what is carried for {}: {cause:#}",
                        subject.name
                    );
                }
                drop(core);
                // The deadline may end this.
                yield_now().await;
            }
        });
        Self {
            line,
            cost,
            checking,
        }
    }

    /// Waits until the check has ended.
    pub async fn checked(&mut self) {
        self.checking.join_next().await;
    }

    /// Ends the check where it is.
    pub async fn stop(&mut self) {
        self.checking.shutdown().await;
    }
}
