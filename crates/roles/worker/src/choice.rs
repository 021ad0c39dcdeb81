//! Which circuit a worker asks next. There is no queue and no master: each worker compares what a
//! few circuits have lately paid for a core-second, and moves when another pays clearly more.

/// Moving costs a worker its tile, so the other circuit must pay this many times more.
const INERTIA: f64 = 1.3;
/// Regions of one input pay about the same, and their quotes differ mostly by chance.
const SIBLING_INERTIA: f64 = 3.0;
/// After so many refusals in a row, a worker waits where it is next refused.
const MAX_REFUSALS: u32 = 3;

/// What a worker knows of a circuit that it may ask.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Prospect {
    pub gates: f64,
    /// What a second there is worth, if that is known.
    pub worth: Option<f64>,
    /// Whether it is known that nobody has searched it, or is about to.
    pub is_untouched: bool,
    /// Whether it has just had no room.
    pub is_full: bool,
    /// Whether the worker holds a lease there.
    pub is_current: bool,
    /// Whether it holds one in another region of the same input, and others hold some here.
    pub is_sibling: bool,
}

/// The index of the circuit to ask, and whether to wait there for room. A worker with no lease draws
/// one by size, by its `lot` from 0 to 1.
pub(crate) fn choose(all: &[Prospect], refusals: u32, lot: f64) -> Option<(usize, bool)> {
    if all.iter().any(|it| it.is_current) {
        let pull = |it: &Prospect| match (it.is_current, it.is_full) {
            (true, _) => it.worth.unwrap_or(0.0).max(f64::MIN_POSITIVE),
            (false, false) if refusals < MAX_REFUSALS => {
                it.worth.unwrap_or(0.0)
                    / if it.is_sibling {
                        SIBLING_INERTIA
                    } else {
                        INERTIA
                    }
            }
            (false, _) => 0.0,
        };
        let best = (0..all.len()).max_by(|&a, &b| pull(&all[a]).total_cmp(&pull(&all[b])));
        return Some((best?, false));
    }
    // Workers that start together must spread out, and size is all that they know.
    let draw = |is_among: fn(&Prospect) -> bool| {
        let mut among = (0..all.len()).filter(|&at| is_among(&all[at]));
        let mut left = lot * among.clone().map(|at| all[at].gates).sum::<f64>();
        let is_drawn = |&at: &usize| {
            left -= all[at].gates;
            left < 0.0
        };
        among.clone().find(is_drawn).or(among.next_back())
    };
    match draw(|it| it.is_untouched && !it.is_full).or_else(|| draw(|it| !it.is_full)) {
        Some(at) => Some((at, refusals >= MAX_REFUSALS)),
        None => Some((draw(|_| true)?, true)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: Prospect = Prospect {
        gates: 1e6,
        worth: Some(10.0),
        is_untouched: false,
        is_full: false,
        is_current: false,
        is_sibling: false,
    };

    #[test]
    fn a_holder_moves_only_for_clearly_more_and_only_where_there_is_room() {
        let current = Prospect {
            is_current: true,
            ..PLAIN
        };
        let choice = |worth, is_full| {
            let other = Prospect {
                worth: Some(worth),
                is_full,
                ..PLAIN
            };
            choose(&[current, other], 0, 0.5)
        };
        assert_eq!(choice(12.0, false), Some((0, false)));
        assert_eq!(choice(14.0, false), Some((1, false)));
        assert_eq!(choice(99.0, true), Some((0, false)));
    }

    #[test]
    fn even_lots_share_a_crowd_out_evenly() {
        let mut crowds = [0; 4];
        for worker in 0..56 {
            let lot = (f64::from(worker) + 0.5) / 56.0;
            crowds[choose(&[PLAIN; 4], 0, lot).unwrap().0] += 1;
        }
        assert_eq!(crowds, [14; 4]);
    }

    #[test]
    fn an_idle_worker_goes_to_what_is_untouched_and_waits_only_if_all_are_full() {
        let full = Prospect {
            is_full: true,
            ..PLAIN
        };
        let untouched = Prospect {
            gates: 20.0,
            is_untouched: true,
            ..PLAIN
        };
        assert_eq!(choose(&[PLAIN, untouched], 0, 0.5), Some((1, false)));
        assert_eq!(choose(&[full, PLAIN], 1, 0.5), Some((1, false)));
        assert_eq!(choose(&[full], 1, 0.5), Some((0, true)));
        assert_eq!(choose(&[], 0, 0.5), None);
    }
}
