//! Commuting gates in a shallow order.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use regraft_check::{Checker, Draft, Spliced, verify_circuits};
use regraft_circuit::{Directions, Gates};
use regraft_diff::root_id;
use regraft_qasm::read_qasm;
use regraft_rules::Library;

#[test]
fn random_circuits_get_shallower_with_the_same_gates_and_verify() {
    let gadget = "cx A,B; rz(0.2) B; cx A,B;";
    for (name, forms) in [
        ("h-x-rz-cx", [gadget, gadget, "cx A,B;", "cx A,B;", "x A;"]),
        (
            "rz-sx-x-cz-rzz",
            [
                "cz A,B;",
                "rzz(0.3) A,B;",
                "rzz(0.4) A,B;",
                "cz A,B;",
                "sx A;",
            ],
        ),
    ] {
        let listed = Library::named(name).unwrap();
        let (checker, mut shallower) = (Checker::new(listed.with_lemmas().into()), 0);
        let library = checker.library();
        let forms = [
            &forms.repeat(2)[..],
            &["rz(0.1) A;", "t A;", "barrier A,B;"],
        ]
        .concat();
        for seed in 0..40 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let mut text = String::from("OPENQASM 2.0; qreg q[6];");
            for _ in 0..60 {
                let (a, step) = (rng.random_range(0..6), rng.random_range(1..6));
                let [a, b] = [a, (a + step) % 6].map(|it| format!("q[{it}]"));
                text += &forms.choose(rng).unwrap().replace('A', &a).replace('B', &b);
            }
            let input = read_qasm(text.as_bytes(), library.gate_set())
                .unwrap()
                .circuit;
            let mut draft = Draft::new(library.clone(), root_id(&input, library.id()));
            draft.shallow_enough = Some(0);
            let mut proof = Vec::new();
            let result = draft.spell(
                &checker,
                || input.clone(),
                &Directions::default(),
                &mut proof,
            );
            let (result, plain) = (result.unwrap().unwrap(), library.spelt(&input));
            draft
                .end(Spliced::new(&input, library.gate_set()), &mut proof)
                .unwrap();
            verify_circuits(&checker, &input, &result, &proof, None).unwrap();
            assert!(
                result.gates.len() == plain.gates.len() && result.depths()[1] <= plain.depths()[1]
            );
            shallower += u32::from(result.depths()[1] < plain.depths()[1]);
        }
        assert!(shallower > 20, "{name}: {shallower}");
    }
}
