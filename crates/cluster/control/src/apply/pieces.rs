//! A huge circuit's pieces. Each is a circuit of the same job, which only its parent's owner reads.

use regraft_circuit::Cost;

use super::{Checked, require, require_at_most, require_valid};
use crate::command::{Fence, Refusal};
use crate::ids::CircuitId;
use crate::index::Change;
use crate::job::{Circuit, Ending, NewPiece, Split};
use crate::state::State;

impl State {
    pub(super) fn split(&mut self, fence: Fence, cost: Cost, count: u32) -> Checked {
        let circuit = self.fenced(fence)?;
        let is_valid = circuit.parent.is_none() && circuit.rounds.is_empty() && count > 0;
        require_valid(is_valid, "only an input that has no round is split")?;
        require_at_most(count as usize, Split::MAX_COUNT, "pieces")?;
        if circuit.split.is_none() {
            let places = Vec::new();
            let split = Some(Split {
                cost,
                count,
                places,
            });
            self.edit_circuit(fence.circuit, |circuit| circuit.split = split);
        }
        Ok(())
    }

    /// Whether the circuit of `fence` lacks the `new` piece, and may have it next.
    pub(super) fn check_piece(&self, fence: Fence, new: &NewPiece) -> Checked<bool> {
        let split = (self.fenced(fence)?.split.as_ref()).ok_or(Refusal::Superseded)?;
        let (number, known) = (new.number as usize, split.places.len());
        if number < known {
            return Ok(false);
        }
        require_valid(number == known, "pieces are added in their order")?;
        require_at_most(number + 1, 2 * Split::MAX_COUNT, "pieces")?;
        require(
            new.input.owner_bytes <= crate::tables::MAX_BYTES,
            Refusal::NoRoom(new.input.owner_bytes),
        )?;
        Ok(true)
    }

    pub(super) fn add_piece(&mut self, fence: Fence, new: NewPiece) -> Checked {
        if !self.check_piece(fence, &new)? {
            return Ok(());
        }
        let (parent, CircuitId { job, place }) = (self.fenced(fence)?, fence.circuit);
        let piece = Circuit {
            name: format!("{}/{}", parent.name, new.number),
            parent: Some(place),
            due_ms: Some(new.due_ms),
            ..Circuit::default()
        };
        self.use_files(fence.circuit, new.input.files)?;

        let circuits = &mut self
            .tables
            .jobs
            .get_mut(&job)
            .expect("it is fenced")
            .circuits;
        let place = circuits.len() as u32;
        let id = CircuitId { job, place };
        self.index.count_circuit(Change::Add, id, &piece);
        circuits.push(piece);
        self.edit_circuit(fence.circuit, |parent| {
            parent.split.iter_mut().for_each(|it| it.places.push(place))
        });
        self.upload(id, new.input)
    }

    /// Ends the pieces that the circuit `id` has finished without.
    pub(super) fn end_pieces(&mut self, id: CircuitId) -> Checked {
        for place in self.circuit(id)?.pieces().to_vec() {
            let circuit = CircuitId { place, ..id };
            if let &Circuit {
                epoch,
                ending: None,
                ..
            } = self.circuit(circuit)?
            {
                let ending = Ending::Failed("its circuit has finished".into());
                self.finish(Fence { circuit, epoch }, ending)?;
            }
        }
        Ok(())
    }
}
