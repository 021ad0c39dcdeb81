//! The output folders and the files of rewrites that each release has left.
//!
//! Each folder in `releases/` is what that release's program wrote for `optimize in --tries 3k --rewrites rewrites`.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::names;
use crate::harness::{Desk, assert_success, stderr};

const RELEASES: [&str; 5] = ["b029919", "e74ece1", "d82d189", "a729cc34", "bfebd4b7"];

/// With the inputs in `in`, and what `release` made of them in `old` and `out`.
fn desk_of(release: &str) -> Desk {
    let (desk, all) = (
        Desk::new(),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/folder/releases"),
    );
    for (from, to) in [("in", "in"), (release, "old"), (release, "out")] {
        fs::create_dir(desk.path(to)).unwrap();
        for file in all.join(from).read_dir().unwrap().map(Result::unwrap) {
            fs::copy(file.path(), desk.path(to).join(file.file_name())).unwrap();
        }
    }
    desk
}

/// The report's part for `plain.qasm`, which every release has optimised in today's library.
fn plain(desk: &Desk, out: &str) -> Value {
    desk.report(out)["circuits"][0].take()
}

#[test]
fn a_rerun_keeps_or_copies_the_results_of_every_release_and_keeps_its_rewrites() {
    for release in RELEASES {
        let desk = desk_of(release);
        let line = "optimize in --out out --tries 0 --rewrites out/rewrites";
        let (old, run) = (fs::read(desk.path("old/rewrites")).unwrap(), desk.run(line));
        assert_success(line, &run);
        assert!(
            !stderr(&run).contains("rewrites"),
            "{release}: {}",
            stderr(&run)
        );
        assert!(
            fs::read(desk.path("out/rewrites")).unwrap().len() * 2 > old.len(),
            "{release}"
        );
        desk.succeed("verify in out");
        // The first two took no pair to be one-way, and only the last has a library for `rx` with `cz`.
        for (name, is_kept) in [
            ("plain", !RELEASES[..2].contains(&release)),
            ("rx", release == "bfebd4b7"),
        ] {
            let copy = if is_kept { "" } else { ".unproved-1" };
            let proof = |path: String| fs::read(desk.path(&path)).unwrap();
            assert!(
                proof(format!("out/{name}.proof{copy}")) == proof(format!("old/{name}.proof")),
                "{release}: {name}"
            );
        }
        let compared = desk.run("compare old out").status.code();
        assert_eq!(compared, Some((release != "bfebd4b7").into()));
    }
}

#[test]
fn a_night_of_every_release_is_carried() {
    for release in RELEASES {
        let desk = desk_of(release);
        desk.succeed("optimize in --out new --from old --tries 0");
        let (old, new) = (plain(&desk, "old"), plain(&desk, "new"));
        let count = |side: &str| old[side]["two_qubit"].as_i64().unwrap();
        assert!(count("after") < count("before"));
        assert_eq!(
            new["carried"],
            count("before") - count("after"),
            "{release}"
        );
        desk.succeed("verify in new");
    }
}

#[test]
fn an_edited_night_goes_on_from_the_last_release_in_its_own_folder() {
    let desk = desk_of("bfebd4b7");
    for name in ["in/plain.qasm", "in/rx.qasm"] {
        desk.write(name, &(desk.read(name) + "barrier q;\nrz(0.123) q[0];\n"));
    }
    desk.succeed("optimize in --out out --from out --tries 0");
    let total = |out, name: &str| desk.report(out)["totals"][name].as_i64().unwrap();
    assert_eq!(
        total("out", "carried"),
        total("old", "two_qubit_before") - total("old", "two_qubit_after")
    );
    assert!(
        !names(&desk, "out")
            .iter()
            .any(|it| it.contains("uncarried"))
    );
}
