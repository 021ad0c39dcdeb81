//! The best of a circuit that has no result of its own: from its owner, or else from a stand-in.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use regraft_control::{Circuit, CircuitId, Kind, Seating, Stored};
use regraft_job::stored::{
    AcceptedRequest, CircuitNotes, FileGroup, Notes, ResultRequest, SavedResult,
};
use regraft_node::Client;
use regraft_owner::{stored_layout, stored_library};
use regraft_report::{Part, StopReason};
use regraft_runtime::time::Instant;
use tokio::time::{sleep, timeout};

use super::Fetch;
use crate::inputs::InputFile;
use crate::remote::GateCount;
use crate::remote::collector::{Draft, Pieces, Search, Shelf, unrecorded};
use crate::remote::control::answer;
use crate::remote::inquest::Inquest;
use crate::remote::shown::{OUT_OF_REACH, Shown};
use crate::remote::survey::Entry;

/// The first pause before an owner is asked again. Each is twice the last, since an answer costs it a copy.
const ASKING_GAP: Duration = Duration::from_millis(250);
/// How long an owner has to give a better result than a stored one that will do.
const OWNER_PATIENCE: Duration = Duration::from_secs(1);

/// What an unfinished `circuit` has so far: what its owner saves when it is asked, or has saved at its
/// end. Also brings its `notes` up to date, so they may show that it has finished.
pub(in crate::remote) async fn best_so_far(
    client: &Client,
    (circuit, group): (CircuitId, &FileGroup),
    (shown, notes): (Shown, &mut CircuitNotes),
) -> anyhow::Result<SavedResult> {
    let mut asked = None;
    let mut answer = Err(anyhow!("no node has begun on it yet"));
    let is_closed = |notes: &CircuitNotes| {
        notes.ending.is_some() || (notes.last).is_some_and(|it| shown.is_reached_by(it.cost))
    };
    // A successor may have taken over meanwhile, and knows nothing of a copy that is saved after its end.
    while !is_closed(notes) && notes.owner != asked {
        let Some(owner) = &notes.owner else { break };
        answer = ResultRequest(circuit).send(client, owner).await;
        asked = notes.owner.clone();
        refresh(notes, group, circuit.place).await;
    }
    match answer {
        // More gain may be spelt in more gates. Of two copies that cost the same, the later may tell of a fault.
        Ok(now) => {
            let is_better =
                |it: &SavedResult| it.cost < now.cost || it.cost == now.cost && it.is_last;
            Ok(shown.offer(notes).filter(is_better).unwrap_or(now))
        }
        Err(cause) => shown.closing(notes).ok_or(cause),
    }
}

async fn refresh(notes: &mut CircuitNotes, group: &FileGroup, place: u32) {
    let mut all = Notes::from_iter(group.notes().await.unwrap_or_default());
    if let Some(newer) = all.circuits.remove(&place) {
        *notes = newer;
    }
}

/// How far a stand-in follows a search.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// To the best that its groups have.
    Saved,
    /// To the best that control has.
    Reported,
}

impl Fetch<'_> {
    /// The best that was reported of a circuit which has then failed, for this `cause`.
    pub(super) async fn failed(&self, entry: &Entry, cause: &str) -> anyhow::Result<Part> {
        let decided = entry.decided.as_ref().filter(|it| it.best.is_some());
        let input = decided.and_then(|it| it.input).context(cause.to_owned())?;
        let own = Box::pin(self.stand_in(entry, input.files, Goal::Saved)).await;
        let best = self.write_cheaper((entry, entry.shown()), input.files, (own, entry.notes.best));
        let mut part = best.await.context(cause.to_owned())?;
        (part.circuit.stale, part.circuit.stopped) = (true, StopReason::Fault);
        part.circuit.fault = Some(cause.into());
        entry.shown().judge(&mut part, String::new);
        Ok(part)
    }

    /// Asks its owner, stands in if that falls short, and waits for the owner if that does too.
    pub(super) async fn unfinished(&self, entry: &Entry) -> anyhow::Result<Part> {
        let decided = entry.decided.as_ref();
        let input = decided.map_or(entry.notes.input, |it| Some(it.input?.files));
        let input =
            input.context("it has not been sent: its client stopped first, or is still at it")?;
        let (group, job, place) = (self.group(input)?, self.survey.key, entry.place);
        let (circuit, mut now) = ((CircuitId { job, place }, &group), entry.clone());
        self.file(entry)?;

        let has_control = decided.is_some() || self.survey.is_over;
        let hasty = group.with_patience(self.client.patience() / 3);
        let (mut unread, mut has_one_owner) = (None, false);
        match self.records.of((&hasty, place), has_control).await {
            Ok(record) => (now.notes, has_one_owner) = (record.notes, record.has_one_owner),
            Err(cause) => unread = Some(anyhow!(cause).context("a holder of its files is away")),
        }
        let mut shown = now.shown().or_less_if(unread.is_some());
        let stored = shown.stored(&now.notes);
        let asking = best_so_far(self.client, circuit, (shown, &mut now.notes));
        let mut answer = match stored {
            Some(copy) => timeout(OWNER_PATIENCE, asking).await.unwrap_or(Ok(copy)),
            None => asking.await,
        };
        // Without control, only its latest owner can tell what was reported.
        let mut is_told = has_control;
        if let (false, Some(owner), Ok(copy)) = (has_control, &now.notes.owner, &answer) {
            is_told = !copy.is_last || has_one_owner;
            if !(copy.is_last && has_one_owner) {
                let accepted = AcceptedRequest(circuit.0).send(self.client, owner).await;
                is_told |= accepted.is_some();
                shown = shown.with_reported(accepted.map(|it| it.0.cost));
            }
        }
        let mut own = Err(anyhow!("no stand-in was needed"));
        let will_do = |it: &SavedResult| shown.is_reached_by(it.cost);
        if now.notes.ending.is_none() && !answer.as_ref().is_ok_and(will_do) {
            own = Box::pin(self.stand_in_on_record(&mut now, input, shown)).await;
        }
        // No owner brings back a best that control has given up.
        let may_improve = !self.survey.is_over && decided.is_none_or(|it| it.lost.is_none());
        let mut gap = ASKING_GAP;
        let copy = loop {
            if let Some(ending) = &now.notes.ending {
                drop(own);
                return self.finished(&now, ending).await;
            }
            let copies = (answer.as_ref().ok().copied().into_iter()).chain(shown.offer(&now.notes));
            let copy = copies.min_by_key(|it| it.cost);
            let costs = (own.iter().map(|it| it.record.cost)).chain(copy.map(|it| it.cost));
            let is_reached = costs
                .min()
                .map_or(shown.is_nothing(), |it| shown.is_reached_by(it));
            if is_reached || !may_improve || self.patience_left().is_zero() {
                break copy;
            }
            let again = async {
                sleep(gap).await;
                refresh(&mut now.notes, &group, place).await;
                best_so_far(self.client, circuit, (shown, &mut now.notes)).await
            };
            answer = timeout(self.patience_left(), again).await.unwrap_or(answer);
            gap *= 2;
        };

        let mut part = (self.write_cheaper((entry, shown), input, (own, copy))).await?;
        (part.circuit.stale, part.circuit.stopped) = (true, StopReason::Fetched);
        let is_bare = part.circuit.proof.diffs == 0;
        let is_in_doubt =
            unread.is_some() || !is_told || decided.is_none() && answer.is_err() && is_bare;
        if is_in_doubt || shown.shortfall(&part).is_some() {
            let cause = match (self.loss(entry).await, unread.or(answer.err())) {
                (Some(loss), _) => loss,
                (None, Some(cause)) => format!("{cause:#}"),
                (None, None) if !is_told => "its latest owner has not answered".into(),
                (None, None) => "its new owner has yet to check the way to it".into(),
            };
            shown.judge(&mut part, || cause.clone());
            (part.circuit.fault).get_or_insert_with(|| match (is_bare, has_control) {
                (true, _) => format!("{OUT_OF_REACH}: {cause}"),
                (false, true) => format!("a better one may have been fetched: {cause}"),
                (false, false) => {
                    format!("control is silent, and a better one may have been reported: {cause}")
                }
            });
        }
        Ok(part)
    }

    /// How much longer owners are waited for. All circuits share that time.
    fn patience_left(&self) -> Duration {
        let since = self.waiting_since.get_or_init(Instant::now);
        self.client.patience().saturating_sub(since.elapsed())
    }

    /// Writes the cheaper of what the client has made itself, and of a `copy` that is stored.
    async fn write_cheaper(
        &self,
        (entry, shown): (&Entry, Shown),
        input: Stored,
        (own, copy): (anyhow::Result<Draft<'_>>, Option<SavedResult>),
    ) -> anyhow::Result<Part> {
        let is_better =
            |it: &SavedResult| !(own.as_ref()).is_ok_and(|own| own.record.cost <= it.cost);
        if let Some(copy) = copy.filter(is_better) {
            drop(own);
            return self.collect((entry, shown), copy.files).await;
        }
        let wanted = self.wanted((entry, shown), input)?;
        self.collector.install(&wanted, own?.files).await
    }

    /// Stands in, and has what comes of that on record. If that fails, it gives what is on record already, as far as
    /// that can be had. It brings the notes of `entry` up to date.
    async fn stand_in_on_record(
        &self,
        entry: &mut Entry,
        input: Stored,
        shown: Shown,
    ) -> anyhow::Result<Draft<'_>> {
        let mut own = self.stand_in(entry, input, Goal::Saved).await?;
        let record = &own.record;
        // A job that is over gets no final result.
        if self.survey.is_over || !record.is_needed(shown) {
            return Ok(own);
        }
        let shelf = Shelf {
            group: &self.group(input)?,
            place: entry.place,
            input: input.manifest,
            text: own.text(),
        };
        let cause = match self.collector.record(shelf, own.pair(), record).await {
            Ok(notes) => {
                entry.notes = notes;
                let is_late = shown.closing(&entry.notes).is_some();
                ensure!(!is_late, "its owner has saved its last result");
                return Ok(own);
            }
            Err(cause) => cause,
        };
        match &entry.decided {
            Some(_)
                if (shown.offer(&entry.notes)).is_some_and(|it| shown.is_reached_by(it.cost)) =>
            {
                Err(cause)
            }
            Some(decided) if decided.split.is_none() => {
                drop(own);
                self.stand_in(entry, input, Goal::Reported).await
            }
            _ => {
                let warning = unrecorded(&entry.name, &cause);
                own.part().warnings.push(warning);
                Ok(own)
            }
        }
    }

    /// Makes a result of the stored input, on the job's terms. The user's own come in when it is checked.
    async fn stand_in(
        &self,
        entry: &Entry,
        input: Stored,
        goal: Goal,
    ) -> anyhow::Result<Draft<'_>> {
        let (group, decided) = (self.group(input)?, entry.decided.as_ref());
        let manifest = group.input(input.manifest).await?;
        // Control may have forgotten the pieces, but it must be there to find their groups.
        let noted = entry.notes.split.as_ref().filter(|_| self.survey.is_over);
        if let Some(split) = decided.map_or(noted, |it| it.split.as_ref()) {
            let pieces = match decided {
                Some(_) => Pieces::Decided(self.survey.key),
                None => Pieces::Noted(&self.survey.pieces),
            };
            let wanted = self.wanted((entry, entry.shown()), input)?;
            let joined = self
                .collector
                .join_pieces((pieces, split), &wanted, manifest);
            return joined.await;
        }
        let recipe = self.collector.recipe(&group, &manifest).await?;
        let noted = entry.notes.first_rounds();
        let rounds = decided.map_or(&noted, |it| &it.rounds);
        let (library, layout) = (stored_library(rounds), stored_layout(&group, rounds).await?);
        let (path, name) = (manifest.path.clone().into(), entry.name.clone());
        let mut file = InputFile::new(path, name, manifest.text.bytes);
        file.gates = GateCount::of_long(file.gates, group.pieces(&manifest.text)).await?;
        let terms = (recipe.clone(), library, layout);
        let opened = (self.collector).stand_in(file, terms, || group.read(&manifest.text));
        let stand_in = opened.await?;
        let search = Search {
            rounds,
            best: decided.and_then(|it| it.best.as_ref()),
            groups: &self.held_groups(entry).await,
        };
        match goal {
            Goal::Saved => stand_in.follow(search).await,
            Goal::Reported => stand_in.follow_to_reported(search).await,
        }
        self.collector.draft(stand_in, (manifest, recipe)).await
    }

    /// The regions of a circuit by the nodes' word, unless control has told of it.
    async fn held_groups(&self, entry: &Entry) -> Vec<Seating> {
        if entry.decided.is_some() {
            return Vec::new();
        }
        let census = || self.client.census(Some(self.id));
        let all = self.census.get_or_init(census).await.iter();
        Vec::from_iter(
            all.filter(|it| it.kind == Kind::Region(entry.place))
                .cloned(),
        )
    }

    /// What is wrong with the nodes that hold the regions of a circuit, if anything is.
    async fn loss(&self, entry: &Entry) -> Option<String> {
        let mut groups = self.held_groups(entry).await;
        if let Some(Circuit { regions, .. }) = &entry.decided {
            let located = answer(self.client, self.client.control().locate(regions));
            groups.extend(located.await.ok()?.into_iter().flatten());
        }
        let survey = async || {
            let inquest = Inquest::default();
            inquest.survey(self.client).await;
            inquest
        };
        let seats = Vec::from_iter(groups.into_iter().map(|it| it.seats));
        self.inquest.get_or_init(survey).await.loss(&seats)
    }
}
