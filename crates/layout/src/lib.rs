//! Chooses where a circuit's qubits start and end on a device, and a route between.
//!
//! ```text
//! input ─▶ rivals ─▶ itineraries ─▶ race ─▶ a proof's block of layout
//! ```
//!
//! Short searches give rival forms of the input. Each loses its swaps, and is routed from several
//! layouts. Nothing here is trusted: the checker makes the placed circuit from the block.

mod chip;
mod itinerary;
mod pace;
mod race;
mod rivals;

use std::sync::Arc;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use regraft_check::{Checker, Proved, Routing, pack_layout, without_swaps};
use regraft_circuit::Coupling;
use regraft_qasm::{Program, Relocation};
use regraft_route::{Terms, embed};
use regraft_search::Memory;

use crate::chip::Chip;
pub use crate::chip::site_count;
use crate::itinerary::Itinerary;
pub use crate::pace::Allowance;
use crate::pace::Pace;

/// The work that goes into looking for a layout with no swap, where no other will do.
const EMBEDDING_WORK: u64 = 3_000_000;

/// What to place, and on what.
pub struct Request<'a> {
    /// In the gates of the checker's library.
    pub input: &'a Program,
    /// Checks by the job's library.
    pub checker: &'a Arc<Checker>,
    /// One for that library. It is left as it is.
    pub memory: &'a Memory,
    /// The pairs that the result may use, unless it may use all.
    pub pairs: Option<&'a Coupling>,
    /// Whether those are a device's map, and not some of the input's own.
    pub is_on_a_map: bool,
    /// Whether its two-qubit gates must stay as they are, with no swap among them.
    pub holds_gates: bool,
    /// Seeds the search.
    pub seed: u64,
}

impl Request<'_> {
    /// The block for the cheapest placement that the `allowance` finds. It may overrun that for its first.
    pub fn plan(&self, allowance: Allowance) -> anyhow::Result<Vec<u8>> {
        let (gate_set, pace) = (self.checker.library().gate_set(), Pace::new(allowance));
        Relocation::new(&self.input.frame)?;
        let chip = self.pairs.map(|it| Chip::new(it, self)).transpose()?;
        if let Some(chip) = &chip {
            // What does not fit is refused before any search.
            chip.layout(&Itinerary::new(self.input, self.memory, chip)?, &[])?;
        }
        let rivals = rivals::of(self, &pace)?;
        let unswap = |rival: &rivals::Rival| {
            let (circuit, frame) = (rival.circuit.clone(), self.input.frame.clone());
            Ok(without_swaps(
                &Program { circuit, frame },
                self.is_on_a_map,
                gate_set,
            )?)
        };
        let unrouted = anyhow::Result::<Vec<_>>::from_par_iter(rivals.par_iter().map(unswap))?;
        let (unrouted, wires_of): (Vec<_>, Vec<_>) = unrouted.into_iter().unzip();
        let pack = |winner: usize, second: Proved, routing: Routing| {
            let circuits = [rivals[winner].proved()?, second];
            Ok(pack_layout(circuits, &wires_of[winner], &routing)?)
        };
        let cost = |program: &Program| gate_set.cost_of(&program.circuit);
        ensure!(
            !self.holds_gates || cost(&unrouted[0]) == cost(self.input),
            NEEDS_SWAPS
        );
        let as_it_is = |winner: usize| Proved {
            proof: Vec::new(),
            circuit: unrouted[winner].circuit.clone(),
        };
        let Some(chip) = chip else {
            let winner = (0..rivals.len()).min_by_key(|&at| cost(&unrouted[at]));
            let winner = winner.expect("the input is a rival");
            let routing = Routing::none(self.input.frame.qubits(), false);
            return pack(winner, as_it_is(winner), routing);
        };
        let itineraries = (unrouted.iter()).map(|it| Itinerary::new(it, self.memory, &chip));
        let itineraries = anyhow::Result::<Vec<_>>::from_iter(itineraries)?;
        let (winner, second, moves, start) = if self.holds_gates || gate_set.kind("cx").is_none() {
            let rng = &mut SmallRng::seed_from_u64(self.seed);
            let start = embed(
                &chip.device,
                &itineraries[0].legs,
                Terms::NONE,
                EMBEDDING_WORK,
                rng,
            );
            let cause = if self.holds_gates { NEEDS_SWAPS } else { NO_CX };
            (0, as_it_is(0), Vec::new(), start.context(cause)?)
        } else {
            let (winner, trip) = race::run(&chip, &itineraries, &pace, self.seed)?;
            let (second, moves) = itineraries[winner].along(&trip, self, &chip)?;
            (winner, second, moves, trip.start)
        };
        let routing = Routing {
            is_on_a_map: self.is_on_a_map,
            left_out: 0,
            initial: chip.layout(&itineraries[winner], &start)?,
            moves,
        };
        pack(winner, second, routing)
    }
}

const NEEDS_SWAPS: &str = "it extracts syndromes, and no layout was found that leaves its gates as \
                           they are; with --syndromes free it is routed, and may lose its distance";
const NO_CX: &str = "it needs swaps, and the library neither has nor defines `cx`";
