//! A round is noted beside its circuit's input before it is committed. If a recovery of control loses the decision,
//! the next owner commits it again, so that the diffs which its regions have saved count. So it is with a piece.

use std::cmp::Reverse;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_circuit::Cost;
use regraft_control::{Best, Brief, Command, Fence, FoundGroup, Kind, Round, Seated, Stage};
use regraft_job::stored::{Draft, DraftedGroup, FileGroup, Note, PieceDraft};
use regraft_node::{Client, NodeName, replica_bytes};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_store::{BlobId, GroupId};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::{Owner, RETRY, commit, commit_all};
use crate::blocking::work_on;
use crate::line::Line;

/// Files that are slow or away hold a round up for so long. Its draft follows when it can.
const PATIENCE: Duration = Duration::from_secs(1);
/// Each draft of a piece takes a few hundred bytes, so this many fit in a proposal.
const PIECES_AT_ONCE: usize = 256;

/// Where one owner's drafts go.
pub(crate) struct Drafts {
    files: FileGroup,
    input: BlobId,
    recoveries: u32,
    saves: Mutex<JoinSet<()>>,
}

impl Drafts {
    /// They are saved in `files`. Those have its `input`, and `recoveries` is that of its brief.
    pub fn new(files: FileGroup, input: BlobId, recoveries: u32) -> Self {
        Self {
            files,
            input,
            recoveries,
            saves: Mutex::default(),
        }
    }

    /// What the drafts of the owner with this `fence` say of it.
    pub fn author(&self, fence: Fence) -> (u32, u32) {
        (self.recoveries, fence.epoch)
    }

    /// Saves `notes`, and waits a moment for that.
    pub async fn save(&self, notes: Vec<Note>) {
        let (files, (done, saved)) = (self.files.clone(), oneshot::channel::<()>());
        self.saves.lock().spawn(async move {
            let save = async |note| {
                while (files.save_note(note).await).is_err_and(|it| !it.is_permanent()) {
                    sleep(RETRY).await;
                }
            };
            join_all(notes.iter().map(save)).await;
            drop(done);
        });
        let _goes_on_beside = timeout(PATIENCE, saved).await;
    }
}

impl Owner {
    /// The same, which saves `drafts`.
    pub(crate) fn drafting_in(self, drafts: Drafts) -> Self {
        let drafts = Some(drafts);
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
            author: drafts.author(self.mandate.fence),
            number: line.rounds,
            round: round.clone(),
            groups: groups.collect(),
        };
        draft.round.terms.experience.clear();
        let note = Note::Draft(self.mandate.fence.circuit.place, draft.into());
        drafts.save(vec![note]).await;
    }
}

/// Commits the rounds in `notes` that a recovery has taken from the circuit of `brief`. Tells whether there were any.
/// Of a circuit in pieces it commits the pieces and the [best](lost_best) instead.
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
    let mut commands = lost_pieces(fence, brief, &notes);
    commands.extend(lost_best(fence, brief, &notes).map(|it| Command::Improve(fence, it)));
    for some in commands.chunks(PIECES_AT_ONCE) {
        if let Err(refusal) = commit_all(client, some.into()).await {
            tracing::warn!(name = circuit.name, %refusal, "a drafted piece is not taken up");
        }
    }
    if !commands.is_empty() {
        return true;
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

/// What has control take up the pieces in `notes` that it lacks.
fn lost_pieces(fence: Fence, brief: &Brief, notes: &[Note]) -> Vec<Command> {
    let drafts = notes.iter().filter_map(|note| match note {
        Note::Piece(place, draft) if *place == fence.circuit.place => Some(&**draft),
        _ => None,
    });
    let mut drafts = Vec::from_iter(drafts.filter(|it| it.author.0 < brief.recoveries));
    drafts.sort_by_key(|it| (it.piece.number, Reverse(it.author)));
    let mut split = (brief.circuit.split.as_ref()).map(|it| (it.cost, it.count));
    let (mut next, mut commands) = (brief.circuit.pieces().len() as u32, Vec::new());
    for draft in drafts {
        if draft.piece.number != next || split.is_some_and(|it| it != draft.split) {
            continue;
        }
        if split.replace(draft.split).is_none() {
            commands.push(Command::Split(fence, draft.split.0, draft.split.1));
        }
        let PieceDraft {
            piece,
            group,
            sources,
            ..
        } = draft.clone();
        let group = found(piece.input.files.group, Kind::Files, group);
        commands.push(Command::ReinstatePiece(fence, piece, group.into(), sources));
        next += 1;
    }
    commands
}

/// The best that was reported of a circuit in pieces, if control has lost that. A piece with no draft is cut and searched
/// anew, so this is what keeps a worse result from being final. It promises nothing of the other gates.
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

fn found(id: GroupId, kind: Kind, group: DraftedGroup) -> FoundGroup {
    // Control knows where its members are, and hears it of any other node when that joins.
    let seated = |node: &NodeName| Seated {
        name: node.to_string(),
        address: String::new(),
        machine: node.to_string(),
        generation: 0,
        is_serving: true,
    };
    FoundGroup {
        id,
        name: group.name,
        kind,
        stage: Stage::Placed,
        bytes: group.bytes,
        seats: group.replicas.iter().map(seated).collect(),
        is_partial: false,
        attested: None,
    }
}

fn reinstatement(fence: Fence, draft: Draft) -> Command {
    let kind = Kind::Region(fence.circuit.place);
    let groups = std::iter::zip(&draft.round.new, draft.groups);
    let groups = Vec::from_iter(groups.map(|(region, it)| found(region.group, kind, it)));
    Command::Reinstate(fence, draft.number, draft.round, groups)
}
