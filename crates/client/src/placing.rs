//! Gives a circuit whose layout is free the one that it is searched in.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use regraft_check::{check_fences, check_placed};
use regraft_circuit::{Coupling, Frame, Held};
use regraft_layout::{Allowance, Request};
use regraft_owner::{Original, Placement};
use regraft_search::Memory;

use crate::libraries::JobLibrary;
use crate::options::{CouplingChoice, Limit};
use crate::session::Session;

/// The share of the job's time that placing all its circuits may take. A budget of tries grows by as much.
const SHARE: f64 = 0.4;
/// A circuit gets no more than so many tries for each gate, and so many besides.
const TRIES_A_GATE: u64 = 20_000;
const LEAST_TRIES: u64 = 2_000_000;
/// Nor more time than this, since no worker can start on it meanwhile.
const MAX_TIME: Duration = Duration::from_secs(60);

impl Session {
    /// The placed circuit for `input`, or `input` itself if it `is_routed` and none is better.
    pub(crate) fn place(
        &self,
        mut input: Original,
        is_routed: bool,
        library: &JobLibrary,
    ) -> anyhow::Result<Original> {
        let (mut is_routed, mut is_misfit) = (is_routed, false);
        if let CouplingChoice::Fixed(map) = &self.options.coupling {
            is_routed = is_routed && check_placed(map, &input.program()).is_ok();
            is_misfit = is_routed && !suits(&input, map);
            if is_misfit {
                input = turned_to(input, map);
            }
        }
        input.is_layout_free = true;
        let input = Arc::new(input);
        let bar = input.counts()?.two_qubit - input.surplus() + i64::from(is_misfit);
        match self.placed(&input, library) {
            placed if !is_routed => return placed,
            Ok(placed) if placed.counts()?.two_qubit < bar => return Ok(placed),
            Err(cause) if input.held.is_empty() => {
                let path = input.source.clone().unwrap_or_default();
                tracing::warn!("{} keeps its layout: {cause:#}", path.display());
            }
            _ => {}
        }
        Ok(Arc::into_inner(input).expect("its placement has gone"))
    }

    fn placed(&self, input: &Arc<Original>, library: &JobLibrary) -> anyhow::Result<Original> {
        let (options, checker) = (&self.options, &input.checker);
        let (pairs, is_on_a_map) = match &options.coupling {
            CouplingChoice::Fixed(map) => (Some(map.clone()), true),
            _ => (input.coupling.clone(), false),
        };
        let request = Request {
            input: &input.program(),
            checker,
            memory: (library.memory).get_or_init(|| Memory::new(checker.library().clone())),
            pairs: pairs.as_deref(),
            is_on_a_map,
            holds_gates: !input.held.is_empty(),
            seed: options.seed,
        };
        // A pool of its own, so that the circuits which are under way are still checked.
        let cores = options.threads as f64 / self.standing.circuits().1.max(1) as f64;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.max(1.0) as usize);
        let allowance = self.allowance(input.size, cores);
        let block = pool.build()?.install(|| request.plan(allowance))?;
        let (placement, program) = Placement::new(input.clone(), block)?;
        if let Some(pairs) = &pairs {
            ensure!(
                check_fences(pairs, [&Frame::default(), &program.frame]).is_ok(),
                "it cannot be routed: a kept statement has gates among more than two qubits, or \
                 needs both directions of a one-way pair"
            );
        }
        let held = match input.held.is_empty() {
            true => Held::default(),
            false => Held::syndrome_extraction(&program, checker.library().gate_set()),
        };
        ensure!(
            held.len() == input.held.len(),
            "its syndrome extraction cannot follow its qubits; with --syndromes free it is routed, \
             and may lose its distance"
        );
        let mut placed = Original::new(program, checker.clone(), pairs);
        (placed.held, placed.is_layout_free) = (held, true);
        (placed.source, placed.placement) = (input.source.clone(), Some(placement));
        Ok(placed)
    }

    /// That of a circuit of so many `gates`, which has so many `cores` to itself.
    fn allowance(&self, gates: usize, cores: f64) -> Allowance<'_> {
        let most = LEAST_TRIES + TRIES_A_GATE * gates as u64;
        let (tries, time) = match self.options.limit {
            Limit::Tries(tries) => (most.min((tries as f64 * SHARE) as u64), None),
            Limit::Time(time) => {
                let all = time.mul_f64(SHARE);
                let left = all.saturating_sub(self.standing.elapsed());
                (most, Some(all.mul_f64(cores).min(left).min(MAX_TIME)))
            }
        };
        let stop = &self.standing.interrupted;
        Allowance { tries, time, stop }
    }
}

/// An `input` that goes against the directions of `map`, but whose results must keep to them. So it cannot
/// stand in for one as it is written.
pub(crate) fn turned_to(input: Original, map: &Arc<Coupling>) -> Original {
    let mut turned = Original::new(input.program(), input.checker, Some(map.clone()));
    turned.is_layout_free = true;
    (turned.held, turned.source) = (input.held, input.source);
    turned
}

/// Whether an `input` on the pairs of `map` also keeps to its directions. If not, it may lie there by
/// chance, and a placement that is just as cheap is better.
pub(crate) fn suits(input: &Original, map: &Coupling) -> bool {
    map.directions().clone().and(input.directions()) == *input.directions()
}
