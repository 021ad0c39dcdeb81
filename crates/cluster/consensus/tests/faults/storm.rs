//! Random faults within the promises. Nothing confirmed may be lost, and all must end once they stop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use rand::seq::IteratorRandom;
use regraft_consensus::Role;
use regraft_runtime::random::{random, random_range, rng};
use regraft_simulator::{Cut, Hardware, Image};

use crate::cluster::{Cluster, ms};
use crate::program::peer_at;

/// The machines, the numbers of voters between which the cluster changes, and the disks that it may lose.
const SHAPES: [(usize, &[usize], usize); 7] = [
    (4, &[1, 2, 3], 0),
    (4, &[3, 2], 1),
    (5, &[5], 2),
    (6, &[5, 4], 2),
    (7, &[6, 5, 7], 2),
    (8, &[7], 2),
    (10, &[9, 7], 2),
];
const ROUNDS: usize = 40;

/// The disks of another cluster whose nodes have the same IDs and addresses.
static FOREIGN: LazyLock<Vec<Image>> = LazyLock::new(|| {
    let images = || {
        let cluster = Cluster::running(u64::MAX, 10, 10).unwrap();
        Vec::from_iter(
            cluster
                .machines
                .iter()
                .map(|&it| cluster.world.disk_image(it).unwrap()),
        )
    };
    std::thread::spawn(images).join().unwrap()
});

/// What a seed came to.
#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    pub trace: u64,
    pub counts: BTreeMap<&'static str, u64>,
}

struct Storm {
    cluster: Cluster,
    sizes: &'static [usize],
    most_lost: usize,
    /// The machines that have not caught up since their disks were lost.
    lost: BTreeSet<usize>,
    backups: Vec<Image>,
    counts: BTreeMap<&'static str, u64>,
}

pub fn run(seed: u64) -> Result<Summary> {
    // It takes a world of its own, and the storms that wait for it must not hold all that are admitted.
    LazyLock::force(&FOREIGN);
    let (machines, sizes, most_lost) = SHAPES[seed as usize % SHAPES.len()];
    let mut storm = Storm {
        cluster: Cluster::new(seed, machines, sizes[0])?,
        sizes,
        most_lost,
        lost: (0..sizes[0]).collect(),
        backups: vec![Image::default(); machines],
        counts: BTreeMap::new(),
    };
    storm.wait(random_range(0..2000))?;
    for _ in 0..ROUNDS {
        for _ in 0..random_range(1..4) {
            let (target, fault) = storm.strike()?;
            *storm.counts.entry(fault).or_default() += 1;
            if std::env::var_os("TRACE").is_some() {
                let world = &storm.cluster.world;
                println!(
                    "{:?} {:016x} {fault} {target}",
                    world.elapsed(),
                    world.trace_hash()
                );
            }
        }
        storm.wait(random_range(0..[20, 200, 1000, 3000][random_range(0..4)]))?;
        // Most faults should meet a cluster that works.
        if storm.cluster.leader().is_none() && random_range(0..3) == 0 {
            storm.heal()?;
            storm.cluster.progress()?;
        }
    }
    storm.heal()?;
    storm.cluster.settle()?;
    let Storm {
        cluster,
        mut counts,
        ..
    } = storm;
    counts.insert("commands confirmed", cluster.confirmed() as u64);
    counts.insert("seconds", cluster.world.elapsed().as_secs());
    counts.insert(
        "terms",
        cluster.leader().map_or(0, |it| cluster.status(it).term),
    );
    Ok(Summary {
        trace: cluster.world.trace_hash(),
        counts,
    })
}

impl Storm {
    fn wait(&mut self, time_ms: u64) -> Result<()> {
        self.cluster.world.run_for(ms(time_ms))?;
        self.lost.retain(|&it| !self.cluster.has_passed_gate(it));
        for &it in &self.cluster.board.borrow().foreign {
            let image = self.cluster.world.disk_image(self.cluster.machines[it])?;
            ensure!(
                self.lost.contains(&it) && image == FOREIGN[it],
                "a foreign folder was used"
            );
        }
        Ok(())
    }

    fn strike(&mut self) -> Result<(usize, &'static str)> {
        let all = 0..self.cluster.machines.len();
        let leader = self.cluster.leader().filter(|_| random_range(0..4) == 0);
        let target = leader.unwrap_or_else(|| random_range(all.clone()));
        let (id, world) = (self.cluster.machines[target], &mut self.cluster.world);
        let fault = match random_range(0..34) {
            0..2 => {
                world.kill(id);
                self.cluster.start(random::<bool>().then_some(target));
                "kills"
            }
            2..4 => {
                world.cut_power(id)?;
                self.cluster.start(random::<bool>().then_some(target));
                "power cuts"
            }
            4 => {
                self.cluster.cut_power(all.clone())?;
                self.cluster
                    .start(all.filter(|&it| it != target || random()));
                "blackouts"
            }
            5..7 => {
                world.set_paused(id, true);
                "pauses"
            }
            7..10 => {
                let side = if random() {
                    1 << target
                } else {
                    random::<u16>()
                };
                let is_ragged = random_range(0..3) == 0;
                self.partition(|a, b| (side >> a ^ side >> b) & 1 == 1 && !(is_ragged && random()));
                "partitions"
            }
            10 => {
                for &id in &self.cluster.machines {
                    world.change_hardware(id, |it| it.longest_sync = ms(random_range(0..400)));
                }
                "slow disks"
            }
            11 => {
                world.change_hardware(id, |it| it.is_disk_stalled = true);
                "stalled disks"
            }
            12 => {
                world.change_hardware(id, |it| it.is_disk_failing = true);
                "failing disks"
            }
            13..16 if !self.cluster.board.borrow().foreign.contains(&target) => {
                self.backups[target] = world.disk_image(id)?;
                "backups"
            }
            16..23 if self.lost.contains(&target) || self.lost.len() < self.most_lost => {
                self.lose_disk(target)?
            }
            23..25 => {
                let mut voters =
                    all.sample(&mut rng(), self.sizes[random_range(0..self.sizes.len())]);
                voters.sort();
                let port = || 1 + u16::from(random_range(0..8) == 0);
                self.cluster.board.borrow_mut().wanted =
                    voters.iter().map(|&it| peer_at(it, port())).collect();
                "changes of voters"
            }
            25..28 => {
                self.partition(|_, _| false);
                "repairs"
            }
            28 => {
                self.cluster.narrow_links(true);
                "narrow links"
            }
            29 => {
                world.change_hardware(id, |it| it.longest_sync = ms(random_range(400..4000)));
                "crawling disks"
            }
            _ => {
                all.filter(|_| random())
                    .try_for_each(|it| self.repair(it))?;
                "repairs"
            }
        };
        Ok((target, fault))
    }

    fn lose_disk(&mut self, target: usize) -> Result<&'static str> {
        // A founding is not over, and no disk may be lost, until each founder has caught up.
        if self.lost.len() > self.most_lost {
            return Ok("nothing");
        }
        let (id, world) = (self.cluster.machines[target], &mut self.cluster.world);
        let was_foreign = self.cluster.board.borrow_mut().foreign.remove(&target);
        let (fault, image) = match random_range(0..7) {
            0..3 => ("rolled-back disks", self.backups[target].clone()),
            3 if !was_foreign => ("damaged disks", damage(world.disk_image(id)?)),
            4 if self.cluster.board.borrow().record.confirmed > 0 => {
                self.cluster.board.borrow_mut().foreign.insert(target);
                ("foreign folders", FOREIGN[target].clone())
            }
            _ => ("wiped disks", Image::default()),
        };
        if image != world.disk_image(id)? {
            self.lost.insert(target);
        }
        world.replace_disk(id, &image)?;
        world.start(id);
        Ok(fault)
    }

    fn partition(&mut self, is_cut: impl Fn(usize, usize) -> bool) {
        let Cluster {
            world, machines, ..
        } = &mut self.cluster;
        for (a, b) in (0..machines.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let cuts = [
                Cut::Silent,
                Cut::Rejecting,
                Cut::OneWay(machines[a]),
                Cut::OneWay(machines[b]),
            ];
            world.set_cut(
                machines[a],
                machines[b],
                is_cut(a, b).then(|| cuts[random_range(0..4)]),
            );
        }
    }

    fn repair(&mut self, machine: usize) -> Result<()> {
        let has_stopped = matches!(self.cluster.status(machine).role, Role::Stopped(_));
        let (id, world) = (self.cluster.machines[machine], &mut self.cluster.world);
        let mut was_failing = false;
        world.change_hardware(id, |it| {
            was_failing = std::mem::take::<Hardware>(it).is_disk_failing
        });
        ensure!(
            was_failing || !has_stopped,
            "{machine} is {:?}",
            self.cluster.status(machine).role
        );
        if self.cluster.board.borrow_mut().foreign.remove(&machine) {
            world.replace_disk(id, &Image::default())?;
        } else if was_failing {
            world.kill(id);
        }
        world.set_paused(id, false);
        world.start(id);
        Ok(())
    }

    fn heal(&mut self) -> Result<()> {
        self.partition(|_, _| false);
        self.cluster.narrow_links(false);
        (0..self.cluster.machines.len()).try_for_each(|it| self.repair(it))
    }
}

/// Flips a bit of each file, or zeroes a stretch.
fn damage(image: Image) -> Image {
    match image {
        Image::Folder(entries) => Image::Folder(
            entries
                .into_iter()
                .map(|(name, it)| (name, damage(it)))
                .collect(),
        ),
        Image::File(mut bytes) => {
            let (first, is_flip) = (random_range(0..=bytes.len()), random());
            for byte in bytes
                .iter_mut()
                .skip(first)
                .take(if is_flip { 1 } else { 512 })
            {
                *byte = if is_flip {
                    *byte ^ 1 << random_range(0..8)
                } else {
                    0
                };
            }
            Image::File(bytes)
        }
    }
}
