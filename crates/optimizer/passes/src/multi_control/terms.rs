//! From the phases of a path sum to terms that can be built with the angles that it has.

use std::collections::BTreeMap;

use regraft_circuit::Angle;
use regraft_provers::path_sum::cube::{Cube, Esop, Wire, wires_in};
use regraft_provers::path_sum::{Bank, Gate, HALF, PathSum, QUARTER, is_clifford_t};

/// The most rotations in a row that stand for one.
const MAX_PARTS: usize = 8;

/// An angle, as a sum of angles that the [`Bank`] has.
#[derive(Clone, Default)]
pub(super) struct Turn {
    sum: Angle,
    parts: Vec<Angle>,
}

impl Turn {
    fn of(angle: Angle) -> Self {
        Self {
            parts: vec![angle.clone()],
            sum: angle,
        }
    }

    fn times(&self, factor: i64) -> Self {
        Self {
            sum: self.sum.times(factor),
            parts: self.parts.iter().map(|part| part.times(factor)).collect(),
        }
    }

    fn add(&mut self, other: &Turn, bank: &Bank) {
        self.sum = &self.sum + &other.sum;
        self.parts.extend_from_slice(&other.parts);
        if bank.has(&self.sum) {
            self.parts = vec![self.sum.clone()];
        } else if self.parts.len() > 2 {
            let whole = self.parts.extract_if(.., |part| is_clifford_t(part));
            let whole = whole.fold(Angle::ZERO, |sum, part| &sum + &part);
            self.parts.push(whole);
        }
    }

    pub fn gates(&self, wire: Wire) -> impl Iterator<Item = Gate> {
        let parts = self.parts.iter().filter(|part| !part.is_zero());
        parts.map(move |part| Gate::Rz(wire, part.clone()))
    }
}

/// A diagonal operator, in parts that commute.
pub(super) struct Terms {
    /// For each wire, the rotations that it takes while some cubes are added to it.
    pub rotations: BTreeMap<Wire, BTreeMap<Esop, Turn>>,
    /// The states to negate.
    pub signs: Esop,
    /// Phases on single cubes that are neither of those yet, by degree.
    loose: BTreeMap<(u32, Cube), Turn>,
    wires: u64,
    bank: Bank,
}

impl Terms {
    pub fn of(sum: &PathSum<()>) -> Option<Self> {
        let mut terms = Self {
            rotations: BTreeMap::new(),
            signs: Esop::default(),
            loose: BTreeMap::new(),
            wires: u64::MAX >> (u64::BITS - u32::from(sum.wire_count())),
            bank: Bank::of(sum),
        };
        let phases = sum.terms();
        let mut votes = [0; u64::BITS as usize];
        for wire in phases
            .iter()
            .flat_map(|(sum, _)| pivots(sum).filter(|_| sum.len() > 1))
        {
            votes[usize::from(wire)] += 1;
        }
        // A phase on a cube is built from rotations, which give other states the opposite phase.
        let mut global = Turn::default();
        for (sum, angle) in phases {
            let turn = Turn::of(angle);
            if sum.is_empty() || sum.len() == 1 && sum[0].degree() > 1 {
                global.add(&turn, &terms.bank);
                sum.first().inspect(|&&cube| terms.loosen(cube, &turn));
            } else {
                let pivot = pivots(&sum).max_by_key(|&wire| votes[usize::from(wire)])?;
                terms.rotate(pivot, &sum, &turn);
            }
        }
        if !is_clifford_t(&global.sum) {
            let toward = terms.goal(Cube::ONE, &-&global.sum);
            let wire = wires_in(toward.wires).next()?;
            let literal = toward.on(1 << wire);
            terms.rotate(wire, &[literal], &global);
            terms.raise(literal, &global.times(-1))?;
        }
        while let Some(((_, cube), turn)) = terms.loose.pop_first() {
            terms.settle(cube, &turn)?;
        }
        let mut turns = terms.rotations.values().flat_map(BTreeMap::values);
        turns
            .all(|turn| turn.parts.len() <= MAX_PARTS)
            .then_some(terms)
    }

    fn loosen(&mut self, cube: Cube, turn: &Turn) {
        (self.loose.entry((cube.degree(), cube)).or_default()).add(turn, &self.bank);
    }

    /// Adds a rotation on `sum`, in which `wire` stands alone.
    fn rotate(&mut self, wire: Wire, sum: &[Cube], turn: &Turn) {
        let is_negated = sum.iter().any(|cube| cube.has(wire) && cube.negated != 0);
        let rest = Esop::from_iter(sum.iter().copied().filter(|cube| !cube.has(wire)));
        let rotations = self.rotations.entry(wire).or_default();
        let total = rotations.entry(rest.clone()).or_default();
        total.add(&turn.times(if is_negated { -1 } else { 1 }), &self.bank);
        if total.sum.is_zero() {
            rotations.remove(&rest);
        }
    }

    fn settle(&mut self, cube: Cube, turn: &Turn) -> Option<()> {
        match turn.sum.as_turns() {
            Some(0) => {}
            Some(HALF) => self.signs.add([cube]),
            Some(turns) if turns % QUARTER == 0 && cube.degree() == 2 => {
                for (sum, angle) in halved(cube, turns) {
                    self.rotate(sum.wires().ilog2() as Wire, &sum, &Turn::of(angle));
                }
            }
            _ => self.raise(cube, turn)?,
        }
        Some(())
    }

    /// The cube that a phase on `cube` should grow towards: best, one whose phase it then cancels.
    fn goal(&self, cube: Cube, angle: &Angle) -> Cube {
        let wider = self.loose.iter().map(|(&(_, wider), turn)| (wider, turn));
        let wider = wider.filter(|&(wider, _)| wider != cube && wider.on(cube.wires) == cube);
        let cancels = |&(wider, turn): &(Cube, &Turn)| {
            let doublings = wider.degree() - cube.degree().max(1);
            (angle.shadow() << doublings).wrapping_add(turn.sum.shadow()) == 0
        };
        let all = Cube {
            wires: self.wires,
            ..cube
        };
        let best = wider.clone().find(cancels).or(wider.clone().next_back());
        best.map_or(all, |(wider, _)| wider)
    }

    /// `a·m = a[t + m] - a[t] + 2a·tm`, for any literal `t` that `m` lacks.
    fn raise(&mut self, cube: Cube, turn: &Turn) -> Option<()> {
        let goal = self.goal(cube, &turn.sum);
        let wire = wires_in(goal.wires & !cube.wires).next()?;
        let literal = goal.on(1 << wire);
        self.rotate(wire, &[literal, cube], turn);
        self.rotate(wire, &[literal], &turn.times(-1));
        self.loosen(cube.times(literal)?, &turn.times(2));
        Some(())
    }
}

/// The wires that stand alone in `sum`, and nowhere else in it.
fn pivots(sum: &Esop) -> impl Iterator<Item = Wire> {
    let literals = sum.iter().filter(|cube| cube.degree() == 1);
    let wires = literals.map(|cube| cube.wires.ilog2() as Wire);
    wires.filter(|&wire| sum.iter().filter(|cube| cube.has(wire)).count() == 1)
}

/// A phase on a cube of two literals, as rotations by half of it on each and on their sum.
pub(super) fn halved(cube: Cube, turns: u64) -> [(Esop, Angle); 3] {
    let half = Angle::from_turns(turns / 2);
    let [a, b] = [cube.wires.trailing_zeros(), cube.wires.ilog2()].map(|wire| cube.on(1 << wire));
    [(&[a][..], 1), (&[b], 1), (&[a, b], -1)]
        .map(|(sum, sign)| (sum.iter().copied().collect(), half.times(sign)))
}
