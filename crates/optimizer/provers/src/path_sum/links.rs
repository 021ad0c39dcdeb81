//! Idle pairs: two equal CNOTs, whose ends slide through a network and bring its parts together.

use std::collections::VecDeque;

use regraft_circuit::Angle;
use rustc_hash::FxHashMap;

use super::cells::{Cell, Cells, Source};
use super::{Bank, EIGHTH, Gate, grains};
use crate::toffoli::atom::{Atom, End, Shape};

type Pair = [Atom; 2];

/// By the pair's end, by the direction, and by what it passes.
const SLIDES: [[[&str; 5]; 2]; 2] = [
    [
        [
            "h_past_idle_pair",
            "x_past_idle_pair",
            "rz_past_idle_pair",
            "control_past_idle_pair",
            "target_past_idle_pair",
        ],
        [
            "idle_pair_past_h",
            "idle_pair_past_x",
            "idle_pair_past_rz",
            "idle_pair_past_control",
            "idle_pair_past_target",
        ],
    ],
    [
        [
            "h_past_idle_targets",
            "x_past_idle_targets",
            "rz_past_idle_targets",
            "control_past_idle_targets",
            "target_past_idle_targets",
        ],
        [
            "idle_targets_past_h",
            "idle_targets_past_x",
            "idle_targets_past_rz",
            "idle_targets_past_control",
            "idle_targets_past_target",
        ],
    ],
];

/// How the controls of a pair get from before one port to before another.
#[derive(Clone, Copy)]
enum Move {
    Slide {
        forwards: bool,
    },
    /// To the other port of the same CNOT.
    Cross,
}

impl Cells<'_> {
    fn next_to(&self, pair: Pair, side: usize, forwards: bool) -> Option<End> {
        (self.net).beside((pair[usize::from(forwards)].first, side), forwards)
    }

    /// Takes one end of a pair past the next gate, and returns that.
    fn slide(&mut self, pair: Pair, side: usize, forwards: bool) -> Option<End> {
        let (gate, port) = self.next_to(pair, side, forwards)?;
        let kind = match self.net.shape(gate) {
            Shape::H => 0,
            Shape::X => 1,
            Shape::Rz => 2,
            _ => 3 + port,
        };
        let [a, b] = pair.map(|atom| atom.first);
        let (orders, way) = ([[gate, a, b], [a, b, gate]], usize::from(forwards));
        self.net
            .apply(SLIDES[side][way][kind], &orders[way], &orders[1 - way])?;
        Some((gate, port))
    }

    /// Takes one end of a pair forwards, until it has passed `goal`.
    pub(super) fn slide_past(&mut self, pair: Pair, side: usize, goal: End) -> Option<()> {
        while self.slide(pair, side, true)? != goal {}
        Some(())
    }

    fn slide_to_start(&mut self, pair: Pair) -> Option<Pair> {
        for side in [0, 1] {
            while self
                .next_to(pair, side, false)
                .is_some_and(|end| end.0 != pair[1].first)
            {
                self.slide(pair, side, false)?;
            }
        }
        Some(pair)
    }

    fn cross(&mut self, pair: Pair) -> Option<()> {
        let (gate, port) = self.next_to(pair, 0, true)?;
        let names = [pair[0].first, pair[1].first, gate];
        self.net.apply(
            ["idle_pair_slides_control", "idle_pair_slides_target"][port],
            &names,
            &names,
        )
    }

    /// A pair just before a CNOT, with its targets on the side of this port.
    fn pair_before(&mut self, (cnot, port): End) -> Option<Pair> {
        let [a, b] = self.fresh(Shape::Cx);
        let lemma = ["spawn_opposed_idle_pair", "triple_cx"][port];
        self.net.apply(lemma, &[cnot], &[a.first, b.first, cnot])?;
        Some([a, b])
    }

    /// A pair with its targets just after `end`.
    fn pair_after(&mut self, end: End) -> Option<Pair> {
        let mut earlier = std::iter::successors(Some(end), |&end| self.net.beside(end, false));
        let pair = self.pair_before(earlier.find(|end| self.net.shape(end.0) == Shape::Cx)?)?;
        self.slide_past(pair, 1, end).map(|()| pair)
    }

    /// Takes the controls of a pair to just before the nearest port that `is_goal`.
    fn lead(&mut self, pair: Pair, is_goal: impl Fn(&Self, End) -> bool) -> Option<End> {
        let is_own = |end: &End| pair.iter().any(|atom| atom.first == end.0);
        let beside = |end, forwards| match self.net.beside(end, forwards)? {
            end if is_own(&end) && end.1 == 0 => self.next_to(pair, 0, forwards),
            end => Some(end),
        };
        let start = self.next_to(pair, 0, true)?;
        let (mut ways, mut queue) = (
            FxHashMap::from_iter([(start, None)]),
            VecDeque::from([start]),
        );
        let goal = loop {
            let end = queue.pop_front()?;
            if is_goal(self, end) {
                break end;
            }
            let across = (self.net.shape(end.0) == Shape::Cx).then_some((end.0, 1 - end.1));
            let slides =
                [false, true].map(|forwards| (beside(end, forwards), Move::Slide { forwards }));
            for (next, way) in slides.into_iter().chain([(across, Move::Cross)]) {
                if let Some(next) = next.filter(|next| !is_own(next) && !ways.contains_key(next)) {
                    ways.insert(next, Some((end, way)));
                    queue.push_back(next);
                }
            }
        };
        self.net.work += ways.len() as u64 / 4;
        let path = Vec::from_iter(std::iter::successors(ways[&goal], |(end, _)| ways[end]));
        for (_, way) in path.into_iter().rev() {
            match way {
                Move::Slide { forwards } => _ = self.slide(pair, 0, forwards)?,
                Move::Cross => self.cross(pair)?,
            }
        }
        Some(goal)
    }

    /// Gives each wire its variable and its last cell. Also parks pairs at the starts of the wires,
    /// which keep them all connected, and returns those. `gates` are the net's, in the order of their names.
    pub(super) fn set_up(
        &mut self,
        gates: &[Gate],
        wires: usize,
    ) -> Option<(Vec<Cell>, Vec<Pair>)> {
        let (mut groups, mut firsts) = (
            Vec::from_iter((0..wires).map(|wire| 1u64 << wire)),
            vec![None; wires],
        );
        let mut joints = Vec::new();
        for (gate, name) in gates.iter().zip(0..) {
            if let Gate::Cx(control, target) = *gate
                && groups[usize::from(control)] >> target & 1 == 0
            {
                let group = groups[usize::from(control)] | groups[usize::from(target)];
                super::wires_in(group).for_each(|wire| groups[usize::from(wire)] = group);
                for (port, wire) in [control, target].into_iter().enumerate() {
                    firsts[usize::from(wire)].get_or_insert((name, port));
                }
                joints.push((name, 1));
            }
        }
        let mut cells = Vec::new();
        for (first, wire) in firsts.into_iter().zip(0..) {
            let pair = self.pair_before(first?)?;
            self.cross(pair)?;
            self.net.rewrite("turn_idle_pair", &pair, &pair)?;
            self.slide_to_start(pair)?;
            let variable = self.variable(pair[0]);
            self.enter(variable, super::Cube::of(wire));
            cells.push(self.copy_of(variable, pair));
        }
        let park = |joint| {
            self.pair_before(joint)
                .and_then(|pair| self.slide_to_start(pair))
        };
        Some((cells, joints.into_iter().map(park).collect::<Option<_>>()?))
    }

    /// Lets a cell with no writes read another such.
    pub(super) fn read_zero(&mut self, cell: Cell, zero: Cell) -> Option<()> {
        let pair = self.pair_after((self[cell].entry.first, 1))?;
        let entry = (self[zero].entry.first, 1);
        self.lead(pair, |_, end| end == entry)?;
        self.slide(pair, 0, true)?;
        self[cell].writes.push((pair[1], Source::Copy(zero)));
        self.drop_zero_read(pair[0], zero)
    }

    /// Puts `gates` after the wires' last `cells`, and their inverse before them.
    pub(super) fn insert(&mut self, cells: &[Cell], gates: &[Gate], bank: &Bank) -> Option<()> {
        let last = |&cell| Some(self.last_write(cell)?.end(true));
        let mut ends: Vec<End> = cells.iter().map(last).collect::<Option<_>>()?;
        for gate in gates.iter().rev() {
            self.has_room().then_some(())?;
            let target = usize::from(gate.target());
            let pair = self.pair_after(ends[target])?;
            ends[target] = (pair[0].first, 0);
            match gate {
                Gate::H(_) => self.net.rewrite("idle_pair_to_h", &pair, &pair)?,
                Gate::X(_) => self.net.rewrite("idle_pair_to_x", &pair, &pair)?,
                Gate::Rz(_, angle) => self.make_opposites(pair, angle, bank)?,
                &Gate::Cx(control, _) => {
                    let goal =
                        std::mem::replace(&mut ends[usize::from(control)], (pair[0].first, 0));
                    self.lead(pair, |_, end| end == goal)?;
                    self.slide(pair, 0, true)?;
                    ends[target].1 = 1;
                }
            }
        }
        Some(())
    }

    /// Makes a pair into the rotations by `-angle` and by `angle`.
    fn make_opposites(&mut self, pair: Pair, angle: &Angle, bank: &Bank) -> Option<()> {
        let [a, b] = pair.map(|atom| atom.first);
        if let Some(turns) = angle.as_turns().filter(|turns| turns % EIGHTH == 0) {
            self.net.apply("idle_pair_to_zero", &[a, b], &[a, b])?;
            for _ in 0..(turns as i64 / EIGHTH as i64).abs() {
                self.net.apply("turn_opposites", &[a, b], &[a, b])?;
            }
        } else if let Some(grains) = grains(angle) {
            self.net.apply("idle_pair_to_zero", &[a, b], &[a, b])?;
            for bit in (0..=grains.ilog2()).rev() {
                self.net.apply("double_opposites", &[a, b], &[a, b])?;
                if grains >> bit & 1 == 1 {
                    self.net.apply("nudge_opposites", &[a, b], &[a, b])?;
                }
            }
        } else {
            let (source, doublings) = bank.get(angle)?;
            let shadows = [source.shadow(), (-source).shadow()];
            let (rz, _) = self.lead(pair, |cells, (gate, _)| {
                let found = cells.net.angle(gate);
                shadows.contains(&found.shadow()) && (found == source || *found == -source)
            })?;
            self.slide(pair, 0, true)?;
            self.net
                .apply("idle_pair_to_rz", &[rz, a, b], &[rz, a, b])?;
            for _ in 0..*doublings {
                self.net.apply("double_opposites", &[a, b], &[a, b])?;
            }
        }
        match self.net.angle(b) == angle {
            true => Some(()),
            false => self.net.apply("rz_past_rz", &[a, b], &[a, b]),
        }
    }

    /// Removes a cell with no writes, whose phase is a whole number of T gates.
    ///
    /// A T gate is a Toffoli, times a circuit that only reads the same wire. On a 0 both vanish.
    pub(super) fn drop_global_phase(&mut self, cell: Cell, angle: &Angle) -> Option<()> {
        let phase = self[cell].phase?;
        for _ in 0..angle.as_turns()? / EIGHTH {
            let ([t], [toffoli]) = (self.fresh(Shape::Rz), self.fresh(Shape::Toffoli));
            let (entry, [a, b]) = (self[cell].entry, self.spawn_entries(self[cell].next)?);
            self.net.bring(phase.leg(0), entry.target(), true)?;
            self.net.rewrite("split_t", &[phase], &[t, phase])?;
            self.net.bring(phase.leg(0), b.leg(0), true)?;
            let rest: [Atom; 14] = self.fresh(Shape::Rz);
            let made = [&[toffoli], &rest[..], &[a, b]].concat();
            self.net.rewrite("t_to_toffoli", &[t, a, b], &made)?;
            let rest = rest.map(|atom| self.net.atom(atom.first));
            self.drop_zero_read(toffoli, cell)?;
            let mut idle = Vec::new();
            for atom in rest {
                match self.net.beside((entry.first, 1), true) == Some((atom.first, 0)) {
                    true => self.drop_zero_read(atom, cell)?,
                    false => idle.push(atom),
                }
            }
            self.net.rewrite("drop_idle_toffoli", &idle, &[])?;
            self.net.cancel(a, b)?;
        }
        self.remove(cell)
    }
}
