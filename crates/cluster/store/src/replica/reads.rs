//! What a replica shows. All of it is cut off at the saved mark.

use regraft_check::{CheckError, DiffIx, Sketch};
use regraft_circuit::Cost;
use regraft_diff::{DiffId, Placed, Rank, RewriteId};
use serde_bytes::ByteBuf;

use super::saving::Promise;
use super::{Replica, Stop};
use crate::history::{Ledger, MergeScan, Origin, Rooted};
use crate::planted::Bug;
use crate::{
    BestAnswer, BlobId, Cursor, Listed, Page, Record, Refusal, Request, Response, StartId, Token,
};

/// The most requests that wait for one scan.
const MAX_MERGE_READERS: usize = 64;

/// A scan for merge results, and the requests that wait for it.
pub(super) struct Merging {
    scan: MergeScan,
    readers: Vec<Token>,
    stale: bool,
}

impl Replica {
    /// The input, once it is saved.
    pub fn origin(&self) -> Option<&Origin> {
        self.rooted().map(|rooted| &rooted.origin)
    }

    /// The cost of the input, once it is saved. Sleep does not hide it.
    pub fn input_cost(&self) -> Option<Cost> {
        self.saved.input_cost
    }

    /// How many diffs are saved. They are numbered from zero, parents first, until the next start
    /// or sleep.
    pub fn saved_diffs(&self) -> u32 {
        self.saved.diffs()
    }

    /// The saved diffs among those with these `numbers`.
    pub fn diffs(&self, numbers: impl Iterator<Item = u32>) -> Result<Vec<Placed>, Stop> {
        let Some(rooted) = self.rooted() else {
            return Ok(Vec::new());
        };
        numbers
            .filter(|&number| number < self.saved.diffs())
            .map(|number| Ok(rooted.ledger.placed(DiffIx(number))?))
            .collect()
    }

    /// The saved notes from number `from` on.
    pub fn notes(&self, from: u32) -> Result<Vec<Vec<u8>>, Stop> {
        (from..self.saved.notes)
            .map(|number| self.note(number))
            .collect()
    }

    /// The best saved selection, or `None` for the bare root.
    pub fn best(&self) -> Option<Rank> {
        self.saved.best
    }

    /// The graph of [`Replica::best`], once the root is saved.
    pub fn sketch(&mut self) -> Result<Option<Sketch>, Stop> {
        let best = self.best();
        let Some(Rooted {
            ledger, selections, ..
        }) = self.rooted_mut()
        else {
            return Ok(None);
        };
        Ok(Some(selections.chosen(ledger, best)?.sketch(ledger)))
    }

    /// Does [`Sketch::name`] for a sketch that this replica has made.
    pub fn name_gates(&self, sketch: &mut Sketch, diffs: usize) -> Result<(), Stop> {
        let rooted = self.rooted().expect("a sketch is of a saved root");
        Ok(sketch.name(&rooted.ledger, diffs)?)
    }

    /// The numbers of the latest saved diffs, at most `limit`, that [`Replica::best`] does not hold,
    /// parents first.
    pub fn unchosen(&mut self, limit: usize) -> Result<Vec<u32>, Stop> {
        let saved = self.saved;
        let Some(Rooted {
            ledger, selections, ..
        }) = self.rooted_mut()
        else {
            return Ok(Vec::new());
        };
        let chosen = saved.best.map(|best| selections.chosen(ledger, Some(best)));
        let chosen = chosen.transpose()?;
        let mut picked: Vec<u32> = (0..saved.diffs())
            .rev()
            .filter(|&number| chosen.is_none_or(|chosen| !chosen.contains(DiffIx(number))))
            .take(limit)
            .collect();
        picked.reverse();
        Ok(picked)
    }

    fn rooted(&self) -> Option<&Rooted> {
        self.history
            .rooted
            .as_deref()
            .filter(|_| self.saved.input_cost.is_some())
    }

    fn rooted_mut(&mut self) -> Option<&mut Rooted> {
        self.history
            .rooted
            .as_deref_mut()
            .filter(|_| self.saved.input_cost.is_some())
    }

    fn rewrite(&self, id: RewriteId) -> Result<Option<Record>, CheckError> {
        let Some(Rooted { ledger, .. }) = self.rooted() else {
            return Ok(None);
        };
        let saved = (ledger.find_rewrite(id)?).filter(|it| it.0 < self.saved.rewrites);
        (saved.map(|it| ledger.rewrite(it).map(Record::Rewrite))).transpose()
    }

    fn note(&self, number: u32) -> Result<Vec<u8>, Stop> {
        Ok(self.history.notes.entry(number)?.1.to_vec())
    }

    pub(super) fn read(&mut self, token: Token, request: Request) -> Result<(), Stop> {
        let (held, saved) = (self.history.mark, self.saved);
        let is_best_saved = held.best == saved.best;
        let holds_files = self.history.holds_files();
        let response = match request {
            Request::Blob(id) if holds_files => self.file_blob(id)?.map(Response::Blob),
            Request::SavedNotes(cursor) if holds_files => {
                Some(self.page_of_notes(cursor, held.notes)?)
            }
            _ if !self.ready => None,
            Request::Best if !self.fresh => Some(self.best_answer(false)),
            Request::Digest if !self.fresh => Some(Response::StaleDigest(saved.digest)),
            Request::Best if is_best_saved => Some(self.best_answer(true)),
            Request::Notes(cursor) if held.notes == saved.notes => Some(self.notes_page(cursor)?),
            Request::SavedNotes(cursor) => Some(self.notes_page(cursor)?),
            Request::Best => return self.read_when_saved(token, Promise::Best),
            Request::Notes(cursor) => return self.read_when_saved(token, Promise::Notes(cursor)),
            Request::Merges => return self.begin_merging(token),
            Request::Root => self
                .origin()
                .map(|at| Response::Root(Box::new(at.root.clone()))),
            Request::Blob(id) => self.blob(id)?.map(Response::Blob),
            Request::Follow(follow) => {
                let page = self
                    .rooted()
                    .map(|at| at.follow(follow, &saved, self.limits.page_bytes));
                page.transpose()?.flatten().map(Response::Followed)
            }
            Request::Rewrite(id) => self.rewrite(id)?.map(|it| Response::Rewrite(it.into())),
            Request::Contents(cursor) => Some(Response::Contents(self.contents(cursor)?)),
            Request::Digest => Some(Response::Digest(saved.digest)),
            Request::Found(_) | Request::Save(_) | Request::Adopt(_) => {
                unreachable!("these are not reads")
            }
        };
        self.reply(
            token,
            response.unwrap_or(Response::Refused(Refusal::Unknown)),
        );
        Ok(())
    }

    pub(super) fn best_answer(&self, settled: bool) -> Response {
        Response::Best(BestAnswer {
            best: self.saved.best,
            settled,
            generations: self.roster.generations(),
        })
    }

    fn read_when_saved(&mut self, token: Token, promise: Promise) -> Result<(), Stop> {
        if self.saving.waiting() < 2 * self.limits.waiting_requests {
            self.promise(token, promise);
        } else {
            self.refuse(token, Refusal::Busy);
        }
        Ok(())
    }

    fn blob(&self, id: BlobId) -> Result<Option<ByteBuf>, Stop> {
        if self
            .origin()
            .is_some_and(|at| at.root.library_text.contains(&id))
        {
            let blob = self.history.library_blob(id)?;
            return Ok(blob.map(|blob| ByteBuf::from(blob.to_vec())));
        }
        let blobs = &self.history.blobs;
        let number = blobs
            .find(&id.0)?
            .filter(|&number| number < self.saved.blobs);
        number
            .map(|number| Ok(ByteBuf::from(blobs.entry(number)?.1.to_vec())))
            .transpose()
    }

    pub(super) fn notes_page(&self, cursor: Option<Cursor>) -> Result<Response, Stop> {
        self.page_of_notes(cursor, self.saved.notes)
    }

    /// One page of the first `count` notes.
    fn page_of_notes(&self, cursor: Option<Cursor>, count: u32) -> Result<Response, Stop> {
        let note = |number| {
            self.note(number)
                .map(|note| (note.len(), ByteBuf::from(note)))
        };
        self.page(cursor, count, note).map(Response::Notes)
    }

    fn contents(&self, cursor: Option<Cursor>) -> Result<Page<Listed>, Stop> {
        let mut page = self.page(cursor, self.saved.diffs(), |number| {
            let ledger = &self.rooted().expect("a saved diff has a saved root").ledger;
            let listed = list(ledger, DiffIx(number))?;
            Ok((size_of::<DiffId>() * (1 + listed.parents.len()), listed))
        })?;
        if Bug::ExposeOrphan.is_planted() {
            page.items
                .extend(self.intake.room.items().filter_map(|record| match record {
                    Record::Diff(diff) => Some(Listed {
                        id: diff.id(),
                        parents: diff.parents(),
                    }),
                    _ => None,
                }));
        }
        Ok(page)
    }

    /// One page of a list of `count` items. `item` gives an item's size with the item.
    fn page<T>(
        &self,
        cursor: Option<Cursor>,
        count: u32,
        item: impl Fn(u32) -> Result<(usize, T), Stop>,
    ) -> Result<Page<T>, Stop> {
        // Waking may change the order, so it voids cursors as a start does.
        let start = StartId(self.roster.me().start.0.wrapping_add(self.wakes));
        let mut position = cursor
            .filter(|at| at.start == start)
            .map_or(0, |at| at.position);
        let (mut items, mut bytes) = (Vec::new(), 0);
        while position < count && bytes < self.limits.page_bytes {
            let (size, next) = item(position)?;
            bytes += size + size_of::<T>();
            items.push(next);
            position += 1;
        }
        Ok(Page {
            items,
            next: Cursor { start, position },
            more: position < count,
            generations: self.roster.generations(),
            stale: !self.fresh,
        })
    }

    fn begin_merging(&mut self, token: Token) -> Result<(), Stop> {
        let saved = self.saved;
        if let Some(merging) = &mut self.merging {
            if merging.readers.len() < MAX_MERGE_READERS {
                merging.readers.push(token);
            } else {
                self.refuse(token, Refusal::Busy);
            }
        } else if let Some(rooted) = self.rooted_mut() {
            let scan = MergeScan::new(rooted, saved)?;
            self.merging = Some(Merging {
                scan,
                readers: vec![token],
                stale: !self.fresh,
            });
            self.advance_merging()?;
        } else {
            self.refuse(token, Refusal::Unknown);
        }
        Ok(())
    }

    pub(super) fn advance_merging(&mut self) -> Result<(), Stop> {
        if let (Some(merging), Some(rooted)) = (&mut self.merging, &self.history.rooted)
            && let Some(mut merges) = merging.scan.advance(&rooted.ledger)?
        {
            merges.stale = merging.stale;
            for token in self
                .merging
                .take()
                .into_iter()
                .flat_map(|merging| merging.readers)
            {
                self.reply(token, Response::Merges(merges.clone()));
            }
        }
        Ok(())
    }
}

fn list(ledger: &Ledger, diff: DiffIx) -> Result<Listed, CheckError> {
    let parents = ledger
        .parents(diff)?
        .into_iter()
        .map(|parent| ledger.id(parent));
    let mut parents = parents.collect::<Result<Vec<_>, _>>()?;
    parents.sort_unstable();
    Ok(Listed {
        id: ledger.id(diff)?,
        parents,
    })
}
