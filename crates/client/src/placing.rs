//! Gives a circuit whose layout is free the one that it is searched in.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::RwLock;
use regraft_check::{check_fences, check_placed};
use regraft_circuit::{Coupling, Frame, Held};
use regraft_layout::{Allowance, Grid, Overgrown, Request};
use regraft_owner::{Baseline, Original, Placement};
use regraft_report::Counts;
use regraft_search::Memory;

use crate::libraries::JobLibrary;
use crate::options::{CouplingChoice, LayoutChoice, Limit};
use crate::session::Session;

/// The share of the job's time that placing all its circuits may take. A budget of tries grows by as much.
const SHARE: f64 = 0.4;
/// A circuit gets no more than so many tries for each gate, and so many besides.
const TRIES_A_GATE: u64 = 20_000;
const LEAST_TRIES: u64 = 2_000_000;
/// Nor more time than this, since no worker can start on it meanwhile.
const MAX_TIME: Duration = Duration::from_secs(60);
/// What reading a circuit, its one route and the check of that take of its share, however small it is.
const OVERHEAD: Duration = Duration::from_millis(5);
/// What a circuit's layout adds to the writing of the report, for each qubit of the map.
const REPORTING_A_QUBIT: Duration = Duration::from_nanos(300);
/// What making a placed circuit takes for each gate: its list as that grows, its text, and that read back.
const BYTES_A_PLACED_GATE: u64 = 200;
/// The part of a circuit's allowance that goes to a route in gates such as `rzz`, if it has those.
const NATIVES_SHARE: f64 = 0.25;
/// So many are placed however little memory is left.
const SURE_GATES: usize = 20_000;
/// A route in gates such as `rzz` takes the memory of so many placed circuits, and the time to check them.
const NATIVE_COPIES: usize = 8;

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
            is_misfit =
                is_routed && (!suits(&input, map) || input.is_written_against(map.directions()));
        }
        input.is_layout_free = true;
        let input = Arc::new(input);
        match self.placed(&input, library, is_routed && !is_misfit) {
            // Its gates cannot stay as they are, and have no distance to lose.
            Err(_) if !is_routed && !input.held.is_empty() && !may_be_a_code(&input) => {
                let mut input = Arc::into_inner(input).expect("it has no placement");
                input.held = Held::default();
                return self.place(input, false, library);
            }
            placed if !is_routed => return Ok(placed?.0),
            Ok((placed, bar)) if written(&placed)? < bar + i64::from(is_misfit) => {
                return Ok(placed);
            }
            Err(cause) if input.held.is_empty() => {
                let path = input.source.clone().unwrap_or_default();
                tracing::warn!("{} keeps its layout: {cause:#}", path.display());
            }
            _ => {}
        }
        let input = Arc::into_inner(input).expect("its placement has gone");
        Ok(match &self.options.coupling {
            CouplingChoice::Fixed(map) if is_misfit => turned_to(input, map),
            _ => input,
        })
    }

    /// Also returns the fewest two-qubit gates that `input` is known to need with no qubit moved. Its own
    /// gates count for that if it `can_stay` as it is written.
    fn placed(
        &self,
        input: &Arc<Original>,
        library: &JobLibrary,
        can_stay: bool,
    ) -> anyhow::Result<(Original, i64)> {
        let (options, checker, own) = (&self.options, &input.checker, OnceLock::new());
        let (pairs, grid) = match &options.coupling {
            CouplingChoice::Fixed(map) => (Some(map), &library.grid),
            _ => (input.coupling.as_ref(), &own),
        };
        let request = Request {
            input: &input.program(),
            checker,
            memory: (library.memory).get_or_init(|| Memory::new(checker.library().clone())),
            grid: pairs.map(|it| grid.get_or_init(|| Grid::new(it.clone()))),
            is_on_a_map: matches!(options.coupling, CouplingChoice::Fixed(_)),
            holds_gates: !input.held.is_empty(),
            seed: options.seed,
        };
        // A pool of its own, so that the circuits which are under way are still checked.
        let cores = options.threads as f64 / self.standing.circuits().1.max(1) as f64;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(cores.max(1.0) as usize);
        let (pool, allowance) = (pool.build()?, self.allowance(input.size, cores));
        let mut bar = match can_stay {
            true => written(input)?,
            false => input.counts()?.two_qubit,
        };
        let has_natives = !can_stay && input.surplus() > 0;
        let time =
            (allowance.time).map(|it| it.mul_f64(1.0 - NATIVES_SHARE * f64::from(has_natives)));
        let plan = self.within_memory(Allowance { time, ..allowance }, |it| {
            pool.install(|| request.plan(it))
        });
        let planned = Instant::now();
        let routed = plan.and_then(|plan| {
            if let Some(unmoved) = plan.unmoved {
                let counts = Counts::of_input(&unmoved, checker.library(), input.directions());
                bar = bar.min(counts.two_qubit);
            }
            self.checked(input, (plan.block, plan.gates), pairs)
        });
        let renamed = |turns_gates| {
            let block = request
                .renaming(allowance, turns_gates)?
                .pack_alone()
                .ok()?;
            self.checked(input, (block, input.size), pairs).ok()
        };
        let mut placed = match routed {
            // Routing takes swaps out, and a routed code's are among its held gates.
            Err(cause) if request.holds_gates => renamed(true).ok_or(cause)?,
            routed => routed?,
        };
        if has_unturned_gates(&placed)
            && let Some(renamed) = renamed(false).filter(|it| !has_unturned_gates(it))
        {
            placed = renamed;
        }
        // A device's own gates are given up only for fewer.
        if has_natives && written(&placed)? >= written(input)? {
            match renamed(false).and_then(Original::in_its_own_gates) {
                Some(renamed) => placed = renamed,
                None if !self.has_time_for_natives(input.size, planned.elapsed()) => {
                    let path = input.source.clone().unwrap_or_default();
                    tracing::warn!(
                        "{}: --time is too short to route it in its own gates",
                        path.display()
                    );
                }
                None => match self.in_its_own_gates(&placed, &request, (&pool, allowance)) {
                    Ok((own, gates)) if gates <= written(&placed)? => placed.baseline = own,
                    Ok(_) => {}
                    Err(cause) => tracing::debug!("its gates are lowered: {cause:#}"),
                },
            }
        }
        Ok((placed, bar))
    }

    /// Whether a second route of so many `gates` can be made and written in time, if `checking` the first
    /// took so long. It cannot be cut short, and a circuit that is placed too late gets no result.
    fn has_time_for_natives(&self, gates: usize, checking: Duration) -> bool {
        let end = self.standing.elapsed() + checking * NATIVE_COPIES as u32;
        gates <= SURE_GATES || !matches!(self.options.limit, Limit::Time(time) if time < end)
    }

    /// A baseline for `placed` with its gates such as `rzz` left whole, and the two-qubit gates of that. It
    /// takes a part of the `allowance`.
    fn in_its_own_gates(
        &self,
        placed: &Original,
        request: &Request,
        (pool, mut allowance): (&rayon::ThreadPool, Allowance),
    ) -> anyhow::Result<(Baseline, i64)> {
        ensure!(!request.holds_gates, "no swap may come among held gates");
        let input = placed.given();
        let text = input.text().context("its file was not kept")??;
        allowance.time = allowance.time.map(|it| it.mul_f64(NATIVES_SHARE));
        allowance.tries = (allowance.tries as f64 * NATIVES_SHARE) as u64;
        let route = self.within_memory(allowance, |it| {
            ensure!(input.size <= it.gates / NATIVE_COPIES, Overgrown(it.gates));
            pool.install(|| {
                request.route_natives(
                    &text,
                    Allowance {
                        gates: it.gates / NATIVE_COPIES,
                        ..it
                    },
                )
            })
        })?;
        placed.routed_baseline(&route.text, route.block)
    }

    /// Does `plan` in one reader's part of the spare memory, or else alone in all of it.
    fn within_memory<T>(
        &self,
        allowance: Allowance,
        plan: impl Fn(Allowance) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        static ALONE: RwLock<()> = RwLock::new(());
        let within = |part: usize| {
            let spare_bytes = self.resources.headroom.spare_bytes().unwrap_or(u64::MAX);
            let gates = (spare_bytes / BYTES_A_PLACED_GATE) as usize / part;
            plan(Allowance {
                gates: gates.max(SURE_GATES),
                ..allowance
            })
        };
        let readers = (self.standing.circuits().1).clamp(1, self.options.threads.max(1));
        let shared = ALONE.read();
        match within(readers) {
            Err(cause) if cause.is::<Overgrown>() && readers > 1 => drop(shared),
            planned => return planned,
        }
        let _alone = ALONE.write();
        within(1)
    }

    /// The circuit of about so many `gates` that a proof's `block` makes of `input`, on these `pairs`.
    fn checked(
        &self,
        input: &Arc<Original>,
        (block, gates): (Vec<u8>, usize),
        pairs: Option<&Arc<Coupling>>,
    ) -> anyhow::Result<Original> {
        let checker = &input.checker;
        let _share = self.memory.as_ref().map(|it| it.take(gates)).transpose()?;
        let bytes = gates.saturating_sub(SURE_GATES) as u64 * BYTES_A_PLACED_GATE;
        let placed =
            (self.resources.headroom).with_room(bytes, || Placement::new(input.clone(), block));
        let (placement, program) =
            placed.context("it would not fit in memory once it is routed")??;
        if let Some(pairs) = pairs {
            ensure!(
                check_fences(pairs, [&Frame::default(), &program.frame]).is_ok(),
                "it cannot be routed: a kept statement has gates among more than two qubits, or \
                 needs both directions of a one-way pair"
            );
        }
        if let CouplingChoice::Fixed(map) = &self.options.coupling {
            check_placed(map, &program)?;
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
        let mut placed = Original::new(program, checker.clone(), pairs.cloned());
        (placed.held, placed.is_layout_free) = (held, true);
        (placed.source, placed.placement) = (input.source.clone(), Some(placement));
        Ok(placed)
    }

    /// What to keep back to report the layouts of so many `circuits`. Each lists all qubits of the map.
    pub(crate) fn time_for_layouts(&self, circuits: usize) -> Duration {
        match (&self.options.coupling, self.options.layout) {
            (CouplingChoice::Fixed(map), LayoutChoice::Free) => {
                let qubits = map.qubits().max().unwrap_or(0);
                REPORTING_A_QUBIT.mul_f64(f64::from(qubits) * circuits as f64)
            }
            _ => Duration::ZERO,
        }
    }

    /// That of a circuit of so many `gates`, which has so many `cores` to itself.
    fn allowance(&self, gates: usize, cores: f64) -> Allowance<'_> {
        let most = LEAST_TRIES + TRIES_A_GATE * gates as u64;
        let (tries, time) = match self.options.limit {
            Limit::Tries(tries) => (most.min((tries as f64 * SHARE) as u64), None),
            Limit::Time(time) => {
                let all = time.mul_f64(SHARE);
                let left = all.saturating_sub(self.standing.elapsed());
                let own = all.mul_f64(cores).saturating_sub(OVERHEAD);
                (most, Some(own.min(left).min(MAX_TIME)))
            }
        };
        let stop = &self.standing.interrupted;
        Allowance {
            tries,
            time,
            gates: usize::MAX,
            stop,
        }
    }
}

/// Whether `input` extracts syndromes, and more than teleportation seems to.
pub(crate) fn may_be_a_code(input: &Original) -> bool {
    Held::may_be_a_code(&input.program(), input.checker.library().gate_set())
}

/// The two-qubit gates with which `input` is written if nothing better is found.
fn written(input: &Original) -> anyhow::Result<i64> {
    Ok(input.counts()?.two_qubit - input.surplus())
}

/// Whether `placed` has a gate against its directions that no rule turns round.
fn has_unturned_gates(placed: &Original) -> bool {
    let (library, directions) = (placed.checker.library(), placed.directions());
    !directions.is_empty()
        && !library.irreversible_kinds().is_empty()
        && (directions.first_against(&library.written(&placed.circuit(), directions))).is_some()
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
