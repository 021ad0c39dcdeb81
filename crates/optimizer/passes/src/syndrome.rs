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
mod settled;
mod sums;
mod values;

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::PlaceLinear;
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashSet;

use self::settled::Settled;
use self::values::{Known, Values};
use super::PassRules;
use super::stage::{Setting, Stage, start_if};

/// The fewest CNOTs in a column. Shorter ones gain next to nothing.
const MIN_CNOTS: usize = 3;
/// The most gates in a column. A longer one is taken in parts.
const MAX_GATES: usize = 512;
/// The fewest CNOTs before a seam. Small tables do better in one column.
const MIN_PART: usize = 16;
/// A seam has so many CNOTs from one wire before it, and from another after.
const SEAM_CNOTS: usize = 5;
/// How far a column's span reaches beyond its gates, in the mean gap between them.
const MARGIN_GAPS: u64 = 4;

/// A column looks for lighter ones beside so many of its CNOTs, and so far along each source.
const SAMPLED_CNOTS: usize = 24;
const ROW_GATES: usize = 96;

/// The beam is one wider for so many tries that each gate of the tile has ahead of it. It then takes a
/// sixteenth of the time where all is tables. Four times the width saves about 3% of a column.
const TRIES_A_WIDTH: u64 = 6;
const WIDTHS: [u64; 2] = [16, 2048];
/// Its width if the time is not known, or walks have left only scraps of columns.
const USUAL_WIDTH: u64 = 32;

/// Some labels of the tile, which stand for times.
type Span = RangeInclusive<u64>;

struct Column {
    wire: u32,
    /// Its CNOTs, and the gates among them that they commute with, in time order.
    gates: Vec<Node>,
    cnots: Vec<Node>,
    /// When it may read other wires.
    span: Span,
    ending: Ending,
}

/// Why a column ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    /// Its wire does something else.
    Whole,
    /// Its wire goes on in another table.
    Seam,
    /// It is long, and goes on in another part.
    Cut,
}

impl Column {
    /// Orders columns by their CNOTs, and those that were cut short by how soon they had them.
    fn weight(&self) -> (usize, Reverse<u64>) {
        match self.ending {
            Ending::Cut => (MAX_GATES, Reverse(self.span.end() - self.span.start())),
            _ => (self.cnots.len(), Reverse(0)),
        }
    }
}

/// How far the rerouting has come in one tile.
struct SyndromeDecoding {
    settled: Settled,
    /// For each wire, whether its next column has let another go first.
    has_yielded: Vec<bool>,
    known: Known,
    width: usize,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.linear.is_some() && at.is_free(), || {
        SyndromeDecoding::new(at.draft, at.notes.time.filter(|_| !at.notes.is_walked))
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
    fn new(draft: &Draft, time: Option<u64>) -> Self {
        let graph = &draft.tile.graph;
        let width = time.map(|time| time / TRIES_A_WIDTH / graph.len().max(1) as u64);
        Self {
            settled: Settled::new(graph.wire_count()),
            has_yielded: vec![false; graph.wire_count() as usize],
            known: Known::default(),
            width: width.unwrap_or(USUAL_WIDTH).clamp(WIDTHS[0], WIDTHS[1]) as usize,
        }
    }

    /// Reroutes the column that the gate is in, if any. Returns gates to take next, last first.
    fn reroute(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
    ) -> Option<Vec<Node>> {
        let tile = &placer.draft.tile;
        let column = self.column(rules, tile, node)?;
        self.has_yielded[column.wire as usize] = true;
        if let Some(other) = self.lighter_column(rules, tile, &column) {
            return Some(vec![node, other]);
        }
        self.has_yielded[column.wire as usize] = false;
        (self.settled).add(column.wire, column.span.clone(), column.ending);
        self.decode(rules, placer, &column)
    }

    /// Returns the gates made.
    fn decode(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        column: &Column,
    ) -> Option<Vec<Node>> {
        let (tile, cnot) = (&placer.draft.tile, rules.gadgets?.cnot);
        let values = Values::around(rules, cnot, tile, column, &self.settled, &mut self.known)?;
        placer.meter.tries += values.all.len() as u64 / 2;
        let chosen = decode::shorter_sum(&values, self.width, placer.meter)?;
        let plan = plan::of(tile, column, &values, &chosen);
        placer.place_gains(rules, &plan)
    }

    /// A CNOT of the lightest column that reads the same values, if that is lighter than this one.
    /// What a column costs depends on its weight only while it has few others to read.
    fn lighter_column(&self, rules: &PassRules, tile: &Tokened, column: &Column) -> Option<Node> {
        let cnot = rules.gadgets?.cnot;
        let is_control = |port: &Port| (tile.token(port.node()).kind(), port.side()) == (cnot, 0);
        let row = |&node: &Node| {
            let way = |forwards| tile.along(Port::new(node, 0), forwards).take(ROW_GATES);
            [false, true].map(|forwards| way(forwards).take_while(is_control))
        };
        let mut seen = FxHashSet::default();
        let is_new = |&other: &Node| {
            let wire = tile.graph.wires(other)[1];
            !self.has_yielded[wire as usize] && seen.insert(wire)
        };
        let others = column.cnots.iter().take(SAMPLED_CNOTS).flat_map(row);
        let weighed = |other| Some((self.column(rules, tile, other)?.weight(), other));
        let (weight, other) = (others.flatten().map(Port::node).filter(is_new))
            .filter_map(weighed)
            .min()?;
        (weight < column.weight()).then_some(other)
    }

    /// The first unsettled part of the column of the CNOT at `node`, unless it is short or settled.
    fn column(&self, rules: &PassRules, tile: &Tokened, node: Node) -> Option<Column> {
        let (cnot, graph) = (rules.gadgets?.cnot, &tile.graph);
        let is_cnot = |node: &Node| tile.token(*node).kind() == cnot;
        let wire = is_cnot(&node).then(|| graph.wires(node)[1])?;
        let gap = self.settled.gap(wire, graph.label(node))?;
        let time = |port: Port| graph.label(port.node());
        let belongs = |port: &Port| {
            let face = (tile.token(port.node()).kind(), port.side());
            rules.commutes(face, (cnot, 1)) && gap.contains(&time(*port))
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
            let (early, late) = both.split_at(SEAM_CNOTS);
            source(early)
                .zip(source(late))
                .is_some_and(|(early, late)| early != late)
        };
        let mut seams = MIN_PART..=cnots.len().saturating_sub(SEAM_CNOTS);
        if let Some(at) = seams.find(|&at| is_seam(&cnots[at - SEAM_CNOTS..at + SEAM_CNOTS])) {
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
            ending: match tile.beside(last, true).filter(belongs) {
                None => Ending::Whole,
                Some(_) if gates.len() == MAX_GATES => Ending::Cut,
                Some(_) => Ending::Seam,
            },
            cnots,
            gates,
            span: from
                .max(*gap.start())
                .max(time(first).saturating_sub(margin))
                ..=to.min(*gap.end()).min(time(last).saturating_add(margin)),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use regraft_qasm::read_qasm;
    use regraft_rules::Library;
    use regraft_tile::budget::{Budget, Meter};
    use regraft_tile::fixture::Fixture;

    use super::*;

    #[test]
    fn the_search_for_a_shorter_sum_ends_at_a_stop() {
        let library = Library::builtin();
        let column = |on| String::from_iter((0..8).map(|it| format!("cx q[{it}],q[{on}];")));
        let sums = (1..8).map(|it| format!("cx q[{}],q[{it}];", it - 1));
        let sums = String::from_iter(sums.skip(4));
        let text = format!("OPENQASM 2.0; qreg q[9]; {} {sums}", column(8));
        let input = read_qasm(text.as_bytes(), library.gate_set())
            .unwrap()
            .circuit;
        let nodes = Vec::from_iter((0..input.gates.len() as u32).map(Node));
        let (draft, rules) = (
            Fixture::new(&input, &nodes, None).draft,
            PassRules::new(&library),
        );
        let (mut stage, tile) = (SyndromeDecoding::new(&draft, None), &draft.tile);
        let mut column = stage.column(&rules, tile, nodes[0]).unwrap();
        column.span = 0..=u64::MAX;
        let cnot = rules.gadgets.unwrap().cnot;
        let values = Values::around(
            &rules,
            cnot,
            tile,
            &column,
            &stage.settled,
            &mut stage.known,
        );
        let values = values.unwrap();
        let finds_one = |is_stopped| {
            let stop = &AtomicBool::new(is_stopped);
            let mut meter = Meter::new(Budget {
                until: None,
                tries: None,
                credits: u32::MAX,
                stop,
            });
            decode::shorter_sum(&values, stage.width, &mut meter).is_some()
        };
        assert!(finds_one(false) && !finds_one(true));
    }
}
