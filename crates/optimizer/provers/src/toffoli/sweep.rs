//! The proof of [goals](Goal): gates that read the same values meet, however far apart they stand.
//!
//! One sweep goes back in time. The later gate's legs board *carriers*, [cells](super::cells) that copy
//! a value, and alight beside the earlier gate. A carrier's source moves back along its wire. Each write
//! that it passes leaves a copy in the carrier, whose legs ride in turn until an equal copy cancels it.
//! Where the wire holds some other value twice, the source rides that value's carrier, so each write is
//! passed about once. `journal/mirrors.md` has the algebra.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;

use super::atom::{Atom, Leg, MAX_LEGS, Shape};
use super::cells::Cell;
use super::net::Net;
use super::values::{Event, Id, NONE, Term, Value, Values};

/// What a planner asks for. The events are in time order, and read the same families.
pub enum Goal {
    /// Two equal writes go. Whatever stands between them on their target commutes with them, or goes
    /// by an earlier goal.
    Drop([Id; 2]),
    /// Rotations, or gadgets, whose angles sum to nothing go.
    Pool(Vec<Id>),
    /// Two exact gates, of which the second restores the target's value, take their relative-phase
    /// form. Toffolis then use the control on the wire of this version only once.
    Relax([Id; 2], Id),
    /// The same for two gates with three controls, into `rc3x`. Their target is not negated between them.
    Shorten([Id; 2]),
    /// Each of two Margolus gates is undone by the next write on its target, and one CNOT reads that
    /// between. Those CNOTs get the products themselves, whose phases then cancel.
    Inline([Id; 2]),
    /// Two Toffolis that add the same product, to any wires, lose the phases on their controls.
    Split([Id; 2]),
}

impl Goal {
    pub fn events(&self) -> &[Id] {
        match self {
            Goal::Drop(pair)
            | Goal::Relax(pair, _)
            | Goal::Shorten(pair)
            | Goal::Inline(pair)
            | Goal::Split(pair) => pair,
            Goal::Pool(events) => events,
        }
    }
}

/// An atom whose legs may be in carriers.
struct Rider {
    atom: Atom,
    /// The cell that its first control reads, if it copies a gate with three.
    product: Option<Cell>,
    /// The carrier of each of its [legs](Self::legs).
    seats: [usize; 3],
}

impl Rider {
    fn new(atom: Atom) -> Self {
        Self {
            atom,
            product: None,
            seats: [0; 3],
        }
    }

    /// Those that read the net's own wires.
    fn legs(&self) -> impl Iterator<Item = Leg> + use<> {
        let own = self.atom.legs().skip(self.product.iter().len());
        let factors = self.product.into_iter().flat_map(|cell| cell.source.legs());
        own.chain(factors).filter(|leg| leg.is_read())
    }
}

struct Carrier {
    cell: Cell,
    annexes: Vec<Cell>,
    value: Value,
    /// The legs that it holds. It is closed when the last has left.
    riders: usize,
    /// The version that its source reads, or will when it has alighted.
    version: Id,
    /// The latest version of its family that is not after that one.
    bound: Id,
    /// The carrier that its source rides.
    seat: Option<usize>,
    x: Option<Atom>,
    terms: FxHashMap<Term, Rider>,
}

struct Sweep<'a> {
    net: &'a mut Net,
    values: &'a Values,
    carriers: Vec<Carrier>,
    by_value: FxHashMap<Value, usize>,
    /// By wire, the carriers whose sources stand on it.
    standing: FxHashMap<u32, Vec<usize>>,
    /// By event, its goal and the carriers that pass it.
    agenda: BTreeMap<Id, (Option<usize>, Vec<usize>)>,
    /// By goal, what is on its way to the next earlier event.
    sent: Vec<Vec<Rider>>,
}

/// An atom that is to board at the event under way, and the carrier whose term it is, if any.
type Boarder = (Rider, Option<(usize, Term)>);

pub fn prove(net: &mut Net, values: &Values, goals: &[Goal]) -> Option<()> {
    let mut sweep = Sweep {
        net,
        values,
        carriers: Vec::new(),
        by_value: FxHashMap::default(),
        standing: FxHashMap::default(),
        agenda: BTreeMap::new(),
        sent: goals.iter().map(|_| Vec::new()).collect(),
    };
    for (number, goal) in goals.iter().enumerate() {
        let entry = |&event| (event, (Some(number), Vec::new()));
        sweep.agenda.extend(goal.events().iter().map(entry));
    }
    while let Some((event, (goal, passing))) = sweep.agenda.pop_last() {
        sweep.visit(event, goal.map(|goal| (goal, &goals[goal])), passing)?;
    }
    sweep.by_value.is_empty().then_some(())?;
    for goal in goals {
        let atom = |event| values.event(event).atom;
        match *goal {
            Goal::Drop([early, late]) => net.cancel(atom(early), atom(late))?,
            Goal::Inline(pair) => (pair.into_iter())
                .try_for_each(|id| net.cancel(atom(id), atom(values.ahead(id, 2)?.0)))?,
            _ => {}
        }
    }
    Some(())
}

impl Sweep<'_> {
    fn visit(
        &mut self,
        id: Id,
        goal: Option<(usize, &Goal)>,
        mut passing: Vec<usize>,
    ) -> Option<()> {
        let mut event = *self.values.event(id);
        for &carrier in &passing {
            if let Some(seat) = self.carriers[carrier].seat.take() {
                let source = self.carriers[carrier].cell.source;
                if let Some(x) = self.alight(seat, source.leg(0))? {
                    self.add_x(carrier, x)?;
                }
                self.stand(carrier);
            }
        }
        // What will be no classical write any more is passed while it is whole.
        let (mut boarders, is_broken) = (
            Vec::new(),
            matches!(goal, Some((_, Goal::Inline(_) | Goal::Split(_)))),
        );
        if let Some(goal) = goal.filter(|_| !is_broken) {
            self.meet(&mut event, id, goal, &mut boarders)?;
        }
        passing.retain(|&carrier| self.carriers[carrier].riders > 0);
        for &carrier in &passing {
            self.pass(carrier, &event, &mut boarders)?;
        }
        if let Some(goal) = goal.filter(|_| is_broken) {
            self.meet(&mut event, id, goal, &mut boarders)?;
        }
        // A new cell blocks its wire, so all are opened before the event's own legs leave.
        let legs = boarders.iter().flat_map(|(rider, _)| rider.legs());
        for leg in Vec::from_iter(legs) {
            self.carrier_at(&event, self.index_at(&event, leg)?)?;
        }
        for (mut rider, owner) in boarders {
            for (at, leg) in rider.legs().enumerate() {
                rider.seats[at] = self.board(&event, leg)?;
            }
            match owner {
                Some((carrier, term)) => _ = self.carriers[carrier].terms.insert(term, rider),
                None => self.sent[goal?.0].push(rider),
            }
        }
        (passing.into_iter()).try_for_each(|carrier| self.go_on(carrier, &event))
    }

    /// Does a goal's part at one of its events. What it sends to the next is to board.
    fn meet(
        &mut self,
        event: &mut Event,
        id: Id,
        (number, goal): (usize, &Goal),
        boarders: &mut Vec<Boarder>,
    ) -> Option<()> {
        let (is_first, arrived) = (
            goal.events()[0] == id,
            std::mem::take(&mut self.sent[number]),
        );
        let wire = |version| self.values.version(version).wire;
        let lead = match *goal {
            Goal::Relax(_, once) => wire(once),
            _ => (event.controls().iter().copied().map(wire).min()).unwrap_or(NONE),
        };
        let is_turned = event.atom.shape == Shape::Toffoli && wire(event.versions[1]) == lead;
        let own = match goal {
            Goal::Drop(_) | Goal::Pool(_) => vec![event.atom],
            Goal::Inline(_) => {
                let toffoli = self.net.inline(event.atom)?;
                self.net.split(toffoli, lead, is_first)?.1
            }
            _ => {
                let (write, phases) = match goal {
                    Goal::Split(_) => self.net.split(event.atom, lead, is_first)?,
                    Goal::Shorten(_) => self.net.relax_to_maslov(event.atom, is_first)?,
                    _ => self.net.relax(event.atom, lead, is_first)?,
                };
                event.atom = write;
                event.versions.swap(0, usize::from(is_turned));
                phases
            }
        };
        for (&own, rider) in own.iter().zip(arrived) {
            // What a CNOT leaves behind it, if one of the two is negated, is an `x` that stays.
            self.fetch(&rider, &Rider::new(own))?;
            if !matches!(goal, Goal::Drop(_)) {
                self.net.merge(own, rider.atom)?;
                if is_first {
                    self.net.clear(own)?;
                }
            }
        }
        let sent = own.into_iter().filter(|_| !is_first);
        boarders.extend(sent.map(|atom| (Rider::new(atom), None)));
        Some(())
    }

    /// Takes a carrier's source past the event's write.
    fn pass(&mut self, carrier: usize, event: &Event, boarders: &mut Vec<Boarder>) -> Option<()> {
        let Carrier {
            cell,
            version,
            bound,
            ..
        } = &mut self.carriers[carrier];
        if version == bound {
            *bound = self.values.version(*version).previous;
        }
        (*version == event.after && *bound < *version).then_some(())?;
        *version = event.before();
        let source = cell.source;
        self.net.bring(source.leg(0), event.atom.target(), true)?;
        let copy = if event.atom.width() == MAX_LEGS {
            self.clear_way(event, 2)?;
            let (atom, cell) = self.net.pass_wide(event.atom, source)?;
            Rider {
                product: Some(cell),
                ..Rider::new(atom)
            }
        } else {
            Rider::new(self.net.pass_write(event.atom, source)?)
        };
        self.add_term(carrier, copy, self.values.term(event), event, boarders)
    }

    fn add_x(&mut self, carrier: usize, x: Atom) -> Option<()> {
        match self.carriers[carrier].x.take() {
            Some(other) => self.net.cancel(x, other)?,
            None => self.carriers[carrier].x = Some(x),
        }
        Some(())
    }

    fn add_term(
        &mut self,
        carrier: usize,
        copy: Rider,
        term: Term,
        event: &Event,
        boarders: &mut Vec<Boarder>,
    ) -> Option<()> {
        if copy.atom.shape == Shape::X {
            return self.add_x(carrier, copy.atom);
        }
        let Some(rider) = self.carriers[carrier].terms.remove(&term) else {
            boarders.push((copy, Some((carrier, term))));
            return Some(());
        };
        let left = self.fetch(&rider, &copy)?;
        if let Some((early, late)) = copy.product.zip(rider.product) {
            self.net.join_products(early, late, rider.atom)?;
        }
        self.net.cancel(copy.atom, rider.atom)?;
        (copy.product).map_or(Some(()), |cell| self.net.close_cell(cell))?;
        for copy in left {
            let mut term = [NONE; 3];
            if let Some(leg) = copy.controls().next() {
                term[0] = (self.values)
                    .value(event.versions[self.index_at(event, leg)?])
                    .0;
            }
            self.add_term(carrier, Rider::new(copy), term, event, boarders)?;
        }
        Some(())
    }

    /// Lets a rider's legs alight just after those of `own`. Returns the writes that negations leave.
    fn fetch(&mut self, rider: &Rider, own: &Rider) -> Option<Vec<Atom>> {
        let (mut due, mut left) = (
            VecDeque::from_iter(rider.legs().zip(rider.seats)),
            Vec::new(),
        );
        while let Some((leg, seat)) = due.pop_front() {
            let Carrier { cell, version, .. } = self.carriers[seat];
            let goal = (own.legs()).find(|&leg| self.net.wire_of(leg) == self.net_wire(version))?;
            self.net.bring(cell.source.leg(0), goal, true)?;
            let Some(write) = self.alight(seat, leg)? else {
                continue;
            };
            left.push(write);
            // Its control stands beside the Toffoli's other one.
            if let Some(&(_, other)) = due.front().filter(|_| write.shape == Shape::Cx) {
                self.carriers[other].riders += 1;
                due.push_back((write.leg(0), other));
            }
        }
        Some(left)
    }

    /// Returns the write that a negation leaves.
    fn alight(&mut self, seat: usize, leg: Leg) -> Option<Option<Atom>> {
        let carrier = &mut self.carriers[seat];
        self.net.surface(carrier.cell, &mut carrier.annexes, leg)?;
        let left = carrier.x.map_or(Some(None), |x| self.net.pass_x(x, leg))?;
        self.net.alight(carrier.cell, leg)?;
        carrier.riders -= 1;
        if carrier.riders == 0 {
            if let Some(x) = carrier.x {
                self.net.discard(carrier.cell, x)?;
            }
            self.net.close_cell(carrier.cell)?;
            self.by_value.remove(&carrier.value);
            self.leave(seat);
        }
        Some(left)
    }

    /// Which of the event's legs is on the wire of `leg`.
    fn index_at(&self, event: &Event, leg: Leg) -> Option<usize> {
        let is_on = |&version: &Id| self.values.version(version).wire == self.net.wire_of(leg);
        event.versions[..event.atom.width()].iter().position(is_on)
    }

    fn board(&mut self, event: &Event, leg: Leg) -> Option<usize> {
        let seat = self.carrier_at(event, self.index_at(event, leg)?)?;
        self.carriers[seat].riders += 1;
        self.net.board(self.carriers[seat].cell, leg)?;
        Some(seat)
    }

    /// The carrier of the value that one of the event's legs finds, which is opened if need be.
    fn carrier_at(&mut self, event: &Event, index: usize) -> Option<usize> {
        let (version, leg) = (event.versions[index], event.atom.leg(index));
        let value = self.values.value(version);
        if let Some(&carrier) = self.by_value.get(&value) {
            return Some(carrier);
        }
        self.clear_way(event, index)?;
        let end = match leg.is_read() {
            true => leg.end(true),
            false => self.net.beside(leg.end(false), false)?,
        };
        let carrier = self.carriers.len();
        self.carriers.push(Carrier {
            cell: self.net.open_cell(end)?,
            annexes: Vec::new(),
            value,
            riders: 0,
            version,
            bound: version,
            seat: None,
            x: None,
            terms: FxHashMap::default(),
        });
        self.by_value.insert(value, carrier);
        self.stand(carrier);
        self.schedule(carrier);
        Some(carrier)
    }

    /// Takes every source on the wire of one of the event's legs past that, so that a cell can follow it.
    fn clear_way(&mut self, event: &Event, index: usize) -> Option<()> {
        let standing = self.standing.get(&self.net_wire(event.versions[index]));
        standing.into_iter().flatten().try_for_each(|&carrier| {
            let source = self.carriers[carrier].cell.source;
            self.net.bring(source.leg(0), event.atom.leg(index), false)
        })
    }

    /// Sends a carrier on to the next write that it must pass.
    fn go_on(&mut self, carrier: usize, event: &Event) -> Option<()> {
        let Carrier {
            version,
            bound,
            cell,
            ..
        } = self.carriers[carrier];
        let goal = self.values.earliest_after(version, bound);
        if goal != version {
            self.carriers[carrier].seat = Some(self.board(event, cell.source.leg(0))?);
            self.carriers[carrier].version = goal;
            self.leave(carrier);
        }
        self.schedule(carrier);
        Some(())
    }

    fn net_wire(&self, version: Id) -> u32 {
        self.values.version(version).wire
    }

    fn stand(&mut self, carrier: usize) {
        let wire = self.net_wire(self.carriers[carrier].version);
        self.standing.entry(wire).or_default().push(carrier);
    }

    fn leave(&mut self, carrier: usize) {
        let wire = self.net_wire(self.carriers[carrier].version);
        (self.standing.entry(wire).or_default()).retain(|&other| other != carrier);
    }

    fn schedule(&mut self, carrier: usize) {
        let maker = self.values.version(self.carriers[carrier].version).maker;
        if maker != NONE {
            self.agenda.entry(maker).or_default().1.push(carrier);
        }
    }
}
