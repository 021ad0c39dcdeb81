//! Which links are folded into one diff, and which diffs get the credits.

use std::cmp::Reverse;

use regraft_circuit::Cost;
use regraft_diff::{MAX_REWRITE_STEPS, USUAL_REWRITE_GATES};

use super::{Finder, Pending};

/// How much may be folded into one diff.
#[derive(Clone, Copy)]
struct Limits {
    links: usize,
    /// Summed over the links, so a gate may count more than once.
    gates: usize,
    folds_walks: bool,
}

/// Tried in turn until the diffs fit the credits. Larger folds differ from each other more often,
/// and each new one is checked and stored with its whole proof.
const LEVELS: [Limits; 4] = [
    Limits {
        links: 24,
        gates: 2048,
        folds_walks: false,
    },
    Limits {
        links: 6,
        gates: 2048,
        folds_walks: true,
    },
    Limits {
        links: 48,
        gates: 4096,
        folds_walks: true,
    },
    Limits {
        links: 1024,
        gates: USUAL_REWRITE_GATES,
        folds_walks: true,
    },
];

/// Links that become one diff.
#[derive(Default)]
struct Group {
    /// Empty once it has joined a later group.
    links: Vec<usize>,
    gates: usize,
    steps: usize,
    gain: Cost,
    /// Whether a later link may join it. Not once another group builds on it: they could then build
    /// on each other.
    is_open: bool,
}

impl Group {
    fn of(at: usize, link: &Pending, limits: Limits) -> Self {
        let rewrite = &link.rewrite;
        Self {
            links: vec![at],
            gates: (rewrite.before().gates.len()).max(rewrite.after().gates.len()),
            steps: rewrite.steps().len(),
            gain: link.gain,
            is_open: limits.folds_walks || link.finder == Finder::Pass,
        }
    }

    fn can_take(&self, other: &Group, limits: Limits) -> bool {
        (self.is_open && other.is_open)
            && self.links.len() + other.links.len() <= limits.links
            && self.gates + other.gates <= limits.gates
            && self.steps + other.steps <= MAX_REWRITE_STEPS / 4
    }

    fn take(&mut self, mut other: Group) {
        other.links.append(&mut self.links);
        self.links = other.links;
        self.gates += other.gates;
        self.steps += other.steps;
        self.gain += other.gain;
    }
}

/// All the links in groups. Each group has the number of its last link, so parents come first.
struct Grouping<'a> {
    /// For each link, the links that it builds on.
    parents: &'a [Vec<usize>],
    groups: Vec<Group>,
    /// For each link, itself or a later link of its group.
    leaders: Vec<usize>,
}

impl<'a> Grouping<'a> {
    fn new(links: &[Pending], parents: &'a [Vec<usize>], limits: Limits) -> Self {
        let mut this = Self {
            parents,
            groups: Vec::with_capacity(links.len()),
            leaders: (0..links.len()).collect(),
        };
        for (at, link) in links.iter().enumerate() {
            let mut group = Group::of(at, link, limits);
            for &parent in parents[at].iter().rev() {
                let leader = this.group_of(parent);
                let Some(earlier) = this.groups.get_mut(leader) else {
                    continue;
                };
                if group.can_take(earlier, limits) {
                    group.take(std::mem::take(earlier));
                    this.leaders[leader] = at;
                } else {
                    earlier.is_open = false;
                }
            }
            this.groups.push(group);
        }
        this
    }

    fn group_of(&mut self, mut link: usize) -> usize {
        while self.leaders[link] != link {
            self.leaders[link] = self.leaders[self.leaders[link]];
            link = self.leaders[link];
        }
        link
    }

    /// The groups that are worth a diff, most gain first, each after those that it builds on.
    fn wanted(&mut self, takes_idle: bool) -> Vec<usize> {
        // No extractor chooses a diff that gains nothing, and once it has forgotten that one it can
        // take no descendant either.
        let is_wanted =
            |&Group { gain, .. }: &Group| gain.two_qubit > 0 || takes_idle && gain > Cost::ZERO;
        let mut stack: Vec<(usize, bool)> = (0..self.groups.len())
            .filter(|&at| is_wanted(&self.groups[at]))
            .map(|at| (at, false))
            .collect();
        stack.sort_unstable_by_key(|&(at, _)| (self.groups[at].gain.two_qubit, Reverse(at)));
        let (mut is_seen, mut order) = (vec![false; self.groups.len()], Vec::new());
        while let Some((group, is_ready)) = stack.pop() {
            if is_ready {
                order.push(group);
            } else if !std::mem::replace(&mut is_seen[group], true) {
                stack.push((group, true));
                for at in 0..self.groups[group].links.len() {
                    for &parent in &self.parents[self.groups[group].links[at]] {
                        stack.push((self.group_of(parent), false));
                    }
                }
            }
        }
        order
    }
}

/// At most `credits` groups of `links`, parents first, each with its links oldest first.
pub(super) fn choose(links: &[Pending], credits: usize, takes_idle: bool) -> Vec<Vec<usize>> {
    if credits == 0 {
        return Vec::new();
    }
    let place = |name| links.binary_search_by_key(name, |link| link.first).ok();
    let parents = links
        .iter()
        .map(|link| link.parents.iter().filter_map(place).collect());
    let parents: Vec<Vec<usize>> = parents.collect();
    let mut levels = LEVELS.into_iter().peekable();
    while let Some(limits) = levels.next() {
        let mut grouping = Grouping::new(links, &parents, limits);
        let mut wanted = grouping.wanted(takes_idle);
        let is_paying = |&group: &usize| grouping.groups[group].gain.two_qubit > 0;
        let needed = wanted.iter().rposition(is_paying).map_or(0, |at| at + 1);
        if needed <= credits || levels.peek().is_none() {
            wanted.truncate(credits);
            wanted.sort_unstable();
            let members = |group: usize| {
                let mut members = std::mem::take(&mut grouping.groups[group].links);
                members.sort_unstable();
                members
            };
            return wanted.into_iter().map(members).collect();
        }
    }
    Vec::new()
}
