//! A round is noted beside its circuit's input before it is committed. If a recovery of control loses the decision,
//! the next owner commits it again, so that the diffs which its regions have saved count.

use std::time::Duration;

use regraft_circuit::Cost;
use regraft_control::{Best, Brief, Command, Fence, FoundGroup, Kind, Round, Seated, Stage};
use regraft_job::stored::{Draft, DraftedGroup, FileGroup, Note};
use regraft_node::{Client, NodeName, replica_bytes};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_store::BlobId;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::{Owner, RETRY, commit};
use crate::blocking::work_on;
use crate::line::Line;

/// Files that are slow or away hold a round up for so long. Its draft follows when it can.
const PATIENCE: Duration = Duration::from_secs(1);

/// Where one owner's drafts go.
pub(super) struct Drafts {
    files: FileGroup,
    input: BlobId,
    recoveries: u32,
    saves: Mutex<JoinSet<()>>,
}

impl Owner {
    /// The same, which saves its drafts in `files`. Those have its `input`, and `recoveries` is that of its brief.
    pub(crate) fn drafting_in(self, files: FileGroup, input: BlobId, recoveries: u32) -> Self {
        let drafts = Some(Drafts {
            files,
            input,
            recoveries,
            saves: Mutex::default(),
        });
        Self { drafts, ..self }
    }

    /// Notes the `round` that makes `line`, whose regions are saved.
    pub(super) async fn save_draft(&self, line: &Line, round: &Round) {
        let Some(drafts) = &self.drafts else { return };
        let groups = line.regions.iter().enumerate().map(|(place, region)| {
            let root = region.root.circuit();
            DraftedGroup {
                name: self.region_name(line, place),
                bytes: work_on(root.gates.len(), || replica_bytes(root)),
                replicas: self.following.client.current(region.spec()).replicas,
            }
        });
        let mut draft = Draft {
            input: drafts.input,
            author: (drafts.recoveries, self.mandate.fence.epoch),
            number: line.rounds,
            round: round.clone(),
            groups: groups.collect(),
        };
        draft.round.terms.experience.clear();
        let note = Note::Draft(self.mandate.fence.circuit.place, draft.into());
        let (files, (done, saved)) = (drafts.files.clone(), oneshot::channel::<()>());
        drafts.saves.lock().spawn(async move {
            while (files.save_note(&note).await).is_err_and(|it| !it.is_permanent()) {
                sleep(RETRY).await;
            }
            drop(done);
        });
        let _goes_on_beside = timeout(PATIENCE, saved).await;
    }
}

/// Commits the rounds in `notes` that a recovery has taken from the circuit of `brief`. Tells whether there were any.
/// Of a circuit in pieces it commits the [best](lost_best) instead.
///
/// An owner drafts a number only if control has no such round. So the latest draft is the one that was committed, if
/// any was. One since the last recovery was not, or control would have it.
pub(crate) async fn reinstate_rounds(
    client: &Client,
    fence: Fence,
    brief: &Brief,
    notes: Vec<Note>,
) -> bool {
    let circuit = &brief.circuit;
    if let Some(best) = lost_best(fence, brief, &notes) {
        return commit(client, Command::Improve(fence, best)).await.is_ok();
    }
    let input = circuit.input.map(|it| it.files.manifest);
    let drafts = notes.into_iter().filter_map(|note| match note {
        Note::Draft(place, draft) if place == fence.circuit.place || circuit.parent.is_some() => {
            Some(*draft).filter(|it| Some(it.input) == input && it.author.0 < brief.recoveries)
        }
        _ => None,
    });
    let (mut drafts, known) = (Vec::from_iter(drafts), circuit.rounds.len() as u32);
    let mut rounds = known;
    while let Some(draft) =
        (drafts.extract_if(.., |it| it.number == rounds + 1)).max_by_key(|it| it.author)
    {
        if let Err(refusal) = commit(client, reinstatement(fence, draft)).await {
            tracing::warn!(name = circuit.name, %refusal, "a drafted round is not taken up");
            break;
        }
        rounds += 1;
    }
    rounds > known
}

/// The best that was reported of a circuit in pieces, if control has lost that. Lost pieces are cut and searched anew,
/// so this is what keeps a worse result from being final. It promises nothing of the other gates.
fn lost_best(fence: Fence, brief: &Brief, notes: &[Note]) -> Option<Best> {
    let costs = notes.iter().filter_map(|note| match *note {
        Note::Reported(place, two_qubit) if place == fence.circuit.place => {
            Some(Cost::new(two_qubit, u32::MAX.into()))
        }
        _ => None,
    });
    let is_lost = |cost: &Cost| brief.circuit.promised().is_none_or(|it| *cost < it);
    costs.min().filter(is_lost).map(|cost| Best {
        cost,
        rounds: 0,
        picks: Vec::new(),
        steps: 0,
    })
}

fn reinstatement(fence: Fence, draft: Draft) -> Command {
    // Control knows where its members are, and hears it of any other node when that joins.
    let seated = |node: &NodeName| Seated {
        name: node.to_string(),
        address: String::new(),
        machine: node.to_string(),
        generation: 0,
        is_serving: true,
    };
    let groups = std::iter::zip(&draft.round.new, draft.groups).map(|(region, it)| FoundGroup {
        id: region.group,
        name: it.name,
        kind: Kind::Region(fence.circuit.place),
        stage: Stage::Placed,
        bytes: it.bytes,
        seats: it.replicas.iter().map(seated).collect(),
        is_partial: false,
        attested: None,
    });
    let groups = groups.collect();
    Command::Reinstate(fence, draft.number, draft.round, groups)
}
