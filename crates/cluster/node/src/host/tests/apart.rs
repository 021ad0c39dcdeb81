//! Control does not wait for a node's other work.

use std::sync::mpsc;

use tokio::runtime::{Builder, Runtime};

use super::*;
use crate::Startup;

fn runtime(threads: usize) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    (builder.worker_threads(threads).enable_all().build()).unwrap()
}

#[test]
fn control_commits_and_answers_while_no_other_task_of_any_node_gets_a_turn() {
    let (dir, control, data, caller) = (
        tempfile::tempdir().unwrap(),
        runtime(2),
        runtime(1),
        runtime(1),
    );
    let cluster = cluster_of(3, dir.path());
    let start = |member: &Member| {
        let (_within, folder) = (data.enter(), dir.path().join(member.name.as_str()));
        let startup = Startup {
            member: member.clone(),
            threads: 0,
            import: None,
        };
        Host::start_with_control_on(Some(control.handle().clone()), &cluster, &folder, startup)
    };
    let hosts = Vec::from_iter(cluster.members().iter().map(|it| start(it).unwrap()));
    let client = caller.block_on(async {
        until(|| hosts.iter().all(Host::has_joined)).await;
        let client = Client::connect(&cluster).unwrap();
        found(&client, GroupId([1; 16]), Purpose::Bare).await;
        client
    });

    let ((release, released), (block, blocked)) = (mpsc::channel::<()>(), mpsc::channel());
    data.spawn(async move { (block.send(()), released.recv()) });
    blocked.recv().unwrap();
    let deletion = async {
        // Its connections are new too.
        let newcomer = Client::connect(&cluster).unwrap();
        let (job, _) = newcomer.control().job("job").await.unwrap();
        let delete = vec![regraft_control::Command::Delete(job.into())];
        newcomer.control().propose(delete).await.unwrap();
        client.control().jobs().await.unwrap()
    };
    let jobs = caller.block_on(async { timeout(Duration::from_secs(30), deletion).await });
    drop(release);
    hosts.iter().for_each(Host::shut_down);
    assert!(jobs.expect("control answers").is_empty());
}
