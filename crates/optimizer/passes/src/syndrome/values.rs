//! The values that stand on the wires around a column, and the CNOTs that relate them.

use regraft_circuit::Kind;
use regraft_diff::graph::{Node, Port};
use regraft_tile::shape::Tokened;

use super::{Column, Settled};
use crate::PassRules;

/// No more CNOTs are followed once there are this many values.
const MAX_VALUES: usize = 1 << 15;
/// The most gates looked at each way along a wire that keeps its value.
const REACH: usize = 256;

/// A column of more gates than this is not read until it is settled.
const LONG_GATES: usize = 8;

/// A place in [`Values::all`].
pub(super) type ValueIx = usize;

/// What a wire holds from one change to the next.
pub(super) struct Value {
    /// The time of the next change.
    pub end: u64,
    /// Its place in [`Values::changes`], if that is a CNOT which has been followed.
    pub change: Option<usize>,
    /// Whether it stands in a settled column.
    pub is_partial_sum: bool,
}

/// A CNOT, whose three values add up to zero.
#[derive(Clone, Copy)]
pub(super) struct Change {
    pub node: Node,
    pub before: ValueIx,
    pub after: ValueIx,
    pub added: ValueIx,
}

impl Change {
    pub fn values(self) -> [ValueIx; 3] {
        [self.before, self.after, self.added]
    }
}

#[derive(Default)]
pub(super) struct Values {
    pub all: Vec<Value>,
    /// In time order.
    pub changes: Vec<Change>,
    /// The column's CNOTs, each with the value that it adds.
    pub terms: Vec<(Node, ValueIx)>,
}

/// The value that comes in at each port of a CNOT. One table serves search after search.
#[derive(Default)]
pub(super) struct Known {
    /// Counted through the values of all searches, from one.
    numbers: Vec<[u32; 2]>,
    /// The values of earlier searches.
    stale: u32,
}

impl Known {
    fn get(&self, port: Port) -> Option<ValueIx> {
        let number = self.numbers[port.node().index()][port.side()];
        Some(number.checked_sub(self.stale + 1)? as usize)
    }

    fn set(&mut self, port: Port, value: ValueIx) {
        self.numbers[port.node().index()][port.side()] = self.stale + 1 + value as u32;
    }
}

/// The search for values, which spreads from CNOT to CNOT.
struct Flood<'a> {
    rules: &'a PassRules,
    cnot: Kind,
    tile: &'a Tokened,
    column: &'a Column,
    settled: &'a Settled,
    values: Values,
    known: &'a mut Known,
    /// CNOTs that change a known value, or add one to a settled column.
    unfollowed: Vec<Node>,
}

impl Values {
    /// The values that the column adds, all that those become within its span, and those of the
    /// settled columns that add any of them. `None` if no CNOT relates any.
    pub fn around(
        rules: &PassRules,
        cnot: Kind,
        tile: &Tokened,
        column: &Column,
        settled: &Settled,
        known: &mut Known,
    ) -> Option<Self> {
        known.numbers.resize(tile.graph.capacity(), [0; 2]);
        let mut flood = Flood {
            rules,
            cnot,
            tile,
            column,
            settled,
            values: Values::default(),
            known,
            unfollowed: Vec::new(),
        };
        for &node in &column.cnots {
            let value = flood.value_into(Port::new(node, 0));
            flood.values.terms.push((node, value));
        }
        let mut followed = 0;
        while followed < flood.unfollowed.len() && flood.values.all.len() < MAX_VALUES {
            flood.follow(flood.unfollowed[followed]);
            followed += 1;
        }
        let mut values = flood.values;
        known.stale += values.all.len() as u32;
        (values.changes).sort_unstable_by_key(|change| tile.graph.label(change.node));
        for (at, change) in values.changes.iter().enumerate() {
            values.all[change.before].change = Some(at);
        }
        (!values.changes.is_empty()).then_some(values)
    }
}

impl Flood<'_> {
    fn is_in_span(&self, port: &Port) -> bool {
        (self.column.span).contains(&self.tile.graph.label(port.node()))
    }

    fn is_cnot(&self, port: Port) -> bool {
        self.tile.token(port.node()).kind() == self.cnot
    }

    /// Whether the gate leaves the value at `port` as it is.
    fn keeps(&self, port: &Port) -> bool {
        let face = (self.tile.token(port.node()).kind(), port.side());
        self.rules.commutes(face, (self.cnot, 0)) && self.is_in_span(port)
    }

    fn is_settled(&self, cnot: Node) -> Option<bool> {
        let graph = &self.tile.graph;
        self.settled.at(graph.wires(cnot)[1], graph.label(cnot))
    }

    /// Whether many gates that commute with a target follow it. To read among them would cut a column
    /// that has yet to be rerouted.
    fn opens_long_column(&self, target: Port) -> bool {
        let belongs = |port: &Port| {
            let face = (self.tile.token(port.node()).kind(), port.side());
            self.rules.commutes(face, (self.cnot, 1))
        };
        let mut column = self.tile.along(target, true).take_while(belongs);
        column.nth(LONG_GATES).is_some()
    }

    fn follow(&mut self, node: Node) {
        let target = Port::new(node, 1);
        let before = self.value_into(target);
        if self.values.all[before].change.is_some() {
            return;
        }
        self.values.all[before].change = Some(self.values.changes.len());
        let added = self.value_into(Port::new(node, 0));
        let after = self.value_out_of(target);
        if self.is_settled(node) == Some(true) {
            self.values.all[after].is_partial_sum = true;
        }
        self.values.changes.push(Change {
            node,
            before,
            after,
            added,
        });
    }

    /// The value that comes into a CNOT at `port`.
    fn value_into(&mut self, port: Port) -> ValueIx {
        self.known.get(port).unwrap_or_else(|| {
            let earlier = self.tile.along(port, false).take(REACH);
            let is_new = |at: &Port| self.keeps(at) && self.known.get(*at).is_none();
            let first = earlier.take_while(is_new).last().unwrap_or(port);
            self.new_value(Some(first))
        })
    }

    /// The value that leaves a CNOT at `port`.
    fn value_out_of(&mut self, port: Port) -> ValueIx {
        let mut later = self.tile.along(port, true).take(REACH);
        let next = later.find(|at| self.is_cnot(*at) || !self.keeps(at));
        let known = next.and_then(|at| self.known.get(at));
        known.unwrap_or_else(|| self.new_value(self.tile.beside(port, true)))
    }

    /// Lists the value that comes in at `first`, and notes the CNOTs that it leads to.
    fn new_value(&mut self, first: Option<Port>) -> ValueIx {
        let (tile, value) = (self.tile, self.values.all.len());
        let mut end = self.column.span.end().saturating_add(1);
        let ports = std::iter::successors(first, |&port| tile.beside(port, true));
        for port in ports.take(2 * REACH + 1) {
            if !self.is_in_span(&port) || self.known.get(port).is_some() {
                break;
            }
            let (node, keeps) = (port.node(), self.keeps(&port));
            if self.is_cnot(port) {
                self.known.set(port, value);
                let is_other = tile.graph.wires(node)[1] != self.column.wire;
                if is_other
                    && (self.is_settled(node))
                        .unwrap_or_else(|| !keeps && !self.opens_long_column(port))
                {
                    self.unfollowed.push(node);
                }
            }
            if !keeps {
                end = tile.graph.label(node);
                break;
            }
        }
        self.values.all.push(Value {
            end,
            change: None,
            is_partial_sum: false,
        });
        value
    }
}
