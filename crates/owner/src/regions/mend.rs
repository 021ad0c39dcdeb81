//! A restore can bring back a round without all that it was made from. Workers search it all the same,
//! since it is the latest. So the circuit is cut anew from the last round that has a proof.
//!
//! A round can also carry a region that has been [halted](super::gather), and was not weighed in time
//! for the cut. That goes on in a new group once it is.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use regraft_job::announcement::Entry;
use regraft_job::{Round, Rounds};
use regraft_node::GroupSpec;
use regraft_runtime::task::block_in_place;
use tokio::time::sleep;

use super::{Base, ROLL_CALL_GAP, Recut, Seams, Site};

/// The pause between looks grows to this while some group does not answer.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

impl Site {
    /// Looks at each round of the circuit whose own group is `home`, until its search ends. It leaves
    /// time for so many `seniors`, which do the same.
    pub(super) async fn keep_provable(&self, home: &GroupSpec, seniors: usize) {
        let (mut proven, mut pause) = (None, ROLL_CALL_GAP);
        loop {
            sleep(pause + ROLL_CALL_GAP * seniors as u32).await;
            let course = self.feed.course(home.id);
            let is_going = |it: &&Arc<Round>| self.feed.clock.now_ms() < it.plan.end_ms();
            let Some(current) = course.rounds.current().filter(is_going) else {
                return;
            };
            if course.has_ended {
                return;
            } else if let Err(cause) = self.revive(&course.rounds).await {
                tracing::debug!("cannot revive {} yet: {cause:#}", current.home.name);
            }
            if proven != course.rounds.current_id() && current.may_leave_gain() {
                pause = LONGEST_PAUSE.min(pause + pause / 4);
                match self.mend(home, &course.rounds).await {
                    Ok(true) => (proven, pause) = (course.rounds.current_id(), ROLL_CALL_GAP),
                    Ok(false) => {}
                    Err(cause) => {
                        tracing::warn!("cannot cut {} anew: {cause:#}", current.home.name)
                    }
                }
            }
        }
    }

    /// Moves the halted regions that the current one of `rounds` has carried, unless that is about to end.
    pub async fn revive(&self, rounds: &Rounds) -> anyhow::Result<()> {
        let current = rounds.current().context("it has no round")?;
        let (old, regions) = (rounds.before(current), &current.part.circuits);
        let has_time =
            || current.plan.next_end_ms(self.feed.clock.now_ms()) == Some(current.part.end_ms());
        let if_halted = async |region: &Entry| {
            (has_time() && old.as_ref()?.contains(&region.spec)).then_some(())?;
            self.is_halted(region).await.then(|| region.clone())
        };
        let halted = join_all(Vec::from_iter(regions.iter().map(if_halted))).await;
        let all = Vec::from_iter(halted.iter().flatten().cloned());
        if all.is_empty() {
            return Ok(());
        }
        let (room, berths) = self.prepare_cut(&all, |sizes| sizes).await?;
        let outcome = async |region: &Option<Entry>| self.last_outcome(region.as_ref()?).await;
        let outcomes = join_all(Vec::from_iter(halted.iter().map(outcome))).await;
        let course = self.feed.course(current.home.spec.id);
        let is_wanted = !course.has_ended && course.rounds.current_id() == rounds.current_id();
        if is_wanted && has_time() && outcomes.iter().any(Option::is_some) {
            let (base, gate_set) = (Base::Round(current.clone()), self.library.gate_set());
            let now_ms = self.feed.clock.now_ms();
            let recut = block_in_place(|| Recut::moved(base, outcomes, gate_set, now_ms));
            drop(room);
            self.propose(self.found_regions_in(recut, berths).await?)
                .await?;
        }
        Ok(())
    }

    /// Replaces the current one of `rounds` if it is known to have no proof. Tells whether it has one.
    pub async fn mend(&self, home: &GroupSpec, rounds: &Rounds) -> anyhow::Result<bool> {
        let current = rounds.current().context("it has no round")?;
        if rounds.path(current.id()).is_none() {
            // Its parent may only be on its way.
            self.client.read_job(Some(&self.job)).await?;
            if (self.feed.course(home.id).rounds.path(current.id())).is_some() {
                return Ok(false);
            }
        }
        let needs = rounds.needs(home).into_iter();
        let needs = Vec::from_iter(needs.map(|(group, pick)| (group, pick, None)));
        let (client, sources) = (
            self.client.with_patience(ROLL_CALL_GAP),
            self.feed.sources(),
        );
        let losses = sources.losses(&client, needs).await;
        let provable = rounds.provable(|group, pick| losses.has(group, pick));
        if provable.current_id() == rounds.current_id() {
            return Ok(!losses.may_be_more);
        } else if losses.may_be_fewer {
            return Ok(false);
        }
        let (base, regions) = match provable.current() {
            Some(last) => (Base::Round(last.clone()), last.part.circuits.clone()),
            None if current.plan.is_whole() => {
                let (home, plan) = (current.home.clone(), current.plan.clone());
                let base = Base::Home(home.clone(), current.part.clone(), plan);
                (base, vec![home])
            }
            None => anyhow::bail!("its input is gone"),
        };
        let gates = regions.iter().map(|it| it.cost.gates as u64).sum();
        let room = self.borrow(gates)?;
        let outcome = async |region: &Entry| match self.last_outcome(region).await {
            None => self.outcome(&region.spec).await,
            last => last,
        };
        let outcomes = join_all(Vec::from_iter(regions.iter().map(outcome))).await;
        // Its workers have left, so none can be carried.
        anyhow::ensure!(
            outcomes.iter().all(Option::is_some),
            "a region does not answer"
        );
        let (now_ms, gate_set) = (self.feed.clock.now_ms(), self.library.gate_set());
        let Some(end_ms) = current.plan.next_end_ms(now_ms) else {
            return Ok(false);
        };
        let base = (base, current.number.saturating_add(1), Seams::Shifted);
        let recut = block_in_place(|| Recut::numbered(base, outcomes, gate_set, (now_ms, end_ms)));
        drop(room);
        let round = self.found_regions(recut).await?;
        let name = &round.home.name;
        tracing::warn!("a round of {name} has no proof; it goes on from an earlier one");
        self.propose(round).await?;
        Ok(false)
    }
}
