//! What a job takes of its client's machine, and of the nodes.

use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, exchange, regraft, succeed};

/// The memory of a client once it has read so many circuits of 100,000 gates, in KiB.
fn memory_after(circuits: usize) -> u64 {
    let cluster = Cluster::new(1);
    let (inputs, last) = (cluster.path("in"), cluster.path("in/last.qasm"));
    std::fs::create_dir(&inputs).unwrap();
    for number in 0..circuits {
        write_circuit(&inputs.join(format!("{number}.qasm")), 100);
    }
    succeed(Command::new("mkfifo").arg(&last));
    let mut command = cluster.command(&["optimize", "--time=1h", "--threads=1"]);
    let client = Node::spawn(command.arg(inputs).arg("--out").arg(cluster.path("out")));
    // A pipe has no size, so it is opened last.
    let _silent = std::fs::File::options().write(true).open(last).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{}/status", client.0.id())).unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1;
    peak.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn the_clients_memory_does_not_grow_with_the_batch() {
    let (few, many) = (memory_after(4), memory_after(100));
    assert!(
        2 * many < 3 * few,
        "the client's memory grows with the batch: {few} KiB, then {many}"
    );
}

/// `command`, with so many MiB for its data.
fn with_data(mib: u64, command: &Command) -> Command {
    let mut capped = Command::new("prlimit");
    capped.args(["--core=0", &format!("--data={}", mib << 20)]);
    capped.arg(command.get_program()).args(command.get_args());
    capped
}

fn report_in(folder: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(folder.join("report.json")).unwrap()).unwrap()
}

/// The bytes of data that `process` has mapped, while it runs.
fn mapped_bytes(process: &Node) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.0.id())).ok()?;
    let kib = status.split_once("VmData:")?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? << 10)
}

/// A client of 100 circuits that is left with so many MiB.
fn client_near_its_limit(cluster: &Cluster, left_mib: u64) -> Node {
    let (inputs, out) = (cluster.path("in"), cluster.path("out"));
    let generate = ["generate", "--gates=400k", "--circuits=100", "--out"];
    succeed(regraft().args(generate).arg(&inputs));
    let mut command = cluster.command(&["optimize", "--time=1h", "--threads=2"]);
    command.arg(inputs).arg("--out").arg(&out);
    let client = Node::spawn(with_data(1_000, &command).stderr(Stdio::null()));
    eventually("all are saved, and one has gained", || {
        let status = cluster.status();
        let circuits = status["circuits"].as_array().unwrap();
        let has_gained =
            |it: &Value| it["best_cost"].is_object() && it["best_cost"] != it["input_cost"];
        circuits.len() == 100 && circuits.iter().any(has_gained)
    });
    // As if it had grown for long.
    let (pid, mapped) = (client.0.id().to_string(), mapped_bytes(&client).unwrap());
    let limit = format!("--data={}", mapped + (left_mib << 20));
    succeed(Command::new("prlimit").args(["--pid", &pid, &limit]));
    client
}

#[test]
#[cfg(target_os = "linux")]
fn a_client_near_its_limit_lets_the_job_go_on_and_writes_every_result() {
    expect_every_result(40);
}

#[test]
#[cfg(target_os = "linux")]
fn a_client_with_31_mib_left_does_not_fill_them_with_threads() {
    let grown = expect_every_result(31);
    assert!(grown < 29 << 20, "it has grown by {grown} bytes");
}

/// Returns by how many bytes the client has grown at most.
fn expect_every_result(left_mib: u64) -> u64 {
    let cluster = Cluster::searching(1);
    let (mut client, out) = (
        client_near_its_limit(&cluster, left_mib),
        cluster.path("out"),
    );
    let before = mapped_bytes(&client).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(client.0.try_wait().unwrap().is_none());
    let job = cluster.status()["circuits"][0]["job"].take();
    let most = std::thread::scope(|scope| {
        scope.spawn(|| succeed(&mut cluster.command(&["stop", job.as_str().unwrap()])));
        let samples = std::iter::from_fn(|| {
            std::thread::sleep(std::time::Duration::from_millis(5));
            mapped_bytes(&client)
        });
        samples.take(12_000).fold(before, u64::max)
    });
    eventually("the client ends", || client.0.try_wait().unwrap().is_some());
    let report = report_in(&out);
    let circuits = report["circuits"].as_array().unwrap();
    assert_eq!(circuits.len(), 100, "{}", report["failures"]);
    assert!(client.0.wait().unwrap().success());
    most - before
}

#[test]
#[cfg(target_os = "linux")]
fn a_small_job_is_not_ended_for_address_space_that_was_only_reserved() {
    let cluster = Cluster::searching(1);
    let (input, out) = (cluster.path("a.qasm"), cluster.path("out"));
    succeed(
        regraft()
            .args(["generate", "--gates=20k", "--out"])
            .arg(&input),
    );
    for megabytes in [300, 335, 370] {
        let mut command = cluster.command(&["optimize", "--time=4s", "--threads=2", "--force"]);
        command.arg(&input).arg("--out").arg(&out);
        let mut capped = Command::new("prlimit");
        capped.args(["--core=0", &format!("--as={megabytes}000000")]);
        capped.arg(command.get_program()).args(command.get_args());
        capped.envs([("RAYON_NUM_THREADS", "2"), ("TOKIO_WORKER_THREADS", "2")]);
        let output = capped.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code().is_some(), "{said}");
        assert!(!said.contains("ran short of memory"), "{said}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn fetch_takes_circuits_in_turns_that_fit_and_fails_only_one_that_cannot() {
    let cluster = Cluster::new(1);
    let (inputs, out) = (cluster.path("in"), cluster.path("out"));
    std::fs::create_dir(&inputs).unwrap();
    for number in 0..12 {
        write_circuit(&inputs.join(format!("{number}.qasm")), 400);
    }
    write_circuit(&inputs.join("large.qasm"), 4_000);
    let mut command = cluster.command(&["optimize", "--time=1h", "--regions=1"]);
    let client = Node::spawn(command.arg(inputs).arg("--out").arg(cluster.path("own")));
    let fetched = || {
        let status = cluster.status();
        let job = status["circuits"][0]["job"].as_str()?;
        let mut fetch = cluster.command(&["fetch", job]);
        let mut fetch = with_data(400, fetch.arg("--out").arg(&out));
        let output = fetch.env("RAYON_NUM_THREADS", "2").output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        Some(report_in(&out)).filter(|it| !it["failures"].to_string().contains("not been sent"))
    };
    let mut report = None;
    eventually("all are sent", || {
        report = fetched();
        report.is_some()
    });
    drop(client);
    let report = report.unwrap();
    let failures = report["failures"].to_string();
    assert_eq!(
        report["circuits"].as_array().unwrap().len(),
        12,
        "{failures}"
    );
    assert!(failures.contains("large.qasm: it would not fit in memory"));
}

#[test]
#[cfg(target_os = "linux")]
fn a_fetch_that_stands_in_for_owners_goes_by_gates_and_not_by_the_files_size() {
    let cluster = Cluster::new(1);
    let (inputs, out) = (cluster.path("in"), cluster.path("out"));
    std::fs::create_dir(&inputs).unwrap();
    for number in 0..4 {
        write_circuit(&inputs.join(format!("{number}.qasm")), 400);
    }
    write_circuit(&inputs.join("large.qasm"), 4_000);
    // So no circuit gets an owner.
    super::shortage::claim_all_but(&cluster, 0);
    let job = super::submitted::Submitted::new(&cluster, &["--time=1h"]);
    let mut fetch = cluster.command(&["fetch", &job.id]);
    let output = with_data(400, fetch.arg("--out").arg(&out))
        .output()
        .unwrap();
    super::submitted::expect(&output, 1, "large.qasm: it would not fit in memory");
    assert_eq!(report_in(&out)["circuits"].as_array().unwrap().len(), 4);
}

/// Starts the nodes of a new cluster, each with so many `threads` and under the `ulimit` options `cap`.
fn capped(nodes: usize, threads: usize, cap: &str) -> Cluster {
    let cluster = Cluster::unstarted();
    start_capped(&cluster, nodes, threads, cap);
    cluster
}

/// Has larger nodes join in the place of those of `cluster`.
fn enlarge(cluster: &Cluster, nodes: usize, cap: &str) {
    assert!(cluster.down().status.success());
    start_capped(cluster, nodes, 1, cap);
}

fn start_capped(cluster: &Cluster, nodes: usize, threads: usize, cap: &str) {
    let mut command = Command::new("sh");
    let up = format!(
        "ulimit {cap} && exec \"$0\" cluster up --nodes {nodes} --threads {threads} --dir \"$1\""
    );
    command.args(["-c", &up, env!("CARGO_BIN_EXE_regraft")]);
    succeed(command.arg(cluster.path("")));
}

/// Writes a circuit of so many thousand gates, which all cancel.
fn write_circuit(path: &Path, thousands: usize) {
    let gates = "h q;".repeat(thousands);
    std::fs::write(path, format!("OPENQASM 2.0; qreg q[1000]; {gates}")).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_refuses_new_circuits_that_it_lacks_the_memory_for_and_serves_those_that_it_has() {
    for cap in ["-v 1000000", "-d 800000"] {
        let cluster = capped(3, 0, cap);
        let (saved, file) = (cluster.create_pairs(10), cluster.path("large.qasm"));
        let diffs = saved.save(&saved.cancellations(0..5));
        write_circuit(&file, 300);
        let create = || exchange(cluster.command(&["store", "create"]).arg(&file), &[]).remove(0);
        // Together they are several times the cap.
        let answers = Vec::from_iter((0..40).map(|_| create()));
        let last = answers.last().unwrap();
        assert!(answers[0]["group"].is_string(), "{answers:?}");
        assert!(
            last["error"].to_string().contains("lacks the memory"),
            "{last}"
        );
        saved.expect_contents(&["node0", "node1", "node2"], &diffs);
        saved.save(&saved.cancellations(5..10));

        let job = answers[0]["job"].as_str().unwrap();
        succeed(&mut cluster.command(&["cluster", "delete", job]));
        eventually("there is room again", || create()["group"].is_string());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_circuit_that_the_nodes_lack_the_memory_for_waits_alone_and_finished_jobs_give_way() {
    let cluster = capped(3, 1, "-v 1000000");
    let inputs = cluster.path("in");
    std::fs::create_dir(&inputs).unwrap();
    // One would stay whole, and one be cut. Those that fit take over half of the room.
    for (name, thousands) in [
        ("whole", 3_000),
        ("cut", 10_000),
        ("a", 280),
        ("b", 280),
        ("c", 280),
    ] {
        write_circuit(&inputs.join(format!("{name}.qasm")), thousands);
    }
    let mut jobs = Vec::new();
    for out in ["first", "second", "third"] {
        let job = super::submitted::Submitted::new(&cluster, &["--time=1h"]);
        let is_for_memory = |it: &Value| it.to_string().contains("would not fit in memory");
        eventually("three are final, and two wait for memory", || {
            let status = job.status();
            let details = status["details"].as_array().unwrap();
            let waits = |it: &&Value| it["state"] == "waiting" && is_for_memory(&it["error"]);
            assert_eq!(status["circuits"]["failed"], 0, "{status}");
            status["circuits"]["finished"] == 3 && details.iter().filter(waits).count() == 2
        });
        // This client lacks the memory to stand in for the owners of those two.
        let (mut fetch, out) = (cluster.command(&["fetch", &job.id]), cluster.path(out));
        let mut fetch = with_data(400, fetch.arg("--out").arg(&out));
        let output = fetch.env("RAYON_NUM_THREADS", "2").output().unwrap();
        super::submitted::expect(&output, 1, "would not fit in memory");
        let report = report_in(&out);
        let circuits = report["circuits"].as_array().unwrap().iter();
        let circuits = Vec::from_iter(circuits.filter(|it| it["stale"] == false));
        assert_eq!(circuits.len(), 3, "{report}");
        for circuit in circuits {
            assert!(circuit["fault"].is_null(), "{circuit}");
            assert_eq!(circuit["after"]["gates"], 0, "{circuit}");
        }
        jobs.push(job.id);
    }
    let (mut command, said) = (
        cluster.command(&["optimize", "--time=1h"]),
        cluster.path("said"),
    );
    command
        .arg(inputs.join("whole.qasm"))
        .arg("--out")
        .arg(cluster.path("out"));
    let client = Node::spawn(command.stderr(std::fs::File::create(&said).unwrap()));
    eventually("`optimize` says so at once", || {
        let said = std::fs::read_to_string(&said).unwrap();
        said.contains("whole.qasm: it would not fit in memory")
    });
    drop(client);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));

    for job in &jobs {
        succeed(&mut cluster.command(&["cluster", "delete", job]));
    }
    enlarge(&cluster, 3, "-d 6000000");
    let job = only_job(&cluster);
    // Its search would take half a minute.
    let _stopping = Node::spawn(&mut cluster.command(&["stop", &job.id]));
    eventually("it is final", || {
        job.status()["details"][0]["state"] == "final"
    });
}

fn only_job(cluster: &Cluster) -> super::submitted::Submitted<'_> {
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let listed = super::submitted::json(&succeed(&mut cluster.command(&["jobs", "--json"])));
    super::submitted::Submitted::named(cluster, listed["jobs"][0]["id"].as_str().unwrap())
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_node_under_a_low_limit_reserves_no_address_space_for_further_heaps() {
    let cluster = capped(1, 1, "-v 1000000");
    cluster.create_pairs(10_000);
    let pid = std::fs::read_to_string(cluster.path("node0/pid")).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
    let [space_mib, data_mib] = ["VmSize:", "VmData:"].map(|field| {
        let mut words = status.split_once(field).unwrap().1.split_whitespace();
        words.next().unwrap().parse::<u64>().unwrap() >> 10
    });
    assert!(space_mib < data_mib + 128, "{space_mib} and {data_mib}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_job_whose_client_was_killed_gives_way_once_its_time_is_over() {
    // No worker, so the circuit never converges.
    let cluster = capped(3, 0, "-v 1000000");
    let file = cluster.path("large.qasm");
    // One fits, and two do not.
    write_circuit(&file, 600);
    let mut command = cluster.command(&["optimize", "--time=25s", "--threads=2"]);
    let client = Node::spawn(command.arg(&file).arg("--out").arg(cluster.path("out")));
    let saved_gates = || {
        let status = cluster.status();
        let circuits = status["circuits"].as_array().unwrap().iter();
        (circuits.filter_map(|it| it["input_cost"]["gates"].as_u64())).sum::<u64>()
    };
    eventually("the circuit is saved", || saved_gates() >= 600_000);
    let create = || exchange(cluster.command(&["store", "create"]).arg(&file), &[]).remove(0);
    let refusal = create();
    assert!(
        refusal["error"].to_string().contains("lacks the memory"),
        "{refusal}"
    );
    drop(client);
    std::thread::sleep(std::time::Duration::from_secs(25));
    eventually("there is room again", || create()["group"].is_string());
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_that_is_smaller_than_its_peers_holds_back_what_does_not_fit_and_stays_up() {
    let cluster = Cluster::new(5);
    let (small, file) = (cluster.create_pairs(10), cluster.path("large.qasm"));
    write_circuit(&file, 8_000);
    let mut create = cluster.command(&["store", "create", "--timeout=2m"]);
    let large = exchange(create.arg(&file), &[]).remove(0);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    cluster.kill("node0");

    // With its disk, and then as a replacement.
    for pair in 0..2 {
        let (node, mut capped) = (cluster.node_command("node0"), Command::new("sh"));
        capped.args(["-c", "ulimit -d 500000 && exec \"$0\" \"$@\""]);
        let mut node = Node::spawn(capped.arg(node.get_program()).args(node.get_args()));
        eventually("status says what it lacks", || {
            assert!(node.0.try_wait().unwrap().is_none(), "the node has died");
            let status = cluster.status();
            status["nodes"][0]["error"]
                .to_string()
                .contains("lacks the memory")
        });
        small.expect_contents(&["node0"], &small.save(&small.cancellations(0..pair + 1)));
        if pair == 0 {
            drop(node);
            std::fs::remove_dir_all(cluster.path("node0/data")).unwrap();
        } else {
            succeed(&mut cluster.command(&["cluster", "delete", large["job"].as_str().unwrap()]));
            succeed(&mut cluster.command(&["status", "--wait=1m"]));
        }
    }
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_node_under_a_limit_unmaps_what_deleted_jobs_have_held() {
    let cluster = capped(1, 0, "-d 4000000");
    let pid = std::fs::read_to_string(cluster.path("node0/pid")).unwrap();
    let mapped_mib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
        let mut words = status.split_once("VmData:").unwrap().1.split_whitespace();
        words.next().unwrap().parse::<u64>().unwrap() >> 10
    };
    let [small, large] = ["small.qasm", "large.qasm"].map(|name| cluster.path(name));
    write_circuit(&small, 1);
    write_circuit(&large, 300);
    let create = |file: &Path| {
        let created = exchange(cluster.command(&["store", "create"]).arg(file), &[]).remove(0);
        created["job"].as_str().unwrap().to_owned()
    };
    create(&small);
    let before = mapped_mib();
    // The small ones stay, and so keep a heap from shrinking.
    let four = || [(); 4].map(|()| (create(&large), create(&small)).0);
    let jobs = std::thread::scope(|scope| [(); 8].map(|()| scope.spawn(four)).map(|it| it.join()));
    for job in jobs.into_iter().flat_map(Result::unwrap) {
        succeed(&mut cluster.command(&["cluster", "delete", &job]));
    }
    eventually("it has unmapped them", || mapped_mib() < before + 60);
}

#[test]
#[cfg(target_os = "linux")]
fn large_inputs_that_are_sent_side_by_side_wait_alone() {
    let cluster = capped(1, 1, "-d 2000000");
    let (inputs, out) = (cluster.path("in"), cluster.path("out"));
    std::fs::create_dir(&inputs).unwrap();
    let (head, large) = ("OPENQASM 2.0; qreg q[1000];\n", cluster.path("large"));
    let pairs = |count: usize| head.to_owned() + &"cx q[100],q[200];\n".repeat(2 * count);
    std::fs::write(&large, pairs(5_000_000)).unwrap();
    std::fs::write(inputs.join("small.qasm"), pairs(1)).unwrap();
    for number in 0..8 {
        std::fs::hard_link(&large, inputs.join(format!("{number}.qasm"))).unwrap();
    }
    let mut command = cluster.command(&["optimize", "--time=1h", "--threads=8"]);
    command.arg(inputs).arg("--out").arg(&out);
    let (mut command, said) = (with_data(800, &command), cluster.path("said"));
    let client = Node::spawn(command.stderr(std::fs::File::create(&said).unwrap()));
    eventually("all are sent, and only the small one has ended", || {
        let jobs = succeed(&mut cluster.command(&["jobs", "--json"]));
        let counts = super::submitted::json(&jobs)["jobs"][0]["circuits"].clone();
        assert!(counts.is_null() || counts["failed"] == 0, "{counts}");
        counts["uploaded"] == 9 && counts["finished"] == 1
    });
    eventually("the small one is written, and the lack is named", || {
        let (small, said) = (
            out.join("small.qasm"),
            std::fs::read_to_string(&said).unwrap(),
        );
        std::fs::read_to_string(small).is_ok_and(|it| !it.contains("cx"))
            && said.contains("would not fit in memory")
    });

    drop(client);
    enlarge(&cluster, 1, "-d 3000000");
    let job = only_job(&cluster);
    // Their search would take minutes.
    let _stopping = Node::spawn(&mut cluster.command(&["stop", &job.id]));
    eventually("a large one is final", || {
        let status = job.status();
        assert_eq!(status["circuits"]["failed"], 0, "{status}");
        (0..8).any(|place| status["details"][place]["state"] == "final")
    });
}

/// They would fill again, within minutes, the memory that it has given back.
#[test]
#[cfg(target_os = "linux")]
fn an_idle_node_gets_no_new_huge_pages() {
    let cluster = Cluster::new(1);
    let pid = std::fs::read_to_string(cluster.path("node0/pid")).unwrap();
    eventually("it has turned them off", || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
        !status.contains("THP_enabled:\t1")
    });
}

#[test]
#[cfg(target_os = "linux")]
fn carried_gain_that_the_nodes_had_no_room_for_is_in_every_later_fetch() {
    let cluster = capped(1, 0, "-d 614400");
    let (input, out) = (cluster.path("a.qasm"), cluster.path("out"));
    // Its owner fits, but not the group that carried diffs need.
    write_circuit(&input, 200);
    succeed(
        regraft()
            .args(["optimize", "--tries=1M", "--out"])
            .args([&out, &input]),
    );
    let mut job = super::Job::of_input(&cluster, &["--time=10m", "--regions=8"]);
    eventually("that is refused", || {
        let log = std::fs::read_to_string(cluster.path("node0/log")).unwrap();
        log.contains("lacks the memory")
    });
    let listed = succeed(&mut cluster.command(&["jobs", "--json"]));
    let circuit = serde_json::json!({"job": super::submitted::json(&listed)["jobs"][0]["id"]});
    job.interrupt();
    let (written, fetched) = (job.verified(), job.fetch(&circuit, "1m"));
    assert!(
        written["after"]["gates"].as_u64() < Some(200_000),
        "{written}"
    );
    assert_eq!(fetched["after"], written["after"], "{written} {fetched}");
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
}

#[test]
#[cfg(target_os = "linux")]
fn a_client_that_is_killed_while_it_sends_holds_no_room() {
    let cluster = capped(3, 0, "-v 1000000");
    let (file, pipe) = (cluster.path("large.qasm"), cluster.path("pipe.qasm"));
    // One fits, and two do not.
    write_circuit(&file, 600);
    succeed(Command::new("mkfifo").arg(&pipe));
    let mut command = cluster.command(&["optimize", "--time=1h", "--threads=2"]);
    let client = Node::spawn(command.arg(&pipe).arg("--out").arg(cluster.path("out")));
    let mut unended = std::fs::File::options().write(true).open(pipe).unwrap();
    std::io::copy(&mut std::fs::File::open(&file).unwrap(), &mut unended).unwrap();
    let comment = |_| format!("// {:x}\n", rand::random::<u128>());
    let comments = String::from_iter((0..200_000).map(comment));
    std::io::Write::write_all(&mut unended, comments.as_bytes()).unwrap();
    eventually("a part is stored", || {
        let groups = cluster.path("node0/data/groups").read_dir().unwrap();
        let mut logs = groups
            .flatten()
            .flat_map(|it| it.path().join("log").metadata());
        logs.any(|it| it.len() > 200_000)
    });
    drop(client);
    let created = exchange(cluster.command(&["store", "create"]).arg(&file), &[]).remove(0);
    assert!(created["group"].is_string(), "{created}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_route_that_outgrows_its_node_waits_alone_for_a_larger_one() {
    let cluster = capped(1, 1, "-d 500000");
    let (inputs, map) = (cluster.path("in"), cluster.path("map"));
    let mut dice = fastrand::Rng::with_seed(0);
    let gate = |_| {
        let (first, gap) = (dice.u32(..1_000), dice.u32(1..1_000));
        format!("cx q[{first}],q[{}];", (first + gap) % 1_000)
    };
    let text = |gates: &str| format!("OPENQASM 2.0; qreg q[1000]; {gates}");
    std::fs::create_dir(&inputs).unwrap();
    std::fs::write(
        inputs.join("large.qasm"),
        text(&String::from_iter((0..3_000).map(gate))),
    )
    .unwrap();
    std::fs::write(inputs.join("small.qasm"), text(&"cx q[0],q[1];".repeat(3))).unwrap();
    let line = (1..1_000).map(|it| format!("{} {it}\n{it} {0}\n", it - 1));
    std::fs::write(&map, String::from_iter(line)).unwrap();

    let options = [
        "--time=30s",
        "--layout=free",
        "--coupling",
        map.to_str().unwrap(),
    ];
    let job = super::submitted::Submitted::new(&cluster, &options);
    eventually("the large one waits, and says why", || {
        let status = job.status();
        assert_eq!(status["circuits"]["failed"], 0, "{status}");
        let [large, small] = [0, 1].map(|place| &status["details"][place]);
        large["error"].to_string().contains("once routed") && small["state"] == "final"
    });
    enlarge(&cluster, 1, "-d 4000000");
    assert!(only_job(&cluster).run("stop").status.success());
    eventually("it is final", || {
        job.status()["details"][0]["state"] == "final"
    });
}
