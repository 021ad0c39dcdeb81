//! Which circuits are cut, into how many regions, and when anew. The figures behind these choices
//! are in `journal/regions.md`.

use crate::pace::has_time_for_whole_pass;

/// A statement such as `cx q[12],q[34];` and its line end.
pub const BYTES_PER_GATE: u64 = 19;

/// One worker's first pass takes a region of up to this size whole.
const MAX_REGION_GATES: usize = 290_000;
/// Up to this size, a circuit that repeats opens as one tile, which a first round must not prevent.
const MAX_OPENING_GATES: usize = 520_000;
/// A first round that cuts more edges than this for each gate would part gates from those that undo
/// them. Tiles reach across such edges, and regions cannot.
const MAX_FIRST_CUT: f64 = 0.012;
/// Smaller regions would be mostly seam.
const MIN_REGION_GATES: usize = 25_000;
/// A first pass in regions of this size loses hardly more than one in the largest.
const FIRST_REGION_GATES: usize = 70_000;
/// Each region is a group to found and follow, so idle workers are a reason for only so many.
const MAX_REGIONS_FOR_IDLE: usize = 64;
/// Below this it loses more than a crowd gains by the further groups.
const MIN_FIRST_REGION_GATES: usize = 50_000;
/// One replica's core checks the proofs of about this many workers, while gains come easily.
const WORKERS_PER_REGION: usize = 14;
/// With fewer, one group keeps up once the first pass is in. In a batch, the workers that wait for
/// that have other circuits.
const MIN_WORKERS: usize = 64;
/// A circuit that is most of its job has nothing else for them, so its first passes should be
/// checked side by side, from this many workers and gates on.
const MIN_WORKERS_ALONE: usize = 16;
const MIN_GATES_ALONE: usize = 1_000_000;
const MIN_SHARE_ALONE: f64 = 0.5;
/// A larger circuit does not fit a node of 4 GiB with slack, however few its workers.
const MAX_WHOLE_GATES: usize = 4_000_000;

/// The pause between two rounds: for the last diffs and the saves, for the news to spread, and for
/// moving and cutting the gates.
const PAUSE_MS: u64 = 300;
const CLUSTER_PAUSE_MS: u64 = 1_200;
const PAUSE_MS_PER_NODE: u64 = 2;
const PAUSE_GATES_PER_MS: u64 = 2_500;
/// A second round mends the first one's seams. Further rounds take one part in this many of the time at most.
const PAUSES_PER_ROUND: u64 = 40;
/// The first round lasts until a slow machine has given its regions their first pass, and the store
/// has checked that. So many pauses must be left then, or it is the only round.
const FIRST_PASS_GATES_PER_MS: usize = 30;
const PAUSES_AFTER_FIRST: u64 = 5;
const MAX_ROUNDS: u64 = 6;
/// Gains slow down, so later rounds are longer: the share of time is the share of rounds to this power.
const LENGTHENING: f64 = 1.5;

/// What is known when a circuit is submitted.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The size of the circuit.
    pub gates: usize,
    /// Its share of the job's gates, and so many of all search threads.
    pub share: f64,
    /// See `share`.
    pub workers: usize,
    /// The same as a fraction, and also if the circuit is too small to be cut.
    pub cores: f64,
    /// The size of the cluster, if there is one.
    pub nodes: Option<usize>,
    /// How many regions the user wants.
    pub regions: Option<u32>,
}

/// What all rounds of one circuit follow.
#[derive(Clone, Debug)]
pub struct Plan {
    workers: u32,
    regions: Option<u32>,
    /// What a change of rounds is expected to take.
    pub pause_ms: u64,
    /// When each round ends, in the job's time.
    ends_ms: Vec<u64>,
}

/// Whether a circuit's first round is a single region, if its search ends at `end_ms`.
fn opens_whole(gates: usize, end_ms: u64) -> bool {
    gates <= MAX_OPENING_GATES || has_time_for_whole_pass(gates, end_ms)
}

impl Demand {
    /// That of a circuit of so many `gates`, in a job with so many `others`, on so many search `threads`.
    pub fn new(
        (gates, others): (usize, u64),
        threads: usize,
        nodes: Option<usize>,
        regions: Option<u32>,
    ) -> Self {
        let share = (gates as f64 + 1.0) / (gates as f64 + 1.0 + others as f64);
        let workers = (share * threads as f64).round() as usize * usize::from(Self::may_pay(gates));
        Self {
            gates,
            share,
            cores: share * threads as f64,
            workers,
            nodes,
            regions,
        }
    }

    /// Whether the number of workers can decide for regions.
    fn may_pay(gates: usize) -> bool {
        gates >= 4 * MIN_REGION_GATES
    }

    fn pause_ms(self) -> u64 {
        let spreading = |nodes| CLUSTER_PAUSE_MS + PAUSE_MS_PER_NODE * nodes as u64;
        PAUSE_MS + self.nodes.map_or(0, spreading) + self.gates as u64 / PAUSE_GATES_PER_MS
    }

    /// Whether the circuit's first round would be a single region, if its search ends at `end_ms`. Only a crowd is
    /// then a reason for further rounds.
    pub fn may_stay_whole(self, end_ms: u64) -> bool {
        self.regions.is_none() && opens_whole(self.gates, end_ms)
    }

    /// Whether the circuit is to be cut.
    pub fn pays(self) -> bool {
        let is_crowded = self.workers >= MIN_WORKERS && Self::may_pay(self.gates);
        let is_alone = self.share >= MIN_SHARE_ALONE && self.workers >= MIN_WORKERS_ALONE;
        let least_gates = if is_alone {
            MIN_GATES_ALONE
        } else {
            MAX_WHOLE_GATES
        };
        let is_huge = self.nodes.is_some() && self.gates > least_gates;
        let has_gates_for = |regions| (2..=self.gates).contains(&(regions as usize));
        (self.regions).map_or(is_crowded || is_huge, has_gates_for)
    }
}

impl Plan {
    /// The plan for a search from `now_ms` to `end_ms`, unless the circuit is best left whole.
    pub fn new(demand: Demand, now_ms: u64, end_ms: u64) -> Option<Self> {
        let pause_ms = demand.pause_ms();
        let time_ms = end_ms.saturating_sub(now_ms);
        let rounds = (1 + time_ms / pause_ms / PAUSES_PER_ROUND).clamp(2, MAX_ROUNDS);
        let left = |round| 1.0 - (round as f64 / rounds as f64).powf(LENGTHENING);
        let is_whole = demand.may_stay_whole(end_ms);
        let own_gates = match is_whole {
            true => demand.gates,
            false => (demand.gates / demand.workers.max(1)).max(demand.gates.min(MAX_REGION_GATES)),
        };
        let first_ms = now_ms + pause_ms + (own_gates / FIRST_PASS_GATES_PER_MS) as u64;
        let ends_ms = (1..rounds).map(|round| end_ms - (left(round) * time_ms as f64) as u64);
        let mut ends_ms: Vec<u64> = ends_ms.map(|end| end.max(first_ms)).collect();
        if is_whole {
            // One group holds the crowd back, so it is left as soon as the first pass can be in.
            ends_ms.retain(|&end| end >= first_ms + PAUSES_AFTER_FIRST * pause_ms);
            ends_ms.insert(0, first_ms);
        }
        let ends_ms = (ends_ms.into_iter())
            .filter(|end| end + PAUSES_AFTER_FIRST * pause_ms <= end_ms)
            .chain([end_ms]);
        demand.pays().then(|| Self {
            workers: demand.workers as u32,
            regions: demand.regions,
            pause_ms,
            ends_ms: ends_ms.collect(),
        })
    }

    /// For a circuit that stays whole, and needs a new group.
    pub fn uncut(demand: Demand) -> Self {
        Self {
            workers: 0,
            regions: Some(1),
            pause_ms: demand.pause_ms(),
            ends_ms: Vec::new(),
        }
    }

    /// When the whole search ends.
    fn end_ms(&self) -> u64 {
        self.ends_ms.last().copied().unwrap_or(0)
    }

    /// When a round that is made at `now_ms` ends, unless too little time is left for one.
    fn next_end_ms(&self, now_ms: u64) -> Option<u64> {
        let least_ms = now_ms.saturating_add(self.pause_ms.saturating_mul(2));
        self.ends_ms.iter().copied().find(|&end| end > least_ms)
    }

    /// When a round that opens at `now_ms` pauses for the next, unless it lasts until `end_ms`. That may
    /// have been brought forward.
    pub fn next_pause_ms(&self, now_ms: u64, end_ms: u64) -> Option<u64> {
        let last_ms = end_ms.min(self.end_ms());
        self.next_end_ms(now_ms)
            .filter(|it| it + PAUSES_AFTER_FIRST * self.pause_ms / 2 < last_ms)
    }

    /// How many regions a circuit of `gates` gets. A seam through a first pass or an opening spoils
    /// it for good. The first few seams do nearly all the harm, so it has none or many.
    pub fn regions(&self, gates: usize, is_first: bool, repeats: bool) -> usize {
        let for_workers =
            (self.workers as usize / WORKERS_PER_REGION).min(gates / MIN_REGION_GATES);
        let later = gates.div_ceil(MAX_REGION_GATES).max(for_workers);
        let for_idle = (self.workers as usize / 2).min(MAX_REGIONS_FOR_IDLE);
        let wanted = match is_first {
            true if opens_whole(gates, self.end_ms()) => 1,
            true if repeats => gates.div_ceil(MAX_OPENING_GATES),
            true => (later.min(gates / MIN_FIRST_REGION_GATES))
                .max(for_idle.min(gates / FIRST_REGION_GATES)),
            false => later,
        };
        (self.regions.map_or(wanted, |regions| regions as usize)).clamp(1, gates.max(1))
    }

    /// Whether a first round should rather leave the circuit whole than cut so many edges.
    pub fn refuses_first_cut(&self, gates: usize, cut_edges: usize) -> bool {
        let is_free = self.regions.is_none() && gates <= MAX_WHOLE_GATES;
        is_free && cut_edges as f64 > MAX_FIRST_CUT * gates as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a circuit with so many of 400 workers.
    fn plan(gates: usize, workers: usize, seconds: u64) -> Option<Plan> {
        let (nodes, regions) = (Some(400), None);
        Plan::new(
            Demand {
                share: workers as f64 / 400.0,
                cores: workers as f64,
                gates,
                workers,
                nodes,
                regions,
            },
            0,
            1_000 * seconds,
        )
    }

    #[test]
    fn only_a_crowd_or_a_huge_circuit_gets_regions() {
        assert!(plan(2_000_000, 27, 1_200).is_none() && plan(50_000, 400, 90).is_none());
        assert!(plan(2_000_000, 100, 90).is_some() && plan(20_000_000, 5, 90).is_some());
    }

    #[test]
    fn a_first_pass_is_uncut_if_there_is_time_and_else_shared_by_the_crowd() {
        let first = |workers, seconds| {
            let plan = plan(2_000_000, workers, seconds).unwrap();
            plan.regions(2_000_000, true, false)
        };
        assert_eq!([first(100, 100), first(400, 100)], [28, 28]);
        assert_eq!([first(1_000, 100), first(400, 960)], [40, 1]);
        let whole = plan(2_000_000, 400, 7_200).unwrap();
        assert!(whole.ends_ms[0] < 90_000, "{whole:?}");
    }

    #[test]
    fn idle_workers_are_a_reason_for_only_so_many_regions() {
        let plan = plan(10_000_000, 400, 100).unwrap();
        assert_eq!(plan.regions(10_000_000, true, false), MAX_REGIONS_FOR_IDLE);
    }

    #[test]
    fn pauses_take_a_small_part_of_any_search() {
        for (seconds, rounds) in [(15, 1), (90, 2), (960, 6)] {
            let plan = plan(2_000_000, 400, seconds).unwrap();
            assert_eq!(
                (plan.ends_ms.len(), plan.end_ms()),
                (rounds, 1_000 * seconds)
            );
            assert!(plan.ends_ms.is_sorted() && plan.next_end_ms(plan.end_ms() - 1_000).is_none());
        }
    }
}
