//! Sharing CNOTs between two wires.
//!
//! Where two wires have mostly the same values added to them for a while, as two columns of a table
//! do, one can take them from the other: a CNOT between the two before and after that stretch stands
//! for all that they have in common. The same holds for two wires that are
//! added to mostly the same others.
//!
//! Both are one move. A *shuttle*, a CNOT between the two wires, is carried along them. Each CNOT that
//! it does not commute with leaves a copy on the other wire, which costs one, or gains one if it has
//! a *twin* there to cancel with. A walk finds short stretches like this, but the best are long,
//! and taking them first matters.

mod plan;
mod tally;

use std::collections::BinaryHeap;

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::PlaceLinear;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashMap;

use self::tally::{Tally, Tie, Ties, bound};
use super::patience::Patience;
use super::stage::{Setting, Stage, start_if};
use super::{PassRules, PortSet};

/// The fewest CNOTs in a row that is looked at. Walks do as well on shorter ones.
const MIN_CNOTS: usize = 8;
/// The most gates looked at along one of the two wires, each way.
const REACH: usize = 192;
/// The most gates between a CNOT and its twin, on the wire that they share.
const TWIN_REACH: usize = 48;

/// What a shuttle meets on a wire.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Meeting {
    /// It commutes with the gate.
    Free,
    /// A CNOT that leaves a copy.
    Copied,
    Blocked,
}

/// A shuttle's way along the row's wire and another.
#[derive(Clone)]
struct Trip {
    gain: i64,
    /// The side of the row's CNOTs that is on its wire.
    side: usize,
    /// A standing shuttle to start with, or else the first CNOT that has a twin.
    first: Node,
    /// A standing shuttle to cancel with, or else the last CNOT that has a twin.
    last: Node,
    /// The CNOTs whose copies cancel, each with its twin.
    pairs: Vec<[Node; 2]>,
}

/// Reads the rows of a tile that have one side of their CNOTs on their wire.
#[derive(Clone, Copy)]
struct Reader<'a> {
    tile: &'a Tokened,
    rules: &'a PassRules,
    cnot: Kind,
    side: usize,
}

impl Reader<'_> {
    /// What the gate at `port` is to a shuttle that has its `side` on that wire.
    fn meeting(self, port: Port, side: usize) -> Meeting {
        let face = (self.tile.token(port.node()).kind(), port.side());
        if face == (self.cnot, 1 - side) {
            Meeting::Copied
        } else if self.rules.commutes(face, (self.cnot, side)) {
            Meeting::Free
        } else {
            Meeting::Blocked
        }
    }

    fn is_cnot(self, port: Port) -> bool {
        self.tile.token(port.node()).kind() == self.cnot
    }

    fn time(self, node: Node) -> (u64, Node) {
        (self.tile.graph.label(node), node)
    }

    fn wire(self, node: Node, side: usize) -> u32 {
        self.tile.graph.wires(node)[side]
    }

    /// The ports around `middle` on its wire, in time order, as far as `goes_on` holds.
    fn around(self, middle: Port, reach: usize, goes_on: impl Fn(&Port) -> bool) -> Vec<Port> {
        let way = |forwards| (self.tile.along(middle, forwards).take(reach)).take_while(&goes_on);
        let mut ports: Vec<Port> = way(false).collect();
        ports.reverse();
        ports.push(middle);
        ports.extend(way(true));
        ports
    }

    /// The two-wire gates that a shuttle can reach from the CNOT at `port`.
    fn row(self, port: Port) -> Vec<Port> {
        let mut row = self.around(port, REACH, |&at| {
            self.meeting(at, 1 - self.side) != Meeting::Blocked
        });
        row.retain(|at| self.is_cnot(*at));
        row
    }

    fn find_ties(self, row: &[Port], ties: &mut Ties) {
        let (far, mut copies) = (1 - self.side, 0);
        ties.clear();
        for (place, port) in (0..).zip(row) {
            let mut add = |node, twin| {
                let tie = Tie {
                    place,
                    copies,
                    twin,
                };
                ties.add(self.tile, self.wire(node, self.side), tie);
            };
            if port.side() != self.side {
                add(port.node(), None);
                continue;
            }
            for forwards in [true, false] {
                let shared = self.tile.along(Port::new(port.node(), far), forwards);
                for at in shared.take(TWIN_REACH) {
                    if self.is_cnot(at) && at.side() == far {
                        add(at.node(), Some(at.node()));
                    } else if self.meeting(at, far) != Meeting::Free {
                        break;
                    }
                }
            }
            copies += 1;
        }
    }

    /// The trip along `row` that gains most, if any gains.
    fn best(self, row: &[Port], ties: &mut Ties, tries: &mut u64) -> Option<Trip> {
        let copied = row.iter().filter(|at| at.side() == self.side);
        (copied.count() >= MIN_CNOTS).then_some(())?;
        self.find_ties(row, ties);
        let own = self.wire(row[0].node(), row[0].side());
        let mut others: Vec<(i64, &[Tie])> = (ties.wires.iter().zip(&ties.lists))
            .filter(|&(&wire, _)| wire != own)
            .map(|(_, ties)| (bound(ties), &ties[..]))
            .collect();
        *tries += others
            .iter()
            .map(|(_, ties)| ties.len() as u64)
            .sum::<u64>()
            / 32;
        others.sort_by_key(|&(bound, _)| -bound);
        let mut best: Option<Trip> = None;
        for (bound, ties) in others {
            let least = best.as_ref().map_or(0, |trip| trip.gain);
            if bound <= least {
                break;
            }
            *tries += row.len() as u64 / 8;
            best = self.trip(row, ties, least).or(best);
        }
        best
    }

    /// The best trip along the row and the wire of `ties`, if it gains more than `least`.
    fn trip(self, row: &[Port], ties: &[Tie], least: i64) -> Option<Trip> {
        let (from, to) = (
            self.time(row[0].node()),
            self.time(row[row.len() - 1].node()),
        );
        let twins: Vec<Node> = ties.iter().filter_map(|tie| tie.twin).collect();
        let (from, to) = (
            from.min(self.time(*twins.first()?)),
            to.max(self.time(*twins.last()?)),
        );
        let middle = Port::new(twins[twins.len() / 2], self.side);
        let other = self.around(middle, 2 * REACH, |at| {
            (from..=to).contains(&self.time(at.node()))
        });
        // The shuttle must not pass gates that have not been looked at.
        let [earliest, latest] =
            [(other[0], false), (other[other.len() - 1], true)].map(|(end, forwards)| {
                self.tile
                    .beside(end, forwards)
                    .map(|at| self.time(at.node()))
            });
        let mut ties = ties.iter().peekable();
        let is_free = |port: &Port| self.meeting(*port, self.side) == Meeting::Free;
        let (mut tally, mut passed) = (Tally::default(), 0);
        let mut pairs: Vec<(usize, [Node; 2])> = Vec::new();
        for (place, port) in row.iter().enumerate() {
            let now = self.time(port.node());
            while let Some(&at) = other.get(passed).filter(|at| self.time(at.node()) < now) {
                match self.meeting(at, self.side) {
                    Meeting::Free => {}
                    Meeting::Copied => tally.copy(1),
                    Meeting::Blocked => tally.stop(),
                }
                passed += 1;
            }
            let tie = ties.next_if(|tie| usize::from(tie.place) == place);
            if earliest.is_some_and(|time| now <= time) || latest.is_some_and(|time| now >= time) {
                tally.stop();
                continue;
            }
            let twin = tie.and_then(|tie| tie.twin).filter(|&twin| {
                let is_unused = pairs.iter().all(|&(_, [_, used])| used != twin);
                is_unused && reaches(&other, passed, twin, is_free)
            });
            if other.get(passed).is_some_and(|at| at.node() == port.node()) {
                match port.side() == self.side {
                    true => tally.stop(),
                    false => tally.meet_shuttle(place),
                }
            } else if let Some(twin) = twin {
                pairs.push((place, [port.node(), twin]));
                tally.cancel(place);
            } else if port.side() == self.side {
                tally.copy(1);
            }
        }
        let places = tally.best;
        pairs.retain(|(place, _)| places.contains(place));
        (tally.best_gain > least && !pairs.is_empty()).then(|| Trip {
            gain: tally.best_gain,
            side: self.side,
            first: row[places.start].node(),
            last: row[places.end - 1].node(),
            pairs: pairs.into_iter().map(|(_, pair)| pair).collect(),
        })
    }
}

/// Whether only free gates stand between `twin` and the gap before `ports[gap]`.
fn reaches(ports: &[Port], gap: usize, twin: Node, is_free: impl Fn(&Port) -> bool) -> bool {
    let (earlier, later) = ports.split_at(gap);
    let has_twin = |ports: &mut dyn Iterator<Item = &Port>| {
        let mut near = ports.take(TWIN_REACH).take_while(|at| is_free(at));
        near.any(|at| at.node() == twin)
    };
    has_twin(&mut later.iter().take(2))
        || has_twin(&mut earlier.iter().rev())
        || has_twin(&mut later.iter())
}

/// How far the sharing has come in one tile: first every row is read, and then trips are made, the
/// best first.
#[derive(Default)]
pub(super) struct Shares {
    read: PortSet,
    ties: Ties,
    /// Rows by what they gained when they were last read.
    ranking: BinaryHeap<(i64, usize)>,
    /// A CNOT of each row that has been ranked.
    handles: Vec<Port>,
    rows: FxHashMap<Port, usize>,
    patience: Patience,
}

fn reader<'a>(rules: &'a PassRules, tile: &'a Tokened, side: usize) -> Option<Reader<'a>> {
    Some(Reader {
        tile,
        rules,
        cnot: rules.gadgets?.cnot,
        side,
    })
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.linear.is_some() && at.is_free(), Shares::default)
}

impl Stage for Shares {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        self.read(rules, placer, node);
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.share(rules, placer)
    }
}

impl Shares {
    /// Ranks the rows that the gate is the first of.
    pub fn read(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>, node: Node) {
        let tile = &placer.draft.tile;
        for port in tile.ports(node) {
            let reader = reader(rules, tile, port.side());
            let Some(reader) = reader.filter(|reader| reader.cnot == tile.graph.op(node).kind)
            else {
                return;
            };
            if *self.read.at(port) {
                continue;
            }
            let row = reader.row(port);
            for &cnot in row.iter().filter(|at| at.side() == port.side()) {
                *self.read.at(cnot) = true;
            }
            if row.len() < MIN_CNOTS || !self.patience.allows() {
                continue;
            }
            let mut tries = 0;
            let trip = reader.best(&row, &mut self.ties, &mut tries);
            placer.meter.tries += tries;
            self.patience
                .note(tries, trip.as_ref().map_or(0, |trip| trip.gain));
            if let Some(trip) = trip {
                self.ranking.push((trip.gain, self.handles.len()));
                self.rows.insert(port, self.handles.len());
                self.handles.push(port);
            }
        }
    }

    /// Reads the best row again, and makes its trip if it is still the best. `None` once all is done.
    pub fn share(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let (_, row) = self.ranking.pop()?;
        let handle = self.handles[row];
        let reader = reader(rules, &placer.draft.tile, handle.side())?;
        let is_cnot = reader.tile.graph.is_live(handle.node())
            && reader.tile.graph.op(handle.node()).kind == reader.cnot;
        let trip = is_cnot
            .then(|| reader.best(&reader.row(handle), &mut self.ties, &mut placer.meter.tries));
        if let Some(trip) = trip.flatten() {
            let is_best = (self.ranking.peek()).is_none_or(|&(next, _)| trip.gain >= next);
            if !is_best || self.make(rules, placer, &trip).is_some() {
                self.ranking.push((trip.gain, row));
            }
        }
        Some(())
    }

    /// Places the trip, and gives new handles to the rows that lose theirs by it.
    fn make(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>, trip: &Trip) -> Option<()> {
        let tile = &placer.draft.tile;
        let plan = plan::of(reader(rules, tile, trip.side)?, trip)?;
        let ports = plan.region().iter().flat_map(|&node| tile.ports(node));
        let lost: Vec<(Port, u32)> = (ports.filter(|port| self.rows.contains_key(port)))
            .map(|port| (port, tile.graph.wires(port.node())[port.side()]))
            .collect();
        let made = placer.place_gains(rules, &plan)?;
        let graph = &placer.draft.tile.graph;
        let moved = lost.into_iter().filter_map(|(port, wire)| {
            let row = self.rows.remove(&port)?;
            let is_alike = |&&node: &&Node| {
                graph.wires(node).len() == 2 && graph.wires(node)[port.side()] == wire
            };
            Some((Port::new(*made.iter().find(is_alike)?, port.side()), row))
        });
        for (port, row) in moved.collect::<Vec<_>>() {
            self.handles[row] = port;
            self.rows.insert(port, row);
        }
        Some(())
    }
}
