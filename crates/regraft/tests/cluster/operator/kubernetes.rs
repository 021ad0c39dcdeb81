//! The pods of the example for Kubernetes, as processes.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use regraft_node::testing::reserved_address;

use crate::harness::{Cluster, Node, eventually, regraft, succeed};

const STORING: &str = include_str!("../../../../../examples/kubernetes/zone/storing.yaml");
const WORKERS: &str = include_str!("../../../../../examples/kubernetes/workers.yaml");

fn get(address: SocketAddr, path: &str) -> String {
    let mut reply = String::new();
    let _not_yet = TcpStream::connect(address).and_then(|mut socket| {
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        socket.read_to_string(&mut reply)
    });
    reply
}

fn after<'a>(manifest: &'a str, key: &str) -> &'a str {
    let rest = manifest.split_once(key).unwrap().1;
    rest.lines().next().unwrap()
}

struct Pod {
    _node: Node,
    manifest: &'static str,
    probes: SocketAddr,
    metrics: SocketAddr,
}

impl Pod {
    fn start(cluster: &Cluster, manifest: &'static str, name: &str) -> Self {
        let [own, probes, metrics] = [(); 3].map(|()| reserved_address());
        let args: Vec<String> = serde_json::from_str(after(manifest, "args: ")).unwrap();
        let args = args.iter().map(|it| {
            (it.replace("7412", &probes.port().to_string()))
                .replace("$(POD_IP):7411", &own.to_string())
                .replace("$(POD_NAME)", name)
                .replace("/etc/regraft/", "")
                .replace("/var/lib/regraft", name)
        });
        let mut command = regraft();
        command.args(args).current_dir(cluster.path(""));
        command.args(["--threads=0", &format!("--metrics-port={}", metrics.port())]);
        Self {
            _node: Node::spawn(&mut command),
            manifest,
            probes,
            metrics,
        }
    }

    fn answers(&self, probe: &str, status: &str) -> bool {
        let path = after(self.manifest, &format!("{probe}: {{httpGet: {{path: "));
        let reply = get(self.probes, path.split(',').next().unwrap());
        reply.split(' ').nth(1) == Some(status)
    }
}

#[test]
fn pods_are_alive_at_once_and_ready_only_in_a_cluster_and_their_probes_tell_no_more() {
    let cluster = Cluster::new(1);
    cluster.kill("node0");
    let worker = Pod::start(&cluster, WORKERS, "worker-x7");
    eventually("it is alive", || worker.answers("livenessProbe", "200"));
    assert!(worker.answers("readinessProbe", "503"));

    let storing = Pod::start(&cluster, STORING, "node0");
    for pod in [&storing, &worker] {
        eventually("it is ready", || pod.answers("readinessProbe", "200"));
        assert!(pod.answers("startupProbe", "200"));
        let refusal = get(pod.probes, "/metrics");
        assert!(refusal.contains(" 404 ") && !refusal.contains("regraft"));
    }
}

#[test]
fn the_scaling_metric_follows_the_running_jobs() {
    let cluster = Cluster::new(1);
    cluster.kill("node0");
    let leader = Pod::start(&cluster, STORING, "node0");
    let name = after(WORKERS, "max_over_time(").split('[').next().unwrap();
    let await_cores = |cores: &str| {
        let line = format!("\n{name} {cores}.0\n");
        eventually(&line, || get(leader.metrics, "/metrics").contains(&line));
    };
    await_cores("0");
    let gates = "h q[0];\ncx q[0],q[1];\n".repeat(2_000);
    let text = format!("OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\n{gates}");
    std::fs::write(cluster.path("a.qasm"), text).unwrap();
    let mut submit = cluster.command(&["submit", "--time=1h", "--id=night"]);
    succeed(submit.arg(cluster.path("a.qasm")));
    await_cores("3");
    succeed(&mut cluster.command(&["stop", "night"]));
    await_cores("0");
}

#[test]
fn a_storing_pod_has_the_hosts_memory_for_its_mark() {
    assert!(STORING.contains("{name: memory, mountPath: /dev/shm}"));
    assert!(after(STORING, "- name: memory\n").contains("hostPath: {path: /dev/shm,"));
}
