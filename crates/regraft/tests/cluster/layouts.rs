//! A free layout, on its way through the store.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, eventually, regraft, succeed};
use crate::jobs::submitted::{Submitted, generate, json};
use crate::regions::owners::next_owner;

#[test]
fn a_job_and_its_fetch_prove_the_same_layout() {
    let cluster = Cluster::searching(5);
    let (input, map) = (cluster.path("a.qasm"), cluster.path("map"));
    let header = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[5]; creg c[5];";
    let round =
        "ccx q[0],q[2],q[4]; h q; ccx q[4],q[1],q[3]; measure q[2] -> c[0]; if(c==1) x q[0];";
    fs::write(
        &input,
        [header, &round.repeat(6), "measure q -> c;"].concat(),
    )
    .unwrap();
    fs::write(&map, "0 1\n1 2\n2 3\n3 4\n4 5\n").unwrap();
    let terms = ["--layout", "free", "--coupling", map.to_str().unwrap()];
    for regions in ["1", "2"] {
        let run = |arguments: &[&str]| {
            let out = cluster.path(&format!("{}-{regions}", arguments[0]));
            let run = succeed(
                cluster
                    .command(arguments)
                    .args(["--json", "--out"])
                    .arg(&out),
            );
            let files = ["a.qasm", "a.proof"].map(|it| out.join(it));
            succeed(regraft().arg("verify").arg(&input).args(files).args(terms));
            serde_json::from_slice::<Value>(&run.stdout).unwrap()
        };
        let job = [
            "optimize",
            input.to_str().unwrap(),
            "--time",
            "10s",
            "--regions",
            regions,
        ];
        let report = run(&[&job[..], &terms].concat());
        let fetched = run(&["fetch", report["job"].as_str().unwrap()]);
        for field in ["layout", "before", "after", "written"] {
            assert!(report["circuits"][0][field].is_object());
            assert_eq!(report["circuits"][0][field], fetched["circuits"][0][field]);
        }
    }
}

#[test]
fn fetch_holds_placed_and_unchanged_circuits_to_their_files() {
    let cluster = Cluster::searching(5);
    let path = |name: &str| cluster.path(name).to_str().unwrap().to_owned();
    let write = |folder: &str, name: &str, body: &str| {
        let header = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; creg c[2];";
        fs::create_dir_all(cluster.path(folder)).unwrap();
        fs::write(cluster.path(folder).join(name), [header, body].concat()).unwrap();
    };
    let code =
        "reset q[3]; cx q[0],q[3]; cx q[1],q[3]; cx q[2],q[3]; measure q[3] -> c[0];".repeat(2);
    let native = "rzz(0.3) q[0],q[1]; measure q[0] -> c[0]; if(c==1) x q[1];";
    write("given", "placed.qasm", &code);
    write("given", "unchanged.qasm", native);
    write("other", "placed.qasm", &format!("x q[0]; {code}"));
    write("other", "unchanged.qasm", &native.replace("c==1", "c==0"));
    fs::write(path("map"), "0 1\n1 2\n2 3\n").unwrap();
    fs::write(path("crossed"), "0 2\n0 3\n1 3\n").unwrap();
    let mut job = cluster.command(&["optimize", &path("given"), "--out", &path("out")]);
    job.args("--json --layout free --syndromes free --coupling".split(' '));
    let report = json(&cluster.optimize_until(job.arg(path("map")), |_| true));
    let fetch = |inputs: &str, map: &str| {
        let out = cluster.path(&format!("{inputs}-on-{map}"));
        let mut fetch = cluster.command(&["fetch", report["job"].as_str().unwrap()]);
        fetch.args(["--inputs", &path(inputs), "--coupling", &path(map), "--out"]);
        let said = String::from_utf8(fetch.arg(&out).output().unwrap().stderr).unwrap();
        let results = ["placed.qasm", "unchanged.qasm"].map(|it| fs::read_to_string(out.join(it)));
        (said, results.map(Result::ok))
    };

    let (said, results) = fetch("given", "map");
    assert!(results.iter().all(Option::is_some), "{said}");

    let (said, results) = fetch("other", "map");
    assert_eq!(results, [None, None], "{said}");
    assert_eq!(said.matches("does not hold").count(), 2, "{said}");

    let (said, results) = fetch("given", "crossed");
    assert_eq!(results, [None, None], "{said}");
}

#[test]
fn fetch_takes_a_placed_file_with_no_version_and_refuses_another_frame() {
    let cluster = Cluster::searching(5);
    let text = "include \"stdgates.inc\"; qreg q[3]; \
                cx q[0],q[1]; t q[1]; cx q[1],q[2]; h q[2]; cx q[2],q[0];";
    let write = |name: &str, text: &str| fs::write(cluster.path(name), text).unwrap();
    let command = |line: &str| {
        let mut command = cluster.command(&Vec::from_iter(line.split(' ')));
        command.current_dir(cluster.path(""));
        command
    };
    write("a.qasm", text);
    write("map", "0 1\n1 0\n1 2\n2 1\n");
    let job = "optimize a.qasm --out out --json --layout free --coupling map";
    let report = json(&cluster.optimize_until(&mut command(job), |_| true));
    let job = report["job"].as_str().unwrap();
    let fetch = |out: &str| command(&format!("fetch {job} --out {out} --inputs a.qasm"));

    write("a.qasm", &format!("// The same.\n{text}"));
    succeed(&mut fetch("fetched"));
    let verify = "verify a.qasm fetched/a.qasm fetched/a.proof --layout free --coupling map";
    succeed(
        regraft()
            .args(verify.split(' '))
            .current_dir(cluster.path("")),
    );

    write("a.qasm", &format!("{text} creg c[1];"));
    let said = String::from_utf8(fetch("other").output().unwrap().stderr).unwrap();
    assert!(said.contains("does not hold"), "{said}");
}

/// One round of a surface code of distance 3.
fn surface_code() -> String {
    let x_checks: [&[u32]; 4] = [&[0, 1, 3, 4], &[4, 5, 7, 8], &[1, 2], &[6, 7]];
    let z_checks: [&[u32]; 4] = [&[1, 4, 2, 5], &[3, 6, 4, 7], &[0, 3], &[5, 8]];
    let mut text = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[17]; creg c[8];".to_owned();
    for (ancilla, data) in (9..).zip(x_checks) {
        text += &format!("h q[{ancilla}];");
        text.extend(data.iter().map(|it| format!("cx q[{ancilla}],q[{it}];")));
        text += &format!("h q[{ancilla}];");
    }
    for (ancilla, data) in (13..).zip(z_checks) {
        text.extend(data.iter().map(|it| format!("cx q[{it}],q[{ancilla}];")));
    }
    text.extend((0..8).map(|bit| format!("measure q[{}] -> c[{bit}];", bit + 9)));
    text
}

/// Its swaps leave a routed code with nothing that looks like syndrome extraction.
#[test]
fn fetch_warns_of_lost_syndrome_extraction_by_the_input() {
    let cluster = Cluster::searching(5);
    let (input, map) = (cluster.path("code.qasm"), cluster.path("map"));
    fs::write(&input, surface_code()).unwrap();
    let line = (0..16).map(|a| format!("{a} {b}\n{b} {a}\n", b = a + 1));
    fs::write(&map, String::from_iter(line)).unwrap();
    let mut job = cluster.command(&["optimize", input.to_str().unwrap()]);
    job.arg("--out").arg(cluster.path("out"));
    job.args("--json --layout free --syndromes free --coupling".split(' '));
    let report = json(&cluster.optimize_until(job.arg(map), |_| true));

    let mut fetch = cluster.command(&["fetch", report["job"].as_str().unwrap()]);
    fetch.arg("--out").arg(cluster.path("fetched"));
    let said = String::from_utf8(succeed(&mut fetch).stderr).unwrap();
    assert!(said.contains("did not keep its syndrome"), "{said}");
}

#[test]
fn a_short_job_passes_circuits_that_wait_to_be_placed_and_a_stop_routes_those() {
    let cluster = Cluster::searching(3);
    let [inputs, map, out] = ["in", "map", "out"].map(|it| cluster.path(it));
    let line = (0..30).map(|it| format!("{it} {}\n", it + 1));
    fs::write(&map, String::from_iter(line)).unwrap();
    let terms = ["--layout=free", "--coupling", map.to_str().unwrap()];
    let submit = |time| Submitted::new(&cluster, &[&terms[..], &[time]].concat());
    // Each takes its node several times as long as the short job has.
    (0..9).for_each(|it| generate(&cluster, &format!("{it}.qasm"), "3k"));
    let long = submit("--time=1h");
    fs::rename(&inputs, cluster.path("long")).unwrap();
    generate(&cluster, "a.qasm", "200");
    assert!(submit("--time=3s").run("wait").status.success());
    let details = long.status()["details"].take();
    let circuits = details.as_array().unwrap().iter();
    let owner = |circuit: &Value| circuit["owner"].to_string();
    let waiting = circuits.clone().filter(|it| it["state"] == "waiting");
    assert_eq!(
        BTreeSet::from_iter(waiting.map(owner)),
        circuits.map(owner).collect(),
        "the short job came last on its node"
    );

    long.run("stop");
    succeed(cluster.command(&["fetch", &long.id]).arg("--out").arg(&out));
    succeed(
        regraft()
            .arg("verify")
            .args([cluster.path("long"), out])
            .args(terms),
    );
}

/// The search has a route of the lowered gates, and what is written another.
#[test]
fn a_successor_writes_the_route_in_own_gates_that_the_first_owner_found() {
    let cluster = Cluster::new(5);
    let [inputs, map, out] = ["in", "map", "out"].map(|it| cluster.path(it));
    let chain = "iswap q[0],q[3]; t q[3]; iswap q[3],q[1]; t q[1]; iswap q[1],q[2]; h q;".repeat(7);
    let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {chain} iswap q[0],q[1];");
    fs::create_dir(&inputs).unwrap();
    fs::write(inputs.join("a.qasm"), text).unwrap();
    fs::write(&map, "0 1\n1 0\n1 2\n2 1\n2 3\n3 2\n").unwrap();
    let terms = ["--layout=free", "--coupling", map.to_str().unwrap()];
    let job = Submitted::new(&cluster, &[&terms[..], &["--time=1h"]].concat());
    eventually("its first round is recorded", || {
        cluster.status()["circuits"][0]["group"].is_string()
    });
    let first = next_owner(&job, "");
    cluster.destroy(&first);
    next_owner(&job, &first);
    job.run("stop");
    eventually("the job finishes", || job.status()["state"] == "finished");

    // With no search thread, the job has a fault.
    let mut fetch = cluster.command(&["fetch", &job.id, "--json"]);
    let circuit = json(&fetch.arg("--out").arg(&out).output().unwrap())["circuits"][0].take();
    succeed(regraft().arg("verify").args([&inputs, &out]).args(terms));
    let count = circuit["after"]["two_qubit"].as_u64().unwrap();
    assert!(
        (23..=25).contains(&count) && circuit["stale"] == false,
        "{circuit}"
    );
    assert!(
        fs::read_to_string(out.join("a.qasm"))
            .unwrap()
            .matches("iswap q[")
            .count()
            >= 21
    );
}

#[test]
fn a_cluster_routes_round_a_bad_pair_and_reports_the_chance_of_success() {
    let cluster = Cluster::searching(3);
    let error = |a| if a % 3 == 1 && a < 7 { 0.3 } else { 0.001 };
    let ring = (0..12).map(|a| format!("{a} {} {}\n", (a + 1) % 12, error(a)));
    std::fs::write(cluster.path("ring"), String::from_iter(ring)).unwrap();
    let gates =
        "cx q[0],q[1]; t q[1]; cx q[1],q[2]; h q[2]; cx q[2],q[3]; t q[3]; cx q[3],q[0]; h q[0];";
    let text = format!(
        "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {}",
        gates.repeat(4)
    );
    std::fs::write(cluster.path("a.qasm"), text).unwrap();
    let run = |words: &str| {
        let mut command = cluster.command(&Vec::from_iter(words.split(' ')));
        succeed(command.current_dir(cluster.path(""))).stdout
    };
    run("submit a.qasm --id=j --time=1h --layout=free --coupling=ring");
    cluster.finish_when("j", |_| true);
    let report: serde_json::Value =
        serde_json::from_slice(&run("fetch j --out=out --json")).unwrap();
    let circuit = &report["circuits"][0];
    let expected = 0.999_f64.powf(circuit["after"]["two_qubit"].as_f64().unwrap());
    assert!((circuit["estimated_success"].as_f64().unwrap() - expected).abs() < 1e-9);
}
