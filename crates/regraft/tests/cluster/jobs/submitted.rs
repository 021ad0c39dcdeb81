//! Jobs whose client leaves: `submit`, `jobs`, `wait`, `stop` and `fetch`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{SIGCONT, SIGINT, SIGSTOP};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde_json::Value;

use crate::harness::{Cluster, eventually, is_down_to, regraft, succeed};

/// Two gates that cancel.
const PAIR: &str =
    "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\ncx q[0],q[1];\ncx q[0],q[1];\n";

pub fn json(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

#[track_caller]
pub fn expect(output: &Output, code: i32, said: &str) {
    assert_eq!(output.status.code(), Some(code), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains(said),
        "{output:?}"
    );
}

/// Each file of `folder`.
pub fn contents(folder: &Path) -> BTreeMap<String, Vec<u8>> {
    let file = |it: fs::DirEntry| {
        (
            it.file_name().into_string().unwrap(),
            fs::read(it.path()).unwrap(),
        )
    };
    folder.read_dir().unwrap().flatten().map(file).collect()
}

/// Adds a circuit to the folder `in` that no test has the time to exhaust.
pub fn generate(cluster: &Cluster, name: &str, gates: &str) {
    fs::create_dir_all(cluster.path("in")).unwrap();
    let mut command = regraft();
    command.args([
        "generate",
        "--shape=non-repeating",
        "--gates",
        gates,
        "--out",
    ]);
    succeed(command.arg(cluster.path("in").join(name)));
}

fn write(cluster: &Cluster, name: &str, text: &str) {
    fs::create_dir_all(cluster.path("in")).unwrap();
    fs::write(cluster.path("in").join(name), text).unwrap();
}

fn submit(cluster: &Cluster, options: &[&str]) -> Command {
    let mut command = cluster.command(&["submit"]);
    command.args(options).arg(cluster.path("in"));
    command
}

fn listed(cluster: &Cluster) -> Vec<Value> {
    let all = json(&succeed(&mut cluster.command(&["jobs", "--json"])));
    all["jobs"].as_array().unwrap().clone()
}

/// A job on the folder `in`.
pub struct Submitted<'a> {
    cluster: &'a Cluster,
    pub id: String,
}

impl<'a> Submitted<'a> {
    pub fn new(cluster: &'a Cluster, options: &[&str]) -> Self {
        let printed = String::from_utf8(succeed(&mut submit(cluster, options)).stdout).unwrap();
        assert_eq!(printed.split_whitespace().count(), 1, "{printed}");
        Self {
            cluster,
            id: printed.trim_end().into(),
        }
    }

    /// One that some other command has begun.
    pub fn named(cluster: &'a Cluster, id: &str) -> Self {
        let id = id.into();
        Self { cluster, id }
    }

    pub fn run(&self, command: &str) -> Output {
        self.cluster
            .command(&[command, &self.id, "--json"])
            .output()
            .unwrap()
    }

    pub fn status(&self) -> Value {
        json(&self.run("jobs"))
    }

    /// Waits until its count is below `limit` and its inputs', and returns that.
    pub fn improves_on(&self, limit: i64) -> i64 {
        let mut count = 0;
        eventually("the job gains", || {
            let status = self.status();
            count = status["two_qubit"].as_i64().unwrap();
            count < limit.min(status["two_qubit_before"].as_i64().unwrap())
        });
        count
    }

    /// Fetches it into `out`, and verifies each result.
    pub fn fetch(&self, out: &str) -> Output {
        let out = self.cluster.path(out);
        let mut command = self
            .cluster
            .command(&["fetch", &self.id, "--json", "--timeout=5s"]);
        let output = command.arg("--out").arg(&out).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        for circuit in report["circuits"].as_array().into_iter().flatten() {
            let name = circuit["name"].as_str().unwrap();
            let (input, result) = (self.cluster.path("in").join(name), out.join(name));
            succeed(regraft().arg("verify").args([
                &input,
                &result,
                &result.with_extension("proof"),
            ]));
        }
        output
    }
}

#[test]
fn fetch_says_that_a_job_has_dropped_the_directions_of_its_map() {
    let cluster = Cluster::searching(3);
    write(&cluster, "a.qasm", PAIR);
    fs::write(cluster.path("map"), "1 0").unwrap();
    let map = format!("--coupling={}", cluster.path("map").display());
    let job = Submitted::new(&cluster, &[&map]);
    expect(&job.run("wait"), 0, "");
    expect(&job.fetch("out"), 0, "taken to have no directions");
}

#[test]
fn a_job_finishes_with_no_client_and_every_fetch_gives_the_same_bytes() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "5k");
    write(&cluster, "pair.qasm", PAIR);
    write(
        &cluster,
        "native.qasm",
        &PAIR.replace("cx q[0],q[1];\ncx", "crz(0.3)"),
    );
    write(&cluster, "bad.qasm", &format!("{PAIR}mystery q[0];\n"));
    let job = Submitted::new(&cluster, &["--time=8s"]);
    let left_s = job.status()["seconds_left"].as_f64().unwrap();
    assert!(left_s < 8.0, "{left_s}");
    std::thread::sleep(Duration::from_secs_f64(left_s));
    assert_eq!(job.status()["state"], "finished");
    expect(&job.run("wait"), 1, "bad.qasm: line 6");

    let first = job.fetch("first");
    expect(&first, 1, "bad.qasm: line 6");
    let circuits = json(&first)["circuits"].take();
    assert!(
        (0..3).all(|it| circuits[it]["stale"] == false),
        "{circuits}"
    );
    assert!(
        circuits[0]["after"]["two_qubit"].as_i64() < circuits[0]["before"]["two_qubit"].as_i64()
    );
    assert_eq!(circuits[1]["unchanged"], "larger_or_deeper");
    assert!(cluster.down().status.success());
    cluster.up(5);
    job.fetch("second");
    assert!(contents(&cluster.path("first")) == contents(&cluster.path("second")));

    // As a kill leaves it: one pair whole, one without its circuit, and no reports.
    let second = cluster.path("second");
    let inode = || second.join("a.proof").metadata().unwrap().ino();
    let (_keeps_the_inode_taken, before) = (fs::File::open(second.join("a.proof")), inode());
    for name in ["pair.qasm", "report.json", "report.html"] {
        fs::remove_file(second.join(name)).unwrap();
    }
    job.fetch("second");
    assert!(contents(&cluster.path("first")) == contents(&second) && inode() == before);
}

#[test]
fn a_running_job_is_listed_gives_its_best_so_far_and_keeps_that_when_it_is_stopped() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "30k");
    let job = Submitted::new(
        &cluster,
        &["--time=10m", "--name=night", "--priority", "-2"],
    );
    let reported = job.improves_on(i64::MAX);
    eventually("all cores are shown at work", || {
        listed(&cluster)[0]["share"] == 1.0
    });
    let status = listed(&cluster).remove(0);
    let fields = ["name", "state", "priority"].map(|it| status[it].to_string());
    assert_eq!(fields, ["\"night\"", "\"running\"", "-2"]);
    assert!((500.0..600.0).contains(&status["seconds_left"].as_f64().unwrap()));

    let count = |output: &Output| json(output)["totals"]["two_qubit_after"].as_i64().unwrap();
    let early = job.fetch("out");
    expect(&early, 0, "is unfinished");
    assert!(count(&early) <= reported && json(&early)["circuits"][0]["stale"] == true);
    assert_eq!(json(&job.run("stop"))["details"][0]["state"], "final");
    let last = job.fetch("out");
    assert!(last.status.success() && last.stderr.is_empty(), "{last:?}");
    let circuit = &json(&last)["circuits"][0];
    assert!(count(&last) <= count(&early) && circuit["stale"] == false && circuit["kept"] == false);
    assert_eq!(circuit["stopped"], "interrupted");
}

#[test]
fn a_submission_that_is_killed_and_made_again_is_one_job() {
    let cluster = Cluster::searching(3);
    write(&cluster, "a.qasm", PAIR);
    // Nobody writes to the pipe yet, so the first attempt never ends.
    let late = cluster.path("in/b.qasm");
    succeed(Command::new("mkfifo").arg(&late));
    let options = ["--time=10m", "--id=monday"];
    let mut first = submit(&cluster, &options).spawn().unwrap();
    eventually("one is sent", || {
        listed(&cluster)
            .iter()
            .any(|it| it["circuits"]["uploaded"] == 1)
    });
    first.kill().and_then(|()| first.wait()).unwrap();
    let feed = || {
        let pipe = late.clone();
        std::thread::spawn(|| fs::write(pipe, PAIR));
    };

    feed();
    let job = Submitted::new(&cluster, &options);
    assert_eq!((&*job.id, listed(&cluster).len()), ("monday", 1));
    assert_eq!(json(&job.run("wait"))["two_qubit"], 0);
    write(&cluster, "a.qasm", &PAIR.replace("cx", "cz"));
    feed();
    expect(
        &submit(&cluster, &options).output().unwrap(),
        1,
        "has another input of that name",
    );
}

#[test]
fn an_interrupted_submission_leaves_no_job_and_an_unreadable_input_fails_alone() {
    let cluster = Cluster::searching(3);
    write(&cluster, "a.qasm", PAIR);
    let other = cluster.path("in/b.qasm");
    succeed(Command::new("mkfifo").arg(&other));
    let mut command = submit(&cluster, &[]);
    let client = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    eventually("one is sent", || {
        listed(&cluster)
            .iter()
            .any(|it| it["circuits"]["uploaded"] == 1)
    });
    kill(Pid::from_raw(client.id() as i32), SIGINT).unwrap();
    expect(&client.wait_with_output().unwrap(), 130, "it is deleted");
    assert!(listed(&cluster).is_empty());

    fs::remove_file(&other).unwrap();
    std::os::unix::fs::symlink("nowhere", other).unwrap();
    let output = submit(&cluster, &[]).output().unwrap();
    expect(&output, 1, "cannot read");
    let id = String::from_utf8(output.stdout).unwrap().trim_end().into();
    let ended = Submitted {
        cluster: &cluster,
        id,
    }
    .run("wait");
    expect(&ended, 1, "b.qasm");
    assert_eq!(json(&ended)["details"][0]["state"], "final");
}

#[test]
fn only_a_job_with_keep_goes_by_itself_and_a_deleted_one_is_gone_at_once() {
    let cluster = Cluster::searching(3);
    write(&cluster, "a.qasm", PAIR);
    let (kept, brief) = (
        Submitted::new(&cluster, &[]),
        Submitted::new(&cluster, &["--keep=2s"]),
    );
    expect(&kept.run("wait"), 0, "");
    eventually("one goes", || listed(&cluster).len() == 1);
    expect(&brief.fetch("out"), 2, "deleted");
    expect(&kept.fetch("out"), 0, "");
    succeed(&mut cluster.command(&["cluster", "delete", &kept.id]));
    expect(&kept.fetch("again"), 2, "deleted");
    for command in ["jobs", "wait", "stop"] {
        expect(&kept.run(command), 2, "deleted");
    }
}

#[test]
fn a_job_goes_on_from_a_job_a_folder_or_the_latest_of_its_name_and_fetch_says_so() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "0.qasm", "3k");
    let mut names = (0..)
        .map(|it| cluster.path(&format!("in/{it}.qasm")))
        .peekable();
    let mut night = |options: &[&str]| {
        fs::rename(names.next().unwrap(), names.peek().unwrap()).unwrap();
        let job = Submitted::new(&cluster, options);
        job.improves_on(i64::MAX);
        job.run("stop");
        let fetched = job.fetch(&job.id);
        let total = |name: &str| json(&fetched)["totals"][name].as_i64().unwrap();
        let gains = (
            total("carried"),
            total("two_qubit_before") - total("two_qubit_after"),
        );
        (job.id, gains, fetched)
    };
    let (first, (carried, first_gain), _) = night(&["--name=a", "--from=latest"]);
    assert_eq!(carried, 0);
    let (second, (carried, second_gain), _) = night(&["--name=a", "--from", &first]);
    assert_eq!(carried, first_gain);
    assert_eq!(night(&["--name=b", "--from=latest"]).1.0, 0);
    assert_eq!(night(&["--name=a", "--from=latest"]).1.0, second_gain);
    // The proof is named while the cluster has it, and sent once it has not.
    let folder = format!("--from={}", cluster.path(&second).display());
    assert_eq!(night(&[&folder]).1.0, second_gain);
    succeed(&mut cluster.command(&["cluster", "delete", &second]));
    assert_eq!(night(&[&folder]).1.0, second_gain);
    expect(
        &submit(&cluster, &["--from", &second]).output().unwrap(),
        0,
        "nothing is carried from",
    );
}

#[test]
fn a_client_that_is_cut_off_says_so_in_time_and_can_fetch_later() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "20k");
    let (began, mut command) = (
        Instant::now(),
        cluster.command(&["optimize", "--time=12s", "--json"]),
    );
    command
        .arg(cluster.path("in"))
        .arg("--out")
        .arg(cluster.path("out"));
    let client = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    eventually("it begins", || !listed(&cluster).is_empty());
    let id = listed(&cluster)[0]["id"].as_str().unwrap().into();
    let job = Submitted {
        cluster: &cluster,
        id,
    };
    let reported = job.improves_on(i64::MAX);
    let signal = |signal| (0..3).for_each(|it| cluster.signal(&format!("node{it}"), signal));
    signal(SIGSTOP);
    let cut = began.elapsed();
    let (output, took) = (client.wait_with_output().unwrap(), began.elapsed());
    signal(SIGCONT);
    expect(&output, 1, "cut off");
    expect(&output, 1, &format!("regraft fetch {}", job.id));
    assert!(
        took < Duration::from_millis(12_500),
        "cut off at {cut:?}, ended at {took:?}"
    );
    assert_eq!(json(&output)["circuits"][0]["stale"], true);

    expect(&job.run("wait"), 0, "");
    let circuit = json(&job.fetch("out"))["circuits"][0].take();
    assert!(circuit["after"]["two_qubit"].as_i64() <= Some(reported) && circuit["stale"] == false);
}

/// Kills three of five nodes once a job of 20 s has reported twice, and has run for `least_s`.
fn lose_most_nodes(least_s: u64) {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "20k");
    let (began, mut command) = (
        Instant::now(),
        cluster.command(&["optimize", "--time=20s", "--regions=2", "--json"]),
    );
    command
        .arg(cluster.path("in"))
        .arg("--out")
        .arg(cluster.path("out"));
    let client = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    eventually("it begins", || !listed(&cluster).is_empty());
    let id = listed(&cluster)[0]["id"].as_str().unwrap().into();
    let job = Submitted {
        cluster: &cluster,
        id,
    };
    // By the second report, every replica has long had the first.
    let reported = job.improves_on(i64::MAX);
    job.improves_on(reported);
    std::thread::sleep(Duration::from_secs(least_s).saturating_sub(began.elapsed()));
    let dying_s = began.elapsed().as_secs_f64();
    cluster.kill_all(&["node0", "node1", "node2"]);
    let dead_s = began.elapsed().as_secs_f64();
    let output = client.wait_with_output().unwrap();
    assert!(began.elapsed() < Duration::from_millis(20_500));
    // A loss from before the middle of the search is a fault, and a later one is none.
    let has_fault = json(&output)["circuits"][0]["fault"].is_string();
    assert!(if has_fault {
        dying_s < 10.0
    } else {
        dead_s > 8.0
    });
    expect(&output, has_fault.into(), "a.qasm is stale");
    assert!(json(&output)["totals"]["two_qubit_after"].as_i64().unwrap() <= reported);
}

#[test]
fn optimize_writes_the_reported_best_in_time_though_most_nodes_have_died() {
    lose_most_nodes(0);
}

#[test]
fn optimize_exits_with_0_and_the_reported_best_if_most_nodes_die_in_its_second_half() {
    lose_most_nodes(10);
}

#[test]
fn a_best_so_far_needs_no_owner_with_control_or_without() {
    for (regions, others) in [("--regions=3", 0), ("--regions=1", 2)] {
        let cluster = Cluster::searching(5);
        generate(&cluster, "a.qasm", "30k");
        let job = Submitted::new(&cluster, &["--time=10m", regions]);
        let reported = job.improves_on(i64::MAX);
        let owner = job.status()["details"][0]["owner"]
            .as_str()
            .unwrap()
            .to_owned();
        let rest = (0..5)
            .map(|it| format!("node{it}"))
            .filter(|it| *it != owner);
        rest.take(others).for_each(|it| cluster.kill(&it));
        cluster.kill(&owner);
        let fetched = job.fetch("out");
        match others {
            0 => expect(&fetched, 0, "is unfinished"),
            // Two of five replicas cannot know that they have the best that was reported.
            _ => expect(&fetched, 1, "a better one may have been reported"),
        }
        assert!(
            json(&fetched)["totals"]["two_qubit_after"]
                .as_i64()
                .unwrap()
                <= reported
        );
    }
}

#[test]
fn optimize_takes_a_library_rewrites_and_its_own_earlier_result_to_the_cluster() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "5k");
    let [rules, rewrites] = ["mine.rules", "rewrites"].map(|it| cluster.path(it));
    let builtin = regraft_rules::Library::builtin().listed();
    let (text, last) = (
        builtin.text(),
        builtin.text().trim_end().rfind('\n').unwrap(),
    );
    fs::write(&rules, &text[..=last]).unwrap();
    // It ends once it has shown so many `bests`, of which the last has at most `count` two-qubit gates.
    let night = |bests: usize, count: i64| {
        let mut command = cluster.command(&["optimize", "--json"]);
        command
            .arg(cluster.path("in"))
            .arg("--out")
            .arg(cluster.path("out"));
        command
            .arg("--rules")
            .arg(&rules)
            .arg("--rewrites")
            .arg(&rewrites);
        command.env("REGRAFT_CACHE", cluster.path("cache"));
        let mut shown = BTreeSet::new();
        let output = cluster.optimize_until(&mut command, |it| {
            shown.extend(it.best.as_ref().map(|it| it.cost.two_qubit));
            shown.len() >= bests && is_down_to(it, count)
        });
        let said = String::from_utf8_lossy(&output.stderr);
        let is_news =
            |it: &str| it.contains("warning") && !it.contains("the library cannot support");
        assert!(!said.lines().any(is_news), "{output:?}");
        json(&output)
    };
    let first = night(3, i64::MAX);
    assert!(rewrites.metadata().unwrap().len() > 1_000);
    let counts = first["timeline"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["two_qubit"].as_i64());
    let counts = Vec::from_iter(counts.flatten());
    let [before, after] =
        ["two_qubit_before", "two_qubit_after"].map(|it| first["totals"][it].as_i64().unwrap());
    assert!(
        counts.len() > 2 && counts.is_sorted_by(|a, b| a >= b),
        "{counts:?}"
    );
    assert_eq!((counts[0], counts[counts.len() - 1]), (before, after));

    let second = night(0, after);
    assert_eq!(second["totals"]["carried"], before - after);
    let mut fetch = cluster.command(&["fetch", second["job"].as_str().unwrap(), "--json"]);
    let fetched = json(&succeed(fetch.arg("--out").arg(cluster.path("fetched"))));
    assert_eq!(
        (&fetched["library"], &fetched["totals"]),
        (&second["library"], &second["totals"])
    );
    assert_eq!(fetched["circuits"][0]["library"], fetched["library"]);
}

#[test]
fn a_repeated_submission_is_the_same_by_its_texts_and_options_alone() {
    let cluster = Cluster::new(3);
    write(&cluster, "a.qasm", PAIR);
    let obstacle = cluster.block_groups("node2");
    let options = ["--time=10m", "--id=monday", "--timeout=1s"];
    eventually("the job begins without its input", || {
        assert!(
            !submit(&cluster, &options)
                .output()
                .unwrap()
                .status
                .success()
        );
        let jobs = cluster.command(&["jobs", "monday"]).output().unwrap();
        jobs.status.success()
    });
    cluster.kill("node2");
    fs::remove_file(obstacle).unwrap();
    cluster.up(3);
    let probe = crate::harness::Probe::new(&cluster);
    eventually("control no longer takes that node for full", || {
        probe.condition("node2") == Some(regraft_control::Condition::Up)
    });
    let options = ["--time=10m", "--id=monday"];
    let job = Submitted::new(&cluster, &options);
    assert_eq!(job.status()["circuits"]["uploaded"], 1);

    // Another path gives it another manifest.
    let mut again = cluster.command(&["submit", "in"]);
    succeed(again.args(options).current_dir(cluster.path("")));
    let refused = "has another input of that name, or other options";
    expect(&again.arg("--seed=1").output().unwrap(), 1, refused);
    let from = |id, from| {
        submit(&cluster, &["--time=10m", id, from])
            .output()
            .unwrap()
    };
    expect(&from("--id=monday", "--from=latest"), 1, refused);
    for _ in 0..2 {
        expect(&from("--id=tuesday", "--from=latest"), 0, "");
    }
    expect(&from("--id=tuesday", "--from=monday"), 1, refused);
    write(&cluster, "a.qasm", &PAIR.replace("cx", "cz"));
    expect(&submit(&cluster, &options).output().unwrap(), 1, refused);
    assert_eq!(job.status()["circuits"]["failed"], 0);
}

#[test]
fn a_thread_that_searches_several_regions_counts_once() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "30k");
    let job = Submitted::new(&cluster, &["--time=10m", "--regions=6"]);
    let (mut count, threads) = (i64::MAX, || job.status()["threads"].as_u64().unwrap());
    eventually("every thread works for it", || threads() >= 3);
    for _ in 0..3 {
        count = job.improves_on(count);
        assert!(threads() <= 3);
    }
}
