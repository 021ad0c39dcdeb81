//! Keeps a circuit's fresh result from being dearer, as written, than one that was fetched before.
//!
//! The store ranks selections by their cost in the search's gates. Of two with as many two-qubit gates,
//! the better may be spelt or turned round in more gates, or be too deep to write. Only whoever writes
//! one finds that out. So before a reader calls such a result fresh, it notes its selections and its
//! written cost in the catalogue, and a later writer that would do worse goes back to them. A final result
//! names the last such note that counts.
//!
//! A reader first notes its result as staged, and then makes sure that the circuit has not ended with another best.
//! The job's client closes the groups, and then reads the notes. So it knows of every result that a reader goes on
//! to note as written, and other readers heed only those.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use regraft_circuit::{Cost, Coupling};
use regraft_job::announcement::{Announcement, FinalResult, WrittenBest, homes};
use regraft_node::{Client, Error, GroupSpec};
use regraft_owner::Pair;
use regraft_owner::regions::{BestReader, CircuitBest, Lineage, insist};
use regraft_report::CircuitReport;
use regraft_store::{GroupId, Wire};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::fetch::result_name;
use crate::resources::Resources;
use crate::round_follower::KnownRoots;
use crate::standing::Standing;
use crate::subject::Subject;
use crate::track::Following;

/// The name under which results of the circuit `name` are noted, if they are written for another
/// `coupling` than their job's. No other writer could reach their cost.
pub(crate) fn name_on(name: &str, coupling: Option<&Coupling>) -> String {
    let mut bytes = Vec::new();
    coupling.inspect(|it| it.encode(&mut bytes));
    format!("{name}/{}", blake3::hash(&bytes))
}

/// The selections that `subject` has checked, as a note of this `name` and `cost`.
pub(crate) fn best_of(subject: &Subject, name: String, cost: Cost) -> WrittenBest {
    let line = subject.best_line();
    WrittenBest {
        name,
        round: line.round_id(),
        selections: (line.regions.iter())
            .filter_map(|region| Some((region.group()?, region.best()?)))
            .collect(),
        cost,
    }
}

/// What has been reported of a job, as far as `client` has read the catalogue.
pub(crate) struct Reported {
    client: Client,
    pub job: String,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    /// Whether they are read for the job's own client.
    heeds_staged: bool,
    /// How many of the job's announcements have been read.
    read: usize,
    /// By name.
    cheapest: HashMap<String, WrittenBest>,
    /// Of each circuit whose result is final, the cheapest before that.
    last: HashMap<String, Option<WrittenBest>>,
    /// The gain that each group began with.
    carried: HashMap<GroupId, Cost>,
    ended: HashSet<GroupId>,
    is_closed: bool,
}

impl Notes {
    fn take(&mut self, note: Announcement) {
        match note {
            Announcement::Staged(best) if self.heeds_staged => {
                self.take(Announcement::Written(best))
            }
            Announcement::Written(best)
                if self
                    .cheapest
                    .get(&best.name)
                    .is_none_or(|it| best.cost < it.cost) =>
            {
                self.cheapest.insert(best.name.clone(), best);
            }
            Announcement::Final(results) => {
                (self.last).extend(results.into_iter().map(|it| (it.best.name, it.fetched)));
            }
            Announcement::Carried(group, gain) => _ = self.carried.insert(group, gain),
            Announcement::Ended(groups) => self.ended.extend(groups),
            Announcement::Closed => self.is_closed = true,
            _ => {}
        }
    }
}

impl Reported {
    pub fn of(client: &Client, job: &str) -> Self {
        Self {
            client: client.clone(),
            job: job.into(),
            notes: Mutex::default(),
        }
    }

    /// The same for the job's own client.
    pub fn of_own(client: &Client, job: &str) -> Self {
        let reported = Self::of(client, job);
        reported.notes.lock().heeds_staged = true;
        reported
    }

    fn read<T>(&self, look: impl FnOnce(&mut Notes) -> T) -> T {
        let (mut notes, catalogue) = (self.notes.lock(), self.client.catalogue());
        if let Some(job) = catalogue.borrow().jobs().get(&self.job) {
            let read = std::mem::replace(&mut notes.read, job.announcements.len());
            let unread = job.announcements.iter().skip(read);
            (unread.filter_map(|bytes| Announcement::from_bytes(bytes).ok()))
                .for_each(|it| notes.take(it));
        }
        look(&mut notes)
    }

    fn home_of(&self, name: &str) -> Option<GroupSpec> {
        let catalogue = self.client.catalogue();
        let catalogue = catalogue.borrow();
        let mut listings = homes(catalogue.jobs().get(&self.job)?);
        Some(
            listings
                .find(|it| result_name(&it.name) == name)?
                .spec
                .clone(),
        )
    }

    /// The one of a circuit's `groups` into which gain was carried, and that gain.
    pub fn carried(&self, groups: &[&GroupSpec]) -> Option<(GroupId, Cost)> {
        self.read(|notes| {
            groups
                .iter()
                .find_map(|it| Some((it.id, *notes.carried.get(&it.id)?)))
        })
    }

    fn cheaper_than(&self, name: &str, cost: Cost) -> Option<WrittenBest> {
        self.read(|notes| {
            let cheapest = (notes.last.get(name)).map_or(notes.cheapest.get(name), Option::as_ref);
            cheapest.filter(|it| it.cost < cost).cloned()
        })
    }

    /// For the job's own client, once it has closed the groups of these `results`: gives each the cheapest note
    /// so far, and lets no further one count.
    pub async fn end(&self, results: &mut [FinalResult]) -> Result<(), Error> {
        insist("record the results", || {
            self.client.read_job(Some(&self.job))
        })
        .await?;
        self.read(|notes| {
            for FinalResult { best, fetched, .. } in results {
                *fetched = notes.cheapest.get(&best.name).cloned();
                notes.last.insert(best.name.clone(), fetched.clone());
            }
        });
        Ok(())
    }

    /// Marks a result stale if a cheaper one has been fetched, and there was no time to go back to it.
    pub fn hold_against(&self, report: &mut CircuitReport) {
        report.stale |= self
            .cheaper_than(&report.name, report.after.cost())
            .is_some();
    }

    /// For the job's own client: `pair`, or a cheaper result that has been reported, if that can be
    /// staged within `patience`.
    pub async fn cheapest(
        &self,
        subject: &Subject,
        pair: Pair,
        resources: &Arc<Resources>,
        patience: Duration,
    ) -> Pair {
        let Some(earlier) = self.cheaper_than(&subject.name, pair.figures.after.cost()) else {
            return pair;
        };
        let again = async {
            let home = self.home_of(&subject.name).context("it is not listed")?;
            self.stage_again((subject, &home), &earlier, resources)
                .await
        };
        match timeout(patience, again).await {
            Ok(Ok(again)) if again.figures.after.cost() < pair.figures.after.cost() => again,
            _ => pair,
        }
    }

    /// For a reader: replaces `pair`, which is staged for `best`, if a cheaper result has been reported
    /// under this `name`, and otherwise notes it. After an error `pair` is right, but must be called stale.
    pub async fn keep_to(
        &self,
        (following, name): (&Following, String),
        (lineage, best): (&Lineage, &CircuitBest),
        pair: &mut Pair,
    ) -> anyhow::Result<()> {
        let (subject, cost) = (&*following.subject, pair.figures.after.cost());
        if let Some(earlier) = self.cheaper_than(&name, cost) {
            let again = self
                .stage_again((subject, &lineage.home), &earlier, &following.resources)
                .await?;
            // Earlier releases noted results for any coupling under the plain name.
            if again.figures.after.cost() < cost {
                *pair = again;
            }
            return Ok(());
        }
        let is_noted =
            |notes: &mut Notes| notes.cheapest.get(&name).is_some_and(|it| it.cost <= cost);
        // No selection can follow a final one.
        if lineage.is_final()
            || self.read(is_noted)
            || best.freshness().is_stale()
            || !block_in_place(|| subject.original().may_be_written_dearer_than(cost))?
        {
            return Ok(());
        }
        let written = best_of(subject, name, cost);
        let note = |it: Announcement| self.client.announce(&self.job, it.to_bytes().into());
        note(Announcement::Staged(written.clone())).await?;
        self.ensure_timely(lineage, best).await?;
        Ok(note(Announcement::Written(written)).await?)
    }

    /// Fails if the circuit has ended with another best since `best` was read. Its client may have
    /// written that already, and a note must not beat a final result.
    async fn ensure_timely(&self, lineage: &Lineage, best: &CircuitBest) -> anyhow::Result<()> {
        self.client.read_job(Some(&self.job)).await?;
        if self.read(|notes| notes.is_closed || notes.ended.contains(&lineage.home.id)) {
            let last = lineage.best(&self.client, best.regions.clone(), self.client.patience());
            let last = last.await;
            ensure!(
                last.regions == best.regions && !last.freshness().is_stale(),
                "its job has ended meanwhile"
            );
        }
        Ok(())
    }

    /// Checks the way from the input to an `earlier` result, and stages that.
    async fn stage_again(
        &self,
        (subject, home): (&Subject, &GroupSpec),
        earlier: &WrittenBest,
        resources: &Arc<Resources>,
    ) -> anyhow::Result<Pair> {
        let mut reader = BestReader::new(&self.client, home, self.client.patience());
        let Lineage {
            rounds, sources, ..
        } = reader.survey().await;
        let (name, destination) = (subject.name.clone(), subject.destination.clone());
        let subject = block_in_place(|| Subject::at(name, destination, resources));
        subject.whole().spec.get_or_init(|| home.clone());
        let again = Following {
            client: self.client.clone(),
            subject: Arc::new(subject),
            standing: Arc::new(Standing::new(Instant::now())),
            resources: resources.clone(),
            ticket: Arc::default(),
            sources: Arc::new(sources.clone()),
        };
        let find = |id| rounds.iter().find(|round| round.id() == id).cloned();
        let round = earlier
            .round
            .map(|id| find(id).context("its round is unknown"));
        let mut best = CircuitBest::default();
        best.round = round.transpose()?;
        best.regions = earlier.selections.iter().copied().collect();
        again
            .attain((home, rounds), &best, &KnownRoots::new())
            .await?;
        resources.stage(again.subject).await
    }
}
