//! No clock makes a result final, and the deadline needs neither that nor an owner.

use anyhow::Result;
use regraft_client::remote;
use regraft_job::stored::{FileGroup, Notes};
use regraft_runtime::time::Instant;
use tokio::time::{sleep, sleep_until};

use crate::absences::ending;
use crate::pairs::{begin, cancel, expect_reported};
use crate::script::{JOB, Script, run, seconds};

async fn deadline(script: &Script) -> Result<Instant> {
    let control = script.client.control();
    Ok(control.instant_of(control.job(JOB).await?.1.deadline_ms()))
}

/// The two-qubit gates of the cheapest result that is stored.
async fn stored_gates(script: &Script) -> Result<Option<i64>> {
    let files = script.until(|_| true).await.input.unwrap().files.group;
    let files = FileGroup::locate(&script.client, files).await?;
    let notes = Notes::from_iter(files.saved_notes(seconds(5.0)).await?);
    Ok(notes.circuits[&0].best.map(|it| it.cost.two_qubit))
}

/// Freezes the owner for good when so many seconds are left, while diffs keep coming.
fn freeze_the_owner(left_s: f64) {
    run(left_s.to_bits(), 5, async move |script| {
        let (script, groups) = begin(script, 1, 40.0).await?;
        let (due, owner) = (deadline(&script).await?, script.owner().await?);
        let gain = async {
            for (at, left_s) in [(0, 35.0), (2, 14.0), (4, 9.0), (6, 4.0)] {
                sleep_until(due - seconds(left_s)).await;
                cancel(&script, groups[0], &[at]).await?;
            }
            anyhow::Ok(())
        };
        let freeze = async {
            sleep_until(due - seconds(left_s)).await;
            script.set_paused(&[owner], true);
        };
        tokio::join!(gain, freeze).0?;
        sleep_until(due).await;
        let (stored, shown) = tokio::join!(stored_gates(&script), script.fetch_now("due"));
        let took = due.elapsed();
        let shown = shown?.circuits.remove(0);
        assert!(stored?.is_some_and(|it| it <= 38), "{left_s}: no copy");
        assert!(
            shown.fault.is_none() && shown.after.two_qubit <= 38,
            "{left_s}: {shown:?}"
        );
        assert!(took < seconds(6.0), "{left_s}: `fetch` took {took:?}");
        let last = ending(&script).await?;
        let found = (last.after.two_qubit, last.stale, last.incomplete);
        assert_eq!(found, (32, false, false), "{left_s}");
        Ok(())
    });
}

#[test]
fn an_owner_that_freezes_in_the_last_15_s_delays_only_finality() {
    let early = [15.0, 12.0, 9.0, 7.0, 5.0, 4.0];
    let late = (1..=14).map(|it| 0.25 * f64::from(it));
    early.into_iter().chain(late).for_each(freeze_the_owner);
}

#[test]
fn each_best_that_is_reported_in_the_last_15_s_is_stored() {
    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 60.0).await?;
        let due = deadline(&script).await?;
        cancel(&script, groups[0], &[0]).await?;
        sleep_until(due - seconds(20.0)).await;
        assert_eq!(stored_gates(&script).await?, None);
        sleep_until(due - seconds(15.0)).await;
        assert_eq!(stored_gates(&script).await?, Some(38));
        for (at, gates) in [(2, 36), (4, 34)] {
            cancel(&script, groups[0], &[at]).await?;
            expect_reported(&script, gates, seconds(6.0)).await;
            assert_eq!(stored_gates(&script).await?, Some(gates));
        }
        Ok(())
    });
}

#[test]
fn a_partition_that_is_too_short_for_control_to_see_costs_no_diff() {
    for (before_s, length_s) in [(0.1, 2.0), (0.1, 3.5), (1.0, 3.5)] {
        run(1, 9, async move |script| {
            let (script, groups) = begin(script, 1, 20.0).await?;
            let end_ms = script.until(|_| true).await.rounds[0].terms.end_ms;
            let (owner, end) = (
                script.owner().await?,
                script.client.control().instant_of(end_ms),
            );
            sleep_until(end - seconds(before_s + 0.1)).await;
            script.cut(&[owner], &script.replicas(groups[0]).await?);
            cancel(&script, groups[0], &[0]).await?;
            sleep(seconds(length_s)).await;
            script.part(&[]);
            let last = ending(&script).await?;
            let found = (last.after.two_qubit, last.stale, last.incomplete);
            assert_eq!(found, (38, false, false), "{before_s}, {length_s}");
            Ok(())
        });
    }
}

#[test]
#[cfg(debug_assertions)]
fn a_result_is_not_final_for_as_long_as_no_steward_weighs_its_diffs() {
    use regraft_store::planted::{Bug, plant};

    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 10.0).await?;
        plant(Some(Bug::DropSelections));
        cancel(&script, groups[0], &[0]).await?;
        sleep_until(deadline(&script).await?).await;
        assert!(script.fetch_now("due").await?.circuits[0].stale);
        let job = remote::wait(&script.client, JOB, &crate::script::standing()).await?;
        let cause = job.details.unwrap().remove(0).error.unwrap();
        assert!(cause.contains("do not weigh them"), "{cause}");
        plant(None);
        script.order_all(|world, _, id| world.kill(id)).await;
        let last = ending(&script).await?;
        let found = (last.after.two_qubit, last.stale, last.incomplete);
        assert_eq!(found, (38, false, false));
        Ok(())
    });
}

#[test]
fn a_stored_copy_that_is_false_does_not_become_the_final_result() {
    run(1, 5, async |script| {
        let (script, groups) = begin(script, 1, 100.0).await?;
        cancel(&script, groups[0], &[0]).await?;
        expect_reported(&script, 38, seconds(10.0)).await;
        script.fetch_now("true").await?;
        let input = script.until(|_| true).await.input.unwrap().files;
        let files = FileGroup::locate(&script.client, input.group).await?;
        let copy = Notes::from_iter(files.notes().await?).circuits[&0].best;
        let mut forged = files.result(copy.unwrap().files.manifest).await?;
        let text = String::from_utf8(files.read(&forged.circuit).await?)?;
        let kept = Vec::from_iter(text.lines().filter(|it| !it.starts_with("cx")));
        let mut writer = files.writer();
        forged.circuit = writer.add(kept.join("\n").as_bytes()).await?;
        writer.result(0, &forged, regraft_circuit::Cost::ZERO, false);
        writer.save().await?;
        assert_eq!(crate::pairs::end(&script).await?, (38, false));
        Ok(())
    });
}
