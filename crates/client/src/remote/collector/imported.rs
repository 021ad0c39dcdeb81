//! An earlier release stored no results. So that of an imported circuit is written here, from its diffs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use regraft_import::{ImportedCircuit, Source};
use regraft_owner::{CheckedCircuit, Following};
use regraft_report::{Part, StopReason};
use regraft_runtime::task::block_in_place;

use super::Collector;
use crate::destination::Destination;

impl Collector {
    /// Does [`Collector::collect`] for the circuit `name`, whose ending has these `bytes`.
    pub async fn rebuild(
        self: &Arc<Self>,
        name: &str,
        bytes: &[u8],
        file: Option<Source>,
    ) -> anyhow::Result<Part> {
        self.paths(name)?;
        let (circuit, resources) = (ImportedCircuit::new(&self.client, bytes)?, &self.resources);
        let _slot = self.slots.acquire().await?;
        let _turn = self.turn(circuit.gates(), 0).await?;
        let way = circuit.best().await?;
        let (original, has_syndromes) = circuit.original(&way, &self.imported, file).await?;
        let destination = Arc::new(block_in_place(|| {
            Destination::new(resources, name, original)
        })?);
        let checked = Arc::new(block_in_place(|| {
            CheckedCircuit::new(name.into(), destination.clone(), &resources.buffers)
        }));
        let following = Following::new(
            self.client.clone(),
            resources.capacity.clone(),
            checked.clone(),
        );
        way.follow(&following).await?;

        let staged = checked.clone();
        let pair = self.on_a_core(move |_| staged.stage_last()).await?;
        let own = pair.figures.clone();
        let kept = resources.publish(destination, pair).await?;
        let mut circuit = checked.report(own, kept, StopReason::Fetched, way.is_stale);
        let workers = following.settle(&mut circuit);
        (self
            .libraries
            .get(checked.original().checker.library())
            .circuits)
            .fetch_add(1, Relaxed);

        let (before, after) = (circuit.before.non_clifford, circuit.after.non_clifford);
        let mut warnings = Vec::from_iter(checked.warning());
        if has_syndromes {
            warnings.push(regraft_owner::Syndromes::warning(name));
        }
        if after.t > before.t || after.other_rotations > before.other_rotations {
            warnings.push(format!(
                "{name}: its saved best has more T gates or other rotations than its input; optimise it again \
                 for a result that has not"
            ));
        }
        Ok(Part {
            circuit,
            workers,
            timeline: Vec::new(),
            warnings,
        })
    }
}
