//! A layout that needs no swap, by backtracking with restarts.

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use super::Legs;
use crate::{Device, Qubit, Site};

/// The sites that one attempt tries, for each qubit.
const ATTEMPT_STEPS_A_QUBIT: u64 = 200;

/// What a layout must do besides making partners neighbours.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// Whether two partners, in either order, may stand on these neighbours.
    pub fits: &'a dyn Fn([Qubit; 2], [Site; 2]) -> bool,
    /// For each qubit, the site that it had best be near.
    pub near: Option<&'a [Site]>,
}

impl Terms<'_> {
    /// Any layout will do.
    pub const NONE: Self = Self {
        fits: &|_, _| true,
        near: None,
    };
}

/// The site of each qubit, if about so much `work` finds some on which all that meet are neighbours.
pub fn embed(
    device: &Device,
    legs: &Legs,
    terms: Terms,
    work: u64,
    rng: &mut impl Rng,
) -> Option<Vec<Site>> {
    let partners = legs.partners(f32::INFINITY);
    let degrees = (0..device.sites() as Site).map(|site| device.neighbours(site).len());
    (partners.iter().map(Vec::len).max() <= degrees.max()).then_some(())?;
    let steps = ATTEMPT_STEPS_A_QUBIT * (1 + legs.qubits() as u64);
    (0..=work / steps).find_map(|number| {
        let mut attempt = Attempt {
            device,
            partners: &partners,
            terms,
            site_of: vec![None; partners.len()],
            is_taken: vec![false; device.sites()],
            is_first: number == 0,
            hugs: rng.random(),
            steps,
        };
        attempt.place(&order(&partners, rng), rng)?;
        attempt.site_of.into_iter().collect()
    })
}

/// The qubits, each with as many partners before it as can be, and those as early.
fn order(partners: &[Vec<(Qubit, f32)>], rng: &mut impl Rng) -> Vec<usize> {
    let (mut left, mut order) = (Vec::from_iter(0..partners.len()), Vec::new());
    let mut ties = vec![(0, 0); partners.len()];
    left.shuffle(rng);
    while let Some(at) = (0..left.len()).max_by_key(|&at| ties[left[at]]) {
        let qubit = left.swap_remove(at);
        for &(partner, _) in &partners[qubit] {
            let (count, age) = &mut ties[usize::from(partner)];
            (*count, *age) = (*count + 1, left.len().max(*age));
        }
        order.push(qubit);
    }
    order
}

struct Attempt<'a> {
    device: &'a Device,
    partners: &'a [Vec<(Qubit, f32)>],
    terms: Terms<'a>,
    site_of: Vec<Option<Site>>,
    is_taken: Vec<bool>,
    /// Only the first prefers near sites, or each would try the same.
    is_first: bool,
    /// Whether it prefers low sites. On most devices a long chain then fills row after row.
    hugs: bool,
    /// Those that are left.
    steps: u64,
}

impl Attempt<'_> {
    fn place(&mut self, qubits: &[usize], rng: &mut impl Rng) -> Option<()> {
        let Some((&qubit, rest)) = qubits.split_first() else {
            return Some(());
        };
        let (device, partners) = (self.device, &self.partners[qubit]);
        let with_site = |&(it, _): &(Qubit, f32)| Some((it, self.site_of[usize::from(it)]?));
        let placed = Vec::from_iter(partners.iter().filter_map(with_site));
        let mut sites = match placed.first() {
            Some(&(_, site)) => device.neighbours(site).to_vec(),
            None => (0..device.sites() as Site).collect(),
        };
        sites.shuffle(rng);
        if let Some(near) = self.terms.near.filter(|_| self.is_first) {
            sites.sort_by_key(|&site| device.distance(near[qubit], site));
        } else if self.hugs && !placed.is_empty() {
            sites.sort_unstable();
        }
        for site in sites {
            self.steps = self.steps.checked_sub(1)?;
            let is_vacant = |site: &&Site| !self.is_taken[usize::from(**site)];
            let room = device.neighbours(site).iter().filter(is_vacant).count();
            if is_vacant(&&site)
                && placed.len() + room >= partners.len()
                && placed.iter().all(|&(partner, its)| {
                    device.distance(site, its) == 1
                        && (self.terms.fits)([qubit as Qubit, partner], [site, its])
                })
            {
                (self.site_of[qubit], self.is_taken[usize::from(site)]) = (Some(site), true);
                if self.place(rest, rng).is_some() {
                    return Some(());
                }
                (self.site_of[qubit], self.is_taken[usize::from(site)]) = (None, false);
            }
        }
        None
    }
}
