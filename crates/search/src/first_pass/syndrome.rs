//! Rerouting a long column of CNOTs: CNOT synthesis by syndrome decoding.
//!
//! A *column* is a stretch in which a wire only has values added to it, as a data qubit of a table
//! look-up does. All that matters is their sum. Other wires hold many partial sums meanwhile, above
//! all the columns beside it, so the same total can often be made of far fewer values. Finding them
//! is a problem of decoding.
//!
//! A column reads only columns that are *settled*, so none has to keep a value for another.

mod decode;
mod estimate;
mod plan;
mod sums;
mod values;

use std::ops::RangeInclusive;

use regraft_diff::graph::{Node, Port};

use self::values::{Known, Values};
use super::PassRules;
use super::stage::{Setting, Stage, start_if};
use crate::draft::Draft;
use crate::reuse::Placer;
use crate::shape::Tokened;

/// The fewest CNOTs in a column. Shorter ones gain next to nothing.
const MIN_CNOTS: usize = 5;
/// The most gates in a column. A longer one is taken in parts.
const MAX_GATES: usize = 128;
/// The fewest CNOTs before a seam. Small tables do better in one column.
const MIN_PART: usize = 16;
/// How far a column's span reaches beyond its gates, in the mean gap between them.
const MARGIN_GAPS: u64 = 4;

/// Some labels of the tile, which stand for times.
type Span = RangeInclusive<u64>;

struct Column {
    wire: u32,
    /// Its CNOTs, and the gates among them that they commute with, in time order.
    gates: Vec<Node>,
    cnots: Vec<Node>,
    /// When it may read other wires.
    span: Span,
    /// Whether it has been cut short of another part.
    goes_on: bool,
}

/// A column that has been rerouted, or found good as it is.
#[derive(Clone)]
struct Settled {
    /// Of all its parts so far.
    span: Span,
    goes_on: bool,
}

/// How far the rerouting has come in one tile.
pub(super) struct SyndromeDecoding {
    /// For each wire, its latest column.
    settled: Vec<Option<Settled>>,
    /// For each wire, whether its next column has let another go first.
    has_yielded: Vec<bool>,
    known: Known,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.linear.is_some() && at.is_free(), || {
        SyndromeDecoding::new(at.draft)
    })
}

impl Stage for SyndromeDecoding {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        waiting: &mut Vec<Node>,
    ) {
        waiting.extend(self.reroute(rules, placer, node).unwrap_or_default());
    }
}

impl SyndromeDecoding {
    pub fn new(draft: &Draft) -> Self {
        let wires = draft.tile.graph.wire_count() as usize;
        Self {
            settled: vec![None; wires],
            has_yielded: vec![false; wires],
            known: Known::default(),
        }
    }

    /// Reroutes the column that the gate is in, if any. Returns gates to take next, last first.
    pub fn reroute(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
    ) -> Option<Vec<Node>> {
        let (tile, cnot) = (&placer.draft.tile, rules.gadgets?.cnot);
        let column = self.column(rules, tile, node)?;
        self.has_yielded[column.wire as usize] = true;
        if let Some(other) = self.column_before(rules, tile, &column) {
            return Some(vec![node, other]);
        }
        self.has_yielded[column.wire as usize] = false;
        let settled = &mut self.settled[column.wire as usize];
        let first_part = settled.take().filter(|earlier| earlier.goes_on);
        let start = first_part.map_or(*column.span.start(), |earlier| *earlier.span.start());
        *settled = Some(Settled {
            span: start..=*column.span.end(),
            goes_on: column.goes_on,
        });
        let values = Values::around(rules, cnot, tile, &column, &self.settled, &mut self.known)?;
        placer.meter.tries += values.all.len() as u64 / 2;
        let chosen = decode::shorter_sum(&values, &mut placer.meter.tries)?;
        let plan = plan::of(tile, &column, &values, &chosen);
        placer.place_gains(rules, &plan)
    }

    /// A CNOT of another column that reads some wire just before this one does. Columns go in that
    /// order, so that a proof has only the CNOTs of settled ones to pass.
    fn column_before(&self, rules: &PassRules, tile: &Tokened, column: &Column) -> Option<Node> {
        let before = |&cnot: &Node| tile.beside(Port::new(cnot, 0), false);
        let others = column
            .cnots
            .iter()
            .filter_map(before)
            .filter(|port| port.side() == 0);
        others.map(Port::node).find(|&other| {
            let wire = tile.graph.wires(other).get(1);
            wire.is_some_and(|&wire| !self.has_yielded[wire as usize])
                && self.column(rules, tile, other).is_some()
        })
    }

    /// The first unsettled part of the column of the CNOT at `node`, unless it is short or the wire has been settled that far.
    fn column(&self, rules: &PassRules, tile: &Tokened, node: Node) -> Option<Column> {
        let (cnot, graph) = (rules.gadgets?.cnot, &tile.graph);
        let is_cnot = |node: &Node| tile.token(*node).kind() == cnot;
        let wire = is_cnot(&node).then(|| graph.wires(node)[1])?;
        let settled = self.settled[wire as usize].as_ref();
        let earliest = settled.map_or(0, |settled| settled.span.end() + 1);
        let time = |port: Port| graph.label(port.node());
        let belongs = |port: &Port| {
            let face = (tile.token(port.node()).kind(), port.side());
            rules.commutes(face, (cnot, 1)) && time(*port) >= earliest
        };
        let middle = Some(Port::new(node, 1)).filter(belongs)?;
        let earlier = tile.along(middle, false).take_while(belongs);
        // However far back that is: a part that was skipped could never be settled.
        let first = earlier.last().unwrap_or(middle);
        let ports = || {
            let later = tile.along(first, true).take_while(belongs);
            std::iter::once(first).chain(later).take(MAX_GATES)
        };
        ports().map(Port::node).filter(is_cnot).nth(MIN_CNOTS - 1)?;
        let mut gates: Vec<Node> = ports().map(Port::node).collect();
        let mut cnots: Vec<Node> = gates.iter().copied().filter(is_cnot).collect();
        // Where one table ends and the next begins, so do the columns beside this one.
        let source = |run: &[Node]| {
            let first = graph.wires(run[0])[0];
            (run.iter().all(|&cnot| graph.wires(cnot)[0] == first)).then_some(first)
        };
        let is_seam = |both: &[Node]| {
            let (early, late) = both.split_at(MIN_CNOTS);
            source(early)
                .zip(source(late))
                .is_some_and(|(early, late)| early != late)
        };
        let mut seams = MIN_PART..=cnots.len() - MIN_CNOTS;
        if let Some(at) = seams.find(|&at| is_seam(&cnots[at - MIN_CNOTS..at + MIN_CNOTS])) {
            gates.truncate(gates.iter().position(|&gate| gate == cnots[at])?);
            cnots.truncate(at);
        }
        let last = ports().nth(gates.len() - 1)?;
        let margin = (time(last) - time(first)) / gates.len() as u64 * MARGIN_GAPS;
        let from = tile.beside(first, false).map_or(0, |port| time(port) + 1);
        let to = tile
            .beside(last, true)
            .map_or(u64::MAX, |port| time(port) - 1);
        Some(Column {
            wire,
            goes_on: tile.beside(last, true).is_some_and(|next| belongs(&next)),
            cnots,
            gates,
            span: from.max(earliest).max(time(first).saturating_sub(margin))
                ..=to.min(time(last).saturating_add(margin)),
        })
    }
}
