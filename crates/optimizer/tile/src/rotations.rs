//! Keeping the T count, and the count of other non-Clifford rotations, at or below the input's.
//!
//! A win may add such rotations only as far as other wins of its tile have removed them, and each
//! removal is spent once. A win that removes no two-qubit cost may never be published, so only its
//! descendants may spend what it has removed. See `journal/rotation-counts.md`.

use regraft_circuit::{GateSet, NonClifford};
use regraft_diff::Rewrite;
use regraft_diff::graph::Node;

/// The rotations that a tile's wins have removed, and no descendant has taken over.
pub struct SpareRotations {
    /// What any win may spend.
    common: NonClifford,
    /// By win, what only its descendants may. The first stands for none, and stays empty.
    spare: Vec<NonClifford>,
    /// By node, the win that made its gate.
    makers: Vec<u32>,
}

/// What a win would have to spare, and the wins that it takes that over from.
pub struct Inheritance {
    spare: NonClifford,
    is_gaining: bool,
    parents: Vec<u32>,
}

impl SpareRotations {
    pub fn new() -> Self {
        Self {
            common: NonClifford::default(),
            spare: vec![NonClifford::default()],
            makers: Vec::new(),
        }
    }

    /// The T gates that any win may add.
    pub fn t_count(&self) -> usize {
        self.common.t.max(0) as usize
    }

    /// `None` if `rewrite` adds more rotations than it may spend.
    pub fn inherit(
        &self,
        rewrite: &Rewrite,
        consumed: &[Node],
        gates: &GateSet,
    ) -> Option<Inheritance> {
        let makers = consumed
            .iter()
            .filter_map(|node| self.makers.get(node.index()).copied());
        let has_some = |&maker: &u32| self.spare[maker as usize] != NonClifford::default();
        let mut parents: Vec<u32> = makers.filter(has_some).collect();
        parents.sort_unstable();
        parents.dedup();
        let own = rewrite.rotations_saved(gates);
        let spare = (parents.iter()).fold(own, |sum, &parent| sum + self.spare[parent as usize]);
        let (all, is_gaining) = (spare + self.common, rewrite.gain(gates).two_qubit > 0);
        (!all.is_overdrawn()).then_some(Inheritance {
            spare,
            is_gaining,
            parents,
        })
    }

    /// Notes that the win has been placed, and has made these gates.
    pub fn settle(&mut self, inheritance: Inheritance, made: &[Node]) {
        let Inheritance {
            spare: all,
            is_gaining,
            parents,
        } = inheritance;
        let kept = |count: i64| if is_gaining { 0 } else { count.max(0) };
        let spare = NonClifford {
            t: kept(all.t),
            other_rotations: kept(all.other_rotations),
        };
        self.common = self.common + all - spare;
        for parent in parents {
            self.spare[parent as usize] = NonClifford::default();
        }
        let win = (spare != NonClifford::default()).then(|| {
            self.spare.push(spare);
            self.spare.len() as u32 - 1
        });
        self.set_maker(made, win.unwrap_or(0));
    }

    fn set_maker(&mut self, gates: &[Node], win: u32) {
        for gate in gates {
            if self.makers.len() <= gate.index() {
                self.makers.resize(gate.index() + 1, 0);
            }
            self.makers[gate.index()] = win;
        }
    }
}
