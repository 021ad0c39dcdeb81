//! Shortening a sequence of swaps by large neighbourhood search.
//!
//! A few neighbouring swaps are taken out, and their permutation is sorted anew on their own sites.
//! Level changes are kept too, since they bring other swaps together. See journal/routing.md.

use std::ops::Range;

use rand::{Rng, RngExt};

use super::swap_tokens;
use crate::neighbourhood::Neighbourhood;
use crate::{Device, Site};

/// The most sites of a neighbourhood lie in this range.
const SITES: Range<usize> = 4..32;

/// Other swaps on a neighbourhood's sites that make the same permutation.
fn sorted(
    device: &Device,
    old: &Neighbourhood<[Site; 2]>,
    rng: &mut impl Rng,
) -> Option<Vec<[Site; 2]>> {
    let mut goals = Vec::from_iter(0..old.sites.len() as Site);
    for &[a, b] in old.inside.iter().rev() {
        goals.swap(old.place(a)?, old.place(b)?);
    }
    let swaps = swap_tokens(&old.part(device)?, &goals, rng).into_iter();
    Some(
        swaps
            .map(|pair| pair.map(|at| old.sites[usize::from(at)]))
            .collect(),
    )
}

/// Tries one neighbourhood that grows forwards and one that grows backwards. Returns the work done,
/// in the swaps that a beam would have weighed meanwhile.
pub(crate) fn shorten(device: &Device, swaps: &mut Vec<[Site; 2]>, rng: &mut impl Rng) -> u64 {
    let mut work = 0;
    for _ in 0..2 {
        swaps.reverse();
        let first = rng.random_range(0..swaps.len().max(1));
        let old = Neighbourhood::new(device, &swaps[first..], rng.random_range(SITES), |_| true);
        let count = old.span();
        work += 8 + old.sites.len().pow(2) / 4 + count / 16;
        if old.inside.len() > 1
            && let Some(new) = sorted(device, &old, rng)
            && new.len() <= old.inside.len()
        {
            swaps.splice(first..first + count, [old.before, new, old.after].concat());
        }
    }
    work as u64
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;

    use super::*;

    #[test]
    fn a_shuffled_grid_is_still_sorted_and_by_fewer_swaps() {
        let across = (1..96)
            .filter(|site| site % 6 != 0)
            .map(|site| (site - 1, site));
        let device = Device::new(96, across.chain((6..96).map(|site| (site - 6, site)))).unwrap();
        let (mut rng, mut goals) = (SmallRng::seed_from_u64(1), Vec::from_iter(0..96));
        goals.shuffle(&mut rng);
        let mut swaps = swap_tokens(&device, &goals, &mut rng);
        let greedy = swaps.len();
        (0..4 * greedy).for_each(|_| _ = shorten(&device, &mut swaps, &mut rng));
        assert!(
            swaps.len() < greedy * 19 / 20,
            "{} of {greedy}",
            swaps.len()
        );
        for [a, b] in swaps {
            assert_eq!(device.distance(a, b), 1);
            goals.swap(a.into(), b.into());
        }
        assert!(goals.is_sorted());
    }
}
