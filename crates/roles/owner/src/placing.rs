//! Gives a circuit whose layout is free the one that it is searched in.

mod room;
mod search;
#[cfg(test)]
mod tests;
mod unplaced;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_carry::carry_layout;
use regraft_check::layout_stages;
use regraft_circuit::Coupling;
use regraft_layout::{Overgrown, width_on};
use regraft_runtime::time::Instant;

pub use self::room::Room;
use self::search::Search;
use self::unplaced::Fit;
pub(crate) use self::unplaced::Unplaced;
use crate::carrying::{Claim, Weighed, weigh};
use crate::libraries::JobLibrary;
use crate::lowering::Lowered;
use crate::original::Original;
use crate::placement::ChosenLayout;
use crate::recipe::{LayoutChoice, Limit, Recipe};

/// What a circuit's layout adds to the writing of the report, for each qubit of the map.
const REPORTING_A_QUBIT: Duration = Duration::from_nanos(300);

/// What the search for one circuit's layout may spend.
pub struct Placing<'a> {
    /// What a warning calls the circuit.
    pub name: &'a str,
    /// That of the whole job.
    pub limit: Limit,
    /// The time since the job began.
    pub elapsed: Duration,
    /// How many cores the circuit has to itself.
    pub cores: f64,
    /// Its memory.
    pub room: Room<'a>,
    /// Ends the search at once.
    pub stop: &'a AtomicBool,
    /// Tells the user.
    pub warn: &'a dyn Fn(String),
}

impl Recipe {
    /// What to keep back to report the layout of a circuit. It lists all qubits of the map.
    pub fn time_for_its_layout(&self) -> Duration {
        let map = (self.coupling.map()).filter(|_| self.layout == LayoutChoice::Free);
        REPORTING_A_QUBIT * map.and_then(|it| it.qubits().max()).unwrap_or(0)
    }
}

impl Lowered {
    /// The circuit to search. That is the input, unless its layout is free and another is better or
    /// it is not routed.
    pub fn place(mut self, recipe: &Recipe, placing: &Placing) -> anyhow::Result<Original> {
        let (earlier, library, began) = (self.earlier.take(), self.library.clone(), Instant::now());
        let has_bodies = self.input.frame.has_bodies();
        let limit = self.time_to_carry.map(Limit::Time);
        let carrying = limit.map(|limit| Placing {
            limit,
            elapsed: Duration::ZERO,
            ..*placing
        });
        let carrying = carrying.as_ref().unwrap_or(placing);
        let original = self.settle(recipe, &|unplaced| {
            let earlier = earlier.as_deref().map(|proof| (proof, carrying));
            placing.choose(unplaced, earlier, (&library, recipe.seed), began)
        })?;
        if has_bodies && !original.frame.has_bodies() {
            (placing.warn)(format!(
                "the blocks of {} are not optimised, since its qubits are moved",
                placing.name
            ));
        }
        Ok(original)
    }

    /// Like [`Lowered::place`], in the layout that an earlier owner has `chosen`, or else in the input's own.
    pub fn place_as(
        self,
        recipe: &Recipe,
        chosen: Option<ChosenLayout>,
    ) -> anyhow::Result<Original> {
        self.settle(recipe, &|unplaced| match &chosen {
            Some(chosen) => unplaced.placed_as(chosen).map(Some),
            None if unplaced.fit == Fit::Off => anyhow::bail!("it has not been placed"),
            None => Ok(None),
        })
    }

    /// The circuit that `choose` gives, or else the input where it lies.
    fn settle(
        mut self,
        recipe: &Recipe,
        choose: &dyn Fn(&Unplaced) -> anyhow::Result<Option<Original>>,
    ) -> anyhow::Result<Original> {
        if recipe.layout == LayoutChoice::Keep {
            return Ok(self.input);
        }
        let whole = (self.text_with_bodies.take()).map(|it| self.without_bodies(&it, recipe));
        let unplaced = Unplaced::of(self.input, (self.is_routed, self.max_depth), recipe);
        if let Some(whole) = whole.transpose()? {
            // It gains either by a layout or in its bodies. If it runs as it is, the larger part decides.
            let executed = unplaced.input.counts()?.two_qubit_executed.unwrap_or(0);
            if unplaced.fit == Fit::Off {
                return whole.settle(recipe, choose);
            } else if executed < 2 * whole.input.counts()?.two_qubit as u64
                && let placed = whole.settle(recipe, choose)?
                && placed.placement.is_some()
            {
                return Ok(placed);
            }
            return unplaced.where_it_lies();
        }
        match (choose(&unplaced), self.text_with_kept_calls.take()) {
            (Ok(Some(placed)), _) => Ok(unplaced.into_placed(placed)),
            (Ok(None), _) => unplaced.where_it_lies(),
            // A call that the device cannot run as it is gets the meaning that its include gives it.
            (Err(_), Some(text)) => {
                self.input = unplaced.into_input();
                self.lower_kept_calls(&text, recipe)?;
                self.settle(recipe, choose)
            }
            (Err(cause), None) => Err(cause),
        }
    }
}

/// Whether `placed` is within its bound before any search.
fn is_shallow_enough(placed: &Original) -> bool {
    placed.baseline.is_routed()
        || (placed.counts()).is_ok_and(|it| placed.allows_depth(|| it.two_qubit_depth))
}

impl Placing<'_> {
    /// The placed circuit, unless the input is on its pairs and none is better.
    ///
    /// The layout of an `earlier` proof stays, unless a new one beats its result even before any search.
    fn choose(
        &self,
        unplaced: &Unplaced,
        earlier: Option<(&[u8], &Placing)>,
        (library, seed): (&JobLibrary, u64),
        began: Instant,
    ) -> anyhow::Result<Option<Original>> {
        let (input, fit) = (&*unplaced.input, unplaced.fit);
        // A placement that is just as cheap is better than gates that must be turned.
        let handicap = i64::from(fit == Fit::Against);
        let mut bar = match fit {
            Fit::Runs => input.written_two_qubit()?,
            Fit::Against | Fit::Off => input.counts()?.two_qubit + handicap,
        };
        let mut carried = None;
        if let Some((proof, carrying)) = earlier {
            carried = carrying.as_in(proof, unplaced);
            match carrying.count_after(proof, carried.as_ref().unwrap_or(input)) {
                Ok(count) if carried.is_some() && fit == Fit::Off => bar = count,
                Ok(count) if count < bar && (carried.is_some() || fit == Fit::Runs) => bar = count,
                _ => carried = None,
            }
        }
        let search = Search {
            placing: self,
            unplaced,
            library,
            seed,
            began,
        };
        let (name, found) = (self.name, search.run());
        match found {
            found if fit == Fit::Off && carried.is_none() => return Ok(Some(found?.placed)),
            Ok(found) => {
                let unmoved = found.unmoved.filter(|_| carried.is_none());
                let (count, bar) = (
                    found.placed.written_two_qubit()?,
                    unmoved.map_or(bar, |it| bar.min(it + handicap)),
                );
                let is_better = match found.placed.error_rates() {
                    Some(rates) => {
                        let rival = carried.as_ref().unwrap_or(input);
                        (found.placed.loss_with(rates, count), count)
                            < (rival.loss_with(rates, bar), bar)
                    }
                    None => count < bar,
                };
                if is_better {
                    if is_shallow_enough(&found.placed) {
                        return Ok(Some(found.placed));
                    }
                    (self.warn)(format!(
                        "{name} has a cheaper layout, which is deeper than --max-depth allows"
                    ));
                }
            }
            Err(cause) if input.held.is_empty() && carried.is_none() => {
                (self.warn)(format!("{name} keeps its layout: {cause:#}"));
            }
            Err(_) => {}
        }
        Ok(carried)
    }

    /// The input in the layout of an earlier `proof`, if that holds and is for this job's pairs.
    fn as_in(&self, proof: &[u8], unplaced: &Unplaced) -> Option<Original> {
        let (input, is_on_a_map) = (&unplaced.input, unplaced.map.is_some());
        let ([_, unrouted], routing) = layout_stages(proof).ok()??;
        let gates = unrouted.circuit.gates.len().max(input.size) + 3 * routing.moves.len();
        let lacks_memory = || {
            (self.warn)(format!(
                "the earlier layout of {} is not carried, for lack of memory",
                self.name
            ))
        };
        let block = carry_layout(proof, &input.checker, &input.program(), self.patience());
        let block = block.inspect_err(|_| lacks_memory()).ok()??;
        let place = || unplaced.placed(block, unplaced.may_release_held_gates());
        let placed = self.room.make(gates, place);
        if placed.as_ref().is_err_and(|it| it.is::<Overgrown>()) {
            lacks_memory();
        }
        let mut placed = placed.ok()?;
        placed.placement.as_mut()?.is_carried = true;
        let fits = match &placed.coupling {
            None => routing.moves.is_empty(),
            Some(pairs) => {
                placed.frame.qubits() == width_on(pairs, is_on_a_map, input.frame.qubits())
                    && Coupling::of_circuit(&placed.sliced()).pairs_beyond(pairs) == 0
            }
        };
        (fits && is_shallow_enough(&placed) && routing.is_on_a_map == is_on_a_map).then_some(placed)
    }

    /// The two-qubit gates that `original` has once `proof` is carried to it.
    fn count_after(&self, proof: &[u8], original: &Original) -> anyhow::Result<i64> {
        let Weighed { claim, start } = weigh(original, (proof, self.name), self.patience());
        anyhow::ensure!(claim != Claim::Unusable, "it cannot be read");
        let count = original.counts()?.two_qubit - start.map_or(0, |it| it.gain.two_qubit);
        Ok(count.min(original.written_two_qubit()?))
    }

    /// Holds for a quarter of the time that was left at first.
    fn patience(&self) -> impl Fn() -> bool {
        let began = Instant::now();
        let time = match self.limit {
            Limit::Tries(_) => Duration::MAX,
            Limit::Time(time) => time.saturating_sub(self.elapsed) / 4,
        };
        let stop = self.stop;
        move || began.elapsed() < time && !stop.load(Relaxed)
    }
}
