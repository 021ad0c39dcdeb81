//! A follower beside a store in memory.

use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures_util::FutureExt;
use regraft_check::Spill;
use regraft_circuit::Coupling;
use regraft_control::Purpose;
use regraft_diff::{GateId, Placed, Selection, Step, fold_steps, root_id};
use regraft_files::Staged;
use regraft_node::Host;
use regraft_report::StopReason;
use regraft_rules::{RuleIx, sample};
use regraft_runtime::time::Instant;
use regraft_store::{Batch, Input, Record};
use tokio::task::unconstrained;
use tokio::time::sleep;

use super::*;
use crate::carrying::take_batch;
use crate::track::{Period, Tracks};
use crate::{Buffers, Original, Target};

/// Long enough for a store in memory to answer, were it asked.
const A_WHILE: Duration = Duration::from_millis(300);

struct Scratch(Original, PathBuf);

impl Target for Scratch {
    fn original(&self) -> &Original {
        &self.0
    }

    fn circuit_path(&self) -> &Path {
        &self.1
    }

    fn proof_path(&self) -> &Path {
        &self.1
    }

    fn keep_up(&self, _: &Staged) {}
}

/// Four `cx`, of which the store has cancelled two.
async fn following(host: &Host, folder: &Path) -> Following {
    let gates = "cx q[0],q[1];".repeat(4);
    after_one_step((host, folder), "cx 0 1; cx 0 1 -> nothing", &gates).await
}

/// These `gates` on their own pairs, to whose first the store has applied the first of the `rules`.
async fn after_one_step(place: (&Host, &Path), rules: &str, gates: &str) -> Following {
    let (following, group, _) = yet_to_learn_its_group(place, rules, gates).await;
    following.checked.whole().spec.get_or_init(|| group);
    following
}

/// The same, with the group and the records that follow its root.
async fn yet_to_learn_its_group(
    (host, folder): (&Host, &Path),
    rules: &str,
    gates: &str,
) -> (Following, GroupSpec, Vec<Batch>) {
    let (client, library) = (host.client(), sample::library(rules));
    let text = format!("OPENQASM 2.0; qreg q[2]; {gates}");
    let program = regraft_qasm::read_qasm(text.as_bytes(), library.gate_set()).unwrap();
    let pairs = Coupling::of_circuit(&program.circuit);
    let input = Input {
        library: &library,
        circuit: &program.circuit,
        frame: &[],
        coupling: Some(&pairs),
    };
    let (id, batches) = input.pack([0; 16]);
    let group = client.found_unowned(("job", "a"), id, Purpose::Bare, 1);
    let group = group.await.unwrap();
    client.save_input(&group, batches).await.unwrap();
    let (rule, diff) = (RuleIx(0), root_id(&program.circuit, library.id()));
    let wins = fold_steps(&library, &program.circuit, &[Step { rule, anchor: 0 }]);
    let (win, gates) = (wins.unwrap().remove(0), library.gate_set());
    let cost = gates.cost_of(&program.circuit) - win.rewrite.gain(gates);
    let consumed = win.consumed.iter().map(|&index| GateId { diff, index });
    let placed = Placed::new(win.rewrite.into(), consumed.collect(), Vec::new());
    let selection = Selection::adding(None, vec![placed.id], cost);
    let batches = Batch::of_diffs(&[placed], |_| false).into_iter();
    let batches = Vec::from_iter(batches.chain([Record::from(selection).into()]));
    for batch in &batches {
        client.save(&group, batch.clone()).await.unwrap();
    }

    let original = Original::new(
        program,
        regraft_check::Checker::new(library).into(),
        Some(pairs.into()),
    );
    let buffers = Buffers {
        spill: Spill::new(1 << 20, tempfile::tempfile().unwrap()).into(),
        waiting_bytes: 1 << 20,
        keeps_steps: false,
    };
    let target = Arc::new(Scratch(original, folder.join("a")));
    let checked = CheckedCircuit::new("a".into(), target, &buffers);
    let following = Following::new(client, Capacity::new(2, 12), checked.into());
    (following, group, batches)
}

/// Begins a thousand of these, and leaves them as they are.
fn begin_many<F: Future>(mut future: impl FnMut() -> F) -> Vec<Pin<Box<F>>> {
    let mut all = Vec::from_iter((0..1_000).map(|_| Box::pin(future())));
    for future in &mut all {
        unconstrained(future).now_or_never();
    }
    all
}

async fn expect_a_look_to_wait_for(following: &Following, others: impl Sized) {
    let region = following.checked.whole();
    assert!(timeout(A_WHILE, following.look(&region)).await.is_err());
    drop(others);
    assert_eq!(following.look(&region).await.unwrap(), Vouched::ByAll);
    assert!(region.best().is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_look_waits_while_too_many_groups_are_being_asked() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let following = following(&host, folder.path()).await;
    let others = begin_many(|| following.capacity.ask(std::future::pending::<()>()));
    expect_a_look_to_wait_for(&following, others).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_waits_while_too_many_are_under_way() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let following = following(&host, folder.path()).await;
    let others = begin_many(|| following.capacity.fetch_page(std::future::pending::<()>()));
    expect_a_look_to_wait_for(&following, others).await;
}

/// Refuses the first diffs that it is asked about.
struct Fickle(AtomicU32);

impl Observer for Fickle {
    fn admit_diffs(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.0.fetch_add(1, Relaxed) > 0, "not now");
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_symptom_that_has_passed_is_forgotten() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let following = following(&host, folder.path()).await;
    let following = following.observed_by(Arc::new(Fickle(AtomicU32::new(0))));
    let period = |until| Period {
        until,
        settled_by: until,
        is_last: true,
    };
    let mut tracks = Tracks::start(&following, period(Instant::now()), A_WHILE);
    while following.checked.whole().best().is_none() {
        sleep(Duration::from_millis(10)).await;
    }
    tracks.settled(period(Instant::now())).await;
    assert_eq!(tracks.stop().await[0].symptom, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_gates_of_a_cut_circuit_are_kept_only_encoded() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let following = following(&host, folder.path()).await;
    let (checked, input) = (&following.checked, following.checked.original().circuit());
    let half = |gates: &[_]| {
        let (wires, gates) = (2, Vec::from(gates));
        Arc::new(Circuit { wires, gates })
    };
    let halves = |_: &[&Arc<Circuit>]| Vec::from_iter(input.gates.chunks(2).map(half));
    following.adopt((checked.line().next((0..1, &[None]), halves, checked)).unwrap());
    let is_put_away = async {
        while Arc::strong_count(&checked.original().circuit()) > 1 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), is_put_away).await.unwrap();
    assert_eq!(checked.original().circuit(), input);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_best_against_the_inputs_direction_is_turned_by_clifford_gates_or_else_is_forgone()
{
    let gain = "cx 0 1; rz(a) 1; cx 0 1; cx 0 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0\n";
    let turn = "cx 0 1 -> h 0; h 1; cx 1 0; h 0; h 1\n";
    let with_t = "cx 0 1 -> rz(pi/4) 0; rz(-pi/4) 0; h 0; h 1; cx 1 0; h 0; h 1\n";
    for (turn, expected) in [(turn, (2, false)), (with_t, (4, true)), ("", (4, true))] {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let (rules, cx) = (format!("{gain}{turn}"), "cx q[0],q[1];");
        let gates = format!("{cx} rz(0.3) q[1]; {cx} {cx} {cx}");
        let following = after_one_step((&host, folder.path()), &rules, &gates).await;
        let checked = &following.checked;
        following.adopt(checked.line().uncut());
        assert_eq!(
            following.look(&checked.whole()).await.unwrap(),
            Vouched::ByAll
        );
        assert_eq!(checked.appraise().unwrap().is_none(), expected.1);
        let after = checked.stage_last().unwrap().figures.after;
        assert_eq!((after.two_qubit, checked.warning().is_some()), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn carried_gain_that_is_counted_before_it_is_saved_is_not_reported_as_undone() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (rules, gates) = ("cx 0 1; cx 0 1 -> nothing", "cx q[0],q[1];".repeat(4));
    let (following, group, batches) =
        yet_to_learn_its_group((&host, folder.path()), rules, &gates).await;
    let checked = &following.checked;
    following.note_carried(2);
    for batch in batches {
        take_batch(checked, &checked.whole(), batch).unwrap();
    }
    following.count(&[checked.whole()], Duration::ZERO).await;
    checked.whole().spec.get_or_init(|| group);
    following.adopt(checked.line().uncut());

    let figures = checked.stage_last().unwrap().figures;
    let mut report = checked.report(figures, None, StopReason::Deadline, false);
    following.settle(&mut report);
    let counts = (report.carried, report.gain.saved, report.gain.undone);
    assert_eq!(counts, (2, 0, 0));
}
