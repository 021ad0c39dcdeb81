//! The rules that decide when a replica has caught up, and when entries are saved.
//!
//! Every promise about lost disks rests on this file, and the model check runs it as it stands.

use crate::machines::SAVED_COPIES;
use crate::message::Status;
use crate::planted::Bug;
use crate::vector::{EntryId, Stream, Vector};
use crate::{Generations, MAX_REPLICAS, Machines, Neighbours, Seat, quorum};

/// What one start of a replica holds, and what it has heard from its peers.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Roster {
    me: Stream,
    /// As this replica's node has them.
    machines: Machines,
    /// By seat, whom each peer says that it shares a machine with, since its node may know of a move
    /// sooner. `None` if it has not spoken since this node learnt of one.
    neighbours: [Option<Neighbours>; MAX_REPLICAS],
    held: Vector,
    /// The generation under which it holds its seat.
    generation: u32,
    /// The highest that it knows of, synced or not.
    generations: Generations,
    /// See [`Config::are_seats_confirmed`](crate::Config).
    are_seats_confirmed: bool,
    /// The seats that it need only copy from, a bit for each, if it [succeeds](Roster::succeed).
    survivors: Option<u8>,
    own: Status,
    /// Whether it has waited long enough for its last peer.
    is_impatient: bool,
    /// By seat. This replica's own place stays empty.
    peers: Vec<Option<Heard>>,
}

/// What a replica has heard from the latest start of one peer.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Heard {
    /// The start.
    pub from: Stream,
    /// All that it has vouched for.
    pub status: Status,
    /// What to copy in order to catch up: an early status that lists this replica's start, and so
    /// was made after it. Later ones count only if they tell of more starts, or a busy group could
    /// never be caught up with.
    pub target: Option<Status>,
}

/// How far one start of a replica has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Standing {
    /// Its disk [is new](Status::is_new).
    New,
    /// Its disk may be old.
    Restarted,
    /// It [acknowledges](Status::acknowledges), and may lack what one peer has.
    Stale,
    /// It [has caught up](Status::caught_up).
    CaughtUp,
}

impl Roster {
    /// Begins a start in a group on `machines`, with `held` read from a disk that may be old.
    pub fn new(me: Stream, machines: Machines, mut held: Vector) -> Self {
        held.raise(EntryId {
            stream: me,
            number: 0,
        });
        let own = Status {
            synced: Vector::default(),
            generations: Generations::default(),
            acknowledges: Bug::SkipCatchUp.is_planted(),
            caught_up: Bug::SkipCatchUp.is_planted(),
            stranded: false,
            unreadable: false,
            is_new: false,
            is_damaged: false,
            is_short: false,
        };
        Self {
            me,
            machines,
            neighbours: [Some(Neighbours::default()); MAX_REPLICAS],
            held,
            generation: 0,
            generations: Generations::default(),
            are_seats_confirmed: true,
            survivors: None,
            own,
            is_impatient: false,
            peers: vec![None; machines.size()],
        }
    }

    /// The same start, in a group whose seats may have moved.
    pub fn seated(mut self, generations: Generations, are_confirmed: bool) -> Self {
        self.generation = generations.of(self.me.seat);
        (self.generations, self.are_seats_confirmed) = (generations, are_confirmed);
        self
    }

    /// The highest generations that the replica knows of.
    pub fn generations(&self) -> Generations {
        self.generations
    }

    /// Whether its seat is known to have moved. It must then say nothing more.
    pub fn is_replaced(&self) -> bool {
        self.generations.of(self.me.seat) > self.generation && !Bug::CountFormerHolders.is_planted()
    }

    /// Takes anyone's word that seats have moved, and forgets all that their former holders have said.
    pub fn learn(&mut self, generations: &Generations) {
        self.generations.join(generations);
        for peer in &mut self.peers {
            peer.take_if(|it| (self.generations).replaces(it.from.seat, &it.status.generations));
        }
    }

    /// Takes generations that were current at some moment after this start.
    pub fn confirm_seats(&mut self, generations: &Generations) {
        self.learn(generations);
        self.are_seats_confirmed = true;
        self.try_to_catch_up();
    }

    /// Whether all that it holds and knows has reached the disk.
    pub fn is_synced(&self) -> bool {
        self.own.synced == self.held && self.own.generations == self.generations
    }

    /// This start.
    pub fn me(&self) -> Stream {
        self.me
    }

    /// The entries and starts that the replica holds, synced or not.
    pub fn held(&self) -> &Vector {
        &self.held
    }

    /// What the replica may tell its peers.
    pub fn status(&self) -> &Status {
        &self.own
    }

    /// The other seats.
    pub fn peers(&self) -> impl Iterator<Item = Seat> + use<> {
        let me = self.me.seat;
        (0..self.peers.len() as u8)
            .map(Seat)
            .filter(move |&seat| seat != me)
    }

    /// The group's machines. Seats count as one if this node or either of theirs says so.
    pub fn machines(&self) -> Machines {
        let mut machines = self.machines;
        for seat in self.peers() {
            machines.join(seat, self.neighbours[seat.index()].unwrap_or_default());
        }
        machines
    }

    /// The seats on this replica's machine, as its node has them.
    pub fn own_neighbours(&self) -> Neighbours {
        self.machines.neighbours(self.me.seat)
    }

    /// Notes that some seat has moved, or that seats have been added. No peer's acknowledgement
    /// counts until it has spoken again.
    ///
    /// Added seats are empty disks that held nothing. What was saved is on three of the old ones, or
    /// on all, so a seat that catches up by the usual rules finds it.
    pub fn relocate(&mut self, machines: Machines) {
        assert!(machines.size() >= self.machines.size());
        self.peers.resize(machines.size(), None);
        (self.machines, self.neighbours) = (machines, [None; MAX_REPLICAS]);
    }

    /// Takes a peer's word on its machine, unless a later start has taken its seat.
    pub fn place(&mut self, from: Stream, neighbours: Neighbours) {
        if self
            .heard(from.seat)
            .is_some_and(|heard| heard.from == from)
        {
            self.neighbours[from.seat.index()] = Some(neighbours);
        }
    }

    /// Notes that an entry has been checked and added to the log.
    pub fn hold(&mut self, entry: EntryId) {
        self.held.raise(entry);
    }

    /// Notes that all that is held has reached the disk, and whether that has
    /// [stranded](Status::stranded) entries besides.
    pub fn synced(&mut self, stranded: bool) {
        self.own.stranded = stranded && !self.own.caught_up;
        self.own.synced.clone_from(&self.held);
        self.own.generations = self.generations;
        self.try_to_catch_up();
    }

    /// Notes that part of the disk is [unreadable](Status::unreadable).
    pub fn doubt_disk(&mut self) {
        self.own.unreadable = true;
    }

    /// Notes that the log [is damaged](Status::is_damaged).
    pub fn begin_damaged(&mut self) {
        self.own.is_damaged = true;
    }

    /// Notes that the disk [is new](Status::is_new).
    pub fn begin_empty(&mut self) {
        self.own.is_new = true;
    }

    /// Notes whether the disk [is short](Status::is_short). It can only begin so.
    pub fn set_short(&mut self, is_short: bool) {
        self.own.is_short = is_short;
    }

    /// Declares that this start is older than every record of the group.
    pub fn found(&mut self) {
        (self.own.acknowledges, self.own.caught_up) = (true, true);
        (self.own.stranded, self.own.unreadable) = (false, false);
        (self.own.is_new, self.own.is_damaged) = (false, false);
        self.peers
            .iter_mut()
            .flatten()
            .for_each(|heard| heard.target = None);
    }

    /// Declares that this start is older than its generation, in which the group goes on from what the
    /// `survivors` hold. No earlier start can have acknowledged anything that counts now.
    pub fn succeed(&mut self, survivors: &[Seat]) {
        let others = survivors.iter().filter(|&&seat| seat != self.me.seat);
        self.survivors = Some(others.fold(0, |all, seat| all | 1 << seat.0));
    }

    /// How far this start has got.
    pub fn standing(&self) -> Standing {
        match &self.own {
            own if own.caught_up => Standing::CaughtUp,
            own if own.acknowledges => Standing::Stale,
            own if own.is_new => Standing::New,
            _ => Standing::Restarted,
        }
    }

    /// Declares that the last start on this seat had this `standing` and these entries, and that only the
    /// generations have risen since. It counts for nothing if the disk has lost one of those.
    pub fn carry_on(&mut self, standing: Standing, held: &Vector) {
        match standing {
            _ if !self.held.holds_all(held) => {}
            Standing::CaughtUp => self.succeed(&[]),
            Standing::Stale => self.own.acknowledges = true,
            Standing::New | Standing::Restarted => {}
        }
    }

    /// Lets the replica acknowledge once it has copied from all peers but one. What it then
    /// acknowledges is truly on its disk. But it may lack what only that peer still has, so until it
    /// has caught up, its reads are stale and no peer may rely on copying from it.
    pub fn stop_waiting(&mut self) {
        self.is_impatient = true;
        self.try_to_catch_up();
    }

    /// Takes a peer's status, however old. Returns the starts that are news, for the log.
    pub fn hear(&mut self, from: Stream, status: &Status) -> Vec<Stream> {
        let streams = status.synced.heads().map(|head| head.stream);
        let news: Vec<Stream> = streams.filter(|&stream| !self.held.lists(stream)).collect();
        for &stream in &news {
            self.held.raise(EntryId { stream, number: 0 });
        }
        self.learn(&status.generations);
        if self.generations.replaces(from.seat, &status.generations) {
            return news;
        }
        let heard = match &mut self.peers[from.seat.index()] {
            Some(heard) if heard.from == from => heard,
            // A start can know only of starts of its own seat that came before it.
            Some(heard) if heard.status.synced.lists(from) => return news,
            slot => slot.insert(Heard {
                from,
                status: status.clone(),
                target: None,
            }),
        };
        heard.status.synced.join(&status.synced);
        heard.status.generations.join(&status.generations);
        heard.status.acknowledges |= status.acknowledges;
        heard.status.caught_up |= status.caught_up;
        heard.status.stranded &= status.stranded;
        heard.status.unreadable &= status.unreadable;
        heard.status.is_new &= status.is_new;
        heard.status.is_damaged &= status.is_damaged;
        heard.status.is_short &= status.is_short;
        let outranks = |target: &Status| {
            let knows_more = |head: EntryId| !target.synced.lists(head.stream);
            target.stranded
                || target.is_short
                || target.generations != heard.status.generations
                || (heard.status.caught_up && !target.caught_up)
                || heard.status.synced.heads().any(knows_more)
        };
        if !self.own.caught_up
            && heard.status.synced.lists(self.me)
            && heard.status.generations.of(self.me.seat) == self.generation
            && heard.target.as_ref().is_none_or(outranks)
        {
            heard.target = Some(heard.status.clone());
        }
        self.try_to_catch_up();
        news
    }

    /// What `seat` has said.
    pub fn heard(&self, seat: Seat) -> Option<&Heard> {
        self.peers[seat.index()].as_ref()
    }

    /// Whether this replica and `seat` are both caught up and have synced the same things.
    pub fn is_level_with(&self, seat: Seat) -> bool {
        self.own.caught_up
            && self.neighbours[seat.index()].is_some()
            && self
                .heard(seat)
                .is_some_and(|heard| heard.status == self.own)
    }

    /// The replicas that have acknowledged all of `entries`, if they are enough to save it.
    pub fn saved_by(&self, entries: &Vector) -> Option<Vec<Seat>> {
        let peers = self.current().map(|heard| (heard.from.seat, &heard.status));
        let peers = peers.filter(|(seat, _)| self.neighbours[seat.index()].is_some());
        let holders: Vec<Seat> = [(self.me.seat, &self.own)]
            .into_iter()
            .chain(peers)
            .filter(|(_, status)| status.acknowledges && status.synced.covers(entries))
            .map(|(seat, _)| seat)
            .collect();
        (self.own.acknowledges && self.machines().are_enough_to_save(&holders)).then_some(holders)
    }

    /// Whether the peers that have spoken since this start, and that are `usable`, would be enough to
    /// catch up once they are copied. It asks nothing that catching up does not.
    pub fn could_catch_up_from(&self, usable: impl Fn(&Heard) -> bool) -> bool {
        let peers = self.current().filter(|heard| usable(heard));
        let targets = Vec::from_iter(peers.filter_map(|heard| heard.target.as_ref()));
        let (size, trusted) = (self.peers.len(), targets.iter().filter(|it| it.caught_up));
        trusted.count() > size - quorum(size)
            || (targets.len() == size - 1 && targets.iter().all(|it| self.knows_all(it)))
    }

    /// Whether the peers that have spoken since this start would be enough to go on stale.
    pub fn could_go_on(&self) -> bool {
        self.may_go_on_with(self.current().filter(|it| it.target.is_some()).count())
    }

    fn trusts_seats(&self) -> bool {
        self.are_seats_confirmed || Bug::SkipSeatConfirmation.is_planted()
    }

    /// Whether copies from so many peers will do to go on stale.
    fn may_go_on_with(&self, peers: usize) -> bool {
        let size = self.peers.len();
        self.is_impatient
            && self.trusts_seats()
            && peers >= size - 1 - usize::from(size > SAVED_COPIES)
    }

    /// The peers whose word still counts. A status that does not list some start of its own seat
    /// may be older than that start, and then the disk it speaks for may be gone.
    fn current(&self) -> impl Iterator<Item = &Heard> {
        self.peers.iter().flatten().filter(|heard| {
            let streams = self.held.heads().map(|head| head.stream);
            let mut starts = streams.filter(|stream| stream.seat == heard.from.seat);
            starts.all(|stream| heard.status.synced.lists(stream))
                || Bug::KeepOldAcknowledgements.is_planted()
        })
    }

    /// Whether `target` is from after every peer's start, and every known move.
    fn knows_all(&self, target: &Status) -> bool {
        target.generations == self.generations
            && self.current().all(|it| target.synced.lists(it.from))
    }

    /// Caught up means copied from enough caught-up peers to meet every majority, or from all peers.
    ///
    /// In the second case each copy must be from after all the others' starts. Otherwise a record
    /// could slip past: to a peer that has been copied, from one that is then lost before its turn.
    /// And a saved record must not fit in the parts of the disks that cannot be read, and on those
    /// that have been replaced or damaged. A copy that is known to lack one counts for nothing.
    ///
    /// Former holders and old disks can make up a whole group that knows of no move. So only
    /// caught-up peers will do until the seats are confirmed.
    fn try_to_catch_up(&mut self) {
        // A start of a seat that it does not know shows that the group has grown without it.
        let is_unknown = |head: EntryId| head.stream.seat.index() >= self.peers.len();
        if self.own.caught_up || self.own.is_short || self.held.heads().any(is_unknown) {
            return;
        }
        let (mut copied, mut trusted, mut recent) = (0, 0, 0);
        let (mut awaited, mut disks) = (self.survivors, vec![&self.own]);
        for heard in self.current() {
            let Some(target) = &heard.target else {
                continue;
            };
            // What this replica holds may free a peer's stranded entries, so that peer must have it.
            let is_all = !target.stranded || target.synced.holds_all(&self.own.synced);
            let is_copied = self.own.synced.covers(&target.synced)
                && self.own.generations.covers(&target.generations);
            if is_all && !target.is_short && is_copied {
                let knows_all = self.knows_all(target);
                copied += 1;
                awaited = awaited.map(|seats| seats & !(1 << heard.from.seat.0));
                disks.push(target);
                recent += usize::from(knows_all || Bug::MixCopiesOfAnyAge.is_planted());
                trusted += usize::from(target.caught_up || Bug::CopyFromAnyThree.is_planted());
            }
        }
        let size = self.peers.len();
        let has_moved = self.generations != Generations::default();
        let is_unreadable = disks.iter().any(|it| it.unreadable);
        disks.retain(|it| it.unreadable || it.is_new || (it.is_damaged && is_unreadable));
        let may_be_elsewhere =
            (is_unreadable || has_moved) && disks.len() >= SAVED_COPIES.min(size);
        let has_seen_all = recent == size - 1 && self.trusts_seats() && !may_be_elsewhere;
        if trusted > size - quorum(size) || has_seen_all || awaited == Some(0) {
            self.found();
        } else if self.may_go_on_with(copied) {
            self.own.acknowledges = true;
            if Bug::TrustFourOfFive.is_planted() {
                self.found();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StartId;

    #[test]
    fn a_replica_does_not_catch_up_while_its_group_has_seats_that_it_does_not_know() {
        let catches_up = |seats: u8| {
            let start = |seat| Stream {
                seat: Seat(seat),
                start: StartId(1),
            };
            let mut roster = Roster::new(start(0), Machines::apart(3), Vector::default());
            let mut status = roster.status().clone();
            for stream in (0..seats).map(start) {
                status.synced.raise(EntryId { stream, number: 0 });
            }
            roster.hear(start(1), &status);
            roster.hear(start(2), &status);
            roster.synced(false);
            let as_three = roster.status().caught_up;
            roster.relocate(Machines::apart(seats.into()));
            for seat in 3..seats {
                roster.hear(start(seat), &status);
            }
            (as_three, roster.status().caught_up)
        };
        assert_eq!(catches_up(3), (true, true));
        assert_eq!(catches_up(5), (false, true));
    }
}
