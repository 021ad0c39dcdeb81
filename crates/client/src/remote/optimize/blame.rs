//! Tells a cluster that is dead or starved from a `--time` that is short.

use std::time::Duration;

use regraft_controller::Error;
use regraft_node::Client;
use regraft_owner::is_ample;
use regraft_report::{Failure, Part, StopReason};
use regraft_runtime::time::Instant;
use tokio::time::sleep;

use super::Run;

/// A sound cluster may take so long to answer.
const LEAST_GREETING: Duration = Duration::from_secs(1);
const NO_TIME_TO_BEGIN: &str =
    "--time ran out as the job began; give more, or use a machine that is less busy";
/// About this share of a job's time has gone in the middle of its search.
const MIDDLE: f64 = 0.45;
/// How often a fault is asked after, for as long as it lasts.
const SURVEYS_PER_TIME: u32 = 40;
const LEAST_SURVEY_GAP: Duration = Duration::from_millis(500);
/// What a job takes besides its circuits' turns: so many round trips, and its lemmas if results are spelt.
const JOB_TRIPS: u32 = 40;
const LEMMAS_TIME: Duration = Duration::from_secs(2);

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

    /// What has kept the circuit at `place` from being searched, ever since the middle. A result that is final, or
    /// has gained since, shows that there was no such fault.
    pub(super) fn lasting_fault(&self, place: usize, is_stale: bool) -> Option<String> {
        let groups = self.following.last_seats(place);
        let gained_at = self.following.circuits[place].borrow().gained_at;
        let is_idle = !groups.is_empty() && gained_at < self.middle.get().copied();
        (self.inquest.loss(&groups).filter(|_| is_stale))
            .or_else(|| self.inquest.lack_of_workers(&groups).filter(|_| is_idle))
    }

    /// Gives the circuit at `place` the fault that has lasted, if its search had time left and it names no other.
    pub(super) fn blame_lasting_fault(&self, place: usize, part: &mut Part) {
        if part.circuit.stopped == StopReason::Deadline
            && let Some(fault) = self.lasting_fault(place, part.circuit.stale)
        {
            blame(part, fault);
        }
    }

    /// A job in which no circuit was sent, opened or first searched for half of its time has not lacked time, if
    /// that stretch is ample for its largest circuit. The circuits that had no search then have a fault.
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
        let overhead = JOB_TRIPS * self.following.round_trip()
            + LEMMAS_TIME * u32::from(library.is_some_and(|it| it.is_lowered_for_search()));
        let gates = parts().map(|it| it.circuit.before.gates.max(0) as u64);
        let gates = (gates.chain(self.upload.inputs.iter().map(|it| it.gates))).max();
        if !still.is_ok_and(|it| {
            it >= time / 2 && is_ample(it.saturating_sub(overhead), 1, gates.unwrap_or(0))
        }) {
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
