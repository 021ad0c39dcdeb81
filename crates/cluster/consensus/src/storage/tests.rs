//! The files under crashes and damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_store::{Disk, File};

use super::*;
use crate::NodeId;
use crate::fuzzing::{sample_payloads, sample_records};

type Image = BTreeMap<String, Vec<u8>>;

/// A disk that notes each image that a loss of power could leave.
#[derive(Clone, Default)]
struct Recorder {
    name: String,
    state: Arc<Mutex<Recorded>>,
}

#[derive(Default)]
struct Recorded {
    written: Image,
    synced: Image,
    remains: Vec<Image>,
}

impl Recorder {
    fn holding(image: &Image) -> Self {
        let state = Recorded {
            written: image.clone(),
            synced: image.clone(),
            remains: Vec::new(),
        };
        Self {
            name: String::new(),
            state: Arc::new(state.into()),
        }
    }

    fn with<T>(&self, act: impl FnOnce(&mut dyn File) -> T) -> T {
        act(self
            .state
            .lock()
            .written
            .entry(self.name.clone())
            .or_default())
    }
}

impl Disk for Recorder {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Self {
            name: name.into(),
            ..self.clone()
        }))
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl File for Recorder {
    fn size(&self) -> u64 {
        self.with(|file| file.size())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.with(|file| file.read(offset, buffer))
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.with(|file| file.append(bytes))
    }

    fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.with(|file| file.overwrite(offset, bytes))
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.with(|file| file.truncate(size))
    }

    fn reload(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Until it ends, the new bytes may lack their beginning or their end.
    fn sync(&mut self) -> io::Result<()> {
        let Recorded {
            written,
            synced,
            remains,
        } = &mut *self.state.lock();
        let (new, old) = (
            &written[&self.name],
            synced.get(&self.name).map_or(0, Vec::len),
        );
        for at in old..=new.len() {
            let mut holed = new.clone();
            holed[old..at].fill(0);
            for torn in [new[..at].to_vec(), holed] {
                synced.insert(self.name.clone(), torn);
                remains.push(synced.clone());
            }
        }
        synced.insert(self.name.clone(), new.clone());
        Ok(())
    }
}

fn open(image: &Image, node: u64) -> io::Result<Log> {
    let disk = Recorder::holding(image);
    let log =
        Files::open(Box::new(disk.clone()), NodeId(node), Mark::default()).map(|(_, log)| log);
    let written = &disk.state.lock().written;
    assert!(image.iter().all(|(name, bytes)| written[name] == *bytes));
    log
}

/// Writes the samples one by one. Returns the disk, and what it held before the last.
fn write_samples(
    rewrites: &[usize],
    mut check: impl FnMut(Image, [&[Record]; 2]),
) -> (Image, Vec<Record>) {
    let (disk, mut before) = (Recorder::default(), Vec::new());
    let (mut files, mut log) =
        Files::open(Box::new(disk.clone()), NodeId(1), Mark::default()).unwrap();
    for (place, record) in sample_records().into_iter().enumerate() {
        before = log.records();
        log.apply(record.clone()).unwrap();
        match rewrites.contains(&place) {
            true => files.rewrite(&log.records()).unwrap(),
            false => files.append(&[record]).unwrap(),
        }
        let Recorded {
            synced, remains, ..
        } = &mut *disk.state.lock();
        log.intact_since = None;
        assert_eq!(open(synced, 1).unwrap().records(), log.records());
        remains
            .drain(..)
            .for_each(|image| check(image, [&before, &log.records()]));
    }
    (disk.state.lock().synced.clone(), before)
}

#[test]
fn a_crash_at_any_byte_leaves_the_log_before_or_after_the_write() {
    write_samples(&[0, 4, 7], |image, allowed| {
        assert!(allowed.contains(&&open(&image, 1).unwrap().records()[..]));
    });
}

#[test]
fn any_flipped_bit_is_noticed_or_only_undoes_the_last_write() {
    let (image, before) = write_samples(&[0, 4], |_, _| {});
    for bit in 0..8 * image["log-a"].len() {
        let mut image = image.clone();
        image.get_mut("log-a").unwrap()[bit / 8] ^= 1 << (bit % 8);
        let log = open(&image, 1).unwrap();
        assert!(
            log.condition == Condition::Damaged || log.records() == before,
            "{bit}"
        );
    }
    assert!(image["log-b"].is_empty());
}

#[test]
fn only_the_log_that_was_last_synced_matches_the_mark() {
    let memory = tempfile::tempdir().unwrap();
    let path = memory.path().join("mark");
    let open = |disk: &mut Recorder| {
        Files::open(Box::new(disk.clone()), NodeId(1), Mark(Some(path.clone()))).unwrap()
    };
    let is_intact = |image: &Image| open(&mut Recorder::holding(image)).1.intact_since.is_some();
    let image = |disk: &Recorder| disk.state.lock().synced.clone();
    let vote = |number| {
        let mut vote = crate::protocol::Vote::default();
        vote.epoch.term.number = number;
        [Record::Vote(vote)]
    };

    let mut disk = Recorder::default();
    let (mut files, mut earlier) = (open(&mut disk).0, Vec::new());
    for number in 0..6 {
        match number % 3 {
            0 => files.rewrite(&sample_records()).unwrap(),
            _ => files.append(&vote(10 + number)).unwrap(),
        }
        assert!(is_intact(&image(&disk)) && !earlier.iter().any(is_intact));
        earlier.push(image(&disk));
    }

    // An old disk does not become intact by being written to.
    let mut disk = Recorder::holding(&earlier[1]);
    let (mut files, log) = open(&mut disk);
    files.rewrite(&log.records()).unwrap();
    assert!(!is_intact(&image(&disk)) && !earlier.iter().any(is_intact));
}

#[test]
fn a_log_whose_file_is_missing_empty_or_zeroed_is_no_witness() {
    let (image, _) = write_samples(&[0, 4], |_, _| {});
    assert_eq!(open(&image, 1).unwrap().condition, Condition::Whole);
    for bytes in [None, Some(Vec::new()), Some(vec![0; image["log-a"].len()])] {
        let mut image = image.clone();
        image.remove("log-a");
        image.extend(bytes.map(|it| ("log-a".into(), it)));
        let log = open(&image, 1).unwrap();
        assert!(log.condition == Condition::Blank && log.snapshot.is_none());
    }
}

#[test]
fn the_log_of_another_node_or_a_later_format_is_refused() {
    let (mut image, _) = write_samples(&[0], |_, _| {});
    assert!(
        open(&image, 2)
            .unwrap_err()
            .to_string()
            .contains("another node")
    );
    let later: &mut dyn File = image.entry("log-a".into()).or_default();
    later.append_frame(b"regraft control log 2\n").unwrap();
    assert!(open(&image, 1).unwrap_err().to_string().contains("format"));
}

#[test]
fn format_1_stays_as_it_is() {
    let payloads: [&[u8]; _] = [
        b"regraft control log 1\n\x01\x01",
        b"\xffsync\x01\x02\x07\x01\x01",
        b"\xffsync\x06\t\x01\x01\x07\x01\x00\x01\x01\x07\x01\x00\x01\x07\x01\x00\
          \x01\x01\x01\x01\x01\x01a\x00\x05state\x01",
        b"\xffsync\x02\x01\x01\x07\x01\x00\x03\x04\x01\x07\x01\x00\x05\x04",
        b"\xffsync\x00\x02",
        b"\xffsync\x03\x01\x07\x01\x01\x00",
        b"\xffsync\x04\x01",
        b"\xffsync\x03\x02\x07\x01\x01\x01\x03add",
        b"\xffsync\x03\x02\x07\x01\x02\x02\x01\x01\x01\x01\x01\x01b",
        b"\xffsync\x05\x02\x07\x01\x01",
        b"\xffsync\x08\x01\x07\x01\x00\x03\x04",
    ];
    assert_eq!(sample_payloads(), payloads);
}
