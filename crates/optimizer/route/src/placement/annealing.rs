//! A layout in which the qubits that meet often, or soon, are near each other.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use super::Legs;
use crate::{Device, Site};

/// One of these is drawn: see [`Legs::partners`].
const FADINGS: [f32; 4] = [4.0, 16.0, 64.0, f32::INFINITY];
/// The first and the last temperature, as parts of the mean weight on a qubit.
const TEMPERATURES: [f32; 2] = [0.5, 0.02];
/// The fewest and the most steps for each qubit.
const STEPS_A_QUBIT: [u64; 2] = [50, 10_000];
/// The distances that are looked up in the time that a beam takes to weigh a swap.
const PARTNERS_A_WORK: u64 = 16;

/// The site of each qubit, after about so much `work`. Also returns the work that it took.
pub fn anneal(device: &Device, legs: &Legs, work: u64, rng: &mut impl Rng) -> (Vec<Site>, u64) {
    let partners = legs.partners(FADINGS[rng.random_range(..FADINGS.len())]);
    let (qubits, centre) = (legs.qubits(), rng.random_range(..device.sites()) as Site);
    let mut site_of = Vec::from_iter(0..device.sites() as Site);
    site_of.sort_by_key(|&site| device.distance(centre, site));
    site_of[..qubits].shuffle(rng);
    let mut qubit_at = Vec::from_iter(0..site_of.len());
    qubit_at.sort_unstable_by_key(|&qubit| site_of[qubit]);

    let all = || partners.iter().flatten();
    let work_a_step = 1 + all().count() as u64 / (1 + PARTNERS_A_WORK * qubits as u64);
    let [fewest, most] = STEPS_A_QUBIT.map(|it| it * qubits as u64);
    let steps = (work / work_a_step).clamp(fewest, most);
    let mut temperature = TEMPERATURES[0] * all().map(|it| it.1).sum::<f32>() / qubits as f32;
    let sweeps = steps / qubits.max(1) as u64;
    let cooling = (TEMPERATURES[1] / TEMPERATURES[0]).powf(1.0 / sweeps as f32);
    for _ in 0..sweeps {
        temperature *= cooling;
        for qubit in 0..qubits {
            let partner = partners[qubit]
                .choose(rng)
                .filter(|_| rng.random_bool(0.75));
            let beside = site_of[partner.map_or(qubit, |it| it.0.into())];
            let Some(&to) = device.neighbours(beside).choose(rng) else {
                continue;
            };
            let (from, other) = (site_of[qubit], qubit_at[usize::from(to)]);
            let rise = |qubit: usize, other: usize, from: Site, to: Site| -> f32 {
                let pulls = partners.get(qubit).into_iter().flatten();
                let of_pull = |&(partner, weight): &(Site, f32)| {
                    let far =
                        |site| f32::from(device.distance(site, site_of[usize::from(partner)]));
                    weight * (far(to) - far(from))
                };
                (pulls.filter(|it| usize::from(it.0) != other).map(of_pull)).sum()
            };
            let rise = rise(qubit, other, from, to) + rise(other, qubit, to, from);
            if rise <= 0.0 || rng.random::<f32>() < (-rise / temperature).exp() {
                site_of.swap(qubit, other);
                qubit_at.swap(from.into(), to.into());
            }
        }
    }
    site_of.truncate(qubits);
    (site_of, steps * work_a_step)
}
