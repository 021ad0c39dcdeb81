//! What `status` advises about a refused folder. Following it loses nothing.

use super::*;

fn advice(cluster: &Cluster) -> String {
    strings(&cluster.status()["advice"]).join("\n")
}

fn start_to_be_refused(cluster: &Cluster, node: &str) {
    let mut command = cluster.node_command(node);
    let output = Node::spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped())).output();
    expect_failure(output, 2, "from another history");
}

/// Demands that `status` says to keep the folder of node4, and neither to start that as it is nor to delete a job.
#[track_caller]
fn expect_advice_to_readmit(cluster: &Cluster) -> String {
    let advice = advice(cluster);
    for right in ["folder of node4 was refused", "cluster recover --readmit"] {
        assert!(advice.contains(right), "{advice}");
    }
    for wrong in ["Start node4", "replace node4", "delete"] {
        assert!(!advice.contains(wrong), "{advice}");
    }
    advice
}

#[test]
fn a_job_that_only_a_refused_folder_holds_is_had_back_by_the_advice_of_status() {
    let cluster = Cluster::new(5);
    back_up(&cluster, "monday");
    up(&cluster);
    let group = cluster.create_pairs(2);
    let saved = group.save(&group.cancellations(0..2));
    expect_success(wait(&cluster, "1m"));
    expect_success(cluster.down());
    let mut running = Vec::from_iter(nodes(&cluster)[..4].iter().map(|node| {
        restore(&cluster, node, (&cluster, "monday"));
        cluster.run(node)
    }));
    eventually("status names the voter that is away", || {
        advice(&cluster).contains("Start node4 with")
    });
    start_to_be_refused(&cluster, "node4");
    assert!(expect_advice_to_readmit(&cluster).contains("no majority without node4"));

    succeed(&mut cluster.command(&["cluster", "recover", "--readmit"]));
    expect_advice_to_readmit(&cluster);
    let [control, aside] = ["data/control", "control"].map(|it| folder(&cluster, "node4", it));
    std::fs::rename(control, aside).unwrap();
    running.push(cluster.run("node4"));
    eventually("the job is listed", || jobs(&cluster).len() == 1);
    group.expect_contents(&group.replicas(), &saved);

    running.pop();
    let advice = advice(&cluster);
    assert!(!advice.contains("was refused, since"), "{advice}");
}

#[test]
fn status_advises_to_delete_no_job_whose_rest_may_be_in_another_folder() {
    let cluster = Cluster::new(5);
    back_up(&cluster, "monday");
    up(&cluster);
    let group = cluster.create_pairs(2);
    group.save(&group.cancellations(0..2));
    back_up(&cluster, "tuesday");
    let _restored = Vec::from_iter(nodes(&cluster)[..4].iter().map(|node| {
        restore(&cluster, node, (&cluster, "monday"));
        cluster.run(node)
    }));
    eventually("the others have heard of its group", || {
        start_to_be_refused(&cluster, "node4");
        (group.replicas().iter()).all(|node| group.folder(node).exists())
    });
    succeed(&mut cluster.command(&["cluster", "recover"]));
    eventually("status names the job", || {
        advice(&cluster).contains(&format!("job {}", group.field("job")))
    });
    assert!(expect_advice_to_readmit(&cluster).contains("Keep the job"));
}
