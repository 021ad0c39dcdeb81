//! Planning the network for as much of a region as gains by it.

use super::ahead::{Agenda, Ahead, Taste};
use super::beam::{Beam, Position};
use super::closing::{Closing, Prices};
use super::device::Device;
use super::homing::{Homes, Homing};
use super::pauli::{Ends, Entangler};
use super::program::{Program, Sort, Sorted};
use super::region::Region;

/// A network that strays from the old frame takes several times the steps to prove, so it must have
/// this share of entanglers fewer.
const STRAYING_PRICE: f32 = 0.03;

/// A wide view is dear, and seldom leaves fewer entanglers than this for each rotation.
const LAYER_ENTANGLERS: f32 = 1.6;

/// A course may fall behind by one part in this many of its region's CNOTs, and by some more. A network
/// is often behind at first, where the rotations are short and walks have done well.
const PATIENCE_PART: usize = 32;

/// The beam of a landing's closing. Each entangler that it saves is hundreds of steps.
const LANDING_WIDTH: usize = 4;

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
#[derive(Clone, Copy, Debug, PartialEq)]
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

    /// Its proof uses a [grid](regraft_provers::clifford::Grid).
    pub const DENSE: Style = Style {
        taste: Taste::DENSE,
        unskews: false,
    };

    /// Those that may suit `region`.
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
        let is_free = region.device.is_none();
        let near = |unskews| Style {
            taste: if is_free { Taste::NEAR } else { Taste::ROUTED },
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

    fn begin(self, region: &Region) -> (Agenda, Ends) {
        let program = Program::new(region.wires, &region.gates, self.unskews);
        let agenda = Agenda::new(
            program.rotations,
            self.taste,
            region.devices(region.gates.len()),
        );
        (agenda, program.ends)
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
    Closing(Closer),
}

/// The search for the entanglers after the last rotation.
enum Closer {
    Free(Beam<Closing>, Box<Prices>),
    OnDevice(Beam<Homing>, Box<Homes>),
}

impl Closer {
    fn new(ends: Ends, device: Option<Device>, width: usize) -> Self {
        if let Some(device) = device {
            let homes = Box::new(Homes::new(device));
            return Self::OnDevice(Beam::new(Homing::new(ends, &homes), width), homes);
        }
        let prices = Box::new(Prices::new());
        Self::Free(Beam::new(Closing::new(ends, &prices), width), prices)
    }

    fn deepen(&mut self) -> Option<usize> {
        match self {
            Self::Free(beam, prices) => beam.deepen(prices),
            Self::OnDevice(beam, homes) => beam.deepen(homes),
        }
    }

    fn moves(&self) -> impl Iterator<Item = Move> {
        let entanglers = match self {
            Self::Free(beam, _) => beam.entanglers(),
            Self::OnDevice(beam, _) => beam.entanglers(),
        };
        entanglers.into_iter().map(Move::Close)
    }
}

/// Adds the moves that make all rotations, with the `entanglers` for as long as they last, and
/// returns what is left for the closing.
fn play(
    agenda: &Agenda,
    ends: Ends,
    mut entanglers: Vec<Entangler>,
    moves: &mut Vec<Move>,
) -> Ends {
    let mut ahead = Ahead::new(ends, agenda, |at| moves.push(Move::Rotate(at)));
    entanglers.reverse();
    while !ahead.is_final(agenda) {
        // They were chosen with later rotations in view, whose gates may have joined more wires.
        let entangler = entanglers.pop().filter(|&it| ahead.allows(agenda, it));
        let entangler = entangler.unwrap_or_else(|| {
            entanglers.clear();
            let mut beam = Beam::new(ahead.clone(), 1);
            beam.deepen(agenda);
            beam.entanglers()[0]
        });
        moves.push(Move::Entangler(entangler));
        ahead.follow(agenda, entangler, |at| moves.push(Move::Rotate(at)));
    }
    ahead.ends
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
        let (agenda, ends) = style.begin(region);
        let start = Ahead::new(ends, &agenda, |_| {});
        Self {
            agenda,
            beam: Beam::new(start, width.div_ceil(style.taste.blocks())),
            marks: region.marks(),
            worth,
            patience: (8 + region.wires + region.cnots() / PATIENCE_PART) as f32,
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
        // A few rotations before the cut may have been overtaken by later ones, and are made greedily.
        let (agenda, ends) = plan.style.begin(&plan.region);
        play(&agenda, ends, self.beam.entanglers(), &mut plan.moves)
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

    /// One that never stops early.
    pub fn whole(region: Region, style: Style, width: usize) -> Self {
        let mut planner = Self::new(region, style, width, 1.0);
        if let Phase::Course(course) = &mut planner.phase {
            course.patience = f32::INFINITY;
        }
        planner
    }

    /// Goes one entangler deeper and returns the entanglers that it looked at. `None` once the plan is whole.
    pub fn advance(&mut self) -> Option<usize> {
        self.deepen().inspect(|looks| self.plan.looks += looks)
    }

    fn deepen(&mut self) -> Option<usize> {
        let course = match &mut self.phase {
            Phase::Closing(closer) => return closer.deepen(),
            Phase::Course(course) => course,
        };
        if let Some(looks) = course.advance() {
            return Some(looks);
        }
        let ends = course.finish(&mut self.plan);
        let device = self.plan.region.device_after(self.plan.region.gates.len());
        self.phase = Phase::Closing(Closer::new(ends, device, self.width));
        Some(self.plan.moves.len())
    }

    pub fn finish(mut self) -> Plan {
        if let Phase::Closing(closer) = self.phase {
            self.plan.moves.extend(closer.moves());
        }
        self.plan.looks /= self.width;
        self.plan
    }
}

impl Plan {
    /// Under a coupling, greedy moves that end the network early: after so many of its own `moves`,
    /// they do all else that the first so many `gates` of the region do.
    pub fn landing(&self, moves: usize, gates: usize) -> Option<Vec<Move>> {
        let (region, device) = (&self.region, self.region.device_after(gates)?);
        let Program {
            rotations,
            mut ends,
        } = Program::new(region.wires, &region.gates[..gates], self.style.unskews);
        let mut left = Vec::from_iter(rotations.into_iter().enumerate().map(Some));
        for step in &self.moves[..moves] {
            match *step {
                Move::Entangler(entangler) | Move::Close(entangler) => ends.pass(entangler),
                Move::Rotate(number) => left[number] = None,
            }
        }
        let (numbers, rotations): (Vec<usize>, _) = left.into_iter().flatten().unzip();
        let agenda = Agenda::new(rotations, self.style.taste, vec![(0, device.clone())]);
        let mut moves = Vec::new();
        let ends = play(&agenda, ends, Vec::new(), &mut moves);
        for step in &mut moves {
            if let Move::Rotate(number) = step {
                *number = numbers[*number];
            }
        }
        let mut closer = Closer::new(ends, Some(device), LANDING_WIDTH);
        while closer.deepen().is_some() {}
        moves.extend(closer.moves());
        Some(moves)
    }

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
        Planner::whole(self.region, self.style, width)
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
