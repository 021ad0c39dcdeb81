//! An earlier release stored no results. So that of an imported circuit is written here, from its diffs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use regraft_owner::{CheckedCircuit, Following, Pair};
use regraft_report::{Part, StopReason};
use regraft_runtime::task::block_in_place;
use regraft_upgrade::{ImportedCircuit, Source, Way};

use super::Collector;
use crate::destination::Destination;

impl Collector {
    /// Checks all of `way`, and stages what it leads to.
    async fn stage(
        self: &Arc<Self>,
        name: &str,
        destination: &Arc<Destination>,
        way: &Way,
    ) -> anyhow::Result<(Arc<CheckedCircuit>, Following, Pair)> {
        let resources = &self.resources;
        let checked = Arc::new(block_in_place(|| {
            CheckedCircuit::new(name.into(), destination.clone(), &resources.buffers)
        }));
        let following = Following::new(
            self.client.clone(),
            resources.capacity.clone(),
            checked.clone(),
        )
        .observed_by(resources.headroom.clone());
        way.follow(&following).await?;
        let staged = checked.clone();
        let pair = self.on_a_core(move |_| staged.stage_last()).await?;
        Ok((checked, following, pair))
    }

    /// Does [`Collector::collect`] for the circuit `name`, whose ending has these `bytes`.
    pub async fn rebuild(
        self: &Arc<Self>,
        name: &str,
        bytes: &[u8],
        file: Option<Source>,
    ) -> anyhow::Result<Part> {
        self.paths(name)?;
        let (circuit, resources) = (ImportedCircuit::new(&self.client, bytes)?, &self.resources);
        let _slot = self.slot().await;
        let _turn = self.turn(circuit.gates(), 0).await?;
        let way = circuit.best().await?;
        let (has_file, map) = (file.is_some(), file.as_ref().and_then(Source::map));
        let original = circuit.original(&way, &self.imported, file).await?;
        let (mut warnings, destination) = block_in_place(|| {
            let mut warnings = circuit.warnings(name, &original, has_file);
            let map = map.filter(|_| !original.is_layout_free);
            warnings.extend(map.and_then(|map| original.warning_on(&map, name)));
            anyhow::Ok((
                warnings,
                Arc::new(Destination::new(resources, name, original)?),
            ))
        })?;
        let (mut staged, mut is_stale) =
            (self.stage(name, &destination, &way).await?, way.is_stale);
        let cost = staged.2.figures.after.cost();
        if let Some(earlier) = circuit.fetched_for_less(cost).await {
            match async { self.stage(name, &destination, &earlier?).await }.await {
                Ok(earlier) if earlier.2.figures.after.cost() < cost => staged = earlier,
                // Some releases noted results for any coupling under the plain name.
                Ok(_) => {}
                Err(cause) => {
                    warnings.push(format!("an earlier fetch of {name} was cheaper: {cause:#}"));
                    is_stale = true;
                }
            }
        }

        let (checked, following, pair) = staged;
        following.note_carried(circuit.carried());
        let own = pair.figures.clone();
        let kept = resources.publish(destination, pair).await?;
        let mut circuit = checked.report(own, kept, StopReason::Fetched, is_stale);
        let workers = following.settle(&mut circuit);
        (self
            .libraries
            .get(checked.original().checker.library())
            .circuits)
            .fetch_add(1, Relaxed);

        let (before, after) = (circuit.before.non_clifford, circuit.after.non_clifford);
        warnings.extend(checked.warning());
        if after.exceeds(before) {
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
