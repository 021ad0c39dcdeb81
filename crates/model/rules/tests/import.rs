//! Quartz's ECC JSON, in small files of our own.

use regraft_rules::{ImportReport, Library, import_quartz};

/// A circuit in the present form, from operations such as `rz Q0 P0`.
fn circuit(operations: &[&str]) -> String {
    let operation = |text: &&str| {
        let words: Vec<_> = text.split(' ').collect();
        let (outputs, inputs): (Vec<_>, _) = match words[1..] {
            [output, "=", ref inputs @ ..] => (vec![output], inputs),
            ref inputs => (
                inputs
                    .iter()
                    .copied()
                    .filter(|word| word.starts_with('Q'))
                    .collect(),
                inputs,
            ),
        };
        format!("[{:?}, {outputs:?}, {inputs:?}]", words[0])
    };
    format!(
        "[[2, 0], [{}]]",
        operations
            .iter()
            .map(operation)
            .collect::<Vec<_>>()
            .join(", ")
    )
}

fn import(parameters: &str, class: &[&[&str]]) -> (Library, ImportReport) {
    let circuits: Vec<_> = class.iter().map(|operations| circuit(operations)).collect();
    import_quartz(&format!(
        r#"[{parameters}, {{"7_2": [{}]}}]"#,
        circuits.join(", ")
    ))
    .unwrap()
}

fn has(library: &Library, line: &str) -> bool {
    library.text().lines().any(|own| own == line)
}

#[test]
fn both_forms_of_a_class_give_one_library() {
    let long = ["rz Q0 P0", "x Q0", "rz Q0 P1", "x Q0", "rz Q0 P1"];
    let present = r#"[[3, "", "", ["add", ["P2"], ["P0", "P0"]]], [2, 0.5, 2.1]]"#;
    let (new, report) = import(present, &[&long, &["rz Q0 P0"]]);
    let older = [
        &["neg P2 = P1", "add P3 = P2 P1", "add P4 = P3 P0"][..],
        &["rz Q0 P4"],
    ]
    .concat();
    let (old, _) = import("[]", &[&long, &older]);
    assert_eq!(report.imported, 1);
    assert_eq!(new.id(), old.id());
    assert!(
        has(&new, "x 0; rz(a) 0; x 0; rz(a) 0 -> nothing"),
        "{}",
        new.text()
    );
}

#[test]
fn shared_sums_are_read() {
    let parameters = r#"[[3, "", "", ["add", ["P2"], ["P0", "P1"]]], []]"#;
    let one = ["rz Q0 P0", "h Q0", "h Q0", "rz Q0 P1"];
    let (library, _) = import(parameters, &[&one, &["rz Q0 P2"]]);
    assert!(has(&library, "rz(a) 0; h 0; h 0; rz(b) 0 -> rz(a+b) 0"));
}

#[test]
fn fixed_phase_gates_become_rotations_and_the_groundwork_is_supplied() {
    let one = ["h Q0", "t Q0", "t Q0", "h Q0"];
    let (library, report) = import("[[0], [0]]", &[&one, &["sdg Q0", "h Q0", "sdg Q0"]]);
    assert_eq!(
        (report.imported, report.supplied),
        (2, library.rules().len() - 2)
    );
    for line in [
        "gate cx cost 1",
        "h 0; rz(pi/2) 0; h 0 -> rz(-pi/2) 0; h 0; rz(-pi/2) 0",
        "rz(a) 0; rz(b) 0 -> rz(a+b) 0",
        "rz(0) 0 -> nothing",
        "rz(a) 0 -> rz(a-pi/2) 0; rz(pi/2) 0",
        "cx 0 1; cx 0 1 -> nothing",
    ] {
        assert!(has(&library, line), "{line}");
    }
}

#[test]
fn another_gate_set_gets_definitions() {
    let (library, _) = import("[]", &[&["cz Q0 Q1", "rx1 Q0"], &["cz Q1 Q0", "rx1 Q0"]]);
    let defined: Vec<_> = library
        .definitions()
        .iter()
        .map(|definition| definition.name())
        .collect();
    assert_eq!(defined, ["h", "x", "cx"]);
    assert!(!library.text().contains("gate cx"));
}

#[test]
fn what_is_left_out_is_counted_with_its_cause() {
    let class: [&[&str]; 6] = [
        &[],
        &["h Q0", "h Q0"],
        &["ccx Q0 Q1 Q2"],
        &["x Q0"],
        &["cx Q0 Q0"],
        &["rz Q0 P0"],
    ];
    let (library, report) = import("[[1, 0.785], []]", &class);
    let text = report.to_string();
    for line in [
        "read 6 circuits in 1 classes",
        "imported 1 rules",
        "left out 1 circuits in which gate `ccx` is not supported (first in class `7_2`)",
        "left out 1 circuits in which gate `cx` has the wrong inputs",
        "left out 1 circuits in which an angle is a fixed decimal",
        "left out 2 rules whose left side is empty",
        "left out 3 rules of which each is false",
    ] {
        assert!(text.contains(line), "{line}\n{text}");
    }
    assert!(!has(&library, "x 0 -> nothing"));
}

#[test]
fn other_json_is_refused() {
    for json in [
        "",
        "{}",
        "[[], []]",
        r#"[[], {"0_2": [[[1, 1], [["h"]]]]}]"#,
        &"[".repeat(100_000),
    ] {
        assert!(
            import_quartz(json)
                .unwrap_err()
                .to_string()
                .starts_with("not Quartz's ECC JSON")
        );
    }
}
