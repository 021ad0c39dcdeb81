//! The *nodes* of cubes: cells whose one write is the product of two smaller nodes.
//!
//! A cube keeps the tree of products by which it first arose. Only when it arises by another are both
//! sorted, so that the literal on the highest wire is the last factor.

use super::cells::{Cell, Cells, Source, Write};
use super::cube::{Cube, Wire};
use crate::toffoli::atom::{Atom, Shape};

/// So many unread nodes are kept in any case, since they may be needed again.
const SPARE_NODES: usize = 24;

impl Cells<'_> {
    pub(super) fn enter(&mut self, cell: Cell, cube: Cube) {
        self[cell].cube = cube;
        self.nodes.insert(cube, cell);
    }

    /// Removes the nodes that nothing reads, if there may be many or it `is_final`.
    pub(super) fn collect_garbage(&mut self, is_final: bool) -> Option<()> {
        if !is_final && self.nodes.len() <= self.node_limit {
            return Some(());
        }
        let mut nodes = Vec::from_iter(self.nodes.iter().map(|(&cube, &cell)| (cube, cell)));
        nodes.sort_unstable_by_key(|&(cube, _)| std::cmp::Reverse((cube.degree(), cube)));
        for (cube, cell) in nodes {
            let is_unread = !self.is_variable(cell) && {
                let after = self.net.along(self.last_write(cell)?, true).nth(1);
                after == Some(self.exit(cell).target())
            };
            if is_unread {
                self.nodes.remove(&cube);
                self.remove(cell)?;
            }
        }
        self.node_limit = self.nodes.len() * 5 / 4 + SPARE_NODES;
        Some(())
    }

    /// The two cells that the only write multiplies.
    fn factors(&self, cell: Cell) -> Option<[Cell; 2]> {
        match self[cell].writes[..] {
            [(_, Source::And(a, b))] => Some([a, b]),
            _ => None,
        }
    }

    /// The factor of `product` that is not `factor`, if that is one.
    fn cofactor(&self, product: Cell, factor: Cell) -> Option<Cell> {
        let [a, b] = self.factors(product)?;
        [(a, b), (b, a)]
            .into_iter()
            .find_map(|(one, other)| (one == factor).then_some(other))
    }

    /// Makes each write that multiplies two nodes read the node of their product.
    pub(super) fn name_products(&mut self, cell: Cell) -> Option<()> {
        let product = |&(atom, source): &Write| match source {
            Source::And(a, b) => Some((atom, a, b)),
            _ => None,
        };
        while let Some((atom, a, b)) = self[cell].writes.iter().find_map(product) {
            self.has_room().then_some(())?;
            let mut ways = [(a, b), (b, a)].into_iter();
            if let Some((whole, part)) = ways.find(|&(a, b)| self.cofactor(a, b).is_some()) {
                self.absorb(cell, whole, part)?;
                continue;
            }
            let cube = self[a].cube.times(self[b].cube);
            let node = |cells: &Self| cells.nodes.get(&cube?).copied();
            if let Some(node) = node(self).filter(|&node| self.cofactor(node, a) == Some(b)) {
                self.contract(cell, node)?;
                continue;
            }
            let own = self.extract(cell, &[(atom, Source::And(a, b))])?;
            if node(self).is_some() || self[a].cube.wires & self[b].cube.wires != 0 {
                self.sort(own)?;
            }
            match (self.factors(own), node(self)) {
                (Some(_), None) => {
                    self.enter(own, cube?);
                    continue;
                }
                (Some(_), Some(node)) => {
                    self.sort(node)?;
                    self.contract(own, node)?;
                }
                (None, _) => {}
            }
            self.substitute(cell, Source::Copy(own), own)?;
            self.remove(own)?;
        }
        Some(())
    }

    /// Rewrites a cell's product of two nodes until one factor is a literal, on a wire above all of
    /// the other's, or until it is no product.
    fn sort(&mut self, cell: Cell) -> Option<()> {
        while let Some(mut factors) = self.factors(cell) {
            let top = factors
                .iter()
                .map(|&factor| self[factor].cube.wires)
                .max()?
                .ilog2() as Wire;
            let is_top = |cells: &Self, cell: Cell| cells[cell].cube.wires == 1 << top;
            factors.sort_by_key(|&factor| (is_top(self, factor), !self[factor].cube.has(top)));
            let [whole, other] = factors;
            if !self[whole].cube.has(top) {
                break;
            }
            if is_top(self, whole) {
                let negative = factors
                    .into_iter()
                    .max_by_key(|&cell| self[cell].cube.negated)?;
                return self.substitute(cell, Source::And(whole, other), negative);
            }
            self.sort(whole)?;
            if self.cofactor(whole, other).is_some() {
                self.absorb(cell, whole, other)?;
                continue;
            }
            let mut parts = self.factors(whole)?;
            // Two literals on the top wire are multiplied first, and one alone last.
            parts.sort_by_key(|&part| is_top(self, part) != is_top(self, other));
            let [inner, outer] = parts;
            let product = self.associate(cell, whole, [inner, outer], other)?;
            self.name_products(product)?;
            self.substitute(cell, Source::And(product, outer), product)?;
            self.remove(product)?;
        }
        Some(())
    }

    /// `(ab)b = ab`, in a write of `cell` that multiplies the product `whole` by its factor `part`.
    fn absorb(&mut self, cell: Cell, whole: Cell, part: Cell) -> Option<()> {
        let rest = self.cofactor(whole, part)?;
        let (read, _) = self.orient(cell, Source::And(whole, part), part)?;
        let (write, source) = self.orient(whole, Source::And(rest, part), part)?;
        let [copy] = self.fresh(Shape::Cx);
        self.net
            .rewrite("split_toffoli", &[write], &[copy, write])?;
        self.net.bring(read.leg(1), write.target(), true)?;
        self.net.bring(read.leg(0), write.leg(0), true)?;
        self.net
            .rewrite("open_target_past_toffoli", &[write, read], &[read, write])?;
        let read = self.orient(cell, Source::And(whole, part), whole)?;
        self.forget(cell, read.0);
        self[whole].writes[0] = (copy, Source::Copy(rest));
        let spawns = self.pull(read, whole)?;
        self[whole].writes[0] = (write, source);
        self.net.bring(copy.leg(0), write.leg(1), false)?;
        self.net
            .rewrite("close_toffoli", &[copy, write], &[write])?;
        self.add(cell, spawns)
    }

    /// Two equal writes that read `factor`, beside a write that multiplies it.
    fn spawn_reads(&mut self, cell: Cell, source: Source, factor: Cell) -> Option<[Atom; 2]> {
        let ((toffoli, _), pair) = (self.orient(cell, source, factor)?, self.fresh(Shape::Cx));
        self.net.rewrite(
            "toffoli_spawns_idle_pair",
            &[toffoli],
            &[pair[0], pair[1], toffoli],
        )?;
        (self[cell].writes).extend(pair.map(|atom| (atom, Source::Copy(factor))));
        Some(pair)
    }

    /// A new cell with the sum of one factor from each of these writes.
    fn sum_of(&mut self, cell: Cell, factors: &[(Source, Cell)]) -> Option<Cell> {
        let read = |&(source, factor)| {
            Some((
                self.spawn_reads(cell, source, factor)?[0],
                Source::Copy(factor),
            ))
        };
        let reads: Vec<_> = factors.iter().map(read).collect::<Option<_>>()?;
        let sum = self.extract(cell, &reads)?;
        self.substitute(cell, Source::Copy(sum), sum)?;
        Some(sum)
    }

    /// Writes `factor` as `sum` and the other terms of that, in a write that multiplies it by `other`.
    fn read_through(&mut self, cell: Cell, [factor, other]: [Cell; 2], sum: Cell) -> Option<()> {
        let (toffoli, _) = self.orient(cell, Source::And(factor, other), factor)?;
        let (copy, [early]) = (
            self.find(sum, Source::Copy(factor))?,
            self.fresh(Shape::Toffoli),
        );
        self.make_last(sum, copy)?;
        self.net.bring(copy.leg(0), toffoli.leg(0), true)?;
        self.net
            .rewrite("wrap_probe", &[toffoli, copy], &[early, copy, toffoli])?;
        self.forget(cell, toffoli);
        let source = Source::And(sum, other);
        let spawns = self.pull((early, source), sum)?;
        self.add(cell, spawns.into_iter().chain([(toffoli, source)]))
    }

    /// `(uv)q = (uq)v` in the only write of `cell`, where `p` holds `uv`. Returns a new cell for `uq`.
    ///
    /// It follows from [absorbing](Self::absorb) `s = v + q` in `us`.
    fn associate(&mut self, cell: Cell, p: Cell, [u, v]: [Cell; 2], q: Cell) -> Option<Cell> {
        use Source::{And, Copy};
        self.spawn_reads(cell, And(p, q), p)?;
        self.substitute(cell, Copy(p), p)?;
        let s = self.sum_of(cell, &[(And(u, v), v), (And(p, q), q)])?;
        self.read_through(cell, [q, p], s)?;
        self.absorb(cell, p, v)?;
        // The cell holds `ps + p`. For a while, `p` is `us + uq`.
        self.read_through(p, [v, u], s)?;
        let [us, uq] = [s, q].map(|factor| {
            let write = self.orient(p, And(factor, u), factor)?;
            self.extract(p, &[write])
        });
        let (us, uq) = (us?, uq?);
        self.substitute(cell, And(p, s), p)?;
        self.absorb(cell, us, s)?;
        self.substitute(cell, And(uq, s), s)?;
        self.absorb(cell, uq, q)?;
        // The cell holds `us + uq + (uq)v + p`.
        self.substitute(p, Copy(us), us)?;
        self.substitute(p, Copy(uq), uq)?;
        self.substitute(cell, Copy(p), p)?;
        self.substitute(p, And(s, u), s)?;
        self.remove(us)?;
        self.remove(s)?;
        Some(uq)
    }

    /// Replaces the write that reads a cube's node by two that read its sides.
    pub(super) fn unfold_cube(&mut self, cell: Cell, cube: Cube, wire: Wire) -> Option<()> {
        let node = *self.nodes.get(&cube)?;
        if cube == Cube::of(wire) {
            return self.negate_literal(cell, node, cube.sides(wire)[1]);
        }
        self.substitute(cell, Source::Copy(node), node)?;
        let Some(mut factors) = self.factors(node) else {
            return Some(());
        };
        factors.sort_by_key(|&factor| !self[factor].cube.has(wire));
        let [factor, other] = factors;
        let sides = self.sum_of(cell, &[(Source::And(factor, other), factor)])?;
        self.read_through(cell, factors, sides)?;
        self.unfold_cube(sides, self[factor].cube, wire)?;
        self.substitute(cell, Source::And(sides, other), sides)?;
        self.remove(sides)?;
        self.name_products(cell)
    }

    fn negate_literal(&mut self, cell: Cell, variable: Cell, negative: Cube) -> Option<()> {
        if let Some(&node) = self.nodes.get(&negative) {
            return self.contract(cell, node);
        }
        let (read, [one, other]) = (
            self.find(cell, Source::Copy(variable))?,
            self.fresh(Shape::X),
        );
        self.net
            .rewrite("twist_target_twice", &[read], &[one, read, other])?;
        let node = self.extract(cell, &[(one, Source::One), (read, Source::Copy(variable))])?;
        self.enter(node, negative);
        self.add(cell, [(other, Source::One)])
    }
}
