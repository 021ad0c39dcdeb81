//! What is written, and said, of a circuit whose result does not come.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use regraft_job::pace::first_turns;
use regraft_owner::pace::overhead;
use regraft_report::{Part, StopReason};
use regraft_runtime::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::arrival::Race;
use super::{RETRY, Run};
use crate::deadline::{GLANCE, GRACE, Task};
use crate::inputs::InputFile;
use crate::remote::collector::{Made, Search, Shelf, StandIn, unrecorded};
use crate::remote::follow::Urgency;
use crate::remote::shown::Shown;
use crate::remote::submit::Upload;

/// A cluster that is not overloaded begins on every circuit of a job that has so long: at least, and for
/// its start besides the first turns.
const AMPLE_TIME: Duration = Duration::from_secs(2);
const AMPLE_START: Duration = Duration::from_secs(1);
/// A stand-in that has had so many turns of a [`GLANCE`] before its time is over gets no more time. Turns are
/// counted since a client that gets no core has no chance.
const LOOKING_TURNS: u32 = 20;
/// What saving its result gets even so.
const LEAST_RECORDING: Duration = Duration::from_millis(100);
/// A pipe is left to its upload for this part of the job's time, and is then read whatever the cluster does.
const PIPE_WAITS_PER_TIME: u32 = 4;

/// The `error` of an input that has no result, and the `fault` that has kept it from being searched.
pub(super) fn with_fault(error: anyhow::Error, fault: Option<&str>) -> anyhow::Error {
    match fault {
        Some(fault) => anyhow!("{error:#}; its fault: {fault}"),
        None => error,
    }
}

/// What to say of the result `name` of this `job`, whose last gain is left out since it is not on record for this `cause`.
fn withheld(name: &str, job: &str, cause: &anyhow::Error) -> String {
    format!(
        "{name}: its last gain could not be stored, and is left to `regraft fetch {job}`: {cause:#}"
    )
}

impl Race<'_> {
    /// What can be had without the owner, once the cluster's result can be waited for no longer.
    pub(super) async fn stand_in(&self) -> anyhow::Result<StandIn> {
        let input = Box::pin(self.measure()).await;
        self.lacks_result_at(Urgency::Near).await;
        let opened = Box::pin(self.open(input)).await.map(StandIn::in_haste);
        let follow = async {
            let Ok(stand_in) = &opened else {
                return std::future::pending().await;
            };
            while !stand_in.has_gained() {
                self.look(stand_in).await;
                sleep(RETRY * u32::from(!stand_in.has_gained())).await;
            }
            tokio::select! {
                biased;
                () = self.lacks_result_at(Urgency::Overdue) => {}
                () = async { loop { sleep(RETRY).await; self.look(stand_in).await } } => {}
            }
            let will_do = || stand_in.reaches(self.shown(), self.run.collector);
            while !will_do().await {
                self.look(stand_in).await;
                sleep(RETRY * u32::from(!will_do().await)).await;
            }
        };
        let carry = async {
            if let Ok(stand_in) = &opened {
                self.run.collector.carry_to(stand_in).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = Box::pin(carry) => {}
            () = Box::pin(self.give_up(opened.as_ref().ok())) => {}
            () = Box::pin(follow) => {}
        }
        // With nothing to write, no time need be kept for that.
        if opened.is_err() && self.progress().is_uploaded() {
            self.run
                .collector
                .resources
                .deadline
                .passed(Task::Wait)
                .await;
            self.lacks_result_at(Urgency::Over).await;
        }
        opened
    }

    /// Returns once what is at hand must do. A client that is behind comes here with no time left. So if gain has been
    /// reported, the bare input will do only once the `stand_in` has had its chance.
    async fn give_up(&self, stand_in: Option<&StandIn>) {
        let Run {
            collector,
            following,
            standing,
            ..
        } = self.run;
        let chance = async {
            let Some(stand_in) = stand_in else { return };
            collector.stall().await;
            if stand_in.is_answered() {
                sleep(GRACE).await;
                collector.stall().await;
            }
        };
        let was_in_time = async {
            for _ in 0..LOOKING_TURNS {
                sleep(GLANCE).await;
            }
            if self.progress().urgency == Urgency::Over {
                std::future::pending().await
            }
            self.lacks_result_at(Urgency::Over).await;
        };
        let is_needless = async {
            self.lacks_result_at(Urgency::Over).await;
            while self.progress().has_gained()
                && !stand_in.is_some_and(StandIn::has_gained)
                && !following.is_silent()
                && standing.fault.get().is_none()
            {
                sleep(GLANCE).await;
            }
        };
        tokio::select! {
            biased;
            () = is_needless => {}
            () = was_in_time => {}
            _ = async { tokio::join!(biased; chance, self.lacks_result_at(Urgency::Over)) } => {}
        }
    }

    /// The input, with its size. Whatever writes to a pipe may be slow, so it does not wait long for a silent cluster.
    async fn measure(&self) -> anyhow::Result<InputFile> {
        let upload = self.run.upload;
        let input = upload.inputs[self.place].clone();
        if input.pipe.is_none() {
            return Ok(input);
        }
        let near = self.lacks_result_at(Urgency::Near);
        let _whichever_is_first = timeout(upload.batch.time / PIPE_WAITS_PER_TIME, near).await;
        self.unless_stalled(input.measured()).await
    }

    async fn open(&self, input: anyhow::Result<InputFile>) -> anyhow::Result<StandIn> {
        let Run {
            upload, collector, ..
        } = self.run;
        let input = self.unless_stalled(input?.counted()).await?;
        let task = Task::writing(input.gates as usize, self.progress().is_open());
        let library = regraft_owner::stored_library(&self.progress().circuit.rounds);
        let open = collector.stand_in(
            input.clone(),
            (upload.recipe(self.place), library, None),
            || self.text(&input),
        );
        match task {
            Some(task) => {
                (collector
                    .resources
                    .deadline
                    .within(task, "it was written", open))
                .await
            }
            None => open.await,
        }
    }

    fn unread(&self) -> anyhow::Error {
        match self.run.stop_reason() {
            StopReason::Interrupted => anyhow!("the job was interrupted before it was read"),
            _ => anyhow!("--time ran out before it was read"),
        }
    }

    /// The text that was sent, or else what the file has now.
    async fn text(&self, input: &InputFile) -> anyhow::Result<Vec<u8>> {
        let Run {
            upload, collector, ..
        } = self.run;
        let deadline = &collector.resources.deadline;
        let (saved, stopped) = (upload.saved[self.place].get(), self.run.stop_reason());
        let stored = || async {
            let (group, sent) = (upload.saved[self.place].get()).ok_or_else(|| self.unread())?;
            let text = async {
                group
                    .read(&group.input(sent.files.manifest).await?.text)
                    .await
            };
            collector.patiently(text).await
        };
        // The file may have gone since it was sent.
        if !input.can_be_read_again() {
            return stored().await;
        }
        let is_unwanted = saved.is_none() && stopped == StopReason::Interrupted;
        ensure!(
            !is_unwanted || deadline.cause(Task::reading(input.gates)).is_none(),
            self.unread()
        );
        let file = input.clone();
        let read = move || file.text().map(|text| (blake3::hash(&text), text));
        let (hash, text) = match self
            .unless_stalled(async { Ok(spawn_blocking(read).await?) })
            .await?
        {
            Err(cause) if saved.is_some() => return stored().await.map_err(|_| cause),
            read => read?,
        };
        if (upload.texts[self.place].get()).is_none_or(|sent| hash == *sent) {
            return Ok(text);
        }
        drop(text);
        let path = input.path.display();
        (stored().await).with_context(|| format!("{path} has changed since it was sent"))
    }

    async fn unless_stalled<T>(
        &self,
        reading: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let deadline = &self.run.collector.resources.deadline;
        tokio::select! {
            read = reading => read,
            _ = async { (sleep(GRACE).await, deadline.passed(Task::Wait).await) } => Err(self.unread()),
        }
    }

    async fn look(&self, stand_in: &StandIn) {
        let search = Search {
            rounds: &self.progress().circuit.rounds,
            // It may be on absent nodes alone, and each region's own best is no worse.
            best: None,
            groups: &self.run.following.groups_of(self.place),
        };
        stand_in.follow(search).await;
    }

    /// Has what was `made` on record, as far as there is time, if the cluster may yet end the circuit with less.
    async fn record(&self, made: &Made, shown: Shown) -> anyhow::Result<()> {
        let (collector, circuit) = (self.run.collector, self.progress().circuit);
        let is_needed = circuit.ending.is_none() && made.record.is_needed(shown);
        let Upload { saved, texts, .. } = self.run.upload;
        let saved = saved[self.place].get().zip(texts[self.place].get());
        let Some(((group, input), &text)) = saved.filter(|_| is_needed) else {
            return Ok(());
        };
        let shelf = Shelf {
            group,
            place: self.place as u32,
            input: input.files.manifest,
            text,
        };
        let pair = [&made.pair.circuit, &made.pair.proof];
        let over = self.until(|it| it.urgency == Urgency::Over);
        let notes = tokio::select! {
            biased;
            notes = collector.patiently(collector.record(shelf, pair, &made.record)) => notes?,
            _ = async { tokio::join!(over, sleep(LEAST_RECORDING)) } => bail!("--time ran out"),
        };
        let is_late = (shown.closing(&notes)).is_some_and(|it| made.record.cost < it.cost);
        ensure!(!is_late, "its owner has ended with a dearer one meanwhile");
        Ok(())
    }

    pub(super) async fn write_stand_in(
        &self,
        stand_in: StandIn,
        shown: Shown,
    ) -> anyhow::Result<Part> {
        let Self { run, place, .. } = *self;
        let (fault, earlier) = (run.fault(place), run.verdicts[place].get().cloned());
        let mut has_found_gain = stand_in.has_found_gain();
        let reported = self.progress().circuit.best;
        let written = async {
            let (name, mut warning) = (&run.upload.inputs[place].name, None);
            let mut made = run.collector.make(stand_in).await?;
            if let Err(cause) = self.record(&made, shown).await {
                let found = made.record.cost;
                made = run.collector.retreat(made, reported).await?;
                has_found_gain &= made.has_found_gain();
                warning = Some(match made.record.cost == found {
                    true => unrecorded(name, &cause),
                    false => withheld(name, &run.upload.id, &cause),
                });
            }
            let shown = match run.following.is_silent() {
                true => Shown::of(None, &self.notes.lock())
                    .with_reported(self.progress().circuit.promised()),
                false => shown,
            };
            let writing = (run.collector).write(made, run.stop_reason(), (earlier, shown));
            let mut part = writing.await?;
            part.warnings.extend(warning);
            anyhow::Ok(part)
        };
        let mut part = (written.await).map_err(|it| with_fault(it, fault.as_deref()))?;
        let files = run.upload.saved[place].get().map(|it| &it.0);
        // One that the user has kept from being sent has no better result anywhere, nor was it to have.
        part.circuit.stale = files.is_some() || run.stop_reason() != StopReason::Interrupted;
        // Nodes that all answer, but not each other, save nothing. An early gain must not hide that.
        let is_parted =
            run.following.is_long_gone() && files.is_some_and(|it| it.absent().is_empty());
        let has_failed = self.progress().failure_after_gain().is_some();
        if fault.is_some() && (!has_found_gain || is_parted || has_failed) {
            (part.circuit.fault, part.circuit.stopped) = (fault, StopReason::Fault);
        }
        Ok(part)
    }
}

impl Run<'_> {
    /// Why a circuit has no result from the cluster, unless that is mere lack of time.
    pub(super) fn fault(&self, place: usize) -> Option<String> {
        let trouble = self.troubles[place].lock().take();
        let (Upload { id, inputs, .. }, progress) =
            (self.upload, self.following.circuits[place].borrow());
        let later = format!("the job goes on, and `regraft fetch {id}` gets its results");
        let groups = self.upload.saved[place].get().into_iter();
        let absent = Vec::from_iter(
            groups
                .flat_map(|(it, _)| it.absent())
                .map(|it| it.to_string()),
        );
        let unreachable =
            (!absent.is_empty()).then(|| format!("cannot reach {}", absent.join(", ")));
        if let Some(fault) = self.standing.fault.get() {
            return Some(fault.clone());
        } else if let Some(cause) = progress.failure_after_gain() {
            return Some(format!(
                "{cause}; `regraft fetch {id}` gets the best that was reported"
            ));
        } else if self.following.is_silent() {
            let sign = unreachable
                .as_deref()
                .unwrap_or("control has no leader within reach");
            return Some(format!(
                "this client is cut off from the cluster, or most of that is down ({sign}); {later}"
            ));
        } else if progress.has_gained() && progress.is_uploaded() {
            let holdup = progress.holdup.as_ref().map(|it| format!(" ({it})"));
            let cause = (holdup.or(trouble.map(|it| format!(" ({it:#})")))).unwrap_or_default();
            return Some(format!("its result did not arrive in time{cause}; {later}"));
        } else if let Some(trouble) = trouble.filter(|_| !progress.is_uploaded()) {
            return Some(format!("{trouble:#}"));
        } else if let Some(loss) = self.lasting_loss(place) {
            return (self.stop_reason() == StopReason::Deadline).then_some(loss);
        }
        let is_late =
            self.stop_reason() == StopReason::Deadline && self.standing.elapsed() >= AMPLE_TIME;
        let turns = first_turns(inputs.len(), inputs.iter().map(|it| it.gates).sum());
        let trips = overhead(self.following.round_trip(), false);
        let is_ample = self.standing.elapsed() >= AMPLE_START + turns + trips;
        if let Some(holdup) = progress.holdup.as_ref().filter(|_| is_late) {
            let lack = holdup
                .is_lack_of_room()
                .then_some("the cluster lacks the memory: ");
            return Some(format!("{}{holdup}", lack.unwrap_or_default()));
        }
        let (what, why) = match (progress.is_uploaded(), progress.is_open()) {
            (false, _) => (
                "it was never sent",
                "this machine or the cluster is too busy or too slow",
            ),
            (_, false) => (
                "no node began on it",
                "the nodes lack the memory, or are too busy",
            ),
            _ => (
                "no worker reported on it",
                "the nodes are too busy or too slow",
            ),
        };
        let why = unreachable.as_deref().unwrap_or(why);
        (is_late && is_ample).then(|| format!("{what}, though the job had the time: {why}"))
    }
}
