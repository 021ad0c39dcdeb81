//! The answers to all that a program asks of its machine.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use rand::Rng;
use regraft_runtime::random::random_range;
use regraft_runtime::simulator::{BoxFuture, Listener, Simulator, Stream};
use tokio::time::sleep;

use crate::connection::{Connection, Port};
use crate::process::{Process, poll_turn};
use crate::threads::Thread;
use crate::{Hardware, state};

/// The time of day at which a world begins: the start of 2027.
const BEGINNING: Duration = Duration::from_secs(1_798_761_600);
/// How often a search looks whether it must stop, and a stalled disk whether it still is.
const LOOK_GAP: Duration = Duration::from_millis(10);
/// How often the cores are shared out anew.
const SHARING_GAP: Duration = Duration::from_millis(1);

pub(crate) struct Seams;

fn hardware() -> Hardware {
    Process::current().machine.hardware.get()
}

impl Simulator for Seams {
    fn random(&self) -> u64 {
        state::with(|state| state.random.next_u64())
    }

    fn hash_seed(&self) -> u64 {
        state::with(|state| state.seed)
    }

    fn wall_clock(&self) -> SystemTime {
        // What sets a world up runs on no machine, and has the true time.
        let lead = Process::try_current().map_or_else(Default::default, |_| hardware().clock_lead);
        SystemTime::UNIX_EPOCH + BEGINNING + state::elapsed() + lead
    }

    fn poll_turn(&self, context: &mut Context<'_>) -> Poll<()> {
        poll_turn(context)
    }

    fn spawn_thread(&self, work: Box<dyn FnOnce() + Send>) {
        Process::current().threads.spawn(work);
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        Process::current().threads.block_on(future);
    }

    fn await_unlock(&self, is_locked: &dyn Fn() -> bool) {
        if is_locked() {
            Process::current().threads.await_unlock(is_locked);
        }
    }

    fn cores(&self) -> usize {
        hardware().cores
    }

    fn thread_id(&self) -> i32 {
        Thread::running().map_or(0, |thread| thread.id)
    }

    fn cpu_time(&self, thread: Option<i32>) -> Option<Duration> {
        let threads = &Process::current().threads;
        match thread {
            Some(id) => threads.get(id).map(|thread| thread.cpu_time.get()),
            None => Some(threads.cpu_time.get()),
        }
    }

    fn tries_in(&self, time: Duration) -> u64 {
        (time.as_millis() as u64).saturating_mul(hardware().tries_per_ms)
    }

    fn spend(&self, tries: u64, stop: &AtomicBool) {
        let threads = &Process::current().threads;
        let thread = Thread::running().expect("a task must not search");
        let mut left = Duration::from_millis(tries.div_ceil(hardware().tries_per_ms).max(1));
        threads.block_on(pin!(async {
            loop {
                let slice = left.min(LOOK_GAP);
                sleep(slice).await;
                thread.cpu_time.update(|time| time + slice);
                threads.cpu_time.update(|time| time + slice);
                left -= slice;
                if left.is_zero() || stop.load(Relaxed) {
                    break;
                }
            }
        }));
    }

    fn time_for(&self, bytes: u64) -> Duration {
        hardware().time_a_byte.mul_f64(bytes as f64)
    }

    fn occupy(&self, mut time: Duration) -> BoxFuture<'static, ()> {
        let occupant = Process::current().threads.occupants.clone();
        Box::pin(async move {
            while !time.is_zero() {
                sleep(SHARING_GAP).await;
                let rivals = Arc::strong_count(&occupant) - 1 + hardware().busy_loops;
                let share = (hardware().cores as f64 / rivals as f64).min(1.0);
                let slice = SHARING_GAP.mul_f64(share).min(time);
                (Process::current().threads.cpu_time).update(|it| it + slice);
                if let Some(thread) = Thread::running() {
                    thread.cpu_time.update(|it| it + slice);
                }
                time -= slice;
            }
        })
    }

    fn resident_bytes(&self) -> u64 {
        hardware().resident_bytes
    }

    fn limit_bytes(&self) -> u64 {
        hardware().limit_bytes
    }

    fn connect(&self, host: String, port: u16) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Box::pin(Connection::open(host, port))
    }

    fn bind(&self, port: u16) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(Port::bind(port)?))
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        // Files that are made outside any machine, such as a cluster's keys, are never lost.
        let Some(process) = Process::try_current() else {
            return Ok(());
        };
        let disk = &process.machine.disk;
        let begun = disk.borrow_mut().begin_sync(file)?;
        process.threads.await_disk(async {
            let longest_ms = hardware().longest_sync.as_millis() as u64;
            sleep(Duration::from_millis(random_range(0..=longest_ms))).await;
            while hardware().is_disk_stalled {
                sleep(LOOK_GAP).await;
            }
        });
        if hardware().is_disk_failing {
            return Err(io::Error::other("the disk has failed"));
        }
        disk.borrow_mut().end_sync(begun);
        Ok(())
    }

    /// Real times would differ from run to run, so all files are equally old.
    fn modified(&self, path: &Path) -> io::Result<SystemTime> {
        path.metadata().map(|_| SystemTime::UNIX_EPOCH + BEGINNING)
    }

    fn memory_folder(&self) -> Option<PathBuf> {
        let folder = Process::try_current()?.machine.memory.clone();
        std::fs::create_dir_all(&folder).ok().map(|()| folder)
    }
}
