//! Holders whose logs are whole, though control does not know that.

use regraft_control::*;
use regraft_store::{GroupId, Seat};

use crate::deletions::finished;
use crate::fleet::*;

const SETTLED_MS: u64 = REPAIR_AFTER_MS + 30_000;

fn one_group(nodes: u64) -> (Fleet, GroupId) {
    let mut fleet = Fleet::new(nodes, 0);
    let job = fleet.night(&[MIB]);
    let group = *fleet.state.groups().keys().next().unwrap();
    let fence = fleet.fence(CircuitId { job, place: 0 });
    let round = Command::CommitRound(fence, round(&[], &[group]));
    fleet.run(round).unwrap();
    (fleet, group)
}

/// Has `node` join with a folder that control has not seen, and catch up with nothing.
fn replace(fleet: &mut Fleet, node: NodeId) {
    let (mut profile, starts) = (profile(node.0, 0), fleet.state.nodes()[&node].starts);
    profile.folder = FolderId(7_000 + starts);
    fleet.run(Command::Join(profile, starts)).unwrap();
    fleet.stuck.insert(node);
}

fn volunteer(fleet: &mut Fleet, group: GroupId, seat: usize) {
    let holder = fleet.state.groups()[&group].seats[seat];
    let command = Command::Volunteer {
        group,
        seat: Seat(seat as u8),
        generation: holder.generation,
        order: (fleet.state.nodes()[&holder.node].starts, fleet.now_ms),
    };
    fleet.run(command).unwrap();
}

#[test]
fn a_group_of_which_no_holder_serves_goes_on_from_one_log_and_hears_all_others() {
    let (mut fleet, id) = one_group(6);
    let former = fleet.nodes_of(id)[0];
    fleet.silent.insert(former);
    fleet.wait(SETTLED_MS);
    let holders = fleet.nodes_of(id);
    holders.iter().for_each(|&it| replace(&mut fleet, it));
    // Their disks may be empty.
    assert_eq!(moves(&fleet.wait(SETTLED_MS)), []);

    for seat in [2, 0, 4] {
        volunteer(&mut fleet, id, seat);
    }
    assert_eq!(moves(&fleet.wait(1_000)), [id]);
    let group = &fleet.state.groups()[&id];
    assert_eq!(group.survivors, [Seat(2)]);
    assert_eq!(fleet.nodes_of(id), holders);
    let unheard = [former, holders[0], holders[1], holders[3], holders[4]];
    assert_eq!(group.unheard, unheard);

    fleet.stuck.clear();
    fleet.wait(2_000);
    assert_eq!(fleet.state.groups()[&id].unheard, [former]);
    fleet.silent.clear();
    fleet.wait(2_000);
    assert!(!fleet.state.seating(id).unwrap().may_lack_saved);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn of_five_volunteers_that_control_has_counted_only_the_last_serves() {
    let (mut fleet, id) = one_group(5);
    fleet.stuck.extend(fleet.live());
    fleet.wait(1_000);
    (0..5).for_each(|seat| volunteer(&mut fleet, id, seat));
    assert_eq!(moves(&fleet.wait(16_000)), [id]);
    assert_eq!(fleet.state.groups()[&id].survivors, [Seat(4)]);
}

#[test]
fn a_group_in_which_nothing_was_saved_needs_no_volunteer_once_all_of_its_holders_run() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(1);
    let unused = fleet.files(job).group;
    fleet.upload(job, 0, MIB);
    (0..5).for_each(|it| replace(&mut fleet, NodeId(it)));
    fleet.silent.insert(NodeId(4));
    assert_eq!(moves(&fleet.wait(SETTLED_MS)), []);
    fleet.silent.clear();
    assert_eq!(moves(&fleet.wait(5_000)), [unused]);
}

#[test]
fn an_unheard_holder_that_replaces_itself_stays_unheard_until_its_log_is_merged() {
    let (mut fleet, id) = one_group(8);
    let holders = fleet.nodes_of(id);
    fleet.silent.extend(&holders[..3]);
    fleet.wait(SETTLED_MS);
    holders[..3].iter().for_each(|&it| replace(&mut fleet, it));
    fleet.silent.clear();
    fleet.wait(2_000);
    assert!(fleet.state.seating(id).unwrap().may_lack_saved);
    fleet.stuck.clear();
    fleet.wait(2_000);
    assert!(!fleet.state.seating(id).unwrap().may_lack_saved);
}

#[test]
fn a_holder_that_joins_after_its_job_was_adopted_is_no_replacement() {
    let (old, job, id) = finished(5, None);
    let mut fleet = Fleet::new(0, 0);
    fleet.state = State::new(fleet.state.settings(), ClusterEpoch(2));
    fleet.propose(old.state.adoption(job).unwrap().commands());
    let adopted = fleet.state.groups()[&id].seats.clone();
    for number in 0..5 {
        fleet.run(Command::Join(profile(number, 0), 0)).unwrap();
    }
    assert_eq!(fleet.state.groups()[&id].seats, adopted);
    assert_eq!(fleet.state.health(), Health::default());
}
