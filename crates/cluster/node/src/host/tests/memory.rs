//! A node that is measured to be short of memory.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_node_near_its_ceiling_serves_what_is_saved_and_takes_no_search_until_it_has_room() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let (spec, client) = (fill(&host, 1).await, host.client());
    let saved = digest(&host, spec.id).await;
    let save = || {
        client.ask(
            host.name(),
            spec.id,
            Request::Save(load().writer(0).batch(150)),
        )
    };

    host.0.room.pretend(true);
    assert!(matches!(save().await, Err(Error::Refused(Refusal::Busy))));
    assert_eq!(host.spare_bytes(), 0);
    assert!(client.try_borrow(1).is_none());
    assert_eq!(digest(&host, spec.id).await, saved);
    client.root(&spec).await.unwrap();
    client.save_note(&spec, b"note".into()).await.unwrap();

    host.0.room.pretend(false);
    save().await.unwrap();
    assert!(client.try_borrow(1).is_some());

    let cut = client.borrow(u64::MAX / 512);
    assert!(client.try_borrow(1).is_none());
    drop(cut);
    assert!(client.try_borrow(1).is_some());
    host.shut_down();
}
