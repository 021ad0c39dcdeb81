//! Partial routings, packed so that one is copied at once.

use crate::{Interaction, Qubit, SWAP_COST, Site, Task, merged_swap_cost};

/// Marks a site whose last gate no swap can merge with.
pub(super) const UNPAIRED: Site = Site::MAX;
/// Marks a partner that an `rzz` has met.
const BY_RZZ: Site = 1 << 15;

/// What a partial routing has cost and promises, and the keys that tell it from others.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    /// The CNOTs that routing has added.
    pub cost: u32,
    pub outlook: super::outlook::Outlook,
    /// Of the qubits that are in [focus](super::focus).
    pub layout_hash: u64,
    pub done_hash: u64,
    /// The first interaction that has not been done.
    pub first: u32,
    /// The last move, in the history.
    pub trail: u32,
}

/// The tables of one partial routing.
#[derive(Clone, Copy)]
pub(super) struct State<'a> {
    pub site_of: &'a [Site],
    pub qubit_at: &'a [Qubit],
    /// For each site, the other site of its last CNOT, if that was an interaction's.
    pub partners: &'a [Site],
    /// How many of its interactions each qubit has done.
    pub counts: &'a [u16],
    done: &'a [u16],
}

impl<'a> State<'a> {
    /// The words that a state takes.
    pub fn words(sites: usize, interactions: usize) -> usize {
        4 * sites + interactions / 16 + 1
    }

    pub fn write_start(words: &mut [u16], sites: usize) {
        for site in 0..sites {
            (words[site], words[sites + site]) = (site as Site, site as Qubit);
            words[2 * sites + site] = UNPAIRED;
        }
    }

    #[inline]
    pub fn new(words: &'a [u16], sites: usize) -> Self {
        let (site_of, rest) = words.split_at(sites);
        let (qubit_at, rest) = rest.split_at(sites);
        let (partners, rest) = rest.split_at(sites);
        let (counts, done) = rest.split_at(sites);
        Self {
            site_of,
            qubit_at,
            partners,
            counts,
            done,
        }
    }

    #[inline]
    pub fn has_done(&self, interaction: u32) -> bool {
        self.done[interaction as usize / 16] >> (interaction % 16) & 1 == 1
    }

    /// What a swap of these sites would cost now.
    #[inline]
    pub fn swap_cost(&self, a: Site, b: Site) -> u32 {
        let partners = [a, b].map(|site| self.partners[usize::from(site)]);
        match partners.map(|it| it & !BY_RZZ) == [b, a] {
            true => merged_swap_cost(partners[0] & BY_RZZ != 0),
            false => SWAP_COST,
        }
    }
}

/// The same, to be changed.
pub(super) struct StateMut<'a> {
    pub words: &'a mut [u16],
    pub sites: usize,
}

impl StateMut<'_> {
    pub fn swap(&mut self, a: Site, b: Site) {
        let [a, b] = [a, b].map(usize::from);
        let (site_of, rest) = self.words.split_at_mut(self.sites);
        site_of.swap(rest[a].into(), rest[b].into());
        rest.swap(a, b);
        (rest[self.sites + a], rest[self.sites + b]) = (UNPAIRED, UNPAIRED);
    }

    /// Notes an interaction, and the site that it bridges if any.
    pub fn interact(&mut self, task: &Task, interaction: u32, middle: Option<Site>) {
        let Interaction { qubits, is_rzz, .. } = task.interactions[interaction as usize];
        let sites = qubits.map(|qubit| self.words[usize::from(qubit)]);
        for side in 0..2 {
            let partner = middle.map_or(sites[1 - side] | (BY_RZZ * Site::from(is_rzz)), |_| {
                UNPAIRED
            });
            self.words[2 * self.sites + usize::from(sites[side])] = partner;
            self.words[3 * self.sites + usize::from(qubits[side])] += 1;
        }
        if let Some(middle) = middle {
            self.words[2 * self.sites + usize::from(middle)] = UNPAIRED;
        }
        self.words[4 * self.sites + interaction as usize / 16] |= 1 << (interaction % 16);
    }
}
