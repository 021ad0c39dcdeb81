//! How long `optimize` goes on after Ctrl-C, and after its job is deleted.

use anyhow::Result;
use regraft_client::remote;
use regraft_report::CircuitReport;
use regraft_runtime::time::Instant;

use crate::script::{JOB, Script, run, seconds, standing};

/// Pauses the `victims` of a job that has gained, and interrupts its client. Returns its result, and how many
/// seconds that took.
async fn interrupt(
    script: &Script,
    victims: impl AsyncFn() -> Result<Vec<usize>>,
) -> Result<(CircuitReport, f64)> {
    let standing = standing();
    let strike = async {
        script.gained().await;
        script.set_paused(&victims().await?, true);
        standing.interrupt();
        Ok(Instant::now())
    };
    let optimize = script.optimize_with(standing.clone(), 1_200.0, 1);
    let (mut report, pressed) = tokio::try_join!(optimize, strike)?;
    Ok((report.circuits.remove(0), pressed.elapsed().as_secs_f64()))
}

#[test]
fn without_a_fault_ctrl_c_gives_a_final_result_at_once() {
    run(1, 5, async |script| {
        let (result, took_s) = interrupt(&script, async || Ok(Vec::new())).await?;
        assert!(!result.stale && took_s < 2.0, "{took_s} s: {result:?}");
        Ok(())
    });
}

#[test]
fn ctrl_c_gives_a_final_result_whichever_two_of_five_nodes_are_paused() {
    for pair in (0..5).flat_map(|a| (0..a).map(move |b| [a, b])) {
        run(1, 5, async move |script| {
            let (result, took_s) = interrupt(&script, async || Ok(pair.to_vec())).await?;
            assert!(!result.stale && took_s <= 9.5, "{pair:?}: {took_s} s");
            Ok(())
        });
    }
}

#[test]
fn the_steps_after_ctrl_c_share_one_limit() {
    // Control answers, and nothing can be saved. Then it is gone too.
    for dead in [1, 2] {
        run(1, 3, async move |script| {
            let (result, took_s) = interrupt(&script, async || Ok(Vec::from_iter(0..dead))).await?;
            // Owners are waited for only while control can hear of their results.
            let least_s = if dead == 1 { 7.0 } else { 0.0 };
            assert!(
                result.stale && (least_s..=8.6).contains(&took_s),
                "{dead}: {took_s} s"
            );
            Ok(())
        });
    }
}

#[test]
fn a_client_does_not_wait_to_close_a_job_that_is_deleted() {
    run(1, 5, async |script| {
        let delete = async {
            script.gained().await;
            remote::delete(&script.client, JOB).await?;
            Ok(Instant::now())
        };
        let (report, deleted) = tokio::try_join!(script.optimize(1_200.0, 1), delete)?;
        assert!(deleted.elapsed() < seconds(2.0), "{:?}", deleted.elapsed());
        assert!(report.circuits[0].fault.is_some());
        Ok(())
    });
}
