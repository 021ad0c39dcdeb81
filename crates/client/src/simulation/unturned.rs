//! Stored jobs whose best cannot be written as it is: the library cannot turn it, or it is dearer than the input
//! or than a result that was fetched.

use std::sync::Arc;
use std::time::{Duration, Instant};

use regraft_check::Checker;
use regraft_circuit::{Cost, Coupling, Program, read_qasm};
use regraft_diff::{GateId, Placed, Rewrite, Selection, Step, fold_steps, root_id};
use regraft_job::announcement::{Announcement, FinalResult, WrittenBest};
use regraft_node::{Client, GroupSpec, Host};
use regraft_owner::regions::{BestReader, Freshness};
use regraft_report::StopReason;
use regraft_rules::{Library, RuleIx, sample};
use regraft_store::{Batch, Input, Record, Wire};

use super::{fetch, stand_in};
use crate::fetch::fetch_circuit;
use crate::reported::Reported;
use crate::resources::Resources;
use crate::round_follower::KnownRoots;
use crate::subject::Subject;
use crate::track::Following;
use crate::{JobFiles, Standing};

async fn save_program(
    host: &Host,
    job: &str,
    (library, program): (&Library, &Program),
    coupling: Option<&Coupling>,
) -> (Client, GroupSpec) {
    stand_in::serve(host);
    let (client, mut frame) = (host.client(), Vec::new());
    program.frame.encode(&mut frame);
    let input = Input {
        library,
        circuit: &program.circuit,
        frame: &frame,
        coupling,
    };
    let (id, batches) = input.pack([0; 16]);
    let spec = client.found(job, "a.qasm", id).await.unwrap();
    client.save_input(&spec, batches).await.unwrap();
    (client, spec)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_best_against_the_inputs_direction_is_turned_by_clifford_gates_or_else_is_stale() {
    let gain = "cx 0 1; rz(a) 1; cx 0 1; cx 0 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0\n";
    let turn = "cx 0 1 -> h 0; h 1; cx 1 0; h 0; h 1\n";
    let with_t = "cx 0 1 -> rz(pi/4) 0; rz(-pi/4) 0; h 0; h 1; cx 1 0; h 0; h 1\n";
    for (turn, expected) in [(turn, (2, false)), (with_t, (4, true)), ("", (4, true))] {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let library = sample::library(&format!("{gain}{turn}"));
        let cx = "cx q[0],q[1];";
        let text = format!("OPENQASM 2.0; qreg q[2]; {cx} rz(0.3) q[1]; {cx} {cx} {cx}");
        let program = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let pairs = Coupling::of_circuit(&program.circuit);
        let (client, spec) = save_program(&host, "job", (&library, &program), Some(&pairs)).await;

        let (rule, diff) = (RuleIx(0), root_id(&program.circuit, library.id()));
        let wins = fold_steps(&library, &program.circuit, &[Step { rule, anchor: 0 }]);
        let win = wins.unwrap().pop().unwrap();
        let cost = library.gate_set().cost_of(win.rewrite.after());
        let consumed = win.consumed.iter().map(|&index| GateId { diff, index });
        let placed = Placed::new(Arc::new(win.rewrite), consumed.collect(), Vec::new());
        let selection = Record::from(Selection::adding(None, vec![placed.id], cost));
        for batch in Batch::of_diffs(&[placed], |_| false) {
            client.save(&spec, batch).await.unwrap();
        }
        client.save(&spec, selection.into()).await.unwrap();

        let report = fetch(&client, "job", folder.path(), false).await.unwrap();
        let fetched = &report.circuits[0];
        assert_eq!((fetched.after.two_qubit, fetched.stale), expected);
        let mut reader = BestReader::new(&client, &spec, Duration::from_secs(60));
        reader.survey().await;
        let exported = fetch_circuit(&client, &reader, None, (folder.path(), "b.qasm")).await;
        assert_eq!(exported.unwrap().0.freshness().is_stale(), expected.1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_jobs_result_is_no_dearer_than_its_input() {
    let rules = "regraft-rules 1\ngate rz cost 0\ngate sx cost 1\ngate x cost 1\ngate cx cost 10\n\
        gate cz cost 10\ndefine h = rz(pi/2) 0; sx 0; rz(pi/2) 0\ncx 0 1; cx 0 1 -> nothing\n";
    let (library, _) = Library::parse(rules).unwrap().completed().unwrap();
    let library = library.with_lemmas();
    let text = b"OPENQASM 2.0; qreg q[2]; cz q[0],q[1];";
    let program = read_qasm(text, library.gate_set()).unwrap();
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (job, input) = ("2026-01-02T030405-ab12", folder.path().join("a.qasm"));
    std::fs::write(&input, text).unwrap();
    let (client, _) = save_program(&host, job, (&library, &program), None).await;
    let files = JobFiles {
        inputs: vec![input],
        coupling: None,
    };
    let (standing, out) = (
        Arc::new(Standing::new(Instant::now())),
        folder.path().join("out"),
    );
    let report = standing.fetch(&client, job, &files, (&out, false)).await;
    assert_eq!(report.unwrap().circuits[0].after.two_qubit, 10);
}

/// The diff that cancels the `pair` of that number in `program`, by the first rule of `library`.
fn cancellation(library: &Library, program: &Program, pair: u32) -> Placed {
    let (rule, diff) = (RuleIx(0), root_id(&program.circuit, library.id()));
    let [before, after] = library.rules()[0].instance(&[]);
    let rewrite = Rewrite::new(before, after, vec![Step { rule, anchor: 0 }]).unwrap();
    let consumed = [2 * pair, 2 * pair + 1].map(|index| GateId { diff, index });
    Placed::new(rewrite.into(), consumed.into(), Vec::new())
}

/// Saves these `diffs` and their selection, which has this `cost`.
async fn choose(client: &Client, spec: &GroupSpec, diffs: &[Placed], cost: Cost) -> WrittenBest {
    let selection = Selection::adding(None, diffs.iter().map(|it| it.id).collect(), cost);
    let selections = vec![(spec.id, selection.rank())];
    for batch in Batch::of_diffs(diffs, |_| false) {
        client.save(spec, batch).await.unwrap();
    }
    client
        .save(spec, Record::from(selection).into())
        .await
        .unwrap();
    let (name, round) = ("a.qasm".into(), None);
    WrittenBest {
        name,
        round,
        selections,
        cost,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fetch_that_hears_of_another_final_result_after_its_read_is_not_fresh() {
    let (host, library) = (Host::in_process(), sample::library("h 0; h 0 -> nothing\n"));
    let text = format!("OPENQASM 2.0; qreg q[1]; {}", "h q[0];".repeat(4));
    let program = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
    let (client, spec) = save_program(&host, "job", (&library, &program), None).await;
    let diffs = [0, 1].map(|pair| cancellation(&library, &program, pair));
    choose(&client, &spec, &diffs[..1], Cost::new(0, 2)).await;
    let mut reader = BestReader::new(&client, &spec, Duration::MAX);
    let (read, (lineage, _)) = (reader.read().await, reader.surveyed());

    // The fetch of another circuit of its job reads the catalogue meanwhile.
    let best = choose(&client, &spec, &diffs, Cost::ZERO).await;
    let (home, fetched) = (spec.id, None);
    let result = FinalResult {
        home,
        best,
        fetched,
    };
    for note in [
        Announcement::Ended(vec![home]),
        Announcement::Final(vec![result]),
    ] {
        client
            .announce("job", note.to_bytes().into())
            .await
            .unwrap();
    }

    let (folder, name) = (tempfile::tempdir().unwrap(), String::from("a.qasm"));
    let resources = Arc::new(Resources::new(folder.path(), 1, 1, false, true).unwrap());
    let checker = Arc::new(Checker::new(library));
    let subject = Subject::new(name.clone(), program, checker, None, &resources).unwrap();
    subject.whole().spec.get_or_init(|| spec.clone());
    let following = Following {
        client: client.clone(),
        subject: subject.into(),
        standing: Standing::new(Instant::now()).into(),
        resources,
        ticket: Arc::default(),
        sources: Arc::default(),
    };
    let known = KnownRoots::new();
    let attained = following.attain((&spec, &lineage.rounds), &read, &known);
    attained.await.unwrap();
    let (reported, mut pair) = (
        Reported::of(&client, "job"),
        following.subject.stage().unwrap(),
    );
    let kept = reported.keep_to((&following, name), (lineage, &read), &mut pair);
    assert!(kept.await.unwrap_err().to_string().contains("has ended"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the result is stale after 10ms")]
async fn known_issue_a_job_with_no_time_to_go_back_to_a_fetched_result_ends_stale() {
    let (host, library) = (
        Host::in_process(),
        sample::library("cx 0 1; cx 0 1 -> nothing\n"),
    );
    let text = b"OPENQASM 2.0; qreg q[2]; cx q[0],q[1]; cx q[0],q[1];";
    let program = read_qasm(text, library.gate_set()).unwrap();
    let (client, spec) = save_program(&host, "job", (&library, &program), None).await;

    let diffs = [cancellation(&library, &program, 0)];
    let fetched = choose(&client, &spec, &diffs, Cost::ZERO).await;
    let (name, note) = (fetched.name.clone(), Announcement::Written(fetched));
    client
        .announce("job", note.to_bytes().into())
        .await
        .unwrap();
    client.read_catalogue().await.unwrap();

    let folder = tempfile::tempdir().unwrap();
    let resources = Arc::new(Resources::new(folder.path(), 1, 1, false, true).unwrap());
    let checker = Arc::new(Checker::new(library));
    let reported = Reported::of(&client, "job");
    for (patience, is_slow) in [
        (Duration::from_secs(60), false),
        (Duration::from_millis(10), true),
    ] {
        let subject = Subject::new(
            name.clone(),
            program.clone(),
            checker.clone(),
            None,
            &resources,
        )
        .unwrap();
        let pair = subject.stage().unwrap();
        // A taken core stands for the work on a large circuit.
        let _core = is_slow.then_some(resources.core().await);
        let pair = reported
            .cheapest(&subject, pair, &resources, patience)
            .await;
        let mut report = subject.report(
            pair.figures.clone(),
            None,
            StopReason::Deadline,
            Freshness::UNSHARED,
        );
        reported.hold_against(&mut report);
        assert!(!report.stale, "the result is stale after {patience:?}");
    }
}
