//! A log's first frame, which names its format and whose it is.

use std::io;

use super::Event;
use super::damage::SURE_BYTES;
use crate::frame::{self, Frame};
use crate::{ClusterTag, File, GroupId, Seat, Wire};

/// The formats that name a group, the one that is written first. In format 1 a root's library is
/// always in the log itself.
const GROUP_FORMATS: [&[u8]; 3] = [b"regraft log 2\n", b"regraft log 1\n", EXTENDED_FORMAT];
/// Format 2 with more kinds of event. A log gets this title with the first of them.
const EXTENDED_FORMAT: &[u8] = b"regraft log 4\n";
/// The format of a catalogue's log, which names its cluster. All catalogues have one group ID.
const CLUSTER_FORMAT: &[u8] = b"regraft log 3\n";

/// The first payloads that a log may have, the one that is written first. All are of one length.
pub(super) struct Titles(Vec<Vec<u8>>);

impl Titles {
    pub fn new(group: GroupId, cluster: ClusterTag) -> Self {
        match group {
            GroupId::CATALOGUE => Self(vec![[CLUSTER_FORMAT, &cluster.0].concat()]),
            _ => Self::naming(group),
        }
    }

    fn naming(group: GroupId) -> Self {
        Self(
            GROUP_FORMATS
                .map(|format| [format, &group.0].concat())
                .into(),
        )
    }

    pub fn written(&self) -> &[u8] {
        &self.0[0]
    }

    pub fn include(&self, payload: &[u8]) -> bool {
        self.0.iter().any(|title| title == payload)
    }

    /// Gives a circuit's log the title of [`EXTENDED_FORMAT`], without a sync.
    pub fn upgrade(&self, file: &mut dyn File) -> io::Result<()> {
        if let Some(title) = self.0.iter().find(|it| it.starts_with(EXTENDED_FORMAT))
            && read(file)?.is_none_or(|found| found.payload() != title)
        {
            let mut bytes = Vec::new();
            frame::put(&mut bytes, 0, title);
            file.overwrite(0, &bytes)?;
        }
        Ok(())
    }

    /// Replaces the first frame of `file`, if it is long enough to have one. Tells whether it is.
    pub fn rewrite(&self, file: &mut dyn File) -> io::Result<bool> {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, 0, self.written());
        let fits = file.size() >= bytes.len() as u64;
        if fits {
            file.overwrite(0, &bytes)?;
            file.sync()?;
        }
        Ok(fits)
    }
}

/// The first frame of `file`, with any one flipped bit put right.
pub(super) fn read(file: &dyn File) -> io::Result<Option<Frame>> {
    match Frame::read(file, &mut 0)? {
        None => Ok(frame::correction(file, 0, SURE_BYTES)?.map(|(_, frame)| frame)),
        title => Ok(title),
    }
}

/// The cluster that the catalogue's `log` names, if it names one.
pub fn catalogue_owner(log: &dyn File) -> io::Result<Option<ClusterTag>> {
    let tag = |title: Frame| {
        title
            .payload()
            .strip_prefix(CLUSTER_FORMAT)?
            .try_into()
            .ok()
    };
    Ok(read(log)?.and_then(tag).map(ClusterTag))
}

/// Has a catalogue's `log` in format 1 or 2, which does not say of which cluster it is, name `cluster`.
pub(super) fn mark_catalogue(log: &mut dyn File, cluster: ClusterTag) -> io::Result<()> {
    if read(log)?.is_some_and(|it| Titles::naming(GroupId::CATALOGUE).include(it.payload())) {
        Titles::new(GroupId::CATALOGUE, cluster).rewrite(log)?;
    }
    Ok(())
}

/// The seat of the replica that began `log`, unless that part is damaged.
pub fn first_seat(log: &dyn File) -> io::Result<Option<Seat>> {
    let mut offset = 0;
    let first = Frame::read(log, &mut offset)?.and(Frame::read(log, &mut offset)?);
    Ok(
        match first.map(|frame| Event::from_bytes(frame.payload())) {
            Some(Ok(Event::Start(stream))) => Some(stream.seat),
            _ => None,
        },
    )
}
