//! Which gates count as syndrome extraction, and their way into fences and back.

use regraft_circuit::Held;
use regraft_qasm::{Basis, Program, read_qasm};

/// On the data qubits `d`, the ancilla `a` and the flag `f`. `M` measures into a bit of the same name.
fn read(body: &str) -> Program {
    let body = ["a", "f", "d"].iter().fold(body.to_owned(), |text, it| {
        text.replace(&format!("M {it};"), &format!("measure {it} -> c{it};"))
    });
    let text = format!(
        "OPENQASM 2.0; include \"qelib1.inc\"; qreg a[1]; qreg d[3]; qreg f[1];
        creg ca[1]; creg cf[1]; creg cd[3]; {body}"
    );
    read_qasm(text.as_bytes(), &Basis::nam()).unwrap()
}

fn held(body: &str) -> Held {
    read(body).syndrome_extraction(&Basis::nam())
}

#[test]
fn clifford_ancillas_that_are_reset_or_reused_are_held() {
    for (body, count) in [
        ("reset a; cx d[0],a; cx d[0],a; M a;", 2),
        ("cx d[0],a; cx d[0],a; M a; reset a;", 2),
        (
            "reset a; h a; rz(0.3) a; cz a,d[0]; rz(-0.3) a; cx f,a; M a;",
            2,
        ),
        ("cx d[0],a; M a; cx d[0],a; M a;", 2),
        ("cx d[0],a; M a; if(ca==1) x a; cx d[0],a; M a;", 2),
        ("cx d[0],a; M a; if(cd==1) reset a;", 1),
        ("reset a; cx d[0],a; barrier a,d,f; cx d[0],a; M a;", 2),
        (
            "reset a; cx d[0],a; u3(pi,0.3,0.3) a; rx(1.5708) a; cx d[0],a; M a;",
            2,
        ),
        ("reset a; t d[0]; cx d[0],d[1]; cx d[0],a; M a; M d;", 1),
        (
            "rx(0.3) a; cx d[0],a; M a; reset a; cx d[1],a; M a; cx d[2],a;",
            1,
        ),
    ] {
        assert_eq!(held(body).len(), count, "{body}");
    }
}

#[test]
fn one_round_of_parity_checks_needs_no_reset() {
    for (body, count) in [
        ("cx d[0],a; cx d[1],a; M a;", 2),
        ("h a; cx a,d[0]; cz d[1],a; cy a,d[2]; h a; M a; M d;", 3),
        (
            "h f; cx d[0],a; cx f,a; cx d[1],a; cx f,a; h f; M a; M f; M a;",
            4,
        ),
    ] {
        assert_eq!(held(body).len(), count, "{body}");
    }
}

#[test]
fn a_gate_that_lowers_to_two_cx_is_one_meeting() {
    let flagged = "h a; h f; G a,d[0]; G f,a; G d[1],a; G a,f; G d[2],a; h a; h f; M a; M f;";
    for body in [
        flagged.replace('G', "rzz(pi/2)"),
        format!("rx(0.3) d; {}", flagged.replace('G', "rzz(-pi/2)")),
        flagged.replace("h a; h f;", "").replace('G', "rxx(pi/2)"),
    ] {
        assert_eq!(held(&body).len(), 10, "{body}");
    }
    let y = "h a; cx a,d[0]; cz a,d[0]; cx a,d[1]; cz a,d[1]; h a; M a;";
    assert_eq!(held(y).len(), 4);
    assert_eq!(
        held(&y.replace("cx", "rzz(pi/2)").replace("cz", "cx")).len(),
        6
    );
}

#[test]
fn a_flag_or_a_bridge_needs_no_reset() {
    for (body, count) in [
        ("h d[0]; cx d[0],f; cx d[0],d[1]; cx d[0],f; M f;", 2),
        (
            "h a; cx a,f; cx a,d[0]; cx f,d[1]; cx f,d[2]; cx a,f; h a; M a; M f;",
            5,
        ),
        ("cx d[0],f; cx d[0],d[1]; rx(0.3) d[0]; cx d[0],f; M f;", 0),
    ] {
        assert_eq!(held(body).len(), count, "{body}");
    }
}

#[test]
fn phase_estimation_on_a_reused_qubit_is_free() {
    let round = "h a; cx a,d[0]; u1(3*pi/8) d[0]; cx a,d[0]; h a; M a; reset a;";
    assert_eq!(held(&round.repeat(2)).len(), 0);
}

#[test]
fn an_ancilla_is_followed_through_a_routers_swaps() {
    let body = "reset a; cx d[0],a; swap a,d[2]; cx d[1],d[2]; swap d[2],f; M f;";
    assert_eq!(held(body).len(), 8);
}

#[test]
fn a_subroutine_may_do_the_measuring() {
    let text = "OPENQASM 3.0; include \"stdgates.inc\";
        def m(qubit x0) -> bit { bit b; measure x0 -> b; return b; }
        def mr(qubit x0) -> bit { bit b; b = m(x0); reset x0; return b; }
        qubit[2] q; bit[1] c; cx q[0],q[1]; cx q[0],q[1]; c[0] = mr(q[1]);";
    let program = read_qasm(text.as_bytes(), &Basis::nam()).unwrap();
    assert_eq!(program.syndrome_extraction(&Basis::nam()).len(), 2);
}

#[test]
fn other_circuits_are_free() {
    for body in [
        "h a; cx a,d[0]; cx a,d[1]; cx d[1],d[2]; M a; M d;",
        "cx d[0],a; cx d[0],a; M a;",
        "cx d[0],a; cx d[1],a; cx d[2],a; cx d[2],a; M a; M d;",
        "x a; h a; h d; cx d,a[0]; h d; h a; M a; M d;",
        "reset a; h a; cu1(pi/2) a,d[0]; h a; M a; reset a;",
        "reset a; cx d[0],a; cx d[1],a; t a; h a; M a;",
        "reset a; cx d[0],a; cx d[1],a; reset a; M a;",
        "reset a; h a; t a; cz a,d[0]; h a; M a;",
        "cx d[0],a; cx d[0],a; barrier a,d,f; reset f; M a;",
    ] {
        assert_eq!(held(body).len(), 0, "{body}");
    }
}

#[test]
fn held_gates_are_fences_that_keep_their_cost_and_come_back() {
    let (body, gates) = (
        "reset a; cx d[0],a; cx d[0],d[1]; cx a,d[1]; M a;",
        Basis::nam(),
    );
    let (input, held) = (read(body).circuit, held(body));
    let mut fenced = held.fenced(input.clone());
    assert_eq!(
        fenced
            .gates
            .iter()
            .filter(|it| it.op.kind.is_gate())
            .count(),
        1
    );
    assert_eq!(gates.cost_of(&fenced), gates.cost_of(&input));
    assert_eq!(Held::release(&mut fenced, &gates), held);
    assert_eq!(fenced, input);
}

#[test]
fn another_result_must_have_the_held_gates_in_their_order() {
    let whole = |gates: &str| format!("reset a; reset f; {gates} M a; M f;");
    let input = whole("cx d[0],a; cx d[0],f; cx d[1],d[2]; cx d[1],a;");
    for (gates, is_kept) in [
        ("cx d[0],a; cx d[1],a; cx d[0],f;", true),
        ("cx d[1],a; cx d[0],a; cx d[0],f;", false),
        ("cx d[0],f; cx d[0],a; cx d[1],a;", false),
        ("cx d[0],a; cx d[1],a;", false),
        ("cx d[0],a; cx d[1],a; cx d[2],a; cx d[0],f;", false),
    ] {
        let [result, lowered] = [&whole(gates), &input].map(|it| read(it).circuit);
        assert_eq!(
            held(&input).are_kept_in(&result, &lowered),
            is_kept,
            "{gates}"
        );
    }
}

#[test]
fn a_cat_state_needs_no_reset() {
    for (body, count) in [
        ("h a; cx a,f; cx a,d[0]; cx f,d[1]; h a; h f; M a; M f;", 3),
        (
            "t d; h a; cx a,f; cz a,d[0]; cz f,d[1]; h a; h f; M a; M f; M d;",
            3,
        ),
        // `d[2]` verifies it.
        (
            "h a; cx a,f; cx a,d[2]; cx f,d[2]; cx a,d[0]; cx f,d[1]; h a; h f; M a; M f; M d;",
            5,
        ),
        (
            "h a; cx a,f; cx a,d[0]; cx f,d[1]; h a; h f; h d; M a; M f; M d;",
            3,
        ),
        // A GHZ state, and a rotated cat state in which only `a` measures a parity.
        ("h a; cx a,f; cx a,d[0]; cx f,d[1]; M a; M f; M d;", 0),
        (
            "h a; cx a,f; t f; cx a,d[0]; cx f,d[1]; h a; h f; M a; M f;",
            2,
        ),
    ] {
        assert_eq!(held(body).len(), count, "{body}");
    }
}

/// Each `cx` is two `iswap` there, which couple the ancilla by every axis.
#[test]
fn one_round_in_iswap_needs_no_reset() {
    let body = "gate iswap x0,x1 { s x0; s x1; h x0; cx x0,x1; cx x1,x0; h x1; }
        gate meet x0,x1 { iswap x0,x1; h x1; iswap x0,x1; }
        meet a,d[0]; meet a,d[1]; M a;";
    assert_eq!(held(body).len(), 8);
    let interleaved = "iswap a,d[0]; cx d[1],d[2]; h d[0]; iswap a,d[0]; t d[0];";
    assert_eq!(held(&body.replace("meet a,d[0];", interleaved)).len(), 8);
    assert_eq!(held(&body.replace("M a;", "rx(0.3) a; M a;")).len(), 0);
}

#[test]
fn one_round_with_two_rzz_for_each_qubit_needs_no_reset() {
    let body = "gate meet x0,x1 { rzz(pi/2) x0,x1; h x1; rzz(pi/2) x0,x1; }
        h a; meet a,d[0]; meet a,d[1]; h a; M a;";
    assert_eq!(held(body).len(), 8);
}

/// Each block is a swap, or a gate and a swap, with rotations that a compiler has split around it.
#[test]
fn a_rotation_inside_a_routers_swap_goes_with_its_own_qubit() {
    let swap = "rx(0.3) a; swap a,d[2]; rx(-0.3) d[2]; ry(0.7) a;";
    let merged = "rz(0.3) a; cx a,d[2]; cx d[2],a; cx a,d[2]; rz(-0.3) d[2];";
    let with_a_gate = "rx(0.3) a; cx a,d[2]; cx d[2],a; rx(-0.3) d[2];";
    for (block, count) in [(swap, 5), (merged, 5), (with_a_gate, 4)] {
        let body = format!(
            "ry(0.4) d; reset a; cx d[0],a; {block} cx d[1],d[2];
            measure d[2] -> cd[2];"
        );
        assert_eq!(held(&body).len(), count, "{block}");
    }
}

#[test]
fn rotations_that_add_up_to_a_clifford_gate_are_free() {
    let body = format!("reset a; h a; {} h a; M a;", "cu1(pi/4) a,d[0];".repeat(4));
    assert_eq!(held(&body).len(), 0);
}

#[test]
fn a_cat_state_is_held_whole_however_it_is_used() {
    for gates in [
        "h k[0]; cx k[0],k[1]; cz k[0],e[0]; cz k[0],e[1]; cz k[1],e[2]; cz k[1],e[3]; h k;",
        "h k[1]; cx k[1],k[2]; cx k[1],k[0]; cx k[2],k[3]; cz k,e;
        cx k[0],k[3]; cx k[1],k[2]; cx k[1],k[0]; h k[1];",
    ] {
        let body = format!("qreg k[4]; qreg e[4]; creg ck[4]; {gates} measure k -> ck;");
        let all = Basis::nam().cost_of(&read(&body).circuit).two_qubit;
        assert_eq!(held(&body).len() as i64, all, "{gates}");
    }
}

#[test]
fn a_rotation_of_the_data_before_a_check_does_not_free_it() {
    let check = "reset a; h a; cx a[0],d; cz a[0],d; h a; M a;";
    for before in ["rx(0.3) d;", "ry(0.3) d;", "cx d[0],d[1]; rx(0.3) d[0];"] {
        assert_eq!(held(&format!("{before} {check}")).len(), 6, "{before}");
    }
}

#[test]
fn a_subroutine_may_reset_prepare_or_measure_in_any_basis() {
    let check = "cz q[0],q[2]; cz q[0],q[1]; cz q[0],q[3]; cz q[0],q[1];";
    for (before, after) in [
        ("h q;", "c[0] = mx(q[0]); c[1] = mx(q[1]);"),
        (
            "plus(q[0]); plus(q[1]);",
            "h q; c[0] = measure q[0]; c[1] = measure q[1];",
        ),
        (
            "h q;",
            "h q; c[1] = measure q[1]; clear(q[1]); c[0] = measure q[0];",
        ),
    ] {
        let text = format!(
            "OPENQASM 3.0; include \"stdgates.inc\";
            def mx(qubit r) -> bit {{ bit b; h r; measure r -> b; h r; return b; }}
            def plus(qubit r) {{ h r; }}
            def clear(qubit r) {{ reset r; }}
            qubit[4] q; bit[2] c; {before} {check} {after}"
        );
        let program = read_qasm(text.as_bytes(), &Basis::nam()).unwrap();
        let held = program.syndrome_extraction(&Basis::nam());
        assert_eq!(held.len(), 4, "{before} {after}");
    }
}

#[test]
fn a_routed_code_is_held_whole() {
    let round = "cx d[0],a; cx d[1],a; M a; reset a;";
    let moves = "swap d[1],d[2]; swap d[2],f; swap d[0],d[1];";
    assert_eq!(held(&format!("{round} {moves} {round}")).len(), 13);
    let once = "cx d[0],a; swap a,d[2]; cx d[1],d[2]; swap d[2],f; M f;";
    assert_eq!(held(once).len(), 8);
}

#[test]
fn a_swap_spreads_nothing_where_no_qubit_checks_a_parity() {
    let layers = "ry(0.1) d[0]; cx d[0],d[1]; rz(0.3) d[1]; cx d[1],a; ry(0.2) a; cx a,d[0];";
    let body = format!("cx d[0],a; swap d[0],d[1]; M a; {}", layers.repeat(4));
    assert_eq!(held(&body).len(), 1);
}

#[test]
fn a_swap_spreads_nothing_where_a_qubit_with_other_work_checks_a_parity_by_chance() {
    let layers = "ry(0.1) d[0]; cx d[0],d[1]; rz(0.3) d[1]; cx d[1],a; ry(0.2) a; cx a,d[0];";
    let check = "reset a; cx d[0],a; cx d[1],a; M a; swap d[0],d[1];";
    assert_eq!(held(&format!("{check} {}", layers.repeat(4))).len(), 2);
    // Round after round is no chance.
    let body = format!("{layers} {}", check.repeat(3));
    assert_eq!(held(&body).len(), 18);
}
