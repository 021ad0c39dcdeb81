//! Faults timed against one commit, which random ones seldom are.

use anyhow::Result;
use regraft_simulator::Cut;

use crate::cluster::{Cluster, ms};

/// Only `first` acknowledges some commands, and is then rolled back out of the leader's sight. `second` does too,
/// before that on even seeds and after it on odd ones. Then the others must go on without both holders.
pub fn run(seed: u64) -> Result<()> {
    let mut cluster = Cluster::running(2 * seed, 5, 5)?;
    let leader = cluster.leader().unwrap();
    let [first, second] = [1, 2].map(|step| (leader + step) % 5);
    let backup = cluster.image(first);
    let link = |it: &mut Cluster, to: usize, cut| {
        it.world.set_cut(it.machines[leader], it.machines[to], cut)
    };
    (0..5)
        .filter(|&it| it != first)
        .for_each(|it| link(&mut cluster, it, Some(Cut::Silent)));
    if seed.is_multiple_of(2) {
        link(&mut cluster, second, None);
    }
    cluster.world.run_for(ms(300))?;
    link(&mut cluster, first, Some(Cut::Rejecting));
    cluster.world.set_cut(
        cluster.machines[first],
        cluster.machines[second],
        seed.is_multiple_of(4).then_some(Cut::Rejecting),
    );
    cluster.restart_on(first, &backup)?;
    cluster.world.run_for(ms(200))?;
    link(&mut cluster, second, None);
    cluster.world.run_for(ms(100))?;

    cluster.cut_power([leader, second])?;
    cluster.world.run_for(ms(5000))?;
    (0..5).for_each(|it| link(&mut cluster, it, None));
    cluster
        .world
        .set_cut(cluster.machines[first], cluster.machines[second], None);
    cluster.start(0..5);
    cluster.settle().map(drop)
}
