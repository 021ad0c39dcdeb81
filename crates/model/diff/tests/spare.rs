//! Proofs in a process that has little memory. That is the whole process's, so these tests are apart.

use regraft_diff::spare::{self, StepLimit};
use regraft_diff::{Fuser, MAX_REWRITE_STEPS, ReplayError, Rewrite, Step, fold, fold_steps};
use regraft_qasm::read_qasm;
use regraft_rules::{Library, RuleIx};

const SPARE_BYTES: u64 = 64 << 20;

/// A rewrite that carries a rotation past twelve CNOTs, in steps that can be fused, and then moves it
/// back and forth in so many more.
fn shuttle(library: &Library, more: u32) -> Rewrite {
    spare::follow(|| SPARE_BYTES);
    let side = |gates: String| {
        let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[5]; {gates}");
        read_qasm(text.as_bytes(), library.gate_set())
            .unwrap()
            .circuit
    };
    let cnots = String::from_iter((0..12).map(|at| format!("cx q[0],q[{}];", 1 + at % 4)));
    let rule = |text: &str| {
        let mut rules = library.rules().iter();
        let place = rules.position(|it| it.display(library.gate_set()).to_string() == text);
        RuleIx(place.expect(text) as u32)
    };
    let forth = rule("rz(a) 0; cx 0 1 -> cx 0 1; rz(a) 0");
    let back = rule("cx 0 1; rz(a) 0 -> rz(a) 0; cx 0 1");
    let carrying = [0].into_iter().chain((14..).step_by(2)).take(12);
    let moving = (0..more).map(|at| ([back, forth][at as usize % 2], 35 + 2 * at));
    let steps = carrying.map(|anchor| (forth, anchor)).chain(moving);
    let steps = steps.map(|(rule, anchor)| Step { rule, anchor }).collect();
    let [before, after] = [format!("t q[0]; {cnots}"), format!("{cnots} t q[0];")].map(side);
    Rewrite::new(before, after, steps).unwrap()
}

#[test]
fn steps_are_not_folded_in_memory_that_is_lacking() {
    let library = Library::builtin();
    for (steps, outcome) in [(100_000, Ok(1)), (1_000_000, Err(ReplayError::NoMemory))] {
        let rewrite = shuttle(&library, steps);
        let alone = fold_steps(&library, rewrite.before(), rewrite.steps());
        let chained = fold(
            &library,
            rewrite.before(),
            &[(&rewrite, &Vec::from_iter(0..13))],
        );
        assert_eq!([alone, chained].map(|it| Ok(it?.len())), [outcome; 2]);
    }
}

#[test]
fn replays_that_fit_one_at_a_time_take_turns() {
    let library = Library::builtin();
    let rewrite = shuttle(&library, 200_000);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| fold_steps(&library, rewrite.before(), rewrite.steps()).unwrap());
        }
    });
}

#[test]
fn a_long_proof_is_fused_only_in_memory_that_is_spare() {
    let library = Library::builtin();
    let is_fused = |steps| Fuser::new(library.clone()).fuse(&shuttle(&library, steps));
    assert!(is_fused(50_000).is_some() && is_fused(500_000).is_none());
}

#[test]
fn a_prover_gives_up_on_steps_that_could_not_be_replayed() {
    spare::follow(|| SPARE_BYTES);
    let mut limit = StepLimit::default();
    let most = (1..).take_while(|&steps| limit.allows(steps)).count();
    assert!((200_000..MAX_REWRITE_STEPS / 4).contains(&most), "{most}");
}
