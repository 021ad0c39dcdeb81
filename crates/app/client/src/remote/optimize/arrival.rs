//! The race for one circuit's result. Only its winner is written.
//!
//! ```text
//!             Near        Late              Overdue       Over
//! ending      ── control tells of it ─▶ download ─▶ wins at any time
//! owner                    ask ─▶ download ───┤ wins
//! stored copy                                 ├ download ─▶ wins
//! stand-in     lower ─▶ follow the groups ────┤ wins if no step back,  ┤ or else here
//! failure     ── control tells of it ─▶ follow the groups to the reported best ─▶ wins at any time
//! ```
//!
//! So no fault needs to be recognised, and no wait has a timeout of its own.

use std::time::Duration;

use anyhow::bail;
use regraft_control::{Ending, Holdup, Stored};
use regraft_job::stored::{CircuitNotes, FileGroup, Note, Notes};
use regraft_report::{Part, StopReason};
use regraft_runtime::sync::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::unfinished::with_fault;
use super::{RETRY, Run};
use crate::deadline::GRACE;
use crate::remote::collector::{Downloaded, Wanted};
use crate::remote::fetch::{best_so_far, fetch_failed};
use crate::remote::follow::{Progress, Urgency};
use crate::remote::shown::Shown;
use crate::remote::survey::files_of;

/// The pause before the notes and the owner are asked again.
const ASKING_GAP: Duration = Duration::from_millis(500);

/// A stored result that is on this disk.
struct Arrival<'a> {
    ending: Ending,
    wanted: Wanted,
    files: Downloaded<'a>,
}

/// See the module.
pub(super) struct Race<'a> {
    pub run: &'a Run<'a>,
    pub place: usize,
    /// Whether a download has had its turn.
    is_downloading: watch::Sender<bool>,
    /// As they were last read.
    pub notes: Mutex<CircuitNotes>,
}

impl Run<'_> {
    /// Sends the input at `place`, and writes its result.
    pub(super) async fn circuit(&self, place: usize) -> anyhow::Result<Part> {
        let race = Race {
            run: self,
            place,
            is_downloading: watch::Sender::new(false),
            notes: Mutex::default(),
        };
        let winner = tokio::select! {
            biased;
            Err(error) = self.send(place) => {
                let _it_fails_at_the_deadline_otherwise = timeout(GRACE, self.upload.fail(place, &error)).await;
                return Err(error);
            }
            Some(arrival) = race.arrival() => Ok(arrival?),
            part = Box::pin(race.reported_best()) => return part,
            stand_in = race.stand_in() => Err(stand_in.map_err(|it| with_fault(it, self.fault(place).as_deref()))?),
        };
        // What is reported while the result is written was not shown before it.
        let shown = race.shown();
        let mut part = match winner {
            Ok(arrival) => Box::pin(race.write(arrival, shown)).await?,
            Err(stand_in) => Box::pin(race.write_stand_in(stand_in, shown)).await?,
        };
        // What a deleted job has shown is gone with it, and nothing is to be fetched.
        let is_deleted = part.circuit.fault == Some(regraft_node::Error::Deleted.to_string());
        if part.circuit.stale && !is_deleted && shown.shortfall(&part).is_some() {
            part.circuit.stopped = StopReason::Fault;
            let cause = || {
                self.fault(place)
                    .unwrap_or_else(|| "its owner has not given it in time".into())
            };
            shown.judge(&mut part, cause);
        }
        Ok(part)
    }
}

impl Progress {
    /// Why the circuit has failed, if it has after a best was reported.
    pub(super) fn failure_after_gain(&self) -> Option<&str> {
        match &self.circuit.ending {
            Some(Ending::Failed(cause)) if self.circuit.best.is_some() => Some(cause),
            _ => None,
        }
    }
}

impl<'a> Race<'a> {
    pub fn progress(&self) -> Progress {
        self.run.following.circuits[self.place].borrow().clone()
    }

    pub fn shown(&self) -> Shown {
        Shown::of(Some(&self.progress().circuit), &self.notes.lock())
            .or_less_if(self.run.following.is_silent())
    }

    pub async fn until(&self, holds: impl Fn(&Progress) -> bool) -> Progress {
        let mut progress = self.run.following.circuits[self.place].subscribe();
        let reached = progress.wait_for(holds).await;
        reached.expect("the sender is at hand").clone()
    }

    /// Waits until the circuit has this `urgency`, or returns its ending. One that has failed after gain keeps its time.
    async fn ending_before(&self, urgency: Urgency) -> Option<Ending> {
        let holds = |it: &Progress| {
            it.circuit.ending.is_some() && it.failure_after_gain().is_none()
                || it.urgency >= urgency
        };
        self.until(holds).await.circuit.ending
    }

    /// Waits until the circuit has this `urgency` and no result, or a result whose download has stalled.
    pub async fn lacks_result_at(&self, urgency: Urgency) {
        let ending = self.ending_before(urgency).await;
        if ending.as_ref().and_then(files_of).is_some() {
            let _ = self.is_downloading.subscribe().wait_for(|&it| it).await;
            self.run.collector.stall().await;
        }
    }

    /// Writes the best that was reported, if the circuit then fails. It tries for as long as the store may yet give that.
    async fn reported_best(&self) -> anyhow::Result<Part> {
        let Run {
            upload, collector, ..
        } = *self.run;
        let failed = self.until(|it| it.failure_after_gain().is_some()).await;
        let cause = failed.failure_after_gain().expect("it was waited for");
        loop {
            let circuit = (&*upload.id, upload.circuit(self.place));
            match fetch_failed(
                (&upload.client, collector),
                circuit,
                (failed.circuit.clone(), cause),
            )
            .await
            {
                Err(error) if error.is::<regraft_node::Error>() => sleep(RETRY).await,
                outcome => return outcome,
            }
        }
    }

    /// What the cluster has stored for the circuit, unless that has ended with no input, or has failed after gain.
    async fn arrival(&self) -> Option<anyhow::Result<Arrival<'a>>> {
        let offered = async {
            self.until(|it| it.urgency >= Urgency::Late).await;
            let mut arrival = Box::pin(async { self.download(self.ask().await).await })
                .await
                .ok()?;
            if matches!(arrival.ending, Ending::Stale(..))
                && let Some(ending) = self.ending_before(Urgency::Overdue).await
            {
                (files_of(&ending) == files_of(&arrival.ending)).then_some(())?;
                arrival.ending = ending;
            }
            Some(arrival)
        };
        let ended = tokio::select! {
            biased;
            Some(arrival) = offered => return Some(Ok(arrival)),
            ended = self.until(|it| it.circuit.ending.is_some()) => ended,
        };
        (ended.is_uploaded() && ended.failure_after_gain().is_none()).then_some(())?;
        Some(Box::pin(self.download(ended.circuit.ending?)).await)
    }

    /// The ending that the notes have, or else the owner's best so far as a stale one. One that is worse than what was
    /// shown will do only once the circuit is overdue.
    async fn ask(&self) -> Ending {
        let upload = self.run.upload;
        let circuit = upload.circuit(self.place);
        let ask = async |group: &FileGroup| {
            let mut notes = Notes::from_iter(group.notes().await?);
            let notes = notes.circuits.entry(circuit.place).or_default();
            self.notes.lock().clone_from(notes);
            let (shown, overdue) = (
                self.shown(),
                self.until(|it| it.urgency >= Urgency::Overdue),
            );
            let stored = shown.stored(notes);
            let best = tokio::select! {
                biased;
                _ = overdue, if stored.is_some() => Ok(stored.expect("it was just there")),
                best = best_so_far(&upload.client, (circuit, group), (shown, notes)) => best,
            };
            let left = notes
                .best
                .filter(|_| matches!(self.progress().holdup, Some(Holdup::Absent(_))));
            let best = best.or_else(|cause| left.ok_or(cause));
            (notes.ending.take())
                .map_or_else(|| best.map(|it| Ending::Stale(it.cost, it.files)), Ok)
        };
        loop {
            if let Some((group, _)) = upload.saved[self.place].get() {
                match ask(group).await {
                    Ok(Ending::Stale(cost, _))
                        if !self.shown().is_reached_by(cost)
                            && self.progress().urgency < Urgency::Overdue =>
                    {
                        let overdue = self.until(|it| it.urgency >= Urgency::Overdue);
                        let _whichever_is_first = timeout(ASKING_GAP, overdue).await;
                        continue;
                    }
                    Ok(ending) => return ending,
                    // It can have no owner yet, and that is no trouble with its upload.
                    Err(_) if !self.progress().is_uploaded() => {}
                    Err(error) => self.run.note_trouble(self.place, Some(error)),
                }
            }
            sleep(ASKING_GAP).await;
        }
    }

    /// Tries for as long as the store may yet give the result of `ending`.
    async fn download(&self, ending: Ending) -> anyhow::Result<Arrival<'a>> {
        let stored = match &ending {
            Ending::Final(_, files) | Ending::Stale(_, files) => *files,
            Ending::Failed(cause) => bail!(cause.clone()),
            Ending::Forgotten => {
                let id = &self.run.upload.id;
                bail!("control has lost track of it; `regraft fetch {id}` gets what is left")
            }
            Ending::Imported(_) => bail!(regraft_node::Error::wrong_answer()),
        };
        let collector = self.run.collector;
        loop {
            let attempt = async {
                let slot = collector.slot().await;
                self.is_downloading.send_replace(true);
                let wanted = self.wanted(stored).await?;
                anyhow::Ok((collector.download(slot, &wanted).await?, wanted))
            };
            match attempt.await {
                Ok((files, wanted)) => {
                    return Ok(Arrival {
                        ending,
                        wanted,
                        files,
                    });
                }
                Err(error) if !error.is::<regraft_node::Error>() => return Err(error),
                Err(error) => self.run.note_trouble(self.place, Some(error)),
            }
            sleep(RETRY).await;
        }
    }

    async fn wanted(&self, files: Stored) -> anyhow::Result<Wanted> {
        let (upload, place) = (self.run.upload, self.place);
        let group = match upload.saved[place].get() {
            Some((group, _)) if group.id() == files.group => group.clone(),
            _ => FileGroup::locate(&upload.client, files.group).await?,
        };
        Ok(Wanted {
            name: upload.inputs[place].name.clone(),
            group,
            manifest: files.manifest,
            input: upload.manifest(place),
            sent: Some(upload.inputs[place].clone()),
            file: None,
            coupling: None,
            earlier: self.run.verdicts[place].get().cloned(),
            shown: Shown::default(),
        })
    }

    async fn write(
        &self,
        Arrival {
            ending,
            mut wanted,
            files,
        }: Arrival<'_>,
        shown: Shown,
    ) -> anyhow::Result<Part> {
        let (collector, is_final) = (self.run.collector, matches!(ending, Ending::Final(..)));
        if !is_final {
            wanted.shown = shown;
        }
        // What is called final here must be so for every later fetch, even if its owner dies now.
        let note = async {
            if is_final {
                let note = Note::Finish(self.place as u32, ending);
                let _fetch_tries_again = collector.patiently(wanted.group.save_note(&note)).await;
            }
        };
        let mut part = tokio::join!(collector.install(&wanted, files), note).0?;
        part.circuit.stale |= !is_final;
        if part.circuit.stopped == StopReason::Fetched {
            part.circuit.stopped = self.run.stop_reason();
        }
        Ok(part)
    }
}
