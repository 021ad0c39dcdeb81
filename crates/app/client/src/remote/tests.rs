//! A cluster that lies gets nothing into the output folder.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use regraft_circuit::Cost;
use regraft_control::{CircuitId, Command, Ending, Fence};
use regraft_job::stored::{FileGroup, ResultManifest};
use regraft_node::Host;
use regraft_owner::{CouplingChoice, Limit, Recipe};
use regraft_report::{Part, Report, Unchanged};

use super::control::propose;
use super::{Batch, JobFiles, fetch, submit};
use crate::{Options, Standing};

/// Three cx that are two, if the second may join the outer qubits.
const CHAIN: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[3];\ncx q[0],q[1]; cx q[1],q[2]; cx q[0],q[1];\n";

struct Files {
    circuit: Vec<u8>,
    proof: Vec<u8>,
    part: Part,
}

fn standing() -> Arc<Standing> {
    Arc::new(Standing::new(Instant::now()))
}

fn recipe(coupling: CouplingChoice) -> Recipe {
    Recipe {
        coupling,
        ..Recipe::default()
    }
}

/// A true result of `input`, on any pairs.
async fn optimized(input: &Path) -> Files {
    let out = input.with_file_name("true");
    let options = Options {
        inputs: vec![input.into()],
        out: out.clone(),
        recipe: recipe(CouplingChoice::All),
        limit: Limit::Tries(50_000),
        threads: 1,
        from: None,
        rewrites: None,
        force: false,
    };
    let circuit = crate::optimize(options, standing())
        .await
        .unwrap()
        .circuits
        .remove(0);
    assert_eq!(circuit.after.two_qubit, 2);
    let (workers, timeline, warnings) = Default::default();
    let part = Part {
        circuit,
        workers,
        timeline,
        warnings,
    };
    let [circuit, proof] = ["a.qasm", "a.proof"].map(|it| fs::read(out.join(it)).unwrap());
    Files {
        circuit,
        proof,
        part,
    }
}

/// Fetches a job on these `pairs`, whose owner has stored a true result as `forge` leaves it.
async fn fetched(pairs: CouplingChoice, forge: fn(&mut Files)) -> Report {
    let (folder, host) = (tempfile::tempdir().unwrap(), Host::in_process());
    let (input, out, client) = (
        folder.path().join("a.qasm"),
        folder.path().join("out"),
        host.client(),
    );
    fs::write(&input, CHAIN).unwrap();
    let mut files = optimized(&input).await;
    forge(&mut files);
    let batch = Batch {
        inputs: vec![input],
        recipe: recipe(pairs),
        time: Duration::from_secs(600),
        from: None,
        terms: Default::default(),
    };
    let id = submit(&client, batch, standing()).await.unwrap().id;
    let (job, state) = client.control().job(&id).await.unwrap();
    let stored = state.circuits[0].input.unwrap().files;
    let mut writer = FileGroup::locate(&client, stored.group)
        .await
        .unwrap()
        .writer();
    let manifest = ResultManifest {
        input: stored.manifest,
        circuit: writer.add(&files.circuit).await.unwrap(),
        proof: writer.add(&files.proof).await.unwrap(),
        report: writer.add(&files.part.to_json()).await.unwrap(),
        attachments: Default::default(),
    };
    let ending = Ending::Final(Cost::ZERO, writer.result(0, &manifest, Cost::ZERO, true));
    writer.save().await.unwrap();
    let circuit = CircuitId { job, place: 0 };
    // Control may give it an owner at any moment.
    for epoch in 1..=2 {
        let _ = propose(
            &client,
            Command::Finish(Fence { circuit, epoch }, ending.clone()),
        )
        .await;
    }
    let report = fetch(
        &client,
        &id,
        &JobFiles::default(),
        (&out, false),
        standing(),
    )
    .await
    .unwrap();
    host.shut_down();
    assert_eq!(
        out.read_dir().unwrap().count(),
        2 + 2 * report.circuits.len()
    );
    report
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_false_result_is_not_written() {
    fn unchanged(files: &mut Files) {
        files.part.circuit.unchanged = Some(Unchanged::LargerOrDeeper);
    }
    use CouplingChoice::{All, Input};
    let forgeries: [(_, fn(&mut Files), _); 8] = [
        (All, |it| it.circuit.extend(b"x q[0];\n"), "does not verify"),
        (All, |it| it.proof.truncate(60), "does not verify"),
        (All, |it| it.circuit.extend(b"}"), "cannot be verified"),
        (Input, |_| (), "does not keep to the pairs"),
        (Input, unchanged, "does not verify"),
        (
            Input,
            |it| (unchanged(it), it.part.circuit.proof.steps = 0).1,
            "does not keep to the pairs",
        ),
        (
            All,
            |it| (unchanged(it), it.part.circuit.proof.steps = 0).1,
            "is not the input",
        ),
        (
            All,
            |it| (unchanged(it), it.circuit.extend(b"x q[0];\n")).1,
            "does not verify",
        ),
    ];
    for (pairs, forge, cause) in forgeries {
        let report = fetched(pairs, forge).await;
        assert!(
            report.circuits.is_empty() && report.failures[0].error.contains(cause),
            "{report:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_counts_of_a_report_are_the_clients_own() {
    let report = fetched(CouplingChoice::All, |it| {
        (
            it.part.circuit.before.two_qubit,
            it.part.circuit.after.two_qubit,
        ) = (9, 0);
    });
    let totals = report.await.totals;
    assert_eq!((totals.two_qubit_before, totals.two_qubit_after), (3, 2));
}
