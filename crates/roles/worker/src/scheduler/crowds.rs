//! No region loses all of its workers unnoticed.

use regraft_node::Host;

use super::*;
use crate::fixture::Fixture;

#[tokio::test]
async fn the_threads_of_a_node_begin_far_apart() {
    let threads = 16;
    let pool = Fixture::new(&Host::in_process(), threads).pool;
    pool.news
        .send_modify(|news| Arc::make_mut(&mut news.postings).place = (2, 7));
    let stretches = (0..threads).map(|_| (pool.even_lot().unwrap() * threads as f64) as usize);
    assert_eq!(Vec::from_iter(stretches), Vec::from_iter(0..threads));
}

#[tokio::test]
async fn a_quote_that_gets_no_answer_alerts_the_other_replicas() {
    let mut fixture = Fixture::new(&Host::in_process(), 0);
    fixture.pool.ask_quote(fixture.circuit("a"));
    let is_alert = |ask| matches!(ask, Ask::Who { overdue: Some(_) }).then_some(());
    fixture.hear(is_alert).await;
}

#[tokio::test]
async fn a_worker_moves_as_freely_to_a_region_with_no_workers_as_to_another_circuit() {
    let fixture = Fixture::new(&Host::in_process(), 0);
    let moves = |name, workers, times: i64| {
        let all = [("a/0", 1, 1), (name, workers, times)].map(|(name, workers, times)| {
            let (circuit, mut quote) = (fixture.circuit(name), Quote::default());
            quote.rate = regraft_steward::untouched_rate(Cost::new(100, 1_000));
            (quote.workers, quote.rate.gain) = (workers, quote.rate.gain * times as f64 / 4.0);
            circuit.hear(Some(quote));
            circuit
        });
        let (picked, _) = fixture.pool.pick(0, &all, Some(&all[0]), 0).unwrap();
        Arc::ptr_eq(&picked, &all[1])
    };
    let least = |name, workers| (1..100).find(|&times| moves(name, workers, times)).unwrap();
    assert_eq!(least("a/1", 0), least("b/1", 0));
    assert!(least("a/1", 0) < least("a/1", 1));
}
