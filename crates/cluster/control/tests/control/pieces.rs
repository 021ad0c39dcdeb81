use regraft_circuit::Cost;
use regraft_control::*;

use crate::fleet::*;

#[test]
fn pieces_are_added_once_get_owners_stay_hidden_and_end_with_their_circuit() {
    let mut fleet = Fleet::new(8, 0);
    let job = fleet.submit_as(submission("night"), 1);
    let id = fleet.upload(job, 0, MIB);
    fleet.step();
    let (fence, cost) = (fleet.fence(id), Cost::new(70, 100));
    let input = Input {
        files: fleet.files(job),
        owner_bytes: MIB,
    };
    let add = |number| {
        let due_ms = u64::MAX;
        let piece = NewPiece {
            number,
            input,
            due_ms,
        };
        Command::AddPiece(fence, piece)
    };
    assert!(fleet.run(add(0)).is_err());
    for command in [
        Command::Split(fence, cost, 2),
        Command::Split(fence, cost, 3),
    ] {
        fleet.run(command).unwrap();
    }
    assert!(fleet.run(add(1)).is_err());
    for number in [0, 1, 0, 1] {
        fleet.run(add(number)).unwrap();
    }
    fleet.step();
    let split = fleet.state.circuit(id).unwrap().split.clone().unwrap();
    assert_eq!((split.count, split.places), (2, vec![1, 2]));
    let circuits = &fleet.state.jobs()[&job].circuits;
    assert!(circuits.iter().all(|it| it.owner.is_some()));

    let news = fleet.state.news(job, 0, None).unwrap();
    let summary = news.summary;
    assert_eq!((news.circuits.len(), summary.circuits), (1, 1));
    assert_eq!((summary.uploaded, summary.two_qubit), (1, 70));
    assert_eq!(fleet.submit_as(submission("night"), 1), job);

    let ending = Ending::Final(cost, input.files);
    fleet.run(Command::Finish(fence, ending)).unwrap();
    assert!(fleet.state.jobs()[&job].finished_ms.is_some());
    assert_eq!(fleet.run(add(2)), Err(Refusal::Finished));
}
