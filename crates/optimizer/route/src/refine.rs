//! Refining a route by [annealing](crate::annealing), and then by large neighbourhood search.
//!
//! A few neighbouring moves are routed again by a narrow beam, forwards or backwards, between the
//! layouts that they had. That beam knows where its qubits must be afterwards, which the first could
//! only guess. Level changes are kept too. See journal/routing.md.

use std::ops::Range;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use smallvec::SmallVec;

use crate::annealing::{Annealing, LEAST_WORK_A_MOVE};
use crate::neighbourhood::Neighbourhood;
use crate::{
    BRIDGE_COST, Beam, Device, Interaction, Move, Route, SWAP_COST, Site, Task, merged_swap_cost,
};

/// The most sites of a neighbourhood, and its most interactions, lie in these ranges.
const SITES: Range<usize> = 5..24;
const INTERACTIONS: Range<usize> = 3..24;
const WIDTH: usize = 4;
/// What setting a beam up takes, in its units of work, and the moves that are read in one unit.
const SETTING_UP: u64 = 200;
const MOVES_A_UNIT: usize = 32;
/// The shares of the work for a trial of annealing, and for the longer one that follows unless the
/// trial adds one part in so many to the swaps' CNOTs. Deep routes on few qubits lose by it.
const ANNEALING_PERCENTS: [u64; 2] = [8, 72];
const TOLERATED_PART: u32 = 100;

/// A move, with the sites that it is made on. Those of an interaction are in the order of its qubits.
#[derive(Clone)]
struct Placed(Move, SmallVec<[Site; 3]>);

impl AsRef<[Site]> for Placed {
    fn as_ref(&self) -> &[Site] {
        &self.1
    }
}

impl Placed {
    fn is_swap(&self) -> bool {
        matches!(self.0, Move::Swap(..))
    }
}

/// A route under refinement.
pub struct Refinement {
    device: Arc<Device>,
    task: Arc<Task>,
    moves: Vec<Placed>,
    /// The closing swaps, if they are left as they are.
    closing: Vec<Placed>,
    /// The CNOTs that routing adds.
    cost: u32,
    rng: SmallRng,
    /// One that is under way, and the work for the next if it does well.
    annealing: Option<(Annealing, u64)>,
}

impl Refinement {
    /// The closing swaps stay at the end unless it `may_open` them.
    pub fn new(
        device: Arc<Device>,
        task: Arc<Task>,
        route: &Route,
        may_open: bool,
        seed: u64,
    ) -> Self {
        let mut moves = placed(&task, route);
        let cost = cost(&task, &moves);
        let closing =
            moves.split_off(moves.len() - if may_open { 0 } else { route.closing_swaps() });
        let rng = SmallRng::seed_from_u64(seed);
        Self {
            device,
            task,
            moves,
            closing,
            cost,
            rng,
            annealing: None,
        }
    }

    /// The route as it stands, which is no dearer than it was.
    pub fn route(&self) -> Route {
        Route {
            moves: self
                .moves
                .iter()
                .chain(&self.closing)
                .map(|it| it.0)
                .collect(),
            cnots: self.task.cnots() + self.cost,
        }
    }

    /// Tells it how much [work](Beam::work) it will get, without which it cannot anneal.
    pub fn plan_for(&mut self, work: u64) {
        let [trial, long] = ANNEALING_PERCENTS.map(|percent| work * percent / 100);
        self.annealing = self
            .annealing(trial, long)
            .or_else(|| self.annealing(long, 0));
    }

    /// Gives it one annealing of so much [work](Beam::work), unless that is too little.
    pub(crate) fn plan_to_anneal(&mut self, work: u64) {
        self.annealing = self.annealing(work, 0);
    }

    pub(crate) fn is_annealing(&self) -> bool {
        self.annealing.is_some()
    }

    /// Ends any annealing within so much more `work`.
    pub(crate) fn hurry(&mut self, work: u64) {
        (self.annealing.iter_mut()).for_each(|it| it.0.hurry(work));
    }

    /// Does a little more, and returns the [work](Beam::work) done.
    pub fn advance(&mut self) -> u64 {
        let Some((annealing, next)) = &mut self.annealing else {
            return self.try_neighbourhood();
        };
        let (before, next) = (annealing.work(), *next);
        let Some(moves) = annealing.advance() else {
            return annealing.work() - before;
        };
        let moves = placed(&self.task, &Route { moves, cnots: 0 });
        let cost = cost(&self.task, moves.iter().chain(&self.closing));
        let goes_on = cost <= self.cost + self.cost / TOLERATED_PART;
        if cost < self.cost {
            (self.moves, self.cost) = (moves, cost);
        }
        self.annealing = self.annealing(if goes_on { next } else { 0 }, 0);
        self.moves.len() as u64
    }

    fn annealing(&mut self, work: u64, next: u64) -> Option<(Annealing, u64)> {
        (work > LEAST_WORK_A_MOVE * self.moves.len() as u64 && !self.moves.is_empty()).then(|| {
            let moves = Vec::from_iter(self.moves.iter().map(|it| it.0));
            let (device, seed) = (self.device.clone(), self.rng.random());
            (Annealing::new(device, &self.task, &moves, work, seed), next)
        })
    }

    fn try_neighbourhood(&mut self) -> u64 {
        let first = self.rng.random_range(0..self.moves.len().max(1));
        let (sites, mut left) = (
            self.rng.random_range(SITES),
            self.rng.random_range(INTERACTIONS),
        );
        let admits = |next: &Placed| {
            next.is_swap() || left.checked_sub(1).inspect(|&less| left = less).is_some()
        };
        let old = Neighbourhood::new(&self.device, &self.moves[first..], sites, admits);
        let Some((new, work)) = self.rerouted(&old) else {
            return 8 + (old.span() / MOVES_A_UNIT) as u64;
        };
        let span = first..first + old.span();
        let middle = [old.before, new, old.after].concat();
        let parts = [
            &self.moves[..span.start],
            &middle,
            &self.moves[span.end..],
            &self.closing,
        ];
        let cost = cost(&self.task, parts.into_iter().flatten());
        if cost <= self.cost {
            self.moves.splice(span, middle);
            self.cost = cost;
        }
        SETTING_UP + work + (self.moves.len() / MOVES_A_UNIT) as u64
    }

    /// Other moves for a neighbourhood, and the work that they took. `None` if it has too few swaps.
    fn rerouted(&mut self, old: &Neighbourhood<Placed>) -> Option<(Vec<Placed>, u64)> {
        old.inside.iter().filter(|it| it.is_swap()).nth(1)?;
        let (task, numbers) = self.task_of(old)?;
        let reversal = self.rng.random::<bool>().then(|| task.reversed());
        let own = Arc::new(reversal.as_ref().unwrap_or(&task).clone());
        let mut beam = Beam::new(
            old.part(&self.device)?.into(),
            own,
            WIDTH,
            self.rng.random(),
        );
        beam.keeps_closing = false;
        let route = std::iter::repeat_with(|| beam.advance()).flatten().next()?;
        let route = reversal.iter().fold(route, Route::reversed);
        let site = |place: Site| old.sites[usize::from(place)];
        let renamed = |Placed(next, places)| {
            let next = match next {
                Move::Swap(a, b) => Move::Swap(site(a), site(b)),
                Move::Interact(at) => Move::Interact(numbers[at as usize]),
                Move::Bridge(at, middle) => Move::Bridge(numbers[at as usize], site(middle)),
            };
            Placed(next, places.into_iter().map(site).collect())
        };
        Some((
            placed(&task, &route).into_iter().map(renamed).collect(),
            beam.work(),
        ))
    }

    /// What a neighbourhood does, and the number in the whole task of each of its interactions.
    fn task_of(&self, old: &Neighbourhood<Placed>) -> Option<(Task, Vec<u32>)> {
        let mut qubit_at = Vec::from_iter(0..old.sites.len() as Site);
        let (mut interactions, mut numbers) = (Vec::<Interaction>::new(), Vec::new());
        // For each qubit: its interactions, each with its side and the start of its run.
        let mut lanes = vec![Vec::new(); old.sites.len()];
        for Placed(next, sites) in &old.inside {
            let [a, b] = [old.place(sites[0])?, old.place(sites[1])?];
            let (Move::Interact(number) | Move::Bridge(number, _)) = *next else {
                qubit_at.swap(a, b);
                continue;
            };
            let (it, qubits) = (
                &self.task.interactions[number as usize],
                [qubit_at[a], qubit_at[b]],
            );
            for side in 0..2 {
                lanes[usize::from(qubits[side])].push((numbers.len(), side, it.runs[side].start));
            }
            interactions.push(Interaction {
                qubits,
                ..it.clone()
            });
            numbers.push(number);
        }
        for lane in &lanes {
            let mut places = 0..0;
            for run in lane.chunk_by(|one, other| one.2 == other.2) {
                places = places.end..places.end + run.len() as u32;
                (run.iter())
                    .for_each(|&(at, side, _)| interactions[at].runs[side] = places.clone());
            }
        }
        let mut goals = qubit_at.clone();
        (0..)
            .zip(qubit_at)
            .for_each(|(site, qubit)| goals[usize::from(qubit)] = site);
        Some((
            Task {
                interactions,
                goals,
            },
            numbers,
        ))
    }
}

impl Route {
    /// The one that makes these `moves`.
    pub(crate) fn of(task: &Task, moves: Vec<Move>) -> Self {
        let mut route = Self { moves, cnots: 0 };
        route.cnots = task.cnots() + cost(task, &placed(task, &route));
        route
    }
}

fn placed(task: &Task, route: &Route) -> Vec<Placed> {
    let mut site_of = Vec::from_iter(0..task.goals.len() as Site);
    let mut qubit_at = site_of.clone();
    let place = |&next: &Move| {
        let sites = |at: u32| {
            task.interactions[at as usize]
                .qubits
                .map(|it| site_of[usize::from(it)])
        };
        let sites = match next {
            Move::Interact(at) => SmallVec::from_iter(sites(at)),
            Move::Bridge(at, middle) => sites(at).into_iter().chain([middle]).collect(),
            Move::Swap(a, b) => {
                site_of.swap(
                    qubit_at[usize::from(a)].into(),
                    qubit_at[usize::from(b)].into(),
                );
                qubit_at.swap(a.into(), b.into());
                SmallVec::from_iter([a, b])
            }
        };
        Placed(next, sites)
    };
    route.moves.iter().map(place).collect()
}

/// The CNOTs that the swaps and bridges add.
fn cost<'a>(task: &Task, moves: impl IntoIterator<Item = &'a Placed>) -> u32 {
    // For each site, the other site of its last move, if that was an interaction.
    let mut partners = vec![None; task.goals.len()];
    let mut is_rzz = vec![false; partners.len()];
    let cost = |Placed(next, sites): &Placed| {
        let [a, b] = [sites[0], sites[1]].map(usize::from);
        let merges = partners[a] == Some(b) && partners[b] == Some(a);
        sites
            .iter()
            .for_each(|&site| partners[usize::from(site)] = None);
        match next {
            Move::Swap(..) if merges => merged_swap_cost(is_rzz[a]),
            Move::Swap(..) => SWAP_COST,
            Move::Bridge(..) => BRIDGE_COST,
            &Move::Interact(at) => {
                [is_rzz[a], is_rzz[b]] = [task.interactions[at as usize].is_rzz; 2];
                (partners[a], partners[b]) = (Some(b), Some(a));
                0
            }
        }
    };
    moves.into_iter().map(cost).sum()
}
