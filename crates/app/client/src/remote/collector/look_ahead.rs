//! Verifies what the output folder holds while a job runs.

use std::sync::Arc;

use regraft_owner::{LayoutChoice, Recipe, lower_after};
use regraft_runtime::task::spawn_blocking;

use super::Collector;
use crate::bytes_of;
use crate::destination::{Destination, Verdict};
use crate::inputs::InputFile;
use crate::remote::{GateCount, check};
use crate::seal;

impl Collector {
    /// Judges the pair that the result for `input` will replace, so that the deadline finds that done.
    pub async fn look_ahead(
        self: &Arc<Self>,
        input: &InputFile,
        recipe: &Recipe,
    ) -> Option<Verdict> {
        let ([circuit, proof], input, recipe) = (
            self.paths(&input.name).ok()?,
            input.clone(),
            input.recipe(recipe),
        );
        let bytes = proof.metadata().ok().filter(|it| it.is_file())?.len();
        (!self.resources.force && input.path.is_file()).then_some(())?;
        let take_turn = async |gates| self.turn_to_check((gates, bytes), &recipe).await.ok();
        let mut _turn = take_turn(input.gates).await?;
        if input.gates <= recipe.max_whole() as u64 {
            let path = input.path.clone();
            let count = spawn_blocking(move || bytes_of(&path).map(|it| GateCount::of(&it)));
            let gates = count.await.ok()?.ok()?;
            if gates > input.gates {
                drop(_turn);
                _turn = take_turn(gates).await?;
            }
        }
        let this = self.clone();
        // Not on one of the cores, for which new results would then wait.
        let look = spawn_blocking(move || {
            let (text, terms) = (bytes_of(&input.path)?, (&recipe, &this.libraries));
            let precedent = this.precedent(None);
            // The layout of a proof of another input cannot be applied.
            let original = check::original((&input.path, &text), terms, (&proof, None), &precedent)
                .or_else(|_| {
                    let mut lowered = lower_after(&precedent, &*text, terms, |text, gates| {
                        recipe.read(text, gates)
                    })?;
                    lowered.input.source = Some(input.path.clone());
                    lowered.input.is_layout_free = recipe.layout == LayoutChoice::Free;
                    anyhow::Ok(lowered.input)
                })?;
            let is_vouched = seal::vouched(&original, [&circuit, &proof]).is_some();
            let destination = Destination::new(&this.resources, &input.name, original)?;
            anyhow::Ok((!is_vouched).then(|| destination.verdict()))
        });
        look.await.ok()?.ok()?
    }
}
