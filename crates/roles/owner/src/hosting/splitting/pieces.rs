//! Hands a huge circuit's pieces to control, watches them, and reads their results.
//!
//! On a large cluster that is busy, each step with control or with a new group takes about a second. So many pieces are under
//! way at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use regraft_circuit::Cost;
use regraft_control::{
    Best, Circuit, CircuitId, Command, Ending, Fence, Input, NewPiece, Refusal, Stored,
};
use regraft_job::stored::{
    Attachment, DraftedGroup, FileGroup, InputManifest, Note, Notes, PieceDraft, attachment,
};
use regraft_node::Error;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use super::timetable::Timetable;
use super::trail::Trail;
use crate::Recipe;
use crate::hosting::intake::Dossier;
use crate::hosting::tenure::{FIRST_EPOCH, Tenure};
use crate::huge::{Outcome, Salvage, owner_bytes, read_outcome};
use crate::owner::drafts::Drafts;
use crate::owner::{RETRY, commit, commit_all};

/// The time between two reports of the whole circuit: this, and more for each piece and each circuit of the job.
const REPORT_GAP: [Duration; 3] = [
    Duration::from_secs(1),
    Duration::from_millis(50),
    Duration::from_millis(4),
];
/// A piece that has nothing left to try ends early. It is asked about this often until it is nearly due.
const LONGEST_POLL: Duration = Duration::from_secs(1);

/// For the note of its input. Control gives a piece its place only afterwards.
const NO_PLACE: u32 = u32::MAX;
/// How many pieces are saved at once. Each takes a few MiB.
pub(super) const SAVES_AHEAD: usize = 16;
/// So long after it is due, a piece that no node has taken is left as it is.
const UNOWNED_MS: u64 = 5_000;
/// About what a piece's input, result and proof take.
const STORED_BYTES_PER_GATE: u64 = 30;

/// How a piece has ended.
pub(super) enum End {
    Result(Box<Outcome>),
    /// At this place of the job, for this reason.
    Failed(u32, String),
}

/// Work that has begun, and ends if this is dropped.
pub(super) struct UnderWay<T>(JoinSet<anyhow::Result<T>>);

impl<T: Send + 'static> UnderWay<T> {
    pub fn new(work: impl Future<Output = anyhow::Result<T>> + Send + 'static) -> Self {
        Self(JoinSet::from_iter([work]))
    }

    pub async fn end(self) -> anyhow::Result<T> {
        self.0.join_all().await.remove(0)
    }
}

/// The input of a piece, and the group that has it.
pub(super) type Saved = (Input, DraftedGroup);

/// The pieces that control has.
struct Added {
    /// By their numbers, their places in the job.
    places: Vec<u32>,
    /// Whether the next has come too late. It is then left as it is, like all after it, even if control has it after all.
    is_closed: bool,
}

/// See the module.
pub(super) struct Pieces {
    tenure: Arc<Tenure>,
    timetable: Mutex<Timetable>,
    /// That of the whole circuit, once lowered.
    cost: Cost,
    drafts: Drafts,
    added: watch::Sender<Added>,
    /// By their numbers, the groups of those that this owner has saved.
    groups: Mutex<BTreeMap<usize, FileGroup>>,
    /// By their places, the endings that it has gone by without control.
    assumed: Mutex<BTreeMap<u32, Ending>>,
    /// By their numbers, the endings of those whose results it has read.
    endings: Mutex<BTreeMap<usize, Ending>>,
    /// Whether any has had a second owner.
    pub has_changed_owners: AtomicBool,
}

impl Pieces {
    pub fn new(
        (tenure, dossier): (Arc<Tenure>, &Dossier),
        timetable: Timetable,
        cost: Cost,
    ) -> Arc<Self> {
        let (places, is_closed) = (dossier.brief.circuit.pieces().into(), false);
        Arc::new(Self {
            tenure,
            cost,
            drafts: dossier.drafts(),
            endings: Mutex::default(),
            timetable: Mutex::new(timetable),
            added: watch::Sender::new(Added { places, is_closed }),
            groups: Mutex::default(),
            assumed: Mutex::default(),
            has_changed_owners: AtomicBool::new(false),
        })
    }

    /// How many control has.
    pub fn count(&self) -> usize {
        self.added.borrow().places.len()
    }

    fn places(&self) -> Vec<u32> {
        self.added.borrow().places.clone()
    }

    fn is_over(&self) -> bool {
        self.added.borrow().is_closed || self.tenure.is_stopped.load(Relaxed)
    }

    /// Whether there is to be one with this `number`: an earlier owner has made it, or there is time for it.
    pub fn is_wanted(&self, number: usize) -> bool {
        let has_time = self
            .timetable
            .lock()
            .has_time_for(number, self.tenure.now_ms());
        number < self.count() || has_time && !self.is_over()
    }

    fn id(&self, place: u32) -> CircuitId {
        CircuitId {
            place,
            ..self.tenure.fence.circuit
        }
    }

    /// Waits until what control has at `place` of the job gives something to `find`.
    async fn find_in<T>(&self, place: u32, find: impl Fn(Circuit) -> Option<T>) -> T {
        loop {
            let mut pause = RETRY;
            if let Ok(brief) = self
                .tenure
                .node
                .client
                .control()
                .circuit(self.id(place))
                .await
            {
                if let Some(found) = find(brief.circuit) {
                    return found;
                }
                let left_ms = brief.deadline_ms.saturating_sub(self.tenure.now_ms());
                pause = Duration::from_millis(left_ms / 10).clamp(RETRY / 2, LONGEST_POLL);
            }
            sleep(pause).await;
        }
    }

    /// Saves the `input` of the piece with this `number`, which has so many `gates`.
    pub fn save(
        self: Arc<Self>,
        number: usize,
        (input, gates): (Vec<u8>, u64),
        (dossier, recipe): (&Dossier, Recipe),
    ) -> UnderWay<Saved> {
        let library = dossier
            .manifest
            .attachments
            .get(attachment::LIBRARY)
            .map(|it| {
                let elsewhere = it.elsewhere.or(Some(dossier.files.id()));
                (
                    attachment::LIBRARY.to_owned(),
                    Attachment {
                        elsewhere,
                        ..it.clone()
                    },
                )
            });
        let name = format!("{}/{number}", dossier.manifest.name);
        UnderWay::new(async move {
            let (client, Fence { circuit, epoch }) = (&self.tenure.node.client, self.tenure.fence);
            // With a group each, results do not all go to five disks at once.
            let save = || async {
                let (title, bytes) = (
                    format!("piece {}.{number}.{epoch}", circuit.place),
                    STORED_BYTES_PER_GATE * gates,
                );
                let group = FileGroup::found(client, circuit.job, title.clone(), bytes).await?;
                let (mut writer, spec) = (group.writer(), group.spec().clone());
                self.groups.lock().insert(number, group);
                let manifest = InputManifest {
                    name: name.clone(),
                    path: name.clone(),
                    text: writer.add(&input).await?,
                    recipe: recipe.to_bytes(),
                    attachments: library.clone().into_iter().collect(),
                };
                let files = writer.input(NO_PLACE, &manifest);
                writer.save().await?;
                let group = DraftedGroup {
                    name: title,
                    bytes,
                    replicas: client.current(&spec).replicas,
                };
                let owner_bytes = owner_bytes(input.len() as u64, gates, &recipe);
                anyhow::Ok((Input { files, owner_bytes }, group))
            };
            self.tenure.insist(save).await
        })
    }

    /// Adds the pieces that control lacks as their `saves` end, until one is too late.
    pub async fn add_all(
        self: Arc<Self>,
        mut saves: mpsc::Receiver<UnderWay<Saved>>,
    ) -> anyhow::Result<()> {
        let saved = stream::poll_fn(|it| saves.poll_recv(it)).then(UnderWay::end);
        let mut saved = Box::pin(saved.ready_chunks(SAVES_AHEAD));
        let add = async {
            while let Some(inputs) = saved.next().await {
                self.add(anyhow::Result::from_iter(inputs)?).await?;
            }
            Ok(())
        };
        let is_in_time = || {
            let (timetable, next) = (*self.timetable.lock(), self.count());
            self.tenure.now_ms() < timetable.due_ms(next.max(timetable.needs.count as usize - 1))
        };
        let too_late = async {
            while is_in_time() && !self.is_over() {
                sleep(RETRY).await;
            }
            Ok(())
        };
        let outcome = tokio::select! {
            biased;
            outcome = too_late => outcome,
            outcome = add => outcome,
        };
        outcome.inspect(|()| self.added.send_modify(|it| it.is_closed = true))
    }

    fn draft(&self, number: usize, (input, group): Saved) -> PieceDraft {
        let (timetable, endings) = (*self.timetable.lock(), self.endings.lock());
        let count = timetable.needs.count as usize;
        // A later piece lies around the seam between two first ones.
        let sources =
            (number.checked_sub(count).into_iter()).flat_map(|it| endings.range(it..=it + 1));
        PieceDraft {
            author: self.drafts.author(self.tenure.fence),
            split: (self.cost, count as u32),
            piece: NewPiece {
                number: number as u32,
                input,
                due_ms: timetable.due_ms(number),
            },
            group,
            sources: sources.map(|(&it, end)| (it as u32, end.clone())).collect(),
        }
    }

    /// Notes the next pieces, which have these `inputs`, and adds them in one proposal.
    async fn add(&self, inputs: Vec<Saved>) -> anyhow::Result<()> {
        let (fence, first) = (self.tenure.fence, self.count());
        let drafts = Vec::from_iter((first..).zip(inputs).map(|(at, it)| self.draft(at, it)));
        let commands = Vec::from_iter(drafts.iter().map(|it| Command::AddPiece(fence, it.piece)));
        let note = |it: PieceDraft| Note::Piece(fence.circuit.place, it.into());
        self.drafts
            .save(drafts.into_iter().map(note).collect())
            .await;
        let count = first + commands.len();
        commit_all(&self.tenure.node.client, commands).await?;
        let places = self
            .find_in(fence.circuit.place, |it| {
                Some(it.pieces().get(..count)?.to_vec())
            })
            .await;
        self.added.send_modify(|it| it.places = places);
        Ok(())
    }

    /// Waits for the piece with this `number` to finish, and reads its result. It has no end if it came too late.
    pub async fn end(self: Arc<Self>, number: usize) -> anyhow::Result<Option<End>> {
        let is_known = |it: &Added| number < it.places.len() || it.is_closed;
        let place = self
            .added
            .subscribe()
            .wait_for(is_known)
            .await?
            .places
            .get(number)
            .copied();
        let Some(place) = place else { return Ok(None) };
        let ending = tokio::select! {
            biased;
            ending = self.find_in(place, |it| self.ending_of(it)) => ending,
            ending = self.ending_without_control(number, place) => ending,
        };
        Ok(Some(match ending {
            Ending::Final(_, files) | Ending::Stale(_, files) => {
                self.endings.lock().insert(number, ending);
                let read = self.tenure.insist(|| self.read(number, files));
                End::Result(
                    self.tenure
                        .unless_postponed(files.group, read)
                        .await?
                        .into(),
                )
            }
            Ending::Failed(reason) => {
                self.await_holders(place).await?;
                End::Failed(place, reason)
            }
            Ending::Imported(_) | Ending::Forgotten => unreachable!("control takes no such ending"),
        }))
    }

    /// Returns once no absent holder may have saved diffs of the piece at `place`, which has no owner to wait for them.
    async fn await_holders(&self, place: u32) -> anyhow::Result<()> {
        loop {
            let awaited = self.tenure.absences_of(self.id(place)).await?.all_awaited();
            if awaited.is_empty() {
                return Ok(());
            }
            self.tenure.postpone_if_due(awaited)?;
            sleep(LONGEST_POLL).await;
        }
    }

    /// That of a `piece`, which has failed if it is long overdue and has never had an owner.
    fn ending_of(&self, piece: Circuit) -> Option<Ending> {
        // Its ending raises its epoch too.
        (self.has_changed_owners).fetch_or(piece.epoch > FIRST_EPOCH + 1, Relaxed);
        let due_ms = self.tenure.due_ms().min(piece.due_ms?);
        let is_unowned = piece.epoch < FIRST_EPOCH && due_ms + UNOWNED_MS < self.tenure.now_ms();
        (piece.ending)
            .or_else(|| is_unowned.then(|| Ending::Failed("no node had the memory for it".into())))
    }

    /// The last result that an owner has saved of a piece, once it is too late to cut another from that. Control may yet
    /// accept a different one, so that must be [confirmed](Pieces::confirm).
    async fn ending_without_control(&self, number: usize, place: u32) -> Ending {
        loop {
            sleep(LONGEST_POLL).await;
            let is_due = self.timetable.lock().due_ms(number) <= self.tenure.now_ms();
            let group = self.groups.lock().get(&number).cloned();
            if let Some(group) = group.filter(|_| is_due && !self.is_wanted(self.count()))
                && let Ok(notes) = group.notes().await.map(Notes::from_iter)
                && let Some(saved) = notes
                    .circuits
                    .get(&place)
                    .and_then(|it| it.best)
                    .filter(|it| it.is_last)
            {
                let ending = Ending::Final(saved.cost, saved.files);
                self.assumed.lock().insert(place, ending.clone());
                return ending;
            }
        }
    }

    /// Whether it has gone by an ending that control may not have accepted.
    pub fn has_assumed(&self) -> bool {
        !self.assumed.lock().is_empty()
    }

    /// Waits for control's word on those. An owner that was cut off may have ended without some diffs of its piece, and
    /// the circuit must then be joined anew.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        let assumed = std::mem::take(&mut *self.assumed.lock());
        for (place, ending) in assumed {
            if self.find_in(place, |it| it.ending).await != ending {
                return Err(Refusal::Superseded);
            }
        }
        Ok(())
    }

    async fn read(&self, number: usize, files: Stored) -> anyhow::Result<Outcome> {
        let known = self.groups.lock().get(&number).cloned();
        let group = match known {
            Some(group) => group,
            None => FileGroup::locate(&self.tenure.node.client, files.group).await?,
        };
        read_outcome(&group, files).await
    }

    /// The checked best of the piece at `place` of the job, which has failed. It was searched by `recipe`. Replicas
    /// that are away are waited for until the circuit must be written, and a panic costs only this piece.
    pub async fn salvage(
        self: Arc<Self>,
        place: u32,
        recipe: Recipe,
    ) -> anyhow::Result<Option<Outcome>> {
        let salvage = async move {
            let (node, piece) = (&self.tenure.node, self.find_in(place, Some).await);
            let salvage = Salvage {
                client: &node.client,
                capacity: &node.capacity,
                buffers: &node.buffers(false)?,
                libraries: &self.tenure.job.libraries,
                recipe,
                path: node.folder.join("piece.qasm"),
            };
            loop {
                let outcome = salvage.outcome(place, &piece).await;
                let may_pass = |it: &anyhow::Error| {
                    it.downcast_ref().is_some_and(|it| !Error::is_permanent(it))
                };
                let writing = Duration::from_millis(self.timetable.lock().needs.writing_ms);
                if !outcome.as_ref().is_err_and(may_pass) || self.tenure.time_left() <= writing {
                    return outcome;
                }
                sleep(RETRY).await;
            }
        };
        let mut task = JoinSet::from_iter([salvage]);
        task.join_next().await.expect("there is one")?
    }

    /// Brings them forward whenever the whole circuit is.
    pub async fn follow_deadline(self: Arc<Self>) {
        loop {
            sleep(RETRY).await;
            let (old, due_ms) = (*self.timetable.lock(), self.tenure.due_ms());
            if due_ms == old.due_ms {
                continue;
            }
            let timetable = Timetable::new(old.needs, self.tenure.now_ms(), due_ms);
            *self.timetable.lock() = timetable;
            let (mut told, control) = (0, self.tenure.node.client.control());
            // One may be on its way with the old time.
            while self.tenure.due_ms() == due_ms {
                let places = self.places();
                let due = |it| Command::Due(self.id(places[it]), timetable.due_ms(it));
                let commands = Vec::from_iter((told..places.len()).map(due));
                if !commands.is_empty() && control.propose(commands).await.is_ok() {
                    told = places.len();
                }
                sleep(RETRY).await;
            }
        }
    }

    /// Tells control of what they have reported together, for ever. `bound` makes of their gain a cost that the
    /// result will not exceed. `reported` gets each before control does, and the `trail` the way to it.
    pub async fn report_gains(
        self: Arc<Self>,
        bound: impl Fn(Cost) -> Option<Cost>,
        (reported, job_circuits): (Arc<Mutex<Option<Cost>>>, u32),
        mut trail: Trail,
    ) {
        let mut known = Vec::<Circuit>::new();
        loop {
            let places = self.places();
            sleep(
                REPORT_GAP[0] + REPORT_GAP[1] * places.len() as u32 + REPORT_GAP[2] * job_circuits,
            )
            .await;
            known.resize_with(places.len(), Circuit::default);
            for (circuit, &place) in known.iter_mut().zip(&places) {
                if circuit.ending.is_none() {
                    *circuit = self.find_in(place, Some).await;
                }
            }
            let gain = known
                .iter()
                .filter_map(|it| Some(it.first_cost()? - it.cost()?))
                .sum();
            let Some(cost) = bound(gain).filter(|&cost| reported.lock().is_none_or(|it| cost < it))
            else {
                continue;
            };
            let _tried_again_with_the_next = trail.extend(&places, &known).await;
            *reported.lock() = Some(cost);
            let best = Best {
                cost,
                rounds: 0,
                picks: Vec::new(),
                steps: known
                    .iter()
                    .flat_map(|it| &it.best)
                    .map(|it| it.steps)
                    .sum(),
            };
            let _the_next_orders_tell = commit(
                &self.tenure.node.client,
                Command::Improve(self.tenure.fence, best),
            )
            .await;
        }
    }
}
