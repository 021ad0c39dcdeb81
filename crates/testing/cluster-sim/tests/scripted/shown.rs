//! Nobody is shown a worse best in silence, and a final result is no worse than anything that was shown.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use regraft_client::remote::{self, JobTerms, Named};
use regraft_client::{JobFiles, Options};
use regraft_control::{Ending, Purpose};
use regraft_job::stored::{FileGroup, Notes, ResultManifest};
use regraft_owner::{CouplingChoice, Limit, MaxDepth, Recipe};
use regraft_qasm::Frame;
use regraft_report::Report;
use regraft_runtime::time::Instant;
use regraft_store::{Batch, GroupId, Input};
use tokio::time::{sleep, sleep_until};

use crate::pairs::{GATES, begin, cancel, circuit, end, expect_reported};
use crate::script::{JOB, Script, run, seconds, standing};

const PATIENCE: Duration = Duration::from_secs(20);
const OTHER: &str = "other";
const HEADER: &str = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3];\n";

async fn fetch(script: &Script, job: &str, files: JobFiles, force: bool) -> Result<Report> {
    let out = script.path("out");
    remote::fetch(&script.client, job, &files, (&out, force), standing()).await
}

async fn files_of(script: &Script) -> Result<FileGroup> {
    let input = script.until(|it| it.input.is_some()).await.input.unwrap();
    Ok(FileGroup::locate(&script.client, input.files.group).await?)
}

/// Has another job cancel all gates of the circuit of [`begin`].
async fn exhaust_elsewhere(script: Script) -> Result<Script> {
    let script = script.with_circuit(circuit(GATES));
    (script.submit_as(OTHER, None, Recipe::default(), 5.0)).await?;
    let job = remote::wait(&script.client, OTHER, &standing()).await?;
    assert_eq!(job.two_qubit, 0);
    Ok(script)
}

/// Kills the owner once it has reported some gain, and returns that best.
async fn orphan(script: &Script) -> Result<i64> {
    let reported = script.gained().await.cost().unwrap();
    script.kill(script.owner().await?);
    sleep(seconds(0.02)).await;
    Ok(reported.two_qubit)
}

/// Has four gates removed and reported, and cuts off the owner and all replicas that have the last two.
async fn hide_half_of_the_gain(script: &Script, group: GroupId) -> Result<()> {
    let (mut far, owner) = (script.replicas(group).await?, script.owner().await?);
    let leader = script.leader().await?;
    far.sort_by_key(|&it| (it != owner, it == leader));
    let near = far.split_off(3);
    cancel(script, group, &[0]).await?;
    expect_reported(script, GATES as i64 - 2, PATIENCE).await;
    script.part(&near);
    cancel(script, group, &[2]).await?;
    expect_reported(script, GATES as i64 - 4, PATIENCE).await;
    far.extend((!far.contains(&owner)).then_some(owner));
    script.part(&far);
    sleep(seconds(0.02)).await;
    Ok(())
}

#[test]
fn a_stand_in_records_what_it_shows() {
    run(0, 7, async |script| {
        let (script, groups) = begin(script, 1, 100.0).await?;
        let (files, owner) = (files_of(&script).await?, script.owner().await?);
        cancel(&script, groups[0], &[0, 2]).await?;
        while (script.best(&script.client.locate(groups[0]).await?).await?)
            .rank
            .is_none()
        {
            sleep(seconds(0.01)).await;
        }
        cancel(&script, groups[0], &[4]).await?;
        sleep(seconds(0.2)).await;
        script.kill(owner);
        let shown = script.fetch_now("out").await?.circuits[0].after.cost();
        let copy = Notes::from_iter(files.notes().await?).circuits[&0].best;
        assert_eq!(shown.two_qubit, GATES as i64 - 6);
        assert_eq!(copy.map(|it| it.cost), Some(shown));
        Ok(())
    });
}

#[test]
fn a_copy_that_its_owner_has_never_heard_of_becomes_the_final_result() {
    run(0, 5, async |script| {
        let script = exhaust_elsewhere(script).await?;
        let other = script
            .client
            .control()
            .job(OTHER)
            .await?
            .1
            .circuits
            .remove(0);
        let Some(Ending::Final(cost, stored)) = other.ending else {
            panic!("{other:?}");
        };
        let (script, _) = begin(script, 1, 100.0).await?;
        let from = FileGroup::locate(&script.client, stored.group).await?;
        let result = from.result(stored.manifest).await?;
        let mut writer = files_of(&script).await?.writer();
        let input = script.until(|_| true).await.input.unwrap();
        let copy = ResultManifest {
            input: input.files.manifest,
            circuit: writer.add(&from.read(&result.circuit).await?).await?,
            proof: writer.add(&from.read(&result.proof).await?).await?,
            report: writer.add(&from.read(&result.report).await?).await?,
            attachments: Default::default(),
        };
        writer.result(0, &copy, cost, false);
        writer.save().await?;
        let shown = script.fetch_now("out").await?.circuits[0].after.two_qubit;
        assert_eq!((shown, end(&script).await?), (0, (0, false)));
        Ok(())
    });
}

#[test]
fn a_fetch_that_cannot_reach_the_reported_best_says_so() {
    run(0, 9, async |script| {
        let (script, groups) = begin(script, 1, 200.0).await?;
        hide_half_of_the_gain(&script, groups[0]).await?;
        let result = script.fetch_now("out").await?.circuits.remove(0);
        assert_eq!(result.after.two_qubit, GATES as i64 - 2);
        let fault = result.fault.context("it has no fault")?;
        assert!(fault.contains("38 two-qubit gates, and 36 were"), "{fault}");

        let (input, out) = (script.path("a.qasm"), script.path("exported"));
        fs::create_dir(&out)?;
        let exported = remote::export(&script.client, Named::Cut(JOB.into(), 0), &input, &out);
        assert!(exported.await?.shortfall.is_some());
        Ok(())
    });
}

#[test]
fn a_fetch_waits_for_the_reported_best() {
    run(0, 9, async |script| {
        let (mut script, groups) = begin(script, 1, 200.0).await?;
        hide_half_of_the_gain(&script, groups[0]).await?;
        // Its owner has been replaced, and answers at once.
        sleep(seconds(15.0)).await;
        script.client = script.client.with_patience(seconds(60.0));
        let heal = async {
            sleep(seconds(12.0)).await;
            script.part(&[]);
        };
        let result = tokio::join!(script.fetch_now("out"), heal)
            .0?
            .circuits
            .remove(0);
        assert_eq!(
            (result.after.two_qubit, result.fault),
            (GATES as i64 - 4, None)
        );
        Ok(())
    });
}

#[test]
fn a_step_back_replaces_no_cheaper_file_even_by_force() {
    run(0, 9, async |script| {
        let script = exhaust_elsewhere(script).await?;
        fetch(&script, OTHER, JobFiles::default(), false).await?;
        let cheaper = fs::read(script.path("out/a.qasm"))?;
        let (script, groups) = begin(script, 1, 200.0).await?;
        hide_half_of_the_gain(&script, groups[0]).await?;
        let report = fetch(&script, JOB, JobFiles::default(), true).await?;
        assert!(report.circuits[0].kept);
        assert_eq!(fs::read(script.path("out/a.qasm"))?, cheaper);
        Ok(())
    });
}

#[test]
fn optimize_says_that_it_falls_short_of_the_reported_best() {
    run(0, 9, async |script| {
        let script = script.with_circuit(circuit(GATES));
        script.set_paused(&[script.nodes], true);
        let strike = async {
            let group = crate::pairs::in_round(&script, 1).await[0];
            hide_half_of_the_gain(&script, group).await
        };
        let (mut report, ()) = tokio::try_join!(script.optimize(40.0, 1), strike)?;
        let result = report.circuits.remove(0);
        assert!(result.stale && result.after.two_qubit > GATES as i64 - 4);
        let fault = result.fault.context("it has no fault")?;
        assert!(fault.contains("and 36 were reported"), "{fault}");
        Ok(())
    });
}

/// The owner and most holders of the files are cut off after so many gates are `reported` gone, and before two more
/// go. `optimize` must leave `written` ones.
fn write_unrecorded(max_depth: MaxDepth, reported: u32, written: i64) {
    run(0, 15, async move |script| {
        let script = script.with_circuit(circuit(GATES));
        script.set_paused(&[script.nodes], true);
        let began = Instant::now();
        let strike = async {
            let group = crate::pairs::in_round(&script, 1).await[0];
            cancel(&script, group, &[0][..reported as usize / 2]).await?;
            expect_reported(&script, GATES as i64 - i64::from(reported), PATIENCE).await;
            let region = script.replicas(group).await?;
            let mut away = script.replicas(files_of(&script).await?.id()).await?;
            away.sort_by_key(|it| region.contains(it));
            away.truncate(3);
            away.push(script.owner().await?);
            sleep_until(began + seconds(34.0)).await;
            script.part(&away);
            sleep(seconds(0.02)).await;
            cancel(&script, group, &[2]).await
        };
        let recipe = Recipe {
            regions: Some(1),
            max_depth,
            coupling: CouplingChoice::All,
            ..Recipe::default()
        };
        let optimize = script.optimize_by(standing(), recipe, 40.0);
        let result = tokio::try_join!(optimize, strike)?.0.circuits.remove(0);
        assert_eq!((result.after.two_qubit, result.stale), (written, true));
        script.part(&[]);
        let last = script.fetch().await?.circuits.remove(0);
        assert_eq!(last.after.two_qubit, GATES as i64 - i64::from(reported) - 2);
        Ok(())
    });
}

#[test]
fn a_stand_in_that_cannot_record_its_result_gives_the_recorded_one() {
    let bounded = MaxDepth::SAME;
    write_unrecorded(bounded, 0, GATES as i64);
    write_unrecorded(bounded, 2, GATES as i64 - 2);
}

#[test]
fn it_keeps_gain_that_no_final_result_can_lack() {
    write_unrecorded(MaxDepth::Unbounded, 0, GATES as i64 - 2);
}

#[test]
fn an_input_that_is_rewritten_after_it_was_sent_changes_no_result() {
    run(0, 5, async |script| {
        let script = exhaust_elsewhere(script).await?;
        fetch(&script, OTHER, JobFiles::default(), false).await?;
        let input = script.path("a.qasm");
        let short = fs::read_to_string(&input)?;
        fs::write(&input, short.clone() + "h q; t q; cx q[0],q[1];\n")?;
        script.set_paused(&[script.nodes], true);
        let options = Options {
            inputs: vec![input.clone()],
            out: script.path("next"),
            recipe: Recipe::default(),
            limit: Limit::Time(seconds(3.0)),
            threads: 2,
            from: Some(script.path("out")),
            rewrites: None,
            force: false,
        };
        let terms = JobTerms {
            id: Some(JOB.into()),
            ..JobTerms::default()
        };
        let strike = async {
            crate::pairs::in_round(&script, 1).await;
            fs::write(&input, &short)?;
            script.set_paused(&[script.owner().await?], true);
            anyhow::Ok(())
        };
        let optimize = remote::optimize(&script.client, (options, terms), standing());
        let (written, ()) = tokio::try_join!(optimize, strike)?;
        script.set_paused(&Vec::from_iter(0..=script.nodes), false);
        let fetched = script.fetch().await?;
        let last = fetched.circuits.first().context("it cannot be fetched")?;
        assert_eq!((last.after.two_qubit, last.stale), (1, false));
        let first = written.circuits.first().context("it is not written")?;
        assert_eq!(first.before.two_qubit, GATES as i64 + 1);
        Ok(())
    });
}

#[test]
fn the_copy_of_a_deposed_owner_is_in_doubt() {
    run(0, 5, async |script| {
        let (script, groups) = begin(script, 1, 200.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        expect_reported(&script, GATES as i64 - 2, PATIENCE).await;
        script.fetch_now("first").await?;
        let owner = script.owner().await?;
        let mut few = vec![owner, (owner + 1) % script.nodes];
        script.part(&few);
        sleep(seconds(20.0)).await;
        cancel(&script, groups[0], &[2]).await?;
        expect_reported(&script, GATES as i64 - 4, PATIENCE).await;
        script.fetch_now("out").await?;
        let cheaper = fs::read(script.path("out/a.qasm"))?;

        few.push(script.nodes + 1);
        script.part(&few);
        sleep(seconds(0.02)).await;
        let script = script.reconnected()?;
        let result = script.fetch_now("old").await?.circuits.remove(0);
        assert_eq!(result.after.two_qubit, GATES as i64 - 2);
        let fault = result.fault.context("it has no fault")?;
        assert!(fault.contains("a better one may have been"), "{fault}");
        fetch(&script, JOB, JobFiles::default(), true).await?;
        assert_eq!(fs::read(script.path("out/a.qasm"))?, cheaper);
        Ok(())
    });
}

/// The client of [`begin`].
fn client_of(script: &Script) -> usize {
    script.nodes + 1
}

#[test]
fn a_deposed_owner_is_in_doubt_though_it_has_most_holders_of_the_files() {
    run(0, 9, async |script| {
        let (script, groups) = begin(script, 1, 400.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        expect_reported(&script, GATES as i64 - 2, PATIENCE).await;
        let (owner, region) = (script.owner().await?, script.replicas(groups[0]).await?);
        let mut few = script.replicas(files_of(&script).await?.id()).await?;
        few.sort_by_key(|it| (*it != owner, region.contains(it)));
        few.truncate(3);
        few.extend((!few.contains(&owner)).then_some(owner));
        script.part(&few);
        sleep(seconds(60.0)).await;
        cancel(&script, groups[0], &[2]).await?;
        expect_reported(&script, GATES as i64 - 4, PATIENCE).await;

        few.push(client_of(&script));
        script.part(&few);
        sleep(seconds(0.02)).await;
        let script = script.reconnected()?;
        let result = script.fetch_now("old").await?.circuits.remove(0);
        assert_eq!(result.after.two_qubit, GATES as i64 - 2);
        let fault = result.fault.context("it has no fault")?;
        assert!(fault.contains("a better one may have been"), "{fault}");
        Ok(())
    });
}

#[test]
fn without_control_a_fetch_passes_if_the_owner_and_every_holder_of_the_files_answer() {
    run(0, 9, async |script| {
        let (script, groups) = begin(script, 1, 400.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        expect_reported(&script, GATES as i64 - 2, PATIENCE).await;
        let owner = script.owner().await?;
        let mut near = script.replicas(files_of(&script).await?.id()).await?;
        near.sort_by_key(|&it| it != owner);
        near.truncate(3);
        near.extend((!near.contains(&owner)).then_some(owner));
        let far = Vec::from_iter((0..script.nodes).filter(|it| !near.contains(it)));
        // No node has a majority of the voters, and the client reaches them all.
        script.cut(&near, &far);
        for at in 1..far.len() {
            script.cut(&far[..at], &far[at..=at]);
        }
        sleep(seconds(10.0)).await;
        assert!(remote::job(&script.client, JOB).await.is_err());
        let result = script.fetch_now("out").await?.circuits.remove(0);
        assert_eq!(
            (result.after.two_qubit, result.stale, result.fault),
            (GATES as i64 - 2, true, None)
        );
        Ok(())
    });
}

#[test]
fn a_copy_that_absent_holders_may_have_is_not_missed_in_silence() {
    // Before the group of files has a successor, and after that.
    for wait_s in [0.0, 60.0] {
        run(0, 7, async move |script| {
            let (script, groups) = begin(script, 1, 400.0).await?;
            let (owner, region) = (script.owner().await?, script.replicas(groups[0]).await?);
            let mut few = script.replicas(files_of(&script).await?.id()).await?;
            few.retain(|it| *it != owner && region.contains(it));
            let few = few.get(..3).context("too few hold both")?;
            let spec = script.client.locate(groups[0]).await?;
            let diff = [crate::pairs::cancellation(&script, groups[0], 0).await?];
            script.part(&[few, &[client_of(&script)]].concat());
            sleep(seconds(0.02)).await;
            // Each side has a client of its own, or what one had sent into the cut would arrive when that heals.
            let script = script.reconnected()?;
            for batch in Batch::of_diffs(&diff, |_| false) {
                script.client.save(&spec, batch).await?;
            }
            sleep(seconds(8.0)).await;
            let first = script.fetch_now("out").await?.circuits.remove(0);
            assert_eq!(first.after.two_qubit, GATES as i64 - 2);
            let cheaper = fs::read(script.path("out/a.qasm"))?;

            let script = script.reconnected()?;
            script.part(few);
            sleep(seconds(0.02 + wait_s)).await;
            let second = script.fetch_now("later").await?.circuits.remove(0);
            let found = (second.after.two_qubit, second.fault.is_some());
            assert_eq!(found, (GATES as i64, true), "after {wait_s} s");
            fetch(&script, JOB, JobFiles::default(), true).await?;
            assert_eq!(fs::read(script.path("out/a.qasm"))?, cheaper);

            script.part(&[]);
            sleep(seconds(60.0)).await;
            let last = script.fetch_now("healed").await?.circuits.remove(0);
            assert_eq!((last.after.two_qubit, last.fault), (GATES as i64 - 2, None));
            Ok(())
        });
    }
}

#[test]
fn an_export_of_a_bare_group_is_held_to_what_a_fresh_read_has_shown() {
    run(0, 9, async |script| {
        let (client, mut frame) = (&script.client, Vec::new());
        Frame::plain(2).encode(&mut frame);
        let input = Input {
            library: regraft_job::builtin::checker().library(),
            circuit: &circuit(GATES),
            frame: &frame,
            coupling: None,
        };
        let (id, batches) = input.pack([0; 16]);
        let group = (client.found_unowned(("bare", "a"), id, Purpose::Bare, 1)).await?;
        client.save_input(&group, batches).await?;
        let export = async |folder| {
            let (named, out) = (Named::Group(group.clone()), script.path(folder));
            fs::create_dir(&out)?;
            remote::export(client, named, &script.path("a.qasm"), &out).await
        };
        let (mut far, leader) = (script.replicas(id).await?, script.leader().await?);
        far.sort_by_key(|&it| it == leader);
        script.part(&far.split_off(3));
        sleep(seconds(0.02)).await;
        cancel(&script, id, &[0]).await?;
        while (script.best(&group).await?).is_stale {
            sleep(seconds(0.1)).await;
        }
        assert_eq!(export("whole").await?.shortfall, None);

        script.part(&far);
        sleep(seconds(0.02)).await;
        let exported = export("short").await?;
        assert_eq!(exported.reading.cost.unwrap().two_qubit, GATES as i64);
        let shortfall = exported.shortfall.context("it passes")?;
        assert!(shortfall.contains("38 two-qubit gates"), "{shortfall}");

        // The client joins the two that lack the gain, where there is no control.
        let holders = script.replicas(id).await?.into_iter();
        let near = holders.filter(|it| !far.contains(it));
        script.part(&Vec::from_iter(near.chain([script.nodes + 1])));
        sleep(seconds(0.02)).await;
        let exported = export("alone").await?;
        assert_eq!(exported.reading.cost.unwrap().two_qubit, GATES as i64);
        let shortfall = exported.shortfall.context("it passes without control")?;
        assert!(shortfall.contains("control does not answer"), "{shortfall}");
        Ok(())
    });
}

/// Submits a circuit that has this `text`, and may have gates on any pair.
async fn submit(script: &Script, text: &str) -> Result<()> {
    fs::write(script.path("a.qasm"), text)?;
    let batch = remote::Batch {
        inputs: vec![script.path("a.qasm")],
        recipe: Recipe {
            coupling: CouplingChoice::All,
            ..Recipe::default()
        },
        time: seconds(200.0),
        from: None,
        terms: JobTerms {
            id: Some(JOB.into()),
            ..JobTerms::default()
        },
    };
    remote::submit(&script.client, batch, standing())
        .await
        .map(drop)
}

/// On a line of three qubits. Its best has a gate between the ends.
fn bridges() -> String {
    let bridge = "cx q[0],q[1]; cx q[1],q[2]; cx q[0],q[1]; cx q[1],q[2]; h q; t q;\n";
    HEADER.to_owned() + &bridge.repeat(30)
}

#[test]
fn a_stand_in_is_checked_against_the_users_pairs() {
    run(0, 7, async |script| {
        submit(&script, &bridges()).await?;
        orphan(&script).await?;
        let files = JobFiles {
            inputs: vec![script.path("a.qasm")],
            coupling: Some(CouplingChoice::Input),
        };
        let report = fetch(&script, JOB, files, false).await?;
        let failure = report.failures.first().context("it is written")?;
        assert!(failure.error.contains("--coupling"), "{}", failure.error);
        assert!(!script.path("out/a.qasm").exists());
        Ok(())
    });
}

#[test]
fn a_stand_in_is_not_made_of_another_input() {
    run(0, 7, async |script| {
        submit(&script, &bridges()).await?;
        script.gained().await;
        fetch(&script, JOB, JobFiles::default(), false).await?;
        let fetched = fs::read(script.path("out/a.qasm"))?;
        fs::write(script.path("a.qasm"), HEADER.to_owned() + "cx q[0],q[1];")?;
        orphan(&script).await?;
        let files = JobFiles {
            inputs: vec![script.path("a.qasm")],
            coupling: None,
        };
        assert_eq!(fetch(&script, JOB, files, false).await?.failures.len(), 1);
        assert_eq!(fs::read(script.path("out/a.qasm"))?, fetched);
        Ok(())
    });
}

#[test]
fn a_long_text_of_few_gates_gets_a_stand_in() {
    run(0, 5, async |script| {
        let comments = format!("// {}\n", "-".repeat(996)).repeat(78_000);
        submit(&script, &(bridges() + &comments)).await?;
        let reported = orphan(&script).await?;
        let report = script.fetch_now("out").await?;
        let result = report.circuits.first().context("it is not written")?;
        assert!(result.after.two_qubit <= reported && result.fault.is_none());
        Ok(())
    });
}
