//! Mixed batches: manifests and subfolders.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;

use serde_json::Value;

use crate::harness::{Desk, HEADER, stderr};

const MANIFEST: &str = r#"
[[input]]
path = "ibm"
rules = "rz-sx-x-cz"
coupling = "maps/line"
layout = "free"

[[input]]
path = "./ibm/old/a.qasm"
rules = "rz-sx-x-ecr"
max_depth = "none"

[[input]]
path = "a.qasm"
rules = "own.rules"
max_depth = 2
"#;
const OWN_RULES: &str = "regraft-rules 1\ngate h cost 0\ngate rz cost 0\ngate cx cost 1\n\
                         cx 0 1; cx 0 1 -> nothing\n";
const NAMES: [&str; 4] = ["a.qasm", "ibm/a.qasm", "ibm/old/a.qasm", "other/a.qasm"];

fn desk() -> Desk {
    let (desk, body) = (
        Desk::new(),
        "ccx q[0],q[1],q[2]; cx q[3],q[0]; cx q[3],q[0];",
    );
    for name in NAMES {
        desk.write(&format!("in/{name}"), &format!("{HEADER}{body}"));
    }
    desk.write("in/maps/line", "0 1\n1 2\n2 3\n3 4\n");
    desk.write("in/own.rules", OWN_RULES);
    desk
}

fn circuits(desk: &Desk, out: &str) -> BTreeMap<String, Value> {
    let report = desk.report(out);
    let named = |it: &Value| (it["name"].as_str().unwrap().into(), it.clone());
    report["circuits"]
        .as_array()
        .unwrap()
        .iter()
        .map(named)
        .collect()
}

#[test]
fn each_file_gets_the_choices_of_its_nearest_entry_also_from_verify_and_the_next_night() {
    for (manifest, input, count) in [("in/regraft.toml", "in", 4), ("in/b.toml", "in/b.toml", 3)] {
        let desk = desk();
        desk.write(manifest, MANIFEST);
        desk.succeed(&format!(
            "optimize {input} --out out --tries 20k --max-depth 3"
        ));
        let all = circuits(&desk, "out");
        assert!(all.keys().eq(&NAMES[..count]), "{:?}", all.keys());
        let [own, cz, ecr] = [0, 1, 2].map(|at| &all[NAMES[at]]);
        let depth = own["before"]["two_qubit_depth"].as_u64().unwrap();
        assert!(own["library"] != "h-x-rz-cx" && own["layout"].is_null());
        assert_eq!(own["max_two_qubit_depth"], 2 * depth);
        assert!(cz["library"] == "rz-sx-x-cz" && cz["max_two_qubit_depth"].is_u64());
        assert!(ecr["library"] == "rz-sx-x-ecr" && ecr["max_two_qubit_depth"].is_null());
        assert!(cz["layout"].is_object() && ecr["layout"].is_object());
        desk.succeed(&format!("verify {input} out"));

        desk.succeed(&format!("optimize {input} --out next --tries 0 --from out"));
        assert_eq!(circuits(&desk, "next")["a.qasm"]["carried"], 2);
        desk.succeed("compare out next");

        desk.write("in/maps/line", "0 2\n2 4\n4 1\n1 3\n");
        let refusal = desk.run(&format!("verify {input} out"));
        assert!(stderr(&refusal).contains("ibm/old/a.qasm: invalid"));
    }
}

#[test]
fn a_mistake_is_refused_with_its_line_before_any_work() {
    let desk = desk();
    for (right, wrong, words) in [
        ("layout =", "layuot =", "line 6: unknown field `layuot`"),
        ("\"free\"", "\"fre\"", "line 6: unknown variant `fre`"),
        ("\"free\"", "free", "line 6: "),
        ("= 2", "= 0.5", "line 16: expected a factor of 1 or more"),
        ("\"ibm\"", "\"ibn\"", "line 3: cannot read in/ibn"),
        ("\"ibm\"", "\"maps\"", "line 3: in/maps holds no .qasm file"),
        (
            "old/a.qasm",
            "old/..",
            "line 9: in/./ibm/old/.. has an entry already",
        ),
        ("maps/line", "own.rules", "line 5: in/own.rules: line 1"),
        ("x-ecr", "x-erc", "line 10: "),
        ("path = \"a.qasm\"\n", "", "line 13: missing field `path`"),
    ] {
        desk.write("in/regraft.toml", &MANIFEST.replace(right, wrong));
        let run = desk.run("optimize in --out out --tries 0");
        let said = stderr(&run);
        assert!(
            said.contains(&format!("in/regraft.toml: {words}")),
            "{said}"
        );
        assert!(run.status.code() == Some(2) && !desk.path("out").exists());
    }
}

#[test]
fn a_manifest_may_be_saved_as_windows_saves_it_and_name_files_elsewhere() {
    let (desk, text) = (
        desk(),
        "\u{feff}# Zoë's\r\n[[input]]\r\npath = '../in/ibm'\r\n",
    );
    let wide = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    desk.write("plans/a.toml", "");
    for bytes in [Vec::from(text), wide] {
        fs::write(desk.path("plans/a.toml"), bytes).unwrap();
        desk.succeed("optimize plans/a.toml --out out --tries 0");
        assert!(circuits(&desk, "out").keys().eq(&NAMES[1..3]));
    }
}

#[test]
fn results_hidden_folders_and_loops_of_links_are_no_inputs() {
    let desk = desk();
    desk.write("in/.git/a.qasm", "");
    for (target, link) in [("..", "in/up"), ("..", "in/ibm/up"), ("other", "in/latest")] {
        symlink(target, desk.path(link)).unwrap();
    }
    for out in ["in/one", "in/one", "in/ibm/two", "in/three"] {
        desk.succeed(&format!("optimize in --out {out} --tries 0"));
        assert!(circuits(&desk, out).keys().eq(NAMES));
        desk.succeed(&format!("verify in {out}"));
        // As if that job had been killed.
        let _is_gone_later = fs::remove_file(desk.path("in/one/report.json"));
    }
}

#[test]
fn no_result_is_mirrored_onto_an_input() {
    let desk = desk();
    desk.write("in/in/a.qasm", HEADER);
    fs::create_dir(desk.path("out")).unwrap();
    symlink("../in/ibm", desk.path("out/other")).unwrap();
    for out in [".", "out"] {
        let run = desk.run(&format!("optimize in --out {out} --tries 0 --force"));
        assert!(stderr(&run).contains("is in the output folder"), "{out}");
    }
}

/// The library of each result of the batch `in` under this `manifest`, which has this `name`.
fn libraries(desk: &Desk, name: &str, manifest: &str) -> Vec<(String, String)> {
    desk.write(name, manifest);
    desk.succeed("optimize in --out out --tries 0 --force");
    desk.succeed("verify in out");
    let library = |(name, it): (String, Value)| (name, it["library"].as_str().unwrap().into());
    circuits(desk, "out").into_iter().map(library).collect()
}

fn entry(path: &str) -> String {
    format!("[[input]]\npath = '{path}'\nrules = 'rz-sx-x-cz'\n")
}

#[test]
fn a_manifest_is_read_whatever_the_case_of_its_name() {
    for name in ["in/regraft.TOML", "in/Regraft.toml"] {
        assert_eq!(
            libraries(&desk(), name, &entry("a.qasm"))[0].1,
            "rz-sx-x-cz"
        );
    }
}

#[test]
fn an_entry_holds_for_its_files_by_whichever_link_they_are_reached() {
    for path in [
        "latest",
        "latest/a.qasm",
        "ibm/../latest/.",
        "links",
        "../in/other",
    ] {
        let desk = desk();
        fs::create_dir(desk.path("in/links")).unwrap();
        symlink("other", desk.path("in/latest")).unwrap();
        symlink("../other", desk.path("in/links/newest")).unwrap();
        let expected = NAMES.map(|it| {
            (
                it.into(),
                ["h-x-rz-cx", "rz-sx-x-cz"][usize::from(it == NAMES[3])].into(),
            )
        });
        assert_eq!(
            libraries(&desk, "in/regraft.toml", &entry(path)),
            expected,
            "{path}"
        );

        desk.write("in/regraft.toml", &(entry("other") + &entry("latest")));
        let refusal = stderr(&desk.run("optimize in --out out --tries 0"));
        assert!(
            refusal.contains("line 5: in/latest has an entry already"),
            "{refusal}"
        );
    }
}

#[test]
fn a_link_to_a_file_is_an_input_with_an_entry_of_its_own() {
    let desk = desk();
    symlink("a.qasm", desk.path("in/b.qasm")).unwrap();
    let all = libraries(&desk, "in/regraft.toml", &entry("b.qasm"));
    assert_eq!([&all[0].1, &all[1].1], ["h-x-rz-cx", "rz-sx-x-cz"]);
}
