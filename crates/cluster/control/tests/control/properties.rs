//! Random commands and faults, with commands that come late or twice.

use std::collections::{BTreeMap, HashSet};
use std::mem::discriminant;

use fastrand::Rng;
use regraft_circuit::Cost;
use regraft_control::*;
use regraft_store::{BlobId, Wire};

use crate::fleet::*;

fn one_of<T: Copy>(rng: &mut Rng, items: impl Iterator<Item = T>) -> Option<T> {
    rng.choice(Vec::from_iter(items))
}

fn any_command(fleet: &mut Fleet, rng: &mut Rng) -> Option<Command> {
    let node = one_of(rng, fleet.state.nodes().keys().copied())?;
    match rng.u32(..100) {
        0..4 => {
            return Some(Command::Submit(
                submission(&rng.u64(..).to_string()),
                vec!["a".into(), "b".into()],
            ));
        }
        4..7 => {
            return Some(Command::Join(
                Profile {
                    folder: FolderId(rng.u64(..)),
                    ..profile(rng.u64(..20), 3)
                },
                rng.u64(..3),
            ));
        }
        7 => return Some(Command::Drain(node, fleet.state.nodes()[&node].starts)),
        8..12 => return Some(Command::Remove(node)),
        12 => return Some(Command::BeginEpoch(ClusterEpoch(rng.u64(..)))),
        _ => {}
    }
    let (job, place) = (
        one_of(rng, fleet.state.jobs().keys().copied())?,
        rng.u32(..2),
    );
    let id = CircuitId { job, place };
    let (fence, circuit) = (fleet.fence(id), fleet.state.circuit(id).unwrap());
    let groups = |kind| {
        fleet
            .state
            .groups()
            .iter()
            .filter(move |(_, it)| (it.job, it.kind) == (job, kind))
    };
    let files = one_of(rng, groups(Kind::Files)).map(|(&group, _)| Stored {
        group,
        manifest: BlobId([0; 16]),
    });
    let cost = Cost::new(rng.i64(0..100), 0);
    Some(match rng.u32(..50) {
        0 => Command::Delete(fleet.state.job_fence(job)),
        1 => Command::Stop(job),
        2..4 => Command::Finish(fence, Ending::Final(cost, files?)),
        4..14 => Command::Upload(
            id,
            Input {
                files: files?,
                owner_bytes: rng.u64(..1_000) * MIB,
            },
        ),
        14..22 => Command::Improve(
            fence,
            Best {
                cost,
                rounds: circuit.rounds.len() as u32,
                steps: 0,
                picks: vec![None; circuit.regions.len()],
            },
        ),
        22..32 => {
            let old = circuit.regions.iter().skip(rng.usize(..2)).take(2).copied();
            let new = groups(Kind::Region(place))
                .filter(|(_, it)| it.stage == Stage::Placed)
                .map(|(&it, _)| it);
            Command::CommitRound(fence, round(&Vec::from_iter(old), &Vec::from_iter(new)))
        }
        32 => Command::Due(id, rng.u64(..1_200_000)),
        33 => Command::Retime(
            fence,
            Timing {
                rounds: rng.u32(..3),
                number: rng.u64(..9),
                until_ms: 0,
                end_ms: rng.u64(..),
            },
        ),
        34 => match fence.epoch % 3 {
            0 => Command::Decline(fence, "no room".into()),
            _ => Command::Resign(fence),
        },
        35 => Command::Abandon(fence, *one_of(rng, groups(Kind::Region(place)))?.0),
        _ => {
            let group = fleet.new_group(job, rng.bool().then_some(place), rng.u64(1..900) * MIB);
            Placer::new(&fleet.state).place(group).ok()?
        }
    })
}

fn is_same(a: &State, b: &State) -> bool {
    (a.nodes(), a.groups(), a.jobs(), a.job_register())
        == (b.nodes(), b.groups(), b.jobs(), b.job_register())
}

fn assert_follows(before: &State, after: &State) {
    assert_eq!(&State::from_bytes(&after.to_bytes()).unwrap(), after);
    for (&key, job) in before.jobs() {
        let Some(later) = after.jobs().get(&key) else {
            assert!(after.job_register().is_deleted(key));
            continue;
        };
        for (old, new) in job.circuits.iter().zip(&later.circuits) {
            assert!(old.ending.is_none() || old == new);
            assert!(new.rounds.starts_with(&old.rounds) && new.epoch >= old.epoch);
            assert!(new.owner == old.owner || new.epoch > old.epoch);
            assert!(
                old.best
                    .as_ref()
                    .is_none_or(|it| new.best.as_ref().unwrap().cost <= it.cost)
            );
            if let (Some(Ending::Final(cost, _)), Some(best)) = (&new.ending, &new.best) {
                assert!(*cost <= best.cost);
            }
        }
    }
    let mut reserved = BTreeMap::<NodeId, u64>::new();
    for (id, group) in after.groups() {
        for (old, new) in before
            .groups()
            .get(id)
            .iter()
            .flat_map(|it| &it.seats)
            .zip(&group.seats)
        {
            assert!(new.generation >= old.generation + u32::from(new.node != old.node));
        }
        for node in group.nodes().filter(|_| group.is_searched()) {
            *reserved.entry(node).or_default() += group.bytes;
        }
    }
    for circuit in after.jobs().values().flat_map(|it| &it.circuits) {
        if let Some(owner) = circuit.owner {
            *reserved.entry(owner).or_default() += circuit.input.unwrap().owner_bytes;
        }
    }
    assert!(
        reserved
            .iter()
            .all(|(node, &bytes)| bytes <= after.nodes()[node].profile.memory_bytes)
    );
}

/// A fleet after so many random `steps`.
fn suffer(seed: u64, steps: usize) -> Fleet {
    let (mut fleet, mut rng, mut sent) = (Fleet::new(12, 3), Rng::with_seed(seed), Vec::new());
    for _ in 0..steps {
        let before = fleet.state.clone();
        let node = one_of(&mut rng, before.nodes().keys().copied()).unwrap();
        let command = match rng.u32(..20) {
            0 => {
                fleet.silent.insert(node);
                None
            }
            1 | 2 => {
                fleet.silent.remove(&node);
                None
            }
            3..7 => {
                sent.extend(fleet.wait(STEP_MS << rng.u32(..7)));
                None
            }
            7 | 8 => rng.choice(&sent).cloned(),
            _ => any_command(&mut fleet, &mut rng),
        };
        if let Some(command) = command {
            let outcome = fleet.run(command.clone());
            assert!(
                outcome.is_ok() || is_same(&before, &fleet.state),
                "seed {seed}: {command:?}"
            );
            let once = fleet.state.clone();
            let _again = fleet.run(command.clone());
            assert!(is_same(&once, &fleet.state), "seed {seed}: {command:?}");
            sent.push(command);
        }
        assert_follows(&before, &fleet.state);
    }
    fleet
}

#[test]
fn nothing_goes_back_and_all_is_whole_once_the_faults_stop() {
    let seeds = std::env::var("REGRAFT_SEEDS").map_or(60, |it| it.parse().unwrap());
    let mut accepted = HashSet::new();
    for seed in 0..seeds {
        let mut fleet = suffer(seed, 400);
        fleet.silent.clear();
        fleet.propose(
            (20..50)
                .map(|it| Command::Join(profile(it, 3), 0))
                .collect(),
        );
        fleet.wait(3 * REPAIR_AFTER_MS);
        assert_eq!(moves(&fleet.wait(10_000)), [], "seed {seed}");
        assert_eq!(fleet.state.health(), Health::default(), "seed {seed}");
        assert!(
            fleet.state.groups().values().all(|it| it.former.is_empty()),
            "seed {seed}"
        );
        for (&id, node) in fleet.state.nodes() {
            assert!(
                !node.is_draining || fleet.state.is_drained(id),
                "seed {seed}"
            );
            assert_eq!(
                fleet.mirrors[&id].groups,
                fleet.state.assignment(id, None).unwrap().groups,
                "seed {seed}"
            );
        }
        for circuit in fleet.state.jobs().values().flat_map(|it| &it.circuits) {
            assert_eq!(
                circuit.owner.is_some(),
                circuit.input.is_some() && circuit.ending.is_none(),
                "seed {seed}"
            );
        }

        let mut replayed = State::new(fleet.state.settings(), ClusterEpoch(1));
        for proposal in &fleet.log {
            let (_, commands) = proposal.clone().into_parts();
            let outcomes = replayed.apply(Proposal::from_bytes(&proposal.to_bytes()).unwrap());
            accepted.extend(
                commands
                    .iter()
                    .zip(outcomes)
                    .filter(|it| it.1.is_ok())
                    .map(|it| discriminant(it.0)),
            );
        }
        assert_eq!(replayed, fleet.state, "seed {seed}");
    }
    assert_eq!(accepted.len(), 25, "the seeds must try every command");
}

/// The commands that were sent before come again, in any order, while jobs are deleted and had back.
#[test]
fn no_late_command_changes_which_jobs_are_listed_hidden_or_purged() {
    for seed in 0..20 {
        let (mut fleet, mut rng) = (suffer(seed, 300), Rng::with_seed(seed));
        let register = fleet.state.job_register();
        let listed = fleet.state.jobs().keys();
        let jobs = Vec::from_iter(listed.chain(register.hidden().keys()).copied());
        for _ in 0..60 {
            let job = fleet.state.job_fence(*rng.choice(&jobs).unwrap());
            let node = one_of(&mut rng, fleet.live().into_iter());
            let command = match rng.u32(..12) {
                0..3 => Command::Short(job, node.unwrap(), 0),
                3..7 => Command::Delete(job),
                _ => Command::Undelete(job),
            };
            // One that has changed nothing could do so when it comes again, as if it were the first time.
            let before = fleet.state.job_register();
            let _or_refused = fleet.run(command);
            if fleet.state.job_register() == before {
                fleet.log.pop();
            }
            fleet.step();

            let sent = fleet.log.iter().flat_map(|it| it.clone().into_parts().1);
            let sent = Vec::from_iter(sent);
            let late = Vec::from_iter((0..50).filter_map(|_| rng.choice(&sent).cloned()));
            let fates = |state: &State| {
                let register = state.job_register();
                let fate = |&it| (register.is_deleted(it), register.is_purged(it));
                (Vec::from_iter(jobs.iter().map(fate)), state.jobs().len())
            };
            let mut state = fleet.state.clone();
            let (now_ms, commands) = (fleet.now_ms, late);
            state.apply(Proposal::V2 { now_ms, commands });
            assert_eq!(fates(&state), fates(&fleet.state), "seed {seed}");
            assert_eq!(State::from_bytes(&state.to_bytes()).unwrap(), state);
        }
    }
}

/// One of the commands that [`any_command`] never makes.
fn rare_command(fleet: &Fleet, rng: &mut Rng, found: &mut Vec<Adoption>) -> Option<Command> {
    let state = &fleet.state;
    let register = state.job_register();
    let jobs = state.jobs().keys().chain(register.hidden().keys());
    let key = one_of(rng, jobs.copied().chain(found.iter().map(|it| it.job)))?;
    let (job, id) = (state.job_fence(key), format!("{key:?}"));
    let owner = |circuit| state.circuit(circuit).ok().zip(Some(circuit));
    let owner = owner(CircuitId { job: key, place: 0 }).map(|it| (it.0, fleet.fence(it.1)));
    let is_finished = |it: &Adoption| it.circuits.iter().all(|it| it.ending.is_some());
    found.extend(state.adoption(key).filter(is_finished));
    Some(match rng.u32(..14) {
        0 | 1 => Command::Delete(job),
        2 => Command::Undelete(job),
        3 | 4 => Command::Purge(job, one_of(rng, fleet.live().into_iter())),
        5 => Command::Doubt(job),
        6 => Command::SetAside(job, id),
        7 => Command::Retain(job, id),
        8 => {
            let mut last = found.iter().rfind(|it| it.job == key)?.clone();
            // As holders do.
            let seats = last.groups.iter_mut().flat_map(|it| &mut it.seats);
            seats.for_each(|it| it.generation += 256);
            last.commands().pop()?
        }
        9 => Command::Recover(state.version().recoveries + 1),
        10 => Command::Split(owner?.1, Cost::new(9, 9), 3),
        11 => {
            let (circuit, fence) = owner?;
            let piece = NewPiece {
                number: circuit.pieces().len() as u32,
                input: circuit.input?,
                due_ms: rng.u64(..),
            };
            Command::AddPiece(fence, piece)
        }
        12 => Command::Finish(owner?.1, Ending::Failed("no".into())),
        _ => Command::Finish(
            fleet.fence(CircuitId {
                place: 1,
                ..owner?.1.circuit
            }),
            Ending::Failed("no".into()),
        ),
    })
}

/// A leader's own commands are left out: it never sends one twice, and none outlives its term.
#[test]
fn a_command_that_has_had_its_effect_has_none_at_any_later_time() {
    for seed in 0..20 {
        let (mut fleet, mut rng) = (suffer(seed, 200), Rng::with_seed(seed));
        let mut found = Vec::new();
        for _ in 0..200 {
            let command = match rng.bool() {
                true => rare_command(&fleet, &mut rng, &mut found),
                false => any_command(&mut fleet, &mut rng),
            };
            fleet.propose(command.into_iter().collect());
            fleet.step();
        }
        let mut state = State::new(fleet.state.settings(), ClusterEpoch(1));
        let mut effective = Vec::<Command>::new();
        for (now_ms, commands) in fleet.log.into_iter().map(Proposal::into_parts) {
            let apply =
                |state: &mut State, commands| state.apply(Proposal::V2 { now_ms, commands });
            let before = state.clone();
            apply(&mut state, commands.clone());
            if is_same(&before, &state) {
                continue;
            }
            // Which of several commands has had an effect is not known, but for the reports of replicas.
            let is_report =
                |it: &Command| matches!(it, Command::Report { .. } | Command::Release(..));
            let is_leaders =
                |it: &Command| matches!(it, Command::Mark(..) | Command::BeginEpoch(_));
            let is_alone = commands.len() == 1;
            effective.extend(
                commands
                    .into_iter()
                    .filter(|it| is_report(it) || is_alone && !is_leaders(it)),
            );
            for late in (0..10).filter_map(|_| rng.choice(&effective)) {
                let mut after = state.clone();
                apply(&mut after, vec![late.clone()]);
                let is_welcome = match late {
                    // A job that is hidden again takes what any holder has found of it.
                    Command::Adopt { .. } => true,
                    // The planner sends it again too, for a removed node that was listed for hidden seats.
                    Command::Remove(node) => state.node(*node).is_err(),
                    _ => false,
                };
                let fates = |it: &State| it.job_register().hidden().clone();
                assert_eq!(fates(&after), fates(&state), "seed {seed}: {late:?}");
                assert!(
                    is_welcome || is_same(&state, &after),
                    "seed {seed}: {late:?}"
                );
            }
        }
        assert_eq!(State::from_bytes(&state.to_bytes()).unwrap(), state);
    }
}

/// Only while the format is not released.
#[test]
#[ignore = "it writes the files in testdata"]
fn store_a_log_and_its_snapshot() {
    let has_rounds = |it: &Fleet| {
        it.state
            .jobs()
            .values()
            .flat_map(|it| &it.circuits)
            .any(|it| it.rounds.len() > 1)
    };
    let fleet = (0..)
        .map(|seed| suffer(seed, 150))
        .find(has_rounds)
        .unwrap();
    std::fs::write("testdata/snapshot-2", fleet.state.to_bytes()).unwrap();
    std::fs::write("testdata/log-2", postcard::to_allocvec(&fleet.log).unwrap()).unwrap();
}
