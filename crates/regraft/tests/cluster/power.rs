//! A power cut of real nodes. Their system calls are traced, and all that they had not synced when
//! they were killed is taken off their disks: bytes, files and folders.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, succeed};

const NODES: [&str; 3] = ["node0", "node1", "node2"];
/// Syncs are slowed, so that whatever does not wait for one comes before its end.
const TRACING: &str = "-D -f -y -z -s 0 --seccomp-bpf \
    -e trace=/^(p?write|open|mkdir|rename|f(data)?sync) -e inject=/^f(data)?sync:delay_enter=20000";

/// What a power cut may take.
#[derive(Default)]
struct Unsynced {
    /// Every name that has been made, and those whose folders have not been synced since.
    known: BTreeSet<PathBuf>,
    names: BTreeSet<PathBuf>,
    bytes: BTreeMap<PathBuf, Vec<Range<u64>>>,
}

impl Unsynced {
    fn make(&mut self, path: &str) {
        if self.known.insert(path.into()) {
            self.names.insert(path.into());
        }
    }

    /// Takes one line of the trace, such as `12 pwrite64(7</a/log>, ""..., 40, 4096) = 40`.
    fn note(&mut self, line: &str) -> Option<()> {
        let (call, rest) = line.split_once(' ')?.1.trim().split_once('(')?;
        let (arguments, result) = rest.rsplit_once(" = ")?;
        let file = || Some(PathBuf::from(rest.split(['<', '>']).nth(1)?));
        let quoted = Vec::from_iter(arguments.split('"').skip(1).step_by(2));
        match call {
            "fsync" | "fdatasync" => {
                let file = file()?;
                self.names.retain(|name| name.parent() != Some(&file));
                self.bytes.remove(&file);
            }
            "pwrite64" => {
                let last = arguments.trim_end_matches([' ', ')']).rsplit(' ').next()?;
                let [offset, length] = [last, result].map(|it| it.parse::<u64>().unwrap());
                (self.bytes.entry(file()?).or_default()).push(offset..offset + length);
            }
            _ if call.contains("write") => self.bytes.entry(file()?).or_default().push(0..u64::MAX),
            _ if call.starts_with("rename") => {
                let bytes = self.bytes.remove(Path::new(quoted[0]));
                self.bytes
                    .insert(quoted[1].into(), bytes.unwrap_or_default());
                self.make(quoted[1]);
            }
            _ if call.starts_with("mkdir") || arguments.contains("O_CREAT") => self.make(quoted[0]),
            _ => {}
        }
        Some(())
    }

    fn lose(self, data: &Path) {
        for (path, spans) in self.bytes.iter().filter(|it| it.0.starts_with(data)) {
            let Ok(file) = fs::File::options().write(true).open(path) else {
                continue;
            };
            let size = file.metadata().unwrap().len();
            for span in spans {
                let length = span.end.min(size).saturating_sub(span.start);
                file.write_all_at(&vec![0; length as usize], span.start)
                    .unwrap();
            }
        }
        for path in self.names.iter().filter(|it| it.starts_with(data)) {
            let _gone_already = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
        }
    }
}

/// Starts `node` with an empty disk.
fn run_traced(cluster: &Cluster, node: &str) -> Node {
    fs::create_dir(cluster.path(node)).unwrap();
    let (plain, mut command) = (cluster.node_command(node), Command::new("strace"));
    command.args(TRACING.split_whitespace());
    command.arg("-o").arg(cluster.path(node).join("trace"));
    Node::spawn(command.arg(plain.get_program()).args(plain.get_args()))
}

/// Takes from the disk of `node`, whose `process` has been killed, all that it had not synced.
fn lose_unsynced(cluster: &Cluster, node: &str, process: u32) {
    let mut trace = String::new();
    eventually("the trace is whole", || {
        trace = fs::read_to_string(cluster.path(node).join("trace")).unwrap();
        (trace.lines().rev()).any(|it| it.starts_with(&format!("{process} ")) && it.contains("+++"))
    });
    let mut unsynced = Unsynced::default();
    trace.lines().for_each(|line| _ = unsynced.note(line));
    assert!(unsynced.known.iter().any(|name| name.ends_with("log")));
    unsynced.lose(&cluster.path(node).join("data"));
}

#[test]
fn each_holder_has_all_that_was_saved_after_a_power_cut_in_the_midst_of_saving() {
    let cluster = Cluster::new(3);
    NODES.iter().for_each(|node| cluster.destroy(node));
    let mut nodes = NODES.map(|node| run_traced(&cluster, node));
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
    let group = cluster.create_pairs(12);

    let mut save = cluster.command(&["store", "save", group.field("group")]);
    let mut client = Node::spawn(save.stdin(Stdio::piped()).stdout(Stdio::piped()));
    let mut input = client.0.stdin.take().unwrap();
    let mut answers = BufReader::new(client.0.stdout.take().unwrap()).lines();
    let mut saved = BTreeSet::new();
    for (sent, line) in group.cancellations(0..12).into_iter().enumerate() {
        writeln!(input, "{line}").unwrap();
        // One line is always on its way.
        if sent > 0 {
            let answer: Value = serde_json::from_str(&answers.next().unwrap().unwrap()).unwrap();
            assert_eq!(answer["status"], "saved", "{answer}");
            saved.insert(answer["id"].to_string());
        }
    }
    nodes.iter_mut().for_each(|node| node.0.kill().unwrap());
    let processes = nodes.map(|node| node.0.id());
    drop(client);
    for (node, process) in NODES.into_iter().zip(processes) {
        lose_unsynced(&cluster, node, process);
        fs::rename(cluster.path(node), cluster.path(&format!("{node}.cut"))).unwrap();
    }

    for survivor in NODES {
        let disk = cluster.path(&format!("{survivor}.cut"));
        fs::rename(disk, cluster.path(survivor)).unwrap();
        let running = NODES.map(|node| cluster.run(node));
        succeed(&mut cluster.command(&["status", "--wait=60s"]));
        assert_eq!(cluster.status()["circuits"][0]["job"], group.field("job"));
        for node in NODES {
            eventually(&format!("{node} has all from {survivor}"), || {
                let shown = group.store("contents", &["--node", node], &[]);
                saved.is_subset(&shown.iter().map(|line| line["id"].to_string()).collect())
            });
        }
        drop(running);
        (NODES.iter()).for_each(|node| fs::remove_dir_all(cluster.path(node)).unwrap());
    }
}
