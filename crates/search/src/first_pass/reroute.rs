//! Rerouting a long column of xors.
//!
//! A *column* is a stretch in which a wire only has values added to it, as a data qubit of a table
//! look-up does. All that matters is their sum. Other wires hold many partial sums meanwhile, above
//! all the columns beside it, so the same total can often be made of far fewer values. Finding them
//! is a problem of decoding.
//!
//! A column reads only columns that are *settled*, so none has to keep a value for another.

mod decode;
mod estimate;
mod proof;
mod sums;
mod values;

use std::ops::RangeInclusive;

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_rules::RuleIx;

use self::values::Values;
use super::PassRules;
use super::place::place_new;
use super::rules::GadgetRules;
use crate::forms::{Forms, two};
use crate::reuse::Placer;
use crate::shape::Tokened;

/// The fewest xors in a column. Shorter ones gain next to nothing.
const MIN_XORS: usize = 5;
/// The most gates in a column. A longer one is taken in parts.
const MAX_GATES: usize = 128;
/// How far a column's span reaches beyond its gates, in the mean gap between them.
const MARGIN_GAPS: u64 = 4;

/// Some labels of the tile, which stand for times.
type Span = RangeInclusive<u64>;

#[derive(Clone, Copy)]
pub(crate) struct RerouteRules {
    xor: Kind,
    /// `xor 0 1 -> xor 0 1; xor 0 1; xor 0 1`
    triple: RuleIx,
}

impl RerouteRules {
    pub(super) fn find(forms: &Forms, GadgetRules { xor, .. }: GadgetRules) -> Option<Self> {
        let gate = two(xor, 0, 1);
        let triple = forms.get(&[gate], &[gate; 3])?;
        Some(Self { xor, triple })
    }
}

struct Column {
    wire: u32,
    /// Its xors, and the gates among them that they commute with, in time order.
    gates: Vec<Node>,
    xors: Vec<Node>,
    /// When it may read other wires.
    span: Span,
}

/// A column that has been rerouted, or found good as it is.
#[derive(Clone)]
struct Settled {
    /// Of all its parts so far.
    span: Span,
    /// Whether another part may follow.
    goes_on: bool,
}

/// How far the rerouting has come in one tile.
pub(super) struct Reroutes {
    /// For each wire, its latest column.
    settled: Vec<Option<Settled>>,
}

impl Reroutes {
    pub fn new(tile: &Tokened) -> Self {
        Self {
            settled: vec![None; tile.graph.wire_count() as usize],
        }
    }

    /// Reroutes the column that the gate is in, if any. Returns the gates that this has made.
    pub fn reroute(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
    ) -> Option<Vec<Node>> {
        let (tile, xor) = (&placer.draft.tile, rules.reroute?.xor);
        let column = self.column(rules, tile, node)?;
        let settled = &mut self.settled[column.wire as usize];
        let first_part = settled.take().filter(|earlier| earlier.goes_on);
        let start = first_part.map_or(*column.span.start(), |earlier| *earlier.span.start());
        *settled = Some(Settled {
            span: start..=*column.span.end(),
            goes_on: column.gates.len() == MAX_GATES,
        });
        let values = Values::around(rules, xor, tile, &column, &self.settled)?;
        placer.meter.tries += values.all.len() as u64 / 2;
        let chosen = decode::shorter_sum(&values, &mut placer.meter.tries)?;
        let flow = proof::Flow::new(&values, &chosen);
        let gates = flow.gates(tile, &column);
        let prove = |circuit: &_| flow.prove(rules, circuit, &gates);
        place_new(&gates, prove, placer)
    }

    /// The column of the xor at `node`, unless it is short or the wire has been settled that far.
    fn column(&self, rules: &PassRules, tile: &Tokened, node: Node) -> Option<Column> {
        let (xor, graph) = (rules.reroute?.xor, &tile.graph);
        let is_xor = |node: &Node| tile.token(*node).kind() == xor;
        let wire = is_xor(&node).then(|| graph.wires(node)[1])?;
        let settled = self.settled[wire as usize].as_ref();
        let earliest = settled.map_or(0, |settled| settled.span.end() + 1);
        let time = |port: Port| graph.label(port.node());
        let belongs = |port: &Port| {
            let face = (tile.token(port.node()).kind(), port.side());
            rules.commutes(face, (xor, 1)) && time(*port) >= earliest
        };
        let middle = Some(Port::new(node, 1)).filter(belongs)?;
        let earlier = tile.along(middle, false).take_while(belongs);
        let first = earlier.take(MAX_GATES).last().unwrap_or(middle);
        let ports = || {
            let later = tile.along(first, true).take_while(belongs);
            std::iter::once(first).chain(later).take(MAX_GATES)
        };
        ports().map(Port::node).filter(is_xor).nth(MIN_XORS - 1)?;
        let (last, gates): (_, Vec<Node>) = (ports().last()?, ports().map(Port::node).collect());
        let margin = (time(last) - time(first)) / gates.len() as u64 * MARGIN_GAPS;
        let from = tile.beside(first, false).map_or(0, |port| time(port) + 1);
        let to = tile
            .beside(last, true)
            .map_or(u64::MAX, |port| time(port) - 1);
        Some(Column {
            wire,
            xors: gates.iter().copied().filter(is_xor).collect(),
            gates,
            span: from.max(earliest).max(time(first).saturating_sub(margin))
                ..=to.min(time(last).saturating_add(margin)),
        })
    }
}
