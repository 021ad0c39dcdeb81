//! The page's charts, as inline SVG.

use maud::{Markup, html};

use super::grouped;
use crate::Sample;

const WIDTH: f64 = 1100.0;
const HEIGHT: f64 = 280.0;
/// The room around the plot: for the counts on the left, the times below, and half a label elsewhere.
const LEFT: f64 = 84.0;
const BELOW: f64 = 28.0;
const EDGE: f64 = 20.0;

/// An axis that starts and ends on round numbers.
struct Axis {
    low: f64,
    step: f64,
    steps: u32,
}

impl Axis {
    /// About five steps of 1, 2 or 5 times a power of ten, none below `least_step`.
    fn covering(low: f64, high: f64, least_step: f64) -> Self {
        let rough = ((high - low) / 6.0).max(least_step);
        let power = 10_f64.powf(rough.log10().floor());
        let step = power
            * [1.0, 2.0, 5.0]
                .into_iter()
                .find(|factor| factor * power >= rough)
                .unwrap_or(10.0);
        let low = (low / step).floor() * step;
        Self {
            low,
            step,
            steps: (((high - low) / step).ceil() as u32).max(1),
        }
    }

    /// How far along the axis `value` lies, from 0 to 1.
    fn share(&self, value: f64) -> f64 {
        (value - self.low) / (self.step * f64::from(self.steps))
    }

    fn ticks(&self) -> impl Iterator<Item = f64> {
        (0..=self.steps).map(|tick| self.low + self.step * f64::from(tick))
    }
}

/// What the count is plotted against.
pub(super) struct Scale {
    of: fn(&Sample) -> f64,
    unit: &'static str,
    symbol: &'static str,
}

pub(super) const TIME: Scale = Scale {
    of: |it| it.seconds,
    unit: "seconds",
    symbol: "s",
};
pub(super) const CORE_HOURS: Scale = Scale {
    of: |it| it.core_seconds / 3_600.0,
    unit: "core-hours",
    symbol: "h",
};

/// The count as a staircase. Nothing, unless there are two samples or more, and the last is not at zero.
pub(super) fn timeline(samples: &[Sample], Scale { of, unit, symbol }: Scale) -> Option<Markup> {
    let [first, .., last] = samples else {
        return None;
    };
    let end = Some(of(last)).filter(|&it| it > 0.0)?;
    let counts = samples.iter().map(|sample| sample.two_qubit);
    let count = Axis::covering(counts.clone().min()? as f64, counts.max()? as f64, 1.0);
    let time = Axis::covering(0.0, end, 1e-6);
    let x = |seconds: f64| format!("{:.1}", LEFT + time.share(seconds) * (WIDTH - LEFT - EDGE));
    let y = |gates: f64| {
        format!(
            "{:.1}",
            HEIGHT - BELOW - count.share(gates) * (HEIGHT - BELOW - EDGE)
        )
    };
    let stairs = samples
        .iter()
        .map(|sample| format!("H{}V{}", x(of(sample)), y(sample.two_qubit as f64)));
    let path = format!(
        "M{} {}{}",
        x(of(first)),
        y(first.two_qubit as f64),
        stairs.collect::<String>()
    );
    let label = format!(
        "From {} to {} in {end:.1} {unit}",
        grouped(first.two_qubit),
        grouped(last.two_qubit),
    );
    Some(html! {
        svg.timeline viewBox=(format!("0 0 {WIDTH} {HEIGHT}")) role="img" aria-label=(label) {
            @for tick in count.ticks() {
                line x1=(LEFT) x2=(WIDTH - EDGE) y1=(y(tick)) y2=(y(tick)) {}
                text x=(LEFT - 8.0) y=(y(tick)) dy="4" text-anchor="end" { (grouped(tick as i64)) }
            }
            @for tick in time.ticks() {
                text x=(x(tick)) y=(HEIGHT - 6.0) text-anchor=(if time.share(tick) > 0.99 { "end" } else { "middle" }) { ((tick * 1e6).round() / 1e6) " " (symbol) }
            }
            path d=(path) {}
        }
    })
}

/// For each stretch of a circuit, what it held and what was removed there.
pub(super) fn strip(held: &[i64], removed: &[i64]) -> Markup {
    let tallest = held.iter().copied().max().unwrap_or(0).max(1);
    // Gains are placed only roughly, so one can exceed what its stretch held.
    let outline = |values: &[i64]| {
        let stairs = values
            .iter()
            .map(|&value| format!("V{}h1", 100 - 100 * value.clamp(0, tallest) / tallest));
        format!("M0 100{}V100z", stairs.collect::<String>())
    };
    html! {
        svg.strip viewBox=(format!("0 0 {} 100", held.len().max(1))) preserveAspectRatio="none" role="img"
            aria-label="Two-qubit gates removed along the circuit" {
            path.held d=(outline(held)) {}
            path.removed d=(outline(removed)) {}
        }
    }
}

/// A bar filled to `part` of `whole`.
pub(super) fn bar(part: i64, whole: i64) -> Markup {
    let width = (100.0 * part as f64 / whole.max(1) as f64).clamp(0.0, 100.0);
    html! {
        svg.bar viewBox="0 0 100 1" preserveAspectRatio="none" aria-hidden="true" {
            rect.held width="100" height="1" {}
            rect.removed width=(format!("{width:.1}")) height="1" {}
        }
    }
}
