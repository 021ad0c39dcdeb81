//! Tells a cluster that is dead or starved from a `--time` that is short.

use std::time::Duration;

use regraft_control::Seated;
use regraft_controller::Error;
use regraft_node::Client;
use regraft_owner::is_ample;
use regraft_owner::pace::overhead;
use regraft_report::{Failure, Part, StopReason};
use regraft_runtime::time::Instant;
use tokio::time::sleep;

use super::Run;

/// A sound cluster may take so long to answer.
const LEAST_GREETING: Duration = Duration::from_secs(1);
const NO_TIME_TO_BEGIN: &str =
    "--time ran out as the job began; give more, or use a machine that is less busy";
/// Control gives a circuit an owner sooner, if any node has the room.
const LEAST_WAIT: Duration = Duration::from_secs(2);
/// About this share of a job's time has gone in the middle of its search.
const MIDDLE: f64 = 0.45;
/// How often a fault is asked after, for as long as it lasts.
const SURVEYS_PER_TIME: u32 = 40;
const LEAST_SURVEY_GAP: Duration = Duration::from_millis(500);

/// What to say of an `error` in beginning a job of this `time`, for which so much was `left`. Silence is the
/// cluster's fault only if it had the time to answer.
pub(super) fn for_greeting(
    client: &Client,
    error: anyhow::Error,
    (left, time): (Duration, Duration),
) -> anyhow::Error {
    let is_hasty = left < time / 4 || left < LEAST_GREETING && client.unreached().is_empty();
    match is_hasty && error.downcast_ref() == Some(&Error::NoLeader) {
        true => anyhow::anyhow!(NO_TIME_TO_BEGIN),
        false => error,
    }
}

/// Whether a job in which no circuit was sent, opened or first searched for so long has not lacked `time`. That
/// must be half of it, and ample for the `gates` of its largest circuit.
fn is_standstill(still: Duration, (time, overhead): (Duration, Duration), gates: u64) -> bool {
    still >= time / 2 && is_ample(still.saturating_sub(overhead), 1, gates)
}

fn blame(part: &mut Part, fault: String) {
    (part.circuit.fault, part.circuit.stopped) = (Some(fault), StopReason::Fault);
}

impl Run<'_> {
    /// Surveys the nodes from the middle of the search on, until all is well.
    pub(super) async fn watch_nodes(&self) {
        let time = self.following.time;
        sleep(time.mul_f64(MIDDLE).saturating_sub(self.standing.elapsed())).await;
        self.middle.get_or_init(Instant::now);
        while !self.inquest.survey(&self.upload.client).await {
            self.following.relocate();
            sleep(LEAST_SURVEY_GAP.max(time / SURVEYS_PER_TIME)).await;
        }
    }

    /// What has kept the circuit at `place` from saving ever since the middle: in its regions, or if it has none yet
    /// in the group that its input went to.
    pub(super) fn lasting_loss(&self, place: usize) -> Option<String> {
        let mut groups = self.following.last_seats(place);
        let seat = |node: &regraft_node::NodeName| Seated {
            name: node.to_string(),
            address: String::new(),
            machine: node.to_string(),
            generation: 0,
            is_serving: true,
        };
        let files = self.upload.tried(place).filter(|_| groups.is_empty());
        groups.extend(files.map(|it| it.replicas.iter().map(seat).collect()));
        self.inquest.loss(&groups)
    }

    /// What has kept it from being searched since then. Even a final result may have had regions that could not
    /// save, since it is stored in another group.
    fn lasting_fault(&self, place: usize, is_stale: bool) -> Option<String> {
        let groups = self.following.last_seats(place);
        let gained_at = self.following.circuits[place].borrow().gained_at;
        let is_idle = !groups.is_empty() && gained_at < self.middle.get().copied();
        let loss = match is_stale {
            true => self.lasting_loss(place),
            false => self.inquest.separation(&groups),
        };
        loss.or_else(|| self.inquest.lack_of_workers(&groups).filter(|_| is_idle))
    }

    /// Gives the circuit at `place` the fault that has lasted, if its search had time left and it names no other.
    pub(super) fn blame_lasting_fault(&self, place: usize, part: &mut Part) {
        if part.circuit.stopped == StopReason::Deadline
            && let Some(fault) = self.lasting_fault(place, part.circuit.stale)
        {
            blame(part, fault);
        }
    }

    /// Adds to the fault of a circuit with no gain that it has long had no owner. One that came late cannot know that.
    pub(super) fn blame_late_owner(&self, place: usize, part: &mut Part) {
        let progress = self.following.circuits[place].borrow();
        let waited =
            (progress.owned_at.zip(progress.uploaded_at)).map(|(owned, sent)| owned - sent);
        if let Some(waited) = waited.filter(|&it| it >= LEAST_WAIT.max(self.following.time / 10))
            && let Some(fault) = part
                .circuit
                .fault
                .as_mut()
                .filter(|_| !progress.has_gained())
        {
            *fault += &format!("; it had no owner for {} s", waited.as_secs());
            if progress.has_lacked_room {
                *fault += ", since the cluster lacks the memory for one";
            }
        }
    }

    /// Gives each circuit that had no search a fault, if the job [has stood still](is_standstill) up to its end.
    pub(super) fn blame_standstill(&self, outcomes: &mut [Result<Part, Failure>]) {
        let parts = || outcomes.iter().flatten();
        let first_turn = |part: &Part| {
            let turns = part.workers.iter().map(|it| it.first_tile_seconds);
            turns.reduce(f64::min)
        };
        let advanced_s = (parts().filter_map(first_turn))
            .map(|it| it + self.submitted_s)
            .fold(self.following.advanced().as_secs_f64(), f64::max);
        let ends = parts().filter_map(|it| Some(it.timeline.last()?.seconds));
        let ended_s = (ends.reduce(f64::max)).unwrap_or(self.standing.elapsed().as_secs_f64());
        let time = self.following.time;
        let still = Duration::try_from_secs_f64(ended_s.min(time.as_secs_f64()) - advanced_s);
        let library = self.collector.libraries.commonest();
        let is_spelt = library.is_some_and(|it| it.is_lowered_for_search());
        let overhead = overhead(self.following.round_trip(), is_spelt);
        let gates = parts().map(|it| it.circuit.before.gates.max(0) as u64);
        let gates = (gates.chain(self.upload.inputs.iter().map(|it| it.gates))).max();
        if !is_standstill(
            still.unwrap_or_default(),
            (time, overhead),
            gates.unwrap_or(0),
        ) {
            return;
        }
        for part in outcomes.iter_mut().flatten() {
            if part.circuit.had_no_time() {
                let fault = "no worker reported on it, though the job had the time: it stood still, since the \
                             machines are too busy or too slow";
                blame(part, fault.into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_advance_or_the_turn_of_a_large_circuit_is_no_standstill() {
        let job = (Duration::from_secs(20), Duration::ZERO);
        let is_standstill =
            |still_s, gates| is_standstill(Duration::from_secs(still_s), job, gates);
        assert!(is_standstill(18, 100));
        assert!(!is_standstill(9, 100) && !is_standstill(19, 500_000));
    }
}
