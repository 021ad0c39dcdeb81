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
mod natives;
mod noise;
mod pace;
mod race;
mod rivals;

use std::sync::Arc;

use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use regraft_check::{Checker, Proved, Routing, pack_layout, without_swaps};
use regraft_circuit::{Circuit, Coupling};
use regraft_qasm::{Program, Relocation};
use regraft_route::{Terms, embed};
use regraft_search::Memory;

use crate::chip::Chip;
pub use crate::chip::{Grid, width_on};
use crate::itinerary::Itinerary;
pub use crate::natives::NativeRoute;
use crate::pace::Pace;
pub use crate::pace::{Allowance, Overgrown};
use crate::race::Lane;

/// The work that goes into looking for a layout with no swap, where no other will do.
const EMBEDDING_WORK: u64 = 3_000_000;
const LEAST_EMBEDDING_WORK: u64 = 20_000;
/// With fewer gates, loading the lemmas that prove a new order takes longer than the route. So such a circuit
/// keeps its order once the time is used up.
const SMALL_GATES: usize = 1_000;

/// What to place, and on what.
pub struct Request<'a> {
    /// In the gates of the checker's library.
    pub input: &'a Program,
    /// Checks by the job's library.
    pub checker: &'a Arc<Checker>,
    /// One for that library. It is left as it is.
    pub memory: &'a Memory,
    /// The pairs that the result may use, unless it may use all.
    pub grid: Option<&'a Grid>,
    /// Whether those are a device's map, and not some of the input's own.
    pub is_on_a_map: bool,
    /// Whether its two-qubit gates must stay as they are, with no swap among them.
    pub holds_gates: bool,
    /// Seeds the search.
    pub seed: u64,
}

/// A placement that has yet to be checked.
pub struct Plan {
    /// A proof's block of layout.
    pub block: Vec<u8>,
    /// About how many gates the placed circuit has.
    pub gates: usize,
    /// The fewest two-qubit gates of any form of the input that was met and that lies on the pairs with no qubit moved.
    pub unmoved: Option<i64>,
}

impl Request<'_> {
    /// A layout for the input just as it is, if the `allowance` finds one. Unless the caller `turns_gates`
    /// round, they too must keep to the directions.
    pub fn renaming(&self, allowance: Allowance, turns_gates: bool) -> Option<Routing> {
        let chip = Chip::new(self.grid?, self).ok()?;
        let itinerary = Itinerary::new(self.input, Some(self.memory), &chip).ok()?;
        let work = match self.holds_gates {
            true => EMBEDDING_WORK,
            false => (Pace::new(allowance).tries()).clamp(LEAST_EMBEDDING_WORK, EMBEDDING_WORK),
        };
        let start = itinerary.start_as_it_is(&chip, turns_gates, work, self.seed)?;
        Some(Routing {
            is_on_a_map: self.is_on_a_map,
            left_out: chip.left_out,
            initial: chip.layout(&itinerary, &start).ok()?,
            moves: Vec::new(),
        })
    }

    /// See [`Plan::unmoved`]. Where a route would write a gadget as one `rzz`, it counts as one.
    fn unmoved(
        &self,
        rivals: &[rivals::Rival],
        chip: Option<&Chip>,
        prover: Option<&Memory>,
    ) -> Option<i64> {
        let (library, circuits) = (self.checker.library(), rivals.iter().map(|it| &it.circuit));
        let lies_on_pairs = |circuit: &&Circuit| {
            (self.grid).is_none_or(|it| Coupling::of_circuit(*circuit).pairs_beyond(&it.pairs) == 0)
        };
        let cheapest =
            (circuits.filter(lies_on_pairs)).min_by_key(|it| library.gate_set().cost_of(*it))?;
        let has_rzz = prover
            .and_then(Memory::routing_kinds)
            .is_some_and(|it| it.has_rzz);
        let gadgets = chip.filter(|_| has_rzz).and_then(|chip| {
            let (circuit, frame) = (cheapest.clone(), self.input.frame.clone());
            Some(
                Itinerary::new(&Program { circuit, frame }, prover, chip)
                    .ok()?
                    .open_gadgets(),
            )
        });
        let written = library.written(cheapest, &Default::default());
        Some(library.gate_set().cost_of(&written).two_qubit - gadgets.unwrap_or(0))
    }

    /// The cheapest placement that the `allowance` finds. It may overrun that for its first.
    pub fn plan(&self, allowance: Allowance) -> anyhow::Result<Plan> {
        let (gate_set, pace) = (self.checker.library().gate_set(), Pace::new(allowance));
        Relocation::new(&self.input.frame)?;
        let keeps_order = pace.is_late() && self.input.circuit.gates.len() < SMALL_GATES;
        let prover = Some(self.memory).filter(|_| !keeps_order);
        let chip = self.grid.map(|it| Chip::new(it, self)).transpose()?;
        if let Some(chip) = &chip {
            // What does not fit is refused before any search.
            chip.layout(&Itinerary::new(self.input, prover, chip)?, &[])?;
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
        let unmoved = self.unmoved(&rivals, chip.as_ref(), prover);
        let pack = |winner: usize, second: Proved, routing: Routing| {
            let gates = second.circuit.gates.len() + 3 * routing.moves.len();
            let circuits = [rivals[winner].proved()?, second];
            Ok(Plan {
                block: pack_layout(circuits, &wires_of[winner], &routing)?,
                gates,
                unmoved,
            })
        };
        let as_it_is = |winner: usize| Proved {
            proof: Vec::new(),
            circuit: unrouted[winner].circuit.clone(),
        };
        let Some(chip) = chip else {
            let winner =
                (0..rivals.len()).min_by_key(|&at| gate_set.cost_of(&unrouted[at].circuit));
            let winner = winner.expect("the input is a rival");
            let routing = Routing::none(self.input.frame.qubits(), false);
            return pack(winner, as_it_is(winner), routing);
        };
        let itineraries = (unrouted.iter()).map(|it| Itinerary::new(it, prover, &chip));
        let itineraries = anyhow::Result::<Vec<_>>::from_iter(itineraries)?;
        let widest = itineraries.iter().max_by_key(|it| it.qubits.len());
        let grids = noise::better_grids(chip.grid, widest.expect("the input is a rival"));
        let mut chips = vec![chip];
        let (winner, chip, second, moves, start) = if self.holds_gates
            || gate_set.kind("cx").is_none()
        {
            let (chip, rng) = (&chips[0], &mut SmallRng::seed_from_u64(self.seed));
            let start = embed(
                &chip.grid.device,
                &itineraries[0].legs,
                Terms::NONE,
                EMBEDDING_WORK,
                rng,
            );
            let cause = if self.holds_gates { NEEDS_SWAPS } else { NO_CX };
            (0, chip, as_it_is(0), Vec::new(), start.context(cause)?)
        } else {
            for grid in &grids {
                chips.push(Chip::new(grid, self)?);
            }
            let (Lane { rival, chip }, trip) = race::run(&chips, &itineraries, &pace, self.seed)?;
            let (second, moves) = itineraries[rival].along(&trip, self, &chips[chip])?;
            (rival, &chips[chip], second, moves, trip.start)
        };
        let routing = Routing {
            is_on_a_map: self.is_on_a_map,
            left_out: chip.left_out,
            initial: chip.layout(&itineraries[winner], &start)?,
            moves,
        };
        pack(winner, second, routing)
    }
}

const NEEDS_SWAPS: &str = "it extracts syndromes, and no layout was found that leaves its gates as \
                           they are; with --syndromes free it is routed, and may lose its distance";
const NO_CX: &str = "it needs swaps, and the library neither has nor defines `cx`";
