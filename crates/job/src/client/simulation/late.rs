//! Gain that regions save after the next round has been cut from them.

use super::*;

/// The costs of the first round in the end, and of the second at its start and once it is as cheap,
/// which is waited for with so much `patience`. A maker that `dies` does so once it has saved the round.
async fn costs(seed: u64, patience: Duration, dies: bool) -> [Cost; 3] {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, Following { client, .. }, _) = begin(seed, &host, folder.path()).await;
    for _ in 0..3 {
        world.search().await;
    }
    let mut actor = Actor(Coordinator::new(world.site.library.clone()), Vec::new());
    let first = world.rounds().current().unwrap().clone();
    let now_ms = first.part.end_ms() + 1_000;
    let announce = loop {
        actor.0.hear(&world.rounds());
        actor.1.extend(actor.0.poll(now_ms, 0));
        match actor.1.pop().unwrap() {
            Errand::Gather(place, Entry { spec, .. }) => {
                let outcome = world.outcome(spec.id, true);
                (actor.0).report(Report::Gathered(place, Some(outcome), None));
            }
            announce @ Errand::Announce(..) => break announce,
            other => {
                actor.1.push(other);
                world.act(&mut actor, now_ms, false).await;
            }
        }
    };
    let _extractors = crate::serve(&host, 0).unwrap();
    world.has_extractors = false;
    for _ in 0..20 {
        world.search().await;
    }
    let mut reader = BestReader::new(&client, &world.home, Duration::MAX);
    let late = reader.read().await.cost.unwrap();
    match announce {
        Errand::Announce(round, _) if dies => world.site.propose(*round).await.unwrap(),
        announce => _ = world.site.clone().run(announce).await,
    }
    let second = world.rounds().current().unwrap().clone();
    let (began, mut now) = (Instant::now(), None);
    while now.is_none_or(|now| now > late) && began.elapsed() < patience {
        let best = reader.read().await;
        let cost = |(spec, root): (&GroupSpec, Cost)| {
            best.regions.get(&spec.id).map_or(root, |it| it.cost)
        };
        now = Some(second.regions().map(cost).sum::<Cost>());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let fetched = fetch(&client, "job", folder.path(), true).await.unwrap();
    host.shut_down();
    assert!(second.number() == 2 && fetched.failures.is_empty() && !fetched.circuits[0].stale);
    [
        late,
        second.regions().map(|(_, root)| root).sum(),
        now.unwrap(),
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gain_saved_after_a_rounds_pick_is_carried_on() {
    for seed in 1..5 {
        let [late, start, now] = costs(seed, Duration::from_secs(60), false).await;
        assert!(late < start && now <= late, "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_gain_is_carried_on_though_the_rounds_maker_has_died() {
    for seed in 1..5 {
        let [late, start, now] = costs(seed, Duration::from_secs(60), true).await;
        assert!(late < start && now <= late, "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the next round lacks a late diff")]
async fn known_issue_a_late_diff_across_a_new_seam_is_not_carried_on() {
    let [late, _, now] = costs(0, Duration::from_secs(2), false).await;
    assert!(now <= late, "the next round lacks a late diff");
}
