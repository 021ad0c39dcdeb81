//! Spells moves out as steps: before each move, the swaps that bring its gates together.

use regraft_circuit::Circuit;
use regraft_diff::spare::StepLimit;

use crate::colour::Colours;
use crate::history::History;
use crate::lane::{Mover, first_lanes};

/// The steps that lead from `circuit` through the standing records of `moves`, unless they are
/// past the [`StepLimit`].
pub(crate) fn spell<'a>(
    moves: &History<'a>,
    colours: &Colours,
    circuit: &Circuit,
) -> Option<History<'a>> {
    let mut steps = History::new(moves.library, circuit);
    let mut lanes = first_lanes(moves, colours);
    let mut limit = StepLimit::default();
    let mut mover = Mover::new(colours);
    // Each swap gives its gates new numbers among the steps.
    let mut numbers: Vec<u32> = (0..moves.gates.len() as u32).collect();
    for record in moves.standing() {
        for wire in moves.wires_of(record) {
            let swapped = |earlier: u32, later: u32| {
                let pair = [earlier, later].map(|gate| gate as usize);
                [numbers[pair[0]], numbers[pair[1]]] =
                    swap(&mut steps, colours, wire, pair.map(|gate| numbers[gate]));
            };
            let applied = mover.apply(
                moves,
                &moves.usage(record),
                (wire, &mut lanes[usize::from(wire)]),
                swapped,
            );
            applied.expect("the eraser keeps every move possible");
        }
        let consumed = moves
            .consumed(record)
            .iter()
            .map(|&gate| numbers[gate as usize]);
        let step = steps.push(
            moves.records[record as usize].rule,
            consumed,
            [].into_iter(),
        );
        for (gate, number) in moves.made(record).zip(steps.made(step)) {
            numbers[gate as usize] = number;
        }
        if !limit.allows(steps.records.len()) {
            return None;
        }
    }
    Some(steps)
}

/// Adds the step that swaps two neighbours on `wire`, and returns their new numbers.
pub(crate) fn swap(
    steps: &mut History,
    colours: &Colours,
    wire: u16,
    [earlier, later]: [u32; 2],
) -> [u32; 2] {
    let (first, second) = (steps.gate(earlier), steps.gate(later));
    let mut contact = [None; 2];
    if let Some(port) = second.port_on(wire) {
        contact[port] = first.port_on(wire).map(|port| port as u8);
    }
    let Some(rule) = colours.swap(first.kind, second.kind, contact) else {
        debug_assert_eq!(
            first, second,
            "only copies of a one-qubit gate swap without a rule"
        );
        return [later, earlier];
    };
    let step = steps.push(rule, [earlier, later].into_iter(), [].into_iter());
    let made = steps.made(step).start;
    [made + 1, made]
}
