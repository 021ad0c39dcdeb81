//! A client that founds a group as `store create` does, saves diffs and notes in it, and follows its best.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use regraft_control::Purpose;
use regraft_diff::Placed;
use regraft_node::{Client, Error, GroupSpec, replica_bytes};
use regraft_runtime::random::{random, random_range, rng};
use regraft_simulator::elapsed;
use regraft_store::{Batch, Record, Request, Response};
use tokio::time::{sleep, timeout};

use crate::shared::{Shared, any_time};
use crate::workload::Subject;
use crate::{Scenario, user};

pub(crate) const NAME: &str = "writer";
const PATIENCE: Duration = Duration::from_secs(5);
/// The longest pause between two of its saves, and between two looks at a circuit's best.
const SAVING_GAP: Duration = Duration::from_secs(2);
const FOLLOWING_GAP: Duration = Duration::from_secs(2);
/// How many diffs it sends at once, in any order and each to any replica.
const DIFFS_AT_ONCE: usize = 4;

struct Writer {
    shared: Rc<Shared>,
    client: Client,
}

pub(crate) async fn run(shared: Rc<Shared>, scenario: Scenario) -> Result<()> {
    let client = Client::connect(&shared.cluster)?.with_patience(PATIENCE);
    let (writer @ Writer { shared, client }, mut subject) =
        (&Writer { shared, client }, Subject::random()?);
    let found = async || {
        let ((id, batches), bytes) = (subject.pack(), replica_bytes(&subject.circuit));
        let spec = client
            .found_unowned((NAME, "circuit"), id, Purpose::Bare, bytes)
            .await?;
        client.save_input(&spec, batches).await?;
        Ok(spec)
    };
    let group = shared.insist(NAME, "founding", found).await;
    shared.history.borrow_mut().job(NAME).submitted = Some(elapsed());
    shared.history.borrow_mut().note_group(NAME, group.clone());
    shared.wait(NAME, "its diffs");
    let saving = writer.save_diffs(&group, subject.search());
    let working = async {
        tokio::try_join!(
            saving,
            writer.save_notes(&group),
            writer.follow(&mut subject, &group)
        )
    };
    timeout(scenario.stormy, working).await.ok().transpose()?;
    if random_range(0..4) == 0 {
        user::delete(shared, client, NAME).await;
    }
    shared.done(NAME);
    Ok(())
}

impl Writer {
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
                    Ok(()) => {}
                    Err(error) if error.is_permanent() => bail!("a valid diff: {error}"),
                    Err(_) => diffs.insert(0, diff),
                }
            }
        }
        Ok(())
    }

    async fn save_diff(&self, group: &GroupSpec, diff: &Placed) -> Result<(), Error> {
        let group = self.client.current(group);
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
        (self.shared.history.borrow_mut().groups.entry(group.id))
            .and_modify(|it| it.note_saved(diff.id));
        self.shared.count("receipts", 1);
        self.shared.holders.replace(
            self.client
                .holders(&group, &receipt)
                .await
                .unwrap_or_default(),
        );
        Ok(())
    }

    /// Saves notes, which unlike diffs can be found on a disk by their bytes.
    async fn save_notes(&self, group: &GroupSpec) -> Result<()> {
        loop {
            sleep(any_time(SAVING_GAP / 2)).await;
            // Those that begin with all ones have a meaning.
            let (note, sent) = ((random::<u128>() >> 1).to_be_bytes(), elapsed());
            let (seats, save) = (
                self.client.current(group).replicas,
                Request::Save(Record::Note(note.into()).into()),
            );
            let answer = self
                .client
                .ask(&seats[random_range(0..seats.len())], group.id, save);
            if let Ok(Ok(Response::Saved(_))) = timeout(SAVING_GAP / 2, answer).await {
                (self.shared.history.borrow_mut()).check_note(group.id, note, sent)?;
            }
        }
    }

    /// Checks each best that the group shows, stale or not.
    async fn follow(&self, subject: &mut Subject, group: &GroupSpec) -> Result<()> {
        loop {
            sleep(any_time(FOLLOWING_GAP)).await;
            if let Ok(best) = self.client.read_best(group, None).await
                && subject
                    .follow(&self.client, group, best.rank)
                    .await?
                    .is_ok()
            {
                self.shared.count("graphs checked", 1);
            }
        }
    }
}
