//! The exact check, against the state-vector simulator and on rules that are all but true.

use fastrand::Rng;
use regraft_circuit::Angle;
use regraft_circuit::simulate::{equal_up_to_phase, phase_between};
use regraft_rules::sample::HEADER;
use regraft_rules::{Library, MAX_VARIABLES, Rule, generate};

fn random_angles(rng: &mut Rng) -> [Angle; MAX_VARIABLES] {
    std::array::from_fn(|_| Angle::from_turns(rng.u64(..)))
}

fn assert_simulator_agrees(library: &Library, rng: &mut Rng) {
    let gates = library.gate_set();
    for rule in library.rules() {
        let angles = random_angles(rng);
        let [left, right] = rule.instance(&angles);
        let phase = phase_between(gates, &left, &right);
        let phase = phase.unwrap_or_else(|| panic!("{} is false", rule.display(gates)));
        let error = ((phase - rule.phase.eval(&angles).radians()) / 2.0)
            .sin()
            .abs();
        assert!(error < 1e-9, "{} has the wrong phase", rule.display(gates));
    }
}

#[test]
fn built_in_rules_and_their_phases_agree_with_the_simulator() {
    for name in Library::builtin_names() {
        assert_simulator_agrees(&Library::named(name).unwrap(), &mut Rng::with_seed(1));
    }
}

#[test]
fn every_gate_means_what_the_simulator_takes_it_to() {
    let bodies = [
        ("y 0", "rz(pi) 0; x 0"),
        ("z 0", "rz(pi) 0"),
        ("s 0", "rz(pi/2) 0"),
        ("sdg 0", "rz(-pi/2) 0"),
        ("t 0", "rz(pi/4) 0"),
        ("tdg 0", "rz(-pi/4) 0"),
        ("sx 0", "rz(-pi/2) 0; h 0; rz(-pi/2) 0"),
        ("sxdg 0", "rz(pi/2) 0; h 0; rz(pi/2) 0"),
        ("p(a) 0", "rz(a) 0"),
        ("u1(a) 0", "rz(a) 0"),
        ("rx(a) 0", "h 0; rz(a) 0; h 0"),
        ("ry(a) 0", "rz(-pi/2) 0; h 0; rz(a) 0; h 0; rz(pi/2) 0"),
        ("cy 0 1", "rz(-pi/2) 1; cx 0 1; rz(pi/2) 1"),
        ("cz 0 1", "h 0; cx 1 0; h 0"),
        (
            "ch 0 1",
            "rz(pi/2) 1; h 1; rz(pi/4) 1; cx 0 1; rz(-pi/4) 1; h 1; rz(-pi/2) 1",
        ),
        ("swap 0 1", "cx 1 0; cx 0 1; cx 1 0"),
        (
            "iswap 0 1",
            "rz(pi/2) 0; rz(pi/2) 1; h 0; cx 0 1; cx 1 0; h 1",
        ),
        ("ecr 0 1", "rz(pi/2) 0; h 1; rz(pi/2) 1; h 1; cx 0 1; x 0"),
        ("cp(a) 0 1", "x 1; cp(-a) 0 1; x 1; rz(a) 0"),
        ("cu1(a) 0 1", "x 0; cu1(-a) 0 1; x 0; rz(a) 1"),
        ("rxx(a) 0 1", "cx 0 1; h 0; rz(a) 0; h 0; cx 0 1"),
        (
            "ryy(a) 0 1",
            "rz(pi/2) 0; rz(pi/2) 1; cx 0 1; h 0; rz(a) 0; h 0; cx 0 1; rz(-pi/2) 0; rz(-pi/2) 1",
        ),
        ("rzz(a) 0 1", "cx 1 0; rz(a) 0; cx 1 0"),
    ];
    for (gate, body) in bodies {
        let name = gate.split(['(', ' ']).next().unwrap();
        let library =
            Library::parse(&format!("{HEADER}gate {name} cost 0\n{gate} -> {body}")).unwrap();
        assert_simulator_agrees(&library, &mut Rng::with_seed(2));
    }
}

#[test]
fn a_rule_that_is_all_but_true_is_refused_by_name() {
    let false_rules = [
        "rz(a) 0 -> rz(a+pi/2^40) 0",
        "rz(pi/2^63) 0 -> nothing",
        "h 0; rz(pi/2+pi/2^40) 0; h 0 -> rz(-pi/2) 0; h 0; rz(-pi/2) 0",
        // Off only in the second order, by about 2^-80.
        "rz(pi/2^40) 0; h 0; rz(pi/2^40) 0; h 0 -> h 0; rz(pi/2^40) 0; h 0; rz(pi/2^40) 0",
        // True for every multiple of pi/32.
        "rz(a) 0 -> rz(65*a) 0",
        // True on each basis state, with phases that differ.
        "h 1; cx 0 1; h 1 -> nothing",
    ];
    for rule in false_rules {
        let error = Library::parse(&format!("{HEADER}h 0; h 0 -> nothing\n{rule}")).unwrap_err();
        let named = format!("line 7: rule 1 `{rule}` is false");
        assert!(error.to_string().starts_with(&named), "{error}");
    }
}

#[test]
fn tiny_true_angles_are_accepted() {
    let rule = "x 0; rz(pi/2^63) 0; x 0 -> rz(-pi/2^63) 0";
    let library = Library::parse(&format!("{HEADER}{rule}")).unwrap();
    assert_eq!(
        library.rules()[0].phase,
        regraft_rules::Phase {
            constant: 1,
            ..Default::default()
        }
    );
}

#[test]
fn a_rule_too_intricate_to_check_is_refused() {
    let gate = |power: u32| format!("h 0; rz(pi/2^{}) 0", 4 + power);
    let side = |from| (from..from + 16).map(gate).collect::<Vec<_>>().join("; ");
    let error = Library::parse(&format!("{HEADER}{} -> {}", side(0), side(16))).unwrap_err();
    assert!(error.to_string().contains("too intricate"), "{error}");
}

/// Drops, moves or turns one gate of the right side.
fn mutate(rule: &Rule, rng: &mut Rng) -> Rule {
    let mut rule = rule.clone();
    let [at, other] = [(); 2].map(|()| rng.usize(..rule.right.len()));
    match rng.u8(..3) {
        0 => drop(rule.right.remove(at)),
        1 => rule.right.swap(at, other),
        _ if rule.right[at].arity() == 2 => rule.right[at].wires.reverse(),
        _ => rule.right[at].wires[0] = rng.u8(..rule.wires),
    }
    rule
}

#[test]
fn changed_rules_are_accepted_just_when_the_simulator_accepts_them() {
    let family = "enumerate 3 wires 4 gates of h, x, cx, rz(a), rz(-a), rz(b), rz(pi/2)";
    let library = generate(&format!("{HEADER}{family}")).unwrap();
    let (gates, mut rng) = (library.gate_set(), Rng::with_seed(3));
    let mut verdicts = [0; 2];
    for rule in library.rules().iter().filter(|rule| !rule.right.is_empty()) {
        let changed = mutate(rule, &mut rng);
        let [left, right] = changed.instance(&random_angles(&mut rng));
        let accepted = Library::parse(&format!("{HEADER}{}", changed.display(gates))).is_ok();
        assert_eq!(
            accepted,
            equal_up_to_phase(gates, &left, &right),
            "{}",
            changed.display(gates)
        );
        verdicts[usize::from(accepted)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 20), "{verdicts:?}");
}
