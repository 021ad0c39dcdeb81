//! Control in one process.

use std::time::Duration;

use regraft_control::*;
use regraft_controller::{Activity, Controller, Member, Recency};
use regraft_store::{BlobId, GroupId};
use tokio::time::{Instant, sleep};

#[tokio::test(start_paused = true)]
async fn a_heartbeat_waits_for_news_and_an_upload_has_its_owner_at_once() {
    let controller = Controller::alone(Settings {
        repair_after_ms: 0,
        allows_few_hosts: true,
    });
    let link = controller.link();
    let profile = Profile {
        name: "a".into(),
        address: "a:1".into(),
        machine: "a".into(),
        zone: None,
        folder: FolderId(1),
        memory_bytes: 100,
        stores: true,
        threads: 3,
    };
    let began = Instant::now();
    let mut member = Member::join(link.clone(), profile, None, false)
        .await
        .unwrap();
    let submission = Submission {
        id: "night".into(),
        name: None,
        priority: 0,
        time_ms: 60_000,
        keep_ms: None,
        gates: 1,
    };
    link.propose(vec![Command::Submit(submission, vec!["a".into()])])
        .await
        .unwrap();
    let (job, group) = (link.job("night").await.unwrap().0, GroupId([1; 16]));
    let files = NewGroup {
        id: group,
        job,
        name: String::new(),
        purpose: Purpose::Files,
        bytes: 1,
    };
    link.place(vec![files]).await.unwrap();
    let mut beat = async || {
        let activity = Activity {
            threads: vec![(job, 2)],
            ..Activity::default()
        };
        member
            .next_orders(false, activity, Recency::Usual)
            .await
            .unwrap()
            .assignment
    };
    assert_eq!(
        (beat().await.groups.len(), began.elapsed()),
        (1, Duration::ZERO)
    );
    assert_eq!(
        (beat().await.groups.len(), began.elapsed().as_secs()),
        (0, 1)
    );
    assert_eq!(link.jobs().await.unwrap()[0].threads, 2);

    sleep(Duration::from_secs(30)).await;
    let input = Input {
        files: Stored {
            group,
            manifest: BlobId([0; 16]),
        },
        owner_bytes: 1,
    };
    let upload = async {
        sleep(Duration::from_millis(100)).await;
        link.propose(vec![Command::Upload(CircuitId { job, place: 0 }, input)])
            .await
            .unwrap();
        Instant::now()
    };
    let (told, uploaded) = tokio::join!(beat(), upload);
    assert_eq!(
        (told.circuits.len(), uploaded.elapsed()),
        (1, Duration::ZERO)
    );
    assert_eq!(link.now_ms() / 1_000, 31);
}

#[tokio::test(start_paused = true)]
async fn a_job_of_thousands_of_files_is_taken() {
    let controller = Controller::alone(Settings {
        repair_after_ms: 0,
        allows_few_hosts: true,
    });
    let submission = Submission {
        id: "night".into(),
        name: None,
        priority: 0,
        time_ms: 60_000,
        keep_ms: None,
        gates: 1,
    };
    let names = (0..4_000).map(|it| format!("{it}.qasm")).collect();
    let link = controller.link();
    let proposal = link.propose(vec![Command::Submit(submission, names)]);
    let outcomes = tokio::time::timeout(Duration::from_secs(60), proposal).await;
    assert!(matches!(
        outcomes.unwrap().unwrap()[..],
        [Ok(Applied::Job(_))]
    ));
}
