//! The best compatible subset of a component: by branch and bound if it is small, and otherwise by
//! local search. Cycles are learnt as they are met.

use std::cmp::Reverse;

use regraft_circuit::Cost;

use crate::allowance::ByKind;
use crate::set::Set;

/// Branch and bound is tried on components of up to this many diffs,
const MAX_EXACT_MEMBERS: usize = 40;
/// and gives up after this many branches, which is enough for any twelve.
const MAX_BRANCHES: usize = 1 << 13;
/// The most cycles to meet in one component.
const MAX_CYCLES: usize = 64;
/// The most passes of one greedy climb.
const MAX_PASSES: usize = 8;

/// Choices that are known to have a cycle: those with all of `with` and none of `without`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cyclic {
    pub with: Set,
    pub without: Set,
}

/// One diff of a component.
#[derive(Clone, Copy)]
struct Member {
    gain: Cost,
    rotations_saved: ByKind<i64>,
    /// Itself and its ancestors.
    needs: Set,
    /// Itself and its descendants.
    supports: Set,
    /// Every member that it cannot be chosen with.
    excludes: Set,
}

/// Diffs reduced to gains, ancestry and conflicts.
pub(crate) struct Problem {
    members: Vec<Member>,
    /// The members whose own ancestors are compatible.
    possible: Set,
    /// The members that cost more than they remove.
    losing: Set,
}

impl Problem {
    /// Takes each member's gain, saved rotations, parents and direct rivals. Parents come first.
    pub fn new(diffs: impl Iterator<Item = (Cost, ByKind<i64>, Set, Set)>) -> Problem {
        let mut members: Vec<Member> = Vec::new();
        for (place, (gain, rotations_saved, parents, rivals)) in diffs.enumerate() {
            let itself = Set::from_iter([place]);
            let needs = parents
                .iter()
                .fold(itself, |all, parent| all | members[parent].needs);
            members.push(Member {
                gain,
                rotations_saved,
                needs,
                supports: Set::EMPTY,
                excludes: rivals,
            });
            needs
                .iter()
                .for_each(|ancestor| members[ancestor].supports.insert(place));
        }
        for place in 0..members.len() {
            let Member {
                needs,
                excludes: rivals,
                ..
            } = members[place];
            let direct = rivals
                .iter()
                .fold(Set::EMPTY, |all, rival| all | members[rival].supports);
            members[place].excludes = needs
                .iter()
                .fold(direct, |all, ancestor| all | members[ancestor].excludes);
        }
        let those = |test: fn(&Member) -> bool| {
            (0..members.len())
                .filter(|&place| test(&members[place]))
                .collect()
        };
        Problem {
            possible: those(|member| !member.needs.meets(member.excludes)),
            losing: those(|member| member.gain < Cost::ZERO),
            members,
        }
    }

    fn gain(&self, set: Set) -> Cost {
        set.iter().map(|place| self.members[place].gain).sum()
    }

    fn rotations_saved(&self, set: Set, kind: usize) -> impl Iterator<Item = i64> {
        (set.iter()).map(move |place| self.members[place].rotations_saved[kind])
    }

    /// How much more than `chosen` a choice can gain, cycles and rotations aside.
    pub fn headroom(&self, chosen: Set, work: &mut usize) -> Cost {
        let mut solver = Solver::new(self, chosen, [i64::MAX / 2; 2], |_| Ok(()));
        solver.solve(self.possible - self.losing);
        *work += solver.work;
        solver.gain - self.gain(chosen)
    }

    /// `set` with the member and its ancestors put in, and what they exclude taken out.
    fn taking(&self, set: Set, place: usize) -> Set {
        (set - self.members[place].excludes) | self.members[place].needs
    }

    fn improves(&self, old: Set, new: Set) -> bool {
        self.gain(new - old) > self.gain(old - new)
    }
}

/// A search for a better choice. `adopt` is given each one found, and either makes it or says why not.
pub(crate) struct Solver<'a, F> {
    problem: &'a Problem,
    adopt: F,
    chosen: Set,
    gain: Cost,
    cycles: Vec<Cyclic>,
    /// The rotations that are spare if no member is chosen.
    spare: ByKind<i64>,
    /// The kinds of rotation with more of which there may be a better choice.
    pub lacking: ByKind<bool>,
    /// Choices looked at.
    pub work: usize,
}

impl<'a, F: FnMut(Set) -> Result<(), Cyclic>> Solver<'a, F> {
    /// `spare` is the rotations that `chosen` leaves.
    pub fn new(problem: &'a Problem, chosen: Set, spare: ByKind<i64>, adopt: F) -> Self {
        Solver {
            problem,
            adopt,
            chosen,
            gain: problem.gain(chosen),
            cycles: Vec::new(),
            spare: std::array::from_fn(|kind| {
                spare[kind] - problem.rotations_saved(chosen, kind).sum::<i64>()
            }),
            lacking: ByKind::default(),
            work: 0,
        }
    }

    /// Finds the optimum, or else searches around `starts` and returns false.
    pub fn solve(&mut self, starts: Set) -> bool {
        let is_exact = self.solve_exactly();
        if !is_exact {
            self.search_locally(starts);
        }
        is_exact
    }

    fn solve_exactly(&mut self) -> bool {
        if self.problem.members.len() > MAX_EXACT_MEMBERS {
            return false;
        }
        // Once the contested members are decided the bound is tight, and the rest costs little.
        let mut order: Vec<usize> = self.problem.possible.iter().collect();
        order.sort_by_key(|&place| {
            let member = &self.problem.members[place];
            let adds_rotations = member.rotations_saved.iter().any(|&saved| saved < 0);
            Reverse((adds_rotations.then_some(member.gain), member.excludes.len()))
        });
        self.branch(&order, Set::EMPTY, self.problem.possible);
        !self.is_spent()
    }

    fn is_spent(&self) -> bool {
        self.work >= MAX_BRANCHES || self.cycles.len() >= MAX_CYCLES
    }

    /// Tries every way to add members of `open` to `taken` that could beat the best so far.
    fn branch(&mut self, order: &[usize], taken: Set, open: Set) {
        self.work += 1;
        let bound = self.problem.gain(taken | (open - self.problem.losing));
        if bound <= self.gain || self.is_spent() || self.must_cycle(taken, open) {
            return;
        }
        // Until a better choice has been refused, the bound alone must not suggest a lack.
        if self.lacking.contains(&true) && self.must_overdraw(taken, open) {
            return;
        }
        let Some(next) = order.iter().position(|&place| open.contains(place)) else {
            return self.propose(taken);
        };
        let member = self.problem.members[order[next]];
        self.branch(
            &order[next..],
            taken | member.needs,
            open - member.needs - member.excludes,
        );
        self.branch(&order[next..], taken, open - member.supports);
    }

    /// Whether `taken` has a known cycle, whichever members of `open` are added.
    fn must_cycle(&self, taken: Set, open: Set) -> bool {
        self.cycles
            .iter()
            .any(|cycle| (cycle.with - taken).is_empty() && !cycle.without.meets(taken | open))
    }

    /// Whether `taken` has too many rotations, whichever members of `open` are added. Notes the lack.
    fn must_overdraw(&mut self, taken: Set, open: Set) -> bool {
        let lacking = (0..self.spare.len()).find(|&kind| {
            let possible = self
                .problem
                .rotations_saved(open, kind)
                .filter(|&it| it > 0);
            let saved = self.problem.rotations_saved(taken, kind).chain(possible);
            self.spare[kind] + saved.sum::<i64>() < 0
        });
        lacking.inspect(|&kind| self.lacking[kind] = true).is_some()
    }

    fn propose(&mut self, set: Set) {
        let gain = self.problem.gain(set);
        if gain <= self.gain
            || self.cycles.len() >= MAX_CYCLES
            || self.must_cycle(set, Set::EMPTY)
            || self.must_overdraw(set, Set::EMPTY)
        {
            return;
        }
        match (self.adopt)(set) {
            Ok(()) => (self.chosen, self.gain) = (set, gain),
            Err(cycle) => self.cycles.push(cycle),
        }
    }

    /// Forces in each of the members `starts`, and each longest run of compatible arrivals that has
    /// one of them; repairs the rest greedily; and keeps what is better. A worker's diffs arrive
    /// together and fit together, and often win only together.
    fn search_locally(&mut self, starts: Set) {
        self.propose(self.climb(self.chosen, Set::EMPTY));
        let mut run = Set::EMPTY;
        for place in self.problem.possible.iter() {
            if let Some(conflict) = (self.problem.members[place].excludes & run).iter().last() {
                self.force(run, starts);
                run = run.iter().filter(|&member| member > conflict).collect();
            }
            run.insert(place);
        }
        self.force(run, starts);
        for start in (starts & self.problem.possible).iter() {
            self.force(Set::from_iter([start]), starts);
        }
    }

    fn force(&mut self, forced: Set, starts: Set) {
        if !(forced - self.chosen).meets(starts) {
            return;
        }
        self.work += 2 * self.problem.members.len();
        let set = forced
            .iter()
            .fold(self.chosen, |set, place| self.problem.taking(set, place));
        let repaired = self.climb(set, forced);
        self.propose(if forced.len() > 1 {
            self.climb(repaired, Set::EMPTY)
        } else {
            repaired
        });
    }

    /// Takes or drops one member at a time while that gains, leaving `kept` in.
    fn climb(&self, mut set: Set, kept: Set) -> Set {
        let problem = self.problem;
        for _ in 0..MAX_PASSES {
            let start = set;
            let additions = (problem.possible - set).iter().map(|place| (place, true));
            for (place, take) in
                additions.chain((problem.losing & set).iter().map(|place| (place, false)))
            {
                let next = if take {
                    problem.taking(set, place)
                } else {
                    set - problem.members[place].supports
                };
                if (kept - next).is_empty()
                    && problem.improves(set, next)
                    && !self.must_cycle(next, Set::EMPTY)
                {
                    set = next;
                }
            }
            if set == start {
                break;
            }
        }
        set
    }
}
