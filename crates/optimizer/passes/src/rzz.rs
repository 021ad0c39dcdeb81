//! Between one `rzz` and the two CNOTs that the other stages know.
//!
//! ```text
//! ──●─────────●──   contract →   ──┬───────
//! ──X──rz(a)──X──   ← expand     ──rzz(a)──
//! ```

use regraft_circuit::{Circuit, Kind};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, Rule, RuleIx};
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;

use super::rules::{QUARTER, named};
use super::stage::{AtEachGate, Setting, Stage, start_if};
use super::{PassRules, carry, place};

/// The most gates that a CNOT passes on one wire, on its way to the other.
const MAX_PASSED: usize = 16;
/// The stages that leave more than one CNOT for each phase on two qubits.
const DEARER_STAGES: [&str; 3] = ["braids", "parity_networks", "fan_outs"];

/// Those of a library in which an `rzz` costs less than two CNOTs.
pub struct RzzRules {
    pub kind: Kind,
    pub expand: RuleIx,
    /// Each has a CNOT, a word on one of its wires, and the same CNOT on its left.
    contractions: [(RuleIx, Rule); 2],
    /// By its quarter turns, the rule that leaves one CNOT or none of a Clifford `rzz`.
    cliffords: [RuleIx; 4],
    /// The same for what was `rxx(pi/2)`. It undoes the way in which compilers write a CNOT in that.
    rxx_quarter: RuleIx,
    hadamard: Kind,
}

impl RzzRules {
    pub fn find(library: &Library) -> Option<Self> {
        let gain = |rule: &Rule| rule.gain(library.gate_set()).two_qubit;
        let cliffords = ["drop_rzz", "rzz_quarter", "rzz_half", "rzz_quarter_back"];
        let contractions = [
            named(library, "contract_zz")?,
            named(library, "contract_xx")?,
        ];
        (gain(&contractions[0].1) > 0).then_some(Self {
            kind: contractions[0].1.right[0].kind,
            expand: library.need("expand_rzz")?,
            cliffords: library.needs(cliffords)?,
            rxx_quarter: library.need("rxx_quarter")?,
            hadamard: contractions[1].1.left[1].kind,
            contractions,
        })
    }

    /// The rule that undoes [`RzzRules::expand`].
    pub fn contract(&self) -> RuleIx {
        self.contractions[0].0
    }

    /// The rule that writes the gate in the fewest CNOTs, if it is an `rzz`.
    fn expansion(&self, tile: &Tokened, node: Node) -> Option<RuleIx> {
        let op = Some(tile.graph.op(node)).filter(|it| it.kind == self.kind)?;
        let is_rxx = || (tile.neighbours(node)).all(|it| tile.token(it).kind() == self.hadamard);
        Some(match op.angle.as_turns() {
            Some(QUARTER) if is_rxx() => self.rxx_quarter,
            Some(turns) if turns % QUARTER == 0 => self.cliffords[(turns / QUARTER) as usize],
            _ => self.expand,
        })
    }

    /// The `rzz` of `tile` that are no Clifford gates.
    pub fn count(&self, tile: &Tokened) -> usize {
        let tokens = tile.graph.nodes().map(|node| tile.token(node));
        (tokens.filter(|it| it.kind() == self.kind && !it.is_quarter_turns())).count()
    }
}

/// Whether the `stage` would spoil what is to be contracted again.
pub(super) fn rules_out(stage: &str, draft: &Draft) -> bool {
    draft.keeps_gadgets && DEARER_STAGES.contains(&stage)
}

/// Writes each Clifford `rzz` with a CNOT, which costs as much and which every stage knows.
pub(super) fn lower_cliffords(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let (rzz, tile) = (at.rules.rzz.as_ref()?, &at.draft.tile);
    let cost = |kind| at.draft.library.gate_set().cost(kind);
    let mut tokens = tile.graph.nodes().map(|node| tile.token(node));
    let is_due = cost(at.rules.gadgets?.cnot) <= cost(rzz.kind)
        && tokens.any(|it| it.kind() == rzz.kind && it.is_quarter_turns());
    at.notes.has_halved |= is_due;
    start_if(is_due, || {
        AtEachGate(|rules, node, placer| {
            if placer.draft.tile.token(node).is_quarter_turns() {
                expand(rules, node, placer);
            }
        })
    })
}

/// Writes the gate in CNOTs, if it is an `rzz`.
pub fn expand(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
    let rzz = rules.rzz.as_ref();
    if let Some(rule) = rzz.and_then(|it| it.expansion(&placer.draft.tile, node)) {
        place::place(
            rules,
            &[node],
            |_| Ok(vec![Step { rule, anchor: 0 }]),
            placer,
        );
    }
}

/// Shortens a word that expanding has left.
pub fn shorten(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
    place::shorten(rules, node, placer);
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(
        at.rules.rzz.is_some() && at.draft.expanded.is_none(),
        || Contracting,
    )
}

struct Contracting;

impl Stage for Contracting {
    fn is_unrivalled(&self) -> bool {
        true
    }

    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        at: Node,
        _: &mut Vec<Node>,
    ) {
        contract(rules, at, placer);
    }
}

/// Contracts the gadget that the gate opens. An `rzz` is merged with an earlier one on its qubits.
pub fn contract(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
    let Some(rzz) = &rules.rzz else { return };
    let tile = &placer.draft.tile;
    let route = match tile.token(node).kind() == rzz.kind {
        true => carry::route(rules, tile, node, true),
        false => (rzz.contractions.iter()).find_map(|it| contraction(rules, tile, node, it)),
    };
    if let Some(route) = route {
        place::place(rules, &route.gates, |_: &Circuit| Ok(route.steps), placer);
    }
}

/// The way to apply `rule` from the CNOT `open`, past the gates that either of its CNOTs commutes with.
fn contraction(
    rules: &PassRules,
    tile: &Tokened,
    open: Node,
    (index, rule): &(RuleIx, Rule),
) -> Option<carry::Route> {
    let (cnot, side) = (rule.left[0].kind, usize::from(rule.left[1].wires[0]));
    (tile.token(open).kind() == cnot).then_some(())?;
    let face = |port: &Port| (tile.token(port.node()).kind(), port.side());
    // The gates after `from` that commute with that side of the CNOT, and the gate after those.
    let run = |from: Port, side: usize| {
        let other = tile.graph.wires(open)[1 - side];
        let commutes = |at: &Port| {
            rules.commutes(face(at), (cnot, side)) && !tile.graph.wires(at.node()).contains(&other)
        };
        let passed = Vec::from_iter(tile.along(from, true).take(MAX_PASSED).take_while(commutes));
        Some((tile.beside(*passed.last().unwrap_or(&from), true)?, passed))
    };
    let (first, leading) = run(Port::new(open, side), side)?;
    let wanted = &rule.left[1..rule.left.len() - 1];
    let word = || {
        [first]
            .into_iter()
            .chain(tile.along(first, true))
            .take(wanted.len())
    };
    // A Clifford gadget is worth more as one CNOT, which other stages make of it.
    (word()
        .map(|at| face(&at).0)
        .eq(wanted.iter().map(|it| it.kind))
        && !word().all(|at| tile.token(at.node()).is_quarter_turns()))
    .then_some(())?;
    let (close, trailing) = run(word().last()?, side)?;
    let (end, beside) = run(Port::new(open, 1 - side), 1 - side)?;
    // A path might lead from a gate that is to come after the `rzz` to one that is to come before.
    let is_wide = |at: &Port| tile.graph.wires(at.node()).len() == 2;
    let may_close_cycle = leading.iter().any(is_wide) && beside.iter().any(is_wide);
    (face(&close) == (cnot, side) && end.node() == close.node() && !may_close_cycle)
        .then_some(())?;

    let passed = leading.iter().chain(&trailing).chain(&beside).copied();
    let mut gates = Vec::from_iter(
        passed
            .chain(word())
            .map(Port::node)
            .chain([open, close.node()]),
    );
    tile.graph.sort(&mut gates);
    let (mut steps, mut anchor) = (Vec::new(), 0);
    for at in &leading {
        steps.push(Step {
            rule: rules.swap((cnot, side), face(at))?,
            anchor,
        });
        anchor = (gates.len() + 2 * steps.len() - 1) as u32;
    }
    for (passed, side) in [(&trailing, side), (&beside, 1 - side)] {
        for at in passed.iter().rev() {
            steps.push(Step {
                rule: rules.swap(face(at), (cnot, side))?,
                anchor: gates.iter().position(|&it| it == at.node())? as u32,
            });
        }
    }
    steps.push(Step {
        rule: *index,
        anchor,
    });
    Some(carry::Route { gates, steps })
}
