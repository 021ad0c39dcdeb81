//! Choosing the order of a parity network's hubs, and the detours.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

/// Guesses at a cost are counted in these parts of a CNOT.
const PARTS: usize = 20;
/// What a detour is expected to cost, with the detours that it calls for in turn.
const DETOUR: usize = 26;
/// A new order must save one CNOT in this many to be worth its longer proof.
const CNOTS_A_SAVING: usize = 200;

pub(super) struct Plan {
    /// For each vertex, its turn as a hub. All else goes by these ranks.
    pub ranks: Vec<usize>,
    /// For each wire, the hubs that it visits.
    pub visits: Vec<BTreeSet<usize>>,
    pub cnots: usize,
}

impl Plan {
    pub fn new(vertices: usize, edges: &[[usize; 2]]) -> Self {
        let given = Self::ranked((0..vertices).collect(), edges);
        let chosen = Self::ranked(Ranking::new(vertices, edges).finish(), edges);
        match chosen.cnots + chosen.cnots / CNOTS_A_SAVING < given.cnots {
            true => chosen,
            false => given,
        }
    }

    /// The hub from which one CNOT takes `wire` to `hub`, if any.
    pub fn source(&self, wire: usize, hub: usize) -> Option<usize> {
        let before = self.visits[wire].range(..hub).next_back().copied();
        before.filter(|before| self.visits[hub].contains(before))
    }

    /// Settles the wires from the last to the first, since each asks only earlier ones for detours.
    fn ranked(ranks: Vec<usize>, edges: &[[usize; 2]]) -> Self {
        let mut visits = vec![BTreeSet::new(); ranks.len()];
        for [one, other] in edges.iter().map(|edge| edge.map(|vertex| ranks[vertex])) {
            visits[one.max(other)].insert(one.min(other));
        }
        // For each hub, how many wires come to it from each earlier hub.
        let mut arrivals = vec![BTreeMap::<usize, usize>::new(); ranks.len()];
        let mut cnots = 0;
        for wire in (0..ranks.len()).rev() {
            let mut wishes = Vec::from_iter(std::mem::take(&mut arrivals[wire]));
            wishes.retain(|(hub, _)| !visits[wire].contains(hub));
            wishes.sort_by_key(|&(_, followers)| Reverse(followers));
            for (hub, followers) in wishes {
                // What a hop costs beyond its one CNOT. Company makes a detour for it more likely.
                let extra = |from: Option<&usize>, to: Option<&usize>| match (from, to) {
                    (None, _) => 0,
                    (Some(from), Some(&to)) if visits[to].contains(from) => 0,
                    (Some(from), Some(&to)) => match arrivals[to].get(from) {
                        None => PARTS,
                        Some(1) => PARTS * 3 / 5,
                        Some(_) => PARTS / 4,
                    },
                    (Some(_), None) => PARTS,
                };
                let before = visits[wire].range(..hub).next_back();
                let after = visits[wire].range(hub..).next();
                let with = PARTS + extra(before, Some(&hub)) + extra(Some(&hub), after);
                if with < PARTS * followers + extra(before, after) {
                    visits[wire].insert(hub);
                } else {
                    cnots += followers;
                }
            }
            cnots += visits[wire].len() + usize::from(!visits[wire].is_empty());
            for (&from, &to) in visits[wire].iter().zip(visits[wire].iter().skip(1)) {
                *arrivals[to].entry(from).or_default() += 1;
            }
        }
        Self {
            ranks,
            visits,
            cnots,
        }
    }
}

/// A greedy order. The next hub is the one that the largest share of its visitors reach by one CNOT.
struct Ranking {
    neighbours: Vec<Vec<usize>>,
    ranks: Vec<Option<usize>>,
    /// For each vertex, the latest hub that it has visited.
    latest: Vec<Option<usize>>,
    /// By hub, for [`Self::merit`] to count in. It leaves zeros.
    counts: Vec<usize>,
}

impl Ranking {
    fn new(vertices: usize, edges: &[[usize; 2]]) -> Self {
        let mut neighbours = vec![Vec::new(); vertices];
        for &[one, other] in edges {
            neighbours[one].push(other);
            neighbours[other].push(one);
        }
        Self {
            neighbours,
            ranks: vec![None; vertices],
            latest: vec![None; vertices],
            counts: vec![0; vertices],
        }
    }

    fn unranked_beside(&self, vertex: usize) -> impl Iterator<Item = usize> {
        let all = self.neighbours[vertex].iter().copied();
        all.filter(|&other| self.ranks[other].is_none())
    }

    fn merit(&mut self, hub: usize) -> (usize, usize) {
        let visitors: Vec<usize> = self.unranked_beside(hub).collect();
        let sources = || visitors.iter().filter_map(|&visitor| self.latest[visitor]);
        sources().for_each(|source| self.counts[source] += 1);
        let mut take = |source: usize| PARTS * std::mem::take(&mut self.counts[source]);
        let direct: usize = self.neighbours[hub].iter().map(|&at| take(at)).sum();
        let others = sources().map(|source| take(source).saturating_sub(DETOUR));
        let saved = PARTS / 2 + direct + others.sum::<usize>();
        (1024 * saved / (visitors.len() + 1), visitors.len())
    }

    fn finish(mut self) -> Vec<usize> {
        let mut merits: Vec<_> = (0..self.ranks.len()).map(|at| self.merit(at)).collect();
        let mut heap: BinaryHeap<_> = merits.iter().copied().zip((0..).map(Reverse)).collect();
        let (mut rank, mut rated) = (0, vec![0; merits.len()]);
        while let Some((merit, Reverse(hub))) = heap.pop() {
            if self.ranks[hub].is_some() || merit != merits[hub] {
                continue;
            }
            self.ranks[hub] = Some(rank);
            rank += 1;
            let mut changed = Vec::new();
            for visitor in Vec::from_iter(self.unranked_beside(hub)) {
                self.latest[visitor] = Some(hub);
                let near = self.unranked_beside(visitor).chain([visitor]);
                changed.extend(near.filter(|&at| std::mem::replace(&mut rated[at], rank) != rank));
            }
            for vertex in changed {
                merits[vertex] = self.merit(vertex);
                heap.push((merits[vertex], Reverse(vertex)));
            }
        }
        self.ranks.into_iter().flatten().collect()
    }
}
