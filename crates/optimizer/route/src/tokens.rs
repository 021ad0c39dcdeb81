//! Token swapping: few swaps on a device's pairs that bring every qubit to its goal.

mod shorten;

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

pub(crate) use self::shorten::shorten;
use crate::{Device, Site};

/// The swaps that sort `goals`, which holds for each site the goal of the qubit on it.
///
/// While it can, it takes the swap that most lowers the sum of the squared distances, so that far
/// qubits push near ones aside. The rest is the algorithm of Miltzow and others (2016), which always ends.
pub(crate) fn swap_tokens(device: &Device, goals: &[Site], rng: &mut impl Rng) -> Vec<[Site; 2]> {
    let mut board = Board {
        device,
        goals: goals.to_vec(),
        swaps: Vec::new(),
    };
    board.descend(rng);
    board.finish(rng);
    board.swaps
}

/// Swaps that bring the qubits on the sites `from` onto those `to`. The others may end anywhere.
pub fn swaps_between(
    device: &Device,
    [from, to]: [&[Site]; 2],
    rng: &mut impl Rng,
) -> Vec<[Site; 2]> {
    let mut goals = Vec::from_iter(0..device.sites() as Site);
    for (&from, to) in from.iter().zip(to) {
        let displaced = goals.iter().position(|it| it == to);
        goals.swap(
            from.into(),
            displaced.expect("each site is one qubit's goal"),
        );
    }
    swap_tokens(device, &goals, rng)
}

struct Board<'a> {
    device: &'a Device,
    goals: Vec<Site>,
    swaps: Vec<[Site; 2]>,
}

impl Board<'_> {
    fn goal(&self, site: Site) -> Site {
        self.goals[usize::from(site)]
    }

    fn swap(&mut self, a: Site, b: Site) {
        self.goals.swap(a.into(), b.into());
        match self.swaps.last() {
            Some(&last) if last == [a, b] || last == [b, a] => _ = self.swaps.pop(),
            _ => self.swaps.push([a, b]),
        }
    }

    /// What a swap takes off the sum of the distances, and off that of their squares.
    fn progress(&self, a: Site, b: Site) -> (i32, i32) {
        let [first, second] = [(a, b), (b, a)].map(|(from, to)| {
            let distance = |site| i32::from(self.device.distance(self.goal(from), site));
            let (now, then) = (distance(from), distance(to));
            (now - then, now * now - then * then)
        });
        (first.0 + second.0, first.1 + second.1)
    }

    fn descend(&mut self, rng: &mut impl Rng) {
        let sites = 0..self.device.sites() as Site;
        let pairs = sites.flat_map(|a| self.device.neighbours(a).iter().map(move |&b| (a, b)));
        let mut pairs: Vec<_> = pairs.filter(|(a, b)| a < b).collect();
        pairs.shuffle(rng);
        let least = rng.random_range(1..=4);
        let mut progress: Vec<_> = pairs.iter().map(|&(a, b)| self.progress(a, b)).collect();
        let mut touching = vec![Vec::new(); self.device.sites()];
        for (at, &(a, b)) in pairs.iter().enumerate() {
            touching[usize::from(a)].push(at);
            touching[usize::from(b)].push(at);
        }
        loop {
            let useful =
                (0..pairs.len()).filter(|&at| progress[at].0 > 0 || progress[at].1 >= least);
            let useful = useful.filter(|&at| progress[at].1 > 0);
            let Some(best) = useful.max_by_key(|&at| progress[at]) else {
                return;
            };
            let (a, b) = pairs[best];
            self.swap(a, b);
            for &at in [a, b].iter().flat_map(|&site| &touching[usize::from(site)]) {
                progress[at] = self.progress(pairs[at].0, pairs[at].1);
            }
        }
    }

    /// Follows where qubits want to go, until that closes a cycle or meets a qubit on its goal.
    fn finish(&mut self, rng: &mut impl Rng) {
        let (sites, mut path) = (self.device.sites(), Vec::new());
        let mut start = rng.random_range(0..sites);
        loop {
            let mut order = (start..sites).chain(0..start).map(|site| site as Site);
            let Some(mut site) = order.find(|&site| self.goal(site) != site) else {
                return;
            };
            start = site.into();
            path.clear();
            loop {
                path.push(site);
                let place = |next: Site| path.iter().position(|&earlier| earlier == next);
                let hops = self.device.hops(site, self.goal(site));
                let key = |&next: &Site| (place(next), self.goal(next) != next, rng.random::<u8>());
                let Some(next) = hops.max_by_key(key) else {
                    return;
                };
                if let Some(first) = place(next) {
                    (path[first..].windows(2).rev()).for_each(|pair| self.swap(pair[0], pair[1]));
                    break;
                } else if self.goal(next) == next {
                    self.swap(site, next);
                    break;
                }
                site = next;
            }
        }
    }
}
