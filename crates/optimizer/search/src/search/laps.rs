//! Starting and ending the laps that route a tile anew.

use regraft_provers::clifford::Cast;

use super::{Run, Searcher, TileSearch};
use crate::routing::{Lap, LeanLap};

/// With so many tries for each gate, the first lap comes before most of the first pass.
const EARLY_LAP_TRIES: u64 = 40;
/// A tile is taken to be kept, with no lease renewed, once each gate has had so many more tries.
const KEPT_AGE: f32 = 50.0;
/// Several workers could share the next lap over a tile with so many gates.
const SHARED_TILE_GATES: i64 = 40_000;

/// The routing of a coupled tile that is no trial.
#[derive(Default)]
pub(super) struct Laps {
    current: Option<Box<Lap>>,
    lean: Option<Box<LeanLap>>,
    has_lapped: bool,
    /// Whether none may begin before the lease is renewed.
    is_put_off: bool,
    /// Whether the current lap began straight after another, and no lease has been renewed since.
    /// The worker is then free to go, or one tile would hold it from lap to lap.
    is_unclaimed: bool,
    /// The age at which a lap has ended since then. Time that is too short for this worker to go over the
    /// tile again may do for several, so only one that keeps the tile may call the next lap off.
    ended_at: Option<f32>,
}

impl Laps {
    pub fn claims_stay(&self) -> bool {
        (self.current.is_some() || self.lean.is_some()) && !self.is_unclaimed
    }
}

impl Searcher {
    /// The gates that the scout knows, if the library lets it run.
    pub(crate) fn cast(&self) -> Option<Cast> {
        Some(self.memory.pass_rules.network.as_ref()?.cast)
    }
}

impl TileSearch {
    /// Says that the tile's lease has been renewed, so that what has begun may [engage](Self::is_engaged) it.
    pub fn renew(&mut self) {
        if let Some(laps) = &mut self.laps {
            (laps.is_unclaimed, laps.is_put_off, laps.ended_at) = (false, false, None);
        }
    }

    /// Begins no lap until the lease is [renewed](Self::renew), because other circuits wait for the worker.
    pub fn forgo_laps(&mut self) {
        if let Some(laps) = &mut self.laps {
            laps.is_put_off = true;
        }
    }
}

impl Run<'_, '_> {
    /// Takes the lap that is under way or due a little further. `None` if there is none.
    pub(super) fn route(&mut self) -> Option<()> {
        if let Some(mut lean) = self.tile.laps.as_mut()?.lean.take() {
            let rules = self.searcher.memory.pass_rules.clone();
            let goes_on = lean.advance(&rules, &mut self.placer());
            self.tile.laps.as_mut()?.lean = goes_on.map(|()| lean);
            return Some(());
        }
        let TileSearch {
            draft,
            effort,
            laps,
            is_whole,
            ..
        } = self.tile;
        let (laps, age) = (laps.as_mut()?, effort.age());
        let Some(lap) = &mut laps.current else {
            (!laps.is_put_off).then_some(())?;
            // The first pass aligns swaps and shortens words, so that a region holds more.
            let is_ready = draft.routing.is_aligned
                || self.tile.has_had_first_pass
                || !effort.routing.is_first();
            let rules = self.searcher.memory.routing_rules.as_ref()?;
            let has_time = draft.stay >= EARLY_LAP_TRIES * draft.cost.gates as u64;
            draft.routing.awaits_lap = !is_ready && has_time;
            (is_ready && !draft.is_engaged && (*is_whole || !laps.has_lapped)).then_some(())?;
            effort.routing.is_in_use = true;
            let mut schedule = effort.routing;
            let style = schedule.next_lap(draft.cost.gates, draft.stay, age);
            let goes_on = style.is_some_and(|style| !style.only_refines);
            let is_kept = laps.ended_at.is_none_or(|then| age > then + KEPT_AGE);
            (goes_on || is_kept || *is_whole || draft.cost.gates < SHARED_TILE_GATES).then_some(())?;
            effort.routing = schedule;
            let style = style?;
            if let Some(cast) = self.searcher.cast().filter(|_| style.only_refines && regraft_route::knob("LEAN", 0.) > 0.) {
                let seed = rand::RngExt::random(&mut self.searcher.rng);
                laps.lean = Some(Box::new(LeanLap::new(draft, rules, cast, seed)));
                effort.routing.note(style, draft.cost.gates, [0, 1], *is_whole);
                (self.tile.tidying, self.tile.until_tidying) = (None, 0);
                return Some(());
            }
            laps.current = Some(Box::new(Lap::new(rules.clone(), draft, style)));
            laps.is_unclaimed = laps.has_lapped;
            return Some(());
        };
        if lap.advance(draft, self.searcher, &mut self.meter).is_none() {
            if regraft_route::knob("V", 0.) > 0. { eprintln!("lap refines {} tries {} {} -> {} gates {} stay {}", lap.style.only_refines, lap.style.tries_a_gate, lap.cnots, draft.cost.two_qubit, draft.cost.gates, draft.stay); }
            if regraft_route::knob("STOP", 0.) > 0. { println!("0 {0} {0} {0}", draft.cost.two_qubit); std::process::exit(0); }
            let gain = [lap.cnots - draft.cost.two_qubit, lap.cnots];
            effort
                .routing
                .note(lap.style, draft.cost.gates, gain, *is_whole);
            (laps.current, laps.has_lapped, laps.ended_at) = (None, true, Some(age));
            draft.routing.is_compiled = false;
            (self.tile.tidying, self.tile.until_tidying) = (None, 0);
        }
        Some(())
    }
}
