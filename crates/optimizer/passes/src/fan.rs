//! Joining two CNOT fan-outs, or *fans*.
//!
//! Where one wire is added to each of several others, and a second wire to each of them straight
//! after, it is cheaper to add the two once and fan out their sum: `m + 2` CNOTs for `2m`. A
//! rotation on the parity of two wires begins and ends with such a CNOT, so a ladder of controlled
//! phases comes down to about one CNOT for each. A walk seldom gets there, since it must first
//! line up whole rows, and line up every row of a ladder in the same direction.

mod column;
mod plan;
pub(super) mod tour;
mod tuck;

use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::PlaceLinear;
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashSet;

pub(super) use self::tuck::TuckRules;
use super::pieces::{Piece, Reader};
use super::stage::{Setting, Stage, start_if};
use super::{PassRules, PortSet};

/// The fewest wires in a fan that is joined. Walks do as well on smaller ones.
const MIN_LINKS: usize = 4;
/// The same after a Hadamard, where a tuck saves two more CNOTs.
const MIN_LED_LINKS: usize = 2;
/// The most pieces looked at along a hub.
const MAX_PIECES: usize = 384;
/// The most rotations between the two CNOTs on one wire.
const MAX_TURNS: usize = 4;

/// A wire that one hub is added to, and then another.
struct Spoke {
    wire: u32,
    closing: Piece,
    turns: Vec<Node>,
    opening: Piece,
    /// The wire that `opening` adds.
    hub: u32,
}

/// Two hubs and their links.
struct Fan {
    hubs: [u32; 2],
    /// What stands on each hub from its first link to its last, and what has to pass those.
    rows: [Vec<Piece>; 2],
    /// In their order on the first hub.
    links: Vec<Spoke>,
}

impl Reader<'_> {
    /// The first pieces along a hub from `start`.
    fn row(self, start: Port) -> impl Iterator<Item = Piece> {
        self.pieces(start).take(MAX_PIECES)
    }

    fn pieces(self, start: Port) -> impl Iterator<Item = Piece> {
        let hub = self.wire(start);
        let next = move |&piece: &Piece| self.piece(self.after(piece, hub)?, 0);
        std::iter::successors(self.piece(start, 0), next)
    }

    /// The link that `closing`, on `hub`, begins.
    fn link(self, closing: Piece, hub: u32) -> Option<Spoke> {
        (!matches!(closing, Piece::Rz(_))).then_some(())?;
        let wire = self.across(closing.last(), hub);
        let (mut turns, mut at) = (Vec::new(), self.after(closing, wire)?);
        while self.is_rz(&at) && turns.len() < MAX_TURNS {
            turns.push(at.node());
            at = self.tile.beside(at, true)?;
        }
        let opening = self.piece(at, 1).filter(|_| self.is_cnot(&at))?;
        let has_gadget = matches!(
            (closing, opening),
            (Piece::Gadget(_), _) | (_, Piece::Gadget(_))
        );
        (turns.is_empty() || has_gadget).then(|| Spoke {
            wire,
            closing,
            turns,
            opening,
            hub: self.across(opening.first(), wire),
        })
    }

    /// The largest fan whose first hub has the pieces `row`, if it has `least` links.
    fn fan(self, hub: u32, row: &[Piece], least: usize) -> Option<Fan> {
        let mut links: Vec<Spoke> = row.iter().filter_map(|&at| self.link(at, hub)).collect();
        (links.len() >= least).then_some(())?;
        let count = |other: &u32| links.iter().filter(|link| link.hub == *other).count();
        let others = links.iter().rev().map(|link| link.hub);
        let other = others.filter(|&other| other != hub).max_by_key(count)?;
        let mut seen = FxHashSet::default();
        links.retain(|link| link.hub == other && seen.insert(link.wire));

        // A piece on both hubs must end up on one side of all links, whichever side it has on the other.
        let touches = |piece: Piece, wire| self.tile.graph.wires(piece.first()).contains(&wire);
        let time = |piece: Piece| self.tile.graph.label(piece.first());
        let opening = links.iter().map(|link| link.opening);
        let opening = opening.min_by_key(|&at| time(at))?;
        let from = row.iter().position(|&at| at == links[0].closing)?;
        let is_movable = |&at: &Piece| !touches(at, other) || time(at) < time(opening);
        let mut first: Vec<Piece> = row[from..].iter().copied().take_while(is_movable).collect();
        links.retain(|link| first.contains(&link.closing));

        let start = self.port(opening.first(), other);
        let mut second: Vec<Piece> = self.row(start).collect();
        links.retain(|link| second.contains(&link.opening));
        (links.len() >= least).then_some(())?;
        let is_closing = |at: &Piece| links.iter().any(|link| link.closing == *at);
        let is_opening = |at: &Piece| links.iter().any(|link| link.opening == *at);
        first.truncate(
            first
                .iter()
                .rposition(|at| is_closing(at) || touches(*at, other))?
                + 1,
        );
        second.truncate(second.iter().rposition(is_opening)? + 1);

        let earlier = self
            .phases(self.tile.beside(start, false), false)
            .take(MAX_PIECES);
        let last = time(*first.last()?);
        let earlier: Vec<Piece> = earlier
            .take_while(|&at| !touches(at, hub) || time(at) > last)
            .collect();
        second.splice(..0, earlier.into_iter().rev());
        Some(Fan {
            hubs: [hub, other],
            rows: [first, second],
            links,
        })
    }
}

/// How far the joining has come in one tile.
#[derive(Default)]
pub(super) struct Fans {
    takes_leads: bool,
    /// Ports in rows that have no fan worth joining.
    barren: PortSet,
    /// Where the ladder goes on that the budget has interrupted, and whether it began at a lead.
    paused: Option<(Port, bool)>,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.linear.is_some(), Fans::default)
}

/// The same for the ladders that begin at a [lead](Fans::is_lead), which come first.
pub(super) fn at_leads(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.linear.is_some(), || Fans {
        takes_leads: true,
        ..Fans::default()
    })
}

impl Stage for Fans {
    fn pays_at_once(&self) -> bool {
        true
    }

    fn gates(
        &self,
        rules: &PassRules,
        draft: &Draft,
        all: &mut dyn FnMut() -> Vec<Node>,
    ) -> Vec<Node> {
        let mut gates = all();
        gates.retain(|&at| !self.takes_leads || Self::is_lead(rules, &draft.tile, at));
        gates
    }

    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        waiting: &mut Vec<Node>,
    ) {
        waiting.extend(self.join(rules, placer, node));
    }
}

impl Fans {
    /// Whether the gate is a Hadamard before a long row. A ladder can be joined along either
    /// side of those, but tucked only along the rows after them, so these gates are taken first.
    pub fn is_lead(rules: &PassRules, tile: &Tokened, node: Node) -> bool {
        let port = Port::new(node, 0);
        (rules.tuck.zip(rules.reader(tile))).is_some_and(|(tuck, reader)| {
            let row = || reader.row(tile.beside(port, true)?).nth(MIN_LED_LINKS);
            tuck.is_hadamard(reader, Some(port)) && row().is_some()
        })
    }

    /// Joins the largest fan that starts at the gate, and then each that follows on from it, so
    /// that all of a ladder is joined in one direction. Returns a gate to go on from, if it runs out
    /// of budget.
    pub fn join(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
    ) -> Option<Node> {
        let gadgets = rules.gadgets?;
        let tile = &placer.draft.tile;
        let (mut starts, is_led) = if let Some((start, is_led)) = self.paused.take() {
            (vec![start], is_led)
        } else if tile.token(node).kind() == gadgets.cnot {
            let is_new = |port: &Port| !std::mem::take(self.barren.at(*port));
            (tile.ports(node).filter(is_new).collect(), false)
        } else {
            Self::is_lead(rules, tile, node).then_some(())?;
            (vec![tile.beside(Port::new(node, 0), true)?], true)
        };
        let least = if is_led { MIN_LED_LINKS } else { MIN_LINKS };
        let mut is_gathered = false;
        loop {
            if is_led && !is_gathered {
                starts = vec![column::sort_all(rules, placer, starts[0])?];
            }
            let reader = Reader {
                tile: &placer.draft.tile,
                rules: gadgets,
            };
            let fans = starts.iter().filter_map(|&start| {
                reader.row(start).nth(least - 1)?;
                let row: Vec<Piece> = reader.row(start).collect();
                placer.meter.tries += row.len() as u64 / 4;
                let hub = reader.wire(start);
                let fan = reader.fan(hub, &row, least);
                if is_led {
                    return fan
                        .filter(|fan| rules.tuck.is_some_and(|tuck| tuck.suits(reader, fan)));
                }
                if fan.is_none() {
                    let rest = row.iter().skip(1).flat_map(|at| [at.first(), at.last()]);
                    rest.for_each(|at| *self.barren.at(reader.port(at, hub)) = true);
                }
                fan
            });
            let fan = fans.max_by_key(|fan| fan.links.len())?;
            if !is_gathered && column::any_is_due(rules, reader, &fan) {
                (starts, is_gathered) = (vec![column::gather_all(rules, placer, &fan)?], true);
                continue;
            }
            is_gathered = false;
            let next = place(rules, placer, &fan)?;
            if placer.meter.is_spent() {
                self.paused = Some((next, is_led));
                return Some(next.node());
            }
            starts = vec![next];
        }
    }
}

/// Joins the fan, and returns what follows it on the second hub.
fn place(rules: &PassRules, placer: &mut Placer<'_, '_>, fan: &Fan) -> Option<Port> {
    let reader = rules.reader(&placer.draft.tile)?;
    let plan = plan::of(reader, fan)?;
    let made = placer.place_whole(rules, &plan)?;
    // This CNOT gives the second hub its value back.
    let last = *(made.iter()).rfind(|&&gate| placer.draft.tile.graph.wires(gate) == fan.hubs)?;
    let next = placer.draft.tile.beside(Port::new(last, 1), true);
    tuck::place(rules, placer, last);
    next
}
