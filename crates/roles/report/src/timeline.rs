//! How a count has fallen, with the time and with the cores' work.

use serde::{Deserialize, Serialize};

/// The checked two-qubit count at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// Time since the command started.
    pub seconds: f64,
    /// The count.
    pub two_qubit: i64,
    /// The processor time so far: on a cluster that of the search, and otherwise that of the process.
    #[serde(default)]
    pub core_seconds: f64,
}

/// The value at `x` of a line from the origin through some `points`, which stays level after the last.
pub fn interpolate(points: impl IntoIterator<Item = (f64, f64)>, x: f64) -> f64 {
    let mut last = (0.0, 0.0);
    for next in points {
        if x < next.0 {
            return last.1 + (next.1 - last.1) * (x - last.0) / (next.0 - last.0);
        }
        last = next;
    }
    last.1
}

impl Sample {
    /// That of several circuits together, with the processor time that their `timelines` had by then.
    pub fn of_all<'a>(
        seconds: f64,
        two_qubit: i64,
        timelines: impl Iterator<Item = &'a [Self]>,
    ) -> Self {
        let spent = |timeline: &[Self]| {
            let points = timeline.iter().map(|it| (it.seconds, it.core_seconds));
            interpolate(points, seconds)
        };
        Self {
            seconds,
            two_qubit,
            core_seconds: timelines.map(spent).fold(0.0, |sum, it| sum + it),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processor_time_is_summed_as_it_stood_at_that_moment() {
        let sample = |(seconds, core_seconds)| Sample {
            seconds,
            two_qubit: 0,
            core_seconds,
        };
        let all = [[(2.0, 8.0), (4.0, 10.0)], [(0.0, 0.0), (8.0, 8.0)]].map(|it| it.map(sample));
        let at = |seconds| Sample::of_all(seconds, 0, all.iter().map(|it| &it[..])).core_seconds;
        assert_eq!(
            [0.0, 1.0, 3.0, 6.0, 9.0].map(at),
            [0.0, 5.0, 12.0, 16.0, 18.0]
        );
    }
}
