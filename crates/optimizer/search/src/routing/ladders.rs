//! A plan in which phase gadgets that form a *cascade* need only a path of the device.
//!
//! In a cascade, as in a Fourier transform, qubits change their axis one after another. Each is then the *root*
//! of gadgets to the next few, which have yet to. If each of those wires holds the sum of its qubit and the
//! one before, a ladder of CNOTs puts the root beside each in turn, and no qubit has to move:
//!
//! ```text
//! r     ─●───────────────────●──── r
//! a     ─⊕─rz─●───────────●──⊕──●─ a
//! a + b ──────⊕─rz─●────●─⊕─────⊕─ b
//! b + c ───────────⊕─rz─⊕───────── b + c
//! ```
//!
//! That is two CNOTs a gadget, where a route by swaps takes three (arXiv 2408.10907). It pays only if the qubits
//! start or end along a path: see journal/ladders.md.

use std::collections::BTreeSet;

use regraft_route::{Device, Site};
use regraft_scout::Part;

/// A cascade needs so many gadgets for each root, and for every four rungs of its ladders.
const LEAST_GADGETS: usize = 3;
/// Of its qubits, one in so many may be no neighbour of the one before.
const STRAY_PART: usize = 6;

/// A gadget, or any other part.
struct Item {
    parts: Vec<Part>,
    runs: Vec<usize>,
}

/// The items in a row on one wire that keep the same axis, and so commute there.
struct Run {
    wire: u32,
    axis: u8,
    next: Option<usize>,
    /// Whether all before it has been written, and how many of its items have not.
    is_open: bool,
    left: usize,
    /// Whether a cascade has been followed through it.
    was_root: bool,
    /// Its gadgets that no cascade has, each as its other run and its number.
    gadgets: BTreeSet<(usize, usize)>,
}

impl Run {
    fn gadgets_to(&self, run: usize) -> impl Iterator<Item = usize> {
        self.gadgets.range((run, 0)..(run + 1, 0)).map(|it| it.1)
    }

    fn meets(&self, run: usize) -> bool {
        self.gadgets_to(run).next().is_some()
    }
}

/// Each root but the first is the run after the target before it.
#[derive(Default)]
struct Cascade {
    roots: Vec<usize>,
    targets: Vec<usize>,
    /// For each root, its gadgets to each target from that of its own place on.
    rungs: Vec<Vec<Vec<usize>>>,
}

impl Cascade {
    fn gadgets(&self) -> impl Iterator<Item = usize> {
        self.rungs.iter().flatten().flatten().copied()
    }
}

/// The same rotations with a ladder for each root. Qubits end on their `goals`. `None` if there is no cascade.
pub(super) fn plan(parts: &[Part], device: &Device, goals: &[Site]) -> Option<Vec<Part>> {
    let (items, mut runs) = read(goals.len(), parts);
    let is_path = |qubits: &[u32]| {
        let strays = |site: &dyn Fn(u32) -> Site| {
            (qubits
                .windows(2)
                .filter(|it| device.distance(site(it[0]), site(it[1])) > 1))
            .count()
        };
        STRAY_PART * strays(&|it| it as Site).min(strays(&|it| goals[it as usize])) <= qubits.len()
    };
    let mut cascades = Vec::from_iter(
        (0..runs.len()).filter_map(|it| take_cascade(&items, &mut runs, it, is_path)),
    );
    let mut waiting = BTreeSet::from_iter(0..items.len());
    (cascades.iter().flat_map(Cascade::gadgets)).for_each(|it| _ = waiting.remove(&it));
    let (mut written, mut has_ladder) = (Vec::new(), false);
    while has_ladder || !cascades.is_empty() {
        waiting.retain(|&number| {
            let item = &items[number];
            let is_ready = item.runs.iter().all(|&it| runs[it].is_open);
            if is_ready {
                written.extend(&item.parts);
                count_off(item, &mut runs);
            }
            !is_ready
        });
        if let Some(at) = cascades.iter().position(|it| is_ready(it, &runs)) {
            let cascade = cascades.remove(at);
            write(&cascade, &items, &runs, &mut written);
            cascade
                .gadgets()
                .for_each(|it| count_off(&items[it], &mut runs));
            has_ladder = true;
        } else if !cascades.is_empty() {
            // Other gates must come between its own, which stay as they are.
            waiting.extend(cascades.remove(0).gadgets());
        } else {
            return Some(written);
        }
    }
    None
}

/// The gadgets and the other parts, each with the axes that it keeps. Rotations that can leave a gadget do so.
fn gadgets(wires: usize, parts: &[Part]) -> Vec<(Vec<Part>, [u8; 2])> {
    // The parts that each wire has ahead of it, last first.
    let mut lanes = vec![Vec::new(); wires];
    for (at, part) in parts.iter().enumerate().rev() {
        (part.wires().iter()).for_each(|&wire| lanes[wire as usize].push(at));
    }
    let mut all = Vec::new();
    for (at, &part) in parts.iter().enumerate() {
        let mut take = |&wire: &u32| lanes[wire as usize].pop_if(|it| *it == at).is_some();
        let (wires, axes) = match part {
            _ if !part.wires().iter().all(&mut take) => continue,
            Part::Entangler(wires, axes) => (wires, axes),
            Part::Rotation(_, axis) => {
                all.push((vec![part], [axis; 2]));
                continue;
            }
        };
        // On each wire: the next entangler, and the axes of the rotations before it.
        let [(last, one), (other_last, other)] = wires.map(|wire| {
            let lane = lanes[wire as usize].iter().rev();
            let gap = Vec::from_iter(lane.clone().map_while(|&it| match parts[it] {
                Part::Rotation(_, axis) => Some(axis),
                Part::Entangler(..) => None,
            }));
            (lane.copied().nth(gap.len()), gap)
        });
        let gaps = [one, other];
        let groups = |side: usize| gaps[side].chunk_by(|a, b| a == b).map(move |it| (side, it));
        let mut cores = (0..2)
            .flat_map(groups)
            .filter(|&(side, it)| it[0] != axes[side]);
        let turned = Part::Entangler([wires[1], wires[0]], [axes[1], axes[0]]);
        let is_closed =
            last == other_last && last.is_some_and(|it| [part, turned].contains(&parts[it]));
        let (Some((host, core)), None, true) = (cores.next(), cores.next(), is_closed) else {
            all.push((vec![part], axes));
            continue;
        };
        let rotations = vec![Part::Rotation(wires[host], core[0]); core.len()];
        let kept = [0, 1].map(|side| if side == host { core[0] } else { axes[side] });
        for (side, group) in groups(1 - host).chain(groups(host)) {
            let single = (vec![Part::Rotation(wires[side], group[0])], [group[0]; 2]);
            match group[0] == axes[side] {
                true => all.extend(vec![single; group.len()]),
                false => all.push(([&[part], &rotations[..], &[part]].concat(), kept)),
            }
        }
        for (wire, gap) in wires.into_iter().zip(&gaps) {
            let lane = &mut lanes[wire as usize];
            lane.truncate(lane.len() - gap.len() - 1);
        }
    }
    all
}

fn read(wires: usize, parts: &[Part]) -> (Vec<Item>, Vec<Run>) {
    let (mut items, mut runs, mut latest) =
        (Vec::new(), Vec::<Run>::new(), vec![None::<usize>; wires]);
    for (parts, axes) in gadgets(wires, parts) {
        let part = parts[0];
        let mut item = Item {
            parts,
            runs: Vec::new(),
        };
        for (&wire, axis) in part.wires().iter().zip(axes) {
            let latest = &mut latest[wire as usize];
            let run = latest
                .filter(|&it| runs[it].axis == axis)
                .unwrap_or_else(|| {
                    let new = runs.len();
                    latest.iter().for_each(|&it| runs[it].next = Some(new));
                    runs.push(Run {
                        wire,
                        axis,
                        next: None,
                        is_open: latest.replace(new).is_none(),
                        left: 0,
                        was_root: false,
                        gadgets: BTreeSet::new(),
                    });
                    new
                });
            runs[run].left += 1;
            item.runs.push(run);
        }
        for side in (0..2).filter(|_| item.parts.len() > 1) {
            (runs[item.runs[side]].gadgets).insert((item.runs[1 - side], items.len()));
        }
        items.push(item);
    }
    (items, runs)
}

/// Follows a cascade from the root `first`, and takes its gadgets if it has enough and its qubits lie well.
fn take_cascade(
    items: &[Item],
    runs: &mut [Run],
    first: usize,
    is_path: impl Fn(&[u32]) -> bool,
) -> Option<Cascade> {
    let (mut cascade, mut wires) = (Cascade::default(), vec![runs[first].wire]);
    let mut next = Some(first);
    while let Some(root) = next.filter(|&it| !std::mem::replace(&mut runs[it].was_root, true)) {
        let partners = || runs[root].gadgets.iter().map(|it| it.0);
        // The next root meets most of this one's targets, and the last root has met this one.
        let fit = |target: usize| {
            let shared = |&it: &usize| runs[target].next.is_some_and(|next| runs[next].meets(it));
            let was_met = cascade
                .roots
                .last()
                .is_some_and(|&it| runs[it].meets(target));
            (
                partners().filter(shared).count() + usize::from(was_met),
                target,
            )
        };
        let fresh = partners().filter(|&it| !wires.contains(&runs[it].wire));
        let Some((1.., target)) = fresh.map(fit).max() else {
            break;
        };
        wires.push(runs[target].wire);
        cascade.roots.push(root);
        cascade.targets.push(target);
        next = runs[target].next;
    }
    for (place, &root) in cascade.roots.iter().enumerate() {
        let rung = |&target: &usize| Vec::from_iter(runs[root].gadgets_to(target));
        let mut rungs = Vec::from_iter(cascade.targets[place..].iter().map(rung));
        while rungs.pop_if(|it| it.is_empty()).is_some() {}
        cascade.rungs.push(rungs);
    }
    let size = cascade
        .roots
        .len()
        .max(cascade.rungs.iter().flatten().count() / 4);
    (size > 0 && cascade.gadgets().count() >= LEAST_GADGETS * size && is_path(&wires))
        .then_some(())?;
    for number in cascade.gadgets() {
        let ends = &items[number].runs;
        (0..2).for_each(|side| _ = runs[ends[side]].gadgets.remove(&(ends[1 - side], number)));
    }
    Some(cascade)
}

/// Whether all of it can come next.
fn is_ready(cascade: &Cascade, runs: &[Run]) -> bool {
    let has_only_its_own = |(place, &target): (usize, &usize)| {
        let own = (0..=place).filter_map(|root| cascade.rungs[root].get(place - root));
        runs[target].is_open && runs[target].left == own.flatten().count()
    };
    runs[cascade.roots[0]].is_open && cascade.targets.iter().enumerate().all(has_only_its_own)
}

fn count_off(item: &Item, runs: &mut [Run]) {
    for &run in &item.runs {
        runs[run].left -= 1;
        if let (0, Some(next)) = (runs[run].left, runs[run].next) {
            runs[next].is_open = true;
        }
    }
}

fn write(cascade: &Cascade, items: &[Item], runs: &[Run], written: &mut Vec<Part>) {
    let add = |from: usize, to: usize| {
        let (from, to) = (&runs[from], &runs[to]);
        let across = to.next.map_or(to.axis % 2 + 1, |it| runs[it].axis);
        Part::Entangler([from.wire, to.wire], [from.axis, across])
    };
    let links = Vec::from_iter(cascade.targets.windows(2).map(|it| add(it[0], it[1])));
    written.extend(links.iter().rev());
    for (place, (&root, rungs)) in cascade.roots.iter().zip(&cascade.rungs).enumerate() {
        let (targets, links) = (&cascade.targets[place..], &links[place..]);
        let ladder = [&[add(root, targets[0])], &links[..rungs.len() - 1]].concat();
        for ((&cnot, gadgets), &target) in ladder.iter().zip(rungs).zip(targets) {
            let count = gadgets.iter().map(|&it| items[it].parts.len() - 2).sum();
            written.push(cnot);
            written.extend(vec![
                Part::Rotation(runs[target].wire, runs[target].axis);
                count
            ]);
        }
        written.extend(ladder.iter().rev().chain(links.first()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A Fourier transform in which each qubit meets the next few of that `order`.
    fn transform(order: &[u32], reach: usize) -> Vec<Part> {
        let pairs = (0..order.len()).flat_map(|at| {
            order[at + 1..]
                .iter()
                .take(reach)
                .map(move |&it| [order[at], it])
        });
        let gadget = |wires: [u32; 2]| {
            let cnot = Part::Entangler(wires, [1, 1]);
            [
                Part::Rotation(wires[0], 1),
                cnot,
                Part::Rotation(wires[1], 2),
                cnot,
            ]
        };
        pairs.flat_map(gadget).collect()
    }

    #[test]
    fn a_cascade_gets_ladders_only_if_it_starts_or_ends_along_a_path() {
        let line = Device::new(19, (1..19).map(|it| (it - 1, it))).unwrap();
        let (straight, scattered) = (
            Vec::from_iter(0..19),
            Vec::from_iter((0..19).map(|it| it * 7 % 19)),
        );
        let home = Vec::from_iter(0..19);
        let new = plan(&transform(&straight, 6), &line, &home).unwrap();
        let pairs = new.iter().map(Part::wires).filter(|it| it.len() == 2);
        assert!(pairs.clone().all(|it| it[0].abs_diff(it[1]) == 1));
        assert_eq!(pairs.count(), 2 * (13 * 6 + 15) + 2 * 17);
        assert!(plan(&transform(&scattered, 6), &line, &home).is_none());
        let sorting = Vec::from_iter((0..19).map(|it| it * 11 % 19));
        assert!(plan(&transform(&scattered, 6), &line, &sorting).is_some());
        assert!(plan(&transform(&straight, 2), &line, &home).is_none());
    }
}
