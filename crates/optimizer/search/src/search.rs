//! The search of one tile, from the first pass to long walks.

mod expansion;
mod laps;
mod pace;
mod race;
mod regions;
mod scouting;
mod tidying;
mod trial;
mod walk;

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_anneal::Annealer;
use regraft_circuit::{Circuit, Cost, Coupling, DenseWires, Gate};
use regraft_diff::graph::Node;
use regraft_diff::spare::SURE_BYTES;
use regraft_diff::{Placed, Tile, Timing};
use regraft_rules::Library;
use regraft_scout::Scout;
use regraft_tile::budget::{Budget, Meter};
use regraft_tile::draft::Draft;
use regraft_tile::fused::Fused;
use regraft_tile::instances::Instances;
use regraft_tile::order::layout;
use regraft_tile::reuse::Placer;
use rustc_hash::FxHashSet;

use self::expansion::Expansions;
use self::laps::Laps;
use self::pace::Pace;
use self::race::Race;
use self::scouting::Scouting;
use self::tidying::Tidying;
pub(crate) use self::trial::Trial;
use crate::effort::Effort;
use crate::memory::Memory;
use crate::stages::{StageWork, Stages};

/// Until each gate has had this many tries, a win that removes no cost is published only with one
/// that builds on it.
const IDLE_WINS_AGE: f32 = 8.0;

/// A tile below this size is taken to have slowed until a round says otherwise. In a crowd it may
/// never have a second.
const SLOW_TILE_GATES: i64 = 30_000;

/// One thread's means of search.
pub struct Searcher {
    pub(crate) memory: Arc<Memory>,
    annealer: LazyCell<Annealer, Box<dyn FnOnce() -> Annealer + Send>>,
    pub(crate) scout: Scout,
    pub(crate) instances: Instances,
    fused: Fused,
    pub(crate) rng: SmallRng,
}

/// Diffs to publish, and the work done since the last harvest.
#[derive(Clone, Debug, Default)]
pub struct Harvest {
    /// Compatible with each other and with earlier harvests of the tile, parents first.
    pub diffs: Vec<Placed>,
    /// The cost that they remove.
    pub gain: Cost,
    /// The work done, in tries.
    pub tries: u64,
    /// How many rewrites were folded into another instead of becoming diffs of their own.
    pub folded: u64,
    /// How many wins placed a rewrite that was found somewhere else.
    pub reused: u64,
    /// What each stage has cost and gained.
    pub stages: Stages,
    /// What later leases on the circuit should start from.
    pub effort: Effort,
    /// Whether nothing is left to try in this tile.
    pub exhausted: bool,
}

/// A tile under search.
pub struct TileSearch {
    draft: Draft,
    effort: Effort,
    /// The tidying under way, if any.
    tidying: Option<Tidying>,
    has_had_first_pass: bool,
    /// Whether that has left its slow stages for later, since other tiles gain faster.
    has_given_way: bool,
    /// Whether a short search is nearly over, and the rest of it goes to gates without a cost.
    is_closing: bool,
    is_whole: bool,
    race: Option<Race>,
    laps: Option<Laps>,
    expansions: Option<Expansions>,
    pace: Pace,
    /// The tries that the tile has ahead of it, if the caller has ever said.
    time: Option<u64>,
    may_scout: bool,
    is_overdue: bool,
    pauses_after_first_pass: bool,
    pauses_when_full: bool,
    /// The trek under way, if any.
    scouting: Option<Scouting>,
    /// Whether a race has taken time since [`TileSearch::take_has_raced`].
    has_raced: bool,
    /// The tries that may still go to walks before tidying goes on.
    until_tidying: u64,
    /// The tries and the gain since the latest tidying began.
    round: (u64, i64),
    /// How many of the memory's announcements the tile has taken.
    heard: u64,
    /// Gates that the latest wins have made, where the next windows go.
    leads: Vec<Node>,
    /// The counts for the next harvest.
    tally: Harvest,
}

impl Searcher {
    pub(crate) fn library(&self) -> &Arc<Library> {
        &self.memory.library
    }

    /// Whether the library has an `rzz` that is cheaper than two CNOTs.
    pub fn has_rzz(&self) -> bool {
        self.memory.pass_rules.rzz.is_some()
    }

    /// Searchers that share a memory should have different seeds.
    pub fn new(memory: Arc<Memory>, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (shared, walk_seed) = (memory.clone(), rng.random());
        let annealer = move || Annealer::new(shared.matcher().clone(), walk_seed);
        Self {
            annealer: LazyCell::new(Box::new(annealer)),
            scout: Scout::new(seed),
            fused: Fused::new(memory.fuser.clone()),
            memory,
            instances: Instances::default(),
            rng,
        }
    }

    /// Starts on a tile. With a coupling, no diff joins two qubits that it does not allow.
    pub fn open(
        &mut self,
        mut tile: Tile,
        coupling: Option<Arc<Coupling>>,
        mut effort: Effort,
    ) -> TileSearch {
        // A diff names gates and no wires, so nobody else sees these numbers.
        let wires = DenseWires::of(&tile.gates.circuit);
        if let Cow::Owned(narrow) = wires.narrow(&tile.gates.circuit) {
            tile.gates.circuit = narrow;
        }
        let coupling = coupling.map(|all| wires.narrow_coupling(&all).map_or(all, Arc::new));
        let may_turn_gates = || self.library().irreversible_kinds().is_empty();
        let coupling =
            coupling.filter(|it| !(joins_all_wires(it, &tile.gates.circuit) && may_turn_gates()));
        let nodes = layout(&tile.gates.circuit);
        let mut draft = Draft::new(self.memory.library.clone(), tile.gates, &nodes, coupling);
        draft.timing = (tile.depth)
            .map(|it| Timing::new(&it, &draft.library, &draft.tile.graph, (&nodes, &wires)));
        effort.yields.begin(draft.cost.gates, &mut self.rng);
        let mut heard = 0;
        self.memory.news(&mut heard);
        TileSearch {
            heard,
            laps: draft.is_coupled().then(|| Laps::on(wires.count())),
            expansions: self.has_rzz().then(Expansions::default),
            ..TileSearch::new(draft, effort)
        }
    }
}

/// Whether `coupling` allows every pair of the wires that have gates, so that there is nothing to route.
fn joins_all_wires(coupling: &Coupling, circuit: &Circuit) -> bool {
    let mut seen = FxHashSet::default();
    (circuit.gates.iter().flat_map(Gate::wires)).all(|&wire| {
        !seen.insert(wire) || (seen.iter()).all(|&it| it == wire || coupling.allows(it, wire))
    })
}

impl TileSearch {
    fn new(mut draft: Draft, effort: Effort) -> Self {
        draft.has_slowed = draft.cost.gates < SLOW_TILE_GATES;
        Self {
            tidying: None,
            draft,
            effort,
            has_had_first_pass: false,
            has_given_way: false,
            is_closing: false,
            is_whole: false,
            race: None,
            laps: None,
            expansions: None,
            may_scout: true,
            is_overdue: false,
            pauses_after_first_pass: false,
            pauses_when_full: false,
            pace: Pace::default(),
            time: None,
            scouting: None,
            has_raced: false,
            until_tidying: 0,
            round: (0, 0),
            heard: 0,
            leads: Vec::new(),
            tally: Harvest::default(),
        }
    }

    /// Says whether the tile is all of its circuit, and so may have long walks however small it is.
    /// One that is said to be a part gives the far scout more of its time.
    pub fn set_whole(&mut self, is_whole: bool) {
        self.is_whole = is_whole;
        self.effort.yields.favours_far_scout = !is_whole && !self.draft.is_coupled();
    }

    /// Makes the search pause once the first pass is through, so that its wins can be published.
    pub fn pause_after_first_pass(&mut self) {
        self.pauses_after_first_pass = true;
    }

    /// Makes the search pause whenever its new wins fill their [room](crate::room_for_wins).
    pub fn pause_when_full(&mut self) {
        self.pauses_when_full = true;
    }

    /// Says that the tile is a whole circuit that repeats, and that nobody has searched. Up to about
    /// `tries` may go to a race between several openings, which shows no gain until it is over.
    pub fn allow_race(&mut self, tries: u64) {
        self.race = Race::within(tries, self.draft.cost.gates as usize);
    }

    /// Promises that the search may go on for so many more `tries`, for as long as it
    /// [is engaged](Self::is_engaged). It then takes on work that no one lease has time for.
    /// The caller lowers it as time passes.
    pub fn allow_stay(&mut self, tries: u64) {
        self.draft.stay = self.pace.tries_in(tries);
        self.time = Some(self.draft.stay);
    }

    /// Says that a circuit of so many `gates` has so many `tries` left in all, and promises no stay.
    /// Stages are then budgeted by this tile's share.
    pub fn expect_tries(&mut self, tries: u64, gates: i64) {
        let share = (self.draft.cost.gates as f64 / gates.max(1) as f64).min(1.0);
        self.time = Some((tries as f64 * share) as u64);
    }

    /// Says whether the worker stays only for what is under way. No trek begins then.
    pub fn set_overdue(&mut self, is_overdue: bool) {
        self.is_overdue = is_overdue;
    }

    /// Whether the worker should stay: the tile is being rebuilt as a whole, or is about to be.
    pub fn is_engaged(&self) -> bool {
        let is_routing = self.laps.as_ref().is_some_and(Laps::claims_stay);
        let is_expanded = self
            .expansions
            .as_ref()
            .is_some_and(Expansions::is_under_way);
        (self.draft.is_engaged || is_routing || is_expanded || self.scouting.is_some())
            && self.draft.stay > 0
    }

    /// Whether any of the search since the last call has gone to a race.
    pub fn take_has_raced(&mut self) -> bool {
        std::mem::take(&mut self.has_raced)
    }

    /// Searches in private until the budget is spent or nothing is left to try. A later call goes on
    /// from here. Returns the tries that it made.
    pub fn improve(&mut self, searcher: &mut Searcher, budget: Budget<'_>) -> u64 {
        self.improve_with_progress(searcher, budget, &|_| ())
    }

    /// The same, but tells `progress` the tries so far as it goes, also within a walk. That happens
    /// every few hundred tries, so it must be cheap.
    pub fn improve_with_progress(
        &mut self,
        searcher: &mut Searcher,
        budget: Budget<'_>,
        progress: &dyn Fn(u64),
    ) -> u64 {
        self.tally.exhausted = false;
        // The time may end while the first walk waits for its matcher. Earlier wins are published first.
        let pauses_for_walks =
            budget.until.is_some() && !searcher.memory.has_matcher() && !self.may_walk();
        let mut run = Run {
            tile: self,
            searcher,
            meter: Meter::new(budget),
        };
        run.meter.progress = progress;
        run.meter.room_bytes = run.tile.pauses_when_full.then_some(SURE_BYTES);
        let had_given_way = run.tile.has_given_way;
        let pauses = run.tile.pauses_after_first_pass && !run.tile.has_had_first_pass;
        let is_paused =
            |tile: &Self| pauses && tile.has_had_first_pass || pauses_for_walks && tile.may_walk();
        while !run.tile.tally.exhausted
            && !run.meter.is_spent()
            && run.tile.has_given_way == had_given_way
            && !is_paused(run.tile)
        {
            run.tile.close_if_due(run.meter.tries);
            run.advance_and_account();
        }
        let tries = run.meter.tries;
        self.tally.tries += tries;
        self.pace.tries += tries;
        tries
    }

    /// Turns wins into at most `credits` diffs, the best first. The fewer the credits, the more wins
    /// are folded into each diff. Those that still do not fit wait for a later harvest.
    pub fn harvest(&mut self, searcher: &mut Searcher, credits: u32) -> Harvest {
        let takes_idle =
            self.draft.is_thorough || self.tally.exhausted || self.effort.age() > IDLE_WINS_AGE;
        let (cache, fused) = (&mut searcher.instances, &mut searcher.fused);
        let published = (self.draft.backlog).publish(credits, takes_idle, cache, fused);
        self.tally.tries += fused.take_tries();
        Harvest {
            diffs: published.diffs,
            gain: published.gain,
            tries: std::mem::take(&mut self.tally.tries),
            folded: published.folded,
            reused: std::mem::take(&mut self.tally.reused),
            stages: std::mem::take(&mut self.tally.stages),
            effort: self.effort.report(),
            exhausted: self.tally.exhausted,
        }
    }

    /// Whether the first pass is through. Until then, much of its work may show no gain.
    pub fn has_had_first_pass(&self) -> bool {
        self.has_had_first_pass
    }

    /// Whether time is short, and a tile that nobody has searched would now gain faster than this one.
    /// The search pauses when that becomes so.
    pub fn has_given_way(&self) -> bool {
        self.has_given_way
    }

    /// Whether the last search found nothing left to try.
    pub fn is_exhausted(&self) -> bool {
        self.tally.exhausted
    }

    /// The gain of the wins that no harvest has taken yet.
    pub fn withheld(&self) -> Cost {
        self.draft.backlog.gain
    }

    /// About the memory that those wins hold.
    pub fn withheld_bytes(&self) -> u64 {
        self.draft.backlog.bytes()
    }

    /// How many gates its wins have made. Each keeps a few bytes for as long as the tile is open.
    pub fn gates_made(&self) -> usize {
        self.draft.backlog.gates_made()
    }

    /// Searches and harvests until the time or the tries are spent, nothing is left to try, or the
    /// diffs have used over half of the credits.
    pub fn run(&mut self, searcher: &mut Searcher, mut budget: Budget<'_>) -> Harvest {
        let (mut all, half) = (Harvest::default(), budget.credits / 2);
        loop {
            self.improve(searcher, budget);
            let mut harvest = self.harvest(searcher, budget.credits);
            budget.credits -= harvest.diffs.len() as u32;
            budget.tries = budget.tries.map(|left| left.saturating_sub(harvest.tries));
            all.diffs.append(&mut harvest.diffs);
            all.stages.add(&harvest.stages);
            all = Harvest {
                stages: all.stages,
                diffs: all.diffs,
                gain: all.gain + harvest.gain,
                tries: all.tries + harvest.tries,
                folded: all.folded + harvest.folded,
                reused: all.reused + harvest.reused,
                ..harvest
            };
            if all.exhausted || budget.credits <= half || Meter::new(budget).is_spent() {
                return all;
            }
        }
    }
}

/// One run in progress.
struct Run<'a, 'b> {
    tile: &'a mut TileSearch,
    searcher: &'a mut Searcher,
    meter: Meter<'b>,
}

impl<'b> Run<'_, 'b> {
    fn placer(&mut self) -> Placer<'_, 'b> {
        Placer {
            draft: &mut self.tile.draft,
            cache: &mut self.searcher.instances,
            meter: &mut self.meter,
        }
    }

    /// Does the next piece of work, and notes what it has cost and gained.
    fn advance_and_account(&mut self) {
        let (cost, tries, began) = (self.tile.draft.cost, self.meter.tries, Instant::now());
        let stage = self.advance();
        let gain = (cost - self.tile.draft.cost).two_qubit;
        let work = StageWork {
            seconds: began.elapsed().as_secs_f64(),
            tries: self.meter.tries - tries,
            gain,
            unproved: std::mem::take(&mut self.meter.unproved),
        };
        self.tile.tally.stages.note(stage, work);
        self.tile.effort.account(gain, 0, cost.gates);
        self.tile.round.0 += self.meter.tries - tries;
        self.tile.round.1 += gain;
        if let Some(expansions) = &mut self.tile.expansions {
            expansions.tries += self.meter.tries - tries;
        }
    }

    /// Does the next piece of work: a trek that is under way, routing, a race or tidying when one is
    /// due, or else a walk or the start of a trek.
    /// Returns the name of its stage.
    fn advance(&mut self) -> &'static str {
        if let Some(scouting) = self.tile.scouting.take() {
            self.scout(scouting)
        } else if self.advance_expansion().is_some() {
            "expansions"
        } else if self.route().is_some() {
            "routing"
        } else if self.begin_expansion().is_some() {
            "expansions"
        } else if let Some(race) = self.tile.race.take_if(|_| self.tile.has_had_first_pass) {
            self.tile.race = self.race(race);
            "races"
        } else if self.tile.until_tidying == 0 {
            self.tidy()
        } else if self.tile.effort.is_exhausted(self.tile.draft.cost) {
            self.tile.tally.exhausted = true;
            "walks"
        } else {
            let tries = self.meter.tries;
            match self.tile.is_closing {
                true => self.try_window(),
                false => self.walk_or_scout(),
            }
            self.tile.until_tidying = self
                .tile
                .until_tidying
                .saturating_sub(self.meter.tries - tries);
            "walks"
        }
    }

    /// Counts the wins that `work` places as reused.
    fn reusing(&mut self, work: impl FnOnce(&mut Placer<'_, 'b>)) {
        let wins = self.meter.wins;
        work(&mut self.placer());
        self.tile.tally.reused += u64::from(self.meter.wins - wins);
    }
}
