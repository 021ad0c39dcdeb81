//! Checks the best of what a group's ID names, and writes it with its proof.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use regraft_check::{Checker, Spill};
use regraft_circuit::Cost;
use regraft_circuit::codec::Reader;
use regraft_control::{Kind, Seating};
use regraft_files::Staged;
use regraft_node::{Client, GroupSpec};
use regraft_owner::{Buffers, Capacity, CheckedCircuit, Following, Original, Scratch};
use regraft_qasm::Program;
use regraft_report::Counts;
use regraft_rules::Library;
use regraft_runtime::task::block_in_place;
use regraft_runtime::thread::Pool;
use regraft_store::{Libraries, Root};

use super::best::{BestReader, Named, Reading, circuit_of, shortfall};
use super::fetch::fetch_one;
use super::shown::OUT_OF_REACH;

/// How much memory the ledger and the rewrites that wait for the proof may each take.
const BUFFER_BYTES: usize = 256 << 20;
/// How many pages may be on their way.
const PAGES: usize = 8;

/// A circuit that is written. Its proof lies beside it.
pub struct Exported {
    /// Where it is.
    pub circuit: PathBuf,
    /// What it is of, with the cost as written.
    pub reading: Reading,
    /// Its library, if it has yet to be verified against the input.
    pub unverified: Option<Arc<Library>>,
    /// Why it may be worse than a best that was reported or fetched.
    pub shortfall: Option<String>,
}

/// Writes into `folder`. A job's circuit is fetched, and checked against `input`. Needs a multi-threaded
/// runtime.
pub async fn export(
    client: &Client,
    named: Named,
    input: &Path,
    folder: &Path,
) -> anyhow::Result<Exported> {
    let mut reader = BestReader::new(client, named.clone(), client.patience());
    let (job, place) = match named {
        Named::Cut(job, place) => (job, place),
        Named::Group(group) => {
            let group = client.true_seats(&group).await?;
            let seating = client.seating(&group).await?;
            match seating.kind {
                Kind::Bare => return export_bare(client, (&group, &seating), reader, folder).await,
                Kind::Files => bail!("that group holds files of the job {}: use `fetch`", seating.job_id),
                Kind::Region(_) => circuit_of(&seating).with_context(|| {
                    let circuit = seating.name.split('/').next().unwrap_or_default();
                    format!("that group is a region of {circuit}, and no file: give the circuit's own group")
                })?,
            }
        }
    };
    let mut reading = reader.read().await.0;
    let (part, shortfall) = fetch_one(client, (&job, place), input, folder).await?;
    let report = part.circuit;
    (reading.cost, reading.is_stale) = (Some(cost_of(&report.after)), report.stale);
    Ok(Exported {
        circuit: folder.join(report.name),
        reading,
        unverified: None,
        shortfall,
    })
}

fn cost_of(counts: &Counts) -> Cost {
    Cost::new(counts.two_qubit, counts.gates)
}

async fn export_bare(
    client: &Client,
    (group, seating): (&GroupSpec, &Seating),
    mut reader: BestReader,
    folder: &Path,
) -> anyhow::Result<Exported> {
    let (mut reading, silence) = reader.read().await;
    silence.map_or(Ok(()), Err)?;
    let shortfall = match reading.is_stale {
        true => shortfall(client, seating, &reading).await,
        false => None,
    };
    let shortfall = shortfall.map(|cause| format!("{OUT_OF_REACH}: {cause}"));
    let group = &match reading.spare {
        Some(spare) => client.locate(spare).await?,
        None => group.clone(),
    };
    let original = stored_original(client, group).await?;
    let unverified = Some(original.checker.library().clone());
    let circuit = folder.join("best.qasm");
    let target = Arc::new(Scratch(
        original,
        [circuit.clone(), circuit.with_extension("proof")],
    ));
    let buffers = Buffers {
        spill: Arc::new(Spill::new(BUFFER_BYTES, tempfile::tempfile_in(folder)?)),
        waiting_bytes: BUFFER_BYTES,
        keeps_steps: false,
    };
    let checked = Arc::new(block_in_place(|| {
        CheckedCircuit::new("best.qasm".into(), target, &buffers)
    }));
    let (whole, capacity) = (
        checked.whole(),
        Capacity::new(Pool::shared().threads(), PAGES),
    );
    whole.spec.get_or_init(|| group.clone());
    let following = Following::new(client.clone(), capacity, checked.clone());
    following.reach(&whole, reading.rank).await?;
    let pair = block_in_place(|| checked.stage_last())?;
    Staged::commit_in_order([pair.proof, pair.circuit])?;
    reading.cost = Some(cost_of(&pair.figures.after));
    Ok(Exported {
        circuit,
        reading,
        unverified,
        shortfall,
    })
}

async fn stored_original(client: &Client, group: &GroupSpec) -> anyhow::Result<Original> {
    let root = client.root(group).await?;
    let (library, circuit, frame, bounds) = tokio::try_join!(
        client.blobs(group, &root.library_text),
        client.blobs(group, &root.circuit),
        client.blobs(group, &root.frame),
        client.blobs(group, &root.coupling),
    )?;
    block_in_place(|| {
        let checker: Arc<Checker> = Libraries::default()
            .checker(&library)
            .map_err(anyhow::Error::msg)?;
        let (circuit, frame) = (
            Root::decode_circuit(&circuit)?,
            regraft_qasm::Frame::decode(&mut Reader::new(&frame))?,
        );
        let (pairs, depth) = Root::decode_bounds(&bounds)?;
        let mut original = Original::new(Program { circuit, frame }, checker, pairs.map(Arc::new));
        original.depth = depth;
        Ok(original)
    })
}
