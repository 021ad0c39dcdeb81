//! An owner's checked copy of a circuit's regions, and the check of each change of rounds.

use std::ops::Range;
use std::sync::{Arc, LazyLock, OnceLock};

use anyhow::Context;
use rayon::prelude::*;
use regraft_check::{DiffIx, Ledger, MemoryShelf, Numbered, Spill, Spliced};
use regraft_circuit::{Circuit, Cost};
use regraft_control::{Pick, Round};
use regraft_diff::{DepthBound, Rank};
use regraft_job::Follower;
use regraft_node::GroupSpec;
use regraft_runtime::sync::Mutex;
use regraft_runtime::thread::Pool;
use regraft_store::GroupId;

use crate::checked::CheckedCircuit;
use crate::original::Original;
use crate::proof_writer::ProofWriter;

#[expect(
    clippy::disallowed_types,
    reason = "no holder waits for anything but a core"
)]
type RwLock<T> = parking_lot::RwLock<T>;
type MakeFollower = Box<dyn FnOnce() -> RwLock<Follower> + Send>;

/// Where checked records wait, for all the circuits of one process.
#[derive(Clone)]
pub struct Buffers {
    /// Takes the ledgers' entries that do not stay in memory.
    pub spill: Arc<Spill>,
    /// How much of one circuit's rewrites may wait to be written.
    pub waiting_bytes: usize,
    /// Whether rewrites will be wanted again once they are in their proofs.
    pub keeps_steps: bool,
}

/// One group's part of a circuit: all of it, unless the circuit is cut.
pub struct Region {
    /// Unknown until it is saved.
    pub spec: OnceLock<GroupSpec>,
    /// Its gates before any diff, numbered as in the proof.
    pub root: Numbered,
    pub(crate) root_cost: Cost,
    /// Its share of the bound on depth.
    pub(crate) depth: Option<DepthBound>,
    /// Made when it is first needed. That of a whole circuit which is cut at once never is.
    pub follower: LazyLock<RwLock<Follower>, MakeFollower>,
    /// The follower's best, its cost, and whether it has pages ahead, which can be read while it is busy.
    reached: Mutex<(Option<Rank>, Cost, bool)>,
}

impl Region {
    /// At its bare `root`.
    pub fn new(
        spec: Option<GroupSpec>,
        (root, depth): (Numbered, Option<DepthBound>),
        original: &Original,
        buffers: &Buffers,
    ) -> Arc<Self> {
        let (checker, coupling) = (original.checker.clone(), original.coupling.clone());
        let cost = checker.library().gate_set().cost_of(root.circuit());
        let (circuit, spill, keeps_steps) = (
            root.circuit().clone(),
            buffers.spill.clone(),
            buffers.keeps_steps,
        );
        let follower = move || {
            let ledger = Ledger::new(checker, circuit, coupling, MemoryShelf::spilling(spill));
            RwLock::new(Follower::of(ledger, keeps_steps))
        };
        Arc::new(Self {
            spec: spec.map_or_else(OnceLock::new, OnceLock::from),
            root,
            root_cost: cost,
            depth,
            follower: LazyLock::new(Box::new(follower)),
            reached: Mutex::new((None, cost, false)),
        })
    }

    /// The group, which must be known.
    pub fn spec(&self) -> &GroupSpec {
        self.spec.get().expect("the region is saved")
    }

    /// The ID of the group, if that is known.
    pub fn group(&self) -> Option<GroupId> {
        self.spec.get().map(|spec| spec.id)
    }

    /// The two-qubit gates that `selection` removes.
    pub fn gain_at(&self, selection: Option<Rank>) -> i64 {
        selection.map_or(0, |it| (self.root_cost - it.cost).two_qubit)
    }

    /// The checked best, or `None` at the bare root.
    pub fn best(&self) -> Option<Rank> {
        self.reached.lock().0
    }

    /// The cost of the checked best.
    pub fn cost(&self) -> Cost {
        self.reached.lock().1
    }

    pub(crate) fn has_pages_ahead(&self) -> bool {
        self.reached.lock().2
    }

    /// Lets `work` move the follower.
    pub fn update<T>(&self, work: impl FnOnce(&mut Follower) -> T) -> T {
        let mut follower = self.follower.write();
        let outcome = work(&mut follower);
        *self.reached.lock() = (follower.best(), follower.cost(), follower.has_pages_ahead());
        outcome
    }
}

/// The diffs of a region's pick, in order, each with the proof's number for the first gate that it makes.
pub(crate) type PickedDiffs = Arc<[(DiffIx, u32)]>;

/// Appends the diffs of each region's pick to `spliced`, and returns the graphs that they lead to.
fn retire(
    regions: &[Arc<Region>],
    picks: &[Option<Rank>],
    (proof_writer, spliced): (&ProofWriter, &mut Spliced),
) -> anyhow::Result<(Vec<Numbered>, Vec<PickedDiffs>)> {
    let mut diffs = vec![PickedDiffs::default(); regions.len()];
    let mut results: Vec<_> = regions.iter().map(|region| region.root.clone()).collect();
    let changed = Vec::from_iter((0..regions.len()).filter(|&place| picks[place].is_some()));
    // A few at a time, since the graph of a pick may be a copy.
    for places in changed.chunks(Pool::shared().threads()) {
        let guards = Vec::from_iter(places.iter().map(|&place| regions[place].follower.read()));
        let mut placed = Vec::new();
        for (&place, follower) in places.iter().zip(&guards) {
            let (ledger, chosen) = (follower.ledger(), follower.chosen_at(picks[place])?);
            let numbering = proof_writer.place((&regions[place].root, ledger, &chosen), spliced)?;
            diffs[place] = (chosen.diffs().map(|it| (it, numbering.first_of(it)))).collect();
            placed.push((numbering, ledger, chosen));
        }
        let graphs = (placed.into_par_iter())
            .map(|(numbering, ledger, chosen)| numbering.result(ledger, &chosen));
        for (&place, graph) in places.iter().zip(graphs.collect::<Vec<_>>()) {
            results[place] = graph;
        }
    }
    Ok((results, diffs))
}

/// Regions that, one after another, equal the input.
pub struct Line {
    /// The number of the round that has made them. Before the first, the input is the only region.
    pub rounds: u32,
    /// The diffs that lead from the input to their roots, if there has been a round.
    spliced: Option<Spliced>,
    /// The groups that those diffs are from, each with its two-qubit gain.
    picked: Vec<(Option<GroupId>, i64)>,
    /// What that round has picked of each region that it has ended.
    pub(crate) picked_diffs: Vec<PickedDiffs>,
    /// In their order.
    pub regions: Vec<Arc<Region>>,
}

impl Line {
    /// The input as one region.
    pub fn whole(spec: Option<GroupSpec>, original: &Original, buffers: &Buffers) -> Self {
        let root = (Numbered::input(original.searched()), original.depth.clone());
        Self {
            rounds: 0,
            spliced: None,
            picked: Vec::new(),
            picked_diffs: Vec::new(),
            regions: vec![Region::new(spec, root, original, buffers)],
        }
    }

    /// The line of a first round that leaves the input whole.
    pub fn uncut(&self) -> Self {
        Self {
            rounds: 1,
            spliced: None,
            picked: Vec::new(),
            picked_diffs: Vec::new(),
            regions: self.regions.clone(),
        }
    }

    /// The same as the line of the round with this `number`, which need not follow its parent at once.
    pub(crate) fn of_round(mut self, number: u32) -> Self {
        self.rounds = number;
        self
    }

    /// Whether its only region is the input.
    pub fn is_uncut(&self) -> bool {
        self.spliced.is_none()
    }

    /// The cost of its regions' checked bests together.
    pub fn cost(&self) -> Cost {
        self.regions.iter().map(|region| region.cost()).sum()
    }

    /// Each group that has a part in its graph, with the two-qubit gain of that part.
    pub fn gains(&self) -> impl Iterator<Item = (Option<GroupId>, i64)> {
        let own = (self.regions.iter()).map(|it| (it.group(), it.gain_at(it.best())));
        self.picked.iter().copied().chain(own)
    }

    /// The most gates in the root of any region.
    pub fn largest_root(&self) -> usize {
        let gates = self.regions.iter().map(|it| it.root.circuit().gates.len());
        gates.max().unwrap_or(0)
    }

    /// A copy of the diffs that lead to the regions' roots.
    pub fn spliced(&self, original: &Original) -> Spliced {
        let gate_set = original.checker.library().gate_set();
        (self.spliced.clone()).unwrap_or_else(|| Spliced::new(&original.circuit(), gate_set))
    }

    /// The places of the regions that end in `round`, which follows this line, and their picks.
    pub(crate) fn span_of(&self, round: &Round) -> anyhow::Result<(Range<usize>, Vec<Pick>)> {
        if self.rounds == 0 {
            return Ok((0..1, vec![None]));
        }
        let (groups, picks): (Vec<_>, Vec<_>) =
            round.old.iter().map(|&(it, pick)| (Some(it), pick)).unzip();
        let is_old =
            |some: &[Arc<Region>]| some.iter().map(|it| it.group()).eq(groups.iter().copied());
        let start = self.regions.windows(groups.len().max(1)).position(is_old);
        let start = start.context("a round does not fit the one before it")?;
        Ok((start..start + picks.len(), picks))
    }

    /// The bounds of the `roots` that take the place of `span`. The other regions keep theirs.
    fn share_depth(
        &self,
        span: Range<usize>,
        roots: &[Numbered],
        original: &Original,
    ) -> Vec<Option<DepthBound>> {
        let old = self.regions[span.clone()]
            .iter()
            .filter_map(|it| it.depth.clone());
        let whole = match span.len() == self.regions.len() {
            true => original.depth.clone(),
            false => old.reduce(|all, next| all.joined(&next)),
        };
        let Some(whole) = whole else {
            return vec![None; roots.len()];
        };
        let roots = Vec::from_iter(roots.iter().map(Numbered::circuit));
        let shares = whole.split(&roots, original.checker.library());
        shares.into_iter().map(Some).collect()
    }

    /// The line after one more round. The regions in `span` end at their `picks`, which they must have
    /// reached, and `cut` makes new roots of what they have become. It is not trusted. The new regions
    /// have no groups yet.
    pub fn next(
        &self,
        (span, picks): (Range<usize>, &[Pick]),
        cut: impl FnOnce(&[&Arc<Circuit>]) -> Vec<Arc<Circuit>>,
        checked: &CheckedCircuit,
    ) -> anyhow::Result<Self> {
        let (original, old) = (checked.original(), &self.regions[span.clone()]);
        let (mut spliced, mut picked) = (self.spliced(original), self.picked.clone());
        picked.extend(
            old.iter()
                .zip(picks)
                .map(|(it, &pick)| (it.group(), it.gain_at(pick))),
        );
        checked.proof_writer.expect_cuts();
        let (results, picked_diffs) = retire(old, picks, (&checked.proof_writer, &mut spliced))?;
        let roots = cut(&Vec::from_iter(results.iter().map(Numbered::circuit)));
        let roots = Numbered::recut(&results, roots)
            .context("a round's regions are not what its picks lead to")?;
        let depths = self.share_depth(span.clone(), &roots, original);
        let new: Vec<_> = (roots
            .into_par_iter()
            .zip(depths)
            .map(|root| Region::new(None, root, original, &checked.buffers)))
        .collect();
        let mut regions = self.regions.clone();
        regions.splice(span, new);
        Ok(Self {
            rounds: self.rounds + 1,
            spliced: Some(spliced),
            picked,
            picked_diffs,
            regions,
        })
    }
}
