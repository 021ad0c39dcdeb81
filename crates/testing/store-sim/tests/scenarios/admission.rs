//! Valid records that no client may add.

use std::sync::Arc;

use regraft_circuit::{Circuit, Gate, Op};
use regraft_diff::{GateId, Placed, Rewrite, Selection, Step, root_id};
use regraft_qasm::read_angle;
use regraft_rules::{Library, RuleIx};
use regraft_store::{Batch, Input, Limits, Record, Refusal};

use crate::Group;

const RULES: &str = "regraft-rules 1
gate rz cost 0
gate cx cost 1
cx 0 1; cx 0 1; rz(pi/2) 0 -> rz(pi/4) 0; rz(pi/4) 0
rz(pi/4) 0; rz(pi/4) 0 -> rz(pi/2) 0
";

#[test]
fn a_selection_may_not_have_more_t_gates_than_the_input() {
    let library = Library::parse(RULES).unwrap();
    let gates = library.gate_set();
    let rz = |angle: &str| {
        Gate::one(
            Op::new(gates.kind("rz").unwrap(), read_angle(angle).unwrap()),
            0,
        )
    };
    let cx = Gate {
        op: Op::new(gates.kind("cx").unwrap(), Default::default()),
        wires: [0, 1],
    };
    let circuit = |wires, gates| Circuit { wires, gates };
    let input = circuit(2, vec![cx.clone(), cx, rz("pi/2")]);
    let packed = Input {
        library: &library,
        circuit: &input,
        frame: &[],
        coupling: None,
    };
    let mut group = Group::running(packed.pack([0; 16]), 3, Limits::default());
    let mut place = |rule, before, after, diff, count| {
        let steps = vec![Step {
            rule: RuleIx(rule),
            anchor: 0,
        }];
        let rewrite = Arc::new(Rewrite::new(before, after, steps).unwrap());
        let consumed = (0..count).map(|index| GateId { diff, index }).collect();
        let diff = Placed::new(rewrite.clone(), consumed, Vec::new()).diff;
        let (id, records) = (
            diff.id(),
            vec![Record::Rewrite(rewrite), Record::Diff(diff)],
        );
        group.save(0, Batch { records }).unwrap();
        id
    };
    let (two_t, one_s) = (vec![rz("pi/4"), rz("pi/4")], circuit(1, vec![rz("pi/2")]));
    let root = root_id(&input, library.id());
    let split = place(0, input.clone(), circuit(2, two_t.clone()), root, 3);
    let joined = place(1, circuit(1, two_t.clone()), one_s.clone(), split, 2);
    let mut select = |added, result: &Circuit| {
        let selection = Selection {
            parent: None,
            number: 1,
            removed: Vec::new(),
            added,
            cost: gates.cost_of(result),
        };
        group.save(0, Record::from(selection).into())
    };
    let refusal = select(vec![split], &circuit(1, two_t)).unwrap_err();
    assert!(matches!(refusal, Refusal::Invalid(cause) if cause.contains("T gates")));
    select(vec![split, joined], &one_s).unwrap();
}

#[test]
fn a_rewrite_may_not_make_a_gate_that_is_only_defined() {
    let rules = "regraft-rules 1\ngate sx cost 0\ndefine x = sx 0; sx 0\nsx 0; sx 0 -> x 0\n";
    let library = Library::parse(rules).unwrap();
    let row = |name, count| {
        let op = Op::new(library.gate_set().kind(name).unwrap(), Default::default());
        let gates = vec![Gate::one(op, 0); count];
        Circuit { wires: 1, gates }
    };
    let input = Input {
        library: &library,
        circuit: &row("sx", 2),
        frame: &[],
        coupling: None,
    };
    let mut group = Group::running(input.pack([0; 16]), 3, Limits::default());
    let (rule, anchor) = (RuleIx(0), 0);
    let rewrite = Rewrite::new(row("sx", 2), row("x", 1), vec![Step { rule, anchor }]).unwrap();
    let refusal = group.save(0, Record::Rewrite(Arc::new(rewrite)).into());
    assert!(matches!(refusal, Err(Refusal::Invalid(cause)) if cause.contains("only defines")));
}
