//! Stands in for an owner that gives no result: it has not begun, is dead, or cannot save.
//!
//! The client then follows the circuit's groups itself, as far as they answer. If they give nothing, it carries what
//! `--from` has. At worst the result is the input, and the pair that it replaces is [kept](crate::uncarried).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use futures_util::FutureExt;
use futures_util::future::{join_all, select_ok};
use regraft_circuit::Cost;
use regraft_control::{Best, Round, Seating};
use regraft_job::stored::InputManifest;
use regraft_node::{Client, GroupSpec};
use regraft_owner::blocking::work_on;
use regraft_owner::carrying::{batches_of, take_batch};
use regraft_owner::huge::MAX_WHOLE_GATES;
use regraft_owner::{
    CheckedCircuit, ChosenLayout, Figures, Following, Limit, Pair, Placing, Precedent, Recipe,
    Room, attachments_of, lower_after, read_whole,
};
use regraft_report::{Part, StopReason};
use regraft_rules::LibraryId;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::thread::Pool;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use super::recording::{Draft, Record};
use super::{Collector, Downloaded};
use crate::destination::{Destination, Verdict};
use crate::inputs::InputFile;
use crate::memory::Turn;
use crate::remote::GateCount;
use crate::remote::best::circuit_of;
use crate::remote::shown::Shown;
use crate::source::Source;

/// How long the first answer of a group is waited for.
const GREETING: Duration = Duration::from_millis(300);
/// A longer text is not held without a turn, but read again.
const WAITING_TEXT_BYTES: usize = 256 << 10;

/// A circuit in this client's memory, with the best that it has checked.
pub(in crate::remote) struct StandIn {
    client: Client,
    /// The hash of the text that it has read.
    text: [u8; 32],
    checked: Arc<CheckedCircuit>,
    following: Following,
    destination: Arc<Destination>,
    /// Another copy, with what this client has carried itself, and the two-qubit gain of that.
    carried: OnceLock<(Arc<CheckedCircuit>, i64)>,
    is_answered: AtomicBool,
    /// Whether it has the layout that its groups have.
    can_follow: bool,
    _room: (OwnedSemaphorePermit, Turn),
}

/// The result of a stand-in, which waits beside its place.
pub(in crate::remote) struct Made {
    pub pair: Pair,
    pub record: Record,
    stand_in: StandIn,
}

impl Made {
    /// See [`StandIn::has_found_gain`].
    pub fn has_found_gain(&self) -> bool {
        self.stand_in.has_found_gain()
    }
}

/// The way to what has been found for a circuit.
pub(in crate::remote) struct Search<'a> {
    /// By control's last word. Without any, only a group from before any cut can be followed.
    pub rounds: &'a [Round],
    /// A reported best to go by way of.
    pub best: Option<&'a Best>,
    /// Groups of this circuit, for which control need not be asked.
    pub groups: &'a [Seating],
}

/// A request tries one replica after another, and there is no time for that if several are silent.
/// Tells whether any has answered.
async fn favour_the_quickest(client: &Client, group: &GroupSpec) -> bool {
    let GroupSpec { id, replicas } = &client.current(group);
    let ask =
        |(seat, node)| async move { client.group_status(node, *id).await.map(|_| seat) }.boxed();
    if !replicas.is_empty()
        && let Ok(Ok((seat, _))) =
            timeout(GREETING, select_ok(replicas.iter().enumerate().map(ask))).await
    {
        client.favour_one_of(group, &[seat]);
        return true;
    }
    false
}

impl StandIn {
    /// See [`Following::in_haste`].
    pub fn in_haste(self) -> Self {
        Self {
            following: self.following.in_haste(),
            ..self
        }
    }

    pub fn has_gained(&self) -> bool {
        self.checked.cost() < self.checked.input_cost
    }

    /// Whether it has any gain but what was carried.
    pub fn has_found_gain(&self) -> bool {
        self.following.has_found_gain() || self.has_gained() && !self.following.has_carried()
    }

    /// Whether the final result may be worse than the gain that it has found, unless that is on record. The selections
    /// that it follows are saved, so no final one is searched dearer. But one may be written dearer, or not at all.
    fn needs_a_record(&self) -> bool {
        let checked = &self.checked;
        let has_cut = checked.cost().two_qubit < checked.input_cost.two_qubit;
        self.has_found_gain() && !(has_cut && checked.original().is_written_as_searched())
    }

    /// Follows `checked` from now on.
    fn adopt(&mut self, checked: Arc<CheckedCircuit>, collector: &Collector) {
        let capacity = collector.resources.capacity.clone();
        self.following = Following::new(self.client.clone(), capacity, checked.clone());
        self.checked = checked;
    }

    /// Its part of the report, with these figures of its `own`, unless those of a `kept` pair have stayed.
    fn part(&self, own: Figures, kept: Option<Figures>, stopped: StopReason) -> Part {
        let mut circuit = self.checked.report(own, kept, stopped, true);
        Part {
            workers: self.following.settle(&mut circuit),
            circuit,
            timeline: Vec::new(),
            warnings: Vec::from_iter(self.checked.warning()),
        }
    }

    /// Whether any replica of its groups has answered.
    pub fn is_answered(&self) -> bool {
        self.is_answered.load(Relaxed)
    }

    /// Whether its result would be no worse than what is `shown`, as far as two-qubit gates go.
    pub async fn reaches(&self, shown: Shown, collector: &Arc<Collector>) -> bool {
        let checked = &self.checked;
        if shown.is_reached_by(Cost::new(checked.cost().two_qubit, 0)) {
            return true;
        }
        // It may be written in fewer than it is searched in.
        let checked = checked.clone();
        let best = collector.on_a_core(move |_| checked.appraise());
        matches!(best.await, Ok(Some(it)) if shown.is_reached_by(it.cost))
    }

    /// The way into `groups`, by their quickest replicas.
    async fn greet(&self, groups: &[Seating]) -> Following {
        let known: Arc<[_]> = groups.iter().filter_map(GroupSpec::of).collect();
        let greet = async |group| {
            let is_answered = favour_the_quickest(&self.client, group).await;
            self.is_answered.fetch_or(is_answered, Relaxed);
        };
        join_all(known.iter().map(greet)).await;
        self.following.clone().knowing(known)
    }

    /// Checks the way to the reported best, and no further.
    pub async fn follow_to_reported(
        &self,
        Search {
            rounds,
            best,
            groups,
        }: Search<'_>,
    ) {
        let way = best.and_then(|it| rounds.get(..it.rounds as usize));
        let Some(way) = way.filter(|_| self.can_follow) else {
            return;
        };
        let following = self.greet(groups).await;
        following.note_handover(way);
        let followed = following.replay(way, best).await;
        tracing::debug!(self.checked.name, ?followed, "stood in for its owner");
    }

    /// Checks the way to the best that is in reach. It may be dropped at any point, and called again.
    pub async fn follow(
        &self,
        Search {
            rounds,
            best,
            groups,
        }: Search<'_>,
    ) {
        if !self.can_follow {
            return;
        }
        if rounds.is_empty() {
            let own = groups.iter().find(|it| circuit_of(it).is_some());
            let Some(own) = own.and_then(GroupSpec::of) else {
                return;
            };
            self.checked.whole().spec.get_or_init(|| own);
        }
        let following = self.greet(groups).await;
        following.note_handover(rounds);
        let follow = async {
            following.replay(rounds, best).await?;
            following.glance_at_all().await;
            let _only_an_owner_needs_all = following.look_at_all().await;
            following.end_at(&[]).await
        };
        let followed = follow.await;
        tracing::debug!(self.checked.name, ?followed, "stood in for its owner");
    }
}

impl Collector {
    /// What a circuit's library follows: its owner's, if that is known, or else the proofs of `--from`.
    pub(super) fn precedent(&self, library: Option<LibraryId>) -> Precedent<'_, Source> {
        let proofs = self.sources.as_ref().map_or(&[][..], |it| &it.proofs);
        library.map_or(Precedent::Proofs(proofs), Precedent::Library)
    }

    /// Lowers the `input` whose text it can `read`, once there is room for it. It takes its owner's `library` and `layout`, if those are known.
    pub(in crate::remote) async fn stand_in<Text: Future<Output = anyhow::Result<Vec<u8>>>>(
        self: &Arc<Self>,
        input: InputFile,
        (recipe, library, layout): (Recipe, Option<LibraryId>, Option<ChosenLayout>),
        read: impl Fn() -> Text,
    ) -> anyhow::Result<StandIn> {
        self.paths(&input.name)?;
        // Only a circuit that is searched whole has rounds, and so a library.
        anyhow::ensure!(
            library.is_some() || input.gates <= MAX_WHOLE_GATES.max(recipe.max_whole()) as u64,
            "it is searched in pieces, and only control knows of those; fetch it once control answers"
        );
        let slot = self
            .stand_ins
            .clone()
            .acquire_many_owned(self.places())
            .await?;
        let (mut turn, text) = (self.turn(input.gates, 0).await?, read().await?);
        // A short text may stand for many gates.
        let (gates, mut text) = self.aside(move || (GateCount::of(&text), text)).await?;
        if gates > 2 * input.gates {
            let kept = Some(text).filter(|it| it.len() <= WAITING_TEXT_BYTES);
            drop(turn);
            turn = self.turn(gates, 0).await?;
            text = match kept {
                Some(text) => text,
                None => read().await?,
            };
        }
        let open = move |this: &Self| {
            let (has_layout, hash) = (layout.is_some(), blake3::hash(&text));
            let (checked, destination) = this.read((input, text), &recipe, (library, layout))?;
            let capacity = this.resources.capacity.clone();
            Ok(StandIn {
                client: this.client.clone(),
                text: hash.into(),
                can_follow: has_layout || checked.original().placement.is_none(),
                following: Following::new(this.client.clone(), capacity, checked.clone())
                    .observed_by(this.resources.headroom.clone()),
                checked,
                destination,
                carried: OnceLock::new(),
                is_answered: AtomicBool::new(false),
                _room: (slot, turn),
            })
        };
        self.on_a_core(open).await
    }

    /// Gives `stand_in` what `--from` has for it, unless its groups soon give gain. It may be dropped at any point.
    pub(in crate::remote) async fn carry_to(self: &Arc<Self>, stand_in: &StandIn) {
        let Some(sources) = self
            .sources
            .clone()
            .filter(|it| it.may_serve(&stand_in.destination))
        else {
            return;
        };
        sleep(GREETING).await;
        let (_turn, wish) = (sources.turns.acquire().await, Arc::new(()));
        if stand_in.has_gained() {
            return;
        }
        let (sources, resources, wished) = (
            sources.clone(),
            self.resources.clone(),
            Arc::downgrade(&wish),
        );
        let (name, destination) = (stand_in.checked.name.clone(), stand_in.destination.clone());
        let carry = move || {
            let is_wanted = || wished.strong_count() > 0;
            let carried = sources.carry(&destination, is_wanted).ok()??;
            let checked = CheckedCircuit::new(name, destination, &resources.buffers);
            for batch in batches_of(&carried) {
                resources.headroom.admit_diffs().ok()?;
                is_wanted()
                    .then(|| take_batch(&checked, &checked.whole(), batch))?
                    .ok()?;
            }
            Some((Arc::new(checked), carried.gain.two_qubit))
        };
        if let Ok(Some(carried)) = spawn_blocking(carry).await {
            stand_in.carried.get_or_init(|| carried);
        }
    }

    /// Stages the best that `stand_in` has.
    pub(in crate::remote) async fn make(
        self: &Arc<Self>,
        mut stand_in: StandIn,
    ) -> anyhow::Result<Made> {
        let carried = stand_in.carried.take();
        if let Some((own, gain)) = carried.filter(|it| it.0.cost() < stand_in.checked.cost()) {
            stand_in.adopt(own, self);
            stand_in.following.note_carried(gain);
        }
        self.on_a_core(move |_| {
            let checked = &stand_in.checked;
            checked.turn_to_cheapest()?;
            let pair = match stand_in.needs_a_record() {
                true => checked.stage_copy()?,
                false => checked.stage_last()?,
            };
            let mut record = Record::without_gain(pair.figures.after.cost());
            if pair.figures.proof.diffs > 0 {
                let attachments = attachments_of(checked.original(), &pair.figures)?;
                let part = stand_in.part(pair.figures.clone(), None, StopReason::Fetched);
                record = Record::new(stand_in.text, &part, record.cost, attachments);
            }
            Ok(Made {
                pair,
                record,
                stand_in,
            })
        })
        .await
    }

    /// What to write in place of one that was `made` and could not be recorded: the `reported` best, or without any the
    /// input. It keeps one that needs no record, or that has not come by way of that best.
    pub(in crate::remote) async fn retreat(
        self: &Arc<Self>,
        mut made: Made,
        reported: Option<Best>,
    ) -> anyhow::Result<Made> {
        if !made.stand_in.needs_a_record() {
            return Ok(made);
        }
        self.on_a_core(move |this| {
            let stand_in = &mut made.stand_in;
            match &reported {
                Some(best) if stand_in.checked.turn_back_to(best).is_ok() => {}
                Some(_) => return Ok(made),
                None => {
                    let (name, target) =
                        (stand_in.checked.name.clone(), stand_in.destination.clone());
                    let input = CheckedCircuit::new(name, target, &this.resources.buffers);
                    stand_in.adopt(input.into(), this);
                }
            }
            drop(made.pair);
            let pair = made.stand_in.checked.stage_last()?;
            Ok(Made {
                record: Record::without_gain(pair.figures.after.cost()),
                pair,
                stand_in: made.stand_in,
            })
        })
        .await
    }

    /// [Makes](Collector::make) it as a stored result would come, so that it is checked as it is `wanted`. It is of this `input` and `recipe`.
    pub(in crate::remote) async fn draft(
        self: &Arc<Self>,
        stand_in: StandIn,
        (input, recipe): (InputManifest, Recipe),
    ) -> anyhow::Result<Draft<'_>> {
        let Made {
            pair,
            record,
            stand_in,
        } = self.make(stand_in).await?;
        let part = stand_in.part(pair.figures.clone(), None, StopReason::Fetched);
        let original = stand_in.checked.original();
        let (size, mut layout) = (Some(original.size as u64), None);
        if original.baseline.is_routed() {
            layout = work_on(original.size, || original.chosen_layout())?;
        }
        // Those that have slots may wait for its memory.
        drop(stand_in);
        let files = Downloaded {
            _slot: self.slot().await,
            part,
            input,
            recipe,
            size,
            proof_bytes: pair.figures.proof.bytes,
            staged: Some((pair.circuit, pair.proof)),
            earnings: None,
            layout,
            gain: pair.figures.gain,
            metered: self.meter.begin(),
        };
        Ok(Draft { files, record })
    }

    /// Writes a stale result, in place of the pair that has had the `earlier` verdict. See [`super::Wanted::shown`].
    pub(in crate::remote) async fn write(
        &self,
        Made { pair, stand_in, .. }: Made,
        stopped: StopReason,
        (earlier, shown): (Option<Verdict>, Shown),
    ) -> anyhow::Result<Part> {
        let (own, destination) = (pair.figures.clone(), stand_in.destination.clone());
        let library = self.libraries.get(destination.original.checker.library());
        library.circuits.fetch_add(1, Relaxed);
        destination.recall(earlier);
        if shown.may_beat(own.after.cost()) {
            destination.spare_cheaper();
        }
        let kept = self.resources.publish(destination, pair).await?;
        Ok(stand_in.part(own, kept, stopped))
    }

    fn read(
        &self,
        (input, text): (InputFile, Vec<u8>),
        recipe: &Recipe,
        (library, layout): (Option<LibraryId>, Option<ChosenLayout>),
    ) -> anyhow::Result<(Arc<CheckedCircuit>, Arc<Destination>)> {
        let InputFile { path, name, .. } = input;
        let placing = Placing {
            name: &name,
            limit: Limit::Time(Duration::ZERO),
            elapsed: Duration::ZERO,
            cores: 1.0,
            room: Room {
                spare_bytes: &|| self.resources.headroom.spare_bytes().unwrap_or(u64::MAX),
                sharers: Pool::shared().threads(),
            },
            stop: &AtomicBool::new(true),
            warn: &|it| tracing::warn!("{it}"),
        };
        let (precedent, terms) = (self.precedent(library), (recipe, &self.libraries));
        let placed = lower_after(&precedent, text, terms, read_whole).and_then(|mut it| {
            it.input.source = Some(path.clone());
            let warning = it.warning(&path.display().to_string(), recipe);
            warning.into_iter().for_each(placing.warn);
            match layout {
                Some(_) => it.place_as(recipe, layout),
                None => it.place(recipe, &placing),
            }
        });
        let original = placed.with_context(|| path.display().to_string())?;
        let destination = Arc::new(Destination::new(&self.resources, &name, original)?);
        let checked = CheckedCircuit::new(name, destination.clone(), &self.resources.buffers);
        Ok((checked.into(), destination))
    }
}
