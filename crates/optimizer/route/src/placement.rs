//! Routes that may start and end on any sites.
//!
//! A layout is [embedded](embed) or [annealed](anneal), and then improved by routing [`Legs`] to and fro:
//! where a route backwards ends is a good place for the next one forwards to start.

mod annealing;
mod embedding;

use std::sync::Arc;

pub use self::annealing::anneal;
pub use self::embedding::{Terms, embed};
use crate::{Beam, Device, Interaction, Move, Qubit, SWAP_COST, Site, Task};

/// A leg takes no more tasks once it has so many interactions. A beam copies a bit for each with every
/// routing, and sees nothing beyond the end.
const LEG_INTERACTIONS: usize = 4000;

/// The interactions of a circuit of any length, as tasks that a beam takes in turn.
#[derive(Clone)]
pub struct Legs {
    legs: Vec<Task>,
    /// How many interactions each qubit has in the last.
    counts: Vec<u32>,
}

/// A way through some [`Legs`].
#[derive(Clone, Debug)]
pub struct Trip {
    /// The site on which each qubit starts.
    pub start: Vec<Site>,
    /// That on which it ends.
    pub end: Vec<Site>,
    /// In time order. Interactions are numbered through all the legs.
    pub moves: Vec<Move>,
    /// The CNOTs of the routed circuit.
    pub cnots: u64,
}

impl Task {
    /// One gate that commutes with nothing, and that no bridge can do.
    pub fn lone(qubits: [Qubit; 2]) -> Self {
        let interaction = Interaction {
            qubits,
            gate: 0,
            gadget: Some([0; 2]),
            is_rzz: false,
            runs: [0..1, 0..1],
        };
        Self {
            interactions: vec![interaction],
            goals: Vec::new(),
        }
    }
}

impl Legs {
    /// With no interaction yet.
    pub fn new(qubits: usize) -> Self {
        Self {
            legs: Vec::new(),
            counts: vec![0; qubits],
        }
    }

    /// How many qubits there are.
    pub fn qubits(&self) -> usize {
        self.counts.len()
    }

    /// The CNOTs before any routing.
    pub fn cnots(&self) -> u64 {
        self.legs.iter().map(|it| u64::from(it.cnots())).sum()
    }

    /// Appends a `task` of under 60,000 interactions, whose qubits get new numbers. A route does all of
    /// it after all that came before.
    pub fn push(&mut self, task: &Task, number: impl Fn(Qubit) -> Qubit) {
        if (self.legs.last()).is_none_or(|it| it.interactions.len() >= LEG_INTERACTIONS) {
            self.counts.fill(0);
            self.legs.push(Task {
                interactions: Vec::new(),
                goals: (0..self.qubits() as Site).collect(),
            });
        }
        let leg = &mut self.legs.last_mut().expect("one has begun").interactions;
        let first = leg.len();
        leg.extend(task.interactions.iter().cloned().map(|mut it| {
            it.qubits = it.qubits.map(&number);
            for (run, qubit) in it.runs.iter_mut().zip(it.qubits) {
                let earlier = self.counts[usize::from(qubit)];
                *run = run.start + earlier..run.end + earlier;
            }
            it
        }));
        let qubits = leg[first..].iter().flat_map(|it| it.qubits);
        qubits.for_each(|qubit| self.counts[usize::from(qubit)] += 1);
    }

    /// The first leg, from its end to its start. Later ones hardly bear on where to start.
    pub fn way_back(&self) -> Self {
        Self {
            legs: self.legs.first().map(Task::reversed).into_iter().collect(),
            counts: self.counts.clone(),
        }
    }

    /// Routes them from `start` with a beam of that `width`. `goes_on` hears of the work as it is done,
    /// and of the moves so far, and gives the trip up by saying no.
    pub fn route(
        &self,
        device: &Arc<Device>,
        start: &[Site],
        width: usize,
        mut goes_on: impl FnMut(u64, usize) -> bool,
    ) -> Option<Trip> {
        /// The work between two calls.
        const SLICE_WORK: u64 = 20_000;
        let sites = device.sites();
        // A token has the number of the site on which it starts.
        let mut token_at = Vec::from_iter(0..sites as Site);
        let (mut site_of, mut first_site) = (token_at.clone(), token_at.clone());
        let (mut moves, mut cnots, mut done) = (Vec::new(), 0, 0);
        let mut is_used = vec![false; sites];
        for leg in &self.legs {
            let token = |qubit: Qubit| usize::from(start[usize::from(qubit)]);
            let mut task = leg.clone();
            task.goals = (0..sites as Site).collect();
            for it in &mut task.interactions {
                it.qubits = it.qubits.map(|qubit| site_of[token(qubit)]);
            }
            let (mut beam, mut told) = (Beam::new(device.clone(), Arc::new(task), width, 0), 0);
            beam.has_goals = false;
            let route = loop {
                let route = beam.advance();
                if route.is_some() || beam.work() - told >= SLICE_WORK {
                    let work = beam.work() - std::mem::replace(&mut told, beam.work());
                    goes_on(work, moves.len() + beam.least_moves()).then_some(())?;
                }
                if let Some(route) = route {
                    break route;
                }
            };
            cnots += u64::from(route.cnots);
            for mut next in route.moves {
                if let Move::Bridge(_, middle) = next {
                    is_used[usize::from(middle)] = true;
                }
                match &mut next {
                    Move::Interact(number) | Move::Bridge(number, _) => {
                        for qubit in leg.interactions[*number as usize].qubits {
                            is_used[usize::from(site_of[token(qubit)])] = true;
                        }
                        *number += done;
                    }
                    Move::Swap(a, b) => {
                        let [a, b] = [*a, *b].map(usize::from);
                        token_at.swap(a, b);
                        site_of.swap(token_at[a].into(), token_at[b].into());
                        // Before any gate on its sites, a swap is only another layout.
                        if !is_used[a] && !is_used[b] {
                            first_site.swap(token_at[a].into(), token_at[b].into());
                            cnots -= u64::from(SWAP_COST);
                            continue;
                        }
                        (is_used[a], is_used[b]) = (true, true);
                    }
                }
                moves.push(next);
            }
            done += leg.interactions.len() as u32;
        }
        let of_qubits = |sites: &[Site]| start.iter().map(|&it| sites[usize::from(it)]).collect();
        Some(Trip {
            start: of_qubits(&first_site),
            end: of_qubits(&site_of),
            moves,
            cnots,
        })
    }

    /// For each qubit, those that it meets, and a weight. An interaction's falls by a factor of e for
    /// every `fading` that come before it on its qubits.
    fn partners(&self, fading: f32) -> Vec<Vec<(Qubit, f32)>> {
        let qubits = self.qubits();
        let (mut weights, mut earlier) = (vec![0.0; qubits * qubits], vec![0; qubits]);
        for leg in &self.legs {
            let before = earlier.clone();
            for it in &leg.interactions {
                let [a, b] = it.qubits.map(usize::from);
                let depth = (before[a] + it.runs[0].start).max(before[b] + it.runs[1].start);
                let weight = (-(depth as f32) / fading).exp();
                for (qubit, partner) in [(a, b), (b, a)] {
                    weights[qubit * qubits + partner] += weight;
                    earlier[qubit] += 1;
                }
            }
        }
        /// Lighter pairs are left out.
        const LEAST_WEIGHT: f32 = 0.01;
        let row = |row: &[f32]| {
            let all = (0..).zip(row.iter().copied());
            all.filter(|it| it.1 > LEAST_WEIGHT).collect()
        };
        weights.chunks(qubits.max(1)).map(row).collect()
    }
}
