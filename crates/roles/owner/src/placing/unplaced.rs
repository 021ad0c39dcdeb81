//! A circuit whose layout is free, and what a block of layout makes of it. Nothing here searches, so an owner, its
//! successor and a client come to the same placed circuit.

use std::sync::Arc;

use anyhow::{Context, ensure};
use regraft_check::{check_fences, check_placed};
use regraft_circuit::{Coupling, Held};
use regraft_qasm::Frame;

use crate::depth::MaxDepth;
use crate::lowering::held_in;
use crate::original::Original;
use crate::placement::{ChosenLayout, Placement};
use crate::recipe::Recipe;

/// How an input lies on its map. With no map, any input runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fit {
    /// It has gates off the pairs, or on dead qubits.
    Off,
    /// It lies on the pairs, but goes against their directions.
    Against,
    /// It runs just as it is.
    Runs,
}

/// See the module.
pub(crate) struct Unplaced {
    pub(super) input: Arc<Original>,
    pub(super) map: Option<Arc<Coupling>>,
    pub(super) fit: Fit,
    /// The factor of its own depth that a placed circuit may reach, even past its input's bound.
    max_depth: MaxDepth,
    /// As in its [`Recipe`].
    is_of_0_4_0: bool,
}

impl Unplaced {
    /// For an `input` that `is_routed` or not, and whose own bound on depth is `settled` so.
    ///
    /// If it could run as it is, a factor that was asked for holds in any layout. The default yields to a cheaper
    /// layout, since that is taken whole or not at all. See `journal/depth.md`.
    pub fn of(
        mut input: Original,
        (is_routed, settled): (bool, MaxDepth),
        recipe: &Recipe,
    ) -> Self {
        let map = recipe.coupling.map().map(|it| input.pairs_on(it));
        let fit = match &map {
            Some(map) if !is_routed || check_placed(map, &input.sliced_program()).is_err() => {
                Fit::Off
            }
            Some(map) if !input.suits(map) || input.is_written_against(map.directions()) => {
                Fit::Against
            }
            _ => Fit::Runs,
        };
        let max_depth = match fit {
            Fit::Runs if recipe.max_depth == MaxDepth::Auto && input.depth.is_some() => {
                MaxDepth::SAME
            }
            Fit::Runs => MaxDepth::Unbounded,
            Fit::Against | Fit::Off => settled,
        };
        input.is_layout_free = true;
        Self {
            input: Arc::new(input),
            map,
            fit,
            max_depth,
            is_of_0_4_0: recipe.is_of_0_4_0,
        }
    }

    /// The pairs that it is placed on.
    pub(super) fn pairs(&self) -> Option<&Arc<Coupling>> {
        self.map.as_ref().or(self.input.coupling.as_ref())
    }

    /// Whether it has held gates that cannot stay as they are, and have no distance to lose, as in teleportation.
    pub(super) fn may_release_held_gates(&self) -> bool {
        let (input, gates) = (&self.input, self.input.checker.library().gate_set());
        self.fit == Fit::Off && !input.held.is_empty() && !input.program().may_be_a_code(gates)
    }

    /// The circuit that `block` leads to. It holds the gates that the input holds, unless it cannot and
    /// `may_release` them.
    pub(super) fn placed(&self, block: Vec<u8>, may_release: bool) -> anyhow::Result<Original> {
        let (input, checker) = (&self.input, &self.input.checker);
        let (placement, program) = Placement::new(input.clone(), block)?;
        if let Some(pairs) = self.pairs() {
            ensure!(
                check_fences(pairs, [&Frame::default(), &program.frame]).is_ok(),
                "it cannot be routed: a kept statement has gates among more than two qubits, or \
                 needs both directions of a one-way pair"
            );
        }
        (self.map.iter()).try_for_each(|map| check_placed(map, &program))?;
        let held = (!input.held.is_empty() && placement.only_moves_qubits)
            .then(|| held_in(&program, checker.library().gate_set(), self.is_of_0_4_0))
            .filter(|it| it.len() == input.held.len());
        ensure!(
            input.held.is_empty() || held.is_some() || may_release,
            "its syndrome extraction cannot follow its qubits; with --syndromes free it is routed, \
             and may lose its distance"
        );
        let mut placed = Original::new(program, checker.clone(), self.pairs().cloned());
        (placed.held, placed.placement) = (held.unwrap_or_default(), Some(placement));
        (placed.is_layout_free, placed.is_on_a_map) = (true, input.is_on_a_map);
        placed.source = input.source.clone();
        placed.has_default_depth = input.has_default_depth;
        placed.keep_own_gates();
        self.bounded(placed)
    }

    /// The circuit that was `chosen` for it before.
    pub(super) fn placed_as(&self, chosen: &ChosenLayout) -> anyhow::Result<Original> {
        let mut placed = self.placed(chosen.block.clone(), self.may_release_held_gates())?;
        if let Some([text, block]) = &chosen.own_route {
            placed.baseline = placed.routed_baseline(text, block.clone())?.0;
        }
        Ok(placed)
    }

    fn bounded(&self, mut placed: Original) -> anyhow::Result<Original> {
        let bounds = [self.max_depth.limit(&placed)?, self.input.depth.clone()];
        placed.depth = bounds.into_iter().flatten().max_by_key(|it| it.limit);
        Ok(placed)
    }

    /// Hands the input over to the circuit that was `placed` from it. No other may be left.
    pub(super) fn into_placed(self, mut placed: Original) -> Original {
        drop(self);
        let placement = placed.placement.as_mut().expect("it was placed");
        if placed.held.is_empty() {
            let input = Arc::get_mut(&mut placement.input).expect("it has one placement");
            input.held = Held::default();
        }
        placed
    }

    /// The input, however it fits.
    pub(super) fn into_input(self) -> Original {
        Arc::into_inner(self.input).expect("its placements have gone")
    }

    /// The input with no qubit moved, held to the directions of its map. Fails if it is not on that.
    pub fn where_it_lies(self) -> anyhow::Result<Original> {
        let (fit, map, max_depth) = (self.fit, self.map.clone(), self.max_depth);
        let has_begun = self.is_of_0_4_0;
        ensure!(fit != Fit::Off, "it does not lie on the map's pairs");
        let Some(map) = map.filter(|_| fit == Fit::Against) else {
            return Ok(self.into_input());
        };
        let mut turned = self.into_input().turned_to(&map);
        (turned.bound_depth(max_depth, has_begun)).context("it cannot be turned")?;
        Ok(turned)
    }
}
