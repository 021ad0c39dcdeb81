use std::collections::{BTreeMap, BTreeSet};

use regraft_control::*;

use crate::fleet::*;

/// A job whose circuits each have one open region.
fn searching(nodes: u64, circuits: u32) -> (Fleet, Vec<Fence>) {
    searching_on(Fleet::new(nodes, 3), circuits)
}

fn searching_on(mut fleet: Fleet, circuits: u32) -> (Fleet, Vec<Fence>) {
    let job = fleet.submit(circuits);
    let input = Input {
        files: fleet.files(job),
        owner_bytes: MIB,
    };
    let ids = Vec::from_iter((0..circuits).map(|place| CircuitId { job, place }));
    fleet.propose(ids.iter().map(|&it| Command::Upload(it, input)).collect());
    fleet.propose(fleet.planner.plan_first_owners(&fleet.state, 0));
    let (mut placer, mut commands) = (Placer::new(&fleet.state), Vec::new());
    for &id in &ids {
        let group = fleet.new_group(job, Some(id.place), MIB);
        let commit = Command::CommitRound(fleet.fence(id), round(&[], &[group.id]));
        commands.extend([placer.place(group).unwrap(), commit]);
    }
    assert!(fleet.propose(commands).iter().all(Result::is_ok));
    let fences = ids.into_iter().map(|it| fleet.fence(it)).collect();
    (fleet, fences)
}

#[test]
fn a_node_hears_of_few_regions_and_each_has_one_warden_of_each_rank() {
    for nodes in [100, 600] {
        let ((fleet, _), mut board) = (searching(nodes, 3 * nodes as u32), Board::default());
        let mut wardens = BTreeMap::<_, Vec<u8>>::new();
        for node in fleet.live() {
            let regions = board.postings(&fleet.state, node, None).unwrap().regions;
            assert!((20..160).contains(&regions.len()), "{}", regions.len());
            for it in regions {
                wardens.entry(it.region).or_default().extend(it.warden);
            }
        }
        assert_eq!(wardens.len() as u64, 3 * nodes);
        for mut ranks in wardens.into_values() {
            ranks.sort_unstable();
            assert!(ranks.into_iter().eq(0..12));
        }
    }
}

#[test]
fn every_region_has_one_warden_of_each_rank_and_a_steward_that_searches_is_the_first() {
    // Whether a region's steward searches, for each kind that has come up.
    let mut kinds = BTreeSet::new();
    for searchers in [0, 1, 2, 5, 6] {
        let node = |it| Profile {
            threads: u32::from(it < searchers),
            ..profile(it, 3)
        };
        let (fleet, _) = searching_on(Fleet::of((0..6).map(node), false), 12);
        let (mut board, mut wardens) = (Board::default(), BTreeMap::<_, Vec<_>>::new());
        for node in fleet.live() {
            for it in board.postings(&fleet.state, node, None).unwrap().regions {
                let ranks = wardens.entry(it.region).or_default();
                ranks.extend(it.warden.map(|rank| (u64::from(rank), node)));
            }
        }
        assert_eq!(wardens.len(), if searchers == 0 { 0 } else { 12 });
        let searches = |node: &NodeId| fleet.state.nodes()[node].profile.threads > 0;
        for (region, mut wardens) in wardens {
            wardens.sort_unstable();
            let steward = fleet.nodes_of(region)[0];
            assert!(wardens.iter().map(|it| it.0).eq(0..searchers));
            assert!(wardens.iter().all(|it| searches(&it.1)));
            assert_eq!(wardens[0].1 == steward, searches(&steward));
            kinds.insert(searches(&steward));
        }
    }
    assert_eq!(kinds.len(), 2);
}

#[test]
fn the_last_circuits_of_a_job_reach_every_node() {
    let ((mut fleet, fences), mut board) = (searching(100, 300), Board::default());
    let finish = |&it| Command::Finish(it, Ending::Failed(String::new()));
    fleet.propose(fences[20..].iter().map(finish).collect());
    for node in fleet.live() {
        assert_eq!(
            board
                .postings(&fleet.state, node, None)
                .unwrap()
                .regions
                .len(),
            20
        );
    }
}

#[test]
fn an_earlier_end_is_news_for_workers_and_a_better_cost_only_for_the_client() {
    let ((mut fleet, fences), mut board) = (searching(5, 1), Board::default());
    let fence @ Fence { circuit, .. } = fences[0];
    let owner = fleet.state.circuit(circuit).unwrap().owner.unwrap();
    let best = Best {
        cost: regraft_circuit::Cost::new(400, 900),
        rounds: 1,
        steps: 0,
        picks: vec![None],
    };
    let timing = |number, end_ms| Timing {
        rounds: 1,
        number,
        until_ms: end_ms,
        end_ms,
    };
    for (command, end_ms, wakes_owner) in [
        (Command::Improve(fence, best), None, false),
        (Command::Due(circuit, 9_000), Some(9_000), true),
        (Command::Retime(fence, timing(2, 7_000)), Some(7_000), false),
        (Command::Retime(fence, timing(3, 8_000)), Some(8_000), false),
    ] {
        let since = fleet.state.version();
        fleet.run(command).unwrap();
        let postings = board.postings(&fleet.state, NodeId(0), Some(since));
        assert_eq!(postings.map(|it| it.regions[0].end_ms), end_ms);
        assert_eq!(fleet.state.has_news_for(owner, since), wakes_owner);
        let news = fleet.state.news(circuit.job, 0, Some(since)).unwrap();
        assert_eq!(
            (
                news.circuits.len(),
                news.summary.two_qubit_before,
                news.summary.two_qubit
            ),
            (1, 500, 400)
        );
        assert!(!fleet.state.has_news_of(circuit.job, Some(news.version)));
    }
}
