//! Qubit routing: the swaps and bridges that put a circuit's CNOTs on a device's pairs.
//!
//! [`Unrouted`] takes the swaps out of a circuit. A [`Task`] lists the two-qubit interactions that
//! are left, and which of them commute. A [`Beam`] searches for the cheapest [`Route`] through them
//! that leaves every qubit where the circuit did. A [`Refinement`] goes on from there, and a
//! [`Rerouting`] chooses between the two. Nothing here proves anything.

mod annealing;
mod beam;
mod device;
mod neighbourhood;
mod placement;
mod refine;
mod rerouting;
mod task;
mod tokens;
mod unroute;

use regraft_circuit::{Circuit, Kind};

pub use beam::Beam;
pub use device::Device;
pub use placement::{Legs, Terms, Trip, anneal, embed};
pub use refine::Refinement;
pub use rerouting::Rerouting;
pub use task::{Interaction, Task};
pub use tokens::swaps_between;
pub use unroute::{Piece, Unrouted};

/// A qubit of the device.
pub type Site = u16;
/// A qubit of the unrouted circuit. It has the number of the site on which it starts.
pub type Qubit = u16;

/// What a swap costs, in CNOTs.
pub const SWAP_COST: u32 = 3;
/// What a swap adds straight after a CNOT on the same pair.
pub const MERGED_SWAP_COST: u32 = 1;
/// What a bridge adds to its CNOT.
pub const BRIDGE_COST: u32 = 3;

/// What a swap adds straight after an interaction on the same pair. With an `rzz` it makes three CNOTs.
#[inline]
fn merged_swap_cost(is_rzz: bool) -> u32 {
    MERGED_SWAP_COST + u32::from(is_rzz)
}

/// The gates that routing knows. Nothing commutes with any other.
#[derive(Clone, Copy, Debug)]
pub struct Kinds {
    /// The only two-qubit gate.
    pub cnot: Kind,
    /// H.
    pub hadamard: Kind,
    /// Rz.
    pub rz: Kind,
    /// X.
    pub flip: Kind,
    /// Whether a phase gadget is to become one `rzz`, and so counts as one CNOT.
    pub has_rzz: bool,
}

/// One step of a routed circuit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// Exchanges the qubits on two neighbouring sites.
    Swap(Site, Site),
    /// Does the task's interaction of this number, on neighbouring sites.
    Interact(u32),
    /// Does it as four CNOTs, across the given site.
    Bridge(u32, Site),
}

/// A way through a task.
#[derive(Clone, Debug, Default)]
pub struct Route {
    /// In time order.
    pub moves: Vec<Move>,
    /// The CNOTs of the routed circuit.
    pub cnots: u32,
}

impl Route {
    /// The route of a task, from this one of its [reversal](Task::reversed).
    pub fn reversed(self, reversal: &Task) -> Self {
        let last = reversal.interactions.len().saturating_sub(1) as u32;
        let mut site_of: Vec<Site> = (0..reversal.goals.len() as Site).collect();
        let mut qubit_at = site_of.clone();
        // The latest move on each site, if it was an interaction.
        let mut latest = vec![None; site_of.len()];
        let mut timed = Vec::with_capacity(self.moves.len());
        for (at, next) in (1..).zip(self.moves) {
            let sites = |number: u32| {
                reversal.interactions[number as usize]
                    .qubits
                    .map(|it| site_of[usize::from(it)])
            };
            let (time, next, sites) = match next {
                Move::Interact(number) => (2 * at, Move::Interact(last - number), sites(number)),
                Move::Bridge(number, middle) => {
                    latest[usize::from(middle)] = None;
                    (2 * at, Move::Bridge(last - number, middle), sites(number))
                }
                Move::Swap(a, b) => {
                    let [one, other] = [a, b].map(usize::from);
                    site_of.swap(qubit_at[one].into(), qubit_at[other].into());
                    qubit_at.swap(one, other);
                    // A merged swap must come after its CNOT in the reversed route too.
                    let merged = latest[one].filter(|_| latest[one] == latest[other]);
                    (merged.map_or(2 * at, |time| time - 1), next, [a, b])
                }
            };
            let mark = matches!(next, Move::Interact(_)).then_some(time);
            sites
                .into_iter()
                .for_each(|site| latest[usize::from(site)] = mark);
            timed.push((time, next));
        }
        timed.sort_unstable_by_key(|&(time, _): &(u32, Move)| std::cmp::Reverse(time));
        Self {
            moves: timed.into_iter().map(|(_, next)| next).collect(),
            cnots: self.cnots,
        }
    }

    /// The swaps after the last interaction.
    pub fn closing_swaps(&self) -> usize {
        (self.moves.iter().rev())
            .take_while(|it| matches!(it, Move::Swap(..)))
            .count()
    }
}

/// Stands for no gate.
const NONE: u32 = u32::MAX;

/// For each side of each gate, the place of the next gate on that wire.
fn successors(circuit: &Circuit) -> Vec<[u32; 2]> {
    let mut next = vec![[NONE; 2]; circuit.gates.len()];
    let mut first = vec![NONE; circuit.wires as usize];
    for (at, gate) in circuit.gates.iter().enumerate().rev() {
        for (side, &wire) in gate.wires().iter().enumerate() {
            next[at][side] = std::mem::replace(&mut first[wire as usize], at as u32);
        }
    }
    next
}
