//! Has a fetched folder name what its job did not carry from the folder of its `--from`, as `optimize` would.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::future::select_ok;
use rayon::prelude::*;
use regraft_control::{Ending, Stored};
use regraft_job::stored::attachment;
use regraft_owner::earlier::Claims;
use regraft_runtime::collections::HashMap;
use regraft_runtime::task::spawn_blocking;
use tokio::time::timeout;

use crate::deadline::GRACE;
use crate::remote::survey::{Entry, Survey};
use crate::resources::Resources;
use crate::sources::{Marks, Sources};

/// So many inputs are asked for the job's `--from`, and as many times the usual grace is waited.
const WITNESSES: usize = 3;

fn input_of(entry: &Entry) -> Option<Stored> {
    (entry.notes.input).or_else(|| Some(entry.decided.as_ref()?.input?.files))
}

fn claims_of(entry: &Entry) -> Option<Claims> {
    let decided = entry.decided.as_ref().and_then(|it| it.rounds.first());
    Claims::in_note(&decided.or(entry.notes.rounds.get(&1))?.note)
}

fn stem(name: &str) -> &str {
    name.strip_suffix(".qasm").unwrap_or(name)
}

/// The folder that the job goes on from, if this machine has it.
async fn origin(survey: &Survey) -> Option<PathBuf> {
    let inputs = survey.entries.iter().filter_map(input_of);
    let in_reach = inputs.filter_map(|it| Some((survey.groups.get(&it.group)?.clone().ok()?, it)));
    let reads = Vec::from_iter(in_reach.take(WITNESSES).map(|(group, input)| {
        Box::pin(async move {
            match group
                .input(input.manifest)
                .await?
                .attachments
                .get(attachment::FROM)
            {
                Some(from) => group.attached(from).await.map(Some),
                None => Ok(None),
            }
        })
    }));
    (!reads.is_empty()).then_some(())?;
    let read = timeout(WITNESSES as u32 * GRACE, select_ok(reads)).await;
    let from = PathBuf::from(OsString::from_vec(read.ok()?.ok()?.0?));
    (from.is_absolute() && from.try_exists().unwrap_or(true)).then_some(from)
}

/// The proofs of that folder, with the claims that the job's owners have made on them.
pub(super) async fn sources(
    survey: &Survey,
    resources: &Arc<Resources>,
) -> anyhow::Result<Option<Arc<Sources>>> {
    let Some(from) = origin(survey).await else {
        return Ok(None);
    };
    let circuits = Vec::from_iter(survey.entries.iter().map(|it| {
        let has_failed = matches!(it.ending(), Some(Ending::Failed(_)));
        (stem(&it.name).to_owned(), claims_of(it), has_failed)
    }));
    let resources = resources.clone();
    let open = move || {
        let marks = Marks::begin(resources.out.path(), Some(&from));
        let stems = Vec::from_iter(circuits.iter().map(|it| &*it.0));
        let sources = Sources::for_stems(Some(&from), &stems, marks, resources);
        let hashed = (sources.proofs.par_iter())
            .filter_map(|it| Some((*blake3::hash(&it.read().ok()?).as_bytes(), it.stamp)));
        let mut stamps = HashMap::<_, Vec<_>>::default();
        for (hash, stamp) in hashed.collect::<Vec<_>>() {
            stamps.entry(hash).or_default().push(stamp);
        }
        let uncarried = sources.uncarried();
        for (stem, claims, has_failed) in circuits {
            let claims = claims.unwrap_or_default();
            for (hash, claim) in claims.by_hash {
                let stamps = stamps.get(&hash).into_iter().flatten();
                stamps.for_each(|&stamp| uncarried.claim(&stem, stamp, claim));
            }
            match claims.is_matched {
                true => uncarried.note_matched(&stem),
                false if has_failed => uncarried.note_failed(&stem),
                false => {}
            }
        }
        sources
    };
    Ok(Some(spawn_blocking(open).await?.into()))
}
