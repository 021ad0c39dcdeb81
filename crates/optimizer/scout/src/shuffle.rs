//! Moving an entangler past gates that it commutes with.

use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

use crate::frames::Axis;
use crate::web::{PortIx, TIMELESS, Web};

/// The most ports that it passes each way.
const MAX_RUN: usize = 24;

impl Web {
    /// Gives the entangler any time that it can reach.
    pub fn shuffle(&mut self, seed: PortIx, rng: &mut SmallRng) -> Option<()> {
        let ports = [seed, seed ^ 1];
        let stops = ports.map(|port| [false, true].map(|forwards| self.run_end(port, forwards)));
        let bounds = |forwards: bool| {
            stops.map(|stops| match stops[usize::from(forwards)].0 {
                stop if self[stop].time == TIMELESS => self[self.timed(stop, forwards)].time,
                stop => self[stop].time,
            })
        };
        let ([a, b], [c, d]) = (bounds(false), bounds(true));
        let gap = Some(a.max(b) + 1..c.min(d)).filter(|it| !it.is_empty())?;
        let (time, coins) = (rng.random_range(gap), rng.next_u32());
        let place = |side: usize| self.place(ports[side], stops[side], time, coins >> (16 * side));
        for (port, (last, axis)) in ports.into_iter().zip([place(0)?, place(1)?]) {
            self.take_out(port);
            self.insert(port, last, self[last].exit.of(axis));
            self[port].time = time;
        }
        Some(())
    }

    /// The nearest port that `port` cannot pass, and its own axis as it is there.
    #[inline]
    fn run_end(&self, mut port: PortIx, forwards: bool) -> (PortIx, Axis) {
        let mut axis = self[port].axis;
        for _ in 0..MAX_RUN {
            let next = self[port].beside[usize::from(forwards)];
            let step = if forwards {
                self[port].exit
            } else {
                self[next].exit.inverse()
            };
            (port, axis) = (next, step.of(axis));
            if self[port].axis != axis {
                break;
            }
        }
        (port, axis)
    }

    /// The port after which `port` goes at that time, and its axis there. It passes a rotation if the
    /// next of the `coins` says so. `None` if another port has that time.
    #[inline]
    fn place(
        &self,
        port: PortIx,
        [start, (end, _)]: [(PortIx, Axis); 2],
        time: u32,
        mut coins: u32,
    ) -> Option<(PortIx, Axis)> {
        let (mut place, mut at) = (start, self[start.0].beside[1]);
        while at != end && (at == port || self[at].time <= time) {
            coins = coins.rotate_right(1);
            if at != port && (self[at].time != TIMELESS || coins & 1 == 1) {
                (self[at].time != time).then_some(())?;
                place = (at, self[at].axis);
            }
            at = self[at].beside[1];
        }
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn two_entanglers_on_a_wire_never_get_one_time_even_with_a_rotation_between_them() {
        // Wire 0 is held to times 11 to 13, and all three ports on it commute.
        let mut web = Web::new(3, 1);
        (web[0].time, web[1].time) = (10, 14);
        web.insert(web.rotations, 0, 1);
        let entanglers = [(2, 12), (4, 11)].map(|(far_start, time)| {
            let port = web.add_entangler();
            web.insert(port, 0, 1);
            web.insert(port ^ 1, far_start, 1);
            web.set_time(port, time);
            port
        });
        let (mut rng, mut moves) = (SmallRng::seed_from_u64(1), 0);
        for &seed in entanglers.iter().cycle().take(200) {
            moves += usize::from(web.shuffle(seed, &mut rng).is_some());
            let first = web.timed(0, true);
            assert!(web[first].time < web[web.timed(first, true)].time);
        }
        assert!(moves > 100);
    }
}
