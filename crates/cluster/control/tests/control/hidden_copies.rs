//! A hidden job's copies are waited for like any others, as long as they can be made.

use regraft_control::*;

use crate::deletions::finished;

#[test]
fn a_hidden_group_is_short_and_keeps_its_last_holders_while_most_of_it_is_being_copied() {
    for (nodes, wiped) in [(4, 2), (5, 3)] {
        let (mut fleet, job, group) = finished(nodes, None);
        (fleet.run(Command::Delete(fleet.state.job_fence(job)))).unwrap();
        let holders = fleet.nodes_of(group);
        for &id in &holders[..wiped] {
            let node = &fleet.state.nodes()[&id];
            let profile = Profile {
                folder: FolderId(100 + id.0),
                ..node.profile.clone()
            };
            fleet.run(Command::Join(profile, node.starts)).unwrap();
        }
        let health = fleet.state.health();
        assert_eq!((health.short_groups, health.repairs), (1, wiped));
        assert!(!fleet.state.is_drained(holders[wiped]));

        fleet.wait(60_000);
        assert_eq!(fleet.state.health(), Health::default());
    }
}
