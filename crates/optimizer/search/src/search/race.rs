//! Racing several openings on a small piece of a tile that repeats.
//!
//! There each win is placed everywhere, so the first few decide what can follow, and no later walk
//! undoes them. On a piece a win costs almost nothing to place. So many runners open the same piece
//! in private, the worse half drops out after each round, and the tile gets the winner's rewrites.

use std::sync::Arc;

use regraft_circuit::Coupling;
use regraft_diff::graph::Node;
use regraft_diff::{DiffId, Rewrite, Snapshot};
use regraft_tile::draft::Draft;
use regraft_tile::index::Known;
use regraft_tile::order::layout;
use regraft_tile::shape::Tokened;
use regraft_tile::window::cut_out;
use rustc_hash::FxHashSet;

use super::{Run, TileSearch};
use crate::memory::Memory;

/// The sizes of race, smallest first. One smaller still does no better than a single opening.
const FORMATS: [Format; 4] = [
    Format::new(4, 1_500),
    Format::new(5, 1_500),
    Format::new(6, 1_500),
    Format::new(6, 3_000),
];
/// What each runner gets in the first round, for each gate of the piece. Each round doubles its total.
const FIRST_TRIES_A_GATE: u64 = 8;
/// A piece is at most one part in this many of its tile.
const PIECE_PART: usize = 6;

/// The size of a race.
#[derive(Clone, Copy)]
pub(super) struct Format {
    rounds: u32,
    /// With room for less than a dozen periods, the ends of the piece would decide the race.
    piece_gates: usize,
}

/// How far a tile's race has got.
pub(super) enum Race {
    /// It starts after the first pass.
    Due(Format),
    Running(Box<Field>),
    Replaying(Box<Replay>),
}

/// The runners that are still in the race.
pub(super) struct Field {
    piece: Snapshot,
    coupling: Option<Arc<Coupling>>,
    runners: Vec<Runner>,
    /// How many have yet to start.
    waiting: usize,
    /// The tries that each has had at the end of this round.
    goal: u64,
}

struct Runner {
    search: TileSearch,
    memory: Arc<Memory>,
    tries: u64,
}

/// The winner's rewrites, on their way into the tile.
pub(super) struct Replay {
    /// Those still to come, last first.
    rewrites: Vec<Arc<Rewrite>>,
    /// Holds only those so far, as the winner's did, so that the tile takes the same course.
    memory: Memory,
    /// The gates that the next has made, if a lease ended before it was everywhere.
    made: Vec<Node>,
}

impl Format {
    const fn new(rounds: u32, piece_gates: usize) -> Self {
        Self {
            rounds,
            piece_gates,
        }
    }

    fn runners(self) -> usize {
        1 << self.rounds
    }

    fn first_round_tries(self) -> u64 {
        FIRST_TRIES_A_GATE * self.piece_gates as u64
    }

    /// Each round after the first takes half as much as the first.
    fn tries(self) -> u64 {
        self.runners() as u64 * self.first_round_tries() * u64::from(self.rounds + 1) / 2
    }
}

impl Race {
    /// The largest race that takes about `tries` or fewer, if any is of use on so many `gates`.
    pub fn within(tries: u64, gates: usize) -> Option<Self> {
        let fits =
            |format: &Format| format.tries() <= tries && PIECE_PART * format.piece_gates <= gates;
        FORMATS.into_iter().rfind(fits).map(Self::Due)
    }
}

impl Runner {
    /// In the order of discovery.
    fn wins(&self) -> Vec<Arc<Known>> {
        self.memory.index.read().entries().cloned().collect()
    }
}

impl Run<'_, '_> {
    /// Takes the race a little further, and gives it back unless it is over.
    pub(super) fn race(&mut self, race: Race) -> Option<Race> {
        self.tile.has_raced = true;
        match race {
            Race::Due(format) => Some(Race::Running(Box::new(self.field(format)?))),
            Race::Running(field) => self.run_field(field),
            Race::Replaying(replay) => self.replay(replay).map(Race::Replaying),
        }
    }

    fn field(&mut self, format: Format) -> Option<Field> {
        let anchor = self.anchor()?;
        let draft = &self.tile.draft;
        let nodes = piece_around(&draft.tile, anchor, format.piece_gates);
        let circuit = cut_out(&draft.tile, &nodes).circuit;
        Some(Field {
            coupling: draft.coupling_of(&circuit, &nodes).map(Arc::new),
            // No runner publishes, so its gates need no true IDs.
            piece: Snapshot::of_root(circuit, DiffId::default()),
            runners: Vec::new(),
            waiting: format.runners(),
            goal: format.first_round_tries(),
        })
    }

    fn run_field(&mut self, mut field: Box<Field>) -> Option<Race> {
        let goal = field.goal;
        if let Some(runner) = field.runners.iter_mut().find(|runner| runner.tries < goal) {
            self.run_one_walk(runner);
        } else if field.waiting > 0 {
            let runner = self.runner(&field);
            field.runners.push(runner);
            field.waiting -= 1;
        } else {
            let runners = &mut field.runners;
            runners.sort_by_key(|runner| runner.search.draft.cost.two_qubit);
            runners.truncate(runners.len() / 2);
            if let [winner] = &runners[..] {
                return Some(Race::Replaying(Box::new(self.replay_of(winner))));
            }
            field.goal *= 2;
        }
        Some(Race::Running(field))
    }

    fn runner(&mut self, field: &Field) -> Runner {
        let (library, piece) = (self.tile.draft.library.clone(), field.piece.clone());
        let nodes = layout(&piece.circuit);
        self.meter.tries += nodes.len() as u64 / 2;
        let draft = Draft::new(library, piece, &nodes, field.coupling.clone());
        Runner {
            search: TileSearch::new(draft, self.tile.effort.clone()),
            memory: Arc::new(self.searcher.memory.blank()),
            tries: 0,
        }
    }

    fn run_one_walk(&mut self, runner: &mut Runner) {
        std::mem::swap(&mut self.searcher.memory, &mut runner.memory);
        // Its own announcements are no news to it.
        self.searcher.memory.news(&mut runner.search.heard);
        let mut run = Run {
            tile: &mut runner.search,
            searcher: self.searcher,
            meter: self.meter,
        };
        run.try_window();
        runner.tries += run.meter.tries - self.meter.tries;
        self.meter.tries = run.meter.tries;
        std::mem::swap(&mut self.searcher.memory, &mut runner.memory);
    }

    fn replay_of(&self, winner: &Runner) -> Replay {
        // A win with one place is likely to owe it to the piece's ends.
        let wins = winner.wins().into_iter().rev();
        let repeating = wins.filter(|known| known.placements() > 1);
        Replay {
            rewrites: repeating.map(|known| known.rewrite.clone()).collect(),
            memory: self.searcher.memory.blank(),
            made: Vec::new(),
        }
    }

    /// Places the next of the winner's rewrites.
    fn replay(&mut self, mut replay: Box<Replay>) -> Option<Box<Replay>> {
        let rewrite = replay.rewrites.last()?.clone();
        let Replay { memory, made, .. } = &mut *replay;
        if let Some(known) = memory.remember(rewrite.clone()) {
            self.reusing(|placer| {
                if let Some(places) = placer.places(rewrite.before()) {
                    made.extend(placer.spread(&known, &places));
                }
                placer.settle(&memory.index, &placer.surroundings(made.clone()));
            });
        }
        if !self.meter.is_late() {
            self.searcher.memory.remember(rewrite);
            replay.rewrites.pop();
            replay.made.clear();
        }
        Some(replay)
    }
}

/// About `count` gates nearest to `anchor`, in time order. Like a window, it need not be convex.
fn piece_around(tile: &Tokened, anchor: Node, count: usize) -> Vec<Node> {
    let (mut nodes, mut seen) = (vec![anchor], FxHashSet::from_iter([anchor]));
    let mut done = 0;
    while done < nodes.len() && nodes.len() < count {
        let gates =
            (tile.neighbours(nodes[done])).filter(|&node| tile.graph.op(node).kind.is_gate());
        nodes.extend(gates.filter(|&node| seen.insert(node)));
        done += 1;
    }
    tile.graph.sort(&mut nodes);
    nodes
}
