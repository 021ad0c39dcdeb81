//! Planning the network for as much of a region as gains by it.

use super::ahead::{Agenda, Ahead, Taste};
use super::beam::{Beam, Position};
use super::closing::{Closing, Prices};
use super::pauli::{Ends, Entangler};
use super::program::{Program, Sort, Sorted};
use super::region::Region;

/// A network that strays from the old frame takes several times the steps to prove, so it must have
/// this share of entanglers fewer.
const STRAYING_PRICE: f32 = 0.03;

/// A wide view is dear, and seldom leaves fewer entanglers than this for each rotation.
const LAYER_ENTANGLERS: f32 = 1.6;

/// One gate of a network.
#[derive(Clone, Copy)]
pub(super) enum Move {
    Entangler(Entangler),
    /// The rotation with this number.
    Rotate(usize),
    /// An entangler after the last rotation.
    Close(Entangler),
}

pub(super) struct Plan {
    pub region: Region,
    pub moves: Vec<Move>,
    pub style: Style,
    /// The entanglers that its search looked at, for each unit of the width that was asked for.
    pub looks: usize,
}

/// A way to choose entanglers. Which is best depends on the circuit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Style {
    taste: Taste,
    /// See [`Program::new`].
    pub unskews: bool,
}

impl Style {
    const FREE: Style = Style {
        taste: Taste::FREE,
        unskews: false,
    };
    pub const WIDE: Style = Style {
        taste: Taste::WIDE,
        unskews: false,
    };

    /// Those that may suit `region`, first the one to probe it with.
    pub fn all(region: &Region) -> Vec<Style> {
        let rotations = region
            .gates
            .iter()
            .filter(|gate| gate.sort == Sort::Rotation);
        if region.cnots() as f32 > LAYER_ENTANGLERS * rotations.count() as f32
            && Program::new(region.wires, &region.gates, false).is_layered()
        {
            return vec![Style::WIDE];
        }
        let near = |unskews| Style {
            taste: Taste::NEAR,
            unskews,
        };
        let has = |test: fn(&Sorted) -> bool| region.gates.iter().any(test);
        let styles = [
            Some(Style::FREE),
            has(|gate| gate.sort == Sort::Rotation).then(|| near(false)),
            has(|gate| gate.is_skewed).then(|| near(true)),
        ];
        styles.into_iter().flatten().collect()
    }

    fn begin(self, region: &Region, made: impl FnMut(usize)) -> (Agenda, Ahead) {
        let program = Program::new(region.wires, &region.gates, self.unskews);
        let agenda = Agenda::new(program.rotations, self.taste);
        let start = Ahead::new(program.ends, &agenda, made);
        (agenda, start)
    }
}

/// The search for one plan.
pub(super) struct Planner {
    /// Its moves are those of the phases that are over.
    plan: Plan,
    phase: Phase,
    width: usize,
}

enum Phase {
    Course(Box<Course>),
    Closing(Beam<Closing>, Box<Prices>),
}

/// The search for the entanglers that make a region's rotations.
struct Course {
    agenda: Agenda,
    beam: Beam<Ahead>,
    /// See [`Region::marks`].
    marks: Vec<[usize; 2]>,
    /// The entanglers that an old CNOT is worth.
    worth: f32,
    /// How far it may fall behind its best lead before it stops.
    patience: f32,
    /// Its best lead over the old CNOTs, and the rotations that it had made then.
    lead: f32,
    made: usize,
}

impl Course {
    fn new(region: &Region, style: Style, width: usize, worth: f32) -> Self {
        let (agenda, start) = style.begin(region, |_| {});
        Self {
            agenda,
            beam: Beam::new(start, width.div_ceil(style.taste.blocks())),
            marks: region.marks(),
            worth,
            patience: (8 + region.wires) as f32,
            lead: 0.0,
            made: 0,
        }
    }

    /// Goes one entangler deeper and returns the entanglers that it looked at. `None` once it is at the end,
    /// or behind.
    fn advance(&mut self) -> Option<usize> {
        let made = self.beam.best().made();
        let lead = self.worth * self.marks[made][1] as f32 - self.beam.depth as f32;
        if lead > self.lead {
            (self.lead, self.made) = (lead, made);
        }
        let patience = self.patience + self.lead / 4.0;
        (lead + patience > self.lead).then(|| self.beam.deepen(&self.agenda))?
    }

    /// Writes its moves into `plan`, whose region ends at the best lead unless the course has come
    /// to its end. Returns what is left for the closing.
    fn finish(&self, plan: &mut Plan) -> Ends {
        if !self.beam.best().is_final(&self.agenda) {
            plan.region.truncate(self.marks[self.made][0]);
        }
        let moves = &mut plan.moves;
        let (agenda, mut ahead) = plan
            .style
            .begin(&plan.region, |at| moves.push(Move::Rotate(at)));
        let mut entanglers = self.beam.entanglers().into_iter();
        while !ahead.is_final(&agenda) {
            // A few rotations before the cut may have been overtaken by later ones.
            let entangler = entanglers.next().unwrap_or_else(|| {
                let mut beam = Beam::new(ahead.clone(), 1);
                beam.deepen(&agenda);
                beam.entanglers()[0]
            });
            moves.push(Move::Entangler(entangler));
            ahead.follow(&agenda, entangler, |at| moves.push(Move::Rotate(at)));
        }
        ahead.ends
    }
}

impl Planner {
    /// A wide view narrows the beam. It stops early where an old CNOT is no longer `worth` so many entanglers.
    pub fn new(region: Region, style: Style, width: usize, worth: f32) -> Self {
        let phase = Phase::Course(Box::new(Course::new(&region, style, width, worth)));
        let moves = Vec::new();
        let plan = Plan {
            region,
            style,
            moves,
            looks: 0,
        };
        let width = width.next_multiple_of(style.taste.blocks());
        Self { plan, phase, width }
    }

    /// Goes one entangler deeper and returns the entanglers that it looked at. `None` once the plan is whole.
    pub fn advance(&mut self) -> Option<usize> {
        self.deepen().inspect(|looks| self.plan.looks += looks)
    }

    fn deepen(&mut self) -> Option<usize> {
        let course = match &mut self.phase {
            Phase::Closing(beam, prices) => return beam.deepen(prices),
            Phase::Course(course) => course,
        };
        if let Some(looks) = course.advance() {
            return Some(looks);
        }
        let prices = Box::new(Prices::new());
        let start = Closing::new(course.finish(&mut self.plan), &prices);
        self.phase = Phase::Closing(Beam::new(start, self.width), prices);
        Some(self.plan.moves.len())
    }

    pub fn finish(mut self) -> Plan {
        if let Phase::Closing(beam, _) = self.phase {
            (self.plan.moves).extend(beam.entanglers().into_iter().map(Move::Close));
        }
        self.plan.looks /= self.width;
        self.plan
    }
}

impl Plan {
    pub fn entanglers(&self) -> usize {
        let entanglers = self
            .moves
            .iter()
            .filter(|step| !matches!(step, Move::Rotate(_)));
        entanglers.count()
    }

    /// The entanglers after the last rotation.
    pub fn closing(&self) -> usize {
        let moves = self.moves.iter().rev();
        moves.take_while(|it| matches!(it, Move::Close(_))).count()
    }

    /// Keeps only a `share` of the closing, after which it can be weighed but not proved.
    pub fn spread_closing(&mut self, share: f32) {
        let dropped = (1.0 - share) * self.closing() as f32;
        self.moves.truncate(self.moves.len() - dropped as usize);
    }

    /// A search of all its region in the same style.
    pub fn again(self, width: usize) -> Planner {
        let mut planner = Planner::new(self.region, self.style, width, 1.0);
        if let Phase::Course(course) = &mut planner.phase {
            course.patience = f32::INFINITY;
        }
        planner
    }

    /// Its lead, less a price for a long proof.
    pub fn merit(&self, worth: f32) -> f32 {
        let strays = self.style.taste == Taste::FREE;
        self.lead(worth) - f32::from(strays) * STRAYING_PRICE * self.entanglers() as f32
    }

    /// By how many entanglers it is ahead, if an old CNOT is `worth` so many.
    pub fn lead(&self, worth: f32) -> f32 {
        worth * self.region.cnots() as f32 - self.entanglers() as f32
    }
}
