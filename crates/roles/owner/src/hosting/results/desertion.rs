//! Notices that a search has had no worker from its middle to its end. An early gain must not hide that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use super::Work;
use crate::hosting::tenure::Tenure;

/// About this share of a job's time has gone in the middle of its search.
const MIDDLE: f64 = 0.45;
/// How often control is asked, for as long as it hears no search thread.
const LOOKS_PER_TIME: u32 = 40;
const LEAST_GAP: Duration = Duration::from_millis(500);

impl Work {
    /// Returns at the first sign of a worker after the middle. An owner that begins later has not seen enough.
    pub(super) async fn watch_workers(self: Arc<Self>, tenure: Arc<Tenure>) {
        let (time, age) = (
            self.dossier.time(),
            Duration::from_millis(self.staging.job_ms()),
        );
        let Some(left) = time.mul_f64(MIDDLE).checked_sub(age) else {
            return;
        };
        sleep(left).await;
        let control = self.following.client.control();
        loop {
            if let Ok(brief) = control.circuit(tenure.fence.circuit).await {
                self.is_deserted.store(brief.threads == 0, Relaxed);
                if brief.threads > 0 {
                    return;
                }
            }
            sleep(LEAST_GAP.max(time / LOOKS_PER_TIME)).await;
        }
    }
}
