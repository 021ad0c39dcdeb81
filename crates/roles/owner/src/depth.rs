//! How deep a result may be. See `journal/depth.md`.

use std::str::FromStr;

use regraft_check::Layout;
use regraft_circuit::Gates;
use regraft_diff::DepthBound;
use serde::{Deserialize, Serialize};

use crate::original::Original;

/// A factor is kept in so many parts of one, so that 1.1 times 10 is 11.
const PARTS: u64 = 1_000_000;
/// Reordering takes time at the deadline. It is done for every input of up to so many gates, and up to the
/// second number for one that has a bound or has become deeper.
const REORDERED_GATES: [usize; 2] = [20_000, 300_000];

/// The bound on a result's two-qubit depth, as a multiple of its input's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaxDepth {
    /// [`MaxDepth::USUAL`] for a circuit that is kept on some pairs and has a map, hardware qubits or a device's
    /// gates. For all that merely look routed, it would cost a night 0.5 to 1% of its gain.
    #[default]
    Auto,
    /// None.
    Unbounded,
    /// So many millionths, and at least the input's depth.
    Factor(u64),
}

impl MaxDepth {
    /// 1.
    pub const SAME: Self = Self::Factor(PARTS);
    /// 1.1.
    pub const USUAL: Self = Self::Factor(PARTS * 11 / 10);

    /// What it comes to for a circuit that `is_for_a_device`, or for another.
    pub(crate) fn settled(self, is_for_a_device: bool) -> Self {
        match self {
            Self::Auto if is_for_a_device => Self::USUAL,
            Self::Auto => Self::Unbounded,
            given => given,
        }
    }

    /// The layers that a result may have, if this is a factor of those of `base`.
    pub(crate) fn limit(self, base: &Original) -> anyhow::Result<Option<DepthBound>> {
        let Self::Factor(parts) = self else {
            return Ok(None);
        };
        let depth = base.counts()?.two_qubit_depth;
        let limit = depth.saturating_mul(parts) / PARTS;
        Ok(Some(DepthBound::new(limit.max(depth))))
    }
}

impl Original {
    /// Gives it its bounds on depth: as it is written, and as it runs.
    ///
    /// The search sees each gate once, so a layer that it adds to a loop is one for each turn. It gets only the slack
    /// that the body which runs most often could spend, unless its job [has begun](crate::Recipe::is_of_0_4_0) with more.
    pub(crate) fn bound_depth(&mut self, max: MaxDepth, has_begun: bool) -> anyhow::Result<()> {
        self.depth = max.limit(self)?;
        let turns = self.frame.most_turns();
        let runs_as_written = turns == 1 && self.frame.formal_wires().is_empty();
        let (MaxDepth::Factor(parts), false) = (max, runs_as_written) else {
            return Ok(());
        };
        let executed = self
            .frame
            .two_qubit_depth_executed(&self.counted_circuit()?);
        let slack = executed.saturating_mul(parts.saturating_sub(PARTS)) / PARTS;
        self.executed_depth = Some(executed.saturating_add(slack));
        let limit = self.counts()?.two_qubit_depth.saturating_add(slack / turns);
        if let Some(bound) = self.depth.as_mut().filter(|_| !has_begun) {
            bound.limit = bound.limit.min(DepthBound::new(limit).limit);
        }
        Ok(())
    }

    /// Whether one run of `result` keeps to its bound.
    pub fn allows_run_of(&self, result: &impl Gates) -> bool {
        (self.executed_depth).is_none_or(|it| self.frame.two_qubit_depth_executed(result) <= it)
    }

    /// The two-qubit depth above which a result's commuting gates are put in a shallow order, if they ever are.
    pub(crate) fn shallow_enough(&self) -> Option<u64> {
        (self.held.is_empty() && self.size <= REORDERED_GATES[1]).then_some(())?;
        match self.depth.is_some() || self.size <= REORDERED_GATES[0] {
            true => Some(0),
            false => Some(self.counts().ok()?.two_qubit_depth),
        }
    }

    /// Whether an earlier result in this `layout` is free of its bound. The default yields to another layout, whose
    /// own bound was of its own first route.
    pub fn yields_to(&self, layout: Option<&Layout>) -> bool {
        let own = self.placement.as_ref().map(|it| &it.layout);
        self.has_default_depth && layout.is_some() && layout != own
    }

    /// Whether a result may have this two-qubit `depth`.
    pub fn allows_depth(&self, depth: impl FnOnce() -> u64) -> bool {
        (self.depth.as_ref()).is_none_or(|it| depth() <= it.limit.into())
    }
}

impl FromStr for MaxDepth {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match (text, text.parse::<f64>()) {
            ("auto", _) => Ok(Self::Auto),
            ("none", _) | (_, Ok(f64::INFINITY)) => Ok(Self::Unbounded),
            (_, Ok(factor @ 1.0..)) => Ok(Self::Factor((factor * PARTS as f64).round() as u64)),
            _ => Err("expected a factor of 1 or more, such as 1.1, or `none`"),
        }
    }
}
