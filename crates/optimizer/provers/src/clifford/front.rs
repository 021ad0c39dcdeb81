//! How far one of the two circuits has been taken, and what can be taken next.

use super::outline::{Entangler, Outline, Part};

/// The most parts in a run.
const MAX_RUN: usize = 64;

pub(super) struct Front<'a> {
    pub parts: &'a [Part],
    pub products: Vec<[u64; 2]>,
    pub partners: Vec<Option<usize>>,
    pub is_taken: Vec<bool>,
    /// For each wire, its *runs* of parts that can be taken in any order, last first.
    lanes: Vec<Vec<Vec<usize>>>,
    /// For each part and wire, how many runs there are from its own on.
    depths: Vec<[usize; 2]>,
    /// Each part after the time at which it is due, last first.
    agenda: Vec<(usize, usize)>,
}

impl<'a> Front<'a> {
    /// Neighbours that keep the same axis form a run if it `may_reorder` them.
    pub fn new(outline: &'a Outline, may_reorder: bool) -> Self {
        let (parts, mut lanes) = (
            &outline.parts[..],
            vec![Vec::<Vec<usize>>::new(); outline.wires],
        );
        let (mut axes, mut depths) = (vec![None; outline.wires], vec![[0; 2]; parts.len()]);
        for (at, part) in parts.iter().enumerate().rev() {
            for (side, (&wire, &axis)) in part.wires().iter().zip(part.axes()).enumerate() {
                let lane = &mut lanes[wire as usize];
                let is_alike = axes[wire as usize].replace(axis) == Some(axis);
                match lane
                    .last_mut()
                    .filter(|run| may_reorder && is_alike && run.len() < MAX_RUN)
                {
                    Some(run) => run.push(at),
                    None => lane.push(vec![at]),
                }
                depths[at][side] = lane.len();
            }
        }
        Self {
            parts,
            products: outline.products(),
            partners: vec![None; parts.len()],
            is_taken: vec![false; parts.len()],
            lanes,
            depths,
            agenda: Vec::new(),
        }
    }

    /// `due` tells from a part and its partner when it is due for its own sake.
    pub fn set_agenda(&mut self, due: impl Fn(usize, usize) -> usize) {
        // For each wire, the depth of its run in hand, and when that run and all later ones are due.
        let mut runs = vec![(0, usize::MAX, usize::MAX); self.lanes.len()];
        for (at, part) in self.parts.iter().enumerate().rev() {
            let mut own = self.partners[at].map_or(usize::MAX, |partner| due(at, partner));
            for (&wire, depth) in part.wires().iter().zip(self.depths[at]) {
                let (latest, run, later) = &mut runs[wire as usize];
                *later = if std::mem::replace(latest, depth) == depth {
                    *later
                } else {
                    *run
                };
                own = own.min(*later);
            }
            for &wire in part.wires() {
                runs[wire as usize].1 = runs[wire as usize].1.min(own);
            }
            self.agenda.push((own, at));
        }
        self.agenda.sort_unstable_by(|a, b| b.cmp(a));
    }

    /// When the next part is due, and that part. It can be taken.
    pub fn next_due(&mut self) -> Option<(usize, usize)> {
        while self.agenda.pop_if(|next| self.is_taken[next.1]).is_some() {}
        self.agenda.last().copied()
    }

    /// The first run of a wire, in its order.
    pub fn heads(&self, wire: u32) -> impl Iterator<Item = usize> {
        self.lanes[wire as usize]
            .last()
            .into_iter()
            .flatten()
            .rev()
            .copied()
    }

    /// A part that must be taken before this one, if any.
    pub fn blocker(&self, part: usize) -> Option<usize> {
        let mut ports = self.parts[part].wires().iter().zip(self.depths[part]);
        let (&wire, _) = ports.find(|&(&wire, depth)| self.lanes[wire as usize].len() > depth)?;
        self.heads(wire).next()
    }

    pub fn entangler(&self, part: usize) -> Option<Entangler> {
        match self.parts[part] {
            Part::Entangler(entangler) => Some(entangler),
            Part::Rotation(..) => None,
        }
    }

    pub fn take(&mut self, part: usize) {
        self.is_taken[part] = true;
        for &wire in self.parts[part].wires() {
            let is_over = |run: &mut Vec<usize>| {
                run.retain(|&other| !self.is_taken[other]);
                run.is_empty()
            };
            while self.lanes[wire as usize].pop_if(is_over).is_some() {}
        }
    }
}
