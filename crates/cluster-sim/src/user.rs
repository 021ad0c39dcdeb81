//! A client that submits jobs, saves diffs of its own, takes each result and deletes some jobs.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use rand::seq::{IndexedRandom, SliceRandom};
use regraft_diff::Placed;
use regraft_job::announcement::{Announcement, Entry, Part};
use regraft_job::clock::reading_gap;
use regraft_node::{Client, Error, GroupSpec};
use regraft_owner::regions::drain;
use regraft_runtime::random::{random, random_range, rng};
use regraft_simulator::elapsed;
use regraft_store::{Batch, Refusal, Request, Response, Wire};
use tokio::time::{sleep, timeout};

use crate::Scenario;
use crate::receipts::Receipt;
use crate::shared::{Shared, any_time};
use crate::workload::Subject;

pub(crate) const NAME: &str = "user";
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(250);
/// Longer than any run.
const FOR_EVER: Duration = Duration::from_secs(3_600);
/// The longest pause between two of its saves, and between two looks at a circuit's best.
const SAVING_GAP: Duration = Duration::from_secs(2);
const FOLLOWING_GAP: Duration = Duration::from_secs(2);
/// How many diffs it sends at once, in any order and each to any replica.
const DIFFS_AT_ONCE: usize = 4;
/// The time of the job that shows that a cluster works after its faults.
const LAST_JOB: Duration = Duration::from_secs(30);

/// How a job ends.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    /// Its results are taken at its deadline.
    Deadline,
    /// They are taken before that.
    Stopped,
    /// Likewise, and then it is deleted.
    StoppedAndDeleted,
    /// It is deleted while it runs.
    Deleted,
    /// It has no diff of the client's, and is stopped once workers have improved it.
    Improved,
}

struct User {
    shared: Rc<Shared>,
    client: Client,
}

pub(crate) async fn run(shared: Rc<Shared>, scenario: Scenario) -> Result<()> {
    use Ending::*;
    let client = Client::connect(&shared.cluster)?.with_patience(PATIENCE);
    let user = User { shared, client };
    let stormy = (0..scenario.jobs).map(async |number| {
        sleep(any_time(scenario.stormy / 2) * number.min(1) as u32).await;
        let ending =
            [Deadline, Stopped, StoppedAndDeleted, Deleted][random_range(0..2 + 2 * number.min(1))];
        let time = scenario.stormy / 4 + any_time(scenario.stormy);
        user.job(&format!("job{number}"), time, ending).await
    });
    try_join_all(stormy).await?;
    while !user.shared.is_calm.get() {
        sleep(RETRY).await;
    }
    user.job("last", LAST_JOB, Improved).await?;
    user.shared.done(NAME);
    Ok(())
}

impl User {
    async fn job(&self, job: &str, time: Duration, ending: Ending) -> Result<()> {
        tracing::info!(job, ?time, ?ending, "submitting");
        let (began, history) = (elapsed(), &self.shared.history);
        let limit = time * if ending == Ending::Deadline { 1 } else { 3 };
        history.borrow_mut().job(job).deadline = began + limit;
        let subjects = (0..random_range(1..=2)).map(|_| Subject::random());
        let mut subjects = subjects.collect::<Result<Vec<_>>>()?;
        while ending == Ending::Improved && !subjects[0].is_easily_improved() {
            subjects[0] = Subject::random()?;
        }
        let groups = self.submit(job, &subjects, limit).await?;

        self.shared.wait(job, "its search");
        let searches = subjects.iter_mut().zip(&groups).enumerate();
        let searches = searches.map(async |(place, (subject, group))| match ending {
            Ending::Improved if place > 0 => Ok(()),
            Ending::Improved => self.follow(subject, group, true).await,
            _ => {
                let saving = self.save_diffs(group, subject.search());
                tokio::try_join!(saving, self.follow(subject, group, false)).map(drop)
            }
        });
        let searching = timeout(
            (began + time).saturating_sub(elapsed()),
            try_join_all(searches),
        );
        let searched = tokio::select! {
            searched = searching => searched.ok().transpose()?,
            never = self.keep_time(job, began, limit) => match never {},
        };
        ensure!(
            searched.is_some() || ending != Ending::Improved,
            "{job} was never improved"
        );

        history.borrow_mut().job(job).stopping = Some(elapsed());
        if ending != Ending::Deleted {
            self.announce(job, Announcement::Closed).await?;
            let results =
                (subjects.iter_mut().zip(&groups)).map(|(it, group)| self.finish(job, it, group));
            try_join_all(results).await?;
        }
        if matches!(ending, Ending::Deleted | Ending::StoppedAndDeleted) {
            history.borrow_mut().job(job).is_deleting = true;
            (self.insist(job, "deleting", async || self.client.delete_job(job).await)).await?;
            history.borrow_mut().job(job).deleted = Some(elapsed());
            self.shared.count("jobs deleted", 1);
        }
        tracing::info!(job, "done");
        self.shared.done(job);
        Ok(())
    }

    async fn submit(
        &self,
        job: &str,
        subjects: &[Subject],
        limit: Duration,
    ) -> Result<Vec<GroupSpec>> {
        let save = async |(place, subject): (usize, &Subject)| {
            let mut entry = Entry::unsaved(format!("circuit{place}"), subject.cost());
            let attempt = async || {
                let (id, batches) = subject.pack();
                let spec = (self
                    .client
                    .found_for(job, &entry.name, id, &subject.circuit))
                .await?;
                self.client.save_input(&spec, batches).await.map(|()| spec)
            };
            entry.spec = self.insist(job, "submitting", attempt).await?;
            self.shared
                .history
                .borrow_mut()
                .note_group(job, &entry.spec);
            anyhow::Ok(entry)
        };
        let circuits = try_join_all(subjects.iter().enumerate().map(save)).await?;
        let groups = Vec::from_iter(circuits.iter().map(|entry| entry.spec.clone()));
        let part = Part {
            submitted_ms: 0,
            until_ms: limit.as_millis() as u64,
            seed: random(),
            job_circuits: circuits.len() as u32,
            job_gates: circuits.iter().map(|entry| entry.cost.gates as u64).sum(),
            circuits,
        };
        self.announce(job, Announcement::Open(part)).await?;
        self.shared.count("circuits submitted", groups.len() as u64);
        Ok(groups)
    }

    /// Tells the nodes the job's time, and so that its client is alive.
    async fn keep_time(
        &self,
        job: &str,
        began: Duration,
        limit: Duration,
    ) -> std::convert::Infallible {
        loop {
            sleep(reading_gap(limit.as_millis() as u64)).await;
            let note = Announcement::Elapsed((elapsed() - began).as_millis() as u64 | 1);
            let _the_next_will_do = self.client.announce(job, note.to_bytes().into()).await;
        }
    }

    async fn save_diffs(&self, group: &GroupSpec, mut diffs: Vec<Placed>) -> Result<()> {
        while !diffs.is_empty() {
            sleep(any_time(SAVING_GAP)).await;
            // So a child may be sent long before its parent.
            let window = diffs.len().min(2 * DIFFS_AT_ONCE);
            diffs[..window].shuffle(&mut rng());
            let sent = Vec::from_iter(diffs.drain(..window.min(DIFFS_AT_ONCE)));
            let outcomes = join_all(sent.iter().map(|diff| self.save_diff(group, diff))).await;
            for (diff, outcome) in sent.into_iter().zip(outcomes) {
                match outcome {
                    Ok(()) | Err(Error::Refused(Refusal::Halted)) => {}
                    Err(error) if error.is_permanent() => bail!("a valid diff: {error}"),
                    Err(_) => diffs.insert(0, diff),
                }
            }
        }
        Ok(())
    }

    async fn save_diff(&self, group: &GroupSpec, diff: &Placed) -> Result<(), Error> {
        let node = group
            .replicas
            .choose(&mut rng())
            .expect("a group has seats");
        let batch = Batch::of_diffs([diff], |_| false).remove(0);
        let response = self
            .client
            .ask(node, group.id, Request::Save(batch))
            .await?;
        let Response::Saved(receipt) = response else {
            return Err(Error::wrong_answer());
        };
        let mut history = self.shared.history.borrow_mut();
        (history.groups.entry(group.id)).and_modify(|it| it.note_saved(diff.id));
        let holders = (receipt.holders.iter()).map(|seat| group.replicas[seat.index()].clone());
        self.shared.receipts.borrow_mut().push(Receipt {
            group: group.id,
            diff: diff.id,
            rewrite: diff.diff.rewrite,
            holders: holders.collect(),
        });
        self.shared.count("receipts", 1);
        Ok(())
    }

    /// Checks each best that the group shows, stale or not: for ever, or `until_improved`.
    async fn follow(
        &self,
        subject: &mut Subject,
        group: &GroupSpec,
        until_improved: bool,
    ) -> Result<()> {
        loop {
            sleep(any_time(FOLLOWING_GAP)).await;
            if let Ok(best) = self.client.read_best(group, None).await
                && let Ok(gain) = subject.follow(&self.client, group, best.rank).await?
            {
                self.shared.count("graphs checked", 1);
                if until_improved && gain.two_qubit > 0 {
                    return Ok(());
                }
            }
        }
    }

    /// Makes the circuit's best final, and checks it.
    async fn finish(&self, job: &str, subject: &mut Subject, group: &GroupSpec) -> Result<()> {
        let (part, shared) = (&format!("{job}, {}", group.id), &self.shared);
        shared.wait(job, "its results");
        shared.wait(part, "a steward to weigh its diffs");
        drain(&self.client, group).await;
        shared.wait(part, "its closure");
        let result = self.client.with_patience(FOR_EVER).close(group).await?;
        (shared.history.borrow_mut()).check(group.id, |it| it.check_result(result))?;
        let gain = loop {
            match subject.follow(&self.client, group, result).await? {
                Ok(gain) => break gain,
                Err(error) => shared.wait(part, format!("its result: {error}")),
            }
            sleep(RETRY).await;
        };
        shared.count("results", 1);
        shared.count("two-qubit gates removed", gain.two_qubit as u64);
        shared.done(part);
        Ok(())
    }

    async fn announce(&self, job: &str, note: Announcement) -> Result<()> {
        let attempt = async || self.client.announce(job, note.to_bytes().into()).await;
        self.insist(job, "announcing", attempt).await
    }

    /// Repeats `attempt` until it succeeds. No fault may make it fail for good.
    async fn insist<T>(
        &self,
        job: &str,
        action: &str,
        attempt: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T> {
        self.shared.wait(job, action);
        loop {
            match attempt().await {
                Err(error) if !error.is_permanent() => {
                    self.shared.wait(job, format!("{action}: {error}"))
                }
                outcome => return outcome.with_context(|| format!("{action} {job}")),
            }
            sleep(RETRY).await;
        }
    }
}
