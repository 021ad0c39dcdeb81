//! Gives a circuit whose layout is free the one that it is searched in.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::ensure;
use regraft_carry::carry_layout;
use regraft_check::{layout_stages, unlisted_qubits};
use regraft_circuit::{Coupling, Held};
use regraft_layout::{Allowance, Request, site_count};
use regraft_qasm::Frame;
use regraft_runtime::cpu::tries_in;
use regraft_runtime::time::Instant;
use regraft_search::Memory;

use crate::carrying::{place_proof, worthwhile};
use crate::depth::MaxDepth;
use crate::libraries::JobLibrary;
use crate::lowering::Lowered;
use crate::original::Original;
use crate::placement::Placement;
use crate::recipe::{CouplingChoice, LayoutChoice, Limit, Recipe};

/// The share of the job's time that placing all its circuits may take. A budget of tries grows by as much.
const SHARE: f64 = 0.4;
/// A circuit gets no more than so many tries for each gate, and so many besides.
const TRIES_A_GATE: u64 = 20_000;
const LEAST_TRIES: u64 = 2_000_000;
/// Nor more time than this, since no worker can start on it meanwhile.
const MAX_TIME: Duration = Duration::from_secs(60);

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
    /// Ends the search at once.
    pub stop: &'a AtomicBool,
}

impl Lowered {
    /// The circuit to search. That is the input, unless its layout is free and another is better or
    /// it is not routed.
    ///
    /// The layout of an earlier proof stays, unless a new one beats its result even before any search.
    pub fn place(self, recipe: &Recipe, placing: &Placing) -> anyhow::Result<Original> {
        if recipe.layout == LayoutChoice::Keep {
            return Ok(self.input);
        }
        let ([is_routed, is_misfit], recipe) = (self.fit(recipe), &self.for_placing(recipe));
        let Self {
            mut input,
            library,
            earlier,
            ..
        } = self;
        input.is_layout_free = true;
        let input = Arc::new(input);
        let mut bar = input.counts()?.two_qubit - input.surplus() + i64::from(is_misfit);
        let (began, mut carried) = (Instant::now(), None);
        if let Some(proof) = &earlier {
            carried = placing.as_in(proof, &input, recipe);
            match placing.count_after(proof, carried.as_ref().unwrap_or(&input)) {
                Ok(count) if carried.is_some() && !is_routed => bar = count,
                Ok(count) if count < bar && (carried.is_some() || !is_misfit) => bar = count,
                _ => carried = None,
            }
        }
        let elapsed = placing.elapsed + began.elapsed();
        let block = Placing {
            elapsed,
            ..*placing
        }
        .search(&input, recipe, &library);
        match block.and_then(|block| placed(&input, recipe, block)) {
            placed if !is_routed && carried.is_none() => return placed,
            Ok(placed) if placed.counts()?.two_qubit < bar => {
                if is_shallow_enough(&placed) {
                    return Ok(placed);
                }
                let name = placing.name;
                tracing::warn!(
                    "{name} has a cheaper layout, which is deeper than --max-depth allows"
                );
            }
            Err(cause) if input.held.is_empty() && carried.is_none() => {
                tracing::warn!("{} keeps its layout: {cause:#}", placing.name);
            }
            _ => {}
        }
        Ok(carried.unwrap_or_else(|| Arc::into_inner(input).expect("its placement has gone")))
    }

    /// Like [`Lowered::place`], in the layout that an earlier owner has chosen: the one that a proof's
    /// `block` leads to, or else the input's own.
    pub fn place_as(self, recipe: &Recipe, block: Option<Vec<u8>>) -> anyhow::Result<Original> {
        let block = block.map(|it| (it, self.for_placing(recipe)));
        let mut input = self.input;
        input.is_layout_free = recipe.layout == LayoutChoice::Free;
        match block {
            Some((block, recipe)) => placed(&Arc::new(input), &recipe, block),
            None => Ok(input),
        }
    }

    /// Whether it lies on the qubits and pairs of its map, and whether it goes against their directions.
    fn fit(&self, recipe: &Recipe) -> [bool; 2] {
        match &recipe.coupling {
            CouplingChoice::Fixed(map) => [
                self.is_routed && unlisted_qubits(&self.input.program(), map).is_empty(),
                !suits(&self.input, map),
            ],
            _ => [self.is_routed, false],
        }
    }

    /// `recipe` with the factor of its own depth that a placed circuit may reach, even past its input's bound.
    ///
    /// If the input could run as it is, a factor that was asked for holds in any layout. The default yields to
    /// a cheaper layout, since that is taken whole or not at all. See `journal/depth.md`.
    fn for_placing(&self, recipe: &Recipe) -> Recipe {
        let max_depth = match self.fit(recipe) {
            [true, false] if recipe.max_depth == MaxDepth::Auto && self.input.depth.is_some() => {
                MaxDepth::SAME
            }
            [true, false] => MaxDepth::Unbounded,
            _ => self.max_depth,
        };
        Recipe {
            max_depth,
            ..recipe.clone()
        }
    }
}

fn is_shallow_enough(placed: &Original) -> bool {
    (placed.counts()).is_ok_and(|it| placed.allows_depth(|| it.two_qubit_depth))
}

/// The pairs that `input` is placed on.
fn pairs_for(input: &Original, recipe: &Recipe) -> Option<Arc<Coupling>> {
    match &recipe.coupling {
        CouplingChoice::Fixed(map) => Some(map.clone()),
        _ => input.coupling.clone(),
    }
}

impl Placing<'_> {
    /// `input` in the layout of an earlier `proof`, if that holds and is for this job's pairs.
    fn as_in(&self, proof: &[u8], input: &Arc<Original>, recipe: &Recipe) -> Option<Original> {
        let block = carry_layout(proof, &input.checker, &input.program(), self.patience())?;
        let mut placed = placed(input, recipe, block).ok()?;
        placed.placement.as_mut()?.is_carried = true;
        let (_, routing) = layout_stages(proof).ok()??;
        let is_on_a_map = matches!(recipe.coupling, CouplingChoice::Fixed(_));
        let fits = match &placed.coupling {
            None => routing.moves.is_empty(),
            Some(pairs) => {
                let program = placed.program();
                program.frame.qubits() == site_count(pairs, input.frame.qubits())
                    && Coupling::of_circuit(&program.circuit).pairs_beyond(pairs) == 0
                    && (!is_on_a_map || unlisted_qubits(&program, pairs).is_empty())
            }
        };
        // The earlier job may have held no gate.
        let keeps_held = input.held.is_empty() || is_only_renumbered(proof, input, &placed);
        (fits && keeps_held && is_shallow_enough(&placed) && routing.is_on_a_map == is_on_a_map)
            .then_some(placed)
    }

    /// The two-qubit gates that `original` has once `proof` is carried to it.
    fn count_after(&self, proof: &[u8], original: &Original) -> anyhow::Result<i64> {
        let carried = worthwhile(place_proof(original, proof, self.patience())?, self.name);
        Ok(original.counts()?.two_qubit - carried.map_or(0, |it| it.gain.two_qubit))
    }

    /// Holds for a quarter of the time that was left at first.
    fn patience(&self) -> impl Fn() -> bool {
        let began = Instant::now();
        let time = match self.limit {
            Limit::Tries(_) => Duration::MAX,
            Limit::Time(time) => time.saturating_sub(self.elapsed) / 4,
        };
        move || began.elapsed() < time && !self.stop.load(Relaxed)
    }

    /// The part of a proof that leads from `input` to the best layout that is found.
    fn search(
        &self,
        input: &Original,
        recipe: &Recipe,
        library: &JobLibrary,
    ) -> anyhow::Result<Vec<u8>> {
        let (checker, pairs) = (&input.checker, pairs_for(input, recipe));
        let request = Request {
            input: &input.program(),
            checker,
            memory: (library.memory).get_or_init(|| Memory::new(checker.library().clone())),
            pairs: pairs.as_deref(),
            is_on_a_map: matches!(recipe.coupling, CouplingChoice::Fixed(_)),
            holds_gates: !input.held.is_empty(),
            seed: recipe.seed,
        };
        // A pool of its own, so that the circuits which are under way are still checked.
        #[expect(
            clippy::disallowed_types,
            reason = "its caller waits, and it only computes"
        )]
        let pool = rayon::ThreadPoolBuilder::new().num_threads(self.cores.max(1.0) as usize);
        let allowance = self.allowance(input.size);
        pool.build()?.install(|| request.plan(allowance))
    }

    /// That of a circuit of so many `gates`.
    fn allowance(&self, gates: usize) -> Allowance<'_> {
        let most = LEAST_TRIES + TRIES_A_GATE * gates as u64;
        let (tries, time) = match self.limit {
            Limit::Tries(tries) => (most.min((tries as f64 * SHARE) as u64), None),
            Limit::Time(time) => {
                let all = time.mul_f64(SHARE);
                let left = all.saturating_sub(self.elapsed);
                let time = all.mul_f64(self.cores).min(left).min(MAX_TIME);
                tries_in(time).map_or((most, Some(time)), |it| (most.min(it), None))
            }
        };
        let stop = self.stop;
        Allowance { tries, time, stop }
    }
}

/// Whether `placed` has the very gates of `input`: the layout of `proof` has no step and no swap.
fn is_only_renumbered(proof: &[u8], input: &Original, placed: &Original) -> bool {
    let gates = input.checker.library().gate_set();
    let stages = layout_stages(proof).ok().flatten();
    stages.is_some_and(|(circuits, routing)| {
        circuits.iter().all(|it| it.proof.is_empty()) && routing.moves.is_empty()
    }) && gates.cost_of(&*input.circuit()) == gates.cost_of(&*placed.circuit())
}

/// The circuit that `block` leads to from `input`.
fn placed(input: &Arc<Original>, recipe: &Recipe, block: Vec<u8>) -> anyhow::Result<Original> {
    let (checker, pairs) = (&input.checker, pairs_for(input, recipe));
    let (placement, program) = Placement::new(input.clone(), block)?;
    if let Some(pairs) = &pairs {
        let against = program
            .frame
            .first_new_against(pairs.directions(), &Frame::default());
        ensure!(
            program.frame.check_fences(pairs).is_ok() && against.is_none(),
            "it cannot be routed: a kept statement has gates among more than two qubits, or \
                 needs both directions of a one-way pair"
        );
    }
    let held = match input.held.is_empty() {
        true => Held::default(),
        false => program.syndrome_extraction(checker.library().gate_set()),
    };
    ensure!(
        held.len() == input.held.len(),
        "its syndrome extraction cannot follow its qubits; see --syndromes"
    );
    let mut placed = Original::new(program, checker.clone(), pairs);
    (placed.held, placed.is_layout_free) = (held, true);
    (placed.source, placed.placement) = (input.source.clone(), Some(placement));
    let bounds = [recipe.max_depth.limit(&placed)?, input.depth.clone()];
    placed.depth = bounds.into_iter().flatten().max_by_key(|it| it.limit);
    Ok(placed)
}

/// Whether an `input` on the pairs of `map` also keeps to its directions. If not, it may lie there by
/// chance, and a placement that is just as cheap is better.
fn suits(input: &Original, map: &Coupling) -> bool {
    map.directions().clone().and(input.directions()) == *input.directions()
}
