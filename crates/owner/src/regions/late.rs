//! Carries gain that a group has saved beyond its pick into the round that has left it.
//!
//! A coordinator [halts](super::gather) a region before its pick, so this is for moves: a group that is
//! out of reach cannot be halted, and may come back with more than its mover has seen.
//!
//! The new regions have the gates of the picks under other IDs. But on each wire they keep their order,
//! so a gate is known on both sides by its first wire and its number among such gates. A late diff
//! is placed again in the region that has its gates, and weighed like any other. If that region has been
//! left too, the diff is placed again in the same way, round by round. Every coordinator
//! does this in its turn, from the groups alone, and all come to the same diffs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use regraft_circuit::{Circuit, Gate, Kind};
use regraft_diff::{DiffId, GateId, Placed, Rank, root_id};
use regraft_job::{Round, RoundId};
use regraft_node::{Client, GroupHandle, GroupSpec, NodeName};
use regraft_rules::Library;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::task::block_in_place;
use regraft_runtime::time::Instant;
use regraft_store::{Batch, GroupId, Record, Wire, better};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::sleep;

use super::calls::{ASK_LATE_GAIN, Pick};
use super::site::PROBE;
use super::{Site, fetch_root};

/// The old regions are looked at after each of these pauses. Workers save for 30 s after a round.
const PAUSES_MS: [u64; 10] = [50, 200, 250, 500, 1_000, 2_000, 4_000, 8_000, 8_000, 8_000];
/// They begin anew after this pause while a region is away, and after the second if its gain was not carried.
const RETRIES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
/// What each live coordinator that comes earlier is given, once there is late gain.
const SENIORS_TURN: Duration = Duration::from_secs(8);
const REGIONS_AT_ONCE: usize = 8;
/// The most of one region's late gain that is carried.
const MAX_DIFFS: usize = 200_000;
const MAX_WEIGHT: usize = 128 << 20;
const PATIENCE: Duration = Duration::from_secs(10);

/// A gate's first wire, and how many gates before it have the same.
type Spot = (u32, u32);

/// For each wire that is the first of some gates: how many those are.
type Counts = Vec<(u32, u32)>;

fn counts_of(circuit: &Circuit) -> Counts {
    let mut counts = vec![0; circuit.wires as usize];
    let gates = (circuit.gates.iter()).filter(|gate| gate.op.kind != Kind::PLACEHOLDER);
    gates.for_each(|gate| counts[wire_of(gate) as usize] += 1);
    (0..).zip(counts).filter(|&(_, count)| count > 0).collect()
}

fn wire_of(gate: &Gate) -> u32 {
    gate.wires()[0]
}

fn spent_by(diffs: &[Placed]) -> impl Iterator<Item = GateId> {
    diffs.iter().flat_map(|it| it.diff.spent().copied())
}

/// What a replica's best has beyond a pick.
#[derive(Serialize, Deserialize)]
pub(super) struct LateGain {
    best: Option<Rank>,
    /// Those of the pick.
    counts: Counts,
    /// The gates of the pick that the diffs consume, or that were asked for. A placeholder has no spot.
    spots: Vec<(GateId, Option<Spot>)>,
    /// The diffs, parents first, after their rewrites.
    batches: Vec<Batch>,
}

impl Wire for LateGain {}

/// What the replica of `group` on `node` has gained since `pick`, if it answers and holds that.
async fn ask_late_gain(
    client: &Client,
    node: &NodeName,
    group: GroupId,
    pick: &Pick,
) -> Option<LateGain> {
    let request = [ASK_LATE_GAIN, &pick.to_bytes()].concat();
    let reply = client
        .call_service(node, group, request.into())
        .await
        .ok()?;
    block_in_place(|| LateGain::from_bytes(&reply)).ok()
}

/// The same from the first replica of `group` that gives it.
async fn ask_any(client: &Client, group: &GroupSpec, pick: Pick) -> anyhow::Result<LateGain> {
    for node in &group.replicas {
        if let Some(late) = ask_late_gain(client, node, group.id, &pick).await {
            return Ok(late);
        }
    }
    bail!("no replica of {} has its pick", group.id)
}

/// The diffs of `batches`.
fn diffs_of(batches: Vec<Batch>) -> Vec<Placed> {
    let (mut rewrites, mut diffs) = (HashMap::default(), Vec::new());
    for record in batches.into_iter().flat_map(|batch| batch.records) {
        match record {
            Record::Rewrite(rewrite) => drop(rewrites.insert(rewrite.id(), rewrite)),
            Record::Diff(diff) => {
                let rewrite = rewrites.get(&diff.rewrite).cloned();
                diffs.extend(rewrite.map(|it| Placed::new(it, diff.consumed, diff.placeholders)));
            }
            _ => {}
        }
    }
    diffs
}

impl LateGain {
    /// It blocks.
    pub fn read(group: &GroupHandle, Pick(pick, wanted): Pick) -> Option<Self> {
        let read = group.with(|replica| Ok((replica.best(), replica.beyond(pick, MAX_DIFFS)?)));
        let (best, (picked, diffs)) = read.ok().and_then(|(best, it)| Some((best, it?)))?;
        let spent = HashSet::<GateId>::from_iter(spent_by(&diffs).chain(wanted));
        let (mut counts, mut spots) = (vec![0; picked.circuit.wires as usize], Vec::new());
        for (gate, id) in picked.circuit.gates.iter().zip(picked.ids) {
            let spot = (gate.op.kind != Kind::PLACEHOLDER).then(|| {
                let count = &mut counts[wire_of(gate) as usize];
                (wire_of(gate), std::mem::replace(count, *count + 1))
            });
            spots.extend(spent.contains(&id).then_some((id, spot)));
        }
        let (mut batches, mut weight) = (Batch::of_diffs(&diffs, |_| false), 0);
        batches.retain(|batch| {
            weight += batch.weight();
            weight <= MAX_WEIGHT
        });
        Some(Self {
            best,
            counts: counts_of(&picked.circuit),
            spots,
            batches,
        })
    }
}

/// What went into a cut, and what came out.
struct Cutting {
    /// For each old region that was cut: how many gates the earlier ones have on each of its wires.
    offsets: Vec<Option<HashMap<u32, u32>>>,
    /// The root of each new region, with its place in the round.
    roots: Vec<(usize, Arc<Circuit>)>,
}

impl Cutting {
    /// It has no roots yet.
    fn of_counts(regions: impl Iterator<Item = Option<Counts>>) -> Self {
        let mut totals = HashMap::<u32, u32>::default();
        let mut offset = |(wire, count)| {
            let total = totals.entry(wire).or_default();
            (wire, std::mem::replace(total, total.saturating_add(count)))
        };
        let offsets = regions.map(|counts| Some(counts?.into_iter().map(&mut offset).collect()));
        Self {
            offsets: offsets.collect(),
            roots: Vec::new(),
        }
    }
}

/// Where the gates of the picks are in the new round.
struct Whereabouts {
    offsets: Vec<Option<HashMap<u32, u32>>>,
    /// By wire: the place of each gate's region, and its index in that root.
    gates: HashMap<u32, Vec<(u32, u32)>>,
    root_ids: HashMap<u32, DiffId>,
}

impl Whereabouts {
    fn new(Cutting { offsets, roots }: Cutting, library: &Library) -> Self {
        let (mut gates, mut root_ids) = (HashMap::<u32, Vec<_>>::default(), HashMap::default());
        for (place, root) in roots {
            root_ids.insert(place as u32, root_id(&root, library.id()));
            for (gate, index) in root.gates.iter().zip(0..) {
                gates
                    .entry(wire_of(gate))
                    .or_default()
                    .push((place as u32, index));
            }
        }
        Self {
            offsets,
            gates,
            root_ids,
        }
    }

    fn find(&self, old: usize, (wire, number): Spot) -> Option<(u32, GateId)> {
        let number = self.offsets[old]
            .as_ref()?
            .get(&wire)?
            .checked_add(number)?;
        let &(place, index) = self.gates.get(&wire)?.get(number as usize)?;
        let diff = self.root_ids[&place];
        Some((place, GateId { diff, index }))
    }

    /// Late `diffs` of the region at `old`, whose gates have these `spots` in its pick. They are placed anew,
    /// by the place of their new region.
    fn transplant(
        &self,
        old: usize,
        spots: Vec<(GateId, Option<Spot>)>,
        diffs: Vec<Placed>,
    ) -> HashMap<u32, Vec<Placed>> {
        let spots = HashMap::<GateId, Option<Spot>>::from_iter(spots);
        let mut moved = HashMap::<DiffId, (u32, DiffId)>::default();
        let mut all = HashMap::<u32, Vec<Placed>>::default();
        for Placed { id, diff, rewrite } in diffs {
            let mut region = None;
            let mut rename = |gate: &GateId| {
                let (place, gate) = match spots.get(gate) {
                    Some(&spot) => self.find(old, spot?)?,
                    None => {
                        let &(place, diff) = moved.get(&gate.diff)?;
                        (place, GateId { diff, ..*gate })
                    }
                };
                (*region.get_or_insert(place) == place).then_some(gate)
            };
            let consumed: Option<_> = diff.consumed.iter().map(&mut rename).collect();
            // The cut has dropped the pick's own placeholders.
            let kept = (diff.placeholders.iter()).filter(|it| !spots.contains_key(it));
            let placeholders: Option<_> = kept.map(&mut rename).collect();
            if let (Some(consumed), Some(placeholders), Some(place)) =
                (consumed, placeholders, region)
            {
                let placed = Placed::new(rewrite, consumed, placeholders);
                moved.insert(id, (place, placed.id));
                all.entry(place).or_default().push(placed);
            }
        }
        all
    }
}

/// The [`Whereabouts`] of each round that has been retraced.
type Retraced = Mutex<HashMap<RoundId, Whereabouts>>;

/// A region that a round has left.
struct Left {
    place: usize,
    spec: GroupSpec,
    pick: Option<Rank>,
    /// The best whose gain has been carried, and the new diffs that have been saved for that.
    carried: Option<Rank>,
    sent: HashSet<(GroupId, DiffId)>,
}

impl Site {
    /// Carries on the late gain of the groups that `round` has left, for a while or until they are back.
    /// The coordinators of the first `seniors` nodes of the circuit's own group come first.
    pub async fn carry_late_gain(self, round: Round, seniors: usize) {
        let (client, home) = (self.client.with_patience(PATIENCE), round.home.spec.id);
        let (site, id) = (Self { client, ..self }, round.id());
        let Some(old) = site.feed.course(home).rounds.before(&round) else {
            return;
        };
        let is_left = |spec: &GroupSpec| round.regions().all(|(new, _)| new.id != spec.id);
        let left = old.iter().zip(&round.picks).enumerate();
        let left = left.filter(|(_, (spec, _))| is_left(spec));
        let regions = Vec::from_iter(left.map(|(place, (spec, &pick))| Left {
            place,
            spec: spec.clone(),
            pick,
            carried: pick,
            sent: HashSet::default(),
        }));
        let retraced = Retraced::default();
        let seniors = &round.home.spec.replicas[..seniors];
        let (hasty, turns) = (
            site.client.with_patience(PROBE),
            Semaphore::new(REGIONS_AT_ONCE),
        );
        let watch = async |mut left: Left| {
            let (mut pauses, mut noticed) = (PAUSES_MS.into_iter(), None);
            while let Some(pause_ms) = pauses.next() {
                sleep(Duration::from_millis(pause_ms)).await;
                let course = site.feed.course(home);
                let path = course.rounds.current_path();
                if course.has_ended || path.is_some_and(|path| path.iter().all(|it| it.0 != id)) {
                    return;
                }
                let read = hasty.read_best(&left.spec, left.carried).await.ok();
                let mut retry = read.is_none_or(|it| it.stale).then_some(RETRIES.0);
                if let Some(best) = read.map(|it| it.rank).filter(|&it| it != left.carried) {
                    let alive = site.count_alive(seniors, &round.home.spec).await as u32;
                    if noticed.get_or_insert_with(Instant::now).elapsed() < SENIORS_TURN * alive {
                        retry = Some(RETRIES.0);
                    } else {
                        let _turn = turns.acquire().await;
                        match site.carry((&mut left, best), &round, &retraced).await {
                            Ok(()) => noticed = None,
                            Err(cause) => {
                                let group = left.spec.id;
                                tracing::debug!(%cause, "cannot carry the late gain of {group} yet");
                                retry = Some(RETRIES.1);
                            }
                        }
                    }
                }
                if let Some(retry) =
                    retry.filter(|_| site.feed.clock.now_ms() < round.plan.end_ms())
                {
                    sleep(retry).await;
                    pauses = PAUSES_MS.into_iter();
                }
            }
        };
        join_all(Vec::from_iter(regions.into_iter().map(watch))).await;
    }

    /// Reads what went into the cut of the `old` regions, and what came out as `round`.
    async fn retrace(&self, old: &[GroupSpec], round: &Round) -> anyhow::Result<Cutting> {
        let counts = Vec::from_iter(
            old.iter()
                .zip(&round.picks)
                .map(|(spec, &pick)| async move {
                    if round.regions().any(|(new, _)| new.id == spec.id) {
                        return Ok(None);
                    }
                    let late = ask_any(&self.client, spec, Pick(pick, Vec::new())).await;
                    late.map(|late| Some(late.counts))
                }),
        );
        let counts: Vec<_> = stream::iter(counts)
            .buffered(REGIONS_AT_ONCE)
            .try_collect()
            .await?;
        let fresh = round.regions().filter(|(spec, _)| !old.contains(spec));
        let _room = self.borrow(fresh.map(|(_, cost)| cost.gates as u64).sum())?;
        let new = round.regions().map(|(spec, _)| spec.clone()).enumerate();
        let roots = Vec::from_iter(new.filter(|(_, spec)| !old.contains(spec)).map(
            |(place, spec)| fetch_root(self.client.clone(), spec).map_ok(move |root| (place, root)),
        ));
        Ok(Cutting {
            roots: stream::iter(roots)
                .buffered(REGIONS_AT_ONCE)
                .try_collect()
                .await?,
            ..Cutting::of_counts(counts.into_iter())
        })
    }

    /// Places the `late` diffs of the `group` that the round `first` has left in the regions of the current one.
    async fn bring_forward(
        &self,
        (group, late): (&GroupSpec, LateGain),
        first: &Round,
        retraced: &Retraced,
    ) -> anyhow::Result<HashMap<GroupSpec, Vec<Placed>>> {
        let (rounds, first) = (self.feed.course(first.home.spec.id).rounds, first.id());
        let path = rounds.current_path().unwrap_or_default();
        let start = (path.iter().position(|(id, _)| *id == first)).context("its round has lost")?;
        let mut spots = Some(late.spots);
        let mut all =
            HashMap::from_iter([(group.clone(), block_in_place(|| diffs_of(late.batches)))]);
        for (id, round) in &path[start..] {
            let old = rounds.before(round).expect("it is on a path");
            for (place, spec) in old.iter().enumerate() {
                let is_left = round.regions().all(|(new, _)| new != spec);
                let Some(diffs) = is_left.then(|| all.remove(spec)).flatten() else {
                    continue;
                };
                let spots = match spots.take() {
                    Some(spots) => spots,
                    None => {
                        let pick = Pick(round.picks[place], spent_by(&diffs).collect());
                        ask_any(&self.client, spec, pick).await?.spots
                    }
                };
                let mut retraced = retraced.lock().await;
                if !retraced.contains_key(id) {
                    let cutting = self.retrace(&old, round).await?;
                    retraced.insert(
                        *id,
                        block_in_place(|| Whereabouts::new(cutting, &self.library)),
                    );
                }
                for (new, diffs) in block_in_place(|| retraced[id].transplant(place, spots, diffs))
                {
                    let spec = round.part.circuits[new as usize].spec.clone();
                    all.entry(spec).or_default().extend(diffs);
                }
            }
        }
        Ok(all)
    }

    /// Carries what `left` has gained up to its `best`, at least.
    async fn carry(
        &self,
        (left, best): (&mut Left, Option<Rank>),
        round: &Round,
        retraced: &Retraced,
    ) -> anyhow::Result<()> {
        let pick = Pick(left.pick, Vec::new());
        for node in left.spec.replicas.iter() {
            if better(best, left.carried) == left.carried {
                break;
            }
            let Some(late) = ask_late_gain(&self.client, node, left.spec.id, &pick).await else {
                continue;
            };
            let shown = late.best;
            tracing::debug!(from = left.place, pick = ?left.pick.map(|it| it.cost), best = ?shown.map(|it| it.cost), "a region has late gain");
            for (spec, mut diffs) in self
                .bring_forward((&left.spec, late), round, retraced)
                .await?
            {
                diffs.retain(|placed| !left.sent.contains(&(spec.id, placed.id)));
                for batch in Batch::of_diffs(&diffs, |_| false) {
                    self.client.save(&spec, batch).await?;
                }
                let gain: i64 = (diffs
                    .iter()
                    .map(|it| it.rewrite.gain(self.library.gate_set()).two_qubit))
                .sum();
                tracing::debug!(from = left.place, to = %spec.id, gain, "late gain is carried");
                left.sent
                    .extend(diffs.iter().map(|placed| (spec.id, placed.id)));
            }
            left.carried = better(left.carried, shown);
        }
        let is_carried = better(best, left.carried) == left.carried;
        ensure!(is_carried, "no replica sends it");
        Ok(())
    }
}
