//! Spelling a doubly controlled phase as a *tour* of its target, so that fans can join it to a ladder.
//!
//! Its rotation on the parity of three wires often has a pair of CNOTs between the two controls. If
//! both controls are added to the target instead, one of those cancels with each neighbouring gadget.
//! Walks find that too, but in another order for each target, and no rows are then left to join.

use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::PlaceLinear;
use regraft_provers::linear::Plan;
use regraft_tile::reuse::Placer;

use crate::PassRules;
use crate::phase_folding;
use crate::pieces::{Piece, Reader};
use crate::stage::{Setting, Stage, start_if};

/// The most gates that are looked at along a control.
const REACH: usize = 16;

pub(crate) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let is_due = at.rules.linear.is_some() && at.is_free() && !at.notes.is_walked;
    start_if(is_due, || Tours { has_spelt: false })
}

struct Tours {
    has_spelt: bool,
}

impl Stage for Tours {
    fn pays_at_once(&self) -> bool {
        true
    }

    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        let reader = rules.reader(&placer.draft.tile);
        if let Some(plan) = reader.and_then(|reader| plan(reader, node)) {
            self.has_spelt |= placer.place_whole(rules, &plan).is_some();
        }
    }

    /// Each tour may have left a gadget on its two controls, and those merge.
    fn finish(self: Box<Self>, at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        self.has_spelt.then(|| phase_folding::start(at))?
    }
}

/// For the rotation inside the pair that `first` opens, if it has a neighbour to cancel with.
fn plan(reader: Reader<'_>, first: Node) -> Option<Plan> {
    let tile = reader.tile;
    let is_cnot_at = |side: usize| move |port: &Port| reader.is_cnot(port) && port.side() == side;
    reader.is_cnot(&Port::new(first, 0)).then_some(())?;
    let mut inside = tile.along(Port::new(first, 1), true).peekable();
    // A rotation on the parity of the controls alone.
    let own = inside.next_if(|port| reader.is_rz(port)).map(Port::node);
    let open = inside.next().filter(is_cnot_at(0))?;
    let Piece::Gadget([open, rz, close]) = reader.gadget(open.node())? else {
        return None;
    };
    let last = tile
        .beside(Port::new(close, 0), true)
        .filter(is_cnot_at(1))?
        .node();
    let (controls, target) = ([Port::new(first, 0), Port::new(open, 0)], Port::new(rz, 0));
    let wires = controls.map(|port| reader.wire(port));
    (tile.graph.wires(last) == wires && wires[0] != reader.wire(target)).then_some(())?;

    // The gates from the pair's first CNOT to `end` along a control, if none changes its value.
    let way = |control: usize, end: Node| {
        let forwards = tile.graph.label(end) > tile.graph.label(first);
        let is_passed =
            |port: &Port| port.node() == last || reader.is_rz(port) || is_cnot_at(0)(port);
        let ports = tile.along(Port::new(first, control), forwards).take(REACH);
        let mut gates = Vec::from_iter(ports.take_while(is_passed).map(Port::node));
        gates.truncate(1 + gates.iter().position(|&gate| gate == end)?);
        Some(gates)
    };
    let mut region = [vec![first, open, rz, close], way(0, last)?].concat();
    region.extend(own);
    // Before the gadget and after it: a CNOT from one of the controls, and which.
    let mut neighbours = [None; 2];
    // A rotation of the target between the gadget before and this one, and the CNOT that it must precede.
    let mut turn = None;
    for (neighbour, (cnot, forwards)) in neighbours.iter_mut().zip([(open, false), (close, true)]) {
        let mut ports = tile.along(Port::new(cnot, 1), forwards).peekable();
        let between = ports.next_if(|port| !forwards && reader.is_rz(port));
        *neighbour = ports.next().filter(is_cnot_at(1)).and_then(|port| {
            let (gate, hub) = (port.node(), tile.graph.wires(port.node())[0]);
            let control = wires.iter().position(|&it| it == hub)?;
            if let Some(between) = between {
                let gadget = reader.phase(port, false)?;
                region.extend(way(control, gadget.first())?);
                region.extend(gadget.gates().iter().copied().chain([between.node()]));
                turn = Some([between.node(), gadget.first()]);
            } else {
                region.extend(way(control, gate)?);
            }
            Some((gate, control))
        });
    }
    neighbours.iter().any(Option::is_some).then_some(())?;

    let mut plan = Plan::new(tile, region);
    let add = |plan: &mut Plan, neighbour: Option<(Node, usize)>| {
        for control in [1, 0]
            .into_iter()
            .filter(|&it| neighbour.is_none_or(|(_, own)| own != it))
        {
            plan.add(controls[control], target);
        }
    };
    let is_gone = |gate: &Node| {
        [open, close, last].contains(gate)
            || turn.is_some_and(|[between, _]| *gate == between)
            || *gate == first && own.is_none()
            || neighbours.iter().flatten().any(|it| it.0 == *gate)
    };
    for gate in plan
        .region()
        .to_vec()
        .into_iter()
        .filter(|gate| !is_gone(gate))
    {
        if let Some([between, _]) = turn.filter(|&[_, later]| gate == later) {
            plan.keep(between);
        }
        if gate == rz {
            add(&mut plan, neighbours[0]);
            plan.keep(rz);
            add(&mut plan, neighbours[1]);
        } else {
            plan.keep(gate);
        }
        if Some(gate) == own {
            plan.add(controls[0], controls[1]);
        }
    }
    Some(plan)
}
