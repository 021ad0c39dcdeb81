//! What holds jobs up, and the nodes that would hold one up.

use std::mem::discriminant;

use regraft_control::{Holdup, JobSummary};

use super::advice::{Advice, pressing, remark};
use super::survey::{Sighting, Survey};

/// So many nodes are named for the links that they lack. A cut between two pools would fill the screen.
const MOST_CUT_OFF: usize = 8;

pub fn advice(survey: &Survey) -> impl Iterator<Item = Advice> {
    let jobs = survey.held_jobs.iter().flat_map(|it| on_job(survey, it));
    let cut_off = survey.nodes.iter().filter_map(|it| on_links(survey, it));
    jobs.chain(cut_off.take(MOST_CUT_OFF))
}

/// One line for each kind of holdup in `job`, which names its first circuit.
fn on_job(survey: &Survey, job: &JobSummary) -> Vec<Advice> {
    let mut kinds = Vec::<(u32, &Holdup, usize)>::new();
    for (&place, holdup) in &job.holdups {
        match (kinds.iter_mut()).find(|it| discriminant(it.1) == discriminant(holdup)) {
            Some((.., others)) => *others += 1,
            None => kinds.push((place, holdup, 0)),
        }
    }
    let id = &job.submission.id;
    let listed = (survey.jobs.iter().flatten()).find(|it| it.submission.id == *id);
    let line = |(place, holdup, others): (u32, &Holdup, usize)| {
        let name = &listed?.circuits.get(place as usize)?.name;
        let others = match others {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        let remedy = match holdup {
            Holdup::NoRoom(_) => "add a node that has, or stop another job",
            Holdup::NoRoomForReplicas(_) | Holdup::NoRoomForLibrary(_) => {
                "add storing nodes that have, or stop another job"
            }
            Holdup::TooLarge(_) => "add a node that has",
            Holdup::Declined(..) => "mend that, or add a node that has the room",
            Holdup::NoNode => "start or add a node, or make room",
            Holdup::Stalled(..) => "mend it, or add a node",
            Holdup::CutOff(..) => "mend those links, or add a node",
            Holdup::NoReplicas(_) => "start those nodes",
            Holdup::Absent(_) => {
                "start them with their data. To give up what they alone have, run `cluster remove` for each"
            }
        };
        let (id, name) = (id.escape_debug(), name.escape_debug());
        let text = format!("job {id} is held up by {name}{others}: {holdup}; {remedy}");
        // Circuits may well take turns at the memory, and larger workers may be on their way.
        Some(match holdup {
            Holdup::TooLarge(_) | Holdup::Declined(..) if !job.is_postponed => remark(text),
            _ if holdup.is_lack_of_room() && !job.is_postponed => remark(text),
            _ => pressing(text),
        })
    };
    kinds.into_iter().filter_map(line).collect()
}

/// Names the nodes that `node` calls in vain, and that answer this client.
fn on_links(survey: &Survey, node: &Sighting) -> Option<Advice> {
    let unreached = &node.samples.as_ref().ok()?.after.hindrances.unreached;
    let running = unreached.iter().filter(|it| survey.samples(it).is_some());
    let names = Vec::from_iter(running.map(String::as_str)).join(", ");
    (!names.is_empty()).then(|| remark(format!("{} cannot reach {names}", node.name)))
}
