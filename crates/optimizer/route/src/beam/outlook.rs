//! The look-ahead: what a layout is likely to cost from here on.
//!
//! Each interaction to come pulls its qubits together, the less the more interactions stand before
//! it on either qubit. Each qubit is also pulled to its goal, the more the nearer it is to its end.

use std::ops::{Add, Sub};

use super::state::{State, Summary};
use crate::{Device, Qubit, Site, Task};

/// A CNOT, in the units of an outlook.
pub(super) const UNIT: i32 = 1 << 10;
/// The CNOTs that each pair between its qubits counts for, in an interaction that is next.
const PULL: f64 = 2.0;
/// The same between a qubit that is done and its goal. A closing swap moves two qubits.
const HOMEWARD_PULL: f64 = 1.8;
/// The interactions over which pulls fade, and the most that may stand before one that pulls.
const FADING: f64 = 5.0;
const HORIZON: u32 = 48;
const CACHE_SLOTS: usize = 1 << 10;

/// Weighted sums of distances.
#[derive(Clone, Copy, Default)]
pub(super) struct Outlook {
    /// Between the qubits of interactions.
    pub apart: i64,
    /// From qubits to their goals.
    pub astray: i64,
}

impl Add for Outlook {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            apart: self.apart + other.apart,
            astray: self.astray + other.astray,
        }
    }
}

impl Sub for Outlook {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self {
            apart: self.apart - other.apart,
            astray: self.astray - other.astray,
        }
    }
}

/// An interaction, as one of its qubits sees it.
#[derive(Clone, Copy)]
struct Entry {
    interaction: u32,
    partner: Qubit,
    /// Where its run starts on this qubit, and on the partner.
    starts: [u16; 2],
    /// Less than a unit in a long run, whose order is the router's to choose.
    scale: u16,
}

/// What has been done: a state, and perhaps one more interaction.
#[derive(Clone, Copy)]
pub(super) struct Progress<'a> {
    pub state: State<'a>,
    pub hash: u64,
    pub extra: Option<(u32, [Qubit; 2])>,
}

impl Progress<'_> {
    #[inline]
    fn count(&self, qubit: Qubit) -> u16 {
        let is_in_extra = self
            .extra
            .is_some_and(|(_, [a, b])| a == qubit || b == qubit);
        self.state.counts[usize::from(qubit)] + u16::from(is_in_extra)
    }
}

/// The pulls on one qubit, which all states that have done the same share.
#[derive(Default)]
pub(super) struct Pulls {
    key: u64,
    partners: Vec<(Qubit, i32)>,
    goal: Site,
    homeward: i32,
}

impl Pulls {
    /// What the qubit's move adds, if it changes places with `other`.
    #[inline]
    pub fn of_move(
        &self,
        device: &Device,
        site_of: &[Site],
        [from, to]: [Site; 2],
        other: Qubit,
    ) -> Outlook {
        let (from, to) = (device.distances(from), device.distances(to));
        let change =
            |site: Site| i32::from(to[usize::from(site)]) - i32::from(from[usize::from(site)]);
        let mut apart = 0;
        for &(partner, weight) in &self.partners {
            apart += i32::from(partner != other) * weight * change(site_of[usize::from(partner)]);
        }
        Outlook {
            apart: apart.into(),
            astray: (self.homeward * change(self.goal)).into(),
        }
    }

    /// The qubit's part of the outlook, but for its interactions with `except`.
    pub fn at(&self, device: &Device, site_of: &[Site], qubit: Qubit, except: Qubit) -> Outlook {
        let row = device.distances(site_of[usize::from(qubit)]);
        let distance = |site: Site| i64::from(row[usize::from(site)]);
        let mut apart = 0;
        for &(partner, weight) in &self.partners {
            apart += i64::from(partner != except)
                * i64::from(weight)
                * (distance(site_of[usize::from(partner)]) - 1);
        }
        Outlook {
            apart,
            astray: i64::from(self.homeward) * distance(self.goal),
        }
    }
}

/// The interactions to choose from, which all states that have done the same share.
#[derive(Clone, Default)]
struct Ready {
    done_hash: Option<u64>,
    interactions: Vec<(u32, [Qubit; 2])>,
}

pub(super) struct Forecast {
    lanes: Vec<Vec<Entry>>,
    goals: Vec<Site>,
    /// An interaction's weight, by how many stand before it on both its qubits.
    weights: Vec<i32>,
    /// The pull to its goal on a qubit, by how many interactions it has left.
    homeward: Vec<i32>,
    cache: Vec<Pulls>,
    ready: Vec<Ready>,
    /// Where each qubit was last put in a list of partners.
    places: Vec<u16>,
}

impl Forecast {
    pub fn new(task: &Task) -> Self {
        let mut lanes = vec![Vec::new(); task.goals.len()];
        for (interaction, it) in (0..).zip(&task.interactions) {
            let choices = it.runs[0].len().max(it.runs[1].len()) as f64;
            for side in 0..2 {
                lanes[usize::from(it.qubits[side])].push(Entry {
                    interaction,
                    partner: it.qubits[1 - side],
                    starts: [side, 1 - side].map(|side| it.runs[side].start as u16),
                    scale: (f64::from(UNIT) / choices.sqrt()) as u16,
                });
            }
        }
        let weight =
            |rank| (f64::from(UNIT) * PULL / (1.0 + f64::from(rank) / FADING).powi(2)) as i32;
        let homeward =
            |left| (f64::from(UNIT) * HOMEWARD_PULL / (1.0 + left as f64 / FADING)) as i32;
        Self {
            weights: (0..HORIZON).map(weight).collect(),
            homeward: (0..=lanes.iter().map(Vec::len).max().unwrap_or(0))
                .map(homeward)
                .collect(),
            lanes,
            ready: vec![
                Ready::default();
                (task.interactions.len() / 4)
                    .next_power_of_two()
                    .min(CACHE_SLOTS)
            ],
            places: vec![0; task.goals.len()],
            goals: task.goals.clone(),
            cache: std::iter::repeat_with(Pulls::default)
                .take(
                    (4 * task.goals.len() + task.interactions.len())
                        .next_power_of_two()
                        .min(CACHE_SLOTS),
                )
                .collect(),
        }
    }

    /// The interactions that may be done now, in the runs of the first that has not been.
    pub fn ready(
        &mut self,
        task: &Task,
        state: State<'_>,
        summary: &Summary,
    ) -> &[(u32, [Qubit; 2])] {
        let slot = summary.done_hash as usize & (self.ready.len() - 1);
        let ready = &mut self.ready[slot];
        if ready.done_hash.replace(summary.done_hash) == Some(summary.done_hash) {
            return &ready.interactions;
        }
        ready.interactions.clear();
        let count = |qubit: Qubit| state.counts[usize::from(qubit)];
        let qubits = task.interactions[summary.first as usize].qubits;
        for qubit in qubits {
            let lane = &self.lanes[usize::from(qubit)];
            let start = lane[usize::from(count(qubit))].starts[0];
            let run = lane[usize::from(start)..]
                .iter()
                .take_while(|it| it.starts[0] == start);
            let open =
                run.filter(|it| it.partner != qubits[0] && count(it.partner) >= it.starts[1]);
            let left = open
                .map(|it| it.interaction)
                .filter(|&at| !state.has_done(at));
            (ready.interactions).extend(left.map(|at| (at, task.interactions[at as usize].qubits)));
        }
        &ready.interactions
    }

    #[inline]
    pub fn pulls(&mut self, progress: &Progress<'_>, qubit: Qubit) -> &Pulls {
        let key = progress.hash.wrapping_add(u64::from(qubit) + 1);
        let slot = key as usize & (self.cache.len() - 1);
        if self.cache[slot].key != key {
            self.cache[slot].key = key;
            self.fill(slot, progress, qubit);
        }
        &self.cache[slot]
    }

    #[inline(never)]
    fn fill(&mut self, slot: usize, progress: &Progress<'_>, qubit: Qubit) {
        let (pulls, lane) = (&mut self.cache[slot], &self.lanes[usize::from(qubit)]);
        let count = progress.count(qubit);
        pulls.goal = self.goals[usize::from(qubit)];
        pulls.homeward = self.homeward[lane.len() - usize::from(count)];
        pulls.partners.clear();
        let Some(next) = lane.get(usize::from(count)) else {
            return;
        };
        let extra = progress.extra.map(|(interaction, _)| interaction);
        for entry in &lane[usize::from(next.starts[0])..] {
            let ahead = usize::from(entry.starts[0].saturating_sub(count));
            if ahead >= self.weights.len() {
                break;
            }
            if ahead == 0
                && (progress.state.has_done(entry.interaction) || extra == Some(entry.interaction))
            {
                continue;
            }
            let rank =
                ahead + usize::from(entry.starts[1].saturating_sub(progress.count(entry.partner)));
            let Some(weight) = self.weights.get(rank) else {
                continue;
            };
            let weight = weight * i32::from(entry.scale) / UNIT;
            let place = &mut self.places[usize::from(entry.partner)];
            match pulls.partners.get_mut(usize::from(*place)) {
                Some((partner, sum)) if *partner == entry.partner => *sum += weight,
                _ => {
                    *place = pulls.partners.len() as u16;
                    pulls.partners.push((entry.partner, weight));
                }
            }
        }
    }

    /// The part of the outlook that depends on how far two qubits have come.
    pub fn around(
        &mut self,
        device: &Device,
        progress: &Progress<'_>,
        [a, b]: [Qubit; 2],
    ) -> Outlook {
        let site_of = progress.state.site_of;
        self.pulls(progress, a).at(device, site_of, a, a)
            + self.pulls(progress, b).at(device, site_of, b, a)
    }
}
